//! Which of the items whose moves would pay go first, and where to.
//!
//! An item bids the visits that its move is expected to save. The ledger reports those bids, and
//! spends the permits that it wins on the highest. It never bids for a move that it would not make.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use huddle_base::Time;
use huddle_wire::policy::{Demand, Gain, Purchase, Queue, Reason};
use huddle_wire::{CellId, KeyHash};

use super::entry::{Entry, Past, Stage};
use super::rent_counter::RentCounter;
use super::{Ledger, Plan, load, millis};
use crate::move_history::{Motive, MoveHistory};
use crate::price::{GAIN_OF_EVICTION, MoveThreshold};
use crate::{Holdings, forecast};

/// While permits are short, this many items wait for them, or a sixteenth of the cell's share of
/// the budget if that is more. The others bid again at their next read. Guessed.
const WAITING_MIN: usize = 32;
const WAITING_PART_OF_SHARE: usize = 16;
/// This many times as many may wait for room at their targets. Guessed.
const WAITING_FOR_ROOM_FACTOR: usize = 4;
/// An item that has missed so many reads is no longer a candidate. Guessed.
const LIVENESS_MIN: f32 = 0.01;
/// The anchor is chosen over another cell unless that has this many times its rent. Guessed.
const ANCHOR_PREFERENCE: f32 = 2.0;
/// An item that saves a third of a visit on each read is one of the last of its set. Guessed.
const STRAGGLER_GAIN_VISITS: f32 = 1.0 / 3.0;
/// A move in the place of twins counts as saving this many times its price. Guessed: other moves come first.
const WISHED_GAIN_PRICES: f32 = 1.9;
/// It is made only if the item has stayed for so long, or the holders of two bundles would pull it back and forth. Guessed.
const CLAIM_SECONDS_MIN: u32 = 3600;

/// An item that would move now, given a permit.
struct Candidate {
    hash: KeyHash,
    /// Its place in the table.
    index: usize,
    target: CellId,
    bid: Gain,
    visits_per_second: f32,
    history: MoveHistory,
}

/// Whether an item that has just been read should be looked at when permits are next asked for.
#[inline]
pub(super) fn may_move(entry: &Entry, threshold: &MoveThreshold, forecast: &[Gain]) -> bool {
    entry.counters.iter().any(|counter| {
        let gain = entry.gain_if_worthwhile(counter, threshold, forecast);
        gain.is_some_and(|gain| gain >= threshold.bid_min)
    })
}

impl Ledger {
    /// A holder wishes for a copy of an item at its bundle's twin. If that has no room, the item may move to their cell.
    pub fn wished(&mut self, now: Time, wish: Purchase) {
        if !self.is_adaptive || !self.buyer.wished(wish, &self.prices) {
            return;
        }
        let index = self.table.find(wish.hash);
        let index = index.unwrap_or_else(|| self.table.insert(wish.hash, millis(now)));
        let entry = self.table.at(index);
        if entry.stage != Stage::Leaving {
            let gain = WISHED_GAIN_PRICES * self.threshold.price;
            entry.claim(millis(now), wish.seat.cell(), gain, wish.terms);
            self.table.set_due(index, true);
            self.has_bids = true;
        }
    }

    pub(super) fn demand_gathering(
        &mut self,
        now: Time,
        holdings: &impl Holdings,
        demand: &mut Demand,
    ) {
        let candidates = self.candidates(now, holdings, &mut demand.queues);
        let alike = candidates.chunk_by(|a, b| a.bid == b.bid);
        demand.bids.extend(alike.map(|alike| (alike[0].bid, alike.len() as u32)));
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
        for candidate in candidates.into_iter().take(permits) {
            let Candidate { hash, index, target, .. } = candidate;
            if holdings.item(hash).is_none() {
                self.table.remove(hash);
                continue;
            }
            self.table.set_due(index, false);
            self.table.at(index).stage = Stage::Leaving;
            let plan = plans.entry(target).or_insert_with(|| Plan::new(target, Reason::Gather));
            plan.items.push((hash, candidate.history.pack()));
            plan.gain_visits_per_second += candidate.visits_per_second;
        }
        plans.into_values().collect()
    }

    /// The items that are ready to move, highest bid first. Those that wait for room join `queues`.
    /// An item that stops being due here is considered again at its next read.
    fn candidates(
        &mut self,
        now: Time,
        holdings: &impl Holdings,
        queues: &mut Vec<Queue>,
    ) -> Vec<Candidate> {
        let cells = self.prices.cells.len().max(1);
        let budget_share = self.move_budget.items(cells) as usize / cells;
        let waiting_max = WAITING_MIN.max(budget_share / WAITING_PART_OF_SHARE);
        self.declined.retain(|_, until| *until > now);
        let (mut candidates, mut kept_out) = (Vec::new(), 0);
        for (hash, index) in self.table.due() {
            let Some(entry) = self.still_due(now, hash, index, holdings) else {
                self.table.set_due(index, false);
                continue;
            };
            match self.candidate(now, (hash, index), &entry, queues) {
                Some(candidate) => candidates.push(candidate),
                None if kept_out < WAITING_FOR_ROOM_FACTOR * waiting_max => kept_out += 1,
                None => self.table.set_due(index, false),
            }
        }
        candidates.sort_by_key(|candidate| Reverse(candidate.bid));
        if self.permits_are_short() && candidates.len() > waiting_max {
            candidates.drain(waiting_max..).for_each(|last| self.table.set_due(last.index, false));
        }
        self.has_bids = !candidates.is_empty();
        candidates
    }

