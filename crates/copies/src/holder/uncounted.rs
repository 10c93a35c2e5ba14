//! The reads that one router has made, until they are counted toward the choice of copies.
//!
//! Counting changes what siblings share, so only one of them can count at a time. A router that finds
//! another at it goes on, and counts with its next query. Caffeine's read buffers work this way. The
//! counts only steer which copies are kept: no answer depends on them.

use huddle_base::Time;
use huddle_placement::Workload;
use huddle_wire::{CellId, KeyHash};

use super::Copies;

/// With this many reads uncounted, a router waits for its turn. Guessed: twenty large queries.
const READS_MAX: usize = 2048;

/// One thread's reads, which the choice of copies has yet to hear of.
#[derive(Default)]
pub struct Uncounted {
    items: Vec<KeyHash>,
    /// The reads that a copy answered, each with the copy's cell.
    hits: Vec<(KeyHash, CellId)>,
    /// How many of `items` and of `hits` there were when each query ended.
    query_ends: Vec<(usize, usize)>,
}

impl Uncounted {
    /// Takes a read that a copy of `cell` answered.
    pub fn add_hit(&mut self, hash: KeyHash, cell: CellId) {
        self.hits.push((hash, cell));
    }

    /// Takes all of a query's items, after its hits.
    pub fn add_query(&mut self, items: impl Iterator<Item = KeyHash>) {
        self.items.extend(items);
        self.query_ends.push((self.items.len(), self.hits.len()));
    }

    /// Whether they must be counted now.
    pub fn is_full(&self) -> bool {
        self.items.len() >= READS_MAX
    }

    /// Counts them all, in the order in which they were made.
    pub fn count(&mut self, now: Time, workload: Workload, copies: &mut Copies) {
        let (mut first_item, mut first_hit) = (0, 0);
        for (items_end, hits_end) in self.query_ends.drain(..) {
            copies.count_query(workload, self.items[first_item..items_end].iter().copied());
            for &(hash, cell) in &self.hits[first_hit..hits_end] {
                copies.count_hit(now, cell, hash);
            }
            (first_item, first_hit) = (items_end, hits_end);
        }
        self.items.clear();
        self.hits.clear();
    }
}
