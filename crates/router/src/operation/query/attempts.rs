//! How a query whose servers take [stamps](huddle_wire::stamps) ends within six rounds. `lifetimes` says when it has.
//!
//! Answers that may not go with the others are asked for again as of the highest stamp, so two rounds usually do. A
//! server that can't tell gives its latest answer instead, and the next round makes the others go with that one.
//!
//! Two rounds make an *attempt*. If several keys can't be told as of a stamp, as large collections can't, the last
//! attempt first locks them, as a script would. If stamps are lacking, it first pauses, so that leaders can find
//! another counter. What is still in doubt after it has no answer.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_wire::ServerId;
use huddle_wire::commit::Lock;

use super::Query;
use super::rounds::Round;
use crate::health::in_flight::{Purpose, SentRequest};
use crate::operation::key_search::Stage;
use crate::operation::locking::Locking;
use crate::shared::Shared;

/// The first round of the last attempt, and the first that is never made.
const LAST_ATTEMPT: Round = 4;
const ROUNDS_MAX: Round = 6;
/// Derived: leaders give a counter up after 0.2 s, and then call the others.
const PAUSE: Duration = Duration::from_millis(500);
/// After this long, the keys that have answers are judged without the others, which takes a round. Derived: longer
/// than a server keeps a read waiting for an entry.
pub(super) const ROUND_PATIENCE: Duration = Duration::from_millis(400);
/// The locks end after this long, unless the query ends them. Derived: two such rounds.
const LOCK_SPAN: Duration = ROUND_PATIENCE.saturating_mul(2);

/// What the last attempt has waited for.
pub(super) enum Preparation {
    Pause {
        until: Time,
    },
    /// With the servers that have been asked for them.
    Locks(Box<Locking>, Vec<ServerId>),
}

impl Query {
    /// Whether the last attempt is due, and can't begin yet.
    pub(super) fn prepares_last_attempt(&mut self, now: Time, shared: &mut Shared) -> bool {
        if self.rounds.latest() + 1 != LAST_ATTEMPT {
            return false;
        }
        if self.preparation.is_none() {
            self.preparation = self.choose_preparation(now, shared);
        }
        match &mut self.preparation {
            None => false,
            Some(Preparation::Pause { until }) => now < *until,
            Some(Preparation::Locks(locking, servers)) => {
                locking.advance(now, shared);
                let asked = locking.search.take_servers();
                self.search.count_also(&asked);
                servers.extend(asked);
                !locking.has_ended(now)
            }
        }
    }

    fn choose_preparation(&self, now: Time, shared: &mut Shared) -> Option<Preparation> {
        let (outrun, restless) = (self.rounds.outrun(), self.rounds.restless());
        if outrun.is_empty() {
            return None;
        }
        // All queries meet that at once, so their locks would stop the writers of every hot key.
        if self.rounds.lacks_stamps(&outrun) {
            probe::hit("router: a query paused for want of stamps");
            let until = now + PAUSE.min((self.search.deadline - now) / 2);
            return Some(Preparation::Pause { until });
        }
        (restless.len() > 1).then(|| {
            probe::hit("router: a query locked its keys");
            shared.counters.queries_held += 1;
            let keys = restless.iter().map(|&at| Bytes::copy_from_slice(&self.keys[at])).collect();
            let lock = Lock { keys, rank: None, hold: LOCK_SPAN, is_bare: true };
            Preparation::Locks(
                Locking::new(now, self.search.ticket, lock, shared).into(),
                Vec::new(),
            )
        })
    }

    /// What takes the replies to its locks.
    pub(super) fn locking(&mut self, sent: &SentRequest) -> Option<&mut Locking> {
        match (self.preparation.as_mut()?, &sent.purpose) {
            (Preparation::Locks(locking, _), Purpose::Lock) => Some(locking),
            _ => None,
        }
    }

    /// Asks again for the keys that are `outrun`, or gives them up.
    pub(super) fn go_on_with_stamps(
        &mut self,
        now: Time,
        mut outrun: Vec<usize>,
        shared: &mut Shared,
    ) {
        let round = self.rounds.latest() + 1;
        if round >= ROUNDS_MAX {
            probe::hit("router: a query had had all its rounds");
            return outrun.into_iter().for_each(|position| self.give_up(position));
        }
        // After a wait, its answers are too old to build on.
        let begins_anew = round == LAST_ATTEMPT && self.preparation.is_some();
        if begins_anew {
            outrun = (0..self.keys.len()).filter(|&at| self.rounds.stands(at)).collect();
        }
        self.rounds.choose_target(&outrun, !begins_anew);
        let waits = Vec::from_iter(outrun.iter().map(|&at| self.rounds.clock_wait(at)));
        self.begin_round(now, &outrun, true, shared);
        for (position, wait) in outrun.into_iter().zip(waits).filter(|it| !it.1.is_zero()) {
            if let Stage::Ready(at) = &mut self.search.per_key[position].stage {
                *at = (*at).max(now + wait);
            }
        }
    }

    /// Ends its locks, without waiting.
    pub(super) fn unlock(&mut self, now: Time, shared: &mut Shared) {
        if let Some(Preparation::Locks(locking, servers)) = &self.preparation {
            servers.iter().for_each(|&server| locking.release_at(now, server, shared));
            self.cost.add_requests(servers.len() as u32);
        }
    }
}
