//! How a database is flushed: what is asked of each cell's leader, and what it says.
//!
//! 1. *Hold.* Each cell lets none of the database's items come or go, and waits for those on their way to it.
//! 2. *Mark.* Once all hold, each logs the *mark*. Every item that is older than that entry is *doomed*. It never
//!    moves, a commit deletes it before using its key, and the leader deletes the others unasked.
//! 3. *End.* Each cell says when no doomed item is left.
//!
//! So each key is deleted at one instant, and nothing that is written after the marks is touched, however long the
//! rest takes. Timers only decide when a cell gives a hold up. Every request may be repeated, or come late.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::CellId;
use crate::keyspace::Database;

/// A leader gives up a hold that it hasn't been asked for in this long. Derived: over two default deadlines.
pub const HOLD_SPAN: Duration = Duration::from_secs(8);

/// Names one flush. It is random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FlushId(pub u64);

/// What is asked of a leader. `held_at` is what its cell answered to `Hold`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the type explains the field")]
pub enum FlushRequest {
    /// For this database, or for all.
    Hold(Option<Database>),
    /// Is refused unless the cell has held without a break.
    Mark { held_at: u64 },
    /// Gives the hold up, unless the mark has been made.
    End { held_at: u64 },
}

/// A leader's answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum FlushReply {
    /// Ask again.
    NotYet,
    /// It has held since the entry `held_at`. Only founding cells and some cell's `targets` can have items.
    Held { held_at: u64, targets: Vec<CellId> },
    /// The mark is made, and doomed items are left.
    Marked,
    /// They are all gone.
    Swept,
    /// The cell doesn't have this flush, and will delete nothing more for it.
    Lapsed,
}
