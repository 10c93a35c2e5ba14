//! Bounds the commits that run in each cell. The others wait here, unsent.
//!
//! A commit that has been sent must be answered, or its outcome is unknown. So
//! one begins only when all its cells have room, and one that has waited too long ends unsent.
//!
//! Those that wait for a locked key, or for another cell, must not keep the others waiting. So a late one
//! stops counting toward a cell that it doesn't wait for, or in which a later one has succeeded. Until then, one more is
//! tried in each sweep.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::CellId;

use crate::Ticket;

/// Guessed: many times what an operation takes.
const LATE_AFTER: Duration = Duration::from_millis(250);

/// An operation that has not begun.
pub(crate) struct Turn<T> {
    pub ticket: Ticket,
    /// After this, too little of its time would be left.
    pub begins_by: Time,
    /// Those that it asks first.
    pub cells: Vec<CellId>,
    pub operation: T,
}

#[derive(Default)]
struct Load {
    running: usize,
    /// When the latest operation began that has succeeded.
    answered_through: Time,
    youngest_begun: Option<Ticket>,
}

/// The most urgent comes first.
type Place = (Time, Ticket);

pub(crate) struct Turns<T> {
    running_max: usize,
    loads: BTreeMap<CellId, Load>,
    /// When each operation began that counts toward a cell.
    counted: BTreeMap<(Ticket, CellId), Time>,
    /// Each waits in the line of one of its cells. No line is empty.
    lines: BTreeMap<CellId, BTreeMap<Place, Turn<T>>>,
}

impl<T> Turns<T> {
    pub fn new(running_max: usize) -> Self {
        let (loads, counted, lines) = Default::default();
        Self { running_max, loads, counted, lines }
    }

    /// Says whether a new operation may begin at once. It then counts as running.
    pub fn try_begin(&mut self, now: Time, ticket: Ticket, cells: &[CellId]) -> bool {
        let may_begin = self.taken_cell(cells).is_none();
        if may_begin {
            self.count(now, ticket, cells);
        }
        may_begin
    }

    /// Keeps one that may not.
    pub fn line_up(&mut self, turn: Turn<T>) {
        self.join(self.taken_cell(&turn.cells).expect("it couldn't begin"), turn);
    }

    fn taken_cell(&self, cells: &[CellId]) -> Option<CellId> {
        cells.iter().copied().find(|&cell| self.is_full(cell) || self.lines.contains_key(&cell))
    }

    fn join(&mut self, cell: CellId, turn: Turn<T>) {
        self.lines.entry(cell).or_default().insert((turn.begins_by, turn.ticket), turn);
    }

    fn count(&mut self, now: Time, ticket: Ticket, cells: &[CellId]) {
        for &cell in cells {
            let load = self.loads.entry(cell).or_default();
            load.running += 1;
            load.youngest_begun = load.youngest_begun.max(Some(ticket));
            self.counted.insert((ticket, cell), now);
        }
    }

    fn is_full(&self, cell: CellId) -> bool {
        self.loads.get(&cell).is_some_and(|load| load.running >= self.running_max)
    }

    /// Many busy cells never have room at once, so one that has let a younger operation pass holds this one up no longer.
    fn full_cell(&self, turn: &Turn<T>) -> Option<CellId> {
        let holds_up = |cell: &CellId| {
            self.is_full(*cell) && self.loads[cell].youngest_begun < Some(turn.ticket)
        };
        turn.cells.iter().copied().find(holds_up)
    }

    fn pop(&mut self, cell: CellId) -> Option<Turn<T>> {
        let line = self.lines.get_mut(&cell)?;
        let (_, turn) = line.pop_first()?;
        if line.is_empty() {
            self.lines.remove(&cell);
        }
        Some(turn)
    }

    /// Takes one that may now begin, or is too late to.
    pub fn take_due(&mut self, now: Time) -> Option<Turn<T>> {
        let heads = self.lines.iter().filter_map(|(&cell, it)| Some((it.first_key_value()?, cell)));
        let due = heads.filter(|&((_, turn), cell)| {
            now > turn.begins_by || !self.is_full(cell) && self.full_cell(turn).is_none()
        });
        let (_, cell) = due.min_by_key(|&((place, _), _)| place)?;
        let turn = self.pop(cell)?;
        if now <= turn.begins_by {
            self.count(now, turn.ticket, &turn.cells);
        }
        Some(turn)
    }

    /// Takes one that waits, and must not begin.
    pub fn take_any(&mut self) -> Option<Turn<T>> {
        self.pop(*self.lines.first_key_value()?.0)
    }

    pub fn waiting(&self) -> usize {
        self.lines.values().map(BTreeMap::len).sum()
    }

    pub fn finish(&mut self, ticket: Ticket, has_succeeded: bool) {
        let own = (ticket, CellId(0))..=(ticket, CellId(u16::MAX));
        for ((_, cell), began_at) in self.counted.extract_if(own, |_, _| true) {
            let load = self.loads.entry(cell).or_default();
            load.running -= 1;
            if has_succeeded {
                load.answered_through = load.answered_through.max(began_at);
            }
        }
    }

    /// Clears the lines of cells with room of those that wait for another cell. Then it stops counting the late
    /// operations that are held up by no queue, or else one in each full cell.
    pub fn sweep(&mut self, now: Time, awaits: impl Fn(Ticket, CellId) -> bool) {
        if self.lines.is_empty() {
            return;
        }
        for cell in Vec::from_iter(self.lines.keys().copied().filter(|&it| !self.is_full(it))) {
            while let Some((_, head)) = self.lines.get(&cell).and_then(BTreeMap::first_key_value)
                && let Some(other) = self.full_cell(head)
                && let Some(turn) = self.pop(cell)
            {
                self.join(other, turn);
            }
        }
        self.counted.retain(|&(ticket, cell), &mut began_at| {
            let load = self.loads.entry(cell).or_default();
            let is_released = now - began_at >= LATE_AFTER
                && (began_at < load.answered_through
                    || load.running >= self.running_max
                    || !awaits(ticket, cell));
            if is_released {
                load.running -= 1;
            }
            !is_released
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_that_needs_many_full_cells_isnt_starved_by_younger_ones() {
        let (mut turns, now) = (Turns::new(1), Time::ZERO);
        let turn = |ticket, cells| Turn {
            ticket: Ticket(ticket),
            begins_by: Time::NEVER,
            cells,
            operation: (),
        };
        let cell = |number: u64| CellId(number as u16 % 4);
        let mut running = [0, 1, 2, 3].map(Ticket);
        assert!(running.iter().all(|&it| turns.try_begin(now, it, &[cell(it.0)])));
        turns.line_up(turn(4, (0..4).map(cell).collect()));
        (5..100).for_each(|ticket| turns.line_up(turn(ticket, vec![cell(ticket)])));
        let has_begun = (0..8).any(|step| {
            turns.finish(running[step % 4], true);
            turns.sweep(now, |_, _| true);
            running[step % 4] = turns.take_due(now).unwrap().ticket;
            running[step % 4] == Ticket(4)
        });
        assert!(has_begun);
    }
}
