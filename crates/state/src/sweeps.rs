//! Clears up, a part at a time, after a directory that this cell has stopped keeping all at once.
//!
//! That happens when a recovery takes slots from it, or cuts a handover or a rebuild short. A
//! *sweep* then drops its pointers there, and lists its items as displaced. Meanwhile a pointer
//! costs a reader a detour at worst, since only a home says "absent". All sweeps end before the cell
//! announces its items.

use huddle_wire::SlotRange;

use super::layout::{self, ItemKey, Section};
use super::parts::Border;
use super::{Applier, PART_KEYS_MAX, State};

impl State {
    /// Whether a sweep is under way.
    pub fn is_sweeping(&self) -> bool {
        !self.sweeps.is_empty()
    }

    /// Whether a directory has parts left to release.
    pub fn has_unreleased_parts(&self) -> bool {
        !self.leaving.is_empty()
    }
}

impl Applier<'_> {
    pub(super) fn sweep_slots(&mut self, slots: SlotRange) {
        self.sweep_beyond(Border::before(slots));
    }

    /// Sweeps one part now, and keeps the border if there may be more.
    pub(super) fn sweep_beyond(&mut self, border: Border) {
        let part = self.part_beyond(&border, PART_KEYS_MAX);
        for key in part.iter().map(|(key, _)| ItemKey::new(key)) {
            if !self.state.keeps_directory(key) {
                self.stop_being_home(key);
            }
        }
        self.state.sweeps.extend(border.after(&part).filter(|_| part.len() == PART_KEYS_MAX));
        match self.state.is_sweeping() {
            true => layout::save(self.table, Section::Sweeps, (), &self.state.sweeps),
            false => layout::remove(self.table, Section::Sweeps, ()),
        }
    }

    /// Goes on with a sweep, or else releases a part that no target has asked for.
    pub(super) fn sweep(&mut self) {
        if let Some(border) = self.state.sweeps.pop() {
            self.sweep_beyond(border);
        } else if let Some((&id, border)) = self.state.leaving.first_key_value() {
            self.release_part(id, border.parts, false, PART_KEYS_MAX);
        }
    }
}
