//! Compares this replica's log with an entry that servers outside the cell say the cell had applied.
//!
//! An applied entry never changes. So if another has its place, all the cell's disks have gone back in time. Every
//! replica that has applied that place sees so by itself, and serves nothing from then on.

use std::collections::VecDeque;

use huddle_replica::{Position, Replica};

/// Guessed: the word comes within a few elections of a start.
const TERMS_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct Reached {
    /// The highest entry that it has been told of.
    pub word: Position,
    /// The last entry that it has told others of, as their leader.
    pub told: Position,
    /// The first entry of each term, among the consecutive ones that it has applied last.
    terms: VecDeque<Position>,
    applied: u64,
}

impl Reached {
    pub fn note_applied(&mut self, entry: Position) {
        if std::mem::replace(&mut self.applied, entry.index) + 1 != entry.index {
            self.terms.clear();
        }
        if self.terms.back().is_none_or(|first| first.term != entry.term) {
            self.terms.drain(..self.terms.len().saturating_sub(TERMS_MAX - 1));
            self.terms.push_back(entry);
        }
    }

    /// Whether the word is of another history. Old disks may even have elected a second leader in its term.
    pub fn is_contradicted(&self, replica: &Replica) -> bool {
        let Position { term, index } = self.word;
        let first = self.terms.iter().rfind(|first| first.index <= index);
        index <= self.applied && first.is_some_and(|first| first.term != term)
            || term == replica.term() && replica.leads() && self.word > self.told
    }
}
