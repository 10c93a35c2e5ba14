//! What a replica is told when it starts.

use std::time::Duration;

use huddle_wire::{Seats, ServerId};

/// How one replica starts.
#[derive(Clone, Debug)]
pub struct Config {
    /// This server.
    pub me: ServerId,
    /// Who sits where, as far as the caller knows. A higher generation on disk or from a peer wins.
    pub seats: Seats,
    /// Whether the group has never held anything, so that three empty disks may start it.
    pub may_bootstrap: bool,
    /// The operator's override: come back with one peer's answer, or beside two empty disks.
    /// Acknowledged writes are lost if this disk is in fact old.
    pub trust_own_disk: bool,
    /// The same on all three replicas.
    pub timing: Timing,
    /// The log is trimmed to about this size, in memory and on disk.
    pub log_bytes_max: usize,
    /// Draws nonces, tokens and jitter. **It must differ at every start.**
    pub seed: u64,
}

impl Config {
    /// The defaults: no bootstrap, no override, and 32 MiB of log.
    pub fn new(me: ServerId, seats: Seats, seed: u64) -> Self {
        Self {
            me,
            seats,
            may_bootstrap: false,
            trust_own_disk: false,
            timing: Timing::default(),
            log_bytes_max: 32 << 20,
            seed,
        }
    }
}

/// A group's timers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// How often a leader renews its lease. Lost messages are sent again as often.
    pub renew: Duration,
    /// How long a lease lasts, from when it was asked for.
    pub lease: Duration,
    /// The most that a follower waits beyond its promise before it campaigns.
    pub election_jitter: Duration,
    /// How long a log write may take before its replica stops leading.
    pub disk_stall: Duration,
    /// How long applied entries may wait for a checkpoint of the table.
    pub checkpoint: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            renew: Duration::from_millis(100),
            lease: Duration::from_millis(600),
            election_jitter: Duration::from_millis(150),
            disk_stall: Duration::from_secs(1),
            checkpoint: Duration::from_secs(5),
        }
    }
}
