//! A router's part: the summary that goes with each request of a query.
//!
//! Its main job is to name the *anchor*. A new set is scattered, and no one cell is better than
//! another until all of its items agree on one. Routers never talk to each other, and each sees a
//! different part of the set each time, so the choice must depend little on which part that is.

use std::cmp::Reverse;
use std::sync::Arc;

use huddle_wire::policy::{CellOutlook, Outlook, Summary};
use huddle_wire::{CellId, KeyHash};

/// A summary names at most this many cells, since it is sent to every cell of the query.
pub(crate) const SUMMARY_CELLS_MAX: usize = 16;
/// Only this many keys may stand in for each other as the anchor. If all could, the last cell with
/// room would be the anchor of every query, and would draw in items that have nothing in common.
const RANKED_KEYS: usize = 4;

/// Sums queries up. Routers that hold the same outlook and hints choose the same anchor.
#[derive(Debug, Default)]
pub struct Planner {
    outlook: Arc<Outlook>,
    cells: usize,
    /// Items of the current query at each cell. All zero between queries.
    counts: Vec<u16>,
    /// The cells of the current query, with those counts.
    touched: Vec<(CellId, u16)>,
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
    /// copies are left out. There is no summary of no items.
    pub fn summarize(&mut self, items: &[(KeyHash, CellId)]) -> Option<Summary> {
        let &(_, first) = items.first()?;
        if items.iter().all(|&(_, cell)| cell == first) {
            let cells = vec![(first, u16::try_from(items.len()).unwrap_or(u16::MAX))];
            return Some(Summary { anchor: Some(first), cells, company_elsewhere: 0 });
        }
        self.count(items);
        let anchor = self
            .fullest_cell(items.len())
            .or_else(|| self.cell_for_split_set(items.len()))
            .or_else(|| self.cell_of_first_key(items));
        for &(cell, _) in &self.touched {
            self.counts[usize::from(cell.0)] = 0;
        }

        let listed = self.touched.len().min(SUMMARY_CELLS_MAX);
        if listed < self.touched.len() {
            self.touched.select_nth_unstable_by_key(listed, |&(_, count)| Reverse(count));
        }
        let (cells, unlisted) = self.touched.split_at(listed);
        let saved = unlisted.iter().map(|&(_, count)| f32::from(count) / (f32::from(count) + 1.0));
        let company = saved.sum::<f32>() / self.cells.saturating_sub(listed).max(1) as f32;
        Some(Summary { anchor, cells: cells.to_vec(), company_elsewhere: (company * 255.0) as u8 })
    }

    fn count(&mut self, items: &[(KeyHash, CellId)]) {
        self.touched.clear();
        for &(_, cell) in items {
            let index = usize::from(cell.0);
            if index >= self.counts.len() {
                self.counts.resize(index + 1, 0);
            }
            if self.counts[index] == 0 {
                self.touched.push((cell, 0));
            }
            self.counts[index] = self.counts[index].saturating_add(1);
        }
        for (cell, count) in &mut self.touched {
            *count = self.counts[usize::from(cell.0)];
        }
    }

    /// The cells that hold more of the query than chance would give them.
    fn clear_cells(&self, size: usize) -> impl Iterator<Item = (CellId, usize)> {
        let chance = size as f32 / self.cells.max(1) as f32;
        let majority = size as f32 * if self.cells > 2 { 0.5 } else { 0.75 };
        let clear = majority.min(chance + 3.0 * chance.sqrt() + 2.0);
        let cells = self.touched.iter().filter(move |&&(_, count)| f32::from(count) > clear);
        cells.map(|&(cell, count)| (cell, usize::from(count)))
    }

    /// A busy cell must hold a quarter of the query already, and a very busy one half.
    fn fullest_cell(&self, size: usize) -> Option<CellId> {
        let suitable = self.clear_cells(size).filter(|&(cell, count)| {
            let outlook = self.outlook_of(cell);
            outlook.has_room_for(size - count)
                && count * 4 > size * usize::from(outlook.heat.min(2))
        });
        suitable.max_by_key(|&(cell, count)| (count, cell)).map(|(cell, _)| cell)
    }

    /// A set that lies in a few full cells can only be whole somewhere else.
    fn cell_for_split_set(&self, size: usize) -> Option<CellId> {
        let gathered: usize = self.clear_cells(size).map(|(_, count)| count).sum();
        let (lowest, _) = self.clear_cells(size).min().filter(|_| gathered * 4 > size * 3)?;
        let roomy = (0..=u16::MAX).zip(&self.outlook.cells).filter(|(_, cell)| {
            cell.open && cell.heat == 0 && usize::from(cell.room_items) >= size * 3 / 2
        });
        // Each set ranks the cells differently, and every reading of one set ranks them alike.
        let rank = |id: u16| KeyHash::of([id.to_le_bytes(), lowest.0.to_le_bytes()].as_flattened());
        roomy.map(|(id, _)| id).max_by_key(|&id| rank(id)).map(CellId)
    }

    /// Most readings of a set hold the same first key, in an order that all routers share.
    fn cell_of_first_key(&self, items: &[(KeyHash, CellId)]) -> Option<CellId> {
        let mut first = [(u64::MAX, None); RANKED_KEYS];
        for &(hash, cell) in items {
            // The hash's top bits pick the home, so they can't also rank the keys.
            let rank = hash.0.rotate_left(32);
            if rank < first[RANKED_KEYS - 1].0 {
                first[RANKED_KEYS - 1] = (rank, Some(cell));
                first.sort_unstable_by_key(|&(rank, _)| rank);
            }
        }
        let lacking = |cell: CellId| items.len() - usize::from(self.counts[usize::from(cell.0)]);
        let cells = first.into_iter().filter_map(|(_, cell)| cell);
        let roomy = cells.filter(|&cell| self.outlook_of(cell).has_room_for(lacking(cell)));
        // A cell that must evict first takes the set in slowly, and at two moves for each item.
        roomy.min_by_key(|&cell| {
            let outlook = self.outlook_of(cell);
            (outlook.heat, usize::from(outlook.room_items) < lacking(cell) * 3 / 2)
        })
    }

    /// Until it hears otherwise, a router takes a cell to be quiet and to have room.
    fn outlook_of(&self, cell: CellId) -> CellOutlook {
        let unheard_of = CellOutlook { open: true, room_items: u16::MAX, ..CellOutlook::default() };
        self.outlook.cells.get(usize::from(cell.0)).copied().unwrap_or(unheard_of)
    }
}
