//! What routers ask of a server's copies, and what a copy costs.
//!
//! A *bundle* is read-only copies of one set, on one server. That server is their *holder*. It answers an
//! ordinary read from them and from its own cell's items together, if the read asks to [`Borrow`].

use bytes::Bytes;
use huddle_base::UnixMillis;
use serde::{Deserialize, Serialize};

use crate::copies::Session;
use crate::looks::Looked;
use crate::policy::Terms;
use crate::snapshot::Origin;
use crate::{CellId, RouterId};

/// So many copies take one permit of the move budget. Measured at about eight: `journal/holding-bundles.md`.
pub const COPIES_PER_PERMIT: u32 = 10;
/// The share of a permit that one copy takes.
pub const COPY_PRICE: f32 = 1.0 / COPIES_PER_PERMIT as f32;

/// Lets a server answer a read's keys from its copies. None is lent if the read has a
/// [`since`](crate::snapshot::Repeat::since).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Borrow {
    /// Empty unless the query has had an answer for each key. Then it says, by cell, how far the logs had been
    /// applied before the query began.
    pub heard: Vec<u64>,
    /// The positions of the keys that are [hot](crate::looks), each with the cell that is taken to own it.
    pub hot: Vec<(u16, CellId)>,
    /// What the server has since found for those.
    #[serde(skip)]
    pub looked: Option<Box<Looked>>,
}

impl Borrow {
    /// Whether the copy need only be said to be unchanged. If it is current, it has been so since before the
    /// query began, and so is the answer that the query has.
    #[inline]
    pub fn has(&self, copy: Origin) -> bool {
        self.heard.get(usize::from(copy.cell.0)).is_some_and(|&index| copy.age.changed <= index)
    }
}

/// Which of a reply's values are copies. The reply's dates say nothing of those.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lent {
    /// They count once a peer has vouched for it, unless their owner has banned it.
    pub session: Session,
    /// None if a peer has done so in a check. Otherwise the router must hear one of these processes.
    pub witnesses: Option<[Option<RouterId>; 2]>,
    /// Which answers were the latest at one instant of the read.
    pub together: Together,
    /// The positions of those that this leaves out, in rising order.
    pub apart: Vec<u16>,
    /// The latest time of day that the holder or its peer had. One that was frozen can't tell alone what has expired.
    pub time: UnixMillis,
    /// The soonest expiry among them.
    pub expires_at: UnixMillis,
    /// Each one's position in the read, in rising order, with its owner and how new it is.
    pub copies: Vec<(u16, Origin)>,
}

/// The answers of a reply that held together. An earlier version is never among them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Together {
    /// Only the cell's own items.
    #[default]
    OwnItems,
    /// So did all the copies, but perhaps at another instant.
    EachKind,
    /// All of them.
    All,
}

/// What one server holds as copies, and what it has done with them since it took its seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BundleCounts {
    /// Copies held now.
    pub copies: u64,
    /// What they count toward the server's capacity.
    pub bytes: u64,
    /// Reads that it has answered with any copy.
    pub visits: u64,
    /// Keys that it has so answered.
    pub hits: u64,
    /// New copies that it has been sent.
    pub pushed: u64,
    /// Copies that a write, a move or an expiry has revoked.
    pub revoked: u64,
    /// New values that it has then been sent.
    pub refilled: u64,
    /// Its sessions that have been fenced.
    pub fences: u64,
    /// Its limit on their memory, if they take over seven eighths of that.
    pub full_memory_bytes: Option<u64>,
}

/// Between the servers of a cell, while one hands bundles to another. `handing` tells one such time from the next.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum GiftMessage {
    /// Copies to ask their owners for. Pages count from zero, and the first is empty. They are all that the sender has,
    /// unless it `is_return` of those which it has kept for the receiver. The last is repeated until it is announced.
    Page { handing: u64, page: u32, is_return: bool, is_last: bool, gifts: Vec<Gift> },
    /// The sender has all up to this page. If they are `is_announced`, routers have been told of all that came.
    Taken { handing: u64, page: u32, is_announced: bool },
    /// It takes none now.
    Declined { handing: u64 },
}

/// A copy that changes hands, without its value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gift {
    /// The cell that granted it.
    pub owner: CellId,
    /// Its key.
    pub key: Bytes,
    /// How it has been read.
    pub terms: Terms,
    /// The seats that it was bought for.
    pub homes: SeatSet,
}

/// Some of a cell's three seats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatSet(u8);

impl SeatSet {
    /// Only this one.
    pub fn of(seat: usize) -> Self {
        Self(1 << seat)
    }

    /// Whether it has this one.
    pub fn contains(self, seat: usize) -> bool {
        self.0 >> seat & 1 == 1
    }

    /// Those of both.
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// These, and `seat` too if it `is_wanted`.
    pub fn with_if(self, seat: usize, is_wanted: bool) -> Self {
        Self(self.0 | u8::from(is_wanted) << seat)
    }

    /// The others, and whether it has this one.
    pub fn split(self, seat: usize) -> (Self, bool) {
        (Self(self.0 & !(1 << seat)), self.contains(seat))
    }
}
