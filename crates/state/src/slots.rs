//! The slots that a cell is home to, and where those that it gave away went.
//!
//! Only log entries change it. For this cell's own slots it is the authority, and the cluster map
//! may lag behind it.

use huddle_store::Table;
use huddle_wire::keyspace::Cursor;
use huddle_wire::{CellId, Slot, SlotRange};
use serde::{Deserialize, Serialize};

use super::layout::{self, ItemKey, Section};
use super::sides::{Side, cursor_after};

/// A cell's role for a slot.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SlotRole {
    /// It is the home. The slot has been handed over this many times.
    Home { handover_count: u32 },
    /// It was the home, and handed the slot to this cell.
    GoneTo(CellId),
}

/// Sorted runs of slots that don't overlap.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Slots {
    runs: Vec<(SlotRange, SlotRole)>,
    /// They are stored apart.
    #[serde(skip)]
    pub(super) sides: Vec<Side>,
}

impl Slots {
    pub(super) fn load(table: &dyn Table) -> Self {
        let sides = layout::load(table, Section::Sides, ()).unwrap_or_default();
        Self { sides, ..layout::load(table, Section::Slots, ()).unwrap_or_default() }
    }

    /// Whether this cell is the one to say that the key is absent.
    pub fn is_home_of(&self, key: ItemKey<'_>) -> bool {
        self.is_home(key.hash.slot()) || self.sides.iter().any(|side| side.has(key))
    }

    pub(super) fn is_arriving(&self, key: ItemKey<'_>) -> bool {
        self.sides.iter().any(|side| side.is_arriving && side.has(key))
    }

    /// Where the cursors end, from `from` on, of whose keys this cell is the home.
    pub fn end_of_home(&self, from: Cursor) -> Option<Cursor> {
        let slot = from.first_hash()?.slot();
        let run = self.held().map(|(run, _)| run).find(|run| run.contains(slot));
        run.map(cursor_after).or_else(|| self.sides.iter().find_map(|side| side.end_after(from)))
    }

    pub fn role(&self, slot: Slot) -> Option<SlotRole> {
        let position = self.runs.partition_point(|(run, _)| run.last < slot);
        self.runs.get(position).filter(|(run, _)| run.contains(slot)).map(|&(_, role)| role)
    }

    pub fn is_home(&self, slot: Slot) -> bool {
        matches!(self.role(slot), Some(SlotRole::Home { .. }))
    }

    /// The runs that this cell is home to, with how often each has changed hands.
    pub fn held(&self) -> impl Iterator<Item = (SlotRange, u32)> {
        self.runs.iter().filter_map(|&(run, role)| match role {
            SlotRole::Home { handover_count } => Some((run, handover_count)),
            SlotRole::GoneTo(_) => None,
        })
    }

    /// How often `slots` have changed hands, if they lie within one run that this cell is home to.
    pub fn handover_count(&self, slots: SlotRange) -> Option<u32> {
        let within = |run: SlotRange| run.contains(slots.first) && run.contains(slots.last);
        self.held().find(|&(run, _)| within(run)).map(|(_, handover_count)| handover_count)
    }

    pub(super) fn set(&mut self, slots: SlotRange, role: SlotRole) {
        let mut runs = vec![(slots, role)];
        for &(run, old) in &self.runs {
            if run.first < slots.first {
                runs.push((SlotRange { last: run.last.min(Slot(slots.first.0 - 1)), ..run }, old));
            }
            if run.last > slots.last {
                runs.push((SlotRange { first: run.first.max(Slot(slots.last.0 + 1)), ..run }, old));
            }
        }
        runs.sort_unstable_by_key(|&(run, _)| run);
        runs.dedup_by(|(next, next_role), (run, role)| {
            let joins = role == next_role && run.last.0 + 1 == next.first.0;
            if joins {
                run.last = next.last;
            }
            joins
        });
        self.runs = runs;
    }
}
