//! The pool of permits, and an independent count of those spent in each sliding minute.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::{Time, stretched};

const MINUTE: Duration = Duration::from_secs(60);
/// How long the coordinator may take to hear that a permit was spent.
const REPORT_DELAY: Duration = Duration::from_secs(1);

/// Permits are free, taken, or spent and waiting out their minute.
#[derive(Debug)]
pub struct Budget {
    free: u64,
    /// Permits that were given back unused, ever.
    pub returned: u64,
    /// When each spent permit is free again, oldest first.
    spent: VecDeque<Time>,
    last_minute: VecDeque<Time>,
    peak_per_minute: u64,
}

impl Budget {
    pub fn new(permits: u64) -> Self {
        let (spent, last_minute) = Default::default();
        Self { free: permits, returned: 0, spent, last_minute, peak_per_minute: 0 }
    }

    /// Permits that may be taken now.
    pub fn free(&mut self, now: Time) -> u64 {
        while self.spent.pop_front_if(|free_at| *free_at <= now).is_some() {
            self.free += 1;
        }
        self.free
    }

    pub fn take(&mut self, permits: u64) {
        self.free = self.free.checked_sub(permits).expect("only free permits are taken");
    }

    pub fn give_back(&mut self, permits: u64) {
        self.free += permits;
        self.returned += permits;
    }

    /// A permit that was taken earlier has moved an item, or has been set aside for copies.
    pub fn spend(&mut self, now: Time) {
        self.spent.push_back(now + REPORT_DELAY + stretched(MINUTE));
        while self.last_minute.pop_front_if(|moved_at| now - *moved_at > MINUTE).is_some() {}
        self.last_minute.push_back(now);
        self.peak_per_minute = self.peak_per_minute.max(self.last_minute.len() as u64);
    }

    /// The permits spent in the 60 seconds up to `now`.
    pub fn last_minute(&self, now: Time) -> u64 {
        let earlier = self.last_minute.partition_point(|&moved_at| now - moved_at > MINUTE);
        (self.last_minute.len() - earlier) as u64
    }

    /// The most permits spent in any 60 seconds.
    pub fn peak_per_minute(&self) -> u64 {
        self.peak_per_minute
    }
}
