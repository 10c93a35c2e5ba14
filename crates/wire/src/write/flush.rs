//! How a database is flushed: what is asked of each cell's leader, and what it says.
//!
//! 1. *Hold.* Each cell lets none of the database's items come or go, and takes no commit on its keys.
//!    It waits for the items that are on their way to it, and for the shares that it has prepared.
//! 2. *Mark.* Once all hold, each logs the *mark*. Every item that is older than that entry is *doomed*. It never
//!    moves, a commit deletes it before using its key, and the leader deletes the others unasked.
//! 3. *End.* Each cell says when no doomed item is left.
//!
//! So each key is deleted at one instant, and nothing that is written after the marks is touched, however long the
//! rest takes. A commit on several cells comes before all marks or after them, so none is left in part. However
//! late a mark comes, it deletes no write that began after the hold.
//!
//! One cell *decides*. It marks first, or gives its hold up once the caller is silent. The others ask it what it has
//! done, and do the same, so they need no caller. They wait for it for as long as it is in the map, since it may have
//! marked. It stays there until each has logged its mark. Only a recovery can take its word away, so in a mend a cell
//! gives a hold up only if no other has marked. No cell holds one flush twice. Every request may be repeated, or come late.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::CellId;
use crate::keyspace::Database;

/// The deciding cell gives up a hold that it hasn't been asked for in this long. Derived: commits wait for it as for
/// a lock.
pub const CALLER_SILENCE_MAX: Duration = crate::commit::shares::SILENCE_MAX;

/// Names one flush. It is random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FlushId(pub u64);

/// What is asked of a leader. `held_at` is what its cell answered to `Hold`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the module explains the fields")]
pub enum FlushRequest {
    /// Comes first, to the deciding cell, which makes a long run of flushes pause so that commits get through.
    Begin,
    /// For this database, or for all.
    Hold { database: Option<Database>, decider: CellId },
    /// Is refused if the hold has been given up. The deciding cell is told which `others` hold. They get it only once that has marked.
    Mark { held_at: u64, others: Vec<CellId> },
    /// Waits until the flush will delete nothing more.
    End { held_at: u64 },
    /// Gives the hold up, for a caller that will never send a mark.
    Release,
}

/// A leader's answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum FlushReply {
    /// Ask again.
    NotYet,
    /// The caller may ask for the holds.
    Begun,
    /// It has held since the entry `held_at`. Only founding cells and some cell's `targets` can have items.
    Held { held_at: u64, targets: Vec<CellId> },
    /// The mark is made, and doomed items are left.
    Marked,
    /// They are all gone.
    Swept,
    /// The cell has given this flush up, and deletes nothing for it.
    Lapsed,
    /// The cell no longer knows whether it has marked this flush, and will delete nothing more for it.
    Forgotten,
}

/// What cells say to each other.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum FlushMessage {
    /// What has become of the flush?
    Ask,
    /// Nothing yet.
    Undecided,
    /// It has been marked.
    Marked,
    /// It never will be.
    Lapsed,
    /// The answer to `Marked`: the sender's log has that.
    Heard,
    /// In a mend, to any cell: have you marked it?
    Poll,
    /// It hasn't.
    Unmarked,
}
