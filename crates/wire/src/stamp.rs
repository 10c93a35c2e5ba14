//! A [stamp](crate::stamps), and how a leader tells its followers of those that it has taken.

use std::num::NonZeroU64;

use huddle_base::UnixMillis;
use huddle_base::planted::{self, Bug};
use serde::{Deserialize, Serialize};

use crate::commit_id::CommitId;

/// One number of a counter, which stands for the instant at which it was issued. It has no `Ord`, because two
/// counters' stamps can't be compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Random, and different in each process.
    pub counter: NonZeroU64,
    /// It only rises.
    pub count: u64,
}

impl Stamp {
    /// Whether it was surely issued no later than `other`.
    #[inline]
    pub fn is_at_most(self, other: Self) -> bool {
        (self.counter == other.counter || planted::is_on(Bug::CompareCounters))
            && self.count <= other.count
    }

    /// The highest of those that can be compared with the first.
    pub fn highest(all: impl Iterator<Item = Self>) -> Option<Self> {
        all.reduce(|highest, it| if it.is_after(highest) { it } else { highest })
    }

    /// Whether it was surely issued later.
    #[inline]
    pub fn is_after(self, other: Self) -> bool {
        other.is_at_most(self) && self.count != other.count
    }

    /// The one that its counter issues so many later.
    #[must_use]
    pub fn plus(self, more: u64) -> Self {
        Self { count: self.count.saturating_add(more), ..self }
    }

    /// The one that its counter issued just before.
    #[must_use]
    pub fn previous(self) -> Self {
        Self { count: self.count.saturating_sub(1), ..self }
    }
}

/// The stamps of some consecutive entries of one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StampedEntries {
    /// The first entry.
    pub first_index: u64,
    /// The last.
    pub last_index: u64,
    /// The first entry's.
    pub first: Stamp,
}

/// From a leader to its followers, with the word to apply the entries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StampNews {
    /// Those that have got stamps since its last news.
    pub entries: Vec<StampedEntries>,
    /// Those of them that later entries had followed by then, each with the first expiry that those rely on.
    pub followed: Vec<(u64, UnixMillis)>,
    /// The decisions that it has heard of since then. Entries are about to settle their shares.
    pub decisions: Vec<(CommitId, Effect)>,
}

/// When a change took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effect {
    /// That of its entry, or of its decision's.
    pub stamp: Stamp,
    /// Its commit relies on nothing that expires before this. Nor does one that had followed it by the time of its stamp.
    pub relied: UnixMillis,
}
