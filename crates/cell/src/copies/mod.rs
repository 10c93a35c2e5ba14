//! The leader's side of leased copies: who holds which items, and which revocations are unconfirmed.
//!
//! Invariant: an entry that changes or releases an item is applied only once every holder of a
//! copy has confirmed the revocation, or has been without a renewal for a whole lease. Nobody can
//! see an entry's effect before it is applied, so a copy is never stale.
//!
//! Entries are applied in order, so one that waited there would hold up all the others. Writes and
//! moves therefore wait *before* they enter the log (`waiting_changes`), and a busy leader revokes
//! for many writes at once (`batch`). No answer depends on either.
//!
//! A lease on copies ends before the leader's own lease does, so a new leader has no copies to
//! revoke. This state is kept when the replica stops leading, so that it still waits for the
//! revocations that it has sent.
//!
//! A copy ends before its item's expiry, however far behind the sweep may be: an item that expires
//! soon isn't granted, and is revoked before any lease on it is renewed.

mod batch;
mod lateness;
mod refills;
mod waiting_changes;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{SeededMap, Time, UnixMillis, probe, stretched};
use huddle_wire::control::Notice;
use huddle_wire::data::CopyStamp;
use huddle_wire::{ConnectionId, KeyHash, RouterId};

use self::batch::Batch;
pub use self::batch::REVOCATION_INTERVAL_DEFAULT;
use self::lateness::Lateness;
use self::refills::Refills;
pub(crate) use self::waiting_changes::Change;
use self::waiting_changes::Waiting;
use crate::context::Context;

/// The most routers that have a lease at one time. Guessed: more than any cluster has.
const ROUTERS_MAX: usize = 4096;
/// A lease with this many copies isn't renewed, and the router starts a new one. That bounds the
/// list, since a router doesn't say which copies it drops. Guessed.
const COPIES_PER_LEASE_MAX: usize = 16_384;
/// An item expires soon if it has less than this left. Derived: longer than any lease.
const EXPIRES_SOON_MILLIS: i64 = 1000;

#[derive(Debug, Default)]
pub(crate) struct Copies {
    leases: BTreeMap<RouterId, Lease>,
    leases_started: u64,
    /// How many unconfirmed revocations name each item.
    revoking: Counts,
    /// No unconfirmed revocation runs out before this.
    wait_out_at: Option<Time>,
    /// Entries in the log, each with those of its items that were being revoked.
    held_entries: VecDeque<(u64, Vec<KeyHash>)>,
    lateness: Lateness,
    batch: Batch,
    waiting: Waiting,
    refills: Refills,
}

#[derive(Debug)]
struct Lease {
    stamp: CopyStamp,
    connection: ConnectionId,
    until: Time,
    /// Each with its expiry.
    items: SeededMap<KeyHash, UnixMillis>,
    /// None of them expires before this.
    expiry_floor: UnixMillis,
    /// Oldest first. Each has taken an item from `items`, and lasts for one lease at most.
    unconfirmed: VecDeque<Revocation>,
}

#[derive(Debug)]
struct Revocation {
    /// The lease's count of revocations, with this one.
    number: u64,
    items: Vec<KeyHash>,
    sent_at: Time,
    /// When the lease ended at that time. Later renewals don't extend this: each carries the count
    /// of revocations, so a router that accepts one has dropped the copy.
    until: Time,
}

/// A multiset of items.
#[derive(Debug, Default)]
pub(crate) struct Counts {
    counts: SeededMap<KeyHash, u32>,
    /// Whether the last of some item has gone, since the user cleared this.
    has_shrunk: bool,
}

impl Counts {
    pub fn add(&mut self, items: &[KeyHash]) {
        items.iter().for_each(|&item| *self.counts.entry(item).or_default() += 1);
    }

    pub fn remove(&mut self, items: &[KeyHash]) {
        for item in items {
            let count = self.counts.get_mut(item).expect("only what was added is removed");
            *count -= 1;
            if *count == 0 {
                self.counts.remove(item);
                self.has_shrunk = true;
            }
        }
    }

