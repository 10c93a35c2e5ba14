//! One query as rivals see it: its items, where they are, and how many are at each cell.

use huddle_wire::{CellId, KeyHash};
use huddle_workload::Item;

use crate::policies::Round;

#[derive(Clone, Copy, Debug)]
pub struct Read {
    pub item: Item,
    pub hash: KeyHash,
    pub cell: CellId,
}

impl Read {
    /// Orders keys in a way that has nothing to do with their homes.
    pub fn rank(&self) -> u64 {
        self.hash.0.rotate_left(32)
    }
}

pub struct Shape {
    pub reads: Vec<Read>,
    counts: Vec<u32>,
    /// The cells that hold more of the query than chance would give them, largest first.
    clear: Vec<CellId>,
}

impl Shape {
    pub fn new(cells: usize) -> Self {
        Self { reads: Vec::new(), counts: vec![0; cells], clear: Vec::new() }
    }

    pub fn fill(&mut self, query: &Round) {
        for read in self.reads.drain(..) {
            self.counts[usize::from(read.cell.0)] = 0;
        }
        for (&item, &(hash, cell)) in query.items.iter().zip(&query.asked) {
            self.reads.push(Read { item, hash, cell });
            self.counts[usize::from(cell.0)] += 1;
        }
        let size = self.reads.len() as f32;
        let chance = size / self.counts.len() as f32;
        let least = (chance + 3.0 * chance.sqrt() + 2.0).min((chance + size) / 2.0);
        let count = |cell: &CellId| self.counts[usize::from(cell.0)];
        self.clear.clear();
        let cells = query.visits().map(|(seat, _)| seat.cell());
        self.clear.extend(cells.filter(|cell| count(cell) as f32 > least));
        self.clear.sort_unstable_by_key(|cell| std::cmp::Reverse((count(cell), *cell)));
    }

    pub fn count(&self, cell: CellId) -> u32 {
        self.counts[usize::from(cell.0)]
    }

    pub fn clear_cells(&self) -> &[CellId] {
        &self.clear
    }

    /// The visits that a read would have saved, had its item been at `target`.
    pub fn gain(&self, read: &Read, target: CellId) -> f32 {
        1.0 / self.count(read.cell) as f32 - 1.0 / (self.count(target) + 1) as f32
    }
}
