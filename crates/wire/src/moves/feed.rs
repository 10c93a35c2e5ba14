//! News of moves and signs, on its way from cells to a *relay*: a server that merges every cell's feed into
//! one stream for some of the routers. No answer depends on any of it.

use serde::{Deserialize, Serialize};

use crate::signs::SignNews;
use crate::{CellId, KeyHash};

/// A part of a cell's feed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct News {
    /// The cell.
    pub cell: CellId,
    /// The log index at which the part ends.
    pub through: u64,
    /// The items that arrived in it, and haven't left.
    pub arrived: Vec<KeyHash>,
    /// What its servers have announced meanwhile.
    pub signs: Vec<SignNews>,
}

/// Between a relay and a replica of some cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum FeedMessage {
    /// The relay wants the news of `cell` for the next few seconds. A replica that isn't sending it
    /// yet begins after the log index `after`, or else now. A relay that `is_full` wants it in fewer messages.
    Ask { cell: CellId, after: Option<u64>, is_full: bool },
    /// Sent at once for each `Ask`, and then as items arrive. If the sender `leads`, the relay had
    /// better ask another replica.
    Tell { news: News, leads: bool },
}
