//! What lets a router show that a query's answers all held at one instant.
//!
//! Each answer is dated by an entry of its cell's log. A router that had heard of that entry before
//! it asked knows that the answer is no newer than its question. Otherwise it asks the other cells
//! again, and they say what is unchanged.
//!
//! Keys also expire between two answers. So a query has one time of day, as a commit has: the latest of
//! its answers'. One that shows an item which had expired by then is asked for again, as of that time.
//!
//! A commit that found a key alive may still be on its way when that key expires. So a query that shows a key as
//! expired takes other answers only from tables whose cell's time has passed the expiry.

use std::time::Duration;

use huddle_base::UnixMillis;
use serde::{Deserialize, Serialize};

use crate::CellId;
use crate::commit::{Rank, Times};

/// Nothing keeps keys from others while it waits for a clock that is further behind than this. Guessed: a
/// third of a deadline.
pub const CLOCK_WAIT_MAX: Duration = Duration::from_secs(1);

/// No two cells' times differ by more, unless one is in doubt or no two clocks agree. Derived: each may be that
/// far from most clocks.
pub const CELLS_APART_MAX: Duration = CLOCK_WAIT_MAX.saturating_mul(2);

/// A cell waits for clocks that were set back by no more than this. Guessed: above what a time service
/// steps on a running machine, and an outage that expiring keys can bear.
pub const STEP_BACK_MAX: Duration = Duration::from_secs(5);

/// A cell's clocks agree if they differ by no more than this. Guessed: well above what NTP leaves on one site.
pub const CLOCK_TOLERANCE_MILLIS: i64 = 20;
/// Another cell's time may be so far ahead without any news of that. Derived: each of two cells may be a tolerance
/// from its right clocks, and those 5 ms from the true time.
pub const UNHEARD_LEAD_MILLIS: i64 = 2 * (CLOCK_TOLERANCE_MILLIS + 5);

/// An entry of a cell's log that has been applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The cell.
    pub cell: CellId,
    /// Its place in the log.
    pub index: u64,
}

/// How new some answers are, as entries of their cell's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Age {
    /// No later entry has changed any of them.
    pub changed: u64,
}

impl Age {
    /// That of both together.
    #[inline]
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self { changed: self.changed.max(other.changed) }
    }
}

/// An age, with the cell whose log it is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The cell.
    pub cell: CellId,
    /// The age.
    pub age: Age,
}

impl Origin {
    /// The entry of [`Age::changed`].
    #[inline]
    pub fn changed(self) -> Entry {
        Entry { cell: self.cell, index: self.age.changed }
    }
}

/// Where a read's answers stand in their cell's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dates {
    /// They all held once this entry had been applied.
    pub applied: u64,
    /// It leaves out those that are said to be unchanged.
    pub age: Age,
    /// The times of day at which they held. Those that are unchanged count only toward the last.
    pub times: Times,
    /// How far the cell's clock may still be from the first of them.
    pub behind_millis: i64,
    /// The first is the latest expiry for which one of their keys may be absent, or that its writer had seen. No
    /// commit that they lack relies on an item that expires by the last.
    pub expiries: Times,
    /// The latest expiry for which one of their keys may have gone before clocks were set back, or zero.
    pub expired_early: UnixMillis,
    /// The first expiry that an unapplied commit on one of their keys relies on.
    pub relied: Option<UnixMillis>,
    /// The highest clock that the server has seen in a [`Rank`], or zero. It answers a [`Repeat`], or
    /// else a router that never writes would always be the oldest.
    pub rank_clock: u64,
}

/// The terms of a read whose query has been answered once already.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repeat {
    /// The router has each key's answer as of this entry or a later one. One that no later entry has
    /// changed is only said to be unchanged.
    pub since: Option<u64>,
    /// The query's time of day. No item need expire for it that lives until then.
    pub time: Option<UnixMillis>,
    /// The latest expiry that the query shows. A leader makes its cell's time pass that, if its clock has.
    pub expired: UnixMillis,
    /// What gives the query [its rank](Rank::of_query), while it waits for a prepared share.
    pub rank_clock: u64,
    /// That of its locks, if it has any. They keep items from expiring after its time.
    pub lock: Option<Rank>,
}
