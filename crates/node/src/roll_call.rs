//! Keeps a cell that was written off from serving when its servers boot before all others.
//!
//! Their disks can't tell them of the write-off: it happened while they were stopped. So after a
//! start, a server answers no router until it has *passed a roll call*, in one of two ways:
//!
//! - A server of its own cell has passed. So a restart beside a serving peer waits for nobody else.
//! - Two servers in each of enough other cells say that its cell isn't written off: enough to make
//!   more than half of all cells with its own, but at most [`CELLS_NEEDED_MAX`].
//!
//! A recovery makes no key absent before two servers of every surviving cell have synced the
//! write-off. So any two of a surviving cell include one that knows, and it answers with its map.
//!
//! The replica runs meanwhile, so an operator can write off the cells that don't answer. It leaves
//! out written-off cells that are numerous enough to answer each other's roll calls.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_wire::{CellEntry, CellId, Map, ServerId, Time, probe};

/// Guessed: four written-off cells seldom boot together, and a large cluster's cold start shouldn't
/// connect every server to every other.
const CELLS_NEEDED_MAX: usize = 3;
/// How often it asks again. Guessed: shorter than an election.
const INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct RollCall {
    has_passed: bool,
    /// The servers of the map that have answered this incarnation.
    answered: BTreeSet<ServerId>,
    /// How many times it has asked. Other cells are asked in turn.
    rounds: usize,
    next_round: Time,
}

impl RollCall {
    pub fn has_passed(&self) -> bool {
        self.has_passed
    }

    /// For a server that needn't ask.
    pub fn pass(&mut self) {
        *self = Self { has_passed: true, ..Self::default() };
    }

    /// Notes that `from` knows of no write-off of `cell`, in which this server has a seat.
    pub fn handle_answer(&mut self, map: &Map, cell: CellId, from: ServerId, has_passed: bool) {
        match map.cell_of(from) {
            Some(theirs) if theirs == cell && has_passed => self.pass(),
            Some(theirs) if theirs != cell && !self.has_passed => _ = self.answered.insert(from),
            _ => {}
        }
    }

    /// Passes if enough servers have answered. If not, returns those that are to be asked now.
    pub fn advance(&mut self, now: Time, map: &Map, cell: CellId) -> Vec<ServerId> {
        let others = map.live_cells().filter(|&(id, _)| id != cell).map(|(_, entry)| entry);
        let (heard, unheard): (Vec<_>, Vec<_>) = others.partition(|entry| self.is_heard(entry));
        let cell_count = 1 + heard.len() + unheard.len();
        let needed = (cell_count / 2).min(CELLS_NEEDED_MAX);
        if heard.len() >= needed {
            probe::hit("node: passed its roll call without a serving peer");
            self.pass();
        }
        if self.has_passed || now < self.next_round {
            return Vec::new();
        }
        // A serving peer usually answers the first round, and then no other cell is asked.
        let asked_count = if self.rounds == 0 { 0 } else { needed.min(unheard.len()) };
        let first = (usize::from(cell.0) + self.rounds * needed) % unheard.len();
        (self.rounds, self.next_round) = (self.rounds + 1, now + INTERVAL);
        let asked = unheard.into_iter().cycle().skip(first).take(asked_count).chain(map.cell(cell));
        asked.flat_map(|entry| entry.seats.servers).collect()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.has_passed).then_some(self.next_round)
    }

    fn is_heard(&self, cell: &CellEntry) -> bool {
        cell.seats.servers.iter().filter(|server| self.answered.contains(server)).count() >= 2
    }
}
