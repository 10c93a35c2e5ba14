//! Stamps put the entries of all cells' logs in one order, which is that of real time.
//!
//! A leader takes a [`Stamp`] from a *counter* after an entry is committed, and before anybody sees it. From
//! its request on, readers of the entry's keys wait. So the entry *takes effect* at the instant at which its stamp is
//! issued. An entry without one does so when it is first applied, or when a later entry of its log gets a stamp.
//! A settled share takes effect with its decision.
//!
//! Servers remember recent [`Change`]s. A query whose answers may not have held together asks again [`AsOf`] the
//! highest stamp among them, and is told the [`Past`]. The router then judges those answers like any others.
//!
//! No clock is involved, and nothing is stored. Without stamps a query may have to lock its keys, but is never wrong.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::UnixMillis;
use serde::{Deserialize, Serialize};

use crate::snapshot::Entry;
pub use crate::stamp::{Effect, Stamp, StampNews, StampedEntries};

/// How long servers remember a change. Derived: a query's default deadline.
pub const CHANGES_KEPT_FOR: Duration = Duration::from_secs(3);

/// From a leader or a collector to a counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AskStamps {
    /// Echoed in the answer. No earlier request of any process has had it.
    pub number: u64,
    /// How many it wants.
    pub count: u32,
    /// How many leaders' requests it stands for.
    pub leaders: u16,
}

impl AskStamps {
    /// Asks only whether the counter answers.
    pub const CALL: Self = Self { number: 0, count: 0, leaders: 0 };
}

/// The answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issued {
    /// From the request.
    pub number: u64,
    /// The others follow it. None if the counter's server is stopping.
    pub first: Option<Stamp>,
    /// Whether the counter has so many requests that leaders should ask by way of collectors.
    pub is_crowded: bool,
}

/// What one entry did to one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    /// The entry, which is the date of the new version.
    pub index: u64,
    /// The date of the version that it replaced. None if another may have come between them, or if that was
    /// in another cell.
    pub previous: Option<u64>,
    /// None if it has no stamp.
    pub effect: Option<Effect>,
    /// The new version.
    pub left: Left,
}

/// What a change left under its key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Left {
    /// No item.
    Nothing,
    /// This item, as a table stores it.
    Stored(Bytes),
    /// It isn't kept, as for a large item.
    Unknown,
}

impl Change {
    /// The bytes of its item.
    pub fn value_bytes(&self) -> usize {
        if let Left::Stored(stored) = &self.left { stored.len() } else { 0 }
    }
}

/// Asks for the versions that held when a stamp was issued. A server that can't tell gives the latest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AsOf {
    /// That stamp.
    pub target: Stamp,
    /// For each key, the entry as of which the query has its answer. No earlier version will do, since that may have
    /// ended before the query began. With none, only the latest will.
    pub known: Vec<Option<Entry>>,
}

impl AsOf {
    /// The same for some of its keys.
    #[must_use]
    pub fn select(&self, positions: &[usize]) -> Self {
        let known = positions.iter().map(|&at| self.known.get(at).copied().flatten());
        Self { target: self.target, known: known.collect() }
    }
}

/// What a reply says of stamps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyStamps {
    /// The cell's own latest answers had all taken effect by this one.
    pub born: Option<Stamp>,
    /// They all lasted until this one.
    pub through: Option<Stamp>,
    /// The copies that were changed lately, in the order of their positions in the read.
    pub copies: Vec<(u16, Stamp)>,
    /// The answers that aren't the latest, in the same order.
    pub past: Vec<(u16, Past)>,
    /// Whether an earlier version couldn't be told for want of a stamp. That soon passes.
    pub lacks_stamp: bool,
}

impl ReplyStamps {
    /// That of the copy at this position.
    pub fn of_copy(&self, position: u16) -> Option<Stamp> {
        at_position(&self.copies, position)
    }

    /// None if the answer at this position is the latest.
    pub fn past_at(&self, position: u16) -> Option<Past> {
        at_position(&self.past, position)
    }

    /// Every stamp in it has been issued. This is one of the highest.
    pub fn highest(&self) -> Option<Stamp> {
        Stamp::highest(self.through.into_iter().chain(self.copies.iter().map(|it| it.1)))
    }
}

fn at_position<T: Copy>(all: &[(u16, T)], position: u16) -> Option<T> {
    all.binary_search_by_key(&position, |it| it.0).ok().map(|at| all[at].1)
}

/// An answer that has since been replaced. It is the one that the query had, or a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// Its date in its cell's log.
    pub index: u64,
    /// When it took effect. None if it is the answer that the query had.
    pub born: Option<Stamp>,
    /// It lasted until this one.
    pub through: Stamp,
    /// After this time of day it has expired, or a commit that it lacks may come before an expiry that has passed.
    pub until: UnixMillis,
}
