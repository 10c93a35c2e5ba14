//! Gives each script a `TIME` of its own, though a snapshot's time is in whole milliseconds.
//!
//! The scripts of a batch get rising microseconds within that millisecond. If one has read the time,
//! the batch is neither saved nor answered until the millisecond is over on its leader's clock.
//!
//! Invariant: while one clock serves a key, a script sees a later time than one whose write it sees, or that
//! ended before it began, through whichever gateway. The cell sees to it that their writes are in that order.
//! Scripts on different keys seldom share a time.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use huddle_base::stretched;
use tokio::time::{Instant, sleep_until};

use super::turns::BATCH_SCRIPTS_MAX;

/// Derived: a whole batch then fits in the millisecond.
const FIRST_MICROS_MAX: u64 = 1000 - BATCH_SCRIPTS_MAX as u64;

/// Counts a gateway's scripts.
pub struct Clock(AtomicU64);

impl Default for Clock {
    /// Gateways begin at different counts, so as not to go in step.
    fn default() -> Self {
        Self(AtomicU64::new(RandomState::new().hash_one(0) % FIRST_MICROS_MAX))
    }
}

impl Clock {
    /// The microseconds for a batch of `count` scripts.
    pub fn take_micros(&self, count: usize) -> Range<u16> {
        let first = (self.0.fetch_add(count as u64, Relaxed) % FIRST_MICROS_MAX) as u16;
        first..first + count as u16
    }

    /// Times that rise in even steps could keep a script that seeds with them from ever drawing the
    /// same key twice in a row.
    pub fn skip(&self) {
        self.0.fetch_add(RandomState::new().hash_one(0) % FIRST_MICROS_MAX, Relaxed);
    }
}

/// Returns once every new snapshot has a later time than the one that came at `read_at`.
pub async fn outlast_millisecond(read_at: Instant) {
    sleep_until(read_at + stretched(Duration::from_millis(1))).await;
}
