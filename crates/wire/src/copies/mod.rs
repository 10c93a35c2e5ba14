//! What holders of copies and cells say to each other. `huddle-copies` has the protocol.
//!
//! Any of these messages may be lost, repeated or reordered.

pub mod bundles;
pub mod looks;
pub mod vouching;

use bytes::Bytes;
use huddle_base::UnixMillis;
use serde::{Deserialize, Serialize};

use crate::policy::Terms;
use crate::snapshot::Age;
use crate::stamps::Change;
use crate::vouching::Naming;
use crate::{CellId, KeyHash, Map, RouterId, ServerId};

/// How many counters hold all fences. Guessed: among 800 holders, one fence in ten ends a second session,
/// and a new router reads 30 KB from a cell at most.
pub const FENCE_COUNTERS: usize = 1 << 13;

/// A stretch of one holder's life, to which copies are granted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session {
    /// The process.
    pub holder: RouterId,
    /// It starts at one, and only rises.
    pub number: u32,
}

/// Says that some sessions have ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fence {
    /// Holders share counters by a hash, so that nothing needs cleaning up.
    pub counter: u16,
    /// The highest number that has ended.
    pub number: u32,
}

impl Session {
    /// The least fence that ends it. The choice of counter is part of the disk format.
    #[inline]
    pub fn fence(self) -> Fence {
        let counter = KeyHash::of(&self.holder.0.to_le_bytes()).0 % FENCE_COUNTERS as u64;
        Fence { counter: counter as u16, number: self.number }
    }
}

impl Fence {
    /// Whether it ends all that `other` does.
    pub fn covers(self, other: Self) -> bool {
        self.counter == other.counter && self.number >= other.number
    }
}

/// A place in the order of all that a cell's leaders say to holders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// The leader's term.
    pub term: u64,
    /// How many messages that leader had sent, with this one.
    pub position: u64,
}

/// From a holder to a cell's leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ToGrantor {
    /// The cell.
    pub cell: CellId,
    /// The holder's present session. It has closed all earlier ones.
    pub session: Session,
    /// The holder's present naming, which it adds as it sends. A leader ignores a message without one.
    pub naming: Option<Naming>,
    /// What is said.
    pub body: HolderSays,
}

impl ToGrantor {
    /// It has no naming.
    pub fn new(cell: CellId, session: Session, body: HolderSays) -> Self {
        Self { cell, session, naming: None, body }
    }
}

/// What a holder says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HolderSays {
    /// It can be reached here, and may be asked for its list.
    Hello,
    /// It wants copies, each as soon as no change to the item is on its way.
    Fill(Vec<Wanted>),
    /// It has carried out the revocation that had this place, and wants the new values of these.
    Dropped(Place, Vec<Wanted>),
    /// A page of its list, as of the request that had this place.
    Listed(Place, ListPage),
    /// It holds this server's bundles, and takes copies that it hasn't asked for.
    Accept,
    /// It wants to hear that its naming has been logged.
    Rename,
    /// It has dropped all copies of the session, and will take no more.
    Closed,
    /// These copies have answered reads since its last such report. It gets no answer.
    Used(Vec<KeyHash>),
    /// It wishes that the cell's ledger would buy these copies for other servers. It gets no answer.
    Wish(Vec<crate::policy::Purchase>),
}

/// Some of a holder's copies from one cell: all from the hash that was asked for, up to the `next`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ListPage {
    /// Each with its expiry.
    pub copies: Vec<(KeyHash, UnixMillis)>,
    /// Where the next page begins, unless this is the last.
    pub next: Option<KeyHash>,
}

/// A copy that is asked for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wanted {
    /// The key.
    pub key: Bytes,
    /// The [`Age::changed`] of a value that the holder has from an earlier session.
    pub version: Option<u64>,
    /// That of the copy which has just been revoked.
    pub revoked: Option<u64>,
}

/// From a cell to a holder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ToHolder {
    /// The cell.
    pub cell: CellId,
    /// Whom it is for.
    pub session: Session,
    /// A message that is sent again keeps its place.
    pub place: Place,
    /// What is said.
    pub body: GrantorSays,
}

impl ToHolder {
    /// Whether it grants a copy from a history that an override has left behind.
    pub fn is_left_behind(&self, map: &Map) -> bool {
        matches!(self.body, GrantorSays::Grant(..) | GrantorSays::Push(..))
            && map.losses.has_left_behind(self.cell, self.place.term)
    }
}

/// What a cell says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GrantorSays {
    /// A copy that was asked for, unless none can be granted.
    Grant(Bytes, Option<Granted>),
    /// The holder must drop these copies.
    Revoke(Vec<KeyHash>),
    /// The holder must list its copies, from this hash upward.
    List(KeyHash),
    /// A copy that the cell's ledger has bought for this server.
    Push(Bytes, Granted, Terms),
    /// The leader has copies to push, and knows of no session at this server.
    Invite,
    /// The log has this revision of the session's naming.
    Named(u32),
    /// The session has been fenced.
    Ended(Fence),
    /// This server doesn't lead the cell, and that one may.
    NotLeader(Option<ServerId>),
}

/// A copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Granted {
    /// The item, of any type, as its cell stores it. None if it still has the [`Wanted::version`].
    pub stored: Option<Bytes>,
    /// How new it is.
    pub age: Age,
    /// When the item expires.
    pub expires_at: UnixMillis,
    /// Its recent changes since [`Wanted::revoked`], oldest first, if the cell takes stamps.
    pub changes: Vec<Change>,
    /// The revision of the session's naming that the log has.
    pub revision: u32,
}
