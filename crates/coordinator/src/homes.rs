//! Where slots should be, and where they are.
//!
//! The coordinator never moves a slot. It keeps a *goal*, tells each cell which of its slots the
//! goal puts elsewhere, and copies into the map what the cells then report. The goal may change at
//! any time: a slot on its way to an old goal merely changes hands twice.

use std::collections::{BTreeMap, BinaryHeap};

use huddle_wire::{CellId, Homes, Slot, SlotRange};
use serde::{Deserialize, Serialize};

pub(crate) const SLOT_COUNT: usize = 1 << 16;
pub(crate) const ALL_SLOTS: SlotRange = SlotRange { first: Slot(0), last: Slot(u16::MAX) };

/// The slots that `cell` should take to have an even share among `member_count` cells. They come
/// from the cells that have the most, and no other slot changes hands.
pub(crate) fn fair_share(goal: &Homes, cell: CellId, member_count: usize) -> Vec<SlotRange> {
    let mut counts = BTreeMap::<CellId, usize>::new();
    for (slots, home) in goal.runs() {
        *counts.entry(home).or_default() += slot_count(slots);
    }
    let lacking = (SLOT_COUNT / member_count).saturating_sub(counts.remove(&cell).unwrap_or(0));
    let mut largest: BinaryHeap<_> = counts.into_iter().map(|(it, count)| (count, it)).collect();
    let mut owed = BTreeMap::<CellId, usize>::new();
    for _ in 0..lacking {
        let mut giver = largest.peek_mut().expect("other cells have the slots that it lacks");
        giver.0 -= 1;
        *owed.entry(giver.1).or_default() += 1;
    }
    let mut taken = Vec::new();
    for (slots, home) in Vec::from_iter(goal.runs()).into_iter().rev() {
        if let Some(owed) = owed.get_mut(&home).filter(|owed| **owed > 0) {
            let count = slot_count(slots).min(*owed);
            *owed -= count;
            taken.push(SlotRange { first: Slot(slots.last.0 - (count - 1) as u16), ..slots });
        }
    }
    taken
}

/// Shares the slots of `leaver` among other cells, in proportion to the bytes that each has room
/// for. No other slot changes hands.
pub(crate) fn share_by_room(goal: &Homes, leaver: CellId, rooms: &[(CellId, u64)]) -> Homes {
    assert!(!rooms.is_empty(), "slots need a home");
    let mut homes: Vec<_> = (0..=u16::MAX).map(|slot| goal.of(Slot(slot))).collect();
    let mut given: Vec<_> = homes.iter_mut().filter(|home| **home == leaver).collect();
    // One more byte each, so that cells that all lack room get even shares.
    let weight = |&(_, room): &(CellId, u64)| u128::from(room) + 1;
    let total: u128 = rooms.iter().map(weight).sum();
    let (mut start, mut weight_so_far) = (0, 0);
    for taker in rooms {
        weight_so_far += weight(taker);
        let end = (given.len() as u128 * weight_so_far / total) as usize;
        given[start..end].iter_mut().for_each(|home| **home = taker.0);
        start = end;
    }
    Homes::from_slots(homes)
}

/// A range in a cell's report may end before it begins. It then has no slots.
pub(crate) fn slot_count(slots: SlotRange) -> usize {
    (slots.first.0..=slots.last.0).len()
}

/// The longest run of slots that `cell` holds and the goal puts elsewhere. A slot that is too
/// crowded to be handed over thus comes last, and doesn't hold up the rest. Runs for a cell that is
/// in none of `homes` come first, so that a full cell doesn't keep a new one from getting any.
pub(crate) fn next_handover(
    goal: &Homes,
    homes: &Homes,
    cell: CellId,
    held: &[(SlotRange, u32)],
) -> Option<(SlotRange, CellId)> {
    let runs = held.iter().flat_map(|&(slots, _)| goal.runs_within(slots));
    let has_none = |target| homes.runs().all(|(_, home)| home != target);
    let due = runs.filter(|&(_, target)| target != cell);
    due.max_by_key(|&(slots, target)| (has_none(target), slot_count(slots)))
}

/// How often each slot had been handed to a new home when the map last followed it. Reports may
/// arrive in any order: the claim with the highest count is the latest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HandoverCounts {
    /// The first slot of each run, and its count. Slots before the first run never changed hands.
    starts: BTreeMap<Slot, u32>,
}

