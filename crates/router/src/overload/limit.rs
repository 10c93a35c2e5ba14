//! An adaptive concurrency limit: how many bytes running queries may have asked for.
//!
//! Whatever is full, be it this thread, the servers or the network, more queries at once only make
//! each take longer. So once a *round* the limit is cut if the median query took longer than the
//! *target*, and raised otherwise. The median ignores one slow cell that most queries don't need.
//!
//! The target is a little above the *unloaded* latency, so distant servers or slow disks aren't
//! taken for a queue.

use std::time::Duration;

use huddle_wire::Time;

/// The queueing that is allowed. Measured (`journal/overload.md`).
const QUEUE_DELAY: Duration = Duration::from_millis(20);
/// Derived: a request is hedged after this long at the latest.
const TARGET_MAX: Duration = Duration::from_millis(250);
/// Guessed: a few dozen small queries.
const BYTES_MIN: usize = 128 << 10;
/// The limit at first, and whenever queries have been fast for a while. Guessed.
const BYTES_USUAL: usize = 4 << 20;
/// The unloaded latency rises by this part of the difference in a round. Guessed.
const UNLOADED_RISE_DIVISOR: u32 = 8;
/// The most latencies that are kept for one round's median. Guessed.
const SAMPLES_MAX: usize = 256;

#[derive(Debug)]
pub(super) struct Limit {
    bytes: usize,
    bytes_max: usize,
    /// None until the first round has ended.
    unloaded_latency: Option<Duration>,
    round: Round,
}

#[derive(Debug, Default)]
struct Round {
    ends_at: Time,
    latencies: Vec<Duration>,
    peak_bytes: usize,
    /// Whether more queries ran at once than the lowest limit allows.
    was_loaded: bool,
    was_reached: bool,
}

impl Limit {
    pub fn new(bytes_max: usize) -> Self {
        let bytes_max = bytes_max.max(BYTES_MIN);
        let bytes = BYTES_USUAL.min(bytes_max);
        Self { bytes, bytes_max, unloaded_latency: None, round: Round::default() }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether another query may begin beside `queries` that have asked for `bytes`. Two always
    /// may, so that one is served while the other's values are used.
    pub fn has_room(&mut self, queries: usize, bytes: usize) -> bool {
        let has_room = queries < 2 || bytes < self.bytes;
        self.round.peak_bytes = self.round.peak_bytes.max(bytes);
        self.round.was_loaded |= has_room && queries >= 2 && bytes >= BYTES_MIN;
        self.round.was_reached |= !has_room;
        has_room
    }

    /// A query has been answered, `latency` after it was admitted.
    pub fn observe(&mut self, now: Time, latency: Duration) {
        if self.round.latencies.len() < SAMPLES_MAX {
            self.round.latencies.push(latency);
        }
        if now >= self.round.ends_at {
            self.end_round(now);
        }
    }

    fn end_round(&mut self, now: Time) {
        let mut round = std::mem::take(&mut self.round);
        let middle = round.latencies.len() / 2;
        let median = *round.latencies.select_nth_unstable(middle).1;
        let unloaded = self.unloaded_latency.get_or_insert(median);
        if median < *unloaded {
            *unloaded = median;
        } else if !round.was_loaded {
            *unloaded += (median - *unloaded) / UNLOADED_RISE_DIVISOR;
        }
        let target = (*unloaded * 3 / 2 + QUEUE_DELAY).min(TARGET_MAX);
        let bytes = if median > target {
            let share = target.div_duration_f64(median).clamp(0.5, 0.9);
            (self.bytes.min(round.peak_bytes) as f64 * share) as usize
        } else if !round.was_reached {
            self.bytes.max(BYTES_USUAL.min(2 * self.bytes))
        } else if median < target / 2 {
            self.bytes + self.bytes / 2
        } else {
            self.bytes + self.bytes / 16 + BYTES_MIN / 8
        };
        self.bytes = bytes.clamp(BYTES_MIN, self.bytes_max);
        self.round.ends_at = now + target;
    }
}
