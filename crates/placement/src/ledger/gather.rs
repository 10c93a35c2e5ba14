//! Which of the items that have paid their price move first, and where.
//!
//! A move is worth the visits a second that it will save. The ledger bids that for its permits, and
//! spends them best first.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use huddle_wire::policy::{CellOutlook, Demand, Queue, Reason, Worth};
use huddle_wire::{CellId, KeyHash, Time};

use super::entry::{Slot, Stage};
use super::fates::steps_passed;
use super::{Ledger, Plan, load, millis};
use crate::mark::Terms;
use crate::{Holdings, price};

/// A cell that declined a move is left alone until the outlook can have caught up.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// An item that has missed this many reads no longer bids.
const MISSED_READS_MAX: f32 = 12.0;

/// An item that would move now, given a permit.
struct Candidate {
    hash: KeyHash,
    target: CellId,
    worth: Worth,
    terms: Terms,
}

impl Ledger {
    pub(super) fn demand_gathering(
        &mut self,
        now: Time,
        holdings: &impl Holdings,
        demand: &mut Demand,
    ) {
        let candidates = self.candidates(now, holdings, &mut demand.queues);
        let alike = candidates.chunk_by(|a, b| a.worth == b.worth);
        demand.bids.extend(alike.map(|alike| (alike[0].worth, alike.len() as u32)));
    }

    pub(super) fn plan_gathering(
        &mut self,
        now: Time,
        permits: usize,
        holdings: &impl Holdings,
    ) -> Vec<Plan> {
        let candidates = self.candidates(now, holdings, &mut Vec::new());
        self.has_bids = candidates.len() > permits;
        let mut plans = BTreeMap::new();
        for Candidate { hash, target, terms, .. } in candidates.into_iter().take(permits) {
            if holdings.item(hash).is_none() {
                self.table.remove(hash);
            } else if let Some(entry) = self.table.get_mut(hash) {
                entry.stage = Stage::Leaving;
                let plan = || Plan { target, reason: Reason::Gather, items: Vec::new() };
                plans.entry(target).or_insert_with(plan).items.push((hash, terms.pack()));
            }
        }
        plans.into_values().collect()
    }

    /// These items of a [`Plan`] stay: `target` declined them, they were written meanwhile, or the
    /// move never began.
    pub fn move_failed(&mut self, now: Time, target: CellId, items: &[KeyHash]) {
        self.declined.insert(target, now + RETRY_AFTER);
        for &hash in items {
            self.evictor.ended(hash);
            if let Some(entry) = self.table.get_mut(hash).filter(|it| it.stage == Stage::Leaving) {
                entry.stage = Stage::Renting;
            }
        }
    }

    /// The items that are ready to move, best first. Those that wait for room join `queues`, and
    /// those that are no longer due leave the list.
    fn candidates(
        &mut self,
        now: Time,
        holdings: &impl Holdings,
        queues: &mut Vec<Queue>,
    ) -> Vec<Candidate> {
        self.declined.retain(|_, until| *until > now);
        let mut due = std::mem::take(&mut self.due);
        // An item that lost its entry and earned another is listed twice.
        due.sort_unstable();
        due.dedup();
        let mut candidates = Vec::new();
        due.retain(|&hash| {
            let is_due = self.is_still_due(now, hash, holdings);
            if is_due {
                candidates.extend(self.candidate(now, hash, queues));
            }
            is_due
        });
        self.due = due;
        candidates.sort_by_key(|candidate| Reverse(candidate.worth));
        self.has_bids = !candidates.is_empty();
        candidates
    }

    fn is_still_due(&mut self, now: Time, hash: KeyHash, holdings: &impl Holdings) -> bool {
        let Some(entry) = self.table.get_mut(hash).filter(|entry| entry.stage == Stage::Due) else {
            return false;
        };
        if entry.strikes.is_none() {
            let mark = holdings.item(hash).map(|held| held.mark);
            entry.strikes = mark.map(|mark| Terms::of(mark).strikes_at(self.outlook.seconds));
        }
        let is_due = entry.strikes.is_some()
            && (entry.missed_reads(millis(now)) < MISSED_READS_MAX
                || entry.idle_millis(millis(now)) < 2000)
            && entry.choice(self.bar, |_| true).is_some();
        if !is_due {
            entry.stage = Stage::Renting;
        }
        is_due
    }

    fn candidate(&self, now: Time, hash: KeyHash, queues: &mut Vec<Queue>) -> Option<Candidate> {
        let entry = self.table.get(hash)?;
        let reads_per_second = entry.reads_per_second(millis(now), 1.0);
        let sure_reads_per_second = entry.reads_per_second(millis(now), knob!("CAUTION", 4.0));
        let worth = |slot: &Slot| price::worth(slot.gain_per_read() * sure_reads_per_second);
        // Part of a group saves nothing by moving, so there must be room for the reads of as many
        // such items as it takes to save a whole visit.
        let is_quiet_enough = |slot: &Slot| {
            let (cell, gain) = (self.outlook_of(slot.cell), slot.gain_per_read().min(1.0));
            let headroom = load::ceiling(gain) - f32::from(cell.load_percent) / 100.0;
            cell.open && headroom >= reads_per_second / gain / self.load.limit
        };
        let slot = entry.choice(self.bar, is_quiet_enough)?;
        if self.trials.held_from(hash).is_some() && !entry.is_anchored(&slot) {
            return None;
        }
        let is_full = |slot: &Slot| self.outlook_of(slot.cell).room_items == 0;
        let slot = if is_full(&slot) {
            join_queue(queues, slot.cell, price::worth(slot.gain_per_read() * reads_per_second));
            if self.outlook_of(slot.cell).holds_cold_items {
                return None;
            }
            entry.choice(self.bar, |slot| is_quiet_enough(slot) && !is_full(slot))?
        } else {
            slot
        };
        let terms = Terms {
            moved_at_seconds: self.outlook.seconds,
            strikes: entry.strikes? + 1,
            steps: if entry.is_anchored(&slot) { steps_passed(slot.rent) } else { 0 },
            reads_per_second,
            gain_per_read: slot.gain_per_read(),
        };
        let candidate = Candidate { hash, target: slot.cell, worth: worth(&slot), terms };
        (!self.declined.contains_key(&slot.cell)).then_some(candidate)
    }

    /// A cell that the outlook doesn't name is closed.
    pub(super) fn outlook_of(&self, cell: CellId) -> CellOutlook {
        self.outlook.cells.get(usize::from(cell.0)).copied().unwrap_or_default()
    }
}

fn join_queue(queues: &mut Vec<Queue>, target: CellId, worth: Worth) {
    match queues.iter_mut().find(|queue| queue.target == target) {
        Some(queue) => {
            (queue.items, queue.best) = (queue.items.saturating_add(1), queue.best.max(worth))
        }
        None => queues.push(Queue { target, items: 1, best: worth }),
    }
}
