//! The steps that a connection has parsed and not yet answered, and the memory that they keep.
//!
//! The limits here bound how far a connection parses ahead. The queue doesn't enforce them itself:
//! its connection stops parsing once it is full.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::step::Step;

/// The most steps to parse ahead. A query can't be longer. Guessed.
const STEPS_MAX: usize = 4096;
/// An empty queue keeps room for this many steps. Guessed.
const KEPT_STEPS_MAX: usize = 128;
/// What an argument takes beside its bytes. Derived: its framing, its handle, and half an operation.
const ARGUMENT_OVERHEAD_BYTES: usize = 96;

/// Steps, the oldest first.
#[derive(Debug, Default)]
pub struct Queue {
    steps: VecDeque<Entry>,
    /// Where, in all the connection's input, the command that is being parsed begins.
    position: u64,
    held_bytes: usize,
    read_keys: usize,
}

#[derive(Debug)]
struct Entry {
    step: Step,
    /// The name of its command, and where that begins.
    name: Bytes,
    position: u64,
    held_bytes: usize,
}

/// A queue is full once it has reached either of these.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    pub held_bytes: usize,
    pub read_keys: usize,
}

/// About the memory that a command with these arguments keeps until it is answered.
pub fn held_bytes_of(arguments: &[Bytes]) -> usize {
    let bytes = arguments.iter().map(|argument| argument.len() + ARGUMENT_OVERHEAD_BYTES);
    size_of::<Step>() + bytes.sum::<usize>()
}

impl Queue {
    pub fn push(&mut self, step: Step, name: Bytes, held_bytes: usize) {
        self.held_bytes += held_bytes;
        self.read_keys += step.read_keys();
        self.steps.push_back(Entry { step, name, position: self.position, held_bytes });
    }

    /// The next steps are those of the command that begins here.
    pub fn set_position(&mut self, position: u64) {
        self.position = position;
    }

    /// Where the oldest unanswered command begins.
    pub fn front_position(&self) -> u64 {
        self.steps.front().map_or(self.position, |entry| entry.position)
    }

    /// Forgets the `count` oldest steps.
    pub fn remove(&mut self, count: usize) {
        for Entry { step, held_bytes, .. } in self.steps.drain(..count) {
            self.held_bytes -= held_bytes;
            self.read_keys -= step.read_keys();
        }
        if self.steps.is_empty() {
            self.steps.shrink_to(KEPT_STEPS_MAX);
        }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Step> + Clone {
        self.steps.iter().map(|entry| &entry.step)
    }

    /// The name of each step's command, as the client wrote it.
    pub fn names(&self) -> impl Iterator<Item = &Bytes> {
        self.steps.iter().map(|entry| &entry.name)
    }

    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.steps.len()
    }

    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    pub fn is_full(&self, room: Room) -> bool {
        self.steps.len() >= STEPS_MAX
            || self.held_bytes >= room.held_bytes
            || self.read_keys >= room.read_keys
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes + self.steps.capacity() * size_of::<Entry>()
    }
}
