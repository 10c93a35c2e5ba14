//! An operator writes a cell off. Its servers may return, with their folders or without.
//!
//! Each key that the cell may have owned can become absent at the instant when the order is accepted.
//! What is written or read after that must last. All other keys keep every promise.

use huddle_base::probe;
use huddle_wire::coordination::Order;
use huddle_wire::{CellStage, Group};

use super::plots::{A, B, C, REST};
use crate::checks::Checked;
use crate::checks::survival::holders;
use crate::network::Process;
use crate::world::{Event, MILLISECOND, SECOND, World};

/// A second apart. The order is refused until the cell has been silent for 10 s.
const WRITE_OFF_TRIES: u32 = 20;

impl World {
    /// Gives the order, for as long as the guide says that the cell's servers can do no harm.
    pub(super) fn write_off(&mut self) -> Checked {
        let Group::Cell(cell) = self.cast().group else { return Ok(()) };
        for _ in 0..WRITE_OFF_TRIES {
            if !self.may_write_off() {
                break;
            }
            self.give(Order::WriteOffCell(cell))?;
            self.run_for(SECOND)?;
        }
        Ok(())
    }

    /// A cell that hadn't started when the coordinator was rebuilt or overridden never does. The
    /// operator does as it says. Returns whether there was such a cell.
    pub fn write_off_unstarted_cells(&mut self) -> Checked<bool> {
        let Some(map) = self.newest_map().filter(|_| self.wide.is_some()) else { return Ok(false) };
        let is_blank = |cell, server| {
            self.replica(server, Group::Cell(cell)).is_some_and(|it| it.last_index() == 0)
        };
        let unstarted = Vec::from_iter(map.live_cells().filter(|&(cell, entry)| {
            usize::from(cell.0) < self.wide().cells_at_repair
                && entry.stage == CellStage::New
                && (map.may_have_started(entry) || !entry.is_being_added())
                && holders(entry.seats).into_iter().all(|server| is_blank(cell, server))
        }));
        for &(cell, entry) in &unstarted {
            probe::hit("sim: a cell that may have started is written off");
            let servers = holders(entry.seats);
            for server in servers {
                self.crash_server(server, MILLISECOND);
                self.servers[server].is_kept_down = true;
            }
            if holders(map.coordinator).iter().filter(|it| servers.contains(it)).count() >= 2 {
                self.run_for(2 * SECOND)?;
                self.rebuild_coordinator()?;
            }
            for _ in 0..WRITE_OFF_TRIES {
                self.give(Order::WriteOffCell(cell))?;
                self.run_for(SECOND)?;
            }
            for server in servers {
                self.servers[server].is_kept_down = false;
                self.schedule_within(MILLISECOND, Event::Start(Process::Server(server)));
            }
        }
        Ok(!unstarted.is_empty())
    }

    /// Its servers must be stopped, or else cut off from two other cells.
    fn may_write_off(&self) -> bool {
        let (Some(map), group) = (self.newest_map(), self.cast().group) else { return false };
        let others = self.players(REST);
        let is_cut_off = |server| {
            others
                .iter()
                .all(|&it| self.loses_everything(server, it) && self.loses_everything(it, server))
        };
        let started = map.live_cells().filter(|(_, it)| !it.is_being_added()).count();
        let is_harmless = |server: usize| {
            self.servers[server].is_kept_down || (started >= 3 && is_cut_off(server))
        };
        !self.has_revival()
            && self.stand_in().is_none()
            && self
                .holders_of(group)
                .is_some_and(|it| it.iter().all(|&it| self.roles_of(it) & (A | B | C) != 0))
            && self.players(A | B | C).into_iter().all(is_harmless)
    }

    /// Looks at a server that has just worked, and may be the first to know of a write-off.
    pub fn note_write_offs(&mut self, server: usize) {
        let Some(map) = self.servers[server].node.as_ref().and_then(|node| node.map()) else {
            return;
        };
        let lost = map.losses.written_off().filter(|&it| !self.checks.written_off.contains(&it));
        for cell in Vec::from_iter(lost) {
            probe::hit("sim: a cell was written off");
            self.note(format_args!("cell {cell} is written off"));
            self.checks.written_off.insert(cell);
            for key in self.checks.ownership.write_off(cell) {
                probe::hit("sim: a key may have been lost with its cell");
                self.allow_loss(key);
            }
        }
    }
}
