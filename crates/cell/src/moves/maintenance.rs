//! Keeps the cell's log in step with the map, and the coordinator in step with the cell.
//!
//! It proposes the entries that found the cell, change its format, its capacity or its rules of eviction, pay for copies, return unused permits and seal
//! it, one at a time. It also makes the leader's reports, which may be lost: each repeats the whole
//! state.

use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_replica::CHORE_GRACE;
use huddle_state::{Capacity, Command, Phase, Reconciling, Recovery, Slots, State};
use huddle_wire::CellStage;
use huddle_wire::coordination::Report;
use huddle_wire::moves::Decision;

use super::Leader;
use crate::log::context::Context;
use crate::log::proposal::Purpose;

/// The usual time between reports. Guessed.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The least time between reports, when the cell lacks permits or the coordinator waits for a
/// change. Guessed.
const URGENT_REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// Permits that lie unused for this long go back, for other cells to use. Guessed.
const PERMITS_IDLE_MAX: Duration = Duration::from_millis(1500);
/// A drained cell stays for this long after its last commit, for a router that has yet to hear the
/// outcome. Derived: a router's deadline.
const OUTCOME_WAIT: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(super) struct Maintenance {
    pub report: Option<Report>,
    /// Since when the cell has held free permits and spent none. Grants and offers don't reset it,
    /// or a cell that asked for permits which it can't spend would hoard the whole budget.
    pub permits_idle_since: Option<Time>,
    pub is_proposing: bool,
    report_at: Time,
    urgent_report_at: Time,
    /// The phase, serials and slots in the last report: the coordinator waits for each.
    reported: (Phase, [u64; 2], Slots),
    reported_recovery: (Recovery, Reconciling),
}

impl Maintenance {
    pub fn new(now: Time) -> Self {
        Self {
            report: None,
            permits_idle_since: None,
            is_proposing: false,
            report_at: now,
            urgent_report_at: now,
            reported: Default::default(),
            reported_recovery: Default::default(),
        }
    }

    fn report_soon(&mut self) {
        self.report_at = self.report_at.min(self.urgent_report_at);
    }

    pub fn poll_timeout(&self) -> Time {
        self.report_at
    }
}

impl Leader {
    /// The next round of the census waits for this cell's answer.
    pub fn follow_census(&mut self, now: Time, state: &State, evicted_bytes: u64) {
        self.census.note_evicted(evicted_bytes);
        if self.census.follow(now, state) {
            self.maintenance.report_soon();
        }
    }

    pub(super) fn maintain(&mut self, now: Time, context: &mut Context, has_work: bool) {
        let idle_since = self.maintenance.permits_idle_since.unwrap_or(now);
        self.maintenance.permits_idle_since =
            (self.free_permits(context) > 0).then_some(idle_since);
        if !self.maintenance.is_proposing
            && let Some(command) = self.maintenance_command(now, context)
        {
            self.maintenance.is_proposing = context.propose(&command, Purpose::Maintenance).is_ok();
        }
        let (totals, slots, reported) =
            (&context.state.totals, &context.state.slots, &self.maintenance.reported);
        let (phase, serial) = (totals.phase, [totals.capacity_serial, context.state.logged.serial]);
        let recovery = (totals.recovery, context.state.reconciling);
        let has_news = (phase, serial, slots) != (reported.0, reported.1, &reported.2)
            || recovery != self.maintenance.reported_recovery;
        if has_news || (has_work && self.free_permits(context) == 0) {
            self.maintenance.report_soon();
        }
        let is_regular = self.maintenance.report_at > self.maintenance.urgent_report_at;
        let horizon = if is_regular { context.replica.chores_horizon(now) } else { now };
        if horizon >= self.maintenance.report_at {
            self.maintenance.report = Some(self.report(now, context));
            self.maintenance.reported = (phase, serial, slots.clone());
            self.maintenance.reported_recovery = recovery;
            self.maintenance.report_at = now + REPORT_INTERVAL + CHORE_GRACE;
            self.maintenance.urgent_report_at = now + URGENT_REPORT_INTERVAL;
            if planted::is_on(Bug::DropStagedOnTimeout) {
                let staged = context.state.incoming.iter().map(|(&number, it)| (it.source, number));
                for (source, number) in Vec::from_iter(staged) {
                    self.arrivals.settle(
                        now,
                        context,
                        source,
                        number,
                        Decision::CANCELLED,
                        Default::default(),
                    );
                }
            }
        }
    }

