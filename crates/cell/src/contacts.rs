//! Which server to write to in each other cell. A wrong guess costs a hop, or a retry.

use std::collections::BTreeMap;

use huddle_wire::{CellId, Map, ServerId};

#[derive(Debug, Default)]
pub(crate) struct Contacts {
    guesses: BTreeMap<CellId, ServerId>,
}

impl Contacts {
    /// `leader` has just spoken for `cell`.
    pub fn heard(&mut self, cell: CellId, leader: ServerId) {
        self.guesses.insert(cell, leader);
    }

    pub fn pick(&self, map: &Map, cell: CellId) -> Option<ServerId> {
        let servers = map.cell(cell)?.seats.servers;
        Some(
            *self.guesses.get(&cell).filter(|guess| servers.contains(guess)).unwrap_or(&servers[0]),
        )
    }

    /// `cell` hasn't answered for the `attempt`th time: try each of its seats in turn. The attempt
    /// picks the seat, because several moves that doubt together could step over a live one forever.
    pub fn doubt(&mut self, map: &Map, cell: CellId, attempt: u32) {
        if let Some(entry) = map.cell(cell) {
            self.guesses.insert(cell, entry.seats.servers[attempt as usize % 3]);
        }
    }
}
