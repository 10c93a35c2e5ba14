//! A cell whose seats move twice while it is new may start again. The *empty* entries that were applied
//! under the seats that it so left bind nobody. Every command does, and so does an entry that a disk of
//! that start has applied under later seats.

use std::collections::BTreeMap;

use huddle_cell::Cell;
use huddle_wire::control::CellStatus;
use huddle_wire::{CellId, CellStage, Map};

/// For a replica that has applied no command: the generation of its seats.
pub(crate) type Blank = Option<u64>;

pub(crate) fn blank(cell: &Cell, status: &CellStatus) -> Blank {
    // A cell's first command gives it a capacity.
    (status.capacity_bytes == 0).then(|| cell.replica().seats().generation)
}

#[derive(Default)]
pub(crate) struct Starts {
    /// The latest generation of seats in which a map has called each cell new.
    new_until: BTreeMap<CellId, u64>,
}

impl Starts {
    pub fn note_map(&mut self, map: &Map) {
        for (cell, entry) in map.live_cells().filter(|(_, it)| it.stage == CellStage::New) {
            let known = self.new_until.entry(cell).or_default();
            *known = entry.seats.generation.max(*known);
        }
    }

    pub fn is_abandoned(&self, cell: CellId, blank: Blank) -> bool {
        blank.zip(self.new_until.get(&cell)).is_some_and(|(seen, &new)| seen + 2 <= new)
    }
}
