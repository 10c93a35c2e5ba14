//! What the three replicas of one Raft group say to each other.

use serde::{Deserialize, Serialize};

/// From one replica to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaMessage {}
