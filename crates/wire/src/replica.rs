//! What the three replicas of one Raft group say to each other.

use serde::{Deserialize, Serialize};

/// From one replica to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaMessage {}

/// The place of one entry in a log. Of two logs, the one that ends higher is more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The term of the leader that made the entry.
    pub term: u64,
    /// Its index, from 1.
    pub index: u64,
}
