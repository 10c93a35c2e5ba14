//! How routers and servers agree on what to leave undone when there is too much.
//!
//! Work has a *rank*, and each server has a *cutoff*, above which it takes none. All requests of one step carry one
//! rank, so servers refuse the same operations, and little is half done. Neither can change an answer.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A random number between 0 and 1, times the number of servers that are asked. Lower goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank(u32);

impl Rank {
    /// That of a request which no cutoff refuses.
    pub const FIRST: Self = Self(0);
    /// The highest of one that asks a single server.
    pub const ONE: Self = Self(1 << 16);
    /// No rank is higher, so this cutoff refuses nothing. Wider work is ranked as if it asked 256 servers.
    pub const LAST: Self = Self(1 << 24);

    /// For work that asks `width` servers. `chance` is random.
    pub fn new(chance: u16, width: usize) -> Self {
        Self((u32::from(chance) + 1) * width.min((Self::LAST.0 / Self::ONE.0) as usize) as u32)
    }

    /// This times a factor, but no higher than the last.
    pub fn times(self, factor: f32) -> Self {
        Self((self.0 as f32 * factor) as u32).min(Self::LAST)
    }
}

/// The highest ranks that a server takes just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cutoffs {
    /// It refuses a read above this.
    pub reads: Rank,
    /// A router begins no commit above this.
    pub commits: Rank,
}

impl Cutoffs {
    /// Those of a server with room for everything.
    pub const OPEN: Self = Self { reads: Rank::LAST, commits: Rank::LAST };
    /// A server moves them once in this time. Modelled (`journal/cutoffs.md`), as is the next.
    pub const INTERVAL: Duration = Duration::from_millis(10);
    /// Each rises by this factor unless its queue stands.
    pub const RISE: f32 = 1.05;

    /// What they will be after so long without a queue.
    pub fn risen(self, span: Duration) -> Self {
        let factor = Self::RISE.powi(span.div_duration_f32(Self::INTERVAL) as i32);
        Self { reads: self.reads.times(factor), commits: self.commits.times(factor) }
    }
}
