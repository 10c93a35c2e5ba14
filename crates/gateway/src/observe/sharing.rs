//! Finds the items that the most queries share, from a small sample of recent queries.
//!
//! At most one query is sampled in each interval, so the cost doesn't grow with the load.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use huddle_wire::Time;
use rustc_hash::FxHashMap;
use serde::Serialize;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const SAMPLES_MAX: usize = 300;
/// Only this many of a query's keys are sampled.
const SAMPLE_KEYS_MAX: usize = 256;
const SHOWN_ITEMS_MAX: usize = 10;

/// The keys of recent queries.
#[derive(Debug, Default)]
pub struct Sharing {
    next_sample_micros: AtomicU64,
    samples: Mutex<VecDeque<Vec<Box<[u8]>>>>,
}

/// An item, and the fraction of the sampled queries that read it.
#[derive(Debug, PartialEq, Serialize)]
pub struct Shared {
    key: String,
    share: f64,
}

impl Sharing {
    #[inline]
    pub fn observe_query(&self, keys: &[Bytes], now: Time) {
        if now.micros >= self.next_sample_micros.load(Relaxed) {
            self.next_sample_micros.store((now + SAMPLE_INTERVAL).micros, Relaxed);
            self.sample(keys);
        }
    }

    fn sample(&self, keys: &[Bytes]) {
        let mut sample: Vec<_> =
            keys.iter().take(SAMPLE_KEYS_MAX).map(|key| key[..].into()).collect();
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
        let mut counts = FxHashMap::<&[u8], u32>::default();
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
        let mut now = Time::ZERO;
        for query in ["a b b", "a c", "a c", "a d"] {
            sharing.observe_query(&query.split(' ').map(Bytes::from).collect::<Vec<_>>(), now);
            sharing.observe_query(&["too soon".into()], now);
            now = now + SAMPLE_INTERVAL;
        }
        let shared = |key: &str, share| Shared { key: key.into(), share };
        assert_eq!(sharing.most_shared(), [shared("a", 1.0), shared("c", 0.5)]);
    }
}
