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
pub struct Demand {}

/// Prices and loads, cluster-wide.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outlook {}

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
