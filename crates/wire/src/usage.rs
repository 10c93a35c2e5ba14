//! The CPU time that a server has used, and the work that it did with it.
//!
//! The coordinator works out from these what visits and moves cost, and how busy each cell is.
//! They are running totals, so a lost heartbeat loses nothing. None of it affects an answer.

use serde::{Deserialize, Serialize};

use crate::Time;

/// One reading of a server's CPU clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuTime {
    /// What all threads of the process have used, the kernel's work for them included.
    pub process_micros: u64,
    /// For how long the server was fully busy: its CPU time over the cores that it can use, or that
    /// of its one thread of logic if that was more. It rises by at most a second each second.
    pub busy_micros: u64,
}

/// What one replica of a cell has done since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    /// Reads that it answered.
    pub visits: u64,
    /// The items in those answers.
    pub items_served: u64,
    /// The bytes of their values.
    pub bytes_served: u64,
    /// Items that all three replicas served while this one kept the ledger.
    pub items_observed: u64,
    /// Log entries of clients' writes that it applied.
    pub write_entries: u64,
    /// The writes in those entries.
    pub writes: u64,
    /// Log entries of moves that it applied.
    pub move_entries: u64,
    /// The steps in those entries, each counted once for each of its items.
    pub move_steps: u64,
    /// Items that its cell adopted.
    pub items_arrived: u64,
}

/// Both, at one instant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// That instant, on the server's own clock.
    pub at: Time,
    /// The CPU time until then.
    pub cpu: CpuTime,
    /// The work until then.
    pub work: Work,
    /// Whether the server then led its cell.
    pub leads: bool,
}
