//! The state of a new generation's coordinator, made from its first map.
//!
//! The cells' logs say where the slots and items are, and their reports bring the map up to date.
//! What only the old coordinator knew is replaced by a safe assumption:
//!
//! - The whole move budget counts as just spent, so no permit is granted for a minute. Nor is one
//!   until every cell has said how many it holds.
//! - A disk may be of a cell that the map lacks, so only those of known former holders are deleted.
//! - Every drain counts as final, since its cell may have sealed itself.
//! - Slots stay where they are, unless their cell is leaving, or another has under half a share.

use std::sync::Arc;

use huddle_store::Table;
use huddle_wire::{Group, Map, ServerId};

use crate::layout::Layout;
use crate::orders::{Observations, Refusal};
use crate::permits::Permits;
use crate::state::State;

/// Writes the new coordinator's state into an empty table. The same map gives the same state.
pub fn write_rebuilt_state(map: Arc<Map>, table: &mut dyn Table) {
    let permits = Permits::all_spent(map.promised.move_budget);
    State { layout: Some(Layout::rebuild(map)), permits, for_copies: Permits::default() }
        .save(table);
}

impl Layout {
    /// Whether `server`'s disk is of the group that the map means by that name. A recovery can
    /// miss a cell, and its number may then be given to another.
    pub fn knows_disk(&self, server: ServerId, group: Group) -> bool {
        let Group::Cell(cell) = group else { return true };
        let had_seat = self.map.cell(cell).is_some_and(|entry| {
            entry.seats.servers.contains(&server) || entry.seats.seat_left_by(server).is_some()
        });
        let is_copy = self.map.seating.cell_copied_by(server) == Some(cell);
        !self.map.is_rebuilt() || had_seat || is_copy || self.replaced.contains(&server)
    }
}

impl Observations<'_> {
    /// Refuses while the next cell's number may be in use.
    pub fn check_no_cell_is_unknown(self, map: &Map) -> Result<(), Refusal> {
        let mut disks = self.liveness.cell_disks(self.now);
        disks.find(|&(_, cell)| map.cell(cell).is_none()).map_or(Ok(()), |(server, cell)| {
            Err(Refusal::NotYet(format!(
                "server {server} has a disk of a cell {cell} that this coordinator doesn't know: \
                 stop that server, and move its folder aside"
            )))
        })
    }
}
