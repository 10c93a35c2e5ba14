//! Keeps the operations of one kind that run in each cell within its window. The others wait here, unsent.
//!
//! A commit that has been sent must be answered, or its outcome is unknown, and half of a query is of no use. So
//! an operation begins only when all its cells have room, and one that has waited too long ends unsent.
//!
//! Those that wait for a locked key, or for another cell, must not keep the others waiting. So a late one
//! stops counting toward a cell that it doesn't wait for, or in which a later one has succeeded. Until then, one more is
//! tried in each sweep.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::CellId;

use super::window::{Rule, Window};
use crate::Ticket;

/// Guessed: many times what an operation takes.
const LATE_AFTER: Duration = Duration::from_millis(250);
/// An operation may wait in so many servers' queues in turn. Derived: its server's, a peer's, and the first again.
pub(super) const QUEUES_IN_TURN: u32 = 3;

/// An operation that has not begun.
pub(crate) struct Turn<T> {
    pub ticket: Ticket,
    /// After this, too little of its time would be left.
    pub begins_by: Time,
    /// Those that it asks first.
    pub cells: Vec<CellId>,
    /// What it takes of each one's window.
    pub weight: usize,
    pub operation: T,
}

#[derive(Default)]
struct Load {
    window: Window,
    running: usize,
    /// The latest wait that a server has reported.
    waited: Duration,
    /// When the latest operation began that has succeeded.
    answered_through: Time,
    youngest_begun: Option<Ticket>,
}

/// The most urgent comes first.
type Place = (Time, Ticket);

pub(crate) struct Turns<T> {
    /// The bound of an open window.
    running_max: usize,
    loads: BTreeMap<CellId, Load>,
    /// When each operation began that counts toward a cell, and its weight.
    counted: BTreeMap<(Ticket, CellId), (Time, usize)>,
    /// Each waits in the line of one of its cells. No line is empty.
    lines: BTreeMap<CellId, BTreeMap<Place, Turn<T>>>,
    newest: (CellId, Place),
    all_open_at: Time,
}

impl<T> Turns<T> {
    pub fn new(running_max: usize) -> Self {
        let (loads, counted, lines, all_open_at) = Default::default();
        let newest = (CellId(0), (Time::ZERO, Ticket(0)));
        Self { running_max, loads, counted, lines, newest, all_open_at }
    }

    /// A reply from `cell` has reported a wait. `uncounted` is the most that may run there without a turn.
    pub fn observe(
        &mut self,
        now: Time,
        (cell, sent_at): (CellId, Time),
        waited: Duration,
        uncounted: usize,
        rule: Rule,
    ) {
        let load = self.loads.entry(cell).or_default();
        let running =
            if load.window.is_open(now) { load.running.max(uncounted) } else { load.running };
        load.waited = waited;
        load.window.observe(now, sent_at, waited, running, rule);
        if !load.window.is_open(now) {
            self.all_open_at = self.all_open_at.max(load.window.opens_at());
        }
    }

    /// Whether no cell has lately had a queue.
    pub fn are_all_open(&self, now: Time) -> bool {
        now >= self.all_open_at
    }

    /// Says whether a new operation may begin at once. It then counts as running.
    pub fn try_begin(
        &mut self,
        now: Time,
        ticket: Ticket,
        cells: &[CellId],
        weight: usize,
    ) -> bool {
        let may_begin = self.taken_cell(now, cells).is_none();
        if may_begin {
            self.count(now, ticket, cells, weight);
        }
        may_begin
    }

    /// Keeps one that may not.
    pub fn line_up(&mut self, now: Time, turn: Turn<T>) {
        self.join(self.taken_cell(now, &turn.cells).expect("it couldn't begin"), turn);
    }

    fn taken_cell(&self, now: Time, cells: &[CellId]) -> Option<CellId> {
        cells
            .iter()
            .copied()
            .find(|&cell| self.is_full(now, cell) || self.lines.contains_key(&cell))
    }

    fn join(&mut self, cell: CellId, turn: Turn<T>) {
        self.newest = (cell, (turn.begins_by, turn.ticket));
        self.lines.entry(cell).or_default().insert(self.newest.1, turn);
    }

    fn count(&mut self, now: Time, ticket: Ticket, cells: &[CellId], weight: usize) {
        for &cell in cells {
            let load = self.loads.entry(cell).or_default();
            load.running += weight;
            load.youngest_begun = load.youngest_begun.max(Some(ticket));
            self.counted.insert((ticket, cell), (now, weight));
        }
    }

