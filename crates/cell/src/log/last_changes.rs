//! Which items the last entries of a replica's log touch, applied or not, for its [word](huddle_wire::word).

use std::collections::VecDeque;

use huddle_replica::Position;
use huddle_state::Touched;
use huddle_wire::KeyHash;
use huddle_wire::word::LastChanges;

/// Guessed: as many as a word lists, behind those of entries that are still being synced.
const ITEMS_MAX: usize = 32;

#[derive(Debug, Default)]
pub(crate) struct ChangeLog {
    /// It has every item of the entries after this one, and up to the last.
    after: u64,
    last: Position,
    /// Each with its entry's index, the oldest first.
    items: VecDeque<(u64, KeyHash)>,
}

impl ChangeLog {
    pub fn last(&self) -> Position {
        self.last
    }

    pub fn begin_entry(&mut self, entry: Position) {
        if entry.index != self.last.index + 1 {
            self.after = entry.index - 1;
        }
        self.last = entry;
    }

    /// Takes what the last entry touches.
    pub fn add(&mut self, touched: &Touched) {
        match touched {
            Touched::Items(items) if items.len() <= ITEMS_MAX => {
                self.items.extend(items.iter().map(|&item| (self.last.index, item)));
                let forgotten = self.items.drain(..self.items.len().saturating_sub(ITEMS_MAX));
                self.after = forgotten.map(|it| it.0).fold(self.after, u64::max);
            }
            _ => self.after = self.last.index,
        }
    }

    pub fn up_to(&self, entry: Position) -> LastChanges {
        // An entry of another term may have replaced those that it has.
        if entry.term != self.last.term || entry.index > self.last.index {
            return LastChanges::default();
        }
        let items = self.items.iter().rev().copied().skip_while(|it| it.0 > entry.index);
        LastChanges::new(self.after, entry.index, items)
    }
}
