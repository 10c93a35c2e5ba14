//! The directory of a crowded slot, which is given up, sent and installed in *parts*.
//!
//! Between the source's Release and the target's Settle, each cell has a *border* that passes the slot's keys.
//! The source still *keeps the directory* of the keys beyond its border, and the target already keeps
//! that of the keys before its own: each treats their records as a home does, and answers for them (`sides`).
//!
//! Invariants: a move's parts are numbered from zero without a gap, and end with the move; the
//! target's border never passes the source's; a cell that announces its items has no border.

use bytes::Bytes;
use huddle_base::probe;
use huddle_store::Table;
use huddle_wire::moves::{Decision, Handover, Pointer};
use huddle_wire::{MoveId, SlotRange};
use serde::{Deserialize, Serialize};

use super::layout::{self, ItemKey, Section, charge_bytes};
use super::target::Staged;
use super::{Applied, Applier, Outgoing, State};

/// Derived: a part is at most about 1 MiB, as a write is.
pub const PART_KEYS_MAX: usize = 2048;
/// What a handover releases at once. Measured: see journal/cold-cells.md. Logs depend on both.
pub const SHORT_PART_KEYS_MAX: usize = 768;

type Part = Vec<(Bytes, Pointer)>;

/// How far one cell has got with a directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Border {
    pub slots: SlotRange,
    pub parts: u32,
    /// The last key of the last part.
    pub last: Option<Bytes>,
}

impl Border {
    pub fn before(slots: SlotRange) -> Self {
        Self { slots, parts: 0, last: None }
    }

    /// None for a key of another slot.
    pub fn has_passed(&self, key: ItemKey<'_>) -> Option<bool> {
        let is_passed = || self.last.as_deref().is_some_and(|last| !key.follows(last));
        self.slots.contains(key.hash.slot()).then(is_passed)
    }

    pub fn after(&self, part: &Part) -> Option<Self> {
        let (last, _) = part.last()?;
        Some(Self { parts: self.parts + 1, last: Some(Bytes::copy_from_slice(last)), ..*self })
    }
}

impl State {
    /// Whether this cell must have a record of the key, if that exists anywhere.
    pub(super) fn keeps_directory(&self, key: ItemKey<'_>) -> bool {
        self.slots.is_home(key.hash.slot())
            || self.is_leaving(key)
            || self.arriving.values().any(|border| border.has_passed(key) == Some(true))
            || self.rebuilding.iter().any(|border| border.has_passed(key) == Some(true))
    }

    /// Whether it keeps the key's directory only until a later part is released.
    pub(super) fn is_leaving(&self, key: ItemKey<'_>) -> bool {
        self.leaving.values().any(|border| border.has_passed(key) == Some(false))
    }

    /// A part of the directory that the move `id` has released from this cell.
    pub fn released_part(table: &dyn Table, id: MoveId, part: u32) -> Option<Part> {
        layout::load(table, Section::OutgoingParts, (id, part))
    }

    /// The part that the move `id` is to release next, unless it has released all.
    pub fn next_part(&self, id: MoveId) -> Option<u32> {
        self.leaving.get(&id).map(|border| border.parts)
    }

    /// How many parts this cell has installed for its move with this number.
    pub fn parts_kept(&self, number: u64) -> u32 {
        self.arriving.get(&number).map_or(0, |border| border.parts)
    }
}

