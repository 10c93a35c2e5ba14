//! Keeps the hints that are in use in a table that has overflowed.
//!
//! One router sees too few of a set's reads to know that the set is still in use, so new hints from
//! the feed would evict its hints. Such a router therefore keeps fetching the cells' lists of
//! recently read items, slowly and in turn, and marks those hints as used. A lost page is asked for
//! again on the next pass.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::control::HintList;
use huddle_wire::{CellId, KeyHash};

/// Each cell is asked for one page in this time, however many cells there are. Guessed.
const REFRESH_PERIOD: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct HintRefresh {
    /// Where each cell's list goes on from.
    cursors: Vec<KeyHash>,
    last_cell: usize,
    next_at: Option<Time>,
}

impl HintRefresh {
    pub fn due(&self) -> Time {
        self.next_at.unwrap_or(Time::NEVER)
    }

    /// The page to ask for now, if any. The first call starts the timer.
    pub fn advance(&mut self, now: Time, cells: usize) -> Option<(CellId, KeyHash)> {
        if self.next_at.is_some_and(|at| now < at) {
            return None;
        }
        self.cursors.resize(cells.max(1), KeyHash(0));
        self.next_at = Some(now + REFRESH_PERIOD / self.cursors.len() as u32);
        self.last_cell = (self.last_cell + 1) % self.cursors.len();
        Some((CellId(self.last_cell as u16), self.cursors[self.last_cell]))
    }

    pub fn handle_page(&mut self, cell: CellId, list: HintList, next: Option<KeyHash>) {
        if let Some(cursor) = self.cursors.get_mut(usize::from(cell.0))
            && list != HintList::All
        {
            *cursor = next.unwrap_or(KeyHash(0));
        }
    }
}
