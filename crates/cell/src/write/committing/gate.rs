//! Keeps shares and locks that want a held key out of the log, until it is free.
//!
//! They go on in the order of their ranks. One that will hold its keys also waits for every older
//! waiter that wants any of them, readers included, so nobody starves. Every cell prefers the same
//! commit, so commits on the same keys mostly follow each other without any being aborted.
//! A commit of one share takes no time, so it passes the scripts that are waiting for a turn. Once it has waited
//! long it passes shares too, so a line of those that each await an expiry fails no plain write.
//! Queries share their locks (`log/read_locks`), but no younger one joins those that a write is waiting for.
//!
//! Invariant: nothing that waits here has been proposed, so it can still be refused.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_copies::Counts;
use huddle_state::{Sharing, State};
use huddle_wire::KeyHash;
use huddle_wire::commit::Rank;
use huddle_wire::commit::shares::Outcome;
use huddle_wire::data::Refusal;
use huddle_wire::limits::WRITE_OVERHEAD_BYTES;

use super::holders::GRACE;
use super::{Holders, LockRequest, reply};
use crate::log::context::Context;
use crate::log::proposal::{Requester, Role, ShareWrite};

/// After this long a waiter is refused, and its router sends it again if there is time. Derived: half
/// of a router's deadline.
const WAIT_MAX: Duration = Duration::from_millis(1500);
/// After this long a commit of one share passes all who would hold its keys. Derived: well before it would be refused. If it passed
/// sooner, its client would soon add to the line for which queries wait.
const PATIENCE: Duration = Duration::from_secs(1);
/// Any more are refused. Guessed: each is looked at whenever a key comes free.
const WAITERS_MAX: usize = 4096;
/// The same for their memory. Guessed: the windows of eight routers.
const WAITING_BYTES_MAX: usize = 64 << 20;

/// Something that needs its keys to be free.
#[allow(clippy::large_enum_variant, reason = "nearly all are shares, which a box would only slow")]
pub(crate) enum Wish {
    Share(ShareWrite),
    Lock(LockRequest),
}

impl Wish {
    fn rank(&self) -> Rank {
        match self {
            Self::Share(write) => write.rank(),
            Self::Lock(lock) => lock.rank,
        }
    }

    fn any_key(&self, mut is_it: impl FnMut(&Bytes) -> bool) -> bool {
        match self {
            Self::Share(write) => write.share.commit.keys().any(is_it),
            Self::Lock(lock) => lock.keys.iter().any(|(key, _)| is_it(key)),
        }
    }

    fn is_whole_commit(&self) -> bool {
        matches!(self, Self::Share(ShareWrite { role: Role::Decide { prepared, .. }, .. }) if prepared.is_empty())
    }

    fn is_shared(&self) -> bool {
        matches!(self, Self::Lock(LockRequest { is_shared: true, .. }))
    }

    /// On what terms it will hold its keys, if it will.
    fn holding(&self) -> Option<Sharing> {
        match self {
            Self::Share(ShareWrite { role: Role::Prepare { sharing, .. }, .. }) => Some(*sharing),
            Self::Share(_) => None,
            Self::Lock(lock) => (!lock.hold.is_zero()).then_some(Sharing::Nobody),
        }
    }

    /// Whether it is a request that has had its effect, or can have none, and so needs no key.
    fn is_repeated(&self, holders: &Holders, state: &State) -> bool {
        match self {
            Self::Share(ShareWrite { role: Role::Prepare { id, .. }, .. }) => {
                holders.has(*id) || holders.is_aborted(*id)
            }
            Self::Share(ShareWrite { role: Role::Decide { id, .. }, .. }) => {
                state.outcomes.has_ended(*id)
            }
            Self::Lock(_) => false,
        }
    }
}

struct Waiter {
    requester: Requester,
    wish: Wish,
    items: Vec<KeyHash>,
    bytes: usize,
    since: Time,
}

/// A waiter's place in the line.
pub(crate) type Place = (Rank, u64);

#[derive(Default)]
pub(crate) struct Gate {
    waiters: BTreeMap<Place, Waiter>,
    arrivals: u64,
    bytes: usize,
    /// How many waiters of each rank want each item.
    wanted: BTreeMap<(KeyHash, Rank), u32>,
    /// The items of the shares among them.
    written: Counts,
    /// Whether a waiter may be able to go on, though no key has come free.
    has_changed: bool,
    review_at: Time,
}

