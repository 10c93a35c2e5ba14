//! Recognises a query of a *loud* set: one that takes more of a router's queries than one cell should.
//!
//! Most readings of a set share their first few keys in MinHash order. Each of those keys has a leaky
//! bucket, which leaks at the rate that a cell should bear (a CUSUM test). So a very loud set is
//! noticed within a few queries, and a quieter one hardly ever by chance. Most of the keys must
//! agree, so neither one stray item nor one best-seller among them misleads it.

use std::time::Duration;

use huddle_wire::{KeyHash, Time};

use crate::planner::rank_of;

const FIRST_KEYS: usize = 3;
/// A set is loud at this count. Derived: one at half the leak's rate then is for 1 query in 20,000.
const LOUD_COUNT: u8 = 8;
/// A count that gets there jumps to this, and goes no higher, so that a set stays loud for a while.
const COUNT_MAX: u8 = 2 * LOUD_COUNT;
/// Counts leak by one after this many queries for each cell. Derived: a key is in about three in four
/// of its set's queries, so the set has twice a cell's share, and brings its cell to three times that.
const LEAK_QUERIES_PER_CELL: f32 = 0.67;
/// They leak at least this often, so that no set is loud below 25 queries a second. Guessed.
const LEAK_INTERVAL: Duration = Duration::from_millis(40);
/// Derived: other keys then add a sixteenth of the leak to a count.
const COUNTERS_PER_CELL: usize = 32;

#[derive(Debug, Default)]
pub(super) struct Loudness {
    counts: Vec<u8>,
    /// Since the last leak.
    queries: f32,
    leaked_at: Time,
}

impl Loudness {
    /// Counts a query, and says whether its set is loud.
    pub fn observe(
        &mut self,
        now: Time,
        cells: usize,
        items: impl Iterator<Item = KeyHash>,
    ) -> bool {
        self.leak(now, cells);
        let (mut first, mut found) = ([u64::MAX; FIRST_KEYS], 0);
        for rank in items.map(rank_of) {
            if rank < first[FIRST_KEYS - 1] {
                first[FIRST_KEYS - 1] = rank;
                first.sort_unstable();
                found = FIRST_KEYS.min(found + 1);
            }
        }
        let mut loud = 0;
        for rank in &first[..found] {
            let index = *rank as usize % self.counts.len();
            let count = &mut self.counts[index];
            *count = if *count + 1 == LOUD_COUNT { COUNT_MAX } else { COUNT_MAX.min(*count + 1) };
            loud += usize::from(*count >= LOUD_COUNT);
        }
        2 * loud > found
    }

    fn leak(&mut self, now: Time, cells: usize) {
        self.counts.resize(cells.max(1) * COUNTERS_PER_CELL, 0);
        self.queries += 1.0;
        let queries_per_leak = cells as f32 * LEAK_QUERIES_PER_CELL;
        let intervals = (now - self.leaked_at).as_micros() / LEAK_INTERVAL.as_micros();
        if intervals > 0 || self.queries >= queries_per_leak {
            let leak = intervals.clamp(1, COUNT_MAX.into()) as u8;
            for count in &mut self.counts {
                let left = count.saturating_sub(leak);
                // A set that has quietened starts afresh, or its next query would make it loud again.
                *count = if left < LOUD_COUNT && *count >= LOUD_COUNT { 0 } else { left };
            }
            (self.queries, self.leaked_at) = ((self.queries - queries_per_leak).max(0.0), now);
        }
    }
}
