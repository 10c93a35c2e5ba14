//! What lets a leader take an operator's word that a router is off, though it may only be cut off or paused.
//!
//! A router uses a cell's copies only for a `LEASE` after it has sent an enrolment that the leader has renewed.
//! The order ends the renewals, and the router is forgotten once the last has run out. Only this relies on routers' clocks.
//!
//! Invariant: no lease is renewed from the order until the router is off the roster. Its next enrolment brings every ban.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_wire::RouterId;
use huddle_wire::enrolment::{FORGET_AFTER, ROUTERS_MAX};

/// Those of one term.
#[derive(Default)]
pub(super) struct Leases {
    /// No earlier leader has renewed any since then.
    leads_since: Time,
    renewals: BTreeMap<RouterId, Renewal>,
    /// The routers that are said to be off.
    ending: BTreeSet<RouterId>,
}

struct Renewal {
    heard_at: Time,
    /// By the router's clock.
    sent_micros: u64,
}

impl Leases {
    pub fn new(now: Time) -> Self {
        Self { leads_since: now, ..Self::default() }
    }

    /// Only a leader that is sure to have no successor may call it.
    pub fn renew(&mut self, now: Time, router: RouterId, sent_micros: u64) {
        let has_room = self.renewals.len() < 2 * ROUTERS_MAX || self.renewals.contains_key(&router);
        if has_room && !self.ending.contains(&router) {
            self.renewals.insert(router, Renewal { heard_at: now, sent_micros });
        }
    }

    /// When the router's lease begins, by its own clock.
    pub fn start_of(&self, router: RouterId) -> Option<u64> {
        self.renewals.get(&router).map(|it| it.sent_micros)
    }

    pub fn end(&mut self, routers: impl Iterator<Item = RouterId>) {
        self.ending.extend(routers);
    }

    /// The routers that are said to be off, and would use no copy even if they ran.
    pub fn ended(&self, now: Time) -> impl Iterator<Item = RouterId> {
        let span =
            if planted::is_on(Bug::ForgetWithinLease) { Duration::ZERO } else { FORGET_AFTER };
        self.ending.iter().copied().filter(move |router| {
            now - self.renewals.get(router).map_or(self.leads_since, |it| it.heard_at) >= span
        })
    }

    pub fn keep_only(
        &mut self,
        is_on_roster: impl Fn(&RouterId) -> bool,
        is_enrolling: impl Fn(&RouterId) -> bool,
    ) {
        self.renewals.retain(|it, _| is_on_roster(it) || is_enrolling(it));
        self.ending.retain(is_on_roster);
    }
}
