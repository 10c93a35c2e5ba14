//! Where slots should be, and where they are.
//!
//! The coordinator never moves a slot. It keeps a *goal*, tells each cell which of its slots the
//! goal puts elsewhere, and copies into the map what the cells then report. The goal may change at
//! any time: a slot on its way to an old goal merely changes hands twice.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use huddle_wire::{CellId, Homes, Slot, SlotRange};
use serde::{Deserialize, Serialize};

const SLOT_COUNT: usize = 1 << 16;

/// Shares the slots evenly among `members`, changing the home of as few as possible.
pub(crate) fn share_out(goal: &Homes, members: &[CellId]) -> Homes {
    assert!(!members.is_empty(), "slots need a home");
    let mut homes: Vec<_> = (0..=u16::MAX).map(|slot| goal.of(Slot(slot))).collect();
    let mut room = shares(&homes, members);
    let mut surplus = Vec::new();
    for (slot, home) in homes.iter().enumerate() {
        match room.get_mut(home) {
            Some(room) if *room > 0 => *room -= 1,
            _ => surplus.push(slot),
        }
    }
    let takers = room.into_iter().flat_map(|(cell, room)| std::iter::repeat_n(cell, room));
    for (slot, taker) in surplus.into_iter().zip(takers) {
        homes[slot] = taker;
    }
    Homes::from_slots(homes)
}

/// The odd slots stay with the cells that have the most already.
fn shares(homes: &[CellId], members: &[CellId]) -> BTreeMap<CellId, usize> {
    let mut held = BTreeMap::<CellId, usize>::new();
    for run in homes.chunk_by(|one, next| one == next) {
        *held.entry(run[0]).or_default() += run.len();
    }
    let mut members = members.to_vec();
    members.sort_by_key(|cell| Reverse(held.get(cell)));
    let (share, odd) = (SLOT_COUNT / members.len(), SLOT_COUNT % members.len());
    let ranked = members.into_iter().enumerate();
    ranked.map(|(rank, cell)| (cell, share + usize::from(rank < odd))).collect()
}

/// The longest run of slots that `cell` holds and the goal puts elsewhere. A slot that is too
/// crowded to be handed over thus comes last, and doesn't hold up the rest.
pub(crate) fn next_handover(
    goal: &Homes,
    cell: CellId,
    held: &[(SlotRange, u32)],
) -> Option<(SlotRange, CellId)> {
    let runs = held.iter().flat_map(|&(slots, _)| goal.runs_within(slots));
    runs.filter(|&(_, home)| home != cell).max_by_key(|(slots, _)| slots.last.0 - slots.first.0)
}

/// How often each slot had changed hands when the map last followed it. Reports may arrive in any
/// order: the claim with the highest count is the latest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hands {
    /// The first slot of each run, and its count. Slots before the first run never changed hands.
    starts: BTreeMap<Slot, u32>,
}

impl Hands {
    fn of(&self, slot: Slot) -> u32 {
        self.starts.range(..=slot).next_back().map_or(0, |(_, &count)| count)
    }

    /// The parts of `slots` for which a claim of `count` hands is news.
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

    fn homes_of(homes: &Homes) -> impl Iterator<Item = CellId> {
        (0..=u16::MAX).map(|slot| homes.of(Slot(slot)))
    }

    #[test]
    fn only_the_slots_of_a_cell_that_comes_or_goes_change_hands() {
        let before = Homes::even(7);
        let members: Vec<_> = (0..8).map(CellId).collect();
        let grown = share_out(&before, &members);
        assert!(homes_of(&before).zip(homes_of(&grown)).all(|(a, b)| a == b || b == CellId(7)));
        for cell in &members {
            assert_eq!(homes_of(&grown).filter(|home| home == cell).count(), 8192);
        }

        let shrunk = share_out(&grown, &members[1..]);
        assert!(homes_of(&grown).zip(homes_of(&shrunk)).all(|(a, b)| a == b || a == CellId(0)));
        assert!(homes_of(&shrunk).all(|home| home != CellId(0)));
    }

    #[test]
    fn a_claim_is_news_only_where_its_count_is_higher() {
        let mut hands = Hands::default();
        hands.set(range(10, 19), 2);
        hands.set(range(15, u16::MAX), 1);
        assert_eq!(hands.below(range(0, 30), 1), [range(0, 9)]);
        assert_eq!(hands.below(range(12, u16::MAX), 2), [range(15, u16::MAX)]);
        assert_eq!(hands.below(range(30, 0), 9), []);
    }
}
