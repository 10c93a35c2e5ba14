//! Which items a router reads at a mirror, and over how many mirrors it spreads those reads.
//!
//! A *mirror* is a server that holds leased copies, as a router does. All routers put the servers in
//! one order, and use the first few: that number is the *width*. Nothing is agreed or announced. A
//! router hears from owners which items deserve copies, and a mirror gets those that it is asked for.
//!
//! Every mirror must hear of every write to its items, so the width is a trade. It follows the
//! mirrors' share of the read work, as long as their [`MirrorUpkeep`] stays small beside that work.

use std::time::Duration;

use huddle_wire::{KeyHash, Time};
use rustc_hash::FxHashMap;

use crate::ledger::{BYTE_MICROS, ITEM_MICROS, VISIT_MICROS};

/// The most items that one mirror holds. Guessed: twice a router's copies.
pub const MIRROR_COPIES_MAX: usize = 4096;
/// The most items that a router remembers. Derived: some of them aren't held.
const MARKS_MAX: usize = 2 * MIRROR_COPIES_MAX;
/// Larger values stay with their owners, which bounds the reply to a fill. Guessed.
pub const MIRRORED_VALUE_BYTES_MAX: usize = 16 << 10;
/// So few items are read at their owners if the query visits those cells anyway. Guessed: the items
/// then cost less than a visit.
pub const FELLOW_ITEMS_MAX: usize = 4;

/// A mirror hides reads from the ledger. So after this many, the owner is asked again, and must
/// advise anew. Guessed: about three reads in this many then go to the owner.
const READS_PER_ADVICE: u8 = 64;
/// That is skipped if they came this quickly, since the owner might not bear them. Guessed.
const LOUD_SPAN: Duration = Duration::from_secs(1);
/// An item that a mirror has declined goes to its owner for this many reads. Guessed.
const RESTING_READS: u8 = 32;
/// A query of at least this many items, three quarters of them mirrored, reads a loud set. Another
/// item joins them once it has been in that many such queries. Guessed.
const SET_ITEMS_MIN: usize = 16;
const SIGHTINGS_TO_JOIN: u8 = 3;

/// The shares are averaged over about this many queries. Guessed: the width then varies by a tenth.
const SHARE_WINDOW_QUERIES: f32 = 128.0;
/// What mirrors report is averaged over about this many replies. Guessed.
const REPORT_WINDOW_REPLIES: f32 = 8.0;
/// So that a query has another mirror to go to when one fails.
const WIDTH_MIN: usize = 2;
/// What mirroring adds to a server's work, in multiples of the mean server's: as intended, and at
/// most, whatever the upkeep. Derived: a mirror's two peers can relieve it of the first, and the
/// second keeps it within three times the mean.
const ADDED_LOAD: f32 = 0.5;
const ADDED_LOAD_MAX: f32 = 1.5;
/// Below this utilization, that limit is relaxed in proportion: balance matters little. Guessed.
const BUSY_UTILIZATION: f32 = 0.3;

/// Upkeep may take this part of what mirrors spend on reads. Guessed.
const UPKEEP_SHARE: f32 = 0.5;
/// A mirror's sums are halved after this many reads and messages. Guessed.
const UPKEEP_WINDOW_EVENTS: u32 = 512;

/// Reads that servers answered.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadWork {
    /// Requests.
    pub visits: u32,
    /// Items in their answers.
    pub items: usize,
    /// Bytes of those items' values.
    pub bytes: usize,
}

impl ReadWork {
    fn micros(self) -> f32 {
        self.visits as f32 * VISIT_MICROS
            + self.items as f32 * ITEM_MICROS
            + self.bytes as f32 * BYTE_MICROS
    }
}

#[derive(Clone, Copy, Debug)]
enum Mark {
    /// It has been read with a loud set.
    Sighted { times: u8 },
    /// It is read at mirrors.
    Mirrored { reads: u8, since: Time },
    /// A mirror has declined it.
    Resting { reads_left: u8 },
}

/// A router's part.
#[derive(Debug)]
pub struct MirrorChooser {
    marks: FxHashMap<KeyHash, Mark>,
    /// Averages for a query: the work of mirrors, and of all servers.
    mirrored_micros: f32,
    all_micros: f32,
    /// Averages of what mirrors have reported.
    width_max: f32,
    utilization: f32,
}

impl Default for MirrorChooser {
    fn default() -> Self {
        Self {
            marks: FxHashMap::default(),
            mirrored_micros: 0.0,
            all_micros: 0.0,
            width_max: WIDTH_MIN as f32,
            utilization: 0.0,
        }
    }
}

impl MirrorChooser {
    /// How many items it remembers.
    pub fn items(&self) -> usize {
        self.marks.len()
    }

    /// An owner has answered a read of this item with the advice to copy it.
    pub fn advised(&mut self, now: Time, hash: KeyHash) {
        if matches!(self.marks.get(&hash), None | Some(Mark::Sighted { .. })) {
            self.mark(hash, Mark::Mirrored { reads: 0, since: now });
        }
    }

    /// A mirror has declined this item.
    pub fn declined(&mut self, hash: KeyHash) {
        self.mark(hash, Mark::Resting { reads_left: RESTING_READS });
    }

