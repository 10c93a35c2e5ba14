//! One query's visit to this cell, and what each of its items would have saved elsewhere.
//!
//! Each of the `m` items read here pays `1/m` of the visit. At a cell where the query reads `n`
//! items, it would pay `1/(n+1)`. At the anchor it would pay nothing, because the other `m - 1` are
//! being sent there too.

use huddle_wire::CellId;
use huddle_wire::policy::{ClusterPrices, Summary};

use crate::forecast::QueryKind;
use crate::planner::chance_limit;

/// Derived: among fewer cells than these, over 2% of runs of two, three and four unrelated queries
/// have one anchor.
const FEW_CELLS: [usize; 3] = [48, 7, 4];

/// What is the same for all items of one visit.
pub(super) struct Visit<'a> {
    pub millis: u32,
    /// What each item pays here, in visits. Zero if moving them could not end this visit.
    pub cost: f32,
    /// The query's anchor, unless that is this cell.
    pub anchor: Option<CellId>,
    pub is_at_anchor: bool,
    pub kind: QueryKind,
    /// See [`extra_streak`].
    pub extra_streak: u8,
    /// Another cell to count rent toward, if an item has a counter to spare.
    pub nominee: Option<CellId>,
    /// A random number below one.
    pub random: f32,
    /// If the query comes more often than this, it is too heavy a load for one cell.
    pub hot_gap_millis: f32,
    /// This cell's price of space.
    pub space_price: f32,
    /// The rent at which an item's counters are halved.
    pub rent_max: f32,
    pub summary: &'a Summary,
    pub prices: &'a ClusterPrices,
}

impl Visit<'_> {
    /// What an item would have saved at `cell`: on this read, and on the price of its space for the
    /// `seconds` since the last.
    #[inline]
    pub fn gain(&self, cell: CellId, seconds: f32) -> f32 {
        let space_price = space_price(self.prices, cell);
        let saved = if self.cost > 0.0 { self.cost - self.cost_at(cell) } else { 0.0 };
        saved + (self.space_price - space_price) * seconds
    }

    /// Whether the query is gathering at `cell`, or has more items there than chance would give.
    pub fn is_gathering_at(&self, cell: CellId) -> bool {
        let Summary { anchor, cells, items, .. } = self.summary;
        let limit = chance_limit((*items).into(), self.prices.cells.len());
        *anchor == Some(cell) || cells.iter().any(|it| it.0 == cell && f32::from(it.1) > limit)
    }

    #[inline]
    fn cost_at(&self, cell: CellId) -> f32 {
        if self.anchor == Some(cell) {
            return 0.0;
        }
        match self.summary.cells.iter().find(|&&(listed, _)| listed == cell) {
            Some(&(_, count)) => 1.0 / (f32::from(count) + 1.0),
            None => 1.0 - f32::from(self.summary.company_elsewhere) / 255.0,
        }
    }
}

#[inline]
pub(super) fn space_price(prices: &ClusterPrices, cell: CellId) -> f32 {
    prices.cells.get(usize::from(cell.0)).map_or(0.0, |cell| cell.space_price)
}

/// How many more queries than usual must agree on the anchor, so that chance agreement stays rare.
#[inline]
pub(super) fn extra_streak(prices: &ClusterPrices) -> u8 {
    FEW_CELLS.iter().filter(|&&few| prices.cells.len() < few).count() as u8
}

/// One of the query's other cells: the fuller of two, drawn by a `random` number below one.
#[inline]
pub(super) fn draw_cell(summary: &Summary, me: CellId, random: f32) -> Option<CellId> {
    let count = summary.cells.len();
    let pair = (random * (count * count) as f32) as usize;
    let drawn = [summary.cells.get(pair / count.max(1))?, summary.cells.get(pair % count)?];
    let others = drawn.into_iter().filter(|&&(cell, _)| cell != me && Some(cell) != summary.anchor);
    others.max_by_key(|&&(_, count)| count).map(|&(cell, _)| cell)
}
