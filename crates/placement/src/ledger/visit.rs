//! One query's visit to this cell, and what each of its items would have saved elsewhere.
//!
//! Each of the `m` items read here pays `1/m` of the visit. At a cell where the query reads `n`
//! items, it would pay `1/(n+1)`. At the anchor it would pay nothing, because the other `m - 1` are
//! being sent there too.

use huddle_wire::CellId;
use huddle_wire::policy::{Outlook, Summary};

/// Among fewer cells than this, over 2% of unrelated queries have the same anchor.
const FEW_CELLS: usize = 48;

/// What is the same for all items of one visit.
pub(super) struct Visit<'a> {
    pub millis: u32,
    /// What each item pays here.
    pub cost: f32,
    /// The query's anchor, unless that is this cell.
    pub anchor: Option<CellId>,
    pub is_at_anchor: bool,
    /// Whether it takes one more query than usual to agree on the anchor: see [`is_wary`].
    pub is_wary: bool,
    /// A cell that is worth trying if an item has a slot to spare.
    pub nominee: Option<CellId>,
    /// A random number below one.
    pub luck: f32,
    pub space_price: f32,
    pub summary: &'a Summary,
    pub outlook: &'a Outlook,
}

impl Visit<'_> {
    /// What an item would have saved at `cell`: on this read, and on the price of its space for the
    /// `seconds` since the last.
    #[inline]
    pub fn gain(&self, cell: CellId, seconds: f32) -> f32 {
        let space_price = space_price(self.outlook, cell);
        self.cost - self.cost_at(cell) + (self.space_price - space_price) * seconds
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
pub(super) fn space_price(outlook: &Outlook, cell: CellId) -> f32 {
    outlook.cells.get(usize::from(cell.0)).map_or(0.0, |cell| cell.space_price)
}

/// Whether an item that the query reads away from its anchor may well be a stray, and would see
/// that anchor again by chance. That is so if the rest has gathered, and there are few cells.
#[inline]
pub(super) fn is_wary(summary: &Summary, outlook: &Outlook) -> bool {
    if outlook.cells.len() >= FEW_CELLS {
        return false;
    }
    let size: u64 = summary.cells.iter().map(|&(_, count)| u64::from(count)).sum();
    let anchor = summary.cells.iter().find(|&&(cell, _)| Some(cell) == summary.anchor);
    anchor.is_some_and(|&(_, count)| u64::from(count) * 4 > size * 3)
}

/// One of the query's other cells: the fuller of two drawn at random.
#[inline]
pub(super) fn draw_cell(summary: &Summary, me: CellId, luck: f32) -> Option<CellId> {
    let count = summary.cells.len();
    let pair = (luck * (count * count) as f32) as usize;
    let drawn = [summary.cells.get(pair / count.max(1))?, summary.cells.get(pair % count)?];
    let others = drawn.into_iter().filter(|&&(cell, _)| cell != me && Some(cell) != summary.anchor);
    others.max_by_key(|&&(_, count)| count).map(|&(cell, _)| cell)
}
