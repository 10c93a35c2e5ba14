//! A router's part: the summary that goes with each request of a query.
//!
//! Its main job is to name the *anchor*. A new set is scattered, and no one cell is better than
//! another until all of its items agree on one. Routers never talk to each other, and each sees a
//! different part of the set each time, so the choice must depend little on which part that is.
//!
//! The anchor is the cell that holds clearly more of the query than chance would give it. If there
//! is none, it is the cell of the query's first key in an order that all routers share (MinHash). A
//! cell that can take no more load keeps what it has, and the rest of the set gathers elsewhere.

mod cover;
mod route;
mod targets;
mod zones;

use std::cmp::Reverse;
use std::sync::Arc;

use huddle_wire::policy::{CellPrices, ClusterPrices, SeatId, Summary};
use huddle_wire::{CellId, KeyHash};

pub use self::route::{Route, SignAt};
pub use self::zones::Zones;
use crate::bundles::twins::Thresholds;
use crate::first_keys::rank_of;
use crate::load_levels::LoadLevels;

/// A summary names at most this many cells, since it is sent to every cell of the query. Measured:
/// eight do as well (`journal/rent-or-buy.md`).
pub(crate) const SUMMARY_CELLS_MAX: usize = 16;
/// Only this many keys may stand in for each other as the anchor. If all could, the last cell with
/// room would be the anchor of every query, and would draw in items that have nothing in common.
/// Guessed.
const RANKED_KEYS: usize = 4;
/// A cell with this much of its load limit can take in no more of a set. Derived: ledgers gather up
/// to 88%.
const SATURATED_PART: f32 = 0.85;
/// This few items are stragglers, which even a saturated cell may admit. Guessed.
const STRAGGLERS_MAX: usize = 4;

/// A cell that holds more than this many items of a query holds more than chance would give it:
/// three standard deviations more, plus two, or else a clear majority.
pub(crate) fn chance_limit(query_items: usize, cells: usize) -> f32 {
    let mean = query_items as f32 / cells.max(1) as f32;
    let majority = query_items as f32 * if cells > 2 { 0.5 } else { 0.75 };
    majority.min(mean + 3.0 * mean.sqrt() + 2.0)
}

/// Sums queries up. Routers that hold the same prices and hints choose the same anchor.
#[derive(Debug, Default)]
pub struct Planner {
    prices: Arc<ClusterPrices>,
    levels: LoadLevels,
    cells: usize,
    zones: Zones,
    twins: Thresholds,
    /// Items of the current query at each cell. All zero between queries.
    counts: Vec<u16>,
    /// The cells of the current query, with those counts.
    touched: Vec<(CellId, u16)>,
    /// Kept between queries only for their memory.
    signed_seats: Vec<SeatId>,
    sign_counts: Vec<usize>,
    scratch: cover::Scratch,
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

    /// Tells where the servers and this router are.
    pub fn set_zones(&mut self, zones: Zones) {
        self.zones = zones;
        self.price_twins();
    }

    /// Tells of new prices and loads. About once a second is often enough.
    pub fn set_prices(&mut self, prices: &Arc<ClusterPrices>) {
        // Most calls bring nothing new, and threads would contend for the reference count.
        if !Arc::ptr_eq(&self.prices, prices) {
            self.levels = LoadLevels::of(prices);
            self.prices = Arc::clone(prices);
            self.price_twins();
        }
    }

    /// Sums up a query, given each item and the cell that it will be asked of. Items served from
    /// copies are left out. There is no summary of no items.
    pub fn summarize(&mut self, items: &[(KeyHash, CellId)]) -> Option<Summary> {
        let &(_, first) = items.first()?;
        let sizes = Summary {
            items: u16::try_from(items.len()).unwrap_or(u16::MAX),
            cells_if_hashed: self.cells_if_hashed(items.len()),
            is_skipped: self.is_skipped(items),
            ..Summary::default()
        };
        if items.iter().all(|&(_, cell)| cell == first) {
            let cells = vec![(first, sizes.items)];
            return Some(Summary { anchor: Some(first), cells, cell_count: 1, ..sizes });
        }
        self.count(items);
        let anchor = self.anchor(items);
        self.forget_counts();
        let cell_count = self.touched.len() as u16;
        if sizes.is_skipped {
            let limit = chance_limit(items.len(), self.cells);
            self.touched.retain(|&(_, count)| f32::from(count) > limit);
        }

        let listed = self.touched.len().min(SUMMARY_CELLS_MAX);
        if listed < self.touched.len() {
            self.touched.select_nth_unstable_by_key(listed, |&(_, count)| Reverse(count));
        }
        let (cells, unlisted) = self.touched.split_at(listed);
        let saved = unlisted.iter().map(|&(_, count)| f32::from(count) / (f32::from(count) + 1.0));
        let company = saved.sum::<f32>() / self.cells.saturating_sub(listed).max(1) as f32;
        Some(Summary {
            anchor,
            cells: cells.to_vec(),
            company_elsewhere: (company * 255.0) as u8,
            cell_count,
            ..sizes
        })
    }

