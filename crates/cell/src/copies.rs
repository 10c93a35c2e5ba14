//! The leader's side of routers' leased copies.
//!
//! Invariant: an entry that changes or releases an item is applied only once every router with a
//! copy of it has confirmed the revocation, or has been without a renewal for a whole lease.
//! Nobody can see an entry's effect before it is applied, so a copy is never stale.
//!
//! A lease on copies ends within the leader's own, so a new leader inherits nothing. All of this
//! outlives leadership here, though, so that a deposed leader keeps its word.

use std::collections::{BTreeMap, VecDeque};

use huddle_wire::control::Notice;
use huddle_wire::data::CopyStamp;
use huddle_wire::planted::{self, Bug};
use huddle_wire::{ConnectionId, KeyHash, RouterId, Time, probe, stretched};
use rustc_hash::FxHashSet;

use crate::base::Base;

const ROUTERS_MAX: usize = 4096;
/// A router doesn't say which copies it drops. At this many, its lease is left to run out.
const COPIES_PER_LEASE_MAX: usize = 16_384;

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
    items: FxHashSet<KeyHash>,
}

#[derive(Debug)]
struct Hold {
    index: u64,
    router: RouterId,
    stamp: CopyStamp,
    /// Later renewals don't extend this: they count the revocation, so they make the router obey.
    until: Time,
}

impl Copies {
    pub fn renew(
        &mut self,
        now: Time,
        base: &mut Base,
        connection: ConnectionId,
        router: RouterId,
        asked_at: Time,
    ) {
        let Some(span) = base.replica.grant_span(now) else { return };
        let term = base.replica.term();
        if self.leases.get(&router).is_none_or(|lease| lease.until <= now) {
            self.leases.retain(|_, lease| now < lease.until);
            if self.leases.len() >= ROUTERS_MAX {
                return;
            }
            self.leases_started += 1;
            let stamp = CopyStamp { term, lease: self.leases_started, revocations: 0 };
            let items = FxHashSet::default();
            self.leases.insert(router, Lease { stamp, connection, until: now, items });
        }
        let lease = self.leases.get_mut(&router).expect("inserted just above");
        if lease.stamp.term != term || lease.items.len() >= COPIES_PER_LEASE_MAX {
            return;
        }
        lease.connection = connection;
        // The router counts `span` on its own clock, which may be the slower.
        lease.until = lease.until.max(now + stretched(span));
        let (cell, stamp) = (base.state.id, lease.stamp);
        base.notify(connection, Notice::CopyLease { cell, stamp, asked_at, span });
    }

    /// Notes that `router` may keep the item's present value, if it has a lease of this term.
    pub fn grant(
        &mut self,
        now: Time,
        term: u64,
        router: RouterId,
        item: KeyHash,
    ) -> Option<CopyStamp> {
        let lease = self.leases.get_mut(&router)?;
        let is_open = lease.stamp.term == term && lease.items.len() < COPIES_PER_LEASE_MAX;
        (is_open && now < lease.until).then(|| {
            probe::hit("cell: a copy was granted");
            lease.items.insert(item);
            lease.stamp
        })
    }

    /// Revokes every copy of the items that the entry at `index` touches.
    pub fn revoke(&mut self, now: Time, base: &mut Base, index: u64, touched: &[KeyHash]) {
        self.leases.retain(|_, lease| now < lease.until);
        for (&router, lease) in &mut self.leases {
            let items: Vec<_> =
                touched.iter().copied().filter(|at| lease.items.remove(at)).collect();
            if items.is_empty() {
                continue;
            }
            probe::hit("cell: a copy was revoked");
            lease.stamp.revocations += 1;
            let stamp = lease.stamp;
            base.notify(lease.connection, Notice::Revoke { cell: base.state.id, stamp, items });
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

    /// The last entry that may be applied as far as copies go.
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
