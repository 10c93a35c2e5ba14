//! Two things that orders set in the map, and that share one place in its stored form.

use serde::{Deserialize, Serialize};

/// It is stored as one number. Format 8 had only `uses_panels` there, whose byte reads as the lowest bit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub struct Ordered {
    /// A setting: whether holders of copies use [panels](crate::panels), once there are enough cells.
    pub uses_panels: bool,
    /// How often an operator has [accepted the clocks](crate::coordination::Order::AcceptClocks).
    pub clocks_accepted: u64,
}

impl Default for Ordered {
    fn default() -> Self {
        Self { uses_panels: true, clocks_accepted: 0 }
    }
}

impl From<u64> for Ordered {
    fn from(stored: u64) -> Self {
        Self { uses_panels: stored & 1 == 1, clocks_accepted: stored >> 1 }
    }
}

impl From<Ordered> for u64 {
    fn from(ordered: Ordered) -> Self {
        ordered.clocks_accepted << 1 | Self::from(ordered.uses_panels)
    }
}