    /// The item's entry, if a move would pay now that its tag is known, and it is still read.
    fn still_due(
        &mut self,
        now: Time,
        hash: KeyHash,
        index: usize,
        holdings: &impl Holdings,
    ) -> Option<Entry> {
        let entry = self.table.at(index);
        if entry.past.is_none() {
            let history = MoveHistory::of(holdings.item(hash)?.tag);
            if entry.stage == Stage::Claimed
                && history.has_moved_within(CLAIM_SECONDS_MIN, self.prices.seconds)
            {
                self.table.remove(hash);
                return None;
            }
            entry.past = Some(Past {
                recent_moves: history.recent_moves_at(self.prices.seconds),
                was_unanchored: history.recent_moves > 0 && history.motive == Motive::Unanchored,
            });
        }
        let is_read = entry.rate.liveness(millis(now)) >= LIVENESS_MIN;
        (is_read && may_move(entry, &self.threshold, &self.prices.forecast)).then_some(*entry)
    }

    fn candidate(
        &self,
        now: Time,
        (hash, index): (KeyHash, usize),
        entry: &Entry,
        queues: &mut Vec<Queue>,
    ) -> Option<Candidate> {
        if self.cooldowns.holds(now, hash) || self.conflicts.holds(now, hash) {
            return None;
        }
        let liveness = entry.rate.liveness(millis(now));
        let reads_per_second = entry.rate.reads_per_second(1.0);
        let has_room = |cell: CellId| self.prices_of(cell).room_items > 0;
        let (mut counter, mut gain) = self.best_target(entry, liveness, |_| true)?;
        if self.holdout.holds(hash) && !entry.is_anchored(&counter) {
            return None;
        }
        if !has_room(counter.cell) {
            join_queue(queues, counter.cell, counter.gain_per_read() * reads_per_second);
            // A cell with cold items will soon have room, so a second choice would be wasted.
            if self.prices_of(counter.cell).holds_cold_items {
                return None;
            }
            (counter, gain) = self.best_target(entry, liveness, has_room)?;
        }
        let mut history = self.history_after_move(entry, &counter);
        if let Some(kind) = self.survival.watched_kind(hash, counter.cell) {
            history.motive = Motive::Watched { kind, read_step: forecast::step_of(counter.reads) };
        }
        let bid = Gain::of(gain);
        (!self.declined.contains_key(&counter.cell)).then_some(Candidate {
            hash,
            index,
            target: counter.cell,
            bid: bid.clamp(Gain(1), Gain(GAIN_OF_EVICTION.0 - 1)),
            visits_per_second: counter.gain_per_read() * reads_per_second,
            history,
        })
    }

    /// Of the counters whose cells are `usable`, the one to move to, and its expected gain.
    fn best_target(
        &self,
        entry: &Entry,
        liveness: f32,
        usable: impl Fn(CellId) -> bool,
    ) -> Option<(RentCounter, f32)> {
        let worthwhile = entry.counters.iter().filter_map(|counter| {
            let gain = entry.gain_if_worthwhile(counter, &self.threshold, &self.prices.forecast)?;
            let is_possible = usable(counter.cell) && self.would_admit(entry, counter);
            (is_possible && gain * liveness >= self.threshold.price)
                .then_some((*counter, gain * liveness))
        });
        let weight = |counter: &RentCounter| {
            counter.rent * if entry.is_anchored(counter) { ANCHOR_PREFERENCE } else { 1.0 }
        };
        worthwhile.max_by(|a, b| weight(&a.0).total_cmp(&weight(&b.0)))
    }

    fn history_after_move(&self, entry: &Entry, counter: &RentCounter) -> MoveHistory {
        let is_anchored = entry.is_anchored(counter);
        let straggling = (counter.gain_per_read() / STRAGGLER_GAIN_VISITS).min(1.0);
        MoveHistory {
            moved_at_seconds: self.prices.seconds,
            recent_moves: entry.recent_moves() + 1,
            motive: if is_anchored { Motive::Anchored } else { Motive::Unanchored },
            reads_per_second: entry.rate.reads_per_second(1.0),
            straggling: if is_anchored { straggling } else { 0.0 },
        }
    }

    /// Whether a counter's cell is open, and has spare load. Moving part of a group saves nothing,
    /// so the cell must be able to serve as many such items as it takes to save a whole visit.
    fn would_admit(&self, entry: &Entry, counter: &RentCounter) -> bool {
        let (target, history) =
            (self.prices_of(counter.cell), self.history_after_move(entry, counter));
        let group_load = history.reads_per_second / counter.gain_per_read().min(1.0);
        let load = f32::from(target.load_percent) / 100.0 + group_load / self.load.limit;
        let fits = load <= self.load.levels.part(load::ceiling(history))
            || (target.invites_bursts && history.is_first_move());
        counter.cell != self.me && target.open && fits
    }
}

fn join_queue(queues: &mut Vec<Queue>, target: CellId, visits_per_second: f32) {
    match queues.iter_mut().find(|queue| queue.target == target) {
        Some(queue) => {
            queue.items = queue.items.saturating_add(1);
            queue.visits_per_second = queue.visits_per_second.max(visits_per_second);
        }
        None => queues.push(Queue { target, items: 1, visits_per_second }),
    }
}