    pub fn has_any(&self, items: &[KeyHash]) -> bool {
        !self.counts.is_empty() && items.iter().any(|item| self.counts.contains_key(item))
    }
}

impl Copies {
    pub fn new(revocation_interval: Duration) -> Self {
        Self { batch: Batch::new(revocation_interval), ..Self::default() }
    }

    /// Starts or extends a router's lease, after revoking its copies that expire soon.
    pub fn renew(
        &mut self,
        (now, wall_time): (Time, UnixMillis),
        context: &mut Context,
        connection: ConnectionId,
        router: RouterId,
        asked_at: Time,
    ) {
        self.wait_out(now);
        self.revoke_expiring(now, wall_time, context, router);
        if self.lateness.is_barred(now, router, self.leases.len()) {
            return probe::hit("cell: a holder that is often late got no lease");
        }
        let Some(span) = context.replica.grant_span(now) else { return };
        let term = context.replica.term();
        if self.leases.get(&router).is_none_or(|lease| lease.until <= now) {
            self.leases.retain(|_, lease| now < lease.until);
            if self.leases.len() >= ROUTERS_MAX {
                return;
            }
            self.leases_started += 1;
            let stamp = CopyStamp { term, lease: self.leases_started, revocations: 0 };
            let (items, unconfirmed) = Default::default();
            let expiry_floor = UnixMillis::NEVER;
            let lease = Lease { stamp, connection, until: now, items, expiry_floor, unconfirmed };
            self.leases.insert(router, lease);
        }
        let lease = self.leases.get_mut(&router).expect("inserted just above");
        if lease.stamp.term != term || lease.items.len() >= COPIES_PER_LEASE_MAX {
            return;
        }
        lease.connection = connection;
        // The router counts `span` on its own clock, which may be the slower.
        lease.until = lease.until.max(now + stretched(span));
        let (cell, stamp) = (context.state.id, lease.stamp);
        context.notify(connection, Notice::CopyLease { cell, stamp, asked_at, span });
    }

    /// Whether an item has long enough to live for a copy to be granted.
    pub fn may_copy(expires_at: UnixMillis, wall_time: UnixMillis) -> bool {
        expires_at >= wall_time.plus(EXPIRES_SOON_MILLIS)
    }

    fn revoke_expiring(
        &mut self,
        now: Time,
        wall_time: UnixMillis,
        context: &mut Context,
        router: RouterId,
    ) {
        let Some(lease) = self.leases.get_mut(&router).filter(|lease| now < lease.until) else {
            return;
        };
        if Self::may_copy(lease.expiry_floor, wall_time) {
            return;
        }
        let expiring = lease.items.extract_if(|_, &mut at| !Self::may_copy(at, wall_time));
        let mut items: Vec<_> = expiring.map(|(hash, _)| hash).collect();
        items.sort_unstable();
        lease.expiry_floor = lease.items.values().copied().min().unwrap_or(UnixMillis::NEVER);
        if !items.is_empty() {
            probe::hit("cell: a copy was revoked before its expiry");
            lease.revoke(now, context, items, &mut self.revoking, &mut self.wait_out_at);
        }
    }

    /// Notes that `router` may keep the item's present value, if it has a lease of this term.
    pub fn grant(
        &mut self,
        now: Time,
        term: u64,
        router: RouterId,
        item: KeyHash,
        expires_at: UnixMillis,
    ) -> Option<CopyStamp> {
        let lease = self.leases.get_mut(&router)?;
        let is_open = lease.stamp.term == term && lease.items.len() < COPIES_PER_LEASE_MAX;
        (is_open && now < lease.until).then(|| {
            probe::hit("cell: a copy was granted");
            lease.items.insert(item, expires_at);
            lease.expiry_floor = lease.expiry_floor.min(expires_at);
            lease.stamp
        })
    }

    /// The connections of those that may hold a copy of the item.
    pub fn holders(&self, now: Time, item: KeyHash) -> impl Iterator<Item = ConnectionId> {
        let holds = move |lease: &&Lease| now < lease.until && lease.items.contains_key(&item);
        self.leases.values().filter(holds).map(|lease| lease.connection)
    }

