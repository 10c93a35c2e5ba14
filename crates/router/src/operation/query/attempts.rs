//! How a query ends within a few rounds. `lifetimes` says when it has.
//!
//! Answers that may not go with the others are asked for again as of the highest [stamp](huddle_wire::stamps), so two
//! rounds usually do. A server that can't tell gives its latest answer instead, and the next round makes the others go
//! with that one.
//!
//! If three rounds haven't done, several keys can't be told as of a stamp: large collections, or keys that keep expiring,
//! which cells don't delete at one instant. So the *last attempt* locks its keys. One round then finds the latest cell's
//! time, the next has all cells reach it, and the last confirms that.
//!
//! If stamps are lacking, all queries meet that at once, and their locks would stop the writers of every hot key. So they
//! make a fourth round, and then pause while leaders find another counter. So do those whose hot keys are moving.
//!
//! Keys may still be in doubt after the sixth round: stamps stay away, an older commit passes the locks so that nothing
//! deadlocks, or items move. The query then makes *further attempts* with locks until its deadline, after ever longer
//! pauses. It keeps its rank, and so has fewer commits ahead of it each time. Only one that a cutoff has held back gives
//! up sooner, since its servers are overloaded.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::ServerId;
use huddle_wire::commit::{Lock, Rank};

use super::Query;
use super::rounds::Round;
use crate::health::in_flight::{Purpose, SentRequest};
use crate::operation::key_search::Stage;
use crate::operation::locking::Locking;
use crate::shared::Shared;

/// The rounds before which it may lock and pause, and the first that takes a further attempt.
const LOCKING_ROUND: Round = 3;
const PAUSING_ROUND: Round = 4;
const ROUNDS_MAX: Round = 6;
/// What each further attempt has.
const LOCKED_ROUNDS: Round = ROUNDS_MAX - LOCKING_ROUND;
/// Each further attempt waits this much longer than the one before, without locks. Guessed: a few commits.
const FURTHER_PAUSE_STEP: Duration = Duration::from_millis(20);
/// Derived: leaders give a counter up after 0.2 s, and then call the others.
const PAUSE: Duration = Duration::from_millis(500);
/// After this long, the keys that have answers are judged without the others, which takes a round. Derived: longer
/// than a server keeps a read waiting for an entry.
pub(super) const ROUND_PATIENCE: Duration = Duration::from_millis(400);
/// The locks end after this long, unless the query ends them. Derived: two such rounds, and less than a second.
const LOCK_SPAN: Duration = ROUND_PATIENCE.saturating_mul(2);

#[derive(Default)]
pub(super) struct Attempts {
    /// What the last attempt has waited for, and its first round.
    last: Option<(Preparation, Round)>,
    /// How many further attempts it has begun, and when the latest may ask for its locks.
    further: u32,
    locks_at: Time,
}

enum Preparation {
    Pause {
        until: Time,
    },
    /// With the servers that have been asked for them.
    Locks(Box<Locking>, BTreeSet<ServerId>),
}

impl Attempts {
    /// The rank of its locks, if it has asked for any.
    pub fn lock(&self) -> Option<Rank> {
        match &self.last {
            Some((Preparation::Locks(locking, _), _)) => Some(locking.rank),
            _ => None,
        }
    }

    fn is_beyond_last(&self, round: Round) -> bool {
        round >= ROUNDS_MAX + self.further * LOCKED_ROUNDS
    }
}

impl Query {
    /// Whether the last attempt is due, and can't begin yet.
    pub(super) fn prepares_last_attempt(&mut self, now: Time, shared: &mut Shared) -> bool {
        let round = self.rounds.latest() + 1;
        if self.attempts.last.is_none() && [LOCKING_ROUND, PAUSING_ROUND].contains(&round) {
            self.attempts.last = self.choose_preparation(now, round, shared).map(|it| (it, round));
        }
        if self.attempts.is_beyond_last(round) {
            self.begin_further_attempt(now, round, shared);
        }
        match self.attempts.last.as_mut().filter(|it| it.1 == round) {
            None => false,
            Some((Preparation::Pause { until }, _)) => now < *until,
            Some(_) if now < self.attempts.locks_at => true,
            Some((Preparation::Locks(locking, servers), _)) => {
                locking.repeat_unless_still(now);
                locking.advance(now, shared);
                servers.extend(self.search.count_also(&mut locking.search));
                !locking.has_ended(now)
            }
        }
    }

