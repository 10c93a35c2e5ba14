//! A follower's promise not to vote, and its read lease. Every time here is on its own clock.
//!
//! - By answering a ping it promises neither to vote nor to campaign until that ping's lease has
//!   surely run out. The promise outlasts changes of term, and only the leader can lift it.
//! - A read lease counts from when it was asked for, so a grant that was delayed extends nothing.
//! - A grant counts only in the incarnation that asked for it, since a reboot resets the clock.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::replica::{Grant, Incarnation};

pub(crate) struct FollowerLeases {
    /// Added to the time in each request. It is random, so no other incarnation's are near these.
    offset_micros: u64,
    promised_until: Time,
    read_lease: Option<ReadLease>,
    /// When it made the first request after the last grant.
    ungranted_since: Option<Time>,
    /// Until then it asks for no read lease.
    declines_until: Time,
}

#[derive(Clone, Copy)]
struct ReadLease {
    until: Time,
    /// The entry that must be applied before the lease may be used.
    floor: u64,
}

impl FollowerLeases {
    pub fn new(incarnation: Incarnation) -> Self {
        let offset_micros = incarnation.0 / 2;
        let (promised_until, declines_until) = (Time::ZERO, Time::ZERO);
        Self {
            offset_micros,
            promised_until,
            read_lease: None,
            ungranted_since: None,
            declines_until,
        }
    }

    pub fn promise_not_to_vote(&mut self, until: Time) {
        self.promised_until = self.promised_until.max(until);
    }

    pub fn may_vote(&self, now: Time) -> bool {
        now >= self.promised_until
    }

    pub fn decline_until(&mut self, until: Time) {
        self.declines_until = until;
    }

    /// What to put in a pong, for the leader to echo in its grant.
    pub fn request(&mut self, now: Time, wants_lease: bool) -> Option<Time> {
        let wants_lease = wants_lease && now >= self.declines_until;
        self.ungranted_since = wants_lease.then(|| self.ungranted_since.unwrap_or(now));
        wants_lease.then(|| now + Duration::from_micros(self.offset_micros))
    }

    /// Gives the grant's end, if it answers a request of this incarnation.
    pub fn take_grant(&mut self, now: Time, grant: Grant) -> Option<Time> {
        let asked = grant.asked.micros.checked_sub(self.offset_micros);
        let micros = asked.filter(|micros| *micros <= now.micros)?;
        let until = Time { micros } + grant.span;
        if self.read_lease.is_none_or(|lease| lease.until < until) {
            self.read_lease = Some(ReadLease { until, floor: grant.floor });
        }
        self.ungranted_since = None;
        Some(until)
    }

    /// How long it has asked in vain, as it does if it lags, or if the leader can't hear it.
    pub fn ungranted_for(&self, now: Time) -> Duration {
        self.ungranted_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// When the read lease ends, if there is one that may be used with so much applied.
    pub fn may_read_until(&self, applied_index: u64) -> Option<Time> {
        self.read_lease.filter(|lease| applied_index >= lease.floor).map(|lease| lease.until)
    }

    pub fn drop_read_lease(&mut self) {
        (self.read_lease, self.ungranted_since) = (None, None);
    }

    /// The leader of this term has resigned. Leases of earlier terms ended before it was elected.
    pub fn release(&mut self) {
        (self.promised_until, self.read_lease, self.ungranted_since) = (Time::ZERO, None, None);
    }
}