impl Gate {
    /// Returns the wish if it may go on now. Otherwise it waits, or is refused.
    #[must_use]
    pub fn enter(
        &mut self,
        now: Time,
        context: &mut Context,
        holders: &Holders,
        (requester, wish): (Requester, Wish),
    ) -> Option<Wish> {
        if !self.must_wait(&wish, holders, context) {
            return Some(wish);
        }
        if self.waiters.len() >= WAITERS_MAX || self.bytes >= WAITING_BYTES_MAX {
            context.refuse(requester, Refusal::Blocked);
            return None;
        }
        probe::hit("cell: a commit waited for a locked key");
        let mut items = Vec::new();
        wish.any_key(|key| (items.push(KeyHash::of(key)), false).1);
        let bytes = items.len() * WRITE_OVERHEAD_BYTES
            + if let Wish::Share(write) = &wish { write.share.commit.size_bytes() } else { 0 };
        self.want(&items, wish.rank());
        if let Wish::Share(_) = wish {
            self.written.add(&items);
        }
        if self.waiters.is_empty() {
            self.review_at = now + GRACE;
        }
        (self.arrivals, self.bytes) = (self.arrivals + 1, self.bytes + bytes);
        let place = (wish.rank(), self.arrivals);
        self.waiters.insert(place, Waiter { requester, wish, items, bytes, since: now });
        None
    }

    fn must_wait(&self, wish: &Wish, holders: &Holders, context: &Context) -> bool {
        let is_all_free = holders.is_empty()
            && self.wanted.is_empty()
            && context.read_locks.is_empty()
            && !context.pause.is_on();
        if is_all_free || wish.is_repeated(holders, &context.state) {
            return false;
        }
        let (rank, holding) = (wish.rank(), wish.holding());
        wish.any_key(|key| {
            holders.exclude(key, rank, holding.unwrap_or(Sharing::Nobody))
                || matches!(wish, Wish::Share(_))
                    && (context.pause.is_on() || context.read_locks.keeps_out(key, rank))
                || match context.read_locks.youngest_on(key).filter(|_| wish.is_shared()) {
                    // Or two queries could each wait, behind a write, for the other.
                    Some(youngest) if rank <= youngest => false,
                    Some(_) => {
                        self.has_waiting_write_to(KeyHash::of(key)) || self.is_wanted(key, rank)
                    }
                    None => {
                        holding.is_some()
                            && self.is_wanted(key, rank)
                            && holders.turn_of(key).is_none()
                    }
                }
        })
    }

    /// Whether somebody older than `rank` waits for the key.
    fn is_wanted(&self, key: &[u8], rank: Rank) -> bool {
        !self.wanted.is_empty() && self.older_waiters(key, rank).next().is_some()
    }

    fn older_waiters(&self, key: &[u8], rank: Rank) -> impl Iterator<Item = Rank> {
        let item = KeyHash::of(key);
        self.wanted.range((item, Rank::default())..(item, rank)).map(|(&(_, older), _)| older)
    }

    /// A commit of one share holds nothing while it waits, so it is in no deadlock, and lets a turn run out.
    /// The script would otherwise lose its whole run.
    fn wound(&mut self, now: Time, oldest: Rank, holders: &mut Holders, context: &mut Context) {
        let lone = self
            .waiters
            .iter()
            .filter(|((rank, _), it)| it.wish.is_whole_commit() && !holders.has_turn(*rank));
        let patient = BTreeSet::from_iter(lone.map(|(&(rank, _), _)| rank));
        let is_wanted = |key: &[u8], rank, is_turn: bool| {
            self.older_waiters(key, rank).any(|older| !is_turn || !patient.contains(&older))
        };
        holders.wound(now, oldest, is_wanted);
        self.has_changed |= context.read_locks.make_yield(now, |rank, keys| {
            oldest < rank && keys.iter().any(|key| is_wanted(key, rank, true))
        });
    }

    /// Keeps those who are younger than `rank` from taking these items.
    pub fn want(&mut self, items: &[KeyHash], rank: Rank) {
        items.iter().for_each(|&item| *self.wanted.entry((item, rank)).or_default() += 1);
    }

