//! A follower's promise not to vote, and its read lease. Every time here is on its own clock.
//!
//! - By answering a ping it promises neither to vote nor to campaign until that ping's lease has
//!   surely run out. The promise outlasts changes of term, and only the leader can lift it.
//! - A read lease counts from when it was asked for, so a grant that was delayed extends nothing.

use huddle_wire::Time;
use huddle_wire::replica::Grant;

#[derive(Default)]
pub(crate) struct FollowerLeases {
    promised_until: Time,
    read_lease: Option<ReadLease>,
}

#[derive(Clone, Copy)]
struct ReadLease {
    until: Time,
    /// The entry that must be applied before the lease may be used.
    floor: u64,
}

impl FollowerLeases {
    pub fn promise_not_to_vote(&mut self, until: Time) {
        self.promised_until = self.promised_until.max(until);
    }

    pub fn may_vote(&self, now: Time) -> bool {
        now >= self.promised_until
    }

    pub fn take_grant(&mut self, grant: Grant) {
        let until = grant.asked + grant.span;
        if self.read_lease.is_none_or(|lease| lease.until < until) {
            self.read_lease = Some(ReadLease { until, floor: grant.floor });
        }
    }

    /// When the read lease ends, if there is one that may be used with so much applied.
    pub fn may_read_until(&self, applied_index: u64) -> Option<Time> {
        self.read_lease.filter(|lease| applied_index >= lease.floor).map(|lease| lease.until)
    }

    pub fn drop_read_lease(&mut self) {
        self.read_lease = None;
    }

    /// The leader of this term has resigned. Leases of earlier terms ended before it was elected.
    pub fn release(&mut self) {
        *self = Self::default();
    }
}
