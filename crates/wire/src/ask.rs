//! What a query asks of one key beyond its string, and what it is told.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::commit::Seen;
use crate::step::{Call, WORD_OVERHEAD_BYTES};

/// One question about one key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ask {
    /// Its string. A key of which nothing else is asked may be answered by a copy.
    String,
    /// The reply of a command that only reads. Equal asks of one key are answered once.
    Call {
        /// The command.
        call: Call,
        /// Whether the reply depends on the time of day. Keys expire by their leader's clock.
        needs_leader: bool,
        /// For a command that chooses at random.
        seed: u64,
    },
    /// Its whole record, with its version and its leader's time of day.
    Record,
}

/// The answer to an [`Ask`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Told {
    /// A reply, as `huddle-commands` encodes it.
    Reply(Bytes),
    /// The record.
    Record(Box<Seen>),
}

impl Ask {
    /// Whether only the leader answers it.
    pub fn needs_leader(&self) -> bool {
        match self {
            Self::String => false,
            Self::Call { needs_leader, .. } => *needs_leader,
            Self::Record => true,
        }
    }

    /// No less than its encoding takes.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Call { call, seed: 0, .. } => WORD_OVERHEAD_BYTES + call.size_bytes(),
            Self::Call { call, .. } => 4 * WORD_OVERHEAD_BYTES + call.size_bytes(),
            Self::String | Self::Record => WORD_OVERHEAD_BYTES,
        }
    }
}

impl Told {
    /// No less than its encoding takes.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Reply(reply) => 2 * WORD_OVERHEAD_BYTES + reply.len(),
            Self::Record(seen) => size_of::<Seen>() + seen.stored.as_ref().map_or(0, Bytes::len),
        }
    }
}
