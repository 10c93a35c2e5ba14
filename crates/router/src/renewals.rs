//! Keeping the right hints in a table that has overflowed.
//!
//! A router sees too few of a set's reads to know that it still lives, so the feed would push its
//! hints out. And a cell that has just started has nothing to list yet. So such a router goes slowly
//! round the cells' lists of what is being read, for ever. A page that is lost is asked for again.

use std::time::Duration;

use huddle_wire::control::HintList;
use huddle_wire::{CellId, KeyHash, Time};

/// Each cell is asked for one page in this time, however many cells there are.
const ROUND: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct Renewals {
    /// Where each cell's list goes on from.
    cursors: Vec<KeyHash>,
    last_cell: usize,
    next_at: Option<Time>,
}

impl Renewals {
    pub fn due(&self) -> Time {
        self.next_at.unwrap_or(Time::NEVER)
    }

    /// The page to ask for now, if any. The first call starts the rounds.
    pub fn advance(&mut self, now: Time, cells: usize) -> Option<(CellId, KeyHash)> {
        if self.next_at.is_some_and(|at| now < at) {
            return None;
        }
        self.cursors.resize(cells.max(1), KeyHash(0));
        self.next_at = Some(now + ROUND / self.cursors.len() as u32);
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
