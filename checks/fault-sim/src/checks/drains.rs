//! Once faults stop, every drain ends: its cell is removed, and the coordinator has left its
//! servers. Every active cell, one whose drain was cancelled included, is home to some slots.
//!
//! The operator helps only where the guide says that one must. It resumes moves that it paused, and
//! raises the capacity if the other cells have no room: in all, or for some one item.

use huddle_base::{Time, probe};
use huddle_wire::coordination::Order;
use huddle_wire::limits::RECORD_OVERHEAD_BYTES;
use huddle_wire::{CellId, CellStage, Map};

use super::{Checked, Promise, Violation};
use crate::world::{Micros, SECOND, World};

/// How long a drain may take beside what the budget makes it wait: a few of the longest back-offs.
const DRAIN_MAX: Micros = 90 * SECOND;
const BUDGET_WINDOW: Micros = 62 * SECOND;
/// What a handover of one key reserves, beside a sixteenth of the capacity.
const SMALLEST_DIRECTORY_BYTES: u64 = 32;

impl World {
    pub fn await_drains(&mut self) -> Checked {
        let Some(map) = self.newest_map() else { return Ok(()) };
        // An item may move twice: out of the draining cell, and then to its home.
        let windows = 1 + (2 * self.scenario.keys as u64) / map.asked_move_budget().max(1);
        let deadline = self.now + DRAIN_MAX + windows * BUDGET_WINDOW;
        loop {
            let map = self.newest_map().expect("it had one above");
            let Some(why) = unfinished(&map) else { return Ok(()) };
            if self.now > deadline {
                let cells = self.nodes().filter_map(|(_, node)| node.cell());
                let leading = cells.filter(|cell| cell.replica().leads());
                let bytes: Vec<_> = leading.map(|cell| cell.count_bytes()).collect();
                let why = format!("{why}: leaders hold {bytes:?} bytes, with {:?}", map.settings);
                return Err(Violation::new(Promise::Rest, why));
            }
            if map.settings.moves_paused {
                self.give(Order::PauseMoves(false))?;
            }
            if self.lacks_room(&map) {
                probe::hit("sim: a drain needed more capacity");
                let capacity_bytes = 2 * map.settings.capacity_bytes;
                self.checks.limits.allow_capacity(capacity_bytes);
                self.give(Order::SetCapacity(capacity_bytes))?;
            }
            self.run_for(SECOND)?;
        }
    }

    /// Whether a drain would be refused if it were ordered now, or something that must move is too
    /// large for any cell that could take it.
    fn lacks_room(&self, map: &Map) -> bool {
        let capacity_bytes = map.settings.capacity_bytes;
        let cells = self.nodes().filter_map(|(_, node)| node.cell());
        let leading = cells.filter(|cell| cell.replica().leads());
        let (mut held_bytes, mut most_free_bytes, mut largest_bytes) = (0, 0, 0);
        let handover_bytes = SMALLEST_DIRECTORY_BYTES + capacity_bytes / 16;
        for cell in leading {
            let status = cell.status(Time::ZERO);
            let free_bytes = capacity_bytes.saturating_sub(status.bytes);
            held_bytes += status.bytes;
            if map.cell(status.id).is_some_and(|entry| entry.stage == CellStage::Draining) {
                let item_bytes = self.clients.keys.iter().filter_map(|key| {
                    let value_bytes = cell.inspect(key).owned?.1.map_or(0, |value| value.len());
                    Some((key.len() + value_bytes) as u64 + RECORD_OVERHEAD_BYTES)
                });
                largest_bytes = item_bytes.fold(largest_bytes.max(handover_bytes), u64::max);
            } else if !is_home(map, status.id) && free_bytes < handover_bytes {
                return true;
            } else {
                most_free_bytes = most_free_bytes.max(free_bytes);
            }
        }
        let active = map.live_cells().filter(|(_, entry)| entry.stage == CellStage::Active);
        held_bytes * 10 > active.count() as u64 * capacity_bytes * 9
            || (most_free_bytes > 0 && largest_bytes > most_free_bytes)
    }
}

fn is_home(map: &Map, cell: CellId) -> bool {
    map.homes.runs().any(|(_, home)| home == cell)
}

fn unfinished(map: &Map) -> Option<String> {
    map.live_cells().find_map(|(cell, entry)| match entry.stage {
        CellStage::Draining => Some(format!("cell {cell} is still draining")),
        CellStage::Active if !is_home(map, cell) => {
            Some(format!("cell {cell} is active, and home to nothing"))
        }
        _ => None,
    })
}
