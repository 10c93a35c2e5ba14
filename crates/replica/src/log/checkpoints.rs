//! Makes the table durable now and then. No entry may be trimmed before a synced checkpoint covers it.
//!
//! A replica that applies nothing writes nothing.

use std::time::Duration;

use huddle_base::Time;
use huddle_store::{Table, Ticket};
use huddle_wire::replica::Position;
use rand::Rng;
use rand::rngs::SmallRng;

use super::memory_log::MemoryLog;
use super::recovery::{APPLIED_KEY, encode_applied};
use crate::Config;

/// While entries keep coming, a checkpoint is put off to at most this many times the usual wait.
/// Guessed: fewer and larger ones write each page of the table less often.
const BUSY_WAIT_FACTOR: u32 = 6;

pub(crate) struct Checkpoints {
    /// The last entry that a synced checkpoint covers.
    durable_index: u64,
    running: Option<Running>,
    /// When the next one starts, if anything has been applied since the last.
    due: Option<Due>,
    /// What applying has handled since the last one began.
    work_bytes: usize,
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
        Self { durable_index, running: None, due: None, work_bytes: 0 }
    }

    pub fn durable_index(&self) -> u64 {
        self.durable_index
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// How long the running checkpoint has taken.
    pub fn delay(&self, now: Time) -> Duration {
        self.running.as_ref().map_or(Duration::ZERO, |running| now - running.began)
    }

    pub fn note_work(&mut self, bytes: usize) {
        self.work_bytes = self.work_bytes.saturating_add(bytes);
    }

    pub fn timeout(&self) -> Time {
        self.due.map_or(Time::NEVER, |due| due.at)
    }

    /// Starts a checkpoint when it is time, or enough has changed.
    pub fn advance(
        &mut self,
        now: Time,
        config: &Config,
        log: &MemoryLog,
        table: &mut dyn Table,
        applied: Position,
        random: &mut SmallRng,
    ) {
        self.note_synced(table);
        if self.running.is_some() || applied.index <= self.durable_index {
            return;
        }
        let due = self.next_due(now, applied.index, config.timing.checkpoint, random);
        self.due = Some(due);
        let applied_bytes = log.bytes_after(self.durable_index) - log.bytes_after(applied.index);
        if now >= due.at
            || applied_bytes.max(table.unsynced_bytes()) >= config.checkpoint_bytes()
            || self.work_bytes >= config.checkpoint_work_bytes()
        {
            self.start(now, table, applied);
            self.note_synced(table);
        }
    }

    pub fn start(&mut self, now: Time, table: &mut dyn Table, applied: Position) {
        table.put(APPLIED_KEY, encode_applied(applied));
        self.running =
            Some(Running { ticket: table.checkpoint(), index: applied.index, began: now });
        (self.due, self.work_bytes) = (None, 0);
    }

    /// The waits are random, so that servers which share a disk don't all write at once.
    fn next_due(&self, now: Time, index: u64, usual: Duration, random: &mut SmallRng) -> Due {
        let mut within = |wait: Duration| now + random.random_range(wait / 4..=wait);
        let at_latest = match self.due {
            Some(due) if due.index == index => return due,
            Some(due) => due.at_latest,
            None => within(usual * BUSY_WAIT_FACTOR),
        };
        Due { index, at: within(usual).min(at_latest), at_latest }
    }

    pub fn note_synced(&mut self, table: &mut dyn Table) {
        // Asked even when none is running, because the table starts its repacking from this call.
        let synced = table.synced();
        if let Some(running) = self.running.take_if(|running| synced >= running.ticket) {
            self.durable_index = running.index;
        }
    }
}