    /// Takes a query's items, each with a position, and returns the positions to read at a mirror.
    pub fn choose(
        &mut self,
        now: Time,
        items: impl Iterator<Item = (u32, KeyHash)> + Clone,
    ) -> Vec<u32> {
        let (mut chosen, mut count, mut needs_advice) = (Vec::new(), 0, false);
        if self.marks.is_empty() {
            return chosen;
        }
        for (position, hash) in items.clone() {
            count += 1;
            match self.marks.get_mut(&hash) {
                Some(Mark::Mirrored { reads, since }) => {
                    *reads = reads.saturating_add(1);
                    if *reads >= READS_PER_ADVICE && now - *since < LOUD_SPAN {
                        (*reads, *since) = (0, now);
                    }
                    needs_advice |= *reads >= READS_PER_ADVICE;
                    chosen.push(position);
                }
                Some(Mark::Resting { reads_left: 0 }) => _ = self.marks.remove(&hash),
                Some(Mark::Resting { reads_left }) => *reads_left -= 1,
                Some(Mark::Sighted { .. }) | None => {}
            }
        }
        if needs_advice {
            // The whole query goes to its owners, so that they see the set as it is.
            items.for_each(|(_, hash)| self.forget_if_well_used(now, hash));
            chosen.clear();
        } else if count >= SET_ITEMS_MIN && (count * 3 / 4..count).contains(&chosen.len()) {
            items.for_each(|(_, hash)| self.sight(now, hash));
        }
        chosen
    }

    fn forget_if_well_used(&mut self, now: Time, hash: KeyHash) {
        if let Some(&Mark::Mirrored { reads, since }) = self.marks.get(&hash)
            && reads >= READS_PER_ADVICE / 4
            && now - since >= LOUD_SPAN
        {
            self.marks.remove(&hash);
        }
    }

    /// A loud set's new member is read alone at its owner, which therefore never advises it.
    fn sight(&mut self, now: Time, hash: KeyHash) {
        match self.marks.get_mut(&hash) {
            None => self.mark(hash, Mark::Sighted { times: 1 }),
            Some(Mark::Sighted { times }) if *times + 1 < SIGHTINGS_TO_JOIN => *times += 1,
            Some(Mark::Sighted { .. }) => self.advised(now, hash),
            Some(_) => {}
        }
    }

    fn mark(&mut self, hash: KeyHash, mark: Mark) {
        if self.marks.len() >= MARKS_MAX && !self.marks.contains_key(&hash) {
            self.forget_older_half();
        }
        self.marks.insert(hash, mark);
    }

    /// Items that are much read are marked anew all the time, so they stay.
    fn forget_older_half(&mut self) {
        let since = |mark: &Mark| match mark {
            Mark::Mirrored { since, .. } => *since,
            Mark::Sighted { .. } | Mark::Resting { .. } => Time::ZERO,
        };
        let mut times: Vec<_> = self.marks.values().map(since).collect();
        let (_, &mut median, _) = times.select_nth_unstable(self.marks.len() / 2);
        self.marks.retain(|_, mark| since(mark) > median);
    }

    /// A query has ended. `all` includes `mirrored`.
    #[inline]
    pub fn record_query(&mut self, mirrored: ReadWork, all: ReadWork) {
        self.mirrored_micros += (mirrored.micros() - self.mirrored_micros) / SHARE_WINDOW_QUERIES;
        self.all_micros += (all.micros() - self.all_micros) / SHARE_WINDOW_QUERIES;
    }

    /// A mirror has replied, with its [`MirrorUpkeep::width_max`] and the part of its CPU in use.
    pub fn record_report(&mut self, width_max: u16, utilization: f32) {
        // One mirror that has had no upkeep yet must not outweigh the others.
        let width_max = f32::from(width_max).min(self.width_max * 8.0);
        self.width_max += (width_max.max(1.0) - self.width_max) / REPORT_WINDOW_REPLIES;
        self.utilization += (utilization - self.utilization) / REPORT_WINDOW_REPLIES;
    }

    /// How many of the cluster's `servers` to use as mirrors.
    pub fn width(&self, servers: usize) -> usize {
        let servers_of_work = servers as f32 * self.mirrored_micros / self.all_micros.max(1.0);
        let urgency = (self.utilization / BUSY_UTILIZATION).min(1.0);
        let needed = servers_of_work / ADDED_LOAD_MAX * urgency;
        let wanted = (servers_of_work / ADDED_LOAD).min(self.width_max);
        (wanted.max(needed).round() as usize).max(WIDTH_MIN).min(servers)
    }
}

/// A mirror's part: it compares what its copies cost with the reads that all mirrors answer.
#[derive(Debug, Default)]
pub struct MirrorUpkeep {
    /// Its own reads, times the number of mirrors.
    all_mirrors_micros: f32,
    upkeep_micros: f32,
    events: u32,
}

impl MirrorUpkeep {
    /// It has answered a router that spreads its reads over `width` mirrors.
    pub fn record_read(&mut self, width: u16, work: ReadWork) {
        self.all_mirrors_micros += f32::from(width) * work.micros();
        self.count_event();
    }

    /// It has renewed a lease. That costs as much as a visit.
    pub fn record_renewal(&mut self) {
        self.upkeep_micros += VISIT_MICROS;
        self.count_event();
    }

    /// It has confirmed a revocation, and will have to get the new value.
    pub fn record_revocation(&mut self) {
        self.upkeep_micros += 2.0 * VISIT_MICROS;
        self.count_event();
    }

    /// The most mirrors for which the reads would still be worth this upkeep at each.
    pub fn width_max(&self) -> u16 {
        (UPKEEP_SHARE * self.all_mirrors_micros / self.upkeep_micros.max(1.0)) as u16
    }

    fn count_event(&mut self) {
        self.events += 1;
        if self.events >= UPKEEP_WINDOW_EVENTS {
            self.events /= 2;
            self.all_mirrors_micros /= 2.0;
            self.upkeep_micros /= 2.0;
        }
    }
}
