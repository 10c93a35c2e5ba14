//! Partitions a log of queries by local search, in the manner of the Social Hash Partitioner.
//!
//! True fan-out rewards only the last item to leave a cell, so single moves would stall on it. The
//! search instead lowers each item's share of its visits: one over the items read with it there.

use huddle_wire::CellId;
use huddle_workload::Item;

const SWEEPS_MAX: usize = 12;
/// An item that was read less often stays where it is, and can be evicted to make room.
const READS_MIN: usize = 3;
/// An item's cell is chosen from at most this many of its queries.
const SAMPLE_QUERIES: usize = 256;
/// One visit, in the units of [`Search::shares`].
const VISIT: u32 = u16::MAX as u32;

/// The number of cells, and what one may hold and serve.
#[derive(Clone, Copy)]
pub struct Bounds {
    pub cells: usize,
    pub items: usize,
    pub reads: usize,
}

struct Search {
    bounds: Bounds,
    /// By query and then by cell: the items there, and what one more would pay.
    counts: Vec<u16>,
    shares: Vec<u16>,
    items: Vec<usize>,
    reads: Vec<usize>,
}

/// Improves on `cells`, which gives each item's cell.
pub fn partition(queries: &[&[Item]], mut cells: Vec<CellId>, bounds: Bounds) -> Vec<CellId> {
    let mut pins: Vec<(Item, u32)> = (queries.iter().zip(0..))
        .flat_map(|(items, query)| items.iter().map(move |&item| (item, query)))
        .collect();
    pins.sort_unstable();
    let mut search = Search {
        bounds,
        counts: vec![0; queries.len() * bounds.cells],
        shares: vec![u16::MAX; queries.len() * bounds.cells],
        items: vec![0; bounds.cells],
        reads: vec![0; bounds.cells],
    };
    let mut active: Vec<_> = pins.chunk_by(|a, b| a.0 == b.0).collect();
    for pins in &active {
        search.shift(pins, cells[pins[0].0 as usize], 1);
    }
    active.retain(|pins| pins.len() >= READS_MIN);
    for _ in 0..SWEEPS_MAX {
        let mut moved = 0;
        for pins in &active {
            let cell = &mut cells[pins[0].0 as usize];
            let best = search.best_cell(pins, *cell);
            if best != *cell {
                search.shift(pins, std::mem::replace(cell, best), -1);
                search.shift(pins, best, 1);
                moved += 1;
            }
        }
        if moved == 0 {
            break;
        }
    }
    cells
}

impl Search {
    /// Puts the item of these pins into a cell, or takes it out.
    fn shift(&mut self, pins: &[(Item, u32)], cell: CellId, change: i16) {
        let cell = usize::from(cell.0);
        for &(_, query) in pins {
            let index = query as usize * self.bounds.cells + cell;
            self.counts[index] = self.counts[index].saturating_add_signed(change);
            self.shares[index] = (VISIT / (u32::from(self.counts[index]) + 1)) as u16;
        }
        let change = isize::from(change);
        self.reads[cell] = self.reads[cell].saturating_add_signed(change * pins.len() as isize);
        if pins.len() >= READS_MIN {
            self.items[cell] = self.items[cell].saturating_add_signed(change);
        }
    }

    fn best_cell(&self, pins: &[(Item, u32)], current: CellId) -> CellId {
        let Bounds { cells, items, reads } = self.bounds;
        let current = usize::from(current.0);
        let (mut costs, mut staying) = (vec![0u32; cells], 0);
        for &(_, query) in pins.iter().step_by(pins.len().div_ceil(SAMPLE_QUERIES)) {
            let row = query as usize * cells;
            for (cost, &share) in costs.iter_mut().zip(&self.shares[row..row + cells]) {
                *cost += u32::from(share);
            }
            staying += VISIT / u32::from(self.counts[row + current].max(1));
        }
        costs[current] = staying;
        let fits =
            |&cell: &usize| self.items[cell] < items && self.reads[cell] + pins.len() <= reads;
        let better = (0..cells).filter(|&cell| costs[cell] < staying).filter(fits);
        CellId(better.min_by_key(|&cell| costs[cell]).unwrap_or(current) as u16)
    }
}
