//! Which reads must be one snapshot.
//!
//! A *run* is the consecutive reads that are there when the first one's turn comes, with any commands among them that
//! need no work. It may be several queries side by side, so that placement learns each caller's keys. If those don't
//! prove to be one snapshot, or its reads crowd each other out in a cell, it goes again as one query, a *medley*.
//!
//! Invariant: no batch ends inside a run, and its answers are taken all together or not at all. Only a run that has
//! passed a fixed limit is *dissolved*, and its reads then go in parts of any size.

use huddle_wire::limits::COMMAND_KEYS_MAX;

use super::cutting::{Sharing, sharing};
use super::{Connection, Entry};
use crate::failure::Failure;

/// The run at the end of the queue, which the next read would join.
#[derive(Default)]
pub(super) struct OpenRun {
    number: u64,
    /// Zero if there is none.
    commands: usize,
    /// A command that has no key counts as one.
    keys: usize,
    held_bytes: usize,
    is_dissolved: bool,
}

impl OpenRun {
    fn close(&mut self) {
        *self = Self { number: self.number + 1, ..Self::default() };
    }
}

impl Entry {
    #[inline]
    pub(super) fn is_in_run_of(&self, other: &Self) -> bool {
        self.run.is_some() && self.run == other.run
    }
}

impl Connection {
    /// If the next command may have to be in one snapshot with the last, how many more keys could be. The caller must
    /// then push all that has arrived before it takes a batch, or else [refuse the run](Self::refuse_open_run).
    #[inline]
    pub fn keys_left_in_run(&self) -> Option<usize> {
        let run = &self.open_run;
        (run.commands > 0 && !run.is_dissolved).then(|| COMMAND_KEYS_MAX - run.keys)
    }

    /// All that has arrived has been pushed.
    pub fn note_drained(&mut self) {
        if self.open_run.is_dissolved {
            self.open_run.close();
        }
    }

    /// There is no memory for the rest of the last reads' run, so they fail.
    pub fn refuse_open_run(&mut self, reason: &str) {
        self.fail_run(self.queue.len() - self.open_run.commands, reason);
    }

    /// Fails the request at `first`, and the rest of its run.
    pub(super) fn fail_run(&mut self, first: usize, reason: &str) {
        let end = first + self.run_length(first);
        self.close_run_before(end);
        for place in first..end {
            if !self.queue[place].request.is_ready() {
                self.fail(place, Failure::Unavailable, reason);
            }
        }
    }

    /// Gives its run to the entry that is about to be queued.
    #[inline]
    pub(super) fn join_run(&mut self, entry: &mut Entry) {
        let run = &mut self.open_run;
        match sharing(&entry.request) {
            _ if entry.request.ends_query() => return run.close(),
            Sharing::Read | Sharing::Ready if run.commands > 0 => {}
            Sharing::Read => run.close(),
            _ => return run.close(),
        }
        run.commands += 1;
        run.keys += entry.request.key_count().max(1);
        run.held_bytes += entry.held_bytes;
        if run.keys <= COMMAND_KEYS_MAX && run.held_bytes <= self.bounds.run_bytes_max {
            entry.run = Some(run.number);
        } else if !std::mem::replace(&mut run.is_dissolved, true) {
            self.queue.iter_mut().rev().take(run.commands - 1).for_each(|it| it.run = None);
        }
    }

    /// The turn of the oldest `count` requests has come, so no later read joins any of them.
    pub(super) fn close_run_before(&mut self, count: usize) {
        if !self.open_run.is_dissolved && self.queue.len() < count + self.open_run.commands {
            self.open_run.close();
        }
    }

    /// The last read has been refused, and so begins no run.
    pub(super) fn close_run_of_one(&mut self) {
        if self.open_run.commands == 1 {
            self.open_run.close();
        }
    }

    /// How many requests must go with the one at `first`, counting itself.
    pub(super) fn run_length(&self, first: usize) -> usize {
        let later = self.queue.range(first + 1..);
        1 + later.take_while(|it| it.is_in_run_of(&self.queue[first])).count()
    }

    pub(super) fn make_medley_of_oldest_run(&mut self) {
        let length = self.run_length(0);
        let (first, last) = (self.queue[0].query, self.queue[length - 1].query);
        self.fanout.merge(first, last);
        self.queue.range_mut(..length).for_each(|it| (it.query, it.is_in_medley) = (last, true));
    }

    pub(super) fn dissolve_oldest_run(&mut self) {
        let length = self.run_length(0);
        self.queue.range_mut(..length).for_each(|it| it.run = None);
    }
}
