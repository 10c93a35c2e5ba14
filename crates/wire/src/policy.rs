//! What placement sends between routers, cells and the coordinator. None of it affects an answer.

use serde::{Deserialize, Serialize};

use crate::CellId;

/// The shape of one query, sent with each of its requests.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// Where the query should gather.
    pub anchor: CellId,
    /// The cells that it touches, and how many items it reads at each.
    pub cells: Vec<(CellId, u16)>,
}

/// What a cell's ledger asks of the coordinator, and how loaded the cell is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    /// Permits that the ledger would spend now.
    pub permits: u32,
    /// Items a second that the cell's three servers have lately served, together.
    pub reads_per_second: f32,
}

/// Prices and loads, cluster-wide.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outlook {
    /// Rises with every outlook of one coordinator leader, so that an unchanged one needn't be sent.
    pub round: u64,
    /// How many times the price of a move is doubled because demand exceeds the budget.
    pub scarcity: f32,
    /// Every cell, indexed by id.
    pub cells: Vec<CellOutlook>,
}

/// What others need to know of one cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellOutlook {
    /// Whether it takes items in.
    pub open: bool,
    /// Its bytes, in hundredths of its capacity.
    pub fill_percent: u8,
    /// Its reads, in hundredths of the read limit; zero if there is no limit.
    pub load_percent: u8,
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
