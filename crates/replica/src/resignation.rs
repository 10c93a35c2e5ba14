//! The steps of a graceful stop, after which no other replica waits for this one.

use huddle_base::Time;

use crate::Timing;

/// How far a replica is with stopping.
#[derive(Default)]
pub(crate) struct Resignation(Step);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Step {
    #[default]
    NotBegun,
    /// It led when it resigned, and hasn't handed over yet.
    Leading,
    /// It stays to vote for its successor.
    HandedOver {
        until: Time,
    },
    /// It stays until its read lease has ended, so that its leader no longer counts on its disk.
    Following {
        until: Time,
    },
    Done,
}

impl Resignation {
    pub fn of_leader() -> Self {
        Self(Step::Leading)
    }

    /// One more grant may be on its way, so it waits a ping longer than a lease.
    pub fn of_follower(now: Time, timing: Timing) -> Self {
        Self(Step::Following { until: now + timing.lease + timing.renew })
    }

    /// For a replica that is in no quorum.
    pub fn done() -> Self {
        Self(Step::Done)
    }

    pub fn has_begun(&self) -> bool {
        self.0 != Step::NotBegun
    }

    pub fn is_done(&self) -> bool {
        self.0 == Step::Done
    }

    pub fn timeout(&self) -> Time {
        match self.0 {
            Step::HandedOver { until } | Step::Following { until } => until,
            Step::NotBegun | Step::Leading | Step::Done => Time::NEVER,
        }
    }

    pub fn advance(&mut self, now: Time, timing: Timing, is_leader: bool, knows_leader: bool) {
        self.0 = match self.0 {
            Step::Leading if !is_leader => Step::HandedOver { until: now + timing.lease },
            Step::HandedOver { .. } if knows_leader => Step::Done,
            _ if now >= self.timeout() => Step::Done,
            unchanged => unchanged,
        };
    }
}
