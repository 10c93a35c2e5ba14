//! No stamp may contradict real time, and in some seeds the leaders use two counters.
//!
//! An entry takes effect when its stamp is issued. So it must be committed by then, and nobody may have applied it.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use huddle_base::probe;
use huddle_node::Crowding;
use huddle_wire::CellId;
use huddle_wire::generation::Generation;
use huddle_wire::peer::{Output, PeerMessage};
use huddle_wire::stamps::{Issued, StampedEntries};
use rand::Rng;

use crate::checks::{Checked, Promise, ensure};
use crate::hot_keys;
use crate::network::Process;
use crate::world::{MILLISECOND, Micros, World};

/// In one seed of so many, half of the servers can't reach the first counter.
const SEEDS_PER_SPLIT: u64 = 4;
/// In one of so many, a few requests crowd the counter.
const SEEDS_PER_CROWD: u64 = 3;
/// So many of those seeds' requests meet a freeze.
const FREEZE_ODDS: f64 = 0.005;
/// A server takes no more in one step.
const CHECKED_STAMPS: usize = 4;

/// How far any replica of each cell has applied its log, and knows it to be committed. A recovery may cut a log, so each
/// generation has its own.
type Progress = BTreeMap<(CellId, Generation), (u64, u64)>;

pub(crate) struct Stamps {
    is_split: bool,
    are_slow: bool,
    progress: Progress,
    has_collectors: bool,
    /// How many stamps each request has asked for, by its number.
    counts: BTreeMap<u64, u32>,
    /// By each request's first stamp: their number, and the progress when they were issued.
    issued: BTreeMap<(NonZeroU64, u64), (u32, Progress)>,
    /// The last stamps that each server has taken.
    checked: BTreeMap<usize, Option<StampedEntries>>,
}

impl Stamps {
    pub fn new(seed: u64) -> Self {
        let (progress, counts, issued, checked) = Default::default();
        Self {
            is_split: seed.is_multiple_of(SEEDS_PER_SPLIT),
            are_slow: seed % 2 == 1,
            progress,
            has_collectors: seed.is_multiple_of(SEEDS_PER_CROWD),
            counts,
            issued,
            checked,
        }
    }

    pub fn crowding(&self) -> Crowding {
        match self.has_collectors {
            true => Crowding { requests_per_second: 20, cells_min: 2 },
            false => Crowding::default(),
        }
    }

    fn check(&self, log @ (cell, _): (CellId, Generation), entries: StampedEntries) -> Checked {
        let StampedEntries { first_index, last_index, first } = entries;
        // A leader has sent nothing if the counter is its own.
        let request =
            self.issued.range((first.counter, 0)..=(first.counter, first.count)).next_back();
        let request =
            request.filter(|((_, from), (count, _))| first.count < from + u64::from(*count));
        let Some((_, (_, then))) = request else { return Ok(()) };
        probe::hit("sim: stamps were compared with real time");
        let applied = then.get(&log).map_or(0, |it| it.0);
        let committed = then.iter().filter(|it| it.0.0 == cell).map(|it| it.1.1).max().unwrap_or(0);
        ensure(applied < first_index && last_index <= committed, Promise::Serializable, || {
            format!("{entries:?} were issued when {cell:?} had applied {applied} of {committed}")
        })
    }
}

impl World {
    /// In some seeds, stamps are often long on their way. Other cells' later entries are then seen first.
    /// A leader may also freeze, while its request takes longer than the election of another.
    pub fn delay_of_stamps(&mut self, from: usize, message: &PeerMessage) -> Micros {
        if self.stamps.are_slow
            && self.has_freezes
            && matches!(message, PeerMessage::AskStamps(it) if it.count > 0)
            && self.should_inject(FREEZE_ODDS)
        {
            self.freeze(Process::Server(from), self.now + 1400 * MILLISECOND);
            return 1300 * MILLISECOND;
        }
        match self.stamps.are_slow
            && matches!(message, PeerMessage::Issued(_))
            && self.should_inject(0.5)
        {
            true if self.has_hot_keys => self.random.random_range(0..hot_keys::DELAY_MAX),
            true => self.random.random_range(0..150 * MILLISECOND),
            false => 0,
        }
    }

    /// Looks at what a server has just done and sent, and loses some of its requests for stamps.
    pub fn watch_stamps(&mut self, server: usize, outputs: &mut Vec<Output>) -> Checked {
        let (is_foreign, stamps) = (self.is_foreign(server), &mut self.stamps);
        let Some(node) = self.servers[server].node.as_ref() else { return Ok(()) };
        let generation = node.map().map_or(Generation::FIRST, |it| it.generation());
        if let Some(cell) = node.cell().filter(|_| !is_foreign) {
            let (known, replica) =
                (stamps.progress.entry((cell.id(), generation)).or_default(), cell.replica());
            *known = (known.0.max(replica.applied()), known.1.max(replica.committed()));
        }
        let is_cut = stamps.is_split && self.is_fault_phase && server % 2 == 1;
        let cut = node.map().filter(|_| is_cut).map(|it| huddle_node::counter_candidates(it)[0]);
        outputs.retain(
            |it| !matches!(it, Output::Peer(to, PeerMessage::AskStamps(_)) | Output::Peer(_, PeerMessage::CollectStamps(to, _)) if Some(*to) == cut),
        );
        for output in outputs.iter().filter(|_| !is_foreign) {
            if let Output::Peer(_, PeerMessage::Issued(Issued { number, first: Some(first), .. })) =
                output
                && let Some(&count) = stamps.counts.get(number)
            {
                stamps
                    .issued
                    .insert((first.counter, first.count), (count, stamps.progress.clone()));
            }
            if let Output::Peer(_, PeerMessage::AskStamps(request)) = output {
                stamps
                    .counts
                    .extend((request.count > 0).then_some((request.number, request.count)));
            }
        }
        let Some(cell) = node.cell().filter(|_| !is_foreign) else { return Ok(()) };
        let taken = cell.last_stamps(CHECKED_STAMPS);
        let checked = stamps.checked.insert(server, taken.first().copied()).flatten();
        let mut new = taken.into_iter().take_while(|&it| Some(it) != checked);
        new.try_for_each(|entries| stamps.check((cell.id(), generation), entries))
    }
}
