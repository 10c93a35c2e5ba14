//! No stamp may contradict real time, and in some seeds the leaders use two counters.
//!
//! An entry takes effect when its stamp is issued. So it must be committed by then, and nobody may have applied it.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use huddle_base::probe;
use huddle_wire::CellId;
use huddle_wire::generation::Generation;
use huddle_wire::peer::{CellMessage, Output, PeerMessage};
use huddle_wire::replica::{Body, ReplicaMessage};
use huddle_wire::stamps::{AskStamps, Issued, StampedEntries};
use rand::Rng;

use crate::checks::{Checked, Promise, ensure};
use crate::hot_keys;
use crate::world::{MILLISECOND, Micros, World};

/// In one seed of so many, half of the servers can't reach the first counter.
const SEEDS_PER_SPLIT: u64 = 4;

/// How far any replica of each cell has applied its log, and knows it to be committed. A recovery may cut a log, so each
/// generation has its own.
type Progress = BTreeMap<(CellId, Generation), (u64, u64)>;

pub(crate) struct Stamps {
    is_split: bool,
    are_slow: bool,
    progress: Progress,
    /// As it was when each request's first stamp was issued.
    issued: BTreeMap<(NonZeroU64, u64), Progress>,
}

impl Stamps {
    pub fn new(seed: u64) -> Self {
        let (progress, issued) = Default::default();
        Self {
            is_split: seed.is_multiple_of(SEEDS_PER_SPLIT),
            are_slow: seed % 2 == 1,
            progress,
            issued,
        }
    }

    fn check(&self, log @ (cell, _): (CellId, Generation), entries: StampedEntries) -> Checked {
        let StampedEntries { first_index, last_index, first } = entries;
        // A leader has sent nothing if the counter is its own.
        let Some(then) = self.issued.get(&(first.counter, first.count)) else { return Ok(()) };
        probe::hit("sim: stamps were compared with real time");
        let applied = then.get(&log).map_or(0, |it| it.0);
        let committed = then.iter().filter(|it| it.0.0 == cell).map(|it| it.1.1).max().unwrap_or(0);
        ensure(applied < first_index && last_index <= committed, Promise::Serializable, || {
            format!("{entries:?} were issued when {cell:?} had applied {applied} of {committed}")
        })
    }
}

fn stamps_in(message: &CellMessage) -> &[StampedEntries] {
    match message {
        CellMessage::Replica(ReplicaMessage::Linked {
            body: Body::Applied(_, Some(news)), ..
        }) => &news.entries,
        _ => &[],
    }
}

impl World {
    /// In some seeds, stamps are often long on their way. Other cells' later entries are then seen first.
    pub fn delay_of_stamps(&mut self, message: &PeerMessage) -> Micros {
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
            |it| !matches!(it, Output::Peer(to, PeerMessage::AskStamps(_)) if Some(*to) == cut),
        );
        for output in outputs.iter().filter(|_| !is_foreign) {
            match output {
                Output::Peer(_, PeerMessage::Issued(Issued { number, first: Some(first) }))
                    if *number != AskStamps::CALL.number =>
                {
                    stamps.issued.insert((first.counter, first.count), stamps.progress.clone());
                }
                Output::Peer(_, PeerMessage::Cell { cell, message }) => {
                    for &entries in stamps_in(message) {
                        stamps.check((*cell, generation), entries)?;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }
}
