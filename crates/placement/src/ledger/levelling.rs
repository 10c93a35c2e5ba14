//! Evens out the load of busy cells before any of them reaches its limit.
//!
//! Sets gather at random cells, so the busiest cell carries half as much again as the mean, and it
//! sets the cluster's peak. A cell that has been clearly above the mean for some seconds therefore
//! sends one set at a time to a quieter cell.
//!
//! Invariants: it never splits a set, so it costs moves but no fan-out. The set's new cell ends less
//! busy than its old one was, so sets don't go back and forth. It takes no permits that are short.

use huddle_base::Time;
use huddle_wire::{CellId, ReadLimit};

use super::Ledger;
use super::group::Group;

/// A cell is uneven above this many times the mean load, and this part of its limit.
/// Measured: `journal/busy-cells.md`.
const UNEVEN_TIMES_MEAN: f32 = 1.12;
const UNEVEN_PART_OF_LIMIT: f32 = 0.5;
/// A set that carries less than this part of the cell's load isn't worth its moves. Guessed.
const SET_PART_MIN: f32 = 0.02;

impl Ledger {
    /// Whether this cell should give up a set, although it is below its limit.
    pub(super) fn is_uneven(&self) -> bool {
        let level = (UNEVEN_TIMES_MEAN * self.load.levels.mean()).max(UNEVEN_PART_OF_LIMIT);
        self.read_limit == ReadLimit::Auto
            && !self.permits_are_short()
            && self.load.lasting() > level * self.load.limit
    }

    /// Sends the group to a quieter cell, if it is a whole set and that makes the load more even.
    pub(super) fn level(&mut self, now: Time, group: &Group) {
        let items = group.items(self.load.measured());
        let set_load: f32 = items.iter().map(|&(_, load)| load).sum();
        if set_load < SET_PART_MIN * self.load.measured()
            || !group.is_self_contained(self.me)
            || items.iter().any(|&(hash, _)| self.cooldowns.holds(now, hash))
        {
            return;
        }
        if let Some(target) = self.quieter_cell(set_load, items.len()) {
            items.into_iter().for_each(|(hash, load)| self.evictions.choose(hash, target, load));
        }
    }

    /// A cell that would, with the set, be less busy than this one by at least half of the set.
    fn quieter_cell(&mut self, set_load: f32, items: usize) -> Option<CellId> {
        let part_max = (self.load.lasting() - set_load / 2.0) / self.load.limit;
        let cells = (0..=u16::MAX).map(CellId).zip(&self.prices.cells);
        let roomy = cells.filter(|&(id, cell)| id != self.me && cell.has_room_for(items));
        // Cells that level at once would all pick the quietest, so each adds its own noise.
        let margins = roomy.map(|(id, cell)| {
            let part = f32::from(cell.load_percent) / 100.0 + set_load / cell.load_limit;
            (id, (part_max - part) * self.rng.draw())
        });
        let (target, _) = margins.filter(|it| it.1 > 0.0).max_by(|a, b| a.1.total_cmp(&b.1))?;
        Some(target)
    }
}
