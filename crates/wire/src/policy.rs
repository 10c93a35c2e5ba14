//! What placement sends between routers, cells and the coordinator. None of it affects an answer.

use serde::{Deserialize, Serialize};

use crate::CellId;

/// The shape of one query, sent with each of its requests.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// Where the query should gather, if any cell has room for it.
    pub anchor: Option<CellId>,
    /// The cells where it reads the most items, and how many.
    pub cells: Vec<(CellId, u16)>,
    /// How much company an item would have at the other cells: 255ths of a visit saved, on average.
    pub company_elsewhere: u8,
}

/// What a cell's ledger asks of the coordinator, and what it has learned.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    /// Permits that the ledger would spend now.
    pub permits: u32,
    /// Those permits by the worth of their moves, best first.
    pub bids: Vec<(Worth, u32)>,
    /// Items that would move, but for want of room at their targets.
    pub queues: Vec<Queue>,

    /// Items a second that the cell's three servers serve together.
    pub reads_per_second: f32,
    /// How many more items it could gather as it is.
    pub room_items: u16,
    /// Whether it could make more room by evicting items that nobody reads.
    pub holds_cold_items: bool,
    /// For each step of rent, how many watched items got past it and how many were never read
    /// again, since the last report. Empty if none.
    pub fates: Vec<(u16, u16)>,
    /// The visits that items on trial promised to save since the last report, and those they did.
    pub trials: (f32, f32),
}

/// The visits a second that one move is expected to save, on a logarithmic scale.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Worth(pub u8);

/// The items of one cell that wait for room at another.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Queue {
    /// The full cell.
    pub target: CellId,
    /// How many wait.
    pub items: u16,
    /// The most that one of them would save there.
    pub best: Worth,
}

/// Prices and loads, cluster-wide.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outlook {
    /// The coordinator's clock. It may jump when its leader changes.
    pub seconds: u32,
    /// The rent at which buying has lately paid best, in visits; none until that is known.
    pub threshold: Option<f32>,
    /// How many times over rent must be paid, for how much of it has lately proved to be luck.
    pub doubt: f32,
    /// While permits are short, moves worth less than this get none.
    pub cutoff: Worth,
    /// Every cell, indexed by id.
    pub cells: Vec<CellOutlook>,
}

/// What others need to know of one cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellOutlook {
    /// Whether it takes items in.
    pub open: bool,
    /// How many more items it could gather as it is.
    pub room_items: u16,
    /// Whether it makes more room on demand, by evicting items that nobody reads.
    pub holds_cold_items: bool,
    /// How many items wait for room there.
    pub queued_items: u16,
    /// Its reads, in hundredths of the read limit; zero if there is no limit.
    pub load_percent: u8,
    /// Zero for a quiet cell, and higher the more that new sets should avoid it.
    pub heat: u8,

    /// The visits a second that an item must save to deserve its space there.
    pub space_price: f32,
}

impl CellOutlook {
    /// Whether the cell would take that many more items, making room if it must.
    pub fn has_room_for(&self, items: usize) -> bool {
        self.open && (self.holds_cold_items || usize::from(self.room_items) >= items)
    }
}

/// What placement remembers of an item. It is stored with the item and travels with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark(pub u32);

/// Why items move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// Their rent reached the price.
    Gather,
    /// The source needs room, or relief from reads.
    Evict,
    /// An operator asked.
    Order,
    /// They are tombstones, or the cluster is growing or shrinking, and they are going home.
    Homing,
}
