//! Which of the items that have earned a move go first, and where.
//!
//! A move is worth the visits a second that it will save. The ledger bids that for its permits, and
//! spends them best first. It never bids for a move that it would not make.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use huddle_wire::policy::{Demand, Queue, Reason, Worth};
use huddle_wire::{CellId, KeyHash, Time};

use super::entry::{Entry, Past, Slot};
use super::fates::steps_passed;
use super::{Ledger, Plan, load, millis};
use crate::mark::Terms;
use crate::{Holdings, price};

/// Bids are low by this many standard errors. Among thousands of estimates the highest is mostly
/// luck, and a few more reads cost far less than a scarce permit spent on the wrong item.
const BID_SIGMAS: f32 = 5.0;
/// So that looking them over takes little time, only this many items wait for permits, and four
/// times as many for room, unless the cell's share of the budget would move more within a few
/// seconds.
const WAITING_MIN: usize = 32;

/// An item that would move now, given a permit.
struct Candidate {
    hash: KeyHash,
    /// Its place in the table.
    index: usize,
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
        for Candidate { hash, index, target, terms, .. } in candidates.into_iter().take(permits) {
            if holdings.item(hash).is_none() {
                self.table.remove(hash);
                continue;
            }
            self.table.set_due(index, false);
            self.table.at(index).is_leaving = true;
            let plan = || Plan {
                target,
                reason: Reason::Gather,
                items: Vec::new(),
                gain_visits_per_second: 0.0,
            };
            let plan = plans.entry(target).or_insert_with(plan);
            plan.items.push((hash, terms.pack()));
            plan.gain_visits_per_second += terms.gain_per_read * terms.reads_per_second;
        }
        plans.into_values().collect()
    }

    /// The items that are ready to move, best first. Those that wait for room join `queues`. An
    /// item that stops being due here is due again at its next read, if it still can afford to be.
    fn candidates(
        &mut self,
        now: Time,
        holdings: &impl Holdings,
        queues: &mut Vec<Queue>,
    ) -> Vec<Candidate> {
        let budget_share = self.move_budget as usize / self.outlook.cells.len().max(1);
        let waiting_max = WAITING_MIN.max(budget_share / 16);
        self.declined.retain(|_, until| *until > now);
        let (mut candidates, mut kept_out) = (Vec::new(), 0);
        for (hash, index) in self.table.due() {
            let Some(entry) = self.still_due(now, hash, index, holdings) else {
                self.table.set_due(index, false);
                continue;
            };
            match self.candidate(now, (hash, index), &entry, queues) {
                Some(candidate) => candidates.push(candidate),
                None if kept_out < 4 * waiting_max => kept_out += 1,
                None => self.table.set_due(index, false),
            }
        }
        candidates.sort_by_key(|candidate| Reverse(candidate.worth));
        if self.permits_are_short() && candidates.len() > waiting_max {
            candidates.drain(waiting_max..).for_each(|last| self.table.set_due(last.index, false));
        }
        self.has_bids = !candidates.is_empty();
        candidates
    }

    /// The item's entry, if it can afford a move now that its mark is known, and is still read.
    fn still_due(
        &mut self,
        now: Time,
        hash: KeyHash,
        index: usize,
        holdings: &impl Holdings,
    ) -> Option<Entry> {
        let entry = self.table.at(index);
        if entry.past.is_none() {
            let terms = Terms::of(holdings.item(hash)?.mark);
            let strikes = terms.strikes_at(self.outlook.seconds);
            entry.past = Some(Past { strikes, strayed: terms.strikes > 0 && terms.steps == 0 });
        }
        (entry.can_afford_any(self.bar) && !entry.rhythm.has_stopped(millis(now))).then_some(*entry)
    }

    fn candidate(
        &self,
        now: Time,
        (hash, index): (KeyHash, usize),
        entry: &Entry,
        queues: &mut Vec<Queue>,
    ) -> Option<Candidate> {
        if self.rests.holds(now, hash) {
            return None;
        }
        let reads_per_second = entry.rhythm.reads_per_second(millis(now), 1.0);
        let terms = |slot: &Slot| Terms {
            moved_at_seconds: self.outlook.seconds,
            strikes: entry.strikes() + 1,
            steps: if entry.is_anchored(slot) { steps_passed(slot.rent) } else { 0 },
            reads_per_second,
            gain_per_read: slot.gain_per_read(),
        };
        let is_welcome = |slot: &Slot| self.welcomes(slot.cell, terms(slot));
        let is_full = |slot: &Slot| self.outlook_of(slot.cell).room_items == 0;
        let mut slot = entry.choice(self.bar, is_welcome)?;
        if self.trials.holds(hash) && !entry.is_anchored(&slot) {
            return None;
        }
        if is_full(&slot) {
            join_queue(queues, slot.cell, price::worth(slot.gain_per_read() * reads_per_second));
            // A cell with cold items will soon have room, so it isn't worth settling for less.
            if self.outlook_of(slot.cell).holds_cold_items {
                return None;
            }
            slot = entry.choice(self.bar, |slot| is_welcome(slot) && !is_full(slot))?;
        }
        let sure_reads_per_second = entry.rhythm.reads_per_second(millis(now), BID_SIGMAS);
        let worth = price::worth(slot.gain_per_read() * sure_reads_per_second);
        let candidate = Candidate { hash, index, target: slot.cell, worth, terms: terms(&slot) };
        (!self.declined.contains_key(&slot.cell)).then_some(candidate)
    }

    /// Whether a cell is open, and quiet enough. Part of a group saves nothing by moving, so there
    /// must be room for the reads of as many such items as it takes to save a whole visit.
    fn welcomes(&self, cell: CellId, terms: Terms) -> bool {
        let outlook = self.outlook_of(cell);
        let group_load = terms.reads_per_second / terms.gain_per_read.min(1.0) / self.load.limit;
        let load = f32::from(outlook.load_percent) / 100.0 + group_load;
        cell != self.me && outlook.open && load <= load::ceiling(terms)
    }
}

fn join_queue(queues: &mut Vec<Queue>, target: CellId, worth: Worth) {
    match queues.iter_mut().find(|queue| queue.target == target) {
        Some(queue) => {
            queue.items = queue.items.saturating_add(1);
            queue.best = queue.best.max(worth);
        }
        None => queues.push(Queue { target, items: 1, best: worth }),
    }
}
