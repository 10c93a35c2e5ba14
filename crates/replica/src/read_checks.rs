//! Reads that rely on no lease: two replicas vouch for each other, as in Paxos quorum reads.
//!
//! A lease is worthless if the clock stood still while the machine was paused, and during an election
//! there is none. A replica therefore makes a *check*: it asks a peer for the last entry that it has
//! *acknowledged*, which is one that it has synced, or had when it rejoined. The check passes once its own
//! log is as up to date as that, in the order that Raft uses for votes.
//!
//! It asks its *usual* peer: a follower, since leaders are busier. If that doesn't let the check pass
//! promptly, it asks both, until the usual one is the first again.
//!
//! # Why that is safe
//!
//! A check is sent after the reads that wait for it have arrived. Take any entry that had been
//! applied anywhere by then. It was committed, so two of the three seats had acknowledged it, and so this replica
//! or the peer that answered. If the peer had, then any log as up to date has the entry:
//! that is Raft's election restriction. So this replica holds every such entry, in its table or
//! among its unapplied entries, and none lies beyond what the two have acknowledged. That is the check's
//! *horizon*. Readers need not wait for entries that are still being synced. No clock is involved.
//!
//! The argument needs both replicas to have all that their *seats* ever acknowledged. So a check is
//! made, answered and believed only under the conditions of a vote:
//!
//! - **Old and empty disks.** Both must have rejoined since they started.
//! - **Late messages.** An answer carries a fencing token, so none from an earlier incarnation counts.
//!   It names the check, so none to an earlier check does. That includes the checks of an earlier
//!   process, since each numbers its own from a random start.
//! - **Exclusion and seat moves.** Neither may have excluded or replaced the other. A quorum that
//!   leaves one of them out includes the other, or began only after the other had fenced it.
//!
//! Both must also have known a leader since they rejoined. The argument doesn't need that. But an old
//! disk can rejoin through a replaced server that hasn't heard so, and those two must not answer
//! sooner than they could elect a leader: news of the seats may yet reach them.
//!
//! Unlike a vote, an answer promises nothing about the future, so it needs no sync, delays no
//! election, and ignores promises made for leases. Entries that are committed later are concurrent
//! with the reads.
//!
//! It leaves out the keys of unapplied entries. A leader that is only cut off may have applied them,
//! or may still be serving their old values, so their readers wait for the next leader.
//!
//! # A leader learns more
//!
//! If the peer's term is no higher than a leader's own, then two of the three had voted in no later
//! term when the check was sent. So nobody else had applied anything that this leader hasn't, and
//! its table alone is the latest. That *confirms its lead*, as in Raft's read index. By the same argument,
//! a follower that asks a leader of no earlier term than its own needs only what that leader has applied.
//!
//! A leader may have some committed entries count as applied before they are. Both horizons then include those.

use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_wire::replica::{Incarnation, Position};

/// How long a check may take. After that, a replica without a lease refuses reads at once until one
/// passes, so that being cut off it delays no more of them. Guessed: twice a router's shortest hedge.
pub const READ_CHECK_TIMEOUT: Duration = Duration::from_millis(50);

/// After this long the other peer is asked too. Guessed: several round trips between zones.
const PATIENCE: Duration = Duration::from_millis(5);

/// Numbers one replica's checks, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadCheck(pub(crate) u64);

/// Whom a check is to be sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Askees {
    Usual,
    Other,
    Both,
}

#[derive(Clone, Copy)]
pub(crate) struct Answer {
    pub check: ReadCheck,
    pub last: Position,
    pub is_from_usual: bool,
}

/// One check is under way at a time. Reads that arrive meanwhile share the next.
#[derive(Default)]
pub(crate) struct ReadChecks {
    sent: ReadCheck,
    sent_at: Time,
    passed: ReadCheck,
    /// The last check that confirmed this replica's lead.
    confirmed: ReadCheck,
    is_next_wanted: bool,
    /// Whether the next must reach the leader.
    is_leader_wanted: bool,
    doubts_usual: bool,
    has_asked_both: bool,
    /// Of the answers to the latest check that has any, the one that asks least of this log.
    answer: Option<Answer>,
    /// That of the last check to pass.
    horizon: u64,
    /// The last check that a leader has answered, and what it had applied.
    leaders_word: (ReadCheck, u64),
    /// When the first check was sent since one last passed.
    unpassed_since: Option<Time>,
}

impl ReadChecks {
    /// A peer may answer an earlier process's check with this one's token, so their numbers must differ.
    pub fn new(first: Incarnation) -> Self {
        let start = ReadCheck(first.0 / 2);
        Self {
            sent: start,
            passed: start,
            confirmed: start,
            leaders_word: (start, 0),
            ..Self::default()
        }
    }

