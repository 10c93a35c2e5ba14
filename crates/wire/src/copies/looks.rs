//! *Looks*: how any server answers for a *hot* item, which is read and written too often to have copies.
//!
//! The reads that wait at a server share one look. It sends that to a *forwarder*, whose askers share one read of the
//! owner. Any of these messages may be lost, repeated or reordered.

use bytes::Bytes;
use huddle_base::UnixMillis;
use serde::{Deserialize, Serialize};

use crate::snapshot::Origin;
use crate::stamps::Change;
use crate::{CellId, ServerId};

/// About the items of one cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LookMessage {
    /// That cell.
    pub owner: CellId,
    /// The sender's [mark of losses](crate::Map::mark_of_losses). A receiver with another ignores the message.
    pub losses: u32,
    /// The asker's number for the look. None of its processes uses one twice.
    pub number: u64,
    /// What is said.
    pub body: LookBody,
}

/// A look, or its answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LookBody {
    /// To a forwarder.
    Forward(Vec<Sought>),
    /// To any server of the owner, which answers as it would a checked read.
    Read(Vec<Sought>),
    /// One for each key. The items all held at one instant, which was after the look had been sent.
    /// A forwarder adds the owner's servers to which it has sent the look.
    Seen(Vec<Sight>, Vec<ServerId>),
}

/// A key of a look.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sought {
    /// The key.
    pub key: Bytes,
    /// The entry that made the version which the asker has.
    pub had: Option<u64>,
    /// The reads that wait for it.
    pub reads: u32,
    /// Where those would like it to be.
    pub pull: Pull,
    /// The fewest owners that any of them needs looks at.
    pub owners: u8,
}

/// A running vote on the cell that an item should move to, by Boyer and Moore's count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pull {
    /// None if it should stay.
    pub toward: Option<CellId>,
    /// At least this many reads agree.
    pub lead: u32,
}

impl Pull {
    /// Counts further votes.
    pub fn add(&mut self, other: Self) {
        *self = match self.toward == other.toward {
            true => Self { lead: self.lead.saturating_add(other.lead), ..other },
            false => {
                let toward = if self.lead >= other.lead { self.toward } else { other.toward };
                Self { toward, lead: self.lead.abs_diff(other.lead) }
            }
        };
    }
}

/// What a look has found for one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Sight {
    /// The version that the asker has.
    Same,
    /// Another, with the changes that led there, oldest first.
    Item(Version, Vec<Change>),
    /// That cell knows better.
    Elsewhere(CellId),
    /// Only the owner's leader can say just now.
    Unknown,
    /// It is absent, or of a kind that is never copied.
    Unfit,
}

/// One version of an item.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// As its cell stores it.
    pub stored: Bytes,
    /// Its owner, and how new it is.
    pub origin: Origin,
    /// When it expires.
    pub expires_at: UnixMillis,
}

/// What looks have found for one read. It never leaves its server.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Looked {
    /// Each after its position in the read, in rising order.
    pub items: Vec<(u16, Version)>,
    /// The positions for which no answer came.
    pub unknown: Vec<u16>,
    /// How many copies the server had ever taken when the read came, and the last entry that it had applied.
    pub since: (u32, u64),
    /// As in [`Lent::apart`](crate::bundles::Lent::apart). The other items held at one instant since then.
    pub apart: Vec<u16>,
    /// Each server that is known to have been sent a look for a key, after that key's position.
    pub servers: Vec<(u16, ServerId)>,
}
