//! Finds the items that the most queries share, from a small sample of recent queries.
//!
//! Queries are sampled at random, with a probability that is set each second so that the cost
//! doesn't grow with the load. Sampling by the clock would favour the first query of every burst.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};

use huddle_base::{SeededMap, Time};
use huddle_wire::KeyHash;
use serde::Serialize;

/// How many queries it aims to sample in a second. Guessed.
const SAMPLES_PER_SECOND: u64 = 20;
/// How many samples are kept. Guessed: those of the last 25 seconds.
const SAMPLES_MAX: usize = 500;
/// Only this many of a query's keys are sampled. Guessed.
const SAMPLE_KEYS_MAX: usize = 256;
/// The rows of the dashboard's table.
const SHOWN_ITEMS_MAX: usize = 10;

/// The keys of recent queries.
#[derive(Debug, Default)]
pub struct Sharing {
    /// A query is sampled if a random number is below this.
    threshold: AtomicU64,
    /// Bounds the samples until the probability is next set, in case the load has risen sharply.
    samples_left: AtomicI64,
    samples: Mutex<VecDeque<Vec<Box<[u8]>>>>,
}

/// An item, and the fraction of the sampled queries that read it.
#[derive(Debug, PartialEq, Serialize)]
pub struct Shared {
    key: String,
    share: f64,
}

impl Sharing {
    /// Sets the probability for the next second, given the queries of the last.
    pub fn pace(&self, queries: u64) {
        self.threshold
            .store((u64::MAX / queries.max(1)).saturating_mul(SAMPLES_PER_SECOND), Relaxed);
        self.samples_left.store(2 * SAMPLES_PER_SECOND as i64, Relaxed);
    }

    #[inline]
    pub fn observe_query<'a>(&self, keys: impl Iterator<Item = &'a [u8]>, now: Time) {
        let random = KeyHash::of(&now.micros.to_le_bytes()).0;
        if random < self.threshold.load(Relaxed) && self.samples_left.fetch_sub(1, Relaxed) > 0 {
            self.sample(keys);
        }
    }

    fn sample<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        let mut sample: Vec<_> = keys.take(SAMPLE_KEYS_MAX).map(Box::from).collect();
        sample.sort_unstable();
        sample.dedup();
        // A query never waits for the dashboard.
        let Ok(mut samples) = self.samples.try_lock() else { return };
        samples.truncate(SAMPLES_MAX - 1);
        samples.push_front(sample);
    }

    /// The most shared items first. One that only one sampled query read isn't shared.
    pub fn most_shared(&self) -> Vec<Shared> {
        let samples = self.samples.lock().expect("no holder of the lock panics");
        let mut counts = SeededMap::<&[u8], u32>::default();
        samples.iter().flatten().for_each(|key| *counts.entry(key).or_default() += 1);
        let mut ranked: Vec<_> = counts.into_iter().filter(|&(_, count)| count > 1).collect();
        ranked.sort_unstable_by_key(|&(key, count)| (std::cmp::Reverse(count), key));
        let shared = |&(key, count): &(&[u8], u32)| Shared {
            key: key.escape_ascii().to_string(),
            share: f64::from(count) / samples.len() as f64,
        };
        ranked.iter().take(SHOWN_ITEMS_MAX).map(shared).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_are_ranked_by_the_queries_that_read_them() {
        let sharing = Sharing::default();
        sharing.pace(1);
        for query in ["a b b", "a c", "a c", "a d"] {
            sharing.observe_query(query.split(' ').map(str::as_bytes), Time::ZERO);
        }
        let shared = |key: &str, share| Shared { key: key.into(), share };
        assert_eq!(sharing.most_shared(), [shared("a", 1.0), shared("c", 0.5)]);
    }

    #[test]
    fn the_first_query_of_a_burst_is_not_favoured() {
        let sharing = Sharing::default();
        for second in 0..30 {
            sharing.pace(1000);
            for query in 0..1000 {
                let micros = second * 1_000_000 + query / 10 * 10_000 + query % 10;
                sharing.observe_query(
                    [(query % 10).to_string().as_bytes()].into_iter(),
                    Time { micros },
                );
            }
        }
        assert!(sharing.most_shared()[0].share < 0.15);
    }
}
