//! What a cell answers for a key that it can't speak for.

use serde::{Deserialize, Serialize};

use crate::{CellId, MoveId};

/// Where to ask next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Redirect {
    /// The item went to `cell`.
    Moved {
        /// Where it went. It may have gone on since.
        cell: CellId,
        /// The move that released it, to be shown there.
        proof: Option<MoveId>,
    },
    /// This cell knows nothing of the key, and isn't its home.
    AskHome,
    /// This cell was the key's home, and handed the slot to another.
    HomeMoved(CellId),
}
