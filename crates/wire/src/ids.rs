//! The names of things. Each is its own type, so that one can't stand in for another.

use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::keyspace::marked_tag;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($number:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $number);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

id!(
    /// One server: a process with its own disk.
    ServerId(u32)
);
id!(
    /// Three servers in one Raft group. Cells are numbered from zero, and no number is reused.
    CellId(u16)
);
id!(
    /// One incarnation of one router, drawn at random when it starts.
    RouterId(u64)
);
id!(
    /// One connection to a server's data or peer port, numbered by that server and never reused.
    ConnectionId(u64)
);
id!(
    /// Pairs a reply with its request. On each connection, later requests have higher ids.
    RequestId(u64)
);
id!(
    /// One of the 65,536 equal parts of the hash space. Each has one home.
    Slot(u16)
);
id!(
    /// A key's hash. It picks the slot, and stands for the key wherever a collision costs only
    /// time.
    KeyHash(u64)
);

impl KeyHash {
    /// Hashes a key. The function is part of the disk format and must never change.
    #[inline]
    pub fn of(key: &[u8]) -> Self {
        const SLOT_BITS: u64 = u64::MAX << 48;
        let hash = xxh3_64(key);
        Self(marked_tag(key).map_or(hash, |tag| xxh3_64(tag) & SLOT_BITS | hash & !SLOT_BITS))
    }

    /// The slot is the hash's top bits, so a table sorted by hash keeps each slot together.
    #[inline]
    pub fn slot(self) -> Slot {
        Slot((self.0 >> 48) as u16)
    }
}

/// One of a server's two ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Port {
    /// Routers' reads and writes.
    Data,
    /// Everything else.
    Peer,
}

/// A run of slots, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SlotRange {
    /// The lowest slot.
    pub first: Slot,
    /// The highest slot.
    pub last: Slot,
}

impl SlotRange {
    /// Whether `slot` lies in the run.
    pub fn contains(self, slot: Slot) -> bool {
        self.first <= slot && slot <= self.last
    }
}

/// One move. Its target's log numbers it, so no id is ever used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MoveId {
    /// The cell that the items go to.
    pub target: CellId,
    /// How many moves that cell had staged, with this one.
    pub number: u64,
}
