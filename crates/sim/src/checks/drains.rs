//! Once faults stop, every drain ends: its cell is removed, and the coordinator has left its
//! servers. Every active cell, one whose drain was cancelled included, is home to some slots.
//!
//! The operator helps only where the guide says that one must. It resumes moves that it paused, and
//! raises the capacity if writes since the order have left the other cells without room.

use huddle_wire::coordination::Order;
use huddle_wire::{CellStage, Map, probe};

use super::{Checked, Promise, Violation};
use crate::world::{Micros, SECOND, World};

/// How long a drain may take beside what the budget makes it wait: a few of the longest back-offs.
const DRAIN_MAX: Micros = 90 * SECOND;
const BUDGET_WINDOW: Micros = 62 * SECOND;

impl World {
    pub fn await_drains(&mut self) -> Checked {
        let Some(map) = self.newest_map() else { return Ok(()) };
        // An item may move twice: out of the draining cell, and then to its home.
        let windows = 1 + (2 * self.scenario.keys as u64) / map.settings.move_budget.max(1);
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

    /// Whether a drain would be refused if it were ordered now.
    fn lacks_room(&self, map: &Map) -> bool {
        let cells = self.nodes().filter_map(|(_, node)| node.cell());
        let held_bytes: u64 =
            cells.filter(|cell| cell.replica().leads()).map(|cell| cell.count_bytes()).sum();
        let active = map.live_cells().filter(|(_, entry)| entry.stage == CellStage::Active);
        held_bytes * 10 > active.count() as u64 * map.settings.capacity_bytes * 9
    }
}

fn unfinished(map: &Map) -> Option<String> {
    map.live_cells().find_map(|(cell, entry)| match entry.stage {
        CellStage::Draining => Some(format!("cell {cell} is still draining")),
        CellStage::Active if map.homes.runs().all(|(_, home)| home != cell) => {
            Some(format!("cell {cell} is active, and home to nothing"))
        }
        _ => None,
    })
}
