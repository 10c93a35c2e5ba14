//! The requests that a query sends together.

use huddle_wire::policy::SeatId;
use huddle_wire::{CellId, KeyHash};
use huddle_workload::Item;

use crate::cluster::Place;

/// One round of one query.
#[derive(Debug, Default)]
pub struct Round {
    /// Its items.
    pub items: Vec<Item>,
    /// Each item's hash, and the cell that the router asked first.
    pub asked: Vec<(KeyHash, CellId)>,
    /// The items that a holder was asked for, and lacked.
    pub missed: Vec<(Item, Place)>,
    /// The servers that it reached.
    touched: Vec<SeatId>,
    /// Its visit to every server, by seat.
    visits: Vec<Visit>,
}

/// One round's dealings with one server.
#[derive(Clone, Debug, Default)]
pub struct Visit {
    is_made: bool,
    /// How many of its own cell's items it served.
    pub served: u64,
    /// Those that it served at the first asking. Only that request carries a summary.
    pub observed: Vec<KeyHash>,
    /// The copies that it served.
    pub lent: Vec<KeyHash>,
}

impl Visit {
    /// All that the server served.
    pub fn items(&self) -> u64 {
        self.served + self.lent.len() as u64
    }
}

impl Round {
    pub fn new(cells: usize) -> Self {
        Self { visits: vec![Visit::default(); 3 * cells], ..Self::default() }
    }

    /// Adds an item to the request for a server.
    #[inline]
    pub fn ask(&mut self, item: Item, hash: KeyHash, seat: SeatId) -> &mut Visit {
        self.items.push(item);
        self.asked.push((hash, seat.cell()));
        self.visit(seat)
    }

    #[inline]
    pub fn visit(&mut self, seat: SeatId) -> &mut Visit {
        let visit = &mut self.visits[usize::from(seat.0)];
        if !std::mem::replace(&mut visit.is_made, true) {
            self.touched.push(seat);
        }
        visit
    }

    /// The visits that it made.
    pub fn visits(&self) -> impl Iterator<Item = (SeatId, &Visit)> {
        self.touched.iter().map(|&seat| (seat, &self.visits[usize::from(seat.0)]))
    }

    pub fn clear(&mut self) {
        self.items.clear();
        self.asked.clear();
        for seat in self.touched.drain(..) {
            let visit = &mut self.visits[usize::from(seat.0)];
            (visit.is_made, visit.served) = (false, 0);
            visit.observed.clear();
            visit.lent.clear();
        }
    }
}
