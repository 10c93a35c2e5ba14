//! The directory of a crowded slot, which is stored and sent in *parts*.
//!
//! The source's Release stores them, and its Close drops them. The target fetches them in order,
//! and keeps each through its log, within the room that it has reserved. They change no answer until
//! its Settle installs them all. So a handover in parts means just what any other does.
//!
//! Invariant: a move's parts are numbered from zero without a gap, and end with the move.

use bytes::Bytes;
use huddle_store::Table;
use huddle_wire::moves::Pointer;
use huddle_wire::{MoveId, probe};

use super::layout::{self, Section};
use super::target::Staged;
use super::{Applied, Applier, State};

/// Derived: a part is at most about 1 MiB, as a write is.
pub(crate) const PART_KEYS_MAX: usize = 2048;

type Part = Vec<(Bytes, Pointer)>;

impl State {
    /// A part of the directory that the move `id` has released from this cell.
    pub fn released_part(table: &dyn Table, id: MoveId, part: u32) -> Option<Part> {
        layout::load(table, Section::OutgoingParts, (id, part))
    }

    /// How many parts this cell holds for its move with this number.
    pub fn parts_kept(table: &dyn Table, number: u64) -> u32 {
        let is_kept = |part: &u32| layout::has(table, Section::IncomingParts, (number, part));
        (0..).take_while(is_kept).count() as u32
    }
}

impl Applier<'_> {
    /// Returns how many parts it took.
    pub(super) fn release_parts(&mut self, id: MoveId, pointers: &[(Bytes, Pointer)]) -> u32 {
        probe::hit("cell: a directory was released in parts");
        for (part, pointers) in (0_u32..).zip(pointers.chunks(PART_KEYS_MAX)) {
            layout::save(self.table, Section::OutgoingParts, (id, part), &pointers);
        }
        pointers.len().div_ceil(PART_KEYS_MAX) as u32
    }

    pub(super) fn drop_released_parts(&mut self, id: MoveId, parts: u32) {
        (0..parts).for_each(|part| layout::remove(self.table, Section::OutgoingParts, (id, part)));
    }

    pub(super) fn keep_part(&mut self, number: u64, part: u32, pointers: &Part) -> Applied {
        let incoming = self.state.incoming.get(&number);
        if incoming.is_some_and(|incoming| matches!(incoming.staged, Staged::Slots(_)))
            && part == State::parts_kept(self.table, number)
        {
            layout::save(self.table, Section::IncomingParts, (number, part), pointers);
        }
        Applied::PartKept(number)
    }

    /// Removes the parts that were kept for a move, and joins them.
    pub(super) fn take_kept_parts(&mut self, number: u64) -> Part {
        let mut pointers = Vec::new();
        for part in 0..State::parts_kept(self.table, number) {
            let kept: Option<Part> =
                layout::load(self.table, Section::IncomingParts, (number, part));
            pointers.extend(kept.expect("it was counted"));
            layout::remove(self.table, Section::IncomingParts, (number, part));
        }
        pointers
    }
}