    /// The check that a read arriving now must wait for.
    pub fn request(&mut self) -> ReadCheck {
        self.is_next_wanted = true;
        ReadCheck(
            self.sent.0
                + u64::from(!planted::is_on(Bug::ShareEarlierCheck) || self.passed == self.sent),
        )
    }

    /// The same, for one that asks the leader too.
    pub fn request_of_leader(&mut self) -> ReadCheck {
        self.is_leader_wanted = true;
        self.request()
    }

    pub fn are_failing(&self, now: Time) -> bool {
        self.unpassed_since.is_some_and(|since| now - since >= READ_CHECK_TIMEOUT)
    }

    /// When a check is next to be sent.
    pub fn timeout(&self) -> Time {
        match (self.passed < self.sent, self.is_next_wanted) {
            (true, _) if !self.has_asked_both => self.sent_at + PATIENCE,
            (true, true) => self.sent_at + READ_CHECK_TIMEOUT,
            (false, true) => Time::ZERO,
            (_, false) => Time::NEVER,
        }
    }

    /// The check to send now, if one is due.
    pub fn take_due(&mut self, now: Time) -> Option<(ReadCheck, Askees)> {
        if now < self.timeout() {
            return None;
        }
        if self.passed < self.sent {
            self.doubts_usual = true;
            if !self.is_next_wanted {
                self.has_asked_both = true;
                return Some((self.sent, Askees::Other));
            }
        }
        (self.sent.0, self.sent_at, self.is_next_wanted) = (self.sent.0 + 1, now, false);
        self.unpassed_since.get_or_insert(now);
        self.has_asked_both = std::mem::take(&mut self.is_leader_wanted) || self.doubts_usual;
        Some((self.sent, if self.has_asked_both { Askees::Both } else { Askees::Usual }))
    }

    /// A peer was in no later term than this leader, which has applied so much.
    pub fn confirm_lead(&mut self, now: Time, answer: Answer, applied: u64) {
        if answer.check <= self.sent {
            self.confirmed = self.confirmed.max(answer.check);
            self.note_passed(now, answer, applied);
        }
    }

    /// A leader of no earlier term than this replica's had applied only so much, after `check` was sent.
    pub fn note_leaders_word(&mut self, check: ReadCheck, applied: u64) {
        if self.leaders_word.0 < check && check <= self.sent {
            self.leaders_word = (check, applied);
        }
    }

    pub fn note_answer(&mut self, answer @ Answer { check, last, .. }: Answer) {
        let is_better = |it: Answer| it.check < check || it.check == check && last < it.last;
        if self.passed < check && check <= self.sent && self.answer.is_none_or(is_better) {
            self.answer = Some(answer);
        }
    }

    /// Passes the answered check if this replica's log now reaches far enough, and says whether it did.
    pub fn pass(&mut self, now: Time, own_last: Position, acknowledged: u64) -> bool {
        let skips_comparison = planted::is_on(Bug::VouchForShorterLog);
        let Some(answer) = self.answer.take_if(|it| it.last <= own_last || skips_comparison) else {
            return false;
        };
        let own = if planted::is_on(Bug::ForgetOwnAcknowledgement) { 0 } else { acknowledged };
        let peers = if planted::is_on(Bug::VouchWithoutPending) { 0 } else { answer.last.index };
        self.note_passed(now, answer, peers.max(own).min(own_last.index));
        true
    }

    fn note_passed(&mut self, now: Time, answer: Answer, horizon: u64) {
        if self.passed < answer.check {
            (self.passed, self.horizon) = (answer.check, horizon);
            self.doubts_usual &= !answer.is_from_usual;
            self.unpassed_since = (answer.check < self.sent).then_some(now);
        }
    }

    /// For a check that has passed. A later one's does as well.
    pub fn horizon(&self, check: ReadCheck) -> u64 {
        let (answered, applied) = self.leaders_word;
        if check <= answered { self.horizon.min(applied) } else { self.horizon }
    }

    pub fn last_numbers(&self) -> (u64, u64) {
        (self.passed.0, self.confirmed.0)
    }

    pub fn last_horizon(&self) -> u64 {
        self.horizon
    }

    pub fn has_confirmed_lead(&self, check: ReadCheck) -> bool {
        check <= self.confirmed
    }

    pub fn has_passed(&self, check: ReadCheck) -> bool {
        check <= self.passed
    }

    /// The replica has a lease again, so its next check starts afresh.
    pub fn forget_failures(&mut self) {
        self.unpassed_since = None;
    }
}
