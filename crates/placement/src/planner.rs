//! A router's part: the summary that goes with each request of a query.
//!
//! Its main job is to name the *anchor*. A new set is scattered, and no one cell is better than
//! another until all of its items agree on one. Routers never talk to each other, and each sees a
//! different part of the set each time, so the choice must depend little on which part that is.

use std::cmp::Reverse;
use std::sync::Arc;

use huddle_wire::policy::{Outlook, Summary};
use huddle_wire::{CellId, KeyHash};

/// A summary names at most this many cells, since it is sent to every cell of the query.
const SUMMARY_CELLS_MAX: usize = 16;

/// Sums queries up. Routers that hold the same outlook and hints choose the same anchor.
#[derive(Debug, Default)]
pub struct Planner {
    outlook: Arc<Outlook>,
    cells: usize,
    /// Items of the current query at each cell. All zero between queries.
    counts: Vec<u16>,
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
        let anchor = self.anchor(items);
        for &(cell, _) in &self.touched {
            self.counts[usize::from(cell.0)] = 0;
        }

        let listed = self.touched.len().min(knob!("LISTED", SUMMARY_CELLS_MAX as f32) as usize);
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

    /// The cell with the most items, if that is more than chance. Otherwise the cell of the key
    /// that ranks first, which most readings of a set share. Either must have room for the rest.
    fn anchor(&self, items: &[(KeyHash, CellId)]) -> Option<CellId> {
        let size = items.len();
        let has_room = |cell: CellId| {
            let lacking = size - usize::from(self.counts[usize::from(cell.0)]);
            self.outlook.cells.get(usize::from(cell.0)).is_none_or(|cell| {
                cell.open && (cell.holds_cold_items || usize::from(cell.room_items) >= lacking)
            })
        };
        let heat =
            |cell: CellId| self.outlook.cells.get(usize::from(cell.0)).map_or(0, |cell| cell.heat);
        let chance = size as f32 / self.cells.max(1) as f32;
        let clear = (chance + 3.0 * chance.sqrt() + 2.0).min((chance + size as f32) / 2.0);

        let clear_cells = self.touched.iter().filter(|&&(_, count)| f32::from(count) > clear);
        let eligible = clear_cells.filter(|&&(cell, count)| {
            has_room(cell) && usize::from(count) * 4 > size * usize::from(heat(cell).min(2))
        });
        if let Some(&(cell, _)) = eligible.max_by_key(|&&(cell, count)| (count, cell)) {
            return Some(cell);
        }
        let held: usize = self
            .touched
            .iter()
            .filter(|&&(_, count)| f32::from(count) > clear)
            .map(|&(_, count)| usize::from(count))
            .sum();
        if knob!("REHOME", 1.0) > 0.0 && held * 4 > size * 3 {
            let roomy = (0..=u16::MAX).map(CellId).zip(&self.outlook.cells).filter(|(_, cell)| {
                cell.open && cell.heat == 0 && usize::from(cell.room_items) >= size * 3 / 2
            });
            let salt = self
                .touched
                .iter()
                .filter(|&&(_, count)| f32::from(count) > clear)
                .map(|it| it.0.0)
                .min()
                .unwrap_or(0);
            if let Some((cell, _)) = roomy
                .max_by_key(|(cell, _)| (u32::from(cell.0 ^ salt) + 1).wrapping_mul(0x9E37_79B9))
            {
                return Some(cell);
            }
        }
        // Only the first few keys may stand in for each other. If all could, the last cell with room
        // would be the anchor of every query, and would draw in items that have nothing in common.
        let first = first_ranked(items);
        let candidates = first
            .into_iter()
            .take(knob!("RANKED", 4.0) as usize)
            .flatten()
            .filter(|&cell| has_room(cell));
        candidates.min_by_key(|&cell| heat(cell))
    }
}

/// The cells of the keys that rank first, in order.
fn first_ranked(items: &[(KeyHash, CellId)]) -> [Option<CellId>; 4] {
    let mut first = [(u64::MAX, None); 4];
    for &(hash, cell) in items {
        // The hash's top bits pick the home, so they can't also rank the keys.
        let rank = hash.0.rotate_left(32);
        if rank < first[3].0 {
            first[3] = (rank, Some(cell));
            first.sort_unstable_by_key(|&(rank, _)| rank);
        }
    }
    first.map(|(_, cell)| cell)
}