    fn begin_further_attempt(&mut self, now: Time, round: Round, shared: &mut Shared) {
        if self.ranking.has_waited
            || self.rounds.outrun().is_empty()
            || planted::is_on(Bug::GiveUpWhenPassed)
        {
            return;
        }
        probe::hit("router: a query made a further attempt");
        self.unlock(now, shared);
        self.attempts.locks_at = now + FURTHER_PAUSE_STEP * self.attempts.further;
        self.attempts.further += 1;
        match &mut self.attempts.last {
            Some((Preparation::Locks(locking, _), first)) => {
                locking.begin_again(self.attempts.locks_at);
                *first = round;
            }
            _ => self.attempts.last = Some((self.prepare_locks(now, shared), round)),
        }
    }

    fn choose_preparation(
        &self,
        now: Time,
        round: Round,
        shared: &mut Shared,
    ) -> Option<Preparation> {
        let outrun = Some(self.rounds.outrun()).filter(|it| !it.is_empty())?;
        if self.rounds.lacks_stamps(&outrun) || self.are_mostly_hot(&outrun) {
            probe::hit("router: a query lacked stamps");
            let until = now + PAUSE.min((self.search.deadline - now) / 2);
            return (round == PAUSING_ROUND).then_some(Preparation::Pause { until });
        }
        Some(self.prepare_locks(now, shared))
    }

    fn prepare_locks(&self, now: Time, shared: &mut Shared) -> Preparation {
        probe::hit("router: a query locked its keys");
        shared.counters.queries_held += 1;
        let keys = self.standing().map(|at| Bytes::copy_from_slice(&self.keys[at])).collect();
        // Its reads have already waited for most of the commits that are older than that.
        let rank = Some(shared.lanes.rank_at(self.repeating.rank_clock));
        let lock = Lock { keys, rank, hold: LOCK_SPAN, is_bare: true };
        let locking = Locking::for_query(now, self.search.ticket, lock, shared);
        Preparation::Locks(locking.into(), BTreeSet::new())
    }

    fn standing(&self) -> impl Iterator<Item = usize> {
        (0..self.keys.len()).filter(|&at| self.rounds.stands(at))
    }

    /// What takes the replies to its locks.
    pub(super) fn locking(&mut self, sent: &SentRequest) -> Option<&mut Locking> {
        match (self.attempts.last.as_mut()?, &sent.purpose) {
            ((Preparation::Locks(locking, _), _), Purpose::Lock) => Some(locking),
            _ => None,
        }
    }

    /// Begins a round for the keys that are `outrun`, unless it has had its last.
    pub(super) fn ask_again_or_give_up(
        &mut self,
        now: Time,
        mut outrun: Vec<usize>,
        shared: &mut Shared,
    ) {
        let round = self.rounds.latest() + 1;
        if self.attempts.is_beyond_last(round) {
            probe::hit("router: a query had had all its rounds");
            return outrun.into_iter().for_each(|position| self.give_up(position));
        }
        // After a wait, its answers are too old to build on.
        let begins_anew = self.attempts.last.as_ref().is_some_and(|it| it.1 == round);
        if begins_anew {
            outrun = self.standing().collect();
        }
        self.rounds.choose_target(&outrun, !begins_anew);
        // One that is to find the latest cell's time needs no cell to have reached an earlier.
        let finds_time = begins_anew && round != PAUSING_ROUND;
        let waiting = outrun.iter().filter(|_| !finds_time);
        let waits = Vec::from_iter(waiting.map(|&at| self.rounds.clock_wait(at)));
        self.begin_round(now, &outrun, shared);
        for (position, wait) in outrun.into_iter().zip(waits).filter(|it| !it.1.is_zero()) {
            if let Stage::Ready(at) = &mut self.search.per_key[position].stage {
                *at = (*at).max(now + wait);
            }
        }
    }

    /// Ends its locks, without waiting.
    pub(super) fn unlock(&mut self, now: Time, shared: &mut Shared) {
        if let Some((Preparation::Locks(locking, servers), _)) = &self.attempts.last {
            servers.iter().for_each(|&server| locking.release_at(now, server, shared));
            self.cost.add_requests(servers.len() as u32);
        }
    }
}
