//! An overridden coordinator decides nothing until it has compared its map with every cell's.
//!
//! Its disk may be old, and only version numbers show that. Each map that it made would bring it closer to
//! the true map's number, and once past that it would undo all that it has forgotten. So it logs nothing until
//! each cell has answered with no later map, or the operator has asked to write that cell off. Its first
//! entry then ends the wait for later leaders too: see `memory`. Below format 7 no entry can, so each leader waits.

use std::collections::BTreeSet;

use huddle_base::Time;
use huddle_wire::{CellEntry, CellId, CellStage, Map};

use crate::layout;
use crate::liveness::Liveness;
use crate::recovery::SILENCE_MIN;

#[derive(Default)]
pub(crate) struct Revival {
    /// The cells that have answered, or were given up.
    settled: BTreeSet<CellId>,
    /// The first of the others, when it last looked.
    awaited: Option<CellId>,
}

impl Revival {
    /// Notes the cells that answer. Call it only while no running server has a later map.
    pub fn note_answers(&mut self, now: Time, map: &Map, liveness: &Liveness) {
        let has_answered = |&(cell, entry): &(CellId, &CellEntry)| {
            let running = entry.seats.servers.iter().filter_map(|&it| liveness.alive(now, it));
            match running.count() {
                // They may need a new map to find each other.
                3 => true,
                // Unless they have caught up, one may be empty, and the other have missed the map.
                2 if entry.stage == CellStage::New => true,
                _ => layout::has_begun(now, liveness, cell, entry.seats),
            }
        };
        self.settled.extend(map.live_cells().filter(has_answered).map(|(cell, _)| cell));
        // One that is being added knows no more than the others.
        let cells = map.live_cells().filter(|(_, entry)| !entry.is_being_added());
        self.awaited = cells.map(|(cell, _)| cell).find(|cell| !self.settled.contains(cell));
    }

    /// Waits no longer for a cell that the operator wants written off, if it is silent enough for that.
    pub fn give_up(&mut self, now: Time, map: &Map, liveness: &Liveness, cell: CellId) {
        let silent = liveness.silent(now, map, SILENCE_MIN);
        if map.cell(cell).is_some_and(|it| it.seats.servers.iter().all(|id| silent.contains(id))) {
            self.settled.insert(cell);
        }
    }

    /// Why nothing is decided, and the ways out, as of the last answers that were noted.
    pub fn wait(&self) -> Option<String> {
        self.awaited.map(|cell| {
            format!(
                "the coordinator was overridden, and decides nothing until cell {cell} has shown \
                 that it has no later map: start that cell's servers, or stop them for 10 s and \
                 write it off. Then repeat any order that was refused"
            )
        })
    }
}
