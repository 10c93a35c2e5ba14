//! What one connection tells operators of its commands: `INFO commandstats` and `errorstats`, its line
//! of `CLIENT LIST`, and the lines of `MONITOR`.
//!
//! A pipeline's commands are carried out together, so they share its time equally. They are counted
//! here as they are parsed, and added to the thread's totals once all have been answered.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::command::{Action, COMMANDS, Spec};
use crate::gateway::Worker;
use crate::resp::Outbox;
use crate::session::Session;

/// One thread's totals for each row of [`COMMANDS`].
#[derive(Debug)]
pub struct CommandCounters(Box<[CommandCounts]>);

/// One thread's totals for one command.
#[derive(Debug, Default)]
pub struct CommandCounts {
    pub calls: AtomicU64,
    pub nanos: AtomicU64,
    /// Calls without the right, or with a wrong number of arguments.
    pub rejected: AtomicU64,
}

/// One connection's commands that have yet to be added to the totals.
pub struct Activity<'a> {
    worker: &'a Worker,
    /// The calls of each command, by its row. The latest command is last.
    calls: SmallVec<[(usize, u64); 4]>,
    first_call_at: Instant,
}

impl Default for CommandCounters {
    fn default() -> Self {
        Self(COMMANDS.iter().map(|_| CommandCounts::default()).collect())
    }
}

impl std::ops::Index<usize> for CommandCounters {
    type Output = CommandCounts;

    fn index(&self, row: usize) -> &CommandCounts {
        &self.0[row]
    }
}

impl<'a> Activity<'a> {
    pub fn new(worker: &'a Worker) -> Self {
        Self { worker, calls: SmallVec::new(), first_call_at: Instant::now() }
    }

    /// `session` is about to interpret a command.
    #[inline]
    pub fn note_command(&mut self, session: &Session, name: &[u8], arguments: &[Bytes]) {
        let Some(row) = Spec::find_row(name) else { return };
        let spec = &COMMANDS[row];
        if !session.may_run(spec) || !spec.takes(arguments.len() + 1) {
            self.worker.counters().by_command[row].rejected.fetch_add(1, Relaxed);
            return;
        }
        self.worker.gateway.monitors.show(session, spec, name, arguments);
        match self.calls.last_mut() {
            Some((last_row, count)) if *last_row == row => *count += 1,
            Some(_) => {
                let earlier = self.calls.iter().position(|&(other, _)| other == row);
                let count = earlier.map_or(0, |index| self.calls.remove(index).1);
                self.calls.push((row, count + 1));
            }
            None => {
                self.first_call_at = Instant::now();
                self.calls.push((row, 1));
            }
        }
    }

    /// A chunk's replies are in `outbox`. `is_drained` says that no other command waits.
    pub fn note_answered(&mut self, session: &Session, outbox: &mut Outbox, is_drained: bool) {
        let counters = self.worker.counters();
        for (word, count) in std::mem::take(&mut outbox.errors) {
            counters.errors.fetch_add(count, Relaxed);
            counters.errors_by_word.add(&word, count);
        }
        let Some(&(last_row, _)) = self.calls.last() else { return };
        if self.calls.iter().any(|&(row, _)| matches!(COMMANDS[row].action, Action::Session(_))) {
            session.update_record();
        }
        let now = Instant::now();
        session.record().state().last = Some((COMMANDS[last_row].name, now));
        if is_drained {
            self.add_to_totals(now);
        }
    }

    fn add_to_totals(&mut self, now: Instant) {
        let all_calls: u64 = self.calls.iter().map(|&(_, count)| count).sum();
        let nanos_each = (now - self.first_call_at).as_nanos() as u64 / all_calls.max(1);
        for (row, count) in self.calls.drain(..) {
            let totals = &self.worker.counters().by_command[row];
            totals.calls.fetch_add(count, Relaxed);
            totals.nanos.fetch_add(count * nanos_each, Relaxed);
        }
    }
}

impl Drop for Activity<'_> {
    fn drop(&mut self) {
        self.add_to_totals(Instant::now());
    }
}
