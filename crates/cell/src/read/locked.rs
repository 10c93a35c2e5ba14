//! Questions that wait for prepared shares to be settled, or for overdue entries (`log/reliances.rs`) to be applied.
//!
//! A commit may have been decided in another cell, and its client told. So nobody is answered for a
//! locked key, and a scan or a count waits for every share that was prepared when it came. A reader at
//! the leader also keeps younger commits from taking its keys, or a busy key might never be free.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_state::Locks;
use huddle_wire::KeyHash;
use huddle_wire::commit::Rank;
use huddle_wire::data::{Read, Refusal};

use super::checks::{WAITING_BYTES_MAX, read_bytes};
use super::{PendingKeys, Question, Reading};
use crate::log::proposal::Requester;

/// After this long a follower sends a reader to the leader. Guessed: a few entries' time.
const FOLLOWER_WAIT: Duration = Duration::from_millis(40);
/// After this long a leader has it ask again. Guessed.
const LEADER_WAIT: Duration = Duration::from_secs(1);
/// Any more wait in their routers. Guessed: a tenth of a second of a full server's reads.
const WAITING_MAX: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct LockedOut {
    waiting: Vec<Waiting>,
    bytes: usize,
    /// They have been looked at since this entry was applied.
    seen_through: u64,
}

#[derive(Debug)]
struct Waiting {
    question: Question,
    bytes: usize,
    /// The entry that must be applied first. A question about all keys also waits for the shares up to that one.
    index: u64,
    until: Time,
    /// The term in which the gate keeps these items for it, and its rank there.
    wanted: Option<(u64, Vec<KeyHash>, Rank)>,
}

impl LockedOut {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn poll_timeout(&self) -> Time {
        self.waiting.iter().map(|waiting| waiting.until).min().unwrap_or(Time::NEVER)
    }

    fn has_room(&self) -> bool {
        self.waiting.len() < WAITING_MAX && self.bytes < WAITING_BYTES_MAX
    }
}

pub(super) fn is_locked(locks: &Locks, key: &[u8]) -> bool {
    locks.has(key) && !planted::is_on(Bug::ReadPastLock)
}

pub(super) fn meets_lock(locks: &Locks, read: &Read) -> bool {
    !locks.is_empty() && read.keys.iter().any(|key| is_locked(locks, key))
}

impl Reading<'_> {
    /// Takes the read, to be served later, if there is room, and it has a locked key or an `overdue` entry (`reliances`).
    pub(super) fn hold_if_locked(
        &mut self,
        now: Time,
        requester: Requester,
        read: &Read,
        overdue: Option<u64>,
    ) -> bool {
        let must_wait = overdue.is_some() || meets_lock(self.context.state.shares.locks(), read);
        if !must_wait || !self.locked_out.has_room() {
            return false;
        }
        if !self.positions_in_doubt(read).is_empty() {
            return false;
        }
        probe::hit("cell: a read waited for a locked key");
        let wanted = self.committing.as_deref_mut().map(|committing| {
            let items = Vec::from_iter(read.keys.iter().map(KeyHash::of));
            let own_clock = read.repeat.as_ref().map_or(u64::MAX, |it| it.rank_clock);
            let rank = Rank::of_query(own_clock.min(self.context.rank_clock));
            committing.gate.want(&items, rank);
            committing.holders.wound_yielders(&items);
            (committing.term, items, rank)
        });
        let until = now + if wanted.is_some() { LEADER_WAIT } else { FOLLOWER_WAIT };
        let (question, bytes) = (Question::Read(requester, read.clone()), read_bytes(read));
        self.locked_out.bytes += bytes;
        self.locked_out.waiting.push(Waiting {
            question,
            bytes,
            index: overdue.unwrap_or(0),
            until,
            wanted,
        });
        true
    }

    /// Those of a read's keys that the leader knows may stay locked for long.
    pub(super) fn positions_in_doubt(&self, read: &Read) -> Vec<usize> {
        let is_locked = |_: &_| meets_lock(self.context.state.shares.locks(), read);
        let Some(committing) = self.committing.as_deref().filter(is_locked) else {
            return Vec::new();
        };
        let in_doubt = committing.holders.keys_in_doubt();
        (0..read.keys.len())
            .filter(|&at| in_doubt.contains(&bytes::Bytes::copy_from_slice(&read.keys[at])))
            .collect()
    }

    /// Answers a question about all keys once the shares that are prepared now have been settled, and the entries that are
    /// overdue now have been applied.
    pub(super) fn answer_after_shares(&mut self, now: Time, question: Question) {
        let (replica, shares) = (&self.context.replica, &self.context.state.shares);
        let overdue = self.pending.reliances.last_overdue(self.overdue_before(now));
        let index = replica.in_effect().max(overdue.unwrap_or(0));
        let is_free = index <= replica.applied() && !shares.has_any_through(index);
        if is_free || planted::is_on(Bug::ScanPastLock) {
            return self.answer_about_all(now, question);
        }
        if !self.locked_out.has_room() {
            return self.give_up(question, Refusal::Blocked);
        }
        probe::hit("cell: a scan waited for a prepared share");
        let until = now + LEADER_WAIT;
        self.locked_out.waiting.push(Waiting { question, bytes: 0, index, until, wanted: None });
    }

    /// Goes on with those whose wait is over.
    pub(super) fn advance_locked_out(&mut self, now: Time) {
        let applied = self.context.replica.applied();
        let has_news = std::mem::replace(&mut self.locked_out.seen_through, applied) != applied;
        self.unchecked.begin_turn();
        for waiting in std::mem::take(&mut self.locked_out.waiting) {
            let shares = &self.context.state.shares;
            let (is_late, is_due) = (waiting.until <= now, has_news || waiting.until <= now);
            let is_free = is_due
                && match &waiting.question {
                    Question::Read(_, read) => {
                        waiting.index <= applied && !meets_lock(shares.locks(), read)
                    }
                    _ => waiting.index <= applied && !shares.has_any_through(waiting.index),
                };
            if !is_free && !is_late {
                self.locked_out.waiting.push(waiting);
            } else if self.unchecked.is_turn_over() {
                self.locked_out.waiting.push(Waiting { until: now, ..waiting });
            } else {
                self.let_in(now, waiting, is_free);
            }
        }
    }

    fn let_in(
        &mut self,
        now: Time,
        Waiting { question, bytes, index, wanted, .. }: Waiting,
        is_free: bool,
    ) {
        self.locked_out.bytes -= bytes;
        if let Some(((term, items, rank), committing)) = wanted.zip(self.committing.as_deref_mut())
            && committing.term == term
        {
            committing.gate.stop_wanting(&items, rank);
        }
        match question {
            Question::Read(requester, read) => {
                let is_overdue = self.context.replica.applied() < index;
                let pending_keys =
                    if is_overdue { PendingKeys::AskLeader } else { PendingKeys::Answer };
                self.serve_unlocked(now, requester, &read, pending_keys)
            }
            question if is_free => self.answer_about_all(now, question),
            question => self.give_up(question, Refusal::Blocked),
        }
    }
}