    fn is_full(&self, now: Time, cell: CellId) -> bool {
        self.loads.get(&cell).is_some_and(|load| load.is_full(now, self.running_max))
    }

    /// Many busy cells never have room at once, so one that has let a younger operation pass holds this one up no longer.
    fn full_cell(&self, now: Time, turn: &Turn<T>) -> Option<CellId> {
        let holds_up = |cell: &CellId| {
            self.is_full(now, *cell) && self.loads[cell].youngest_begun < Some(turn.ticket)
        };
        turn.cells.iter().copied().find(holds_up)
    }

    fn heads(&self) -> impl Iterator<Item = (CellId, &Turn<T>)> {
        self.lines.iter().filter_map(|(&cell, line)| Some((cell, line.first_key_value()?.1)))
    }

    /// The line whose head is the most urgent of those that `is_fit`.
    fn first_line(&self, is_fit: impl Fn(CellId, &Turn<T>) -> bool) -> Option<(CellId, &Turn<T>)> {
        self.heads()
            .filter(|&(cell, turn)| is_fit(cell, turn))
            .min_by_key(|(_, it)| (it.begins_by, it.ticket))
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
        let (cell, _) = self.first_line(|cell, turn| {
            now > turn.begins_by || !self.is_full(now, cell) && self.full_cell(now, turn).is_none()
        })?;
        let turn = self.pop(cell)?;
        if now <= turn.begins_by {
            self.count(now, turn.ticket, &turn.cells, turn.weight);
        }
        Some(turn)
    }

    pub fn most_urgent(&self) -> Option<&Turn<T>> {
        self.first_line(|_, _| true).map(|(_, turn)| turn)
    }

    /// Takes that one, which must not begin.
    pub fn take_most_urgent(&mut self) -> Option<Turn<T>> {
        self.pop(self.first_line(|_, _| true)?.0)
    }

    /// Changes the one that was last to join a line, if it has this ticket.
    pub fn change_newest(&mut self, ticket: Ticket, change: impl FnOnce(&mut Turn<T>)) {
        let (cell, place) = self.newest;
        if place.1 == ticket
            && let Some(mut turn) = self.lines.get_mut(&cell).and_then(|line| line.remove(&place))
        {
            change(&mut turn);
            self.join(cell, turn);
        }
    }

    pub fn waiting(&self) -> usize {
        self.lines.values().map(BTreeMap::len).sum()
    }

    pub fn finish(&mut self, ticket: Ticket, has_succeeded: bool) {
        let own = (ticket, CellId(0))..=(ticket, CellId(u16::MAX));
        for ((_, cell), (began_at, weight)) in self.counted.extract_if(own, |_, _| true) {
            let load = self.loads.entry(cell).or_default();
            load.running -= weight;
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
        for cell in Vec::from_iter(self.lines.keys().copied().filter(|&it| !self.is_full(now, it)))
        {
            while let Some((_, head)) = self.lines.get(&cell).and_then(BTreeMap::first_key_value)
                && let Some(other) = self.full_cell(now, head)
                && let Some(turn) = self.pop(cell)
            {
                self.join(other, turn);
            }
        }
        self.counted.retain(|&(ticket, cell), &mut (began_at, weight)| {
            let load = self.loads.entry(cell).or_default();
            let is_released = now - began_at >= LATE_AFTER + QUEUES_IN_TURN * load.waited
                && (began_at < load.answered_through
                    || load.is_full(now, self.running_max)
                    || !awaits(ticket, cell));
            if is_released {
                load.running -= weight;
            }
            !is_released
        });
    }
}

impl Load {
    fn is_full(&self, now: Time, running_max: usize) -> bool {
        self.running >= running_max || !self.window.has_room(now, self.running)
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
            weight: 1,
            operation: (),
        };
        let cell = |number: u64| CellId(number as u16 % 4);
        let mut running = [0, 1, 2, 3].map(Ticket);
        assert!(running.iter().all(|&it| turns.try_begin(now, it, &[cell(it.0)], 1)));
        turns.line_up(now, turn(4, (0..4).map(cell).collect()));
        (5..100).for_each(|ticket| turns.line_up(now, turn(ticket, vec![cell(ticket)])));
        let has_begun = (0..8).any(|step| {
            turns.finish(running[step % 4], true);
            turns.sweep(now, |_, _| true);
            running[step % 4] = turns.take_due(now).unwrap().ticket;
            running[step % 4] == Ticket(4)
        });
        assert!(has_begun);
    }
}
