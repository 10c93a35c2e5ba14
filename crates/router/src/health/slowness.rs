//! Outlier detection: notices a server that answers much more slowly than the others, and its
//! recovery.
//!
//! After one slow reply, the router avoids the server for a moment. After two in a row, it sends it
//! only *probes*: duplicates of reads that another replica is asked for at the same time. So a
//! server that stays slow delays two reads of each router, however long that lasts. One fast reply
//! clears the record. Probes count in fan-out, which is why one slow reply doesn't start them.
//!
//! This only ranks a cell's replicas. It never keeps a read from the only server that can answer
//! it.

use std::time::Duration;

use huddle_base::{RunningMedian, Time, backoff};

/// A reply is slow if it takes this many times the median, and the two allowances more. Guessed.
const SLOW_MULTIPLE: u32 = 3;
/// Guessed: about what a thread waits for a core on a busy machine.
const ALLOWANCE: Duration = Duration::from_millis(3);
/// So that a rare large read isn't held against its server. Derived: 2 KB at 100 MB a second.
const ALLOWANCE_PER_KEY: Duration = Duration::from_micros(20);
/// Each reply moves the median by one part in this many. Guessed: it doubles within 25 replies.
const MEDIAN_STEPS: u32 = 32;
/// The wait for the next try doubles from the first to the second. Guessed.
const RETRY_WAIT_MIN: Duration = Duration::from_millis(500);
const RETRY_WAIT_MAX: Duration = Duration::from_secs(4);
/// After this many slow replies in a row, a server gets only probes. Guessed.
const SLOW_REPLIES_FOR_PROBES: u32 = 2;

/// A running estimate of the median latency of one router's reads, over all servers.
#[derive(Debug, Default)]
pub(crate) struct MedianLatency(RunningMedian<MEDIAN_STEPS>);

impl MedianLatency {
    /// Takes in a read of `keys` keys, and says whether it was slow.
    pub fn observe(&mut self, latency: Duration, keys: usize) -> bool {
        self.0.add(latency);
        self.is_slow(latency, keys)
    }

    pub fn get(&self) -> Duration {
        self.0.get()
    }

    pub fn is_slow(&self, latency: Duration, keys: usize) -> bool {
        latency > self.0.get() * SLOW_MULTIPLE + ALLOWANCE + ALLOWANCE_PER_KEY * keys as u32
    }
}

/// What one server's latest replies have shown.
#[derive(Debug, Default)]
pub(crate) struct Slowness {
    /// How many in a row were slow.
    slow_replies: u32,
    /// When the last of them came.
    slow_reply_at: Time,
    avoided_until: Time,
}

impl Slowness {
    /// Whether reads should go elsewhere, probes included.
    pub fn is_avoided(&self, now: Time) -> bool {
        now < self.avoided_until
    }

    /// Whether a read should be sent to it only as a probe.
    pub fn gets_only_probes(&self) -> bool {
        self.slow_replies >= SLOW_REPLIES_FOR_PROBES
    }

    /// The next probe waits, whatever becomes of this one.
    pub fn begin_probe(&mut self, now: Time) {
        self.avoided_until = now + backoff(RETRY_WAIT_MIN, RETRY_WAIT_MAX, self.slow_replies);
    }

    /// A ping says too little of a server to start probes, or to end them.
    pub fn note_slow_ping(&mut self, now: Time) {
        self.avoided_until = self.avoided_until.max(now + RETRY_WAIT_MIN);
    }

    /// A read that was sent at `sent_at` has been answered.
    pub fn record_reply(&mut self, now: Time, sent_at: Time, was_slow: bool) {
        if !was_slow {
            *self = Self::default();
        } else if sent_at >= self.slow_reply_at {
            // Reads that were in flight together are slow together, and count once.
            self.slow_replies = self.slow_replies.saturating_add(1);
            self.slow_reply_at = now;
            self.avoided_until = now + backoff(RETRY_WAIT_MIN, RETRY_WAIT_MAX, self.slow_replies);
        }
    }
}