    /// Undoes one call of [`Self::want`].
    pub fn stop_wanting(&mut self, items: &[KeyHash], rank: Rank) {
        for &item in items {
            let count = self.wanted.get_mut(&(item, rank)).expect("it was wanted");
            *count -= 1;
            if *count == 0 {
                self.wanted.remove(&(item, rank));
            }
        }
        self.has_changed = true;
    }

    /// An attempt that may be waiting here was cancelled, or a pause or a query's lock has ended.
    pub fn note_cancelled(&mut self) {
        self.has_changed = true;
    }

    /// Refuses those that have waited too long or would, since they keep others from their free keys.
    /// Has younger holders give way. Says whether any waiter may be able to go on.
    pub fn review(&mut self, now: Time, context: &mut Context, holders: &mut Holders) -> bool {
        if let Some(&(oldest, _)) = self.waiters.keys().next().filter(|_| self.review_at <= now) {
            self.review_at = now + GRACE / 2;
            self.wound(now, oldest, holders, context);
            let in_doubt = holders.keys_in_doubt();
            let overdue = self.waiters.iter().filter(|(_, it)| {
                now - it.since >= WAIT_MAX
                    || !in_doubt.is_empty() && it.wish.any_key(|key| in_doubt.contains(key))
            });
            for place in Vec::from_iter(overdue.map(|(&place, _)| place)) {
                probe::hit("cell: a commit that waited for a locked key was refused");
                match self.remove(place) {
                    (requester, Wish::Share(ShareWrite { share, .. }))
                        if share.commit.keys().any(|key| in_doubt.contains(key)) =>
                    {
                        let own =
                            (0..).zip(share.commit.keys()).filter(|it| in_doubt.contains(it.1));
                        reply(
                            now,
                            context,
                            requester,
                            Outcome::InDoubt(own.map(|it| it.0).collect()),
                        );
                    }
                    (requester, _) => context.refuse(requester, Refusal::Blocked),
                }
            }
        }
        let has_freed = std::mem::take(&mut holders.has_freed);
        (std::mem::take(&mut self.has_changed) || has_freed) && !self.waiters.is_empty()
    }

    /// Takes the first waiter beyond `after` that may go on. It must be sent on before the next is
    /// taken, so that it has its keys by then.
    pub fn take_next(
        &mut self,
        now: Time,
        after: &mut Option<Place>,
        holders: &Holders,
        context: &Context,
    ) -> Option<(Requester, Wish)> {
        let mut later = self.waiters.range((after.map_or(Unbounded, Excluded), Unbounded));
        let may_go = |waiter: &Waiter| !self.must_wait(&waiter.wish, holders, context);
        let (&first, waiter) = later.find(|(_, it)| may_go(it))?;
        let is_lock = matches!(waiter.wish, Wish::Lock(_));
        let may_pass = |it: &Waiter| {
            it.wish.is_whole_commit()
                && (is_lock
                    || now - it.since >= PATIENCE && !planted::is_on(Bug::KeepPlainWriteInLine))
        };
        let passer = (is_lock || waiter.wish.holding().is_some())
            .then(|| later.find(|(_, it)| may_pass(it) && may_go(it)));
        let place = passer.flatten().map_or_else(|| *after.insert(first), |(&place, _)| place);
        let has_changed = self.has_changed;
        let next = self.remove(place);
        // Only younger ones waited for it, and they are still to be looked at.
        self.has_changed = has_changed;
        Some(next)
    }

    fn remove(&mut self, place: Place) -> (Requester, Wish) {
        let waiter = self.waiters.remove(&place).expect("it waits");
        self.bytes -= waiter.bytes;
        self.stop_wanting(&waiter.items, place.0);
        if let Wish::Share(_) = waiter.wish {
            self.written.remove(&waiter.items);
        }
        (waiter.requester, waiter.wish)
    }

    fn has_waiting_write_to(&self, item: KeyHash) -> bool {
        self.written.has_any(&[item])
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiters.is_empty()
    }

    pub fn into_requesters(self) -> impl Iterator<Item = Requester> {
        self.waiters.into_values().map(|waiter| waiter.requester)
    }

    pub fn poll_timeout(&self, holders: &Holders) -> Time {
        match self.has_changed || holders.has_freed {
            _ if self.waiters.is_empty() => Time::NEVER,
            true => Time::ZERO,
            false => self.review_at,
        }
    }
}
