//! Bounds the commits that run in each cell. The others wait here, and nothing is sent for them.
//!
//! A commit that has been sent must be answered, or its outcome is unknown. So a cell is sent no more than it
//! can soon answer, and a commit that has waited too long ends unsent.
//!
//! Commits that wait for a locked key, or for another cell, must not keep the others waiting. So a late one
//! stops counting toward a cell that it doesn't wait for, or in which a later one has taken effect. Until then, one more is
//! tried in each sweep.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::CellId;

use crate::Ticket;

/// Guessed: even a slow cell answers so many in the last third of a deadline.
const RUNNING_MAX: usize = 1024;
/// Guessed: many times what a commit takes.
const LATE_AFTER: Duration = Duration::from_millis(250);

/// A commit that has not begun.
pub(crate) struct Turn<T> {
    pub ticket: Ticket,
    /// After this, too little of its time would be left.
    pub begins_by: Time,
    /// Where its keys are taken to be.
    pub cells: Vec<CellId>,
    pub commit: T,
}

#[derive(Default)]
struct Load {
    running: usize,
    /// When the latest commit began that has taken effect.
    answered_through: Time,
}

pub(crate) struct Turns<T> {
    loads: BTreeMap<CellId, Load>,
    /// When each commit began that counts toward a cell.
    counted: BTreeMap<(Ticket, CellId), Time>,
    /// Each waits for one of its cells, the most urgent first.
    waiting: BTreeMap<CellId, BTreeMap<(Time, Ticket), Turn<T>>>,
}

impl<T> Turns<T> {
    pub fn new() -> Self {
        let (loads, counted, waiting) = Default::default();
        Self { loads, counted, waiting }
    }

    /// Gives it back if it may begin, or is too late to. Otherwise it waits.
    pub fn enter(&mut self, now: Time, turn: Turn<T>) -> Option<Turn<T>> {
        if now > turn.begins_by {
            return Some(turn);
        }
        if let Some(&cell) = turn.cells.iter().find(|&&cell| self.is_full(cell)) {
            self.waiting.entry(cell).or_default().insert((turn.begins_by, turn.ticket), turn);
            return None;
        }
        for &cell in &turn.cells {
            self.loads.entry(cell).or_default().running += 1;
            self.counted.insert((turn.ticket, cell), now);
        }
        Some(turn)
    }

    fn is_full(&self, cell: CellId) -> bool {
        self.loads.get(&cell).is_some_and(|load| load.running >= RUNNING_MAX)
    }

    /// Takes those that may now begin, or are too late to.
    pub fn take_due(&mut self, now: Time) -> Vec<Turn<T>> {
        let mut due = Vec::new();
        for cell in Vec::from_iter(self.waiting.keys().copied()) {
            let mut queue = self.waiting.remove(&cell).unwrap_or_default();
            while let Some(first) = queue.first_entry()
                && (now > first.get().begins_by || !self.is_full(cell))
            {
                due.extend(self.enter(now, first.remove()));
            }
            if !queue.is_empty() {
                self.waiting.insert(cell, queue);
            }
        }
        due
    }

    pub fn take_all(&mut self) -> Vec<Turn<T>> {
        std::mem::take(&mut self.waiting).into_values().flat_map(BTreeMap::into_values).collect()
    }

    pub fn finish(&mut self, ticket: Ticket, took_effect: bool) {
        let own = (ticket, CellId(0))..=(ticket, CellId(u16::MAX));
        for ((_, cell), began_at) in self.counted.extract_if(own, |_, _| true) {
            let load = self.loads.entry(cell).or_default();
            load.running -= 1;
            if took_effect {
                load.answered_through = load.answered_through.max(began_at);
            }
        }
    }

    /// Stops counting the late commits that are held up by no queue, or else one in each full cell.
    pub fn release_late(&mut self, now: Time, awaits: impl Fn(Ticket, CellId) -> bool) {
        if self.waiting.is_empty() {
            return;
        }
        self.counted.retain(|&(ticket, cell), &mut began_at| {
            let load = self.loads.entry(cell).or_default();
            let is_released = now - began_at >= LATE_AFTER
                && (began_at < load.answered_through
                    || load.running >= RUNNING_MAX
                    || !awaits(ticket, cell));
            load.running -= usize::from(is_released);
            !is_released
        });
    }
}
