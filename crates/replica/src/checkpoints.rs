//! Makes the table durable now and then, and trims the log behind it.
//!
//! No entry is trimmed before a synced checkpoint covers it. Those that all three replicas hold go
//! at once; the others stay while they fit, or while a peer that is pulling a snapshot needs them.
//! A replica that applies nothing writes nothing.

use std::time::Duration;

use huddle_store::Ticket;
use huddle_wire::Time;
use rand::Rng;

use crate::Replica;
use crate::recovery::{APPLIED_KEY, encode_applied};

/// While entries keep coming, a checkpoint is put off to at most this many times the usual wait.
/// Fewer and larger ones write each page of the table less often.
const BUSY_WAIT_FACTOR: u32 = 6;

pub(crate) struct Checkpoints {
    /// The last entry that a synced checkpoint covers.
    durable_index: u64,
    running: Option<Running>,
    /// When the next one starts, if anything has been applied since the last.
    due: Option<Due>,
}

#[derive(Clone, Copy)]
struct Due {
    /// What had been applied when `at` was worked out.
    index: u64,
    at: Time,
    at_latest: Time,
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
            let due = self.next_due();
            self.checkpoints.due = Some(due);
            if self.now >= due.at || self.unsaved_bytes() >= self.config.checkpoint_bytes() {
                self.start_checkpoint();
                self.note_synced_checkpoint();
            }
        }
        self.trim_log();
    }

    pub(crate) fn checkpoint_timeout(&self) -> Time {
        self.checkpoints.due.filter(|_| !self.is_swapping_table()).map_or(Time::NEVER, |due| due.at)
    }

    pub(crate) fn table_is_full(&self) -> bool {
        self.table.unsynced_bytes() >= self.config.unsynced_table_bytes_max()
    }

    /// The waits are random, so that servers which share a disk don't all write at once.
    fn next_due(&mut self) -> Due {
        let (now, index, usual) = (self.now, self.applied.index, self.config.timing.checkpoint);
        let mut within = |wait: Duration| now + self.random.random_range(wait / 4..=wait);
        let at_latest = match self.checkpoints.due {
            Some(due) if due.index == index => return due,
            Some(due) => due.at_latest,
            None => within(usual * BUSY_WAIT_FACTOR),
        };
        Due { index, at: within(usual).min(at_latest), at_latest }
    }

    fn unsaved_bytes(&self) -> usize {
        let log = self.log();
        let applied_bytes =
            log.bytes_after(self.checkpoints.durable_index) - log.bytes_after(self.applied.index);
        applied_bytes.max(self.table.unsynced_bytes())
    }

    pub(crate) fn start_checkpoint(&mut self) {
        self.table.put(APPLIED_KEY, encode_applied(self.applied));
        let ticket = self.table.checkpoint();
        self.checkpoints.running =
            Some(Running { ticket, index: self.applied.index, began: self.now });
        self.checkpoints.due = None;
    }

    fn note_synced_checkpoint(&mut self) {
        // Asked even when none is running, because the table tidies up a little each time.
        let synced = self.table.synced();
        let Some(running) = &self.checkpoints.running else { return };
        if synced >= running.ticket {
            self.checkpoints = Checkpoints::new(running.index);
        }
    }

    fn trim_log(&mut self) {
        let held_by_all = match self.leadership {
            Some(_) => self.peers().map(|peer| self.matched(peer)).into_iter().min().unwrap_or(0),
            None => self.following.leader_trimmed,
        };
        let limit = self.checkpoints.durable_index.min(self.pinned_after());
        let limit = limit.min(self.raft.raft_log.persisted);
        let log = self.raft.mut_store();
        log.trim(limit.min(held_by_all), 0);
        log.trim(limit, self.config.absent_log_bytes_max(self.table_bytes));
    }
}
