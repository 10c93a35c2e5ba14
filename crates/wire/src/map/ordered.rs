//! What orders count in the map.

use serde::{Deserialize, Serialize};

/// It is stored as one number, whose lowest bit means nothing now. Formats 8 and 9 had a setting there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub struct Ordered {
    /// How often an operator has [accepted the clocks](crate::coordination::Order::AcceptClocks).
    pub clocks_accepted: u64,
}

impl From<u64> for Ordered {
    fn from(stored: u64) -> Self {
        Self { clocks_accepted: stored >> 1 }
    }
}

impl From<Ordered> for u64 {
    fn from(ordered: Ordered) -> Self {
        ordered.clocks_accepted << 1 | 1
    }
}
