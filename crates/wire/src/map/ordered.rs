//! What the map has beside its settings: what orders count, and the counter that the coordinator has named.

use serde::{Deserialize, Serialize};

use crate::ServerId;

/// It is stored as one number, so that the maps of formats 8 to 10 have the same shape. Its lowest bit, where formats 8
/// and 9 had a setting, means nothing. The bits from 64 on are one more than the counter's id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub struct Ordered {
    /// How often an operator has [accepted the clocks](crate::coordination::Order::AcceptClocks).
    pub clocks_accepted: u64,
    /// The first of the [`counter_candidates`](crate::counting::counter_candidates), unless that is the usual one.
    pub counter: Option<ServerId>,
}

impl From<u128> for Ordered {
    fn from(stored: u128) -> Self {
        let counter = (stored >> 64).checked_sub(1).map(|id| ServerId(id as u32));
        Self { clocks_accepted: stored as u64 >> 1, counter }
    }
}

impl From<Ordered> for u128 {
    fn from(ordered: Ordered) -> Self {
        let counter = ordered.counter.map_or(0, |it| u128::from(it.0) + 1);
        counter << 64 | u128::from(ordered.clocks_accepted << 1 | 1)
    }
}
