//! The steps that a connection has parsed and not yet answered, and the memory that they keep.
//!
//! The limits here bound how far a connection parses ahead. The queue doesn't enforce them itself:
//! its connection stops parsing once it is full.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::chunk::CHUNK_KEYS_MAX;
use crate::step::Step;
use crate::work::work_bytes;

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
    /// And where that of the last answered step began.
    answered_position: Option<u64>,
    held_bytes: usize,
    read_keys: usize,
    /// What they will take while they run.
    work_bytes: usize,
    key_count: usize,
}

#[derive(Debug)]
struct Entry {
    step: Step,
    /// The name of its command, and where that begins.
    name: Bytes,
    position: u64,
    held_bytes: usize,
    work_bytes: usize,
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
        let (position, work_bytes) = (self.position, work_bytes(&step));
        self.work_bytes += work_bytes;
        self.key_count += step.key_count();
        self.steps.push_back(Entry { step, name, position, held_bytes, work_bytes });
    }

    /// The next steps are those of the command that begins here.
    pub fn set_position(&mut self, position: u64) {
        self.position = position;
    }

    /// Where the oldest unanswered command begins.
    pub fn front_position(&self) -> u64 {
        self.steps.front().map_or(self.position, |entry| entry.position)
    }

    /// Whether some steps of the oldest command have been answered. Only `EXEC` has several.
    pub fn is_inside_command(&self) -> bool {
        self.steps.front().is_some_and(|entry| Some(entry.position) == self.answered_position)
    }

    /// Forgets all steps but those of the oldest command.
    pub fn keep_first_command(&mut self) {
        let first = self.front_position();
        while let Some(entry) = self.steps.pop_back_if(|entry| entry.position != first) {
            self.uncount(&entry);
        }
    }

    /// Forgets the `count` oldest steps.
    pub fn remove(&mut self, count: usize) {
        for _ in 0..count {
            let entry = self.steps.pop_front().expect("only steps that it has are answered");
            self.answered_position = Some(entry.position);
            self.uncount(&entry);
        }
        if self.steps.is_empty() {
            self.steps.shrink_to(KEPT_STEPS_MAX);
        }
    }

    fn uncount(&mut self, entry: &Entry) {
        self.held_bytes -= entry.held_bytes;
        self.read_keys -= entry.step.read_keys();
        self.work_bytes -= entry.work_bytes;
        self.key_count -= entry.step.key_count();
    }

    pub fn shrink(&mut self) {
        self.steps.shrink_to_fit();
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

    /// What its steps hold now.
    pub fn parsed_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn first_work_bytes(&self) -> usize {
        self.steps.front().map_or(0, |entry| entry.work_bytes)
    }

    /// How many steps one chunk can take at most, and their work.
    pub fn front_chunk(&self) -> (usize, usize) {
        if self.key_count <= CHUNK_KEYS_MAX {
            return (self.steps.len(), self.work_bytes);
        }
        self.front(CHUNK_KEYS_MAX, |entry| entry.step.key_count())
    }

    /// How many of the oldest steps have at most this much work, and their work.
    pub fn front_within(&self, work_bytes_max: usize) -> (usize, usize) {
        self.front(work_bytes_max, |entry| entry.work_bytes)
    }

    /// The same, for any `size`. The first step is taken, however large.
    fn front(&self, size_max: usize, size: impl Fn(&Entry) -> usize) -> (usize, usize) {
        let (mut count, mut work_bytes, mut total) = (0, 0, 0);
        for entry in &self.steps {
            if count > 0 && total + size(entry) > size_max {
                break;
            }
            (count, work_bytes, total) =
                (count + 1, work_bytes + entry.work_bytes, total + size(entry));
        }
        (count, work_bytes)
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes + self.steps.capacity() * size_of::<Entry>()
    }
}
