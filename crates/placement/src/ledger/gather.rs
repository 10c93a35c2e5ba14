//! Which of the items that have paid their price move first, and where.
//!
//! A move is worth the visits a second that it will save. The ledger bids that for its permits, and
//! spends them best first.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use huddle_wire::policy::{CellOutlook, Demand, Queue, Reason, Worth};
use huddle_wire::{CellId, KeyHash, Time};

use super::entry::{Entry, Past, Slot};
use super::fates::steps_passed;
use super::{Ledger, Plan, load, millis};
use crate::mark::Terms;
use crate::{Holdings, price};

/// A cell that declined a move is left alone until the outlook can have caught up.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Bids are low by this many standard errors. Among thousands of estimates the highest is mostly
/// luck, and a few more reads cost far less than a scarce permit spent on the wrong item.
const BID_SIGMAS: f32 = 5.0;

/// So that looking over them takes little time, only this many items wait for permits, and as many
/// for room, unless the cell's share of the budget would move them within a few seconds.
const WAITING_MIN: usize = 128;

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
        let candidates = self.candidates(now, holdings, demand);
        let alike = candidates.chunk_by(|a, b| a.worth == b.worth);
        demand.bids.extend(alike.map(|alike| (alike[0].worth, alike.len() as u32)));
    }

    pub(super) fn plan_gathering(
        &mut self,
        now: Time,
        permits: usize,
        holdings: &impl Holdings,
    ) -> Vec<Plan> {
        let candidates = self.candidates(now, holdings, &mut Demand::default());
        self.has_bids = candidates.len() > permits;
        let mut plans = BTreeMap::new();
        for Candidate { hash, target, terms, .. } in candidates.into_iter().take(permits) {
            if holdings.item(hash).is_none() {
                self.table.remove(hash);
            } else if let Some(index) = self.table.find(hash) {
                self.table.set_due(index, false);
                self.table.at(index).is_leaving = true;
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
            if let Some(entry) = self.table.get_mut(hash) {
                entry.is_leaving = false;
            }
        }
    }

    /// The items that are ready to move, best first. Those that are kept out are noted in `demand`, and
    /// those that are no longer due go back to renting.
    fn candidates(
        &mut self,
        now: Time,
        holdings: &impl Holdings,
        demand: &mut Demand,
    ) -> Vec<Candidate> {
        let waiting_max =
            WAITING_MIN.max(self.move_budget as usize / 16 / self.outlook.cells.len().max(1));
        self.declined.retain(|_, until| *until > now);
        let (mut candidates, mut kept_out) = (Vec::new(), 0);
        for (hash, index) in self.table.due() {
            let entry = self.table.at(index);
            if entry.past.is_none() {
                entry.past =
                    holdings.item(hash).map(|held| Terms::of(held.mark)).map(|terms| Past {
                        strikes: terms.strikes_at(self.outlook.seconds),
                        strayed: terms.strikes > 0 && terms.steps == 0,
                    });
            }
            let entry = *entry;
            let is_due = entry.past.is_some() && !entry.has_stopped(millis(now));
            if is_due && entry.slots.iter().any(|slot| entry.can_afford(slot, self.bar)) {
                match self.candidate(now, hash, &entry, demand) {
                    Some(candidate) => candidates.push(candidate),
                    None if kept_out < waiting_max => kept_out += 1,
                    None => self.table.set_due(index, false),
                }
            } else {
                self.table.set_due(index, false);
            }
        }
        candidates.sort_by_key(|candidate| Reverse(candidate.worth));
        if self.outlook.cutoff > Worth(0) && candidates.len() > waiting_max {
            // These won't get a permit soon, and a bid rises only on a read, which makes it due again.
            for Candidate { hash, .. } in candidates.drain(waiting_max..) {
                self.table
                    .find(hash)
                    .into_iter()
                    .for_each(|index| self.table.set_due(index, false));
            }
        }
        self.has_bids = !candidates.is_empty();
        candidates
    }

    fn candidate(
        &self,
        now: Time,
        hash: KeyHash,
        entry: &Entry,
        demand: &mut Demand,
    ) -> Option<Candidate> {
        let reads_per_second = entry.reads_per_second(millis(now), 1.0);
        let terms = |slot: &Slot| Terms {
            moved_at_seconds: self.outlook.seconds,
            strikes: entry.strikes() + 1,
            steps: if entry.is_anchored(slot) { steps_passed(slot.rent) } else { 0 },
            reads_per_second,
            gain_per_read: slot.gain_per_read(),
        };
        let is_full = |slot: &Slot| self.outlook_of(slot.cell).room_items == 0;
        let welcomes = |slot: &Slot| self.welcomes(slot.cell, terms(slot));
        let mut slot = entry.choice(self.bar, |_| true)?;
        if !welcomes(&slot) {
            let would_fit_easily = self.group_load(terms(&slot)) < 0.25;
            if would_fit_easily && !demand.too_busy.contains(&slot.cell) {
                demand.too_busy.push(slot.cell);
            }
            slot = entry.choice(self.bar, welcomes)?;
        }
        if self.trials.holds(hash) && !entry.is_anchored(&slot) {
            return None;
        }
        if is_full(&slot) {
            join_queue(
                &mut demand.queues,
                slot.cell,
                price::worth(slot.gain_per_read() * reads_per_second),
            );
            // A cell with cold items will soon have room, so it isn't worth settling for less.
            if self.outlook_of(slot.cell).holds_cold_items {
                return None;
            }
            slot = entry.choice(self.bar, |slot| welcomes(slot) && !is_full(slot))?;
        }
        let sure_reads_per_second =
            entry.reads_per_second(millis(now), knob!("CAUTION", BID_SIGMAS));
        let worth = price::worth(slot.gain_per_read() * sure_reads_per_second);
        let candidate = Candidate { hash, target: slot.cell, worth, terms: terms(&slot) };
        (!self.declined.contains_key(&slot.cell)).then_some(candidate)
    }

    /// Whether a cell is open, and quiet enough.
    fn welcomes(&self, cell: CellId, terms: Terms) -> bool {
        let cell = self.outlook_of(cell);
        let load = f32::from(cell.load_percent) / 100.0 + self.group_load(terms);
        cell.open && load <= load::ceiling(terms)
    }

    /// The reads of as many such items as it takes to save a whole visit, as a part of the limit.
    /// Part of a group saves nothing by moving, so there must be room for them all.
    fn group_load(&self, terms: Terms) -> f32 {
        terms.reads_per_second / terms.gain_per_read.min(1.0) / self.load.limit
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
