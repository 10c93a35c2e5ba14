//! One of the three replicas of a Raft group.
#![allow(unused_variables, missing_docs)]

mod config;

use std::time::Duration;

use bytes::Bytes;
use huddle_store::{Disk, LogEntry, Table};
use huddle_wire::replica::ReplicaMessage;
use huddle_wire::{Seats, ServerId, Time};

pub use config::{Config, Timing};
pub use huddle_wire::replica::Position;

/// Why a command wasn't added to the log. It will certainly never be applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// This replica doesn't lead, or is resigning.
    #[error("this replica doesn't lead")]
    NotLeader,
    /// Too much is waiting to be applied.
    #[error("too many commands are waiting")]
    Busy,
}

/// Something that the caller must act on.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// Send this.
    Send(ServerId, ReplicaMessage),
    /// Some unapplied entries were dropped or replaced: read [`Replica::unapplied`] afresh.
    Truncated,
    /// The table is now a peer's snapshot: forget all that was derived from it or from the log.
    TableReplaced,
}

pub struct Replica {
    disk: Disk,
    seats: Seats,
}

impl Replica {
    pub fn new(config: Config, disk: Disk, now: Time) -> Self {
        Self { disk, seats: config.seats }
    }
    /// Ignored unless the generation is higher.
    pub fn set_seats(&mut self, seats: Seats) {}
    pub fn seats(&self) -> Seats {
        self.seats
    }
    pub fn allow_bootstrap(&mut self, allowed: bool) {}
    pub fn handle_message(&mut self, now: Time, from: ServerId, message: ReplicaMessage) {}
    /// The command took effect if and only if the entry applied at that index has that term.
    pub fn propose(&mut self, command: Bytes) -> Result<Position, ProposeError> {
        Err(ProposeError::NotLeader)
    }
    pub fn advance(&mut self, now: Time) {}
    pub fn poll_event(&mut self) -> Option<Event> {
        None
    }
    /// The next entry with `index <= limit_index` that may be applied. Its command may be empty.
    pub fn next_to_apply(&mut self, now: Time, limit_index: u64) -> Option<LogEntry> {
        None
    }
    /// The entries above both `after_index` and `applied()`.
    pub fn unapplied(&self, after_index: u64) -> impl Iterator<Item = &LogEntry> {
        std::iter::empty()
    }
    pub fn table(&self) -> &dyn Table {
        &*self.disk.table
    }
    /// Only for applying the entry just returned by `next_to_apply`.
    pub fn table_mut(&mut self) -> &mut dyn Table {
        &mut *self.disk.table
    }
    pub fn term(&self) -> u64 {
        0
    }
    pub fn applied(&self) -> u64 {
        0
    }
    pub fn last_index(&self) -> u64 {
        0
    }
    pub fn leader(&self) -> Option<ServerId> {
        None
    }
    pub fn leads(&self) -> bool {
        false
    }
    pub fn joined(&self) -> bool {
        false
    }
    pub fn may_read(&self, now: Time) -> bool {
        false
    }
    pub fn grant_span(&mut self, now: Time) -> Option<Duration> {
        None
    }
    pub fn resign(&mut self, now: Time) {}
    pub fn has_resigned(&self) -> bool {
        true
    }
    pub fn poll_timeout(&self) -> Time {
        Time::NEVER
    }
}
