//! Bounds the large writes that are on their way to each cell. The others wait here, oldest first.
//!
//! A cell can refuse a write only after it has crossed the network. Without a bound, refused writes
//! would fill the links that the cell needs for its log, and some would lose every race. Small
//! writes pass by, and so queue on their connection behind one window at most.
//!
//! Siblings share the windows, or the clients of a crowded thread would wait longer than the others.
//! A router without large writes never takes their lock.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use huddle_base::Time;
use huddle_copies::Signal;
use huddle_wire::{CellId, RequestId};

use crate::Ticket;
use crate::common::Common;

/// A request that weighs more is large. Guessed: ordinary commands stay below it.
pub(crate) const SMALL_WRITE_BYTES_MAX: usize = 16 << 10;
/// Derived: what a leader keeps unapplied, and as much again on its way there.
const WINDOW_BYTES: usize = 8 << 20;
/// After a refusal, the cell is sent no large write for this long. Guessed.
const REFUSAL_PAUSE: Duration = Duration::from_millis(50);

/// A commit's place in a queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    began_at: Time,
    router: u64,
    ticket: Ticket,
}

/// One cell's.
#[derive(Default)]
pub(crate) struct Window {
    sent_bytes: usize,
    /// If the last request was refused, when the next may go. Only one is then sent at a time.
    paused_until: Option<Time>,
    waiting: BTreeMap<Place, Arc<Signal>>,
}

impl Window {
    fn has_room(&self, now: Time) -> bool {
        match self.paused_until {
            Some(until) => self.sent_bytes == 0 && now >= until,
            None => self.sent_bytes < WINDOW_BYTES,
        }
    }

    fn next_in_turn(&self, now: Time) -> Option<(&Place, &Arc<Signal>)> {
        self.waiting.first_key_value().filter(|_| self.has_room(now))
    }
}

/// One router's share of the windows.
pub(crate) struct WriteWindows {
    common: Arc<Common>,
    router: u64,
    signal: Arc<Signal>,
    /// When each waiting commit began, and the cells that it waits for.
    waiting: BTreeMap<Ticket, (Time, BTreeSet<CellId>)>,
    /// The large requests in flight, with their weights.
    sent: BTreeMap<RequestId, (CellId, usize)>,
    /// Whether it has changed a window since it last looked whose turn it is.
    has_changed: bool,
}

impl WriteWindows {
    /// `router` must differ among siblings.
    pub fn new(common: Arc<Common>, router: u64, signal: Arc<Signal>) -> Self {
        let (waiting, sent) = Default::default();
        Self { common, router, signal, waiting, sent, has_changed: false }
    }

    /// Whether a commit may send `cell` a large request now. If not, it waits until it
    /// [leaves](Self::leave).
    pub fn enter(&mut self, now: Time, cell: CellId, ticket: Ticket, began_at: Time) -> bool {
        let place = Place { began_at, router: self.router, ticket };
        let mut windows = self.common.write_windows.write();
        let window = windows.entry(cell).or_default();
        if window.has_room(now) && window.waiting.keys().next().is_none_or(|it| place <= *it) {
            return true;
        }
        window.waiting.insert(place, Arc::clone(&self.signal));
        self.waiting.entry(ticket).or_insert((began_at, BTreeSet::new())).1.insert(cell);
        false
    }

    /// The commit waits for no cell any more.
    pub fn leave(&mut self, ticket: Ticket) {
        let Some((began_at, cells)) = self.waiting.remove(&ticket) else { return };
        let place = Place { began_at, router: self.router, ticket };
        for cell in cells {
            self.change(cell, |window| drop(window.waiting.remove(&place)));
        }
    }

    /// Its own waiting commits that may now send. It wakes the siblings that have any.
    pub fn next_in_turn(&mut self, now: Time) -> Vec<Ticket> {
        let has_changed = std::mem::take(&mut self.has_changed);
        if !has_changed && self.waiting.is_empty() {
            return Vec::new();
        }
        let windows = self.common.write_windows.read();
        let mut own = Vec::new();
        for (place, signal) in windows.values().filter_map(|window| window.next_in_turn(now)) {
            if place.router == self.router {
                own.push(place.ticket);
            } else if has_changed {
                signal.raise();
            }
        }
        own
    }

    pub fn has_sent(&self) -> bool {
        !self.sent.is_empty()
    }

    pub fn note_sent(&mut self, cell: CellId, id: RequestId, bytes: usize) {
        self.change(cell, |window| window.sent_bytes += bytes);
        self.sent.insert(id, (cell, bytes));
    }

    /// A request of any kind is no longer in flight.
    pub fn note_ended(&mut self, now: Time, id: RequestId, was_refused: bool) {
        let Some((cell, bytes)) = self.sent.remove(&id) else { return };
        self.change(cell, |window| {
            window.sent_bytes -= bytes;
            window.paused_until = was_refused.then_some(now + REFUSAL_PAUSE);
        });
    }

    fn change(&mut self, cell: CellId, change: impl FnOnce(&mut Window)) {
        change(self.common.write_windows.write().entry(cell).or_default());
        self.has_changed = true;
    }
}

/// Its siblings may go on without it.
impl Drop for WriteWindows {
    fn drop(&mut self) {
        while let Some(&ticket) = self.waiting.keys().next() {
            self.leave(ticket);
        }
        for (cell, bytes) in std::mem::take(&mut self.sent).into_values() {
            self.change(cell, |window| window.sent_bytes -= bytes);
        }
    }
}
