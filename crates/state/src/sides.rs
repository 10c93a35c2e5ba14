//! While a crowded slot changes hands (`parts`), each of the two cells is the home of the keys on its *side* of its
//! border. Only those of the part that is on its way have none.
//!
//! Invariants: no two sides have a key in common; a key that is locked gets a record before its cell stops being its
//! home; a cell has no side during a recovery.

use huddle_wire::keyspace::Cursor;
use huddle_wire::{KeyHash, SlotRange};
use serde::{Deserialize, Serialize};

use super::Applier;
use super::layout::{self, ItemKey, Section};
use super::parts::Border;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Side {
    pub(super) border: Border,
    /// Whether it has the keys that the border has passed, as a target's has.
    pub(super) is_arriving: bool,
}

impl Side {
    pub fn has(&self, key: ItemKey<'_>) -> bool {
        self.border.has_passed(key) == Some(self.is_arriving)
    }

    /// If it has all the keys of the cursor `from`, the first later one of which it doesn't.
    pub fn end_after(&self, from: Cursor) -> Option<Cursor> {
        let Border { slots, last, .. } = &self.border;
        let border = last.as_deref().map(|key| Cursor::of(KeyHash::of(key)));
        from.first_hash().filter(|hash| slots.contains(hash.slot()))?;
        match self.is_arriving {
            true => border.filter(|&it| from < it),
            false => (border < Some(from)).then(|| cursor_after(*slots)),
        }
    }
}

pub(super) fn cursor_after(slots: SlotRange) -> Cursor {
    Cursor(Cursor::of(KeyHash(u64::from(slots.last.0) << 48 | u64::MAX >> 16)).0 + 1)
}

impl Applier<'_> {
    pub(super) fn take_side(&mut self, border: Border, is_arriving: bool) {
        let state = &self.state;
        if !state.totals.recovery.is_under_way() && !state.reconciling.is_under_way() {
            self.set_side(border.slots, Some(Side { border, is_arriving }));
        }
    }

    /// Their handovers may never end.
    pub(super) fn give_up_sides(&mut self) {
        for Side { border, .. } in self.state.slots.sides.clone() {
            self.give_up_side(border.slots);
        }
    }

    pub(super) fn give_up_side(&mut self, slots: SlotRange) {
        if self.state.slots.sides.iter().any(|it| it.border.slots == slots) {
            self.pin_locked_keys(|key| slots.contains(key.hash.slot()));
            self.set_side(slots, None);
        }
    }

    pub(super) fn set_side(&mut self, slots: SlotRange, side: Option<Side>) {
        let sides = &mut self.state.slots.sides;
        if sides.extract_if(.., |it| it.border.slots == slots).count() > 0 || side.is_some() {
            sides.extend(side);
            layout::save(self.table, Section::Sides, (), sides);
            self.state.changes.note_all(self.index);
        }
    }
}
