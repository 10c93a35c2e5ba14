//! Reads that rely on no lease: two replicas vouch for each other, as in Paxos quorum reads.
//!
//! A lease is worthless if the clock stood still while the machine was paused, and during an election
//! there is none. A replica therefore makes a *check*: it asks both peers where their logs end. The
//! check passes once its own log is as up to date as either answer, in the order that Raft uses for votes.
//!
//! # Why that is safe
//!
//! A check is sent after the reads that wait for it have arrived. Take any entry that had been
//! applied anywhere by then. It was committed, so two of the three seats had it, and so this replica
//! or the peer that answered. If the peer had it, then so has any log as up to date as the peer's:
//! that is Raft's election restriction. So this replica holds every such entry, in its table or
//! among its unapplied entries, which is all that a read lease guarantees. No clock is involved.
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
//! its table alone is the latest. That *confirms its lead*, as in Raft's read index.

use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_wire::replica::{Incarnation, Position};

/// How long a check may take. After that, a replica without a lease refuses reads at once until one
/// passes, so that being cut off it delays no more of them. Guessed: twice a router's shortest hedge.
pub const READ_CHECK_TIMEOUT: Duration = Duration::from_millis(50);

/// Numbers one replica's checks, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadCheck(pub(crate) u64);

/// One check is under way at a time. Reads that arrive meanwhile share the next.
#[derive(Default)]
pub(crate) struct ReadChecks {
    sent: ReadCheck,
    sent_at: Time,
    passed: ReadCheck,
    /// The last check that confirmed this replica's lead.
    confirmed: ReadCheck,
    is_next_wanted: bool,
    /// The latest check that has been answered, and the lowest end of a log among its answers.
    answer: Option<(ReadCheck, Position)>,
    /// When the first check was sent since one last passed.
    unpassed_since: Option<Time>,
}

impl ReadChecks {
    /// A peer may answer an earlier process's check with this one's token, so their numbers must differ.
    pub fn new(first: Incarnation) -> Self {
        let start = ReadCheck(first.0 / 2);
        Self { sent: start, passed: start, confirmed: start, ..Self::default() }
    }

    /// The check that a read arriving now must wait for.
    pub fn request(&mut self) -> ReadCheck {
        self.is_next_wanted = true;
        ReadCheck(
            self.sent.0
                + u64::from(!planted::is_on(Bug::ShareEarlierCheck) || self.passed == self.sent),
        )
    }

    pub fn are_failing(&self, now: Time) -> bool {
        self.unpassed_since.is_some_and(|since| now - since >= READ_CHECK_TIMEOUT)
    }

    /// When the next check is to be sent.
    pub fn timeout(&self) -> Time {
        match (self.is_next_wanted, self.passed < self.sent) {
            (false, _) => Time::NEVER,
            (true, false) => Time::ZERO,
            (true, true) => self.sent_at + READ_CHECK_TIMEOUT,
        }
    }

    /// The check to send now, if one is due.
    pub fn take_due(&mut self, now: Time) -> Option<ReadCheck> {
        (now >= self.timeout()).then(|| {
            (self.sent.0, self.sent_at, self.is_next_wanted) = (self.sent.0 + 1, now, false);
            self.unpassed_since.get_or_insert(now);
            self.sent
        })
    }

    /// A peer was in no later term than this leader, after `check` was sent.
    pub fn confirm_lead(&mut self, now: Time, check: ReadCheck) {
        if check <= self.sent {
            self.confirmed = self.confirmed.max(check);
            self.note_passed(now, check);
        }
    }

    /// A peer's log ended at `last` after `check` was sent.
    pub fn note_answer(&mut self, check: ReadCheck, last: Position) {
        let is_better = |(known, known_last)| known < check || known == check && last < known_last;
        if self.passed < check && check <= self.sent && self.answer.is_none_or(is_better) {
            self.answer = Some((check, last));
        }
    }

    /// Passes the answered check if this replica's log now reaches far enough. Says whether it did.
    pub fn pass(&mut self, now: Time, own_last: Position) -> bool {
        let skips_comparison = planted::is_on(Bug::VouchForShorterLog);
        let Some((check, _)) = self.answer.take_if(|it| it.1 <= own_last || skips_comparison)
        else {
            return false;
        };
        self.note_passed(now, check);
        true
    }

    fn note_passed(&mut self, now: Time, check: ReadCheck) {
        if self.passed < check {
            self.passed = check;
            self.unpassed_since = (check < self.sent).then_some(now);
        }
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
