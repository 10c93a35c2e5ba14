//! Writes the log asynchronously, and holds messages until what they claim is on disk.
//!
//! A held message is sent only when everything written before it was held has been synced. At most
//! [`WAITING_MAX`] messages and writes wait: later messages are dropped, and later changes stay in
//! the log until they can share one write.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_store::{Log, Ticket};
use huddle_wire::replica::Position;

use super::memory_log::MemoryLog;
use super::recovery::SavedState;
use crate::{Event, Timing};

/// Guessed: a second of syncs of a millisecond each, after which a leader hands over anyway.
const WAITING_MAX: usize = 1024;

pub(crate) struct LogWriter {
    disk: Box<dyn Log>,
    written_state: Option<SavedState>,
    synced_state: Option<SavedState>,
    /// Messages that wait for the next write.
    held: Vec<Event>,
    held_count: usize,
    unsynced: VecDeque<Write>,
    /// Whether the latest write didn't ask for a sync.
    owes_sync: bool,
    trial: Trial,
}

/// A sync that is made to learn whether the disk works, however slowly.
#[derive(Clone, Copy)]
enum Trial {
    None,
    Wanted,
    Running(Ticket),
    Passed { at: Time, took: Duration },
}

/// One write, and what waits for it.
struct Write {
    ticket: Ticket,
    began: Time,
    state: SavedState,
    /// The end of the log that it leaves on disk.
    last: Position,
    held: Vec<Event>,
}

impl LogWriter {
    pub fn new(disk: Box<dyn Log>, written_state: Option<SavedState>) -> Self {
        Self {
            disk,
            written_state,
            synced_state: written_state,
            held: Vec::new(),
            held_count: 0,
            unsynced: VecDeque::new(),
            owes_sync: false,
            trial: Trial::None,
        }
    }

    /// Whether the disk has just passed a trial. If not, one begins. A slow disk's counts for
    /// longer, so that two replicas' overlap.
    pub fn try_disk(&mut self, now: Time, timing: Timing) -> bool {
        let lasts = |took: Duration| (timing.lease + took * 2).min(timing.exclude_after);
        match self.trial {
            Trial::Passed { at, took } if now < at + lasts(took) => return true,
            Trial::Passed { .. } | Trial::None => self.trial = Trial::Wanted,
            Trial::Wanted | Trial::Running(_) => {}
        }
        false
    }

    pub fn hold(&mut self, message: Event) {
        if self.held_count >= WAITING_MAX {
            probe::hit("replica: too many messages wait for a sync");
            return;
        }
        self.held_count += 1;
        self.held.push(message);
    }

    /// Forgets every message that waits.
    pub fn drop_held(&mut self) {
        self.held.clear();
        self.unsynced.iter_mut().for_each(|write| write.held.clear());
        self.held_count = 0;
    }

    /// Hands all changes to the disk as one write. With `puts_off_sync`, mere entries wait for a later
    /// call's sync.
    pub fn write(
        &mut self,
        now: Time,
        log: &mut MemoryLog,
        state: &SavedState,
        puts_off_sync: bool,
    ) {
        if self.is_full() {
            return;
        }
        let state_changed = self.written_state.as_ref() != Some(state);
        // The last place in the queue is kept for a write that syncs.
        let has_room = self.unsynced.len() + 1 < WAITING_MAX;
        let is_trial = matches!(self.trial, Trial::Wanted);
        let must_sync = state_changed || is_trial;
        let syncs = !puts_off_sync || !has_room || must_sync || !self.held.is_empty();
        let ticket = if !syncs && log.is_dirty() {
            self.owes_sync = true;
            self.disk.write_without_sync(log.take_write())
        } else if syncs && (log.is_dirty() || must_sync || self.owes_sync) {
            let mut write = log.take_write();
            write.state = state_changed.then(|| state.encode());
            (self.written_state, self.owes_sync) = (Some(*state), false);
            self.disk.write(write)
        } else if let Some(latest) = self.unsynced.back_mut() {
            return latest.held.append(&mut self.held);
        } else if self.held.is_empty() {
            return;
        } else {
            Ticket(0)
        };
        if is_trial {
            self.trial = Trial::Running(ticket);
        }
        let held = std::mem::take(&mut self.held);
        self.unsynced.push_back(Write {
            ticket,
            began: now,
            state: *state,
            last: log.last(),
            held,
        });
    }

    /// Once the oldest write is durable: the end of its log, and the messages that waited for it.
    pub fn pop_synced(&mut self, now: Time) -> Option<(Position, Vec<Event>)> {
        let ticket = self.unsynced.front()?.ticket;
        if ticket > self.disk.synced() && !planted::is_on(Bug::AcknowledgeBeforeSync) {
            return None;
        }
        let write = self.unsynced.pop_front()?;
        if matches!(self.trial, Trial::Running(it) if it == ticket) {
            self.trial = Trial::Passed { at: now, took: now - write.began };
        }
        self.held_count -= write.held.len();
        self.synced_state = Some(write.state);
        Some((write.last, write.held))
    }

    /// The state that a crash now would leave, unless a later write has reached the disk too.
    pub fn synced_state(&self) -> Option<&SavedState> {
        self.synced_state.as_ref()
    }

    /// Whether the disk has too many writes to take another.
    pub fn is_full(&self) -> bool {
        self.unsynced.len() >= WAITING_MAX
    }

    /// Whether [`LogWriter::write`] has something to do.
    pub fn is_behind(&self, log: &MemoryLog, state: &SavedState) -> bool {
        let changed = log.is_dirty() || self.written_state.as_ref() != Some(state);
        !self.is_full() && (changed || !self.held.is_empty() || matches!(self.trial, Trial::Wanted))
    }

    /// Whether everything handed to the disk is durable.
    pub fn is_synced(&self) -> bool {
        self.unsynced.is_empty()
    }

    /// How long the oldest unsynced write has waited.
    pub fn delay(&self, now: Time) -> Duration {
        self.unsynced.front().map_or(Duration::ZERO, |write| now - write.began)
    }
}
