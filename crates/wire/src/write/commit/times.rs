//! The one time of day at which a commit takes effect, though its shares run at different times, on
//! clocks that differ.
//!
//! Each share runs as of its own cell's clock, and says for which [`Times`] its run holds. The commit's time
//! is the latest that any cell's clock showed once its keys were locked, and must be among the times of all.
//! A time to live that a share has set is made to run from the commit's time, when its changes are made.
//!
//! A prepared share that doesn't hold until then is run again as of that time, and keeps its lock. If it
//! is the last share that comes too late, the next attempt prepares that one too, and its Decide has no
//! keys. The time then stands still, so a commit gets through however fast its keys expire.
//!
//! No share runs as of a time that its own cell's clock hasn't reached. A commit that needs one to waits for
//! that. So does one whose cell is in doubt of the time, if the difference matters: it takes the latest time
//! that is possible, and runs once that has surely come. One that only sets times to live needn't keep its keys
//! locked for that: it waits first, and then brings that time along.

use std::time::Duration;

use huddle_base::UnixMillis;
use serde::{Deserialize, Serialize};

/// The times of day at which some shares or reads would do just what they did. There may be none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Times {
    /// The first: the time as of which they ran.
    pub from: UnixMillis,
    /// The last. After it a key that they relied on has expired, or a time that they told is wrong.
    pub until: UnixMillis,
}

/// All times since 1970.
impl Default for Times {
    fn default() -> Self {
        Self { from: UnixMillis(0), until: UnixMillis::NEVER }
    }
}

/// The latest times that a cell's answers have relied on. They stand though its clocks are set back, until an
/// operator accepts that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsedTimes {
    /// The map's [count](crate::ordered::Ordered::clocks_accepted) since which they were used.
    pub clocks_accepted: u64,
    /// A script has seen this with one of its keys.
    pub shown: UnixMillis,
    /// One of its keys is absent for this expiry.
    pub expired: UnixMillis,
}

impl UsedTimes {
    /// Those of both, unless an operator has since given up the one's.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        if self.clocks_accepted != other.clocks_accepted {
            return std::cmp::max_by_key(self, other, |it| it.clocks_accepted);
        }
        Self {
            shown: self.shown.max(other.shown),
            expired: self.expired.max(other.expired),
            ..self
        }
    }

    /// The later of the two.
    pub fn latest(self) -> UnixMillis {
        self.shown.max(self.expired)
    }

    /// Without those that are earlier than `time`.
    #[must_use]
    pub fn since(self, time: UnixMillis) -> Self {
        let kept = |it| if it < time { UnixMillis(0) } else { it };
        Self { shown: kept(self.shown), expired: kept(self.expired), ..self }
    }
}

impl Times {
    /// The times that both have.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self { from: self.from.max(other.from), until: self.until.min(other.until) }
    }

    /// These end before `time`, and their cell's clock showed `clock`. This is how long it will take until
    /// the cell can say something else.
    pub fn wait_for(self, time: UnixMillis, clock: UnixMillis) -> Duration {
        if clock < self.until { self.until.plus(1) } else { time }.since(clock)
    }

    /// Whether there is none.
    pub fn is_empty(self) -> bool {
        self.until < self.from
    }
}
