//! Which servers a router will ask for their bundles.
//!
//! A bundle has no replica to turn to, and its owners are many. So a holder is passed over only while it can't be
//! reached, or is far slower than they would be. A slow one gets a *trial* now and then: a read that the query
//! doesn't wait for. So however long a fault lasts, it delays only the first reads that meet it.
//! One that is only busy is passed over only while the owners have room (`query/ranking.rs`).

use std::time::Duration;

use huddle_base::{Time, backoff};
use huddle_wire::ServerId;
use rustc_hash::FxHashMap;

use crate::health::server::{Link, Server};

/// A query waits this long for a first connection to open. Guessed: asking the owners would open many.
const OPENING_WAIT: Duration = Duration::from_millis(30);
/// A holder that has refused a read is left alone for this long. Guessed.
const REST: Duration = Duration::from_millis(100);
/// The wait between trials doubles from that to this. Guessed.
const TRIAL_WAIT_MAX: Duration = Duration::from_secs(4);
/// No faster reply counts as slow. Guessed: a query of many owners often takes as long on a busy cluster.
const SLOW_MIN: Duration = Duration::from_millis(20);
/// A holder counts as busy, and not as failing, until it has been silent for this long.
/// Derived: it refuses reads that have waited for less than half of that.
const BUSY_FOR: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(crate) struct Holders {
    by_id: FxHashMap<ServerId, Holder>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Holder {
    is_slow: bool,
    trials: u32,
    next_trial_at: Time,
    overloaded_until: Time,
}

/// What may be asked of a holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fitness {
    Fit,
    /// Its connection will soon be open, or have room.
    Soon,
    OnTrial,
}

impl Fitness {
    /// That of a busy holder for which a query waits.
    pub fn of_busy(server: &Server) -> Self {
        let is_ready =
            server.link == Link::Open && !server.is_silent() && !server.is_at_concurrency_limit();
        if is_ready { Self::Fit } else { Self::Soon }
    }
}

impl Holders {
    /// None if the holder had better be passed over.
    pub fn fitness(&self, now: Time, id: ServerId, server: &Server) -> Option<Fitness> {
        let holder = self.by_id.get(&id).copied().unwrap_or_default();
        let is_failing = now < holder.next_trial_at
            || server.has_lost_connection()
            || server.is_silent()
            || server.is_stalled(now)
            || server.refused_within(now, REST)
            || server.is_at_concurrency_limit();
        match server.link {
            _ if is_failing => None,
            Link::Open if holder.is_slow => (server.reads_awaited == 0).then_some(Fitness::OnTrial),
            Link::Open => Some(Fitness::Fit),
            Link::Opening { since } if now - since >= OPENING_WAIT => None,
            Link::Opening { .. } | Link::Closed { .. } => Some(Fitness::Soon),
        }
    }

    /// Whether load alone could explain whatever is amiss with it.
    pub fn may_be_busy(&self, now: Time, id: ServerId, server: &Server) -> bool {
        let holder = self.by_id.get(&id).copied().unwrap_or_default();
        let silent_since = match server.link {
            Link::Open => server.missed_read.filter(|_| server.is_silent()),
            Link::Opening { since } if !server.has_lost_connection() => Some(since),
            Link::Opening { .. } | Link::Closed { .. } => return false,
        };
        let has_failed = server.refused_within(now, REST);
        silent_since.is_none_or(|since| now - since < BUSY_FOR)
            && (now < holder.overloaded_until || !has_failed)
    }

    pub fn note_overloaded(&mut self, now: Time, id: ServerId) {
        self.by_id.entry(id).or_default().overloaded_until = now + BUSY_FOR;
    }

    pub fn begin_trial(&mut self, now: Time, id: ServerId) {
        let holder = self.by_id.entry(id).or_default();
        holder.trials = holder.trials.saturating_add(1);
        holder.next_trial_at = now + backoff(REST, TRIAL_WAIT_MAX, holder.trials);
    }

    pub fn note_late(&mut self, id: ServerId) {
        self.by_id.entry(id).or_default().is_slow = true;
    }

    /// The server has answered any read, and its slowness has been recorded.
    pub fn note_reply(&mut self, id: ServerId, server: &Server, latency: Duration) {
        if latency >= SLOW_MIN && server.slowness.gets_only_probes() {
            self.note_late(id);
        } else if let Some(holder) = self.by_id.get_mut(&id).filter(|it| it.is_slow) {
            *holder = Holder::default();
        }
    }
}
