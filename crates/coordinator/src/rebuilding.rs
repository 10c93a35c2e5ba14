//! The state of a new coordinator, made from a map, after the old one was lost for good.
//!
//! The cells' logs say where the slots and items are, and their reports bring the map up to date.
//! What only the old coordinator knew is replaced by a safe assumption:
//!
//! - The whole move budget counts as just spent, so no permit is granted for a minute. Nor is one
//!   until every cell has said how many it holds.
//! - A disk may be of a cell that the map lacks, so only those of known former holders are deleted.
//! - Every drain counts as final, since its cell may have sealed itself.
//! - Slots stay where they are, unless their cell is leaving, or another has under half a share.
//! - A cell's latest seats, or the end of its drain, come from its servers when they return.
//! - Its settings give way to later ones, until two servers of every cell have taken its map.
//! - If it was made by servers that the others had given up, it begins again from the others' map.

use std::collections::BTreeSet;
use std::sync::Arc;

use huddle_store::Table;
use huddle_wire::recovery::RecoveryStep;
use huddle_wire::{CellStage, Group, Map, ServerId};

use crate::layout::{Draft, Layout};
use crate::memory::Memory;
use crate::orders::{Observations, Refusal};
use crate::permits::Permits;
use crate::state::State;

/// Writes the new coordinator's state into an empty table. The same map gives the same state.
pub fn write_rebuilt_state(map: Arc<Map>, table: &mut dyn Table) {
    let permits = Permits::all_spent(map.promised.move_budget);
    State { layout: Some(Layout::rebuild(map)), permits, marked_history: 0 }.save(table);
}

/// The layout of a rebuild from the map that `stray` has strayed from. Only its hosts, its servers,
/// its own write-offs and the overrides that it has acted on are kept.
pub(crate) fn begin_again(stray: &Layout, earlier: &Map) -> Layout {
    let mut map = Map {
        version: stray.map.version,
        format_version: stray.map.format_version.max(earlier.format_version),
        coordinator: stray.map.coordinator,
        ..earlier.clone()
    };
    map.doubt_added_cells();
    map.losses.keep_overrides_of(&stray.map.losses, earlier.live_cells().map(|(cell, _)| cell));
    if !stray.map.has_inherited_settings() {
        map.capacity_serial =
            stray.map.version.max(stray.map.capacity_serial.max(earlier.capacity_serial) + 1);
    } else if stray.map.lacks_a_cell_of(earlier) {
        // A fork's serial counts other orders, so a higher one says nothing.
        let serial = stray.map.capacity_serial + u64::from(stray.map.settings != earlier.settings);
        map.capacity_serial = earlier.capacity_serial.max(serial);
    } else if stray.map.capacity_serial > earlier.capacity_serial {
        map.inherit_settings(&stray.map);
    }
    let mut layout = Layout::rebuild(Arc::new(map));
    let is_own = |id| earlier.server(id).is_none() || stray.map.coordinator.servers.contains(&id);
    let own_servers = stray.map.servers.iter().filter(|it| is_own(it.id));
    own_servers.for_each(|it| layout.register(it.clone()));
    for cell in
        stray.map.losses.written_off().filter(|&it| earlier.seats(Group::Cell(it)).is_some())
    {
        let heirs = layout.members().into_iter().filter(|&it| it != cell);
        let rooms = Vec::from_iter(heirs.map(|heir| (heir, 0)));
        if !rooms.is_empty() {
            layout.write_off(cell, &rooms);
        }
    }
    layout
}

/// Takes later settings from an `earlier` map. Once no server can have any that were confirmed, the
/// settings become this coordinator's own.
pub(crate) fn update_inherited_settings(
    draft: &mut Draft<'_>,
    earlier: Option<&Map>,
    is_spread: bool,
) {
    if let Some(earlier) = earlier.filter(|it| draft.map.lacks_settings_of(it)) {
        draft.to_mut().map_mut().inherit_settings(earlier);
    } else if is_spread && draft.map.has_inherited_settings() {
        draft.to_mut().map_mut().capacity_serial = draft.map.version;
    }
}

/// Takes from an `earlier` map what the rebuild forgot of its cells, unless a server would then have
/// two seats. Then it returns that server.
pub(crate) fn recall_cells(draft: &mut Draft<'_>, earlier: &Map) -> Option<ServerId> {
    let mut layout = Layout::clone(draft);
    // Later steps count on the cells that took the first.
    let may_remove = draft.map.losses.step <= Some(RecoveryStep::Stop);
    for (cell, known) in draft.map.forgotten_cells(earlier) {
        if known.stage != CellStage::Removed {
            let entry = &mut layout.map_mut().cells[usize::from(cell.0)];
            let former = std::mem::replace(&mut entry.seats, known.seats).servers;
            layout.replaced.extend(former);
            layout.replaced.retain(|server| !known.seats.servers.contains(server));
            let unlisted =
                known.seats.servers.into_iter().filter(|&it| draft.map.server(it).is_none());
            unlisted.filter_map(|it| earlier.server(it)).for_each(|it| layout.register(it.clone()));
        } else if may_remove {
            let heirs = layout.members().into_iter().filter(|&it| it != cell);
            let rooms = Vec::from_iter(heirs.map(|heir| (heir, 0)));
            if layout.final_drains.contains(&cell) {
                layout.remove_cell(cell, 0);
            } else if !rooms.is_empty() {
                layout.begin_drain(cell, &rooms);
                layout.remove_cell(cell, 0);
            }
        }
    }
    let mut seated = BTreeSet::new();
    let seated_twice =
        layout.map.live_cells().flat_map(|(_, it)| it.seats.servers).find(|&it| !seated.insert(it));
    if seated_twice.is_none() {
        *draft.to_mut() = layout;
    }
    seated_twice
}

impl Layout {
    /// Whether `server`'s disk is of the group that the map means by that name. An override, or a
    /// rebuild beside programs of 0.4, can forget a cell, and its number may then be given to another.
    pub fn knows_disk(&self, server: ServerId, group: Group, memory: Memory) -> bool {
        let Group::Cell(cell) = group else { return true };
        let had_seat = self.map.cell(cell).is_some_and(|entry| {
            entry.seats.servers.contains(&server) || entry.seats.seat_left_by(server).is_some()
        });
        let is_whole = memory == Memory::Whole && !self.map.is_rebuilt();
        is_whole || had_seat || self.replaced.contains(&server)
    }
}

impl Observations<'_> {
    /// Gives away the seat that `server` has here, so that it can go back to its forgotten one.
    pub fn free_for_recall(self, draft: &mut Draft<'_>, server: ServerId, earlier: &Map) {
        let Some(group) = draft.map.cell_of(server).map(Group::Cell) else { return };
        let is_needed = |it: &ServerId| {
            draft.map.forgotten_cells(earlier).any(|(_, known)| known.seats.servers.contains(it))
        };
        let successor = self.assigner(draft).successor(group, server).ok();
        if let Some(successor) = successor.filter(|it| !is_needed(it)) {
            draft.to_mut().reseat(group, server, successor);
        }
    }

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
