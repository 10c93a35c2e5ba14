//! The CPU time that a server has used, and the work that it did with it.
//!
//! The coordinator works out from these what visits and moves cost, and how busy each cell is.
//! They are running totals, so a lost heartbeat loses nothing. None of it affects an answer.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use huddle_base::Time;

/// One reading of a server's CPU clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuTime {
    /// What all threads of the process have used, the kernel's work for them included.
    pub process_micros: u64,
    /// For how long the server was fully busy: its CPU time over the cores that it can use, that of
    /// its one thread of logic, or that of its machine's average core, whichever counted for most.
    /// It rises by at most a second each second.
    pub busy_micros: u64,
}

/// How the thread that runs a server's logic has fared since it started. It is never sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadTime {
    /// For how long it has run.
    pub ran: Duration,
    /// For how long it had work, and was kept from running.
    pub waited: Duration,
}

/// How a server's link to another has fared since it was last asked. It is never sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Packets {
    /// How many it has sent.
    pub sent: u32,
    /// How many were lost, though they met no queue that would explain it.
    pub lost: u32,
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

impl Work {
    /// What was done after `earlier`; none if a count fell, as when a replica was started again.
    pub fn since(&self, earlier: &Self) -> Option<Self> {
        Some(Self {
            visits: self.visits.checked_sub(earlier.visits)?,
            items_served: self.items_served.checked_sub(earlier.items_served)?,
            bytes_served: self.bytes_served.checked_sub(earlier.bytes_served)?,
            items_observed: self.items_observed.checked_sub(earlier.items_observed)?,
            write_entries: self.write_entries.checked_sub(earlier.write_entries)?,
            writes: self.writes.checked_sub(earlier.writes)?,
            move_entries: self.move_entries.checked_sub(earlier.move_entries)?,
            move_steps: self.move_steps.checked_sub(earlier.move_steps)?,
            items_arrived: self.items_arrived.checked_sub(earlier.items_arrived)?,
        })
    }
}

/// What the cluster has lately measured of its own costs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MeasuredCosts {
    /// A server's CPU time for one visit, beyond its items and bytes.
    pub visit_micros: f32,
    /// All servers' CPU time for one moved item.
    pub move_micros: f32,
    /// The price of a move that follows from those, smoothed and bounded.
    pub price_visits: f32,
}

/// What placement gained and spent, in visits: as totals, or as amounts a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Visits {
    /// The visits that queries of several items made.
    pub made: f64,
    /// Those that they would have made with hashing.
    pub if_hashed: f64,
    /// The permits that moves and copies took, times the measured price of a move.
    pub spent_on_moves: f64,
}

impl Visits {
    /// The visits saved, less the cost of moves. It is negative if placement made a loss.
    pub fn net_saved(&self) -> f64 {
        self.if_hashed - self.made - self.spent_on_moves
    }
}

/// Prices and savings, as the coordinator's present leader has seen them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Accounts {
    /// The price at which ledgers buy a move, in visits.
    pub move_price: f32,
    /// What a move has lately had to save to win a permit; zero while there are enough.
    pub scarcity_price: f32,
    /// The share of queries that ledgers learn from.
    pub observed_share: f32,
    /// None until the cluster has been busy enough to measure them.
    pub measured: Option<MeasuredCosts>,
    /// Since that leader was elected.
    pub total: Visits,
    /// Over the last few seconds.
    pub per_second: Visits,
}
