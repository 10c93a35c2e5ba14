//! What one connection tells operators of its commands: `INFO commandstats` and `errorstats`, its line
//! of `CLIENT LIST`, and the lines of `MONITOR`.
//!
//! A pipeline's commands are carried out together, so they share its time equally. They are counted
//! here as they are parsed, and added to the thread's totals once all have been answered.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use huddle_redis::failure::Failure;
use huddle_redis::resp::Outbox;
use huddle_redis::table::{Action, Spec, specs};
use huddle_redis::{Connection, Session};
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::gateway::Worker;
use crate::records::Record;

/// One connection's commands that have yet to be added to the totals.
pub struct Activity<'a> {
    worker: &'a Worker,
    record: &'a Record,
    /// The calls of each command, by its row. The latest command is last.
    calls: SmallVec<[(usize, u64); 4]>,
    first_call_at: Instant,
}

impl<'a> Activity<'a> {
    pub fn new(worker: &'a Worker, record: &'a Record) -> Self {
        Self { worker, record, calls: SmallVec::new(), first_call_at: Instant::now() }
    }

    /// `session` is about to interpret a command.
    #[inline]
    pub fn note_command(
        &mut self,
        session: &Session,
        spec: &Spec,
        name: &[u8],
        arguments: &[Bytes],
    ) {
        let row = spec.index;
        if spec.right > session.settings().right || !spec.takes(arguments.len() + 1) {
            self.worker.counters().by_command[row].rejected.fetch_add(1, Relaxed);
            return;
        }
        self.worker.gateway.monitors.show(session.settings(), self.record, spec, name, arguments);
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

    /// A batch's replies are in `outbox`.
    pub fn note_answered(&mut self, connection: &Connection, outbox: &mut Outbox) {
        let counters = self.worker.counters();
        counters.answers.fetch_add(std::mem::take(&mut outbox.answers), Relaxed);
        for (word, count) in std::mem::take(&mut outbox.errors) {
            counters.errors.fetch_add(count, Relaxed);
            counters.errors_by_word.add(&word, count);
            if let Some(failure) = Failure::of(&word) {
                counters.failures[failure as usize].fetch_add(count, Relaxed);
            }
        }
        let Some(&(last_row, _)) = self.calls.last() else { return };
        let (now, mut state) = (Instant::now(), self.record.state());
        if self.calls.iter().any(|&(row, _)| matches!(specs()[row].action, Action::Own(_))) {
            let session = connection.session();
            (state.settings, state.is_queueing) =
                (session.settings().clone(), session.is_queueing());
        }
        state.is_subscribed = connection.session().is_subscribed();
        state.last = Some((specs()[last_row].name, now));
        if connection.queued().commands == 0 {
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
