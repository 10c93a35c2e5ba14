//! What routers ask of a server's copies, and what a copy costs.
//!
//! A *bundle* is read-only copies of one set, on one server. That server is their *holder*. It answers an
//! ordinary read from them and from its own cell's items together, if the read asks to [`Borrow`].

use huddle_base::UnixMillis;
use serde::{Deserialize, Serialize};

use crate::ServerId;
use crate::copies::Session;
use crate::snapshot::Origin;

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
    /// A peer has vouched for it. They count unless their owner has banned it.
    pub session: Session,
    /// Which answers were the latest at one instant of the read.
    pub together: Together,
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

/// Who may hold a copy of one item.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CopyHolders {
    /// How many routers.
    pub routers: u32,
    /// Which servers.
    pub servers: Vec<ServerId>,
}
