//! Starting, renewing and dropping each cell's lease.
//!
//! A lease is a choice between renting and buying, as a copy is. In a busy cluster it is kept only
//! while its copies save more visits than its renewals cost.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{SeededMap, Time, probe};
use huddle_wire::data::CopyStamp;
use huddle_wire::{CellId, KeyHash};

use super::Copies;
use super::confirming::Confirmation;
use super::fills::Refill;

/// A lease isn't renewed once none of its copies has been used or wanted for this long. Guessed.
const IDLE_MAX: Duration = Duration::from_secs(20);
/// How long to wait for an answer before asking for a lease again. Guessed.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// A lease is renewed when this much of it is left. Guessed: time for a slow round trip.
const RENEW_AHEAD: Duration = Duration::from_millis(120);
/// It is renewed earlier by this many times what the last renewal took, or a queue would cost all its
/// copies just when they are needed most. Measured: `journal/bugs/77-surge-share.md`.
const RENEWALS_AHEAD: u32 = 2;
/// What a lease costs in a busy cluster. Derived: three renewals a second, each a visit to a leader,
/// which is a third of its cell.
const LEASE_VISITS_PER_SECOND: f32 = 9.0;
/// A lease costs nothing below the first of these mean utilizations, and all of that at the second.
/// Guessed.
const LEASE_UTILIZATIONS: (f32, f32) = (0.1, 0.25);
/// A lease begins once its copies would have saved its cost for the first of these many seconds, and
/// can save up for the second. Guessed.
const LEASE_CREDIT_SECONDS: (f32, f32) = (1.0, 5.0);

/// What one lease costs at this mean utilization of the servers.
pub(super) fn visits_per_second(utilization: f32) -> f32 {
    let (free, busy) = LEASE_UTILIZATIONS;
    let busyness = ((utilization - free) / (busy - free)).clamp(0.0, 1.0);
    LEASE_VISITS_PER_SECOND * busyness
}

#[derive(Default)]
pub(super) struct Lease {
    pub stamp: Option<CopyStamp>,
    pub until: Time,
    /// None while the lease isn't being kept up.
    pub ask_at: Option<Time>,
    pub confirmation: Confirmation,
    useful_at: Time,
    /// What its copies had saved by `useful_at`, or would have, less what it cost.
    credit_visits: f32,
    pub items: BTreeSet<KeyHash>,
    /// The items whose value is awaited.
    pub refilling: SeededMap<KeyHash, Refill>,
    /// Those of them that are yet to be asked for.
    pub to_fill: Vec<Bytes>,
}

impl Lease {
    /// Whether it is wanted, and doesn't hold.
    pub fn is_overdue(&self, now: Time) -> bool {
        self.ask_at.is_some() && self.until <= now
    }

    fn credit_at(&self, now: Time, visits_per_second: f32) -> f32 {
        self.credit_visits - visits_per_second * (now - self.useful_at).as_secs_f32()
    }

    pub fn earn(&mut self, now: Time, visits: f32, visits_per_second: f32) {
        let credit_visits = self.credit_at(now, visits_per_second).max(0.0) + visits;
        self.credit_visits = credit_visits.min(LEASE_CREDIT_SECONDS.1 * LEASE_VISITS_PER_SECOND);
        self.useful_at = self.useful_at.max(now);
    }
}

impl Copies {
    /// A copy from `cell` would have saved so many visits. This starts a lease once that pays, and
    /// says whether one is being kept up now.
    pub(super) fn keep_lease(&mut self, now: Time, cell: CellId, visits: f32) -> bool {
        if self.is_suspended {
            return false;
        }
        let lease = self.leases.entry(cell).or_default();
        lease.earn(now, visits, self.lease_visits_per_second);
        if lease.credit_visits >= LEASE_CREDIT_SECONDS.0 * self.lease_visits_per_second {
            self.due = self.due.min(*lease.ask_at.get_or_insert(now));
        }
        lease.ask_at.is_some() && now < lease.until
    }

    /// Starts or extends a lease. Says whether its stamp showed missed revocations: the leader is
    /// then waiting for their acknowledgement.
    pub fn handle_lease(
        &mut self,
        now: Time,
        cell: CellId,
        stamp: CopyStamp,
        (asked_at, span): (Time, Duration),
    ) -> bool {
        let Some(lease) = self.leases.get(&cell) else { return false };
        if lease.stamp > Some(stamp) {
            return false;
        }
        let skipped = lease.stamp != Some(stamp);
        if skipped || lease.until <= now {
            self.flush(cell);
        }
        self.wake_waiting_routers();
        let lease = self.leases.entry(cell).or_default();
        lease.stamp = Some(stamp);
        lease.until = lease.until.max(asked_at.min(now) + span);
        self.held.write().leased_until.insert(cell, lease.until);
        let is_next_wanted = lease.confirmation.note_answer(now, asked_at);
        if let Some(ask_at) = &mut lease.ask_at {
            let ahead = RENEW_AHEAD + (now - asked_at).saturating_mul(RENEWALS_AHEAD);
            let pause = (lease.until - now).saturating_sub(ahead).max(RENEW_AHEAD / 2);
            *ask_at = if is_next_wanted { now } else { now + pause };
            self.due = self.due.min(*ask_at);
        }
        let missed_revocations = skipped && stamp.revocations > 0;
        if missed_revocations {
            probe::hit("router: a renewal showed missed revocations");
        }
        missed_revocations
    }

    /// The cells to ask for a lease now, each with the time to put in the request. It also drops the
    /// copies whose lease has run out.
    pub fn leases_to_renew(&mut self, now: Time) -> Vec<(CellId, Time)> {
        let asked_at = self.next_renewal_time(now);
        let (mut asking, mut over) = (Vec::new(), Vec::new());
        self.due = Time::NEVER;
        for (&cell, lease) in &mut self.leases {
            lease.refilling.retain(|_, refill| now < refill.until);
            let idle = self.is_suspended
                || now - lease.useful_at > IDLE_MAX
                || lease.credit_at(now, self.lease_visits_per_second) < 0.0;
            // Asking a little early lets one wake-up serve many cells.
            if lease.ask_at.is_some_and(|ask_at| ask_at <= now + RENEW_AHEAD / 5) {
                lease.ask_at = (!idle).then_some(now + ASK_AGAIN_AFTER);
                if !idle {
                    lease.confirmation.note_asked(now);
                    asking.push((cell, asked_at));
                }
            }
            if !lease.items.is_empty() && (lease.until <= now || lease.ask_at.is_none()) {
                over.push(cell);
            }
            self.due = self.due.min(lease.ask_at.unwrap_or(Time::NEVER));
        }
        over.into_iter().for_each(|cell| self.flush(cell));
        asking
    }
}