impl Applier<'_> {
    pub(super) fn begin_parts(&mut self, id: MoveId, slots: SlotRange) {
        probe::hit("cell: a directory was released in parts");
        self.set_leaving(id, Border::before(slots));
    }

    fn set_leaving(&mut self, id: MoveId, border: Border) {
        layout::save(self.table, Section::Leaving, id, &border);
        self.state.leaving.insert(id, border);
    }

    pub(super) fn release_part(
        &mut self,
        id: MoveId,
        part: u32,
        takes_side: bool,
        keys_max: usize,
    ) -> Applied {
        let Some(border) = self.state.leaving.get(&id).filter(|it| it.parts == part).cloned()
        else {
            return Applied::Done;
        };
        // Their placeholders belong to the parts.
        if takes_side && !self.pin_locked_keys(|key| border.has_passed(key) == Some(false)) {
            return Applied::Done;
        }
        let pointers = self.part_beyond(&border, keys_max);
        if let Some(border) = border.after(&pointers) {
            layout::save(self.table, Section::OutgoingParts, (id, part), &pointers);
            if takes_side {
                self.take_side(border.clone(), false);
            }
            self.set_leaving(id, border);
            pointers.iter().for_each(|(key, _)| self.stop_being_home(ItemKey::new(key)));
        }
        if pointers.len() < keys_max {
            self.set_side(border.slots, None);
            self.complete_decision(id);
        }
        Applied::PartReleased(id, part)
    }

    pub(super) fn part_beyond(&self, border: &Border, keys_max: usize) -> Part {
        let mut counts = 0..keys_max;
        self.pointers(border.slots, border.last.as_deref(), |_| counts.next().is_some())
    }

    fn complete_decision(&mut self, id: MoveId) {
        let border = self.state.leaving.remove(&id).expect("it had parts to release");
        layout::remove(self.table, Section::Leaving, id);
        let outgoing = self.state.outgoing.get_mut(&id).expect("its Close ends its parts first");
        if let Decision::SlotsInParts { directory, parts } = &mut outgoing.decision {
            // Keys beyond the border may have been dropped since the Release.
            (directory.epoch_floor, *parts) = (self.state.totals.epoch_floor, Some(border.parts));
        }
        layout::save(self.table, Section::Outgoing, id, outgoing);
    }

    /// Drops the parts of a move that has ended. If its target was lost, or has forgotten it, some
    /// may not have been released.
    pub(super) fn end_parts(&mut self, id: MoveId) {
        let Some(Decision::SlotsInParts { parts, .. }) = self.state.decision(id) else { return };
        let border = self.state.leaving.remove(&id);
        let released = parts.or(border.as_ref().map(|it| it.parts)).unwrap_or(0);
        (0..released)
            .for_each(|part| layout::remove(self.table, Section::OutgoingParts, (id, part)));
        if let Some(border) = border {
            layout::remove(self.table, Section::Leaving, id);
            self.give_up_side(border.slots);
            self.sweep_beyond(border);
        }
    }

    /// After a salvage, the target may hold parts that this cell has forgotten, and that end at
    /// other keys than its own do. So the recovery must find the slot a home.
    pub(super) fn cancel_handovers_in_parts(&mut self) {
        for id in Vec::from_iter(self.state.outgoing.keys().copied()) {
            if let Some(Decision::SlotsInParts { .. }) = self.state.decision(id) {
                self.end_parts(id);
                self.end_doubt(id);
                layout::save(self.table, Section::Outgoing, id, &Outgoing::CANCELLED);
                self.state.outgoing.insert(id, Outgoing::CANCELLED);
            }
        }
    }

    /// Without the source's `epoch_floor`, it doesn't become the home of the part's keys.
    pub(super) fn keep_part(
        &mut self,
        number: u64,
        part: u32,
        pointers: &Part,
        epoch_floor: Option<u64>,
    ) -> Applied {
        let is_kept = self.try_keep_part(number, part, pointers).is_some();
        if let Some(epoch_floor) = epoch_floor.filter(|_| is_kept) {
            self.state.totals.epoch_floor = self.state.totals.epoch_floor.max(epoch_floor);
            self.take_side(self.state.arriving[&number].clone(), true);
        }
        Applied::PartKept { number, is_kept }
    }

    fn try_keep_part(&mut self, number: u64, part: u32, pointers: &Part) -> Option<()> {
        let Staged::Slots(Handover { slots, reserve_bytes }) =
            self.state.incoming.get(&number)?.staged
        else {
            return None;
        };
        let old = self.state.arriving.get(&number).cloned().unwrap_or(Border::before(slots));
        let new = old.after(pointers).filter(|_| part == old.parts)?;
        // Nothing checks the reserve at the Release, since that would visit every key.
        let bytes: u64 = pointers.iter().map(|(key, _)| charge_bytes(key, None)).sum();
        if bytes > reserve_bytes && !self.fits(bytes - reserve_bytes, u64::MAX) {
            return None;
        }
        self.unreserve(bytes.min(reserve_bytes));
        let incoming = self.state.incoming.get_mut(&number)?;
        let reserve_bytes = reserve_bytes.saturating_sub(bytes);
        incoming.staged = Staged::Slots(Handover { slots, reserve_bytes });
        layout::save(self.table, Section::Incoming, number, incoming);

        let own =
            self.pointers(slots, old.last.as_deref(), |key| new.has_passed(key) == Some(true));
        layout::save(self.table, Section::Arriving, number, &new);
        self.state.arriving.insert(number, new);
        self.merge(own, pointers);
        Some(())
    }

    pub(super) fn take_border(&mut self, number: u64) -> Option<Border> {
        let border = self.state.arriving.remove(&number)?;
        layout::remove(self.table, Section::Arriving, number);
        Some(border)
    }
}
