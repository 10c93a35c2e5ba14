//! A router's part: the summary that goes with each request of a query.

use std::sync::Arc;

use huddle_wire::policy::{Outlook, Summary};
use huddle_wire::{CellId, KeyHash};

/// Sums queries up. Routers that hold the same outlook and hints choose the same anchor.
#[derive(Debug, Default)]
pub struct Planner {
    outlook: Arc<Outlook>,
    cells: usize,
    /// Items of the current query at each cell. All zero between queries.
    counts: Vec<u16>,
}

impl Planner {
    /// A planner for a cluster of that many live cells.
    pub fn new(cells: usize) -> Self {
        Self { cells, ..Self::default() }
    }

    /// Tells of a change in the number of live cells.
    pub fn set_cells(&mut self, cells: usize) {
        self.cells = cells;
    }

    /// Tells of new prices and loads. About once a second is often enough.
    pub fn set_outlook(&mut self, outlook: Arc<Outlook>) {
        self.outlook = outlook;
    }

    /// Sums up a query, given each item and the cell that it will be asked of. Items served from
    /// copies are left out. There is no summary if the query says nothing about placement.
    pub fn summarize(&mut self, items: &[(KeyHash, CellId)]) -> Option<Summary> {
        if items.len() < 2 {
            return None;
        }
        let mut cells = Vec::new();
        for &(_, cell) in items {
            let index = usize::from(cell.0);
            if index >= self.counts.len() {
                self.counts.resize(index + 1, 0);
            }
            if self.counts[index] == 0 {
                cells.push((cell, 0));
            }
            self.counts[index] = self.counts[index].saturating_add(1);
        }
        for (cell, count) in &mut cells {
            *count = std::mem::take(&mut self.counts[usize::from(cell.0)]);
        }
        let &(fullest, most) = cells.iter().max_by_key(|&&(cell, count)| (count, cell))?;
        let chance = items.len() as f32 / self.cells.max(1) as f32;
        let clear = f32::from(most) > chance + 3.0 * chance.sqrt() + 2.0
            || usize::from(most) * 3 > items.len() * 2;
        let anchor = if clear { fullest } else { self.min_hash_cell(items).unwrap_or(fullest) };
        cells.retain(|&(cell, _)| clear || cell == anchor || self.cells <= 8);
        Some(Summary { anchor, cells })
    }

    fn min_hash_cell(&self, items: &[(KeyHash, CellId)]) -> Option<CellId> {
        let usable = |cell: CellId| {
            let outlook = self.outlook.cells.get(usize::from(cell.0));
            outlook.is_none_or(|cell| cell.open && cell.load_percent < 90)
        };
        // The hash's top bits pick the home, so they can't also rank the keys.
        let rank = |hash: KeyHash| hash.0.rotate_left(32);
        let usable_items = items.iter().filter(|&&(_, cell)| usable(cell));
        usable_items.min_by_key(|&&(hash, _)| rank(hash)).map(|&(_, cell)| cell)
    }
}