    fn maintenance_command(&mut self, now: Time, context: &Context) -> Option<Command> {
        let (totals, entry) = (&context.state.totals, context.map.cell(context.state.id)?);
        let capacity = Capacity {
            serial: context.map.capacity_serial,
            bytes: context.map.settings.capacity_bytes,
        };
        let format = context.map.formats.active;
        if context.state.format.version < format && entry.stage != CellStage::New {
            Some(Command::SetFormat(format))
        } else if totals.phase == Phase::Unfounded {
            // Until the coordinator knows that the cell's Raft group has started, three empty disks
            // could start it again. So until then it must be home to nothing.
            let slots = entry.founding_slots.filter(|it| it.first <= it.last);
            let found = Command::Found { slots, capacity };
            (entry.stage != CellStage::New).then_some(found)
        } else if let Some(rules) = context.state.logged.successor(&context.map) {
            Some(Command::SetRules(rules))
        } else if totals.capacity_serial < capacity.serial {
            Some(Command::SetCapacity(capacity))
        } else if let Some(payment) = self.payment(now, &context.state) {
            Some(payment)
        } else if self.maintenance.permits_idle_since.is_some_and(|at| now - at >= PERMITS_IDLE_MAX)
        {
            let kept = self.in_flight.count() as u64 + self.copying.unrecorded();
            Some(Command::ReturnPermits { granted_total: self.granted_total, kept })
        } else {
            // Sealing can't be undone, so it waits until the drain can no longer be cancelled, and
            // until no recovery may yet give the cell slots.
            let is_drained = self.homing.drain.may_seal
                && context.state.is_empty()
                && (context.state.outcomes.count() == 0
                    || now - context.decided_at >= OUTCOME_WAIT)
                && !totals.recovery.is_under_way()
                && !context.is_reconciling();
            (is_drained && totals.phase == Phase::Founded).then_some(Command::Seal)
        }
    }

    pub fn report_now(&mut self) {
        self.maintenance.report_at = Time::ZERO;
    }

    fn report(&mut self, now: Time, context: &Context) -> Report {
        let totals = &context.state.totals;
        let lacking = self.permits_needed(now, context).saturating_sub(self.free_permits(context));
        let mut demand = self.demand(now, context);
        // Whatever it is granted before its mend has begun will count as spent.
        let lacking = if context.is_marked() { 0 } else { lacking };
        demand.permits = if context.is_marked() { 0 } else { demand.permits };
        Report {
            cell: context.state.id,
            applied: context.replica.applied(),
            founded: totals.phase != Phase::Unfounded,
            format: context.state.format.version,
            bytes: totals.bytes,
            peak_bytes: totals.peak_bytes,
            capacity_serial: totals.capacity_serial,
            rules_serial: context.state.logged.serial,
            // An old disk may have items that their present owners count too.
            tally: self.census.tally(&context.state).filter(|_| !context.is_reconciling()),
            landings: context.state.landings.clone(),
            // The cell fills these in.
            routers: Default::default(),
            counter: Default::default(),
            last_event: Default::default(),
            items: totals.items,
            drained: totals.phase == Phase::Sealed,
            granted_total: self.granted_total.max(totals.permits.granted_total),
            moved_total: context.state.items_moved(),
            paid_for_copies: self.spent_on_copies(),
            returned_total: totals.permits.returned_total,
            permits_needed: u32::try_from(lacking).unwrap_or(u32::MAX),
            is_paused: context.map.settings.moves_paused,
            removed: context.state.removals.counts.since(self.removed_before).unwrap_or_default(),
            demand,
            slots: context.state.slots.held().collect(),
            recovery: totals.recovery.progress,
            disk: None,
        }
    }
}