impl HandoverCounts {
    pub fn highest(&self) -> u32 {
        self.starts.values().copied().max().unwrap_or(0)
    }

    fn of(&self, slot: Slot) -> u32 {
        self.starts.range(..=slot).next_back().map_or(0, |(_, &count)| count)
    }

    /// The parts of `slots` for which `count` handovers are more than the map has seen.
    pub fn below(&self, slots: SlotRange, count: u32) -> Vec<SlotRange> {
        let mut parts = Vec::new();
        if count == 0 || slots.first > slots.last {
            return parts;
        }
        let mut first = slots.first;
        let inner_starts = self.starts.range(slots.first..=slots.last).map(|(&start, _)| start);
        let inner_lasts =
            inner_starts.filter(|&start| start > slots.first).map(|start| start.0 - 1);
        for last in inner_lasts.chain([slots.last.0]) {
            if self.of(first) < count {
                parts.push(SlotRange { first, last: Slot(last) });
            }
            first = Slot(last.wrapping_add(1));
        }
        parts
    }

    pub fn set(&mut self, slots: SlotRange, count: u32) {
        if let Some(after) = slots.last.0.checked_add(1).map(Slot) {
            self.starts.insert(after, self.of(after));
        }
        self.starts.insert(slots.first, count);
        let mut previous = 0;
        self.starts.retain(|&start, &mut count| {
            let covered = start > slots.first && start <= slots.last;
            !covered && std::mem::replace(&mut previous, count) != count
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn range(first: u16, last: u16) -> SlotRange {
        SlotRange { first: Slot(first), last: Slot(last) }
    }

    #[test]
    fn a_cell_that_is_home_to_nothing_gets_slots_first() {
        let (homes, mut goal) = (Homes::even(2), Homes::even(2));
        goal.assign(range(0, 99), CellId(1));
        goal.assign(range(100, 109), CellId(2));
        let next = next_handover(&goal, &homes, CellId(0), &[(range(0, 999), 0)]);
        assert_eq!(next, Some((range(100, 109), CellId(2))));
    }

    fn homes_of(homes: &Homes) -> impl Iterator<Item = CellId> {
        (0..=u16::MAX).map(|slot| homes.of(Slot(slot)))
    }

    #[test]
    fn only_the_slots_of_a_cell_that_comes_or_goes_change_hands() {
        let before = Homes::even(7);
        let members: Vec<_> = (0..8).map(CellId).collect();
        let mut grown = before.clone();
        fair_share(&before, CellId(7), 8).into_iter().for_each(|it| grown.assign(it, CellId(7)));
        assert!(homes_of(&before).zip(homes_of(&grown)).all(|(a, b)| a == b || b == CellId(7)));
        for cell in &members {
            assert_eq!(homes_of(&grown).filter(|home| home == cell).count(), 8192);
        }

        let rooms: Vec<_> = members[1..].iter().map(|&cell| (cell, 0)).collect();
        let shrunk = share_by_room(&grown, CellId(0), &rooms);
        assert!(homes_of(&grown).zip(homes_of(&shrunk)).all(|(a, b)| a == b || a == CellId(0)));
        assert!(homes_of(&shrunk).all(|home| home != CellId(0)));
    }

    #[test]
    fn a_leavers_slots_are_shared_by_room() {
        let rooms = [(CellId(0), 0), (CellId(2), 1 << 30), (CellId(3), 3 << 30)];
        let shared = share_by_room(&Homes::even(4), CellId(1), &rooms);
        let count = |cell| homes_of(&shared).filter(|&home| home == CellId(cell)).count();
        assert_eq!([0, 1, 2, 3].map(count), [16_384, 0, 16_384 + 4096, 16_384 + 12_288]);
    }

    #[test]
    fn a_claim_is_news_only_where_its_count_is_higher() {
        let mut handover_counts = HandoverCounts::default();
        handover_counts.set(range(10, 19), 2);
        handover_counts.set(range(15, u16::MAX), 1);
        assert_eq!(handover_counts.below(range(0, 30), 1), [range(0, 9)]);
        assert_eq!(handover_counts.below(range(12, u16::MAX), 2), [range(15, u16::MAX)]);
        assert_eq!(handover_counts.below(range(30, 0), 9), []);
    }
}
