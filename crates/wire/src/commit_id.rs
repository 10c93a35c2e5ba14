//! The names of attempts at commits.

use serde::{Deserialize, Serialize};

use crate::{CellId, RouterId};

/// Whoever numbers a series of commits: a router, and its place among its siblings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Writer(pub RouterId, pub u64);

/// One of a writer's series of commits in one deciding cell. It carries one at a time, so the cell
/// need only keep the outcome of the latest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lane(pub Writer, pub u32);

/// Names one attempt at a commit. An attempt has one outcome, however often it is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommitId {
    /// The cell that decides it.
    pub decider: CellId,
    /// Its lane there.
    pub lane: Lane,
    /// Above that of every earlier attempt in its lane.
    pub number: u64,
    /// An entry that the cell had applied before the attempt began, its *mark*. A cell that has
    /// forgotten no later outcome knows whether it has met this attempt.
    pub since: u64,
}
