//! Which items a router reads so often that they would take much of one cell.
//!
//! An owner can't tell in time: a gathered set has no entries in its ledger, and its load is averaged
//! over seconds. A router sees a set's share of its own queries at once, and takes other routers to
//! see the same. If the item were read in one place, that cell would then be busy for
//!
//! ```text
//!   share of the queries  x  number of cells  x  the mean server's utilization
//! ```
//!
//! of its time. So nothing is loud in a cluster that has little to do, and nothing is counted there.
//!
//! The counts are a count-min sketch that is halved now and then, as in TinyLFU. It may overstate an
//! item, which costs a copy that doesn't pay.

use huddle_base::prefetch;
use huddle_wire::KeyHash;

use crate::market::COMFORTABLE_UTILIZATION;

/// An item is loud if it would take this much of a cell's time. Measured: `journal/loud-copies.md`.
const CELL_TIME_SHARE: f32 = 0.05;
/// It is copied if it would also take this part of the time that the mean cell has left below the
/// automatic read limit. Measured likewise. That is less than makes an owner keep it from gathering.
const COPIED_PART_OF_HEADROOM: f32 = 0.5;
/// The count at which an item is loud. Guessed: chance alone seldom reaches it.
const LOUD_COUNT: u8 = 8;
/// The counts are halved at least this often, which sets the least share that can be loud. Guessed.
const WINDOW_QUERIES_MAX: f32 = 1024.0;
/// Derived: with that window, queries of 100 items leave most counters at zero or one.
const COUNTERS: usize = 1 << 18;
/// The counts are also halved after this many reads, so that huge queries don't fill them. Derived.
const WINDOW_READS_MAX: usize = COUNTERS / 2;

/// How busy a cluster is.
#[derive(Clone, Copy, Debug, Default)]
pub struct Workload {
    /// Its live cells.
    pub cells: usize,
    /// The part of its CPU that the mean server uses.
    pub utilization: f32,
    /// Whether no copy should be given up for a review. That can lead to nothing while moves are
    /// paused, and an overloaded router can't spare the copy.
    pub defers_reviews: bool,
}

/// A router's counts of its recent reads.
#[derive(Debug, Default)]
pub struct Loudness {
    /// Empty until something could be loud.
    counters: Vec<u8>,
    /// None while nothing could be.
    window_queries: Option<u32>,
    /// The count from which an item is worth a copy at every router.
    copied_count: u8,
    queries: u32,
    reads: usize,
}

impl Loudness {
    /// The most that [`Self::cell_time_share`] can be.
    pub(crate) const CELL_TIME_SHARE_MAX: f32 =
        u8::MAX as f32 / LOUD_COUNT as f32 * CELL_TIME_SHARE;

    /// Says how much work the cluster has.
    pub fn set_workload(&mut self, Workload { cells, utilization, .. }: Workload) {
        let loud_share = CELL_TIME_SHARE / (cells as f32 * utilization);
        let headroom = COPIED_PART_OF_HEADROOM * (COMFORTABLE_UTILIZATION - utilization);
        self.copied_count = (f32::from(LOUD_COUNT) * (headroom / CELL_TIME_SHARE).max(1.0)) as u8;
        // A steady count swings between one and two windows' worth.
        let window = (f32::from(LOUD_COUNT) / 2.0 / loud_share).min(WINDOW_QUERIES_MAX);
        self.window_queries = (loud_share < 0.5).then_some(window as u32);
    }

    /// Counts one query, and shows the items that no cell has room for to `take_loud`.
    pub fn count(
        &mut self,
        items: impl Iterator<Item = KeyHash> + Clone,
        mut take_loud: impl FnMut(KeyHash),
    ) {
        let Some(window_queries) = self.window_queries else { return };
        self.counters.resize(COUNTERS, 0);
        // Other threads have written most of them since this one did.
        items.clone().flat_map(places).for_each(|at| prefetch(&self.counters[at]));
        for hash in items {
            self.reads += 1;
            let places = places(hash);
            let count = self.counters[places[0]].min(self.counters[places[1]]).saturating_add(1);
            places.iter().for_each(|&at| self.counters[at] = self.counters[at].max(count));
            if count >= self.copied_count {
                take_loud(hash);
            }
        }
        self.queries += 1;
        if self.queries >= window_queries || self.reads >= WINDOW_READS_MAX {
            (self.queries, self.reads) = (0, 0);
            self.counters.iter_mut().for_each(|count| *count /= 2);
        }
    }

    /// About how much of a cell's time the queries that read the item take.
    pub(crate) fn cell_time_share(&self, hash: KeyHash) -> f32 {
        self.count_of(hash) / f32::from(LOUD_COUNT) * CELL_TIME_SHARE
    }

    fn count_of(&self, hash: KeyHash) -> f32 {
        let counts = places(hash).map(|at| self.counters.get(at).copied().unwrap_or(0));
        self.window_queries.map_or(0.0, |_| counts[0].min(counts[1]).into())
    }
}

/// The hash's top bits pick the home, so they are alike in one cell's items.
#[inline]
fn places(hash: KeyHash) -> [usize; 2] {
    [hash.0 as usize % COUNTERS, (hash.0 >> 20) as usize % COUNTERS]
}
