//! What the coordinator must know of the servers' programs, to restart them in waves and to finalize an upgrade.

use serde::{Deserialize, Serialize};

use crate::version::{FormatVersion, Versions, made_up};
use crate::{CellId, ServerId};

/// What a server says of the program that it runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    /// Such as `0.8.1`.
    pub release: String,
    /// What it speaks, and the minimum that its folder has synced.
    pub versions: Versions,
    /// The newest format of the oldest gateway or tool that is connected to it.
    pub oldest_caller: Option<FormatVersion>,
    /// Whether it does all that it did before it was restarted, and isn't stopping.
    pub is_ready: bool,
}

impl Program {
    /// The name of this build's release.
    pub fn own_release() -> String {
        let suffix = if made_up::is_acted() { "+made-up" } else { "" };
        [env!("CARGO_PKG_VERSION"), suffix].concat()
    }

    /// The newest format that it speaks.
    pub fn newest(&self) -> FormatVersion {
        self.versions.supported.newest
    }
}

/// One run of a server's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The server.
    pub server: ServerId,
    /// As in its heartbeats.
    pub incarnation: u64,
}

/// Servers that are to be restarted together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wave {
    /// The runs that are to end. So a wave that is asked for again restarts nobody twice.
    pub runs: Vec<Run>,
    /// Whether the coordinator tells them to stop. If not, the operator ends them once the wave is admitted.
    pub stops_them: bool,
    /// The asking command's own number. So of two that ask for the same runs, only one is admitted.
    pub roll: u64,
}

/// Why the coordinator wants a server's process to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stop {
    /// Its wave has been admitted.
    InWave,
    /// Its replica of this cell differs from the other two, so it must give that disk up.
    Odd(CellId),
}

/// A hash of all that a cell's entries have changed in its table, up to the entry `index`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    /// The entry.
    pub index: u64,
    /// The hash.
    pub hash: u32,
}

/// A cell's replicas have got different results from one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mismatch {
    /// The cell.
    pub cell: CellId,
    /// They differ from this entry on, or an earlier one.
    pub index: u64,
    /// The one that differs from the other two; none if all three differ.
    pub odd: Option<ServerId>,
}
