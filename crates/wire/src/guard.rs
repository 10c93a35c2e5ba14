//! Writes that take effect only if their item is still what their sender saw.
//!
//! A script runs in a gateway on a [`Snapshot`], and its result is written by a [`Swap`], which
//! compares the bytes. That the item was something else in between doesn't matter, since the script
//! would do the same again. That isn't so if it has used the time, so it sends a
//! [`PlacedSwap`]. `WATCH` must notice any change too, so it compares a [`Version`].

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::CellId;
use crate::limits::VALUE_BYTES_MAX;
use huddle_base::UnixMillis;

/// Derived: an item's type and expiry are stored before its contents.
const STORED_BYTES_MAX: usize = VALUE_BYTES_MAX + 9;

/// A key at one instant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The item as its cell stores it, which only `huddle-item` understands. None if it is absent.
    pub stored: Option<Bytes>,
    /// The time of day on the leader that read it.
    pub wall_time: UnixMillis,
}

/// Compare-and-swap of a whole item, with its type and its expiry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Swap {
    /// As in a [`Snapshot`].
    pub expected: Option<Bytes>,
    /// The same. None deletes.
    pub replacement: Option<Bytes>,
    /// Gives the replacement an expiry this long after the cell's leader takes the write.
    pub lifetime_millis: Option<i64>,
}

/// Where in the history of its key a snapshot was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The cell that answered.
    pub cell: CellId,
    /// The last entry of its log that had been applied.
    pub index: u64,
}

/// The end of a script that began from a snapshot with a [`Place`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacedSwap {
    /// None for a script that has read the time and changed nothing. No script that saw an earlier
    /// time can write after it.
    pub swap: Option<Swap>,
    /// What must still hold.
    pub basis: Basis,
}

/// What a script's result rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Basis {
    /// The item's bytes alone.
    Bytes,
    /// Also the time of its snapshot, so nothing may have happened to the key since then.
    Time {
        /// The snapshot's.
        place: Place,
        /// Whether the key existed there.
        existed: bool,
    },
    /// The leader puts this in the log instead, if something may have. The swap fails.
    Overtaken,
}

/// Changes whenever a key is written, deleted, expires or moves, and never returns to what it was:
/// one cell's log never uses an index twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// The owner.
    pub cell: CellId,
    /// The entry of its log that last wrote or adopted the item.
    pub index: u64,
    /// Whether the key exists.
    pub exists: bool,
}

impl Version {
    /// What a commit expects of a key that must not exist, whatever it has held before.
    pub const ABSENT: Self = Self { cell: CellId(0), index: 0, exists: false };
}

impl Swap {
    /// What it counts toward the size of a request.
    pub fn size_bytes(&self) -> usize {
        self.expected.iter().chain(&self.replacement).map(Bytes::len).sum::<usize>() + 32
    }

    /// Whether neither item is larger than any can be.
    pub fn is_within_limits(&self) -> bool {
        self.expected.iter().chain(&self.replacement).all(|it| it.len() <= STORED_BYTES_MAX)
    }
}
