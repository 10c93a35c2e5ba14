//! How cells come to know every router that may believe them, and how they forget one.
//!
//! A router *enrols* in each cell's log. A ban or a recovery can then wait for exactly those routers, and no request
//! has to show that nothing of the kind has happened. A router that isn't enrolled is as safe, and slower.
//!
//! # Forgetting a router that may only be frozen
//!
//! Each enrolment has an *epoch*. When a router falls silent, the coordinator begins the next epoch, and the others
//! enrol again. Each cell then logs that epoch as its *floor*, which every reply shows. A router relies on no enrolment
//! below a floor that it has seen. So once **every** cell has that floor, lower enrolments are of no use anywhere, and
//! are forgotten. Timers only decide when that begins. `journal/routers-enrol.md` has the reasons and a model.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{CellId, RouterId, ServerId};

/// A router calls some cells this often. Guessed: as often as cells report.
pub const CALL_INTERVAL: Duration = Duration::from_secs(1);
/// One that hasn't called for this long is silent. Derived: two calls may be lost, and a report be late.
pub const SILENCE: Duration = Duration::from_secs(4);
/// A router uses a cell's copies for this long after it has sent an enrolment that was renewed. Guessed: it outlasts
/// an election and an overload's delays, and an operator takes as long to come.
pub const LEASE: Duration = Duration::from_secs(30);
/// A router that is said to be off is forgotten this long after its last renewal. Derived: a tenth more, for clocks' rates.
pub const FORGET_AFTER: Duration = Duration::from_secs(33);
/// A roster takes no more. Guessed: forty times the routers of the largest cluster that was tried.
pub const ROUTERS_MAX: usize = 1 << 14;
/// A router with a longer name isn't enrolled. Derived: a program's, a host's and a number.
pub const NAME_BYTES_MAX: usize = 384;

/// Routers, each with what an operator knows it by.
pub type Named = BTreeMap<RouterId, String>;

/// An enrolment. It is kept until the router withdraws, or the first `cells` all have a floor above its epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Its epoch.
    pub epoch: u32,
    /// How many cells the router's map had, removed ones included. It holds for no later cell.
    pub cells: u16,
}

impl Standing {
    /// Whether it is kept for at least as long as `other`.
    pub fn includes(self, other: Self) -> bool {
        self.epoch >= other.epoch && self.cells >= other.cells
    }

    /// The least that includes both.
    pub fn with(self, other: Self) -> Self {
        Self { epoch: self.epoch.max(other.epoch), cells: self.cells.max(other.cells) }
    }
}

/// What a server's log says of enrolments, whether or not those entries are applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// Enrolments of earlier epochs may be forgotten.
    pub epoch: u32,
    /// The cell has been drained. Routers are forgotten without it, so its copies must not be used.
    pub is_sealed: bool,
}

/// No router may use one owner's copies at the server `holder`, if their session has this number or a lower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ban {
    /// A cell keeps only each server's highest ban.
    pub holder: ServerId,
    /// The last session that is banned.
    pub through: u64,
}

/// From a router to a server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FromRouter {
    /// The process.
    pub router: RouterId,
    /// The cell that it takes the server to be in.
    pub cell: CellId,
    /// As in a request.
    pub history: u64,
    /// What is said.
    pub body: RouterSays,
}

/// What a router says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum RouterSays {
    /// It runs, and can be reached here. Half of the cells have enrolled it in this `epoch`, if any.
    Call { epoch: Option<u32> },
    /// It wants at least this standing, and has the cell's bans up to that log entry. `sent_micros` is by its own clock.
    Enrol { wanted: Standing, name: String, bans_through: u64, sent_micros: u64 },
    /// It relies on no enrolment, and never will again.
    Withdrawn,
}

/// From a server to a router.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ToRouter {
    /// Whom it is for.
    pub router: RouterId,
    /// The one that the router has named.
    pub cell: CellId,
    /// What is said.
    pub body: CellSays,
}

/// What a server says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum CellSays {
    /// The answer to a call, from a replica that works with another. It knows of this `epoch`.
    Heard { epoch: u32 },
    /// The cell's log has this standing. With `bans`, the router has all that the log had up to `bans_through`.
    /// Its [`LEASE`] runs from `renewed_micros`, which it has sent.
    Enrolled { standing: Standing, bans: Vec<Ban>, bans_through: u64, renewed_micros: Option<u64> },
    /// A recovery has locked the server, and waits for the router to withdraw.
    Withdraw,
}

/// A leader's part of its report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RosterReport {
    /// The applied floor.
    pub floor: u32,
    /// The latest epoch on the roster, and the router in it that this leader has heard least lately.
    pub quietest: Option<(u32, RouterId)>,
    /// The routers that have called since the last report, each with the epoch that it named.
    pub callers: Vec<(RouterId, Option<u32>)>,
}

/// The coordinator's part of its directive. Each number is true for good, however late it comes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turnover {
    /// Routers should enrol in this epoch.
    pub epoch: u32,
    /// Cells should log this floor.
    pub floor: u32,
    /// So many cells all have this epoch as their floor, or have been removed.
    pub reached: Standing,
}
