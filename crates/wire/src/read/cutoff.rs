//! How routers and servers agree on what must wait when there is too much.
//!
//! Work has a *rank*, and each server has a *cutoff*. Work that is over the cutoff waits in its router, unsent. Its rank
//! falls by one for each millisecond of its age, so the work of all routers forms one queue, and none starves. All
//! requests of one step carry one rank, so little is half done. Neither can change an answer.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Work that is e times as wide waits so many milliseconds longer. Measured (`journal/cutoffs.md`).
const SPREAD: f32 = 100.0;

/// A place in that queue, in milliseconds. Lower goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank(u16);

impl Rank {
    /// That of a request which no cutoff refuses.
    pub const FIRST: Self = Self(0);
    /// The highest of new work that asks a single server. Derived: older work has outlived its deadline.
    pub const ONE: Self = Self(4000);
    /// No rank is higher, so this cutoff refuses nothing. Derived: work that asks over 90 servers is ranked alike.
    pub const LAST: Self = Self(4450);

    /// For new work that asks `width` servers: the logarithm of that, times a `chance` from 0 to 1.
    pub fn new(chance: u16, width: usize) -> Self {
        let weight = (f32::from(chance) + 1.0) / 65536.0 * width.max(1) as f32;
        Self((f32::from(Self::ONE.0) + SPREAD * weight.ln()) as u16).min(Self::LAST)
    }

    /// What it has become after so long.
    pub fn after(self, age: Duration) -> Self {
        Self(self.0.saturating_sub(age.as_millis().try_into().unwrap_or(u16::MAX)))
    }

    /// The most that this cutoff may have become after so long.
    pub fn risen(self, span: Duration) -> Self {
        let rise = (span * Cutoffs::RISE_SPEED_MAX).as_millis().try_into().unwrap_or(u16::MAX);
        Self(self.0.saturating_add(rise)).min(Self::LAST)
    }

    /// How long work of this rank must wait for that cutoff.
    pub fn wait_for(self, cutoff: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(cutoff.0).into())
    }
}

/// The highest ranks that a server has room for just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cutoffs {
    /// A router sends no read above this, and the server may refuse one.
    pub reads: Rank,
    /// A router begins no commit above this.
    pub commits: Rank,
}

impl Cutoffs {
    /// Those of a server with room for everything.
    pub const OPEN: Self = Self { reads: Rank::LAST, commits: Rank::LAST };
    /// A cutoff rises at most this many times as fast as ranks fall. A jump would let a whole backlog through at once.
    pub const RISE_SPEED_MAX: u32 = 2;
}
