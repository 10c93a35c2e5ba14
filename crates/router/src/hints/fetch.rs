//! Fetches the hints that no feed will bring: those from before a subscription, or from a gap in
//! it.
//!
//! A cell's list is sorted like the table's pages. So a list that is too large overflows the
//! first page at once, and the router stops fetching it.
//!
//! At most one page is outstanding, and cells are asked in turn. The pause after a page grows with
//! the time that it took, so when every router restarts at once, busy servers are asked less.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::{CellId, KeyHash};

/// The shortest pause between pages. Guessed.
const PAUSE_MIN: Duration = Duration::from_millis(2);
/// The pause after a page is this many times as long as the page took. Guessed.
const PAUSE_FACTOR: u32 = 3;
/// After this long without its page, the router goes on to the next cell. Guessed.
pub(super) const PAGE_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) fn pause_after(page_took: Duration) -> Duration {
    (page_took * PAUSE_FACTOR).max(PAUSE_MIN)
}

/// Where the next page of one cell's hints starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Cursor {
    pub cell: CellId,
    pub from: KeyHash,
}

#[derive(Debug, Default)]
pub(crate) struct HintFetch {
    /// The cells still to be read.
    queue: VecDeque<Cursor>,
    /// When the first of them was asked, while its page is awaited.
    asked_at: Option<Time>,
    next_at: Time,
    finished: usize,
}

impl HintFetch {
    pub fn due(&self) -> Time {
        if self.queue.is_empty() { Time::NEVER } else { self.next_at }
    }

    /// Whether nearly all of `cells` have been read. A cell that is down mustn't make the router
    /// sample for ever.
    pub fn cover(&self, cells: usize) -> bool {
        self.finished * 10 >= cells * 9 && self.queue.len() * 10 <= cells
    }

    /// Reads `cell` from the start.
    pub fn begin(&mut self, cell: CellId) {
        let start = Cursor { cell, from: KeyHash(0) };
        match self.queue.iter().position(|cursor| cursor.cell == cell) {
            Some(position) => {
                self.queue[position] = start;
                self.asked_at = self.asked_at.filter(|_| position != 0);
            }
            None => self.queue.push_back(start),
        }
    }

    /// Forgets the cells for which `wanted` is false.
    pub fn retain(&mut self, wanted: impl Fn(&Cursor) -> bool) {
        let first = self.queue.front().copied();
        self.queue.retain(wanted);
        self.asked_at = self.asked_at.filter(|_| self.queue.front().copied() == first);
    }

    /// Asks for the next page through `ask`, which says whether the cell could be asked.
    pub fn advance(&mut self, now: Time, mut ask: impl FnMut(Cursor) -> bool) {
        if now < self.due() {
            return;
        }
        if self.asked_at.take().is_some() {
            self.queue.rotate_left(1);
        }
        self.next_at = now + PAGE_TIMEOUT;
        if let Some(position) = self.queue.iter().position(|&cursor| ask(cursor)) {
            self.queue.rotate_left(position);
            self.asked_at = Some(now);
        }
    }

    pub fn handle_page(&mut self, now: Time, cell: CellId, next: Option<KeyHash>) {
        let awaited = self.queue.front().is_some_and(|it| it.cell == cell);
        let Some(asked_at) = self.asked_at.take_if(|_| awaited) else { return };
        self.queue.pop_front();
        match next {
            Some(from) => self.queue.push_back(Cursor { cell, from }),
            None => self.finished += 1,
        }
        self.next_at = now + pause_after(now - asked_at);
    }
}
