//! The steps that a connection has parsed and not yet answered, and the memory that they keep.
//!
//! The limits here bound how far a connection parses ahead. The queue doesn't enforce them itself:
//! its connection stops parsing once it is full.

use std::collections::VecDeque;

use bytes::Bytes;
use huddle_client::Rejected;
use huddle_wire::Time;

use crate::failure::{Failure, name_all};
use crate::step::{Access, Step};

/// The most steps to parse ahead. A query can't be longer. Guessed.
const STEPS_MAX: usize = 4096;
/// One step in this many is never refused, so that refusing can't take all the time. Derived: a
/// refusal costs about this part of an answer.
const KEPT_STEPS_DIVISOR: usize = 16;
/// An empty queue keeps room for this many steps. Guessed.
const KEPT_STEPS_MAX: usize = 128;
/// What an argument takes beside its bytes. Derived: its framing, its handle, and half an operation.
const ARGUMENT_OVERHEAD_BYTES: usize = 96;

/// Steps, the oldest first.
#[derive(Debug, Default)]
pub struct Queue {
    entries: VecDeque<Entry>,
    held_bytes: usize,
}

/// A step, and what is known of its command.
#[derive(Debug)]
pub struct Entry {
    pub step: Step,
    /// As the client wrote it.
    pub name: Bytes,
    pub held_bytes: usize,
    pub arrived_at: Time,
}

/// About the memory that a command with these arguments keeps until it is answered.
pub fn held_bytes_of(arguments: &[Bytes]) -> usize {
    let bytes = arguments.iter().map(|argument| argument.len() + ARGUMENT_OVERHEAD_BYTES);
    size_of::<Step>() + bytes.sum::<usize>()
}

impl Queue {
    pub fn push(&mut self, entry: Entry) {
        self.held_bytes += entry.held_bytes;
        self.entries.push_back(entry);
    }

    /// Forgets the `count` oldest steps.
    pub fn remove(&mut self, count: usize) {
        self.held_bytes -= self.entries.drain(..count).map(|entry| entry.held_bytes).sum::<usize>();
        if self.entries.is_empty() {
            self.entries.shrink_to(KEPT_STEPS_MAX);
        }
    }

    /// When the oldest read came.
    pub fn oldest_read_at(&self) -> Option<Time> {
        let is_read = |entry: &&Entry| matches!(entry.step, Step::Access(_, Access::Read { .. }));
        self.entries.iter().find(is_read).map(|entry| entry.arrived_at)
    }

    /// Turns the reads that came too long ago into refusals, and says how many.
    pub fn refuse_reads(&mut self, is_too_old: impl Fn(Time) -> bool) -> u64 {
        let refusable = self.len() - self.len().div_ceil(KEPT_STEPS_DIVISOR);
        let (reason, mut count) = (Rejected::Overloaded.to_string(), 0);
        let oldest = self.entries.iter_mut().take(refusable);
        for Entry { step, .. } in oldest.take_while(|entry| is_too_old(entry.arrived_at)) {
            if let Step::Access(_, Access::Read { keys, .. }) = step {
                *step = Step::Refused(name_all(Failure::Unavailable, keys, &reason));
                count += 1;
            }
        }
        count
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Step> + Clone {
        self.entries.iter().map(|entry| &entry.step)
    }

    /// The name of each step's command, as the client wrote it.
    pub fn names(&self) -> impl Iterator<Item = &Bytes> {
        self.entries.iter().map(|entry| &entry.name)
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn is_full(&self, held_bytes_max: usize) -> bool {
        self.entries.len() >= STEPS_MAX || self.held_bytes >= held_bytes_max
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes + self.entries.capacity() * size_of::<Entry>()
    }
}
