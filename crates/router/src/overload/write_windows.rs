//! Bounds the large writes that are on their way to each cell. The others wait here, oldest first.
//!
//! A cell can refuse a write only after it has crossed the network. Without a bound, refused writes
//! would fill the links that the cell needs for its log, and some would lose every race. Small
//! writes pass by, and so queue on their connection behind one window at most.
//!
//! Siblings share the windows, or the clients of a crowded thread would wait longer than the others.
//! A router without large writes never takes their lock. A sibling's thread may stop running at any time, so
//! what it has sent and its places in the queues count only while it keeps renewing them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::{CellId, RequestId};

use crate::Ticket;
use crate::common::Common;
use crate::signal::Signal;

/// A request that weighs more is large. Guessed: ordinary commands stay below it.
pub(crate) const SMALL_WRITE_BYTES_MAX: usize = 16 << 10;
/// Derived: what a leader keeps unapplied, and as much again on its way there.
const WINDOW_BYTES: usize = 8 << 20;
/// After a refusal, the cell is sent no large write for this long. Guessed.
const REFUSAL_PAUSE: Duration = Duration::from_millis(50);
/// A router's part of a window lapses this long after it was renewed. Guessed: many of its slowest sweeps.
const PART_LIFETIME: Duration = Duration::from_millis(500);
/// Derived: it then lapses only if the router has hardly run for all that time.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(50);

/// A commit's place in a queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    began_at: Time,
    router: u64,
    ticket: Ticket,
}

/// What one router has in one window.
#[derive(Default)]
struct Part {
    sent_bytes: usize,
    waiting: BTreeSet<Place>,
    lapses_at: Time,
    signal: Arc<Signal>,
}

/// One cell's.
#[derive(Default)]
pub(crate) struct Window {
    parts: BTreeMap<u64, Part>,
    /// If the last request was refused, when the next may go. Only one is then sent at a time.
    paused_until: Option<Time>,
}

impl Window {
    fn live_parts(&self, now: Time) -> impl Iterator<Item = &Part> {
        self.parts.values().filter(move |part| now < part.lapses_at)
    }

    fn has_room(&self, now: Time) -> bool {
        let sent_bytes: usize = self.live_parts(now).map(|part| part.sent_bytes).sum();
        match self.paused_until {
            Some(until) => sent_bytes == 0 && now >= until,
            None => sent_bytes < WINDOW_BYTES,
        }
    }

    fn next_in_turn(&self, now: Time) -> Option<(&Place, &Arc<Signal>)> {
        let firsts = self.live_parts(now).filter_map(|it| Some((it.waiting.first()?, &it.signal)));
        firsts.min_by_key(|&(place, _)| place).filter(|_| self.has_room(now))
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
    renewed_at: Time,
}

impl WriteWindows {
    /// `router` must differ among siblings.
    pub fn new(common: Arc<Common>, router: u64, signal: Arc<Signal>) -> Self {
        let (waiting, sent) = Default::default();
        Self { common, router, signal, waiting, sent, has_changed: false, renewed_at: Time::ZERO }
    }

    /// Whether a commit may send `cell` a large request now. If not, it waits until it
    /// [leaves](Self::leave).
    pub fn enter(&mut self, now: Time, cell: CellId, ticket: Ticket, began_at: Time) -> bool {
        let place = Place { began_at, router: self.router, ticket };
        let mut windows = self.common.write_windows.write();
        let window = windows.entry(cell).or_default();
        self.part(window).lapses_at = now + PART_LIFETIME;
        if window.has_room(now) && window.next_in_turn(now).is_none_or(|it| place <= *it.0) {
            return true;
        }
        self.part(window).waiting.insert(place);
        self.waiting.entry(ticket).or_insert((began_at, BTreeSet::new())).1.insert(cell);
        false
    }

    /// The commit waits for no cell any more.
    pub fn leave(&mut self, ticket: Ticket) {
        let Some((began_at, cells)) = self.waiting.remove(&ticket) else { return };
        let place = Place { began_at, router: self.router, ticket };
        for cell in cells {
            self.change(cell, |part, _| _ = part.waiting.remove(&place));
        }
    }

    /// Its own waiting commits that may now send. It wakes the siblings that have any.
    pub fn next_in_turn(&mut self, now: Time) -> Vec<Ticket> {
        self.renew(now);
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

    fn renew(&mut self, now: Time) {
        if (self.has_sent() || !self.waiting.is_empty())
            && now - self.renewed_at >= RENEWAL_INTERVAL
        {
            self.renewed_at = now;
            let mut windows = self.common.write_windows.write();
            let parts = windows.values_mut().filter_map(|it| it.parts.get_mut(&self.router));
            parts.for_each(|part| part.lapses_at = now + PART_LIFETIME);
        }
    }

    pub fn has_sent(&self) -> bool {
        !self.sent.is_empty()
    }

    pub fn note_sent(&mut self, cell: CellId, id: RequestId, bytes: usize) {
        self.change(cell, |part, _| part.sent_bytes += bytes);
        self.sent.insert(id, (cell, bytes));
    }

    /// A request of any kind is no longer in flight.
    pub fn note_ended(&mut self, now: Time, id: RequestId, was_refused: bool) {
        let Some((cell, bytes)) = self.sent.remove(&id) else { return };
        self.change(cell, |part, paused_until| {
            part.sent_bytes -= bytes;
            *paused_until = was_refused.then_some(now + REFUSAL_PAUSE);
        });
    }

    fn part<'a>(&self, window: &'a mut Window) -> &'a mut Part {
        let new = || Part { signal: Arc::clone(&self.signal), ..Part::default() };
        window.parts.entry(self.router).or_insert_with(new)
    }

    fn change(&mut self, cell: CellId, change: impl FnOnce(&mut Part, &mut Option<Time>)) {
        let mut windows = self.common.write_windows.write();
        let window = windows.entry(cell).or_default();
        let mut paused_until = window.paused_until;
        change(self.part(window), &mut paused_until);
        window.paused_until = paused_until;
        self.has_changed = true;
    }
}

/// Its siblings may go on without it.
impl Drop for WriteWindows {
    fn drop(&mut self) {
        for window in self.common.write_windows.write().values_mut() {
            window.parts.remove(&self.router);
        }
    }
}
