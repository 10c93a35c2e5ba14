//! The wait that most servers report.
//!
//! While it is long, a hedge, a detour or a new connection would only join another queue, and lengthen it. So no
//! server is then taken for late.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::ServerId;

use super::window::WAIT_NONE;

/// A sample has so many replies, or one for each server. Derived: one of the widest queries gives them.
const SAMPLE_REPLIES: usize = 12;
/// Patience is this many times the wait. Guessed: the busiest servers are far slower than the median.
const PATIENCE_MULTIPLE: u32 = 8;
/// Derived: a hedge still has a third of the deadline.
const PATIENCE_MAX: Duration = Duration::from_secs(2);
/// A sample counts for this long. Guessed: servers that were starved take seconds to find their leaders.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct UsualWait {
    /// The sample so far. A server with a queue counts once, however much is asked of it.
    sample: Vec<(Duration, ServerId)>,
    /// The medians of the last two, and when the later ended.
    medians: [Duration; 2],
    sampled_at: Time,
}

impl UsualWait {
    /// A reply to a request of `sent_at` has come from one of so many `servers`.
    pub fn observe(
        &mut self,
        now: Time,
        (server, sent_at): (ServerId, Time),
        waited: Duration,
        servers: usize,
    ) {
        let is_counted = || self.sample.iter().any(|it| it.1 == server && it.0 >= WAIT_NONE);
        if sent_at < self.sampled_at || waited >= WAIT_NONE && is_counted() {
            return;
        }
        self.sample.push((waited, server));
        let count = self.sample.len();
        if count >= SAMPLE_REPLIES.min(servers) {
            let median = self.sample.select_nth_unstable((count - 1) / 2).1.0;
            (self.medians, self.sampled_at) = ([self.medians[1], median], now);
            self.sample.clear();
        }
    }

    /// One stall of all servers is no queue, so two samples must agree.
    fn get(&self, now: Time) -> Duration {
        let is_remembered = now < self.sampled_at + REMEMBERED_FOR;
        if is_remembered { self.medians[0].min(self.medians[1]) } else { Duration::ZERO }
    }

    /// No request is late before this.
    pub fn patience(&self, now: Time) -> Duration {
        (self.get(now) * PATIENCE_MULTIPLE).min(PATIENCE_MAX)
    }
}
