//! The leader's side of routers' leased copies.
//!
//! Invariant: an entry that changes or releases an item is applied only once every router with a
//! copy of it has confirmed the revocation, or has been without a renewal for a whole lease.
//! Nobody can see an entry's effect before it is applied, so a copy is never stale.
//!
//! A lease on copies ends before the leader's own lease does, so a new leader has no copies to
//! revoke. This state is kept when the replica stops leading, so that it still waits for the
//! revocations that it has sent.
//!
//! A copy ends before its item's expiry, however far behind the sweep may be: an item that expires
//! soon isn't granted, and is revoked before any lease on it is renewed.

use std::collections::{BTreeMap, VecDeque};

use huddle_wire::control::Notice;
use huddle_wire::data::CopyStamp;
use huddle_wire::planted::{self, Bug};
use huddle_wire::{ConnectionId, KeyHash, RouterId, Time, UnixMillis, probe, stretched};
use rustc_hash::FxHashMap;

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
    /// Revocations that aren't confirmed, in the order of the log.
    holds: VecDeque<Hold>,
}

#[derive(Debug)]
struct Lease {
    stamp: CopyStamp,
    connection: ConnectionId,
    until: Time,
    /// Each with its expiry.
    items: FxHashMap<KeyHash, UnixMillis>,
    /// None of them expires before this.
    expiry_floor: UnixMillis,
}

#[derive(Debug)]
struct Hold {
    index: u64,
    router: RouterId,
    stamp: CopyStamp,
    /// When the router's lease ended at the time of the revocation. Later renewals don't extend
    /// this: each carries the count of revocations, so a router that accepts one has dropped the
    /// copy.
    until: Time,
}

impl Copies {
    pub fn renew(
        &mut self,
        now: Time,
        context: &mut Context,
        connection: ConnectionId,
        router: RouterId,
        asked_at: Time,
    ) {
        let Some(span) = context.replica.grant_span(now) else { return };
        let term = context.replica.term();
        if self.leases.get(&router).is_none_or(|lease| lease.until <= now) {
            self.leases.retain(|_, lease| now < lease.until);
            if self.leases.len() >= ROUTERS_MAX {
                return;
            }
            self.leases_started += 1;
            let stamp = CopyStamp { term, lease: self.leases_started, revocations: 0 };
            let (items, expiry_floor) = (FxHashMap::default(), UnixMillis::NEVER);
            self.leases
                .insert(router, Lease { stamp, connection, until: now, items, expiry_floor });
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

    /// Revokes a router's copies of items that expire soon. Call it before renewing its lease.
    pub fn revoke_expiring(
        &mut self,
        context: &mut Context,
        router: RouterId,
        wall_time: UnixMillis,
    ) {
        let Some(lease) = self.leases.get_mut(&router) else { return };
        if Self::may_copy(lease.expiry_floor, wall_time) {
            return;
        }
        let expiring = lease.items.iter().filter(|&(_, &at)| !Self::may_copy(at, wall_time));
        let mut items: Vec<_> = expiring.map(|(&hash, _)| hash).collect();
        items.sort_unstable();
        // They stay listed, so that a write still waits for the router to confirm a revocation.
        lease.items.extend(items.iter().map(|&hash| (hash, UnixMillis::NEVER)));
        lease.expiry_floor = lease.items.values().copied().min().unwrap_or(UnixMillis::NEVER);
        if !items.is_empty() {
            probe::hit("cell: a copy was revoked before its expiry");
            lease.stamp.revocations += 1;
            let (cell, stamp) = (context.state.id, lease.stamp);
            context.notify(lease.connection, Notice::Revoke { cell, stamp, items });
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

    /// Revokes every copy of the items that the entry at `index` touches.
    pub fn revoke(&mut self, now: Time, context: &mut Context, index: u64, touched: &[KeyHash]) {
        self.leases.retain(|_, lease| now < lease.until);
        for (&router, lease) in &mut self.leases {
            let items: Vec<_> =
                touched.iter().copied().filter(|at| lease.items.remove(at).is_some()).collect();
            if items.is_empty() {
                continue;
            }
            probe::hit("cell: a copy was revoked");
            lease.stamp.revocations += 1;
            let stamp = lease.stamp;
            context
                .notify(lease.connection, Notice::Revoke { cell: context.state.id, stamp, items });
            if !planted::is_on(Bug::SkipRevocation) {
                self.holds.push_back(Hold { index, router, stamp, until: lease.until });
            }
        }
    }

    pub fn confirm(&mut self, router: RouterId, obeyed: CopyStamp) {
        self.holds.retain(|hold| {
            let same_lease = (hold.stamp.term, hold.stamp.lease) == (obeyed.term, obeyed.lease);
            !(hold.router == router && same_lease && hold.stamp.revocations <= obeyed.revocations)
        });
    }

    /// The last entry that no unconfirmed revocation holds back.
    pub fn apply_limit(&mut self, now: Time) -> u64 {
        while self.holds.pop_front_if(|hold| hold.until <= now).is_some() {
            probe::hit("cell: a revocation was waited out");
        }
        self.holds.front().map_or(u64::MAX, |hold| hold.index - 1)
    }

    pub fn poll_timeout(&self) -> Time {
        self.holds.front().map_or(Time::NEVER, |hold| hold.until)
    }
}
