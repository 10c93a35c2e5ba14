//! What a follower does: promises, read leases, campaigns, and leaving politely.
//!
//! By answering a ping it promises neither to vote nor to campaign until that ping's lease has
//! surely run out. The promise outlives changes of term, and only the leader can lift it.

use std::time::Duration;

use huddle_wire::replica::{Body, Grant, Ping, Position};
use huddle_wire::{Time, probe, stretched};
use raft::StateRole;
use raft::eraftpb::MessageType;
use rand::Rng;

use crate::{Replica, Seat};

/// Campaigns that reach no result wait twice as long each time, up to this many times.
const CAMPAIGN_DOUBLINGS_MAX: u32 = 4;

#[derive(Default)]
pub(crate) struct Following {
    promised_until: Time,
    pub campaign_at: Time,
    pub failed_campaigns: u32,
    pub lease: Option<ReadLease>,
    /// The highest index that a leader is known to have applied. It holds for every later term.
    pub leader_applied: u64,
    /// The highest index that the leader has trimmed.
    pub leader_trimmed: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct ReadLease {
    pub until: Time,
    pub floor: u64,
}

/// How far a replica is with leaving.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Resignation {
    None,
    /// It led when it resigned, and hasn't handed over yet.
    Leading,
    /// It stays to vote for its successor.
    HandedOver {
        until: Time,
    },
    /// It stays so that writes don't wait for its read lease.
    Following {
        until: Time,
    },
    Done,
}

impl Following {
    pub fn promise(&mut self, until: Time) {
        self.promised_until = self.promised_until.max(until);
    }

    /// The leader of this term has resigned. Leases of earlier terms ended before it was elected.
    pub fn release(&mut self) {
        self.promised_until = Time::ZERO;
        self.lease = None;
    }
}

impl Resignation {
    pub fn timeout(self) -> Time {
        match self {
            Self::HandedOver { until } | Self::Following { until } => until,
            Self::None | Self::Leading | Self::Done => Time::NEVER,
        }
    }
}

impl Replica {
    /// Prepares to stop without making anybody wait. It serves on until it
    /// [has resigned](Replica::has_resigned), and never campaigns again.
    pub fn resign(&mut self, now: Time) {
        let timing = self.config.timing;
        self.resignation = match self.resignation {
            Resignation::None if self.leadership.is_some() => Resignation::Leading,
            Resignation::None if self.joined() => {
                // A campaign under way must not succeed.
                let leader_id = self.raft.leader_id;
                self.raft.become_follower(self.state.term, leader_id);
                Resignation::Following { until: now + timing.lease + timing.renew }
            }
            Resignation::None => Resignation::Done,
            begun => begun,
        };
    }

    /// Whether the process may stop now.
    pub fn has_resigned(&self) -> bool {
        self.resignation == Resignation::Done
    }

    pub(crate) fn advance_resignation(&mut self) {
        self.resignation = match self.resignation {
            Resignation::Leading if self.leadership.is_none() => {
                Resignation::HandedOver { until: self.now + self.config.timing.lease }
            }
            Resignation::HandedOver { .. } if self.leader().is_some() => Resignation::Done,
            waiting if self.now >= waiting.timeout() => Resignation::Done,
            unchanged => unchanged,
        };
    }

    pub(crate) fn handle_ping(&mut self, peer: Seat, term: u64, ping: Ping) {
        if term == 0 {
            return;
        }
        let committed = if ping.committed <= self.last_index() { ping.committed } else { 0 };
        self.step_bare(MessageType::MsgHeartbeat, peer, term, committed);
        if term != self.state.term || self.raft.state != StateRole::Follower {
            return;
        }
        self.following.promise(self.now + stretched(self.config.timing.lease));
        self.following.failed_campaigns = 0;
        self.following.leader_trimmed = ping.trimmed.index;
        self.postpone_campaign();
        self.handle_applied(term, ping.applied);
        if let Some(grant) = ping.grant {
            self.take_grant(grant);
        }
        if ping.misses_third {
            self.consider_excluding_third(peer);
        }
        let asked = self.wants_lease().then_some(self.now);
        self.vouched_index = self.vouched_index.max(self.last_index());
        self.send(peer, Body::Pong { sent: ping.sent, last: self.log().last(), asked });
        // With a hung disk it would only make the leader keep a snapshot and a long log.
        if self.pulling.is_none() && self.lacks(ping.trimmed) && self.saver.is_synced() {
            self.start_pulling_snapshot(peer);
        }
    }

    pub(crate) fn handle_applied(&mut self, term: u64, position: Position) {
        if term != self.state.term || self.leadership.is_some() {
            return;
        }
        self.following.leader_applied = self.following.leader_applied.max(position.index);
        if self.log().contains(position) {
            self.raft.raft_log.commit_to(position.index);
        }
    }

    pub(crate) fn handle_resigned(&mut self, term: u64, successor: bool) {
        if term != self.state.term || self.raft.state != StateRole::Follower {
            return;
        }
        self.step_down(term);
        self.following.release();
        let wait =
            if successor { Duration::ZERO } else { self.config.timing.renew + self.jitter() };
        self.following.campaign_at = self.now + wait;
    }

    pub(crate) fn may_vote(&self) -> bool {
        self.leadership.is_none() && self.now >= self.following.promised_until
    }

    pub(crate) fn postpone_campaign(&mut self) {
        self.following.campaign_at = self.now + stretched(self.config.timing.lease) + self.jitter();
    }

    /// In a new group the first seat goes first, so that the first election is quick and unsplit.
    pub(crate) fn schedule_first_campaign(&mut self) {
        match (self.state.term, self.seat) {
            (0, 0) => self.following.campaign_at = self.now,
            _ => self.postpone_campaign(),
        }
    }

    pub(crate) fn advance_following(&mut self) {
        if self.now < self.following.campaign_at {
            return;
        }
        let is_fit = self.resignation == Resignation::None
            && !self.is_swapping_table()
            && !self.table_is_full();
        if !is_fit {
            self.step_down(0);
        } else if self.may_vote() && self.saver.is_synced() {
            self.campaign();
        }
        let wait = match (self.state.term, self.seat) {
            (0, 0) => self.config.timing.renew / 4,
            _ => self.config.timing.renew + self.jitter(),
        };
        self.following.campaign_at = self.now + wait;
    }

    /// The voters' disks may be slow, and a candidate that always gave up too soon would never win.
    pub(crate) fn await_votes(&mut self) {
        let doublings = self.following.failed_campaigns.min(CAMPAIGN_DOUBLINGS_MAX);
        let wait = self.config.timing.renew * (2 << doublings) + self.jitter();
        self.following.campaign_at = self.now + wait;
    }

    fn campaign(&mut self) {
        if self.raft.state == StateRole::Candidate {
            probe::hit("replica: an election has no result");
            self.following.failed_campaigns += 1;
        }
        self.step_bare(MessageType::MsgHup, self.seat, 0, 0);
    }

    fn take_grant(&mut self, grant: Grant) {
        let until = grant.asked + grant.span;
        if self.following.lease.is_none_or(|lease| lease.until < until) {
            self.following.lease = Some(ReadLease { until, floor: grant.floor });
        }
    }

    /// With a slow disk it would keep both its readers and the leader's writers waiting.
    fn wants_lease(&self) -> bool {
        self.resignation == Resignation::None
            && self.saver.delay(self.now) < self.config.timing.renew * 2
            && !self.table_is_full()
    }

    fn jitter(&mut self) -> Duration {
        self.random.random_range(Duration::ZERO..=self.config.timing.election_jitter)
    }
}
