//! Fetching the hints that no feed will bring: those from before a subscription, or from a gap.
//!
//! One page is asked for at a time, of each cell in turn, and the pause after it grows with the
//! time that it took. So when every router restarts at once, busy servers are asked less.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_wire::{CellId, KeyHash, Time};

const PAUSE_MIN: Duration = Duration::from_millis(2);
/// The pause after a page is this many times as long as the page took.
const PAUSE_FACTOR: u32 = 3;
const PAGE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Snapshots {
    /// The cells still to be read, and where each goes on from.
    queue: VecDeque<(CellId, KeyHash)>,
    /// When the first of them was asked, while its page is awaited.
    asked_at: Option<Time>,
    next_at: Time,
    finished: usize,
}

impl Snapshots {
    pub fn due(&self) -> Time {
        if self.queue.is_empty() { Time::NEVER } else { self.next_at }
    }

    /// Whether nearly all of `cells` have been read. One that is down mustn't keep a table cold.
    pub fn cover(&self, cells: usize) -> bool {
        self.finished * 10 >= cells * 9 && self.queue.len() * 10 <= cells
    }

    /// Reads `cell` from the start.
    pub fn begin(&mut self, cell: CellId) {
        match self.queue.iter().position(|&(queued, _)| queued == cell) {
            Some(position) => {
                self.queue[position].1 = KeyHash(0);
                self.asked_at = self.asked_at.filter(|_| position != 0);
            }
            None => self.queue.push_back((cell, KeyHash(0))),
        }
    }

    /// Forgets the cells for which `wanted` is false.
    pub fn retain(&mut self, wanted: impl Fn(CellId) -> bool) {
        let first = self.queue.front().copied();
        self.queue.retain(|&(cell, _)| wanted(cell));
        self.asked_at = self.asked_at.filter(|_| self.queue.front().copied() == first);
    }

    /// Asks for the next page through `ask`, which says whether the cell could be asked.
    pub fn advance(&mut self, now: Time, mut ask: impl FnMut(CellId, KeyHash) -> bool) {
        if now < self.due() {
            return;
        }
        if self.asked_at.take().is_some() {
            self.queue.rotate_left(1);
        }
        self.next_at = now + PAGE_TIMEOUT;
        if let Some(position) = self.queue.iter().position(|&(cell, from)| ask(cell, from)) {
            self.queue.rotate_left(position);
            self.asked_at = Some(now);
        }
    }

    pub fn handle_page(&mut self, now: Time, cell: CellId, next: Option<KeyHash>) {
        let awaited = self.queue.front().is_some_and(|&(first, _)| first == cell);
        let Some(asked_at) = self.asked_at.take_if(|_| awaited) else { return };
        self.queue.pop_front();
        match next {
            Some(from) => self.queue.push_back((cell, from)),
            None => self.finished += 1,
        }
        self.next_at = now + ((now - asked_at) * PAUSE_FACTOR).max(PAUSE_MIN);
    }
}
