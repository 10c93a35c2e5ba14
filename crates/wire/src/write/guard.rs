//! What a reader saw of a key, so that a later write can depend on it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::CellId;
use huddle_base::UnixMillis;

/// A key at one instant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The item as its cell stores it, which only `huddle-commands` understands. None if it is absent.
    pub stored: Option<Bytes>,
    /// The time of day on the leader that read it.
    pub wall_time: UnixMillis,
}

/// Where in the history of its key a snapshot was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The cell that answered.
    pub cell: CellId,
    /// The last entry of its log that had been applied.
    pub index: u64,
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
    /// The bits of `index` above so many count the cell's recoveries.
    pub const ENTRY_BITS: u32 = 48;

    /// Its place in the owner's present log.
    pub fn entry(self) -> u64 {
        self.index % (1 << Self::ENTRY_BITS)
    }
}
