//! The *census*, by which a cluster keeps its keys within `maxmemory`.
//!
//! The coordinator counts in rounds. Each cell answers with the *least* that its keys took since it answered
//! the round before. All those spans contain the instant at which this round began, so their sum is no
//! more than the cluster really held then, whatever has moved meanwhile. The next round shares out the excess.

use serde::{Deserialize, Serialize};

/// The term of the coordinator's leader, and a count within it.
pub type Round = (u64, u64);

/// Asks a cell to evict its part of the last round's excess, and then to answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// The round that it begins.
    pub round: Round,
    /// The limit by which the excess was found.
    pub memory_bytes: u64,
    /// What the cell answered in the last round.
    pub counted_bytes: u64,
    /// How much of that it is to evict.
    pub excess_bytes: u64,
    /// Whether its last key may take it beyond that. Only one cell's may, or a few bytes would cost a key in each.
    pub rounds_up: bool,
}

/// A cell's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The round.
    pub round: Round,
    /// The least that its keys took since it answered the round before; zero if it didn't.
    pub key_bytes: u64,
    /// What the keys take that it may evict now.
    pub evictable_bytes: u64,
}