    /// The connection of a router that has a lease.
    pub fn connection_of(&self, router: RouterId) -> Option<ConnectionId> {
        self.leases.get(&router).map(|lease| lease.connection)
    }

    /// Forgets a copy without revoking it. This is unsafe, and only a planted bug does it.
    pub fn forget_copy(&mut self, router: RouterId, item: KeyHash) {
        if let Some(lease) = self.leases.get_mut(&router) {
            lease.items.remove(&item);
        }
    }

    /// Revokes every copy of the items.
    fn revoke(&mut self, now: Time, context: &mut Context, touched: &[KeyHash]) {
        self.wait_out(now);
        self.leases.retain(|_, lease| now < lease.until);
        for lease in self.leases.values_mut() {
            let items: Vec<_> =
                touched.iter().copied().filter(|at| lease.items.remove(at).is_some()).collect();
            if !items.is_empty() {
                probe::hit("cell: a copy was revoked");
                self.batch.count_notice(now);
                lease.revoke(now, context, items, &mut self.revoking, &mut self.wait_out_at);
            }
        }
    }

    /// Keeps the entry at `index` from being applied while a copy of its items may be used.
    pub fn hold_entry(
        &mut self,
        now: Time,
        context: &mut Context,
        index: u64,
        items: Vec<KeyHash>,
    ) {
        self.revoke(now, context, &items);
        if self.revoking.has_any(&items) {
            probe::hit("cell: an entry waited in the log for a revocation");
            self.held_entries.push_back((index, items));
        }
    }

    pub fn confirm(&mut self, now: Time, router: RouterId, obeyed: CopyStamp) {
        let Some(lease) = self.leases.get_mut(&router) else { return };
        if (lease.stamp.term, lease.stamp.lease) != (obeyed.term, obeyed.lease) {
            return;
        }
        while let Some(done) = lease.unconfirmed.pop_front_if(|it| it.number <= obeyed.revocations)
        {
            self.revoking.remove(&done.items);
            self.lateness.note(now, router, now - done.sent_at);
        }
    }

    /// Ends the revocations whose lease has run out. A lease may be removed only after this.
    fn wait_out(&mut self, now: Time) {
        if self.wait_out_at.is_none_or(|at| now < at) {
            return;
        }
        for (&router, lease) in &mut self.leases {
            while let Some(done) = lease.unconfirmed.pop_front_if(|it| it.until <= now) {
                probe::hit("cell: a revocation was waited out");
                self.revoking.remove(&done.items);
                self.lateness.note(now, router, now - done.sent_at);
            }
        }
        let oldest = self.leases.values().filter_map(|lease| lease.unconfirmed.front());
        self.wait_out_at = oldest.map(|revocation| revocation.until).min();
    }

    /// The last entry that no unconfirmed revocation holds back.
    pub fn apply_limit(&mut self, now: Time) -> u64 {
        self.wait_out(now);
        while self.held_entries.pop_front_if(|(_, items)| !self.revoking.has_any(items)).is_some() {
        }
        self.held_entries.front().map_or(u64::MAX, |(index, _)| index - 1)
    }

    pub fn poll_timeout(&self) -> Time {
        self.wait_out_at.unwrap_or(Time::NEVER).min(self.batch.poll_timeout())
    }
}

impl Lease {
    fn revoke(
        &mut self,
        now: Time,
        context: &mut Context,
        items: Vec<KeyHash>,
        revoking: &mut Counts,
        wait_out_at: &mut Option<Time>,
    ) {
        self.stamp.revocations += 1;
        let (cell, stamp, until) = (context.state.id, self.stamp, self.until);
        context.notify(self.connection, Notice::Revoke { cell, stamp, items: items.clone() });
        if planted::is_on(Bug::SkipRevocation) {
            return;
        }
        revoking.add(&items);
        *wait_out_at = Some(wait_out_at.map_or(until, |at| at.min(until)));
        let number = stamp.revocations;
        self.unconfirmed.push_back(Revocation { number, items, sent_at: now, until });
    }
}
