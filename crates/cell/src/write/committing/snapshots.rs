//! Answers a script's lock with the records of its keys, once the log holds no change to them.
//!
//! No peer vouches for these answers. The script's commit expects their versions, and that is judged
//! in the log.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{Time, TimeSpan};
use huddle_state::{Header, ItemKey, Location, Record, State};
use huddle_wire::commit::shares::Outcome;
use huddle_wire::commit::{HOLD_MAX, Rank, Seen, Version};
use huddle_wire::data::Refusal;
use huddle_wire::limits::REPLY_BYTES_MAX;
use huddle_wire::{MoveId, Redirect};

use super::holders::GRACE;
use super::{Committing, reply};
use crate::log::context::Context;
use crate::log::fetching::Awaited;
use crate::log::proposal::Requester;

/// Any more are refused. Guessed.
const WAITING_MAX: usize = 4096;

/// One cell's part of a lock.
pub(crate) struct LockRequest {
    pub keys: Vec<(Bytes, Option<MoveId>)>,
    pub rank: Rank,
    pub hold: Duration,
    pub is_bare: bool,
    pub is_shared: bool,
}

struct Waiting {
    requester: Requester,
    lock: LockRequest,
    /// The entry that must be applied first.
    index: u64,
    fetch: Option<Awaited>,
}

#[derive(Default)]
pub(crate) struct Snapshots {
    waiting: VecDeque<Waiting>,
    /// Whether the last turn left some that it could have answered.
    is_behind: bool,
}

impl Snapshots {
    pub fn into_requesters(self) -> impl Iterator<Item = Requester> {
        self.waiting.into_iter().map(|waiting| waiting.requester)
    }

    pub fn poll_timeout(&self) -> Time {
        if self.is_behind { Time::ZERO } else { Time::NEVER }
    }
}

impl Committing {
    /// Takes a lock that has passed the gate. `index` is the last entry that may change its keys.
    pub fn grant(
        &mut self,
        now: Time,
        context: &mut Context,
        (requester, lock): (Requester, LockRequest),
        index: u64,
    ) {
        if self.snapshots.waiting.len() >= WAITING_MAX {
            return context.refuse(requester, Refusal::Blocked);
        }
        // A turn's own time begins with the answer.
        self.hold(now, requester, &lock, HOLD_MAX);
        if lock.is_shared && !planted::is_on(Bug::IgnoreReadLock) {
            let (keys, until) = (lock.keys.iter().map(|it| &it.0), now + lock.hold.min(HOLD_MAX));
            context.read_locks.add(lock.rank, keys, (now + GRACE, until));
        }
        let keys = lock.keys.iter().map(|(key, _)| &key[..]);
        let fetch = context.fetching.fetch(context.replica.table(), keys);
        let adoption = context.adopt_released(lock.keys.iter().map(|it| (&it.0[..], it.1)));
        let index = adoption.map_or(index, |entry| entry.index.max(index));
        self.snapshots.waiting.push_back(Waiting { requester, lock, index, fetch });
    }

    fn hold(&mut self, now: Time, requester: Requester, lock: &LockRequest, span: Duration) {
        if !lock.hold.is_zero() && !lock.is_shared {
            let keys = lock.keys.iter().map(|it| &it.0);
            self.holders.begin_turn(now, lock.rank, keys, (requester.connection, span));
        }
    }

    /// Answers the locks whose wait is over, up to one full reply in a turn.
    pub fn answer_locks(&mut self, now: Time, context: &mut Context) {
        let mut bytes = 0;
        for waiting in std::mem::take(&mut self.snapshots.waiting) {
            let is_ready = waiting.index <= context.replica.applied()
                && waiting.fetch.as_ref().is_none_or(Awaited::has_ended);
            if !is_ready || bytes >= REPLY_BYTES_MAX {
                self.snapshots.waiting.push_back(waiting);
                continue;
            }
            let Waiting { requester, lock, .. } = waiting;
            // It may have had to give way meanwhile.
            if lock.keys.iter().all(|(key, _)| self.holders.turn_of(key) == Some(lock.rank)) {
                self.hold(now, requester, &lock, lock.hold.min(HOLD_MAX));
            }
            let outcome = Outcome::Seen(see_all(context, &lock, context.time_of_day(now)));
            bytes += outcome.size_bytes();
            reply(now, context, requester, outcome);
        }
        self.snapshots.is_behind = bytes >= REPLY_BYTES_MAX;
    }
}

fn see_all(context: &Context, lock: &LockRequest, time: TimeSpan) -> Vec<Result<Seen, Redirect>> {
    let mut bytes = 0;
    let see_next = |(key, proof): &(Bytes, _)| {
        let seen =
            (bytes < REPLY_BYTES_MAX).then(|| see(context, key, *proof, time, lock.is_bare))?;
        bytes += seen.iter().flat_map(|seen| &seen.stored).map(Bytes::len).sum::<usize>();
        Some(seen)
    };
    lock.keys.iter().map_while(see_next).collect()
}

/// An item whose expiry has passed is seen as absent. The commit that relies on that deletes it.
fn see(
    context: &Context,
    key: &[u8],
    proof: Option<MoveId>,
    time: TimeSpan,
    is_bare: bool,
) -> Result<Seen, Redirect> {
    let (state, table, key) = (&context.state, context.replica.table(), ItemKey::new(key));
    let item = State::header(table, key).and_then(Header::owned);
    match item.is_none().then(|| state.find_unowned(table, key, proof)) {
        // The log had no room for its adoption.
        Some(Location::Released(id, _)) => {
            return Err(Redirect::Moved { cell: state.id, proof: Some(id) });
        }
        Some(Location::Elsewhere(redirect)) => return Err(redirect),
        Some(Location::Absent) | None => {}
    }
    let item = item.filter(|it| it.exists && it.expires_at.is_none_or(|at| at >= time.earliest));
    let version = item.map_or(Version::ABSENT, |it| state.versions().of(it.version, true));
    let record = item.filter(|_| !is_bare).and_then(|_| State::copy_of_record(table, key));
    let stored = record.and_then(|it| Record::into_value(it).ok()?);
    Ok(Seen { stored, version, wall_time: time.earliest, doubt_millis: time.doubt_millis() })
}
