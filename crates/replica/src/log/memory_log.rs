//! The log as it is kept in memory. Raft reads it here, and the disk is read only at start.
//!
//! Entries are consecutive and follow `trimmed`. Changes show at once, synced or not, and are
//! collected into one [`LogWrite`].

use std::collections::VecDeque;

use huddle_store::{LogEntry, LogWrite};
use huddle_wire::replica::{EntryRange, Position};

/// What an entry costs beside its command. Derived: its size in the queue, rounded up.
const ENTRY_OVERHEAD_BYTES: u64 = 64;
/// The bound on a term or an index. Derived: far above any real one, and far from overflow.
pub(crate) const NUMBER_MAX: u64 = 1 << 62;

#[derive(Default)]
pub(crate) struct MemoryLog {
    /// The entry before the first one held.
    trimmed: Position,
    /// Each entry, with the running total of bytes before it.
    entries: VecDeque<(LogEntry, u64)>,
    end_bytes: u64,
    /// The lowest index that the disk hasn't been given.
    unwritten_from: Option<u64>,
    cleared: bool,
    /// Where `trimmed` was at the last write.
    written_trimmed_index: u64,
}

impl MemoryLog {
    /// A log whose entries are all on disk already.
    pub fn recovered(trimmed: Position, entries: impl IntoIterator<Item = LogEntry>) -> Self {
        let mut log = Self { trimmed, ..Self::default() };
        entries.into_iter().for_each(|entry| log.put(entry));
        log.unwritten_from = None;
        log
    }

    pub fn trimmed(&self) -> Position {
        self.trimmed
    }

    pub fn last(&self) -> Position {
        self.entries.back().map_or(self.trimmed, |(entry, _)| position_of(entry))
    }

    /// Whether `position` is an entry of this log, or the last one trimmed.
    pub fn contains(&self, position: Position) -> bool {
        self.term_at(position.index) == Some(position.term)
    }

    pub fn after(&self, index: u64) -> impl Iterator<Item = &LogEntry> {
        self.entries.range(self.count_through(index)..).map(|(entry, _)| entry)
    }

    pub fn bytes_after(&self, index: u64) -> usize {
        let first = self.entries.get(self.count_through(index));
        first.map_or(0, |(_, start_bytes)| self.end_bytes - start_bytes) as usize
    }

    /// At least one entry if there is any, and then as many as fit in `bytes_max`.
    pub fn page_after(&self, index: u64, bytes_max: u64) -> impl Iterator<Item = &LogEntry> {
        let mut bytes = 0;
        self.after(index).take_while(move |entry| {
            let is_first = bytes == 0;
            bytes += bytes_of(entry);
            is_first || bytes <= bytes_max
        })
    }

    /// The lowest index at which `range` and this log both have an entry, and differ.
    pub fn first_conflict(&self, range: &EntryRange) -> Option<u64> {
        let mut indexed = (range.after.index + 1..).zip(&range.entries);
        let (index, _) = indexed.find(|(index, (term, _))| {
            self.term_at(*index).is_some_and(|held_term| held_term != *term)
        })?;
        Some(index)
    }

    /// Adds an entry in place of all those from its index on.
    pub fn put(&mut self, entry: LogEntry) {
        assert!(entry.index > self.trimmed.index && entry.index <= self.last().index + 1);
        let kept = self.count_through(entry.index - 1);
        if let Some((_, start_bytes)) = self.entries.get(kept) {
            self.end_bytes = *start_bytes;
            self.entries.truncate(kept);
        }
        self.unwritten_from = Some(self.unwritten_from.unwrap_or(u64::MAX).min(entry.index));
        let start_bytes = self.end_bytes;
        self.end_bytes += bytes_of(&entry);
        self.entries.push_back((entry, start_bytes));
    }

    /// Drops every entry. The next one follows `position`.
    pub fn restart_after(&mut self, position: Position) {
        *self = Self { trimmed: position, cleared: true, ..Self::default() };
    }

    /// Drops entries up to `index` for as long as more than `bytes_kept` are held.
    pub fn trim(&mut self, index: u64, bytes_kept: usize) {
        while self.trimmed.index < index && self.bytes_after(0) > bytes_kept {
            let Some((entry, _)) = self.entries.pop_front() else { break };
            self.trimmed = position_of(&entry);
        }
    }

    /// Whether there is something to write. A trim alone waits for the next entries, unless it
    /// has emptied the log.
    pub fn is_dirty(&self) -> bool {
        let is_emptied = self.entries.is_empty() && self.written_trimmed_index < self.trimmed.index;
        self.cleared || self.unwritten_from.is_some() || is_emptied
    }

    /// The changes since the last call.
    pub fn take_write(&mut self) -> LogWrite {
        let from = self.unwritten_from.take().unwrap_or(u64::MAX);
        let has_trimmed = self.written_trimmed_index < self.trimmed.index;
        self.written_trimmed_index = self.trimmed.index;
        LogWrite {
            clear: std::mem::take(&mut self.cleared),
            entries: self.after(from - 1).cloned().collect(),
            state: None,
            // The last trimmed entry stays on disk, so that its term is known after a restart.
            discard_through: has_trimmed.then(|| self.trimmed.index - 1),
        }
    }

    fn count_through(&self, index: u64) -> usize {
        index.saturating_sub(self.trimmed.index).min(self.entries.len() as u64) as usize
    }

    pub fn term_at(&self, index: u64) -> Option<u64> {
        if index <= self.trimmed.index {
            return (index == self.trimmed.index).then_some(self.trimmed.term);
        }
        self.after(index - 1).next().map(|entry| entry.term)
    }
}

pub(crate) fn position_of(entry: &LogEntry) -> Position {
    Position { term: entry.term, index: entry.index }
}

/// Whether a log could hold `position` while its owner is in `term`.
pub(crate) fn is_possible(position: Position, term: u64) -> bool {
    (position.index == 0) == (position.term == 0)
        && position.index < NUMBER_MAX
        && position.term <= term
}

/// Whether a log could hold `range` while its owner is in `term`.
pub(crate) fn is_possible_range(range: &EntryRange, term: u64) -> bool {
    let terms = range.entries.iter().map(|(term, _)| *term);
    is_possible(range.after, term)
        && [range.after.term.max(1)].into_iter().chain(terms).chain([term]).is_sorted()
}

fn bytes_of(entry: &LogEntry) -> u64 {
    entry.command.len() as u64 + ENTRY_OVERHEAD_BYTES
}