    /// Most readings of a set have the same first key, and so are all observed or all skipped.
    fn is_skipped(&self, items: &[(KeyHash, CellId)]) -> bool {
        let sample = self.prices.sample;
        let first_rank = || items.iter().map(|&(hash, _)| rank_of(hash)).min().unwrap_or(0);
        // The low bits of the lowest rank are as random as any key's, and don't pick its home.
        sample.share() < 1.0 && !sample.contains(first_rank() as u16)
    }

    /// The mean number of cells that hold this many items, if each is put in one at random.
    fn cells_if_hashed(&self, items: usize) -> f32 {
        let cells = self.cells.max(1) as f32;
        cells * (1.0 - (1.0 - 1.0 / cells).powi(items.min(1 << 20) as i32))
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

    fn forget_counts(&mut self) {
        for &(cell, _) in &self.touched {
            self.counts[usize::from(cell.0)] = 0;
        }
    }

    fn anchor(&self, items: &[(KeyHash, CellId)]) -> Option<CellId> {
        let size = items.len();
        let saturated = self.clear_cells(size).filter(|&(cell, _)| self.is_saturated(cell));
        let rest = size - saturated.map(|(_, count)| count).sum::<usize>();
        if rest < size && rest > STRAGGLERS_MAX {
            let open = self.clear_cells(size).filter(|&(cell, count)| {
                !self.is_saturated(cell) && self.prices_of(cell).has_room_for(rest - count)
            });
            let unsettled = items.iter().filter(|&&(_, cell)| !self.is_saturated(cell));
            return fullest(open).or_else(|| self.cell_of_first_key(unsettled, rest));
        }
        self.fullest_cell(size).or_else(|| self.cell_of_first_key(items.iter(), size))
    }

    /// The cells that hold more of the query than chance would give them.
    fn clear_cells(&self, size: usize) -> impl Iterator<Item = (CellId, usize)> {
        let limit = chance_limit(size, self.cells);
        let cells = self.touched.iter().filter(move |&&(_, count)| f32::from(count) > limit);
        cells.map(|&(cell, count)| (cell, usize::from(count)))
    }

    /// The cell with room for the query that clearly holds most of it. A congested cell must hold a
    /// quarter of the query, and a very congested one half: a cell of popular items holds a few of
    /// every query, and would otherwise draw in every set.
    fn fullest_cell(&self, size: usize) -> Option<CellId> {
        fullest(self.clear_cells(size).filter(|&(cell, count)| {
            let prices = self.prices_of(cell);
            let quarters_needed = usize::from(prices.congestion.min(2));
            prices.has_room_for(size - count) && count * 4 > size * quarters_needed
        }))
    }

    /// Most readings of a set hold the same first key. `size` of the items are to gather.
    fn cell_of_first_key<'a>(
        &self,
        items: impl Iterator<Item = &'a (KeyHash, CellId)>,
        size: usize,
    ) -> Option<CellId> {
        let mut first = [(u64::MAX, None); RANKED_KEYS];
        for &(hash, cell) in items {
            let rank = rank_of(hash);
            if rank < first[RANKED_KEYS - 1].0 {
                first[RANKED_KEYS - 1] = (rank, Some(cell));
                first.sort_unstable_by_key(|&(rank, _)| rank);
            }
        }
        let lacking = |cell: CellId| size.saturating_sub(self.counts[usize::from(cell.0)].into());
        let cells = first.into_iter().filter_map(|(_, cell)| cell);
        let roomy = cells.filter(|&cell| self.prices_of(cell).has_room_for(lacking(cell)));
        // A cell that must evict first takes the set in slowly, and at two moves for each item.
        roomy.min_by_key(|&cell| {
            let prices = self.prices_of(cell);
            (prices.congestion, !has_ample_room(&prices, lacking(cell)))
        })
    }

    fn is_saturated(&self, cell: CellId) -> bool {
        let prices = self.prices_of(cell);
        f32::from(prices.load_percent) >= (100.0 * self.levels.part(SATURATED_PART)).round()
            && !prices.invites_bursts
    }

    /// Until it hears otherwise, a router takes a cell to be quiet and to have room.
    fn prices_of(&self, cell: CellId) -> CellPrices {
        let unheard_of = CellPrices { open: true, room_items: u16::MAX, ..CellPrices::default() };
        self.prices.cells.get(usize::from(cell.0)).copied().unwrap_or(unheard_of)
    }
}

fn fullest(cells: impl Iterator<Item = (CellId, usize)>) -> Option<CellId> {
    cells.max_by_key(|&(cell, count)| (count, cell)).map(|(cell, _)| cell)
}

/// A query reads only part of its set, so the set needs room for about half as many items again.
fn has_ample_room(cell: &CellPrices, query_items: usize) -> bool {
    usize::from(cell.room_items) >= query_items * 3 / 2
}

fn grown<T: Clone + Default>(list: &mut Vec<T>, index: u16) -> &mut T {
    let index = usize::from(index);
    if index >= list.len() {
        list.resize(index + 1, T::default());
    }
    &mut list[index]
}
