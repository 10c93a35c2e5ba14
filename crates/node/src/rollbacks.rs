//! Notices that all of a cell's disks have gone back in time, as they do if its machines are restored from snapshots.
//!
//! With each heartbeat, a leader tells a few servers outside its cell how far its log has been applied. They
//! tell that back in their answers to a [roll call](crate::roll_call), and the cell's log then judges it. They
//! keep it only in memory, so this notices nothing if they have all restarted too.

use std::collections::{BTreeMap, BTreeSet};

use huddle_base::planted::{self, Bug};
use huddle_wire::replica::Position;
use huddle_wire::{CellId, Map, ServerId};

/// The last entry that each cell is known to have applied.
#[derive(Default)]
pub(crate) struct Reached(BTreeMap<CellId, Position>);

impl Reached {
    pub fn note(&mut self, cell: CellId, entry: Position) {
        let known = self.0.entry(cell).or_default();
        // A cell that has gone back has later terms, but not later entries.
        if entry.index > known.index {
            *known = entry;
        }
    }

    pub fn by(&self, cell: CellId) -> Option<(CellId, Position)> {
        self.0
            .get(&cell)
            .filter(|_| !planted::is_on(Bug::VoteFromOldDisk))
            .map(|&entry| (cell, entry))
    }
}

/// Those who remember it of `cell`: the coordinator's hosts, and the servers of the next cell.
pub(crate) fn keepers(map: &Map, cell: CellId) -> BTreeSet<ServerId> {
    let next = map.live_cells().find(|it| it.0 > cell).or(map.live_cells().next());
    next.into_iter().flat_map(|it| it.1.seats.servers).chain(map.coordinator.servers).collect()
}
