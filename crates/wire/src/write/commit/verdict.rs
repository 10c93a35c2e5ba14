//! What becomes of a prepared share, and how logs store that.

use huddle_base::UnixMillis;
use serde::{Deserialize, Serialize};

/// What becomes of a prepared share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub enum Verdict {
    /// Its changes are made.
    Commit {
        /// As in its `Prepared`.
        prepared_at: u64,
        /// The entry of the deciding cell's log.
        decided_at: u64,
        /// The commit's time of day.
        time: UnixMillis,
        /// The latest expiry that any of its shares has seen, or zero.
        expiry_seen: UnixMillis,
    },
    /// They are dropped.
    Abort,
}

/// Format 8 has only the first two.
#[derive(Serialize, Deserialize)]
enum Stored {
    Commit(u64, u64, UnixMillis),
    Abort,
    CommitAfterExpiry(u64, u64, UnixMillis, UnixMillis),
}

impl From<Verdict> for Stored {
    fn from(verdict: Verdict) -> Self {
        match verdict {
            Verdict::Commit { prepared_at, decided_at, time, expiry_seen: UnixMillis(0) } => {
                Self::Commit(prepared_at, decided_at, time)
            }
            Verdict::Commit { prepared_at, decided_at, time, expiry_seen } => {
                Self::CommitAfterExpiry(prepared_at, decided_at, time, expiry_seen)
            }
            Verdict::Abort => Self::Abort,
        }
    }
}

impl From<Stored> for Verdict {
    fn from(stored: Stored) -> Self {
        match stored {
            Stored::Commit(prepared_at, decided_at, time) => {
                Self::Commit { prepared_at, decided_at, time, expiry_seen: UnixMillis(0) }
            }
            Stored::CommitAfterExpiry(prepared_at, decided_at, time, expiry_seen) => {
                Self::Commit { prepared_at, decided_at, time, expiry_seen }
            }
            Stored::Abort => Self::Abort,
        }
    }
}
