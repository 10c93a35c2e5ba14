//! *Panels*: fixed groups of cells, which let a router use copies without asking their owners.
//!
//! A fence is saved in one cell of every panel, so whoever hears one whole panel meets it. Cells are
//! grouped by their numbers, so all maps agree on the panels that they know. A panel is *retired* for good
//! once one of its cells has been drained or lost.

use crate::{CellId, CellStage, Map};

/// Derived: as many as a router's guard must hear in any case.
pub const PANEL_CELLS: u16 = 4;
/// With fewer, sessions have no panels. Derived: with one, a single cell that is down would leave none to ask.
pub const PANELS_MIN: usize = 2;

/// The cells of a panel.
pub fn panel_cells(panel: u16) -> impl Iterator<Item = CellId> + Clone {
    (0..PANEL_CELLS).map(move |seat| CellId(panel.wrapping_mul(PANEL_CELLS) | seat))
}

impl Map {
    /// Those of the first `count` panels that it doesn't know to be retired.
    pub fn panels_in_service(&self, count: u16) -> impl Iterator<Item = u16> + Clone {
        let is_removed = |cell| self.cell(cell).is_some_and(|it| it.stage == CellStage::Removed);
        (0..count).filter(move |&panel| !panel_cells(panel).any(is_removed))
    }

    /// How many panels a session names that opens now.
    pub fn panels_for_session(&self) -> u16 {
        let started = self.cells.iter().take_while(|it| it.stage != CellStage::New).count();
        let count = started as u16 / PANEL_CELLS;
        if self.ordered.uses_panels && self.panels_in_service(count).count() >= PANELS_MIN {
            count
        } else {
            0
        }
    }
}
