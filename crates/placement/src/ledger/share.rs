//! Keeps a cell from gathering much more than its share of all the items.
//!
//! A connection that many users share sends their pages as one query. Every page is then read with
//! every other, so all of them look like one set, and would end on one cell. No rule can tell that
//! from a real set which is read in small parts, except by its size. So gathering stops at a bound,
//! beyond which the cell counts as full (`room`).
//!
//! Invariant: the bound always leaves room for one ordinary set, and for what one query reads, however
//! few items the cluster holds. Writes, orders and relief from load are not bounded.

use huddle_base::{DecayingAverage, Time, decay};

/// Some admitted items never arrive, so their count fades over this long. Guessed: longer than a move.
const ARRIVAL_SECONDS: f32 = 2.0;
/// A cell may gather this part of its share on top of the share. Derived: with the moves that are under
/// way when it is reached, the cell stays under twice its share.
const EXTRA_PART_OF_SHARE: f32 = 0.75;
/// It may always gather this many. Derived: the largest query of the main job.
const EXTRA_ITEMS_MIN: f32 = 200.0;
/// The largest part of all items that is one cell's share. Derived: with one cell nothing arrives.
const PART_OF_ALL_MAX: f32 = 0.5;
/// A query reads at least about half of an ordinary set. Guessed.
const SET_ITEMS_PER_VISIT_ITEM: f32 = 2.0;
/// The size of queries is averaged over about this many. Guessed.
const WINDOW_QUERIES: f32 = 64.0;

#[derive(Debug, Default)]
pub(super) struct Share {
    /// What the cell would own with hashing. None until the coordinator has said.
    pub items: Option<u64>,
    /// As much of it as the last count believed.
    believed_items: f32,
    /// Items that have arrived since the last count, and before it; those fade.
    new_arrivals: f32,
    earlier_arrivals: f32,
    /// The size of the query in which the average item is read.
    query_items: DecayingAverage,
    /// As of the last count, less the items that have arrived since.
    room_items: Option<i64>,
    /// Items that were admitted and have yet to arrive.
    arriving_items: f32,
    /// Items that were admitted since the last count. They haven't had the time to fade.
    fresh_items: f32,
    counted_at: Time,
}

impl Share {
    #[inline]
    pub fn queried(&mut self, items: u16) {
        let items = f32::from(items);
        let weight = items / (WINDOW_QUERIES * self.query_items.get().max(1.0));
        self.query_items.add_weighted(items, weight);
    }

    /// Works the room out again, from the items that the cell owns and the usual size of a visit.
    pub fn count(&mut self, now: Time, owned_items: u64, visit_items: f32) {
        let seconds = (now - std::mem::replace(&mut self.counted_at, now)).as_secs_f32();
        let fresh_items = std::mem::take(&mut self.fresh_items).min(self.arriving_items);
        let faded_items = (self.arriving_items - fresh_items) * decay(seconds, ARRIVAL_SECONDS);
        self.arriving_items = fresh_items + faded_items;
        self.earlier_arrivals *= decay(seconds, ARRIVAL_SECONDS);
        self.earlier_arrivals += std::mem::take(&mut self.new_arrivals);
        let Some(items) = self.items.map(|items| items as f32) else { return };
        // Until its source reports, an item that has arrived is counted twice, which raises the share.
        // Believing that would let gathering make its own room.
        let sure_items = items - self.earlier_arrivals * PART_OF_ALL_MAX;
        let share_items = self.believed_items.max(sure_items).min(items);
        self.believed_items = share_items;
        let set_items = self.query_items.get().max(SET_ITEMS_PER_VISIT_ITEM * visit_items);
        let extra_items = (EXTRA_PART_OF_SHARE * share_items).max(EXTRA_ITEMS_MIN).max(set_items);
        self.room_items = Some((share_items + extra_items - owned_items as f32) as i64);
    }

    /// How many more items the cell may gather; less than zero if it has too many.
    pub fn room_items(&self) -> i64 {
        self.room_items.unwrap_or(i64::MAX).saturating_sub(self.arriving_items as i64)
    }

    /// So many items were admitted.
    pub fn admit(&mut self, items: usize) {
        self.arriving_items += items as f32;
        self.fresh_items += items as f32;
    }

    /// One of them was adopted.
    pub fn arrived(&mut self) {
        self.new_arrivals += 1.0;
        self.arriving_items = (self.arriving_items - 1.0).max(0.0);
        self.room_items = self.room_items.map(|items| items - 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_that_were_just_admitted_count_in_full_and_fade_later() {
        let mut share = Share { items: Some(400), ..Share::default() };
        share.admit(200);
        let rooms = [1, 100].map(|seconds| {
            share.count(Time::ZERO + std::time::Duration::from_secs(seconds), 500, 1.0);
            share.room_items()
        });
        assert_eq!(rooms, [0, 200]);
    }

    #[test]
    fn a_rise_of_the_share_that_arrivals_explain_gives_no_room_until_they_fade() {
        let mut share = Share { items: Some(400), ..Share::default() };
        share.count(Time::ZERO, 400, 1.0);
        (0..300).for_each(|_| share.arrived());
        share.items = Some(480);
        let rooms = [1, 100].map(|seconds| {
            share.count(Time::ZERO + std::time::Duration::from_secs(seconds), 700, 1.0);
            share.room_items()
        });
        assert_eq!(rooms, [0, 140]);
    }
}
