//! What a replica is told when it starts.

use std::time::Duration;

use huddle_wire::{Seats, ServerId};

/// Derived in `journal/scale.md`: the log then outlasts the check of the table at a restart.
const TABLE_BYTES_PER_LOG_BYTE: u64 = 64;
/// How many times its usual size the log may reach for a peer that is behind. Guessed: 512 MiB of
/// memory on a server.
const LOG_GROWTH_MAX: usize = 32;

/// How one replica starts.
#[derive(Clone, Debug)]
pub struct Config {
    /// This server.
    pub me: ServerId,
    /// Who sits where, as far as the caller knows. A higher generation on disk or from a peer wins.
    pub seats: Seats,
    /// Whether `seats` may be from before this server was replaced. An empty disk then takes no part
    /// until a leader answers it, or [`Replica::confirm_seats`](crate::Replica::confirm_seats).
    pub doubts_seats: bool,
    /// Whether the caller has seen this server gain its seat. That tells a new holder from one that has
    /// lost its disk, if the seats don't name their last change.
    pub is_new_holder: bool,
    // Gains fewer syncs on a leader; that wasn't measured apart from the changes that came with it.
    // Off because it is no use to a group with few entries, as the coordinator is. A node turns it
    // on for every cell. See journal/cheap-entries.md.
    /// Whether a leader syncs its own log only with its pings, while both followers' disks keep
    /// up. It is worth it where the leader is busy, and entries are many.
    pub defers_leader_syncs: bool,
    /// The same on all three replicas.
    pub timing: Timing,
    /// The log is trimmed to about this size, in memory and on disk. For a peer that is away or
    /// being rebuilt, it may grow to 32 times as much.
    pub log_bytes_max: usize,
    /// Draws incarnations, tokens and jitter. **It must differ at every start.**
    pub seed: u64,
}

impl Config {
    /// The defaults: 32 MiB of log. A server asks for 16 MiB.
    pub fn new(me: ServerId, seats: Seats, seed: u64) -> Self {
        Self {
            me,
            seats,
            doubts_seats: false,
            is_new_holder: false,
            defers_leader_syncs: false,
            timing: Timing::default(),
            log_bytes_max: 32 << 20,
            seed,
        }
    }
}

/// The other bounds follow from the log's, so that a test with a small log reaches all of them.
/// The ratios are guessed.
impl Config {
    /// The size of one message of entries or pairs, unless a single one is larger.
    pub(crate) fn page_bytes(&self) -> usize {
        (self.log_bytes_max / 64).clamp(256, 1 << 20)
    }

    /// A leader refuses proposals while this much is unapplied.
    pub(crate) fn unapplied_bytes_max(&self) -> usize {
        (self.log_bytes_max / 4).max(64 << 10)
    }

    /// A replica takes no more entries while its own disk lacks this much. At 16 MiB a second, that
    /// is two writes to a disk that takes 0.2 s for each of the four syncs of a new log file.
    pub(crate) fn unsynced_log_bytes_max(&self) -> usize {
        self.unapplied_bytes_max().saturating_mul(16)
    }

    /// A follower without a lease is waited for if it lacks this much of what is committed. Less may
    /// merely be on its way to a distant one.
    pub(crate) fn unheld_bytes_max(&self) -> usize {
        self.unapplied_bytes_max() / 4
    }

    /// A checkpoint starts early once this much has been applied.
    pub(crate) fn checkpoint_bytes(&self) -> usize {
        self.log_bytes_max / 4
    }

    /// It also starts once applying has handled this much: on a server, about a second of wide sets.
    pub(crate) fn checkpoint_work_bytes(&self) -> usize {
        self.log_bytes_max.saturating_mul(4)
    }

    /// Applying and pulling wait while this much of the table is only in memory.
    pub(crate) fn unsynced_table_bytes_max(&self) -> usize {
        self.log_bytes_max.saturating_mul(2).max(1 << 20)
    }

    /// With this much of a table only in memory, large commands are throttled.
    pub(crate) fn crowded_table_bytes(&self) -> usize {
        self.unsynced_table_bytes_max() / 2
    }

    /// How much log is kept for a peer that is away. A large table takes long to check at a
    /// restart, and far longer to copy, so it is worth more log.
    pub(crate) fn absent_log_bytes_max(&self, table_bytes: u64) -> usize {
        let share = usize::try_from(table_bytes / TABLE_BYTES_PER_LOG_BYTE).unwrap_or(usize::MAX);
        share.clamp(self.log_bytes_max, self.log_bytes_max.saturating_mul(LOG_GROWTH_MAX))
    }

    /// How much is kept for a follower that answers, but lags: as much as a copy of the table would
    /// take, while the disk has space to spare. Measured: a server's 256 MiB take over twice that of memory.
    pub(crate) fn lagging_log_bytes_max(&self, table_bytes: u64) -> usize {
        let table_bytes = usize::try_from(table_bytes).unwrap_or(usize::MAX);
        table_bytes.clamp(self.log_bytes_max, self.pinned_log_bytes_max())
    }

    /// How far the log may grow for a peer that is taking in a copy of the table.
    pub(crate) fn pinned_log_bytes_max(&self) -> usize {
        self.log_bytes_max.saturating_mul(LOG_GROWTH_MAX / 2)
    }

    /// How much of the table may have changed behind such a copy, and wait to be sent again.
    pub(crate) fn resent_bytes_max(&self) -> usize {
        self.log_bytes_max.saturating_mul(LOG_GROWTH_MAX)
    }

    /// A transfer keeps its last view once it has no more than this to send again.
    pub(crate) fn last_view_bytes_max(&self) -> usize {
        self.log_bytes_max.saturating_mul(2)
    }
}

/// What a regular chore adds to its interval, so that a ping comes first and [takes it along](crate::Replica::chores_horizon).
/// Derived: timers are rounded up to a millisecond, and the longest interval has twenty pings.
pub const CHORE_GRACE: Duration = Duration::from_millis(25);

/// A group's timers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// How often a leader renews its lease. Lost messages are sent again as often. Guessed.
    pub renew: Duration,
    /// How long a lease lasts, from when it was asked for. Derived: two in a row, and an election,
    /// fit in the 2 s for which a fault may stop a cell.
    pub lease: Duration,
    /// The most that a follower waits beyond its promise before it campaigns. Guessed;
    /// `journal/leases.md` measures the elections that result.
    pub election_jitter: Duration,
    /// How long a log write may take before its replica stops leading. Derived: with a lease
    /// for the handover, it is within those 2 s.
    pub disk_stall: Duration,
    /// How long a replica may be silent before the other two exclude it from their quorums. Derived: with an
    /// election, it is within the 10 s of `docs/promises.md`.
    pub exclude_after: Duration,
    /// How long the last applied entry may wait for a checkpoint of the table. Guessed.
    pub checkpoint: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            renew: Duration::from_millis(100),
            lease: Duration::from_millis(600),
            election_jitter: Duration::from_millis(150),
            disk_stall: Duration::from_secs(1),
            exclude_after: Duration::from_secs(6),
            checkpoint: Duration::from_secs(5),
        }
    }
}
