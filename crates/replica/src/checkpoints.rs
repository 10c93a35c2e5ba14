//! Makes the table durable now and then, and trims the log behind it.
//!
//! No entry is trimmed before a synced checkpoint covers it. Those that all three replicas hold go
//! at once; the others stay while they fit, or while a peer that is pulling a snapshot needs them.
//! A replica that applies nothing writes nothing.

use std::time::Duration;

use huddle_store::Ticket;
use huddle_wire::Time;

use crate::Replica;
use crate::recovery::{APPLIED_KEY, encode_applied};

pub(crate) struct Checkpoints {
    /// The last entry that a synced checkpoint covers.
    durable_index: u64,
    running: Option<Running>,
    /// When the next one starts, if anything has been applied since the last.
    due: Option<Time>,
}

struct Running {
    ticket: Ticket,
    index: u64,
    began: Time,
}

impl Checkpoints {
    pub fn new(durable_index: u64) -> Self {
        Self { durable_index, running: None, due: None }
    }

    /// How long the running checkpoint has taken.
    pub fn delay(&self, now: Time) -> Duration {
        self.running.as_ref().map_or(Duration::ZERO, |running| now - running.began)
    }
}

impl Replica {
    pub(crate) fn advance_checkpoints(&mut self) {
        if self.is_swapping_table() {
            return;
        }
        self.note_synced_checkpoint();
        if self.checkpoints.running.is_none() && self.applied.index > self.checkpoints.durable_index
        {
            let due = *self.checkpoints.due.get_or_insert(self.now + self.config.timing.checkpoint);
            if self.now >= due || self.unsaved_bytes() >= self.config.checkpoint_bytes() {
                self.start_checkpoint();
                self.note_synced_checkpoint();
            }
        }
        self.trim_log();
    }

    pub(crate) fn checkpoint_timeout(&self) -> Time {
        self.checkpoints.due.filter(|_| !self.is_swapping_table()).unwrap_or(Time::NEVER)
    }

    pub(crate) fn table_is_full(&self) -> bool {
        self.table.unsynced_bytes() >= self.config.unsynced_table_bytes_max()
    }

    fn unsaved_bytes(&self) -> usize {
        let log = self.log();
        let applied_bytes =
            log.bytes_after(self.checkpoints.durable_index) - log.bytes_after(self.applied.index);
        applied_bytes.max(self.table.unsynced_bytes())
    }

    fn start_checkpoint(&mut self) {
        self.table.put(APPLIED_KEY, encode_applied(self.applied));
        let ticket = self.table.checkpoint();
        self.checkpoints.running =
            Some(Running { ticket, index: self.applied.index, began: self.now });
        self.checkpoints.due = None;
    }

    fn note_synced_checkpoint(&mut self) {
        let Some(running) = &self.checkpoints.running else { return };
        if self.table.synced() >= running.ticket {
            self.checkpoints = Checkpoints::new(running.index);
        }
    }

    fn trim_log(&mut self) {
        let held_by_all = match self.leadership {
            Some(_) => self.peers().map(|peer| self.matched(peer)).into_iter().min().unwrap_or(0),
            None => self.following.leader_trimmed,
        };
        let limit = self.checkpoints.durable_index.min(self.pinned_after());
        let log = self.raft.mut_store();
        log.trim(limit.min(held_by_all), 0);
        log.trim(limit, self.config.absent_log_bytes_max(self.table_bytes));
    }
}
