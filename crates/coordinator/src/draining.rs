//! A drain, from the operator's order to the cell's removal.
//!
//! 1. The order shares the cell's slots among the active cells, in proportion to their room. The
//!    cell hands the slots over and sends its items after them, within the move budget.
//! 2. Meanwhile any coordinator seats on its servers move to servers of active cells.
//! 3. When the cell reports that it is empty, the drain becomes *final*. Until then it can be
//!    cancelled. Only then is the cell told that it may *seal* itself (refuse all moves for good),
//!    so a cancelled drain never leaves an active cell that is sealed.
//! 4. The cell is removed once it is sealed, the map knows its slots' new homes, and none of its
//!    servers hosts the coordinator. So the servers may be switched off as soon as they are spares.

use huddle_base::probe;
use huddle_wire::coordination::Report;
use huddle_wire::{CellId, CellStage, Group, Map, ServerId};

use crate::layout::Draft;
use crate::orders::Observations;
use crate::orders::Refusal::{self, Never, NotYet};

/// How full a drain may make the remaining cells. Guessed: it leaves clients room to write.
const DRAINED_FILL_PERCENT_MAX: u128 = 90;

fn fill_bytes_max(map: &Map) -> u64 {
    (u128::from(map.settings.capacity_bytes) * DRAINED_FILL_PERCENT_MAX / 100) as u64
}

/// How many more bytes a drain should put into each of the active cells among `reports`.
pub(crate) fn rooms<'a>(
    map: &Map,
    reports: impl IntoIterator<Item = &'a Report>,
) -> Vec<(CellId, u64)> {
    let reports = Vec::from_iter(reports);
    // A disk sets a limit only if it couldn't take the largest table whole.
    let tables = reports.iter().filter_map(|it| Some((it.disk?.needed_bytes, it.bytes)));
    let (needed_bytes, counted_bytes) = tables.max().unwrap_or_default();
    let room = |report: &Report| {
        let on_disk =
            report.disk.filter(|it| it.room_bytes <= needed_bytes).map_or(u64::MAX, |it| {
                (u128::from(it.room_bytes) * u128::from(counted_bytes)
                    / u128::from(needed_bytes.max(1))) as u64
            });
        fill_bytes_max(map).saturating_sub(report.bytes).min(on_disk)
    };
    let active = reports.iter().filter(|it| stage(map, it.cell) == Some(CellStage::Active));
    active.map(|it| (it.cell, room(it))).collect()
}

/// Whether the disks of the cells that stay can take `cell`, and those that are draining already.
fn check_disks(map: &Map, reports: &[&Report], cell: CellId) -> Result<(), Refusal> {
    let (mut needed, mut room) = (0, 0);
    for report in reports {
        match report.cell == cell || stage(map, report.cell) == Some(CellStage::Draining) {
            true => needed += u128::from(report.disk.map_or(0, |it| it.needed_bytes)),
            false => room += u128::from(report.disk.map_or(u64::MAX, |it| it.room_bytes)),
        }
    }
    let room = room * DRAINED_FILL_PERCENT_MAX / 100;
    if needed >= room {
        return Err(Never(format!(
            "the drain needs {needed} bytes of disk, and the other cells' disks have room for {room}"
        )));
    }
    Ok(())
}

fn stage(map: &Map, cell: CellId) -> Option<CellStage> {
    map.cell(cell).map(|entry| entry.stage)
}

/// The stage of the cell in which `server` has a seat; none for a spare.
pub(crate) fn stage_of_server(map: &Map, server: ServerId) -> Option<CellStage> {
    stage(map, map.cell_of(server)?)
}

/// The coordinator's hosts that sit in draining cells.
pub(crate) fn leaving_hosts(map: &Map) -> Vec<ServerId> {
    let is_leaving = |&host: &ServerId| stage_of_server(map, host) == Some(CellStage::Draining);
    map.coordinator.servers.into_iter().filter(is_leaving).collect()
}

impl Observations<'_> {
    pub fn drain_cell(self, draft: &mut Draft<'_>, cell: CellId) -> Result<(), Refusal> {
        match stage(&draft.map, cell) {
            None => return Err(Never(format!("there is no cell {cell}"))),
            Some(CellStage::New) => return Err(NotYet(format!("cell {cell} hasn't started yet"))),
            Some(CellStage::Draining | CellStage::Removed) => return Ok(()),
            Some(CellStage::Active) => {}
        }
        let active = draft.map.live_cells().filter(|(_, entry)| entry.stage == CellStage::Active);
        let remaining = active.count() as u128 - 1;
        if remaining == 0 {
            return Err(Never(format!("cell {cell} is the only active cell")));
        }
        let reports = self.reports(&draft.map)?;
        if reports.iter().any(|report| report.cell == cell && !report.founded) {
            return Err(NotYet(format!("cell {cell} hasn't started yet")));
        }
        let held: u128 = reports.iter().map(|report| u128::from(report.bytes)).sum();
        let room = remaining * u128::from(fill_bytes_max(&draft.map));
        if held > room {
            let reason = format!("the cells hold {held} bytes, and the rest have room for {room}");
            return Err(Never(reason));
        }
        check_disks(&draft.map, &reports, cell)?;
        let mut rooms = rooms(&draft.map, reports);
        rooms.retain(|&(other, _)| other != cell);
        draft.to_mut().begin_drain(cell, &rooms);
        Ok(())
    }

    /// Moves one of the coordinator's seats out of a draining cell, if that is safe now.
    /// Otherwise says why the first of them stays.
    pub fn move_leaving_host(self, draft: &mut Draft<'_>) -> Option<String> {
        let mut first_wait = None;
        for host in leaving_hosts(&draft.map) {
            let reason = match self.assigner(draft).successor(Group::Coordinator, host) {
                Ok(it) if stage_of_server(&draft.map, it) == Some(CellStage::Active) => {
                    probe::hit("coordinator: moved a seat out of a draining cell");
                    draft.to_mut().reseat(Group::Coordinator, host, it);
                    return None;
                }
                // A spare might be switched off together with the drained cell's servers.
                Ok(_) => "no server of an active cell can take it".to_owned(),
                Err(reason) => reason,
            };
            first_wait.get_or_insert(format!(
                "a drain waits for server {host} to give up its seat of the coordinator: {reason}"
            ));
        }
        first_wait
    }
}

pub(crate) fn cancel(draft: &mut Draft<'_>, cell: CellId) -> Result<(), Refusal> {
    match stage(&draft.map, cell) {
        None => Err(Never(format!("there is no cell {cell}"))),
        // An order of unknown outcome may be given again.
        Some(CellStage::New | CellStage::Active) => Ok(()),
        Some(CellStage::Draining) if !draft.final_drains.contains(&cell) => {
            probe::hit("coordinator: cancelled a drain");
            draft.to_mut().cancel_drain(cell);
            Ok(())
        }
        Some(CellStage::Draining | CellStage::Removed) => {
            probe::hit("coordinator: a drain was cancelled too late");
            Err(Never(format!("cell {cell} has been emptied already; add a cell instead")))
        }
    }
}

/// Takes a draining cell as far as its report allows.
pub(crate) fn follow(draft: &mut Draft<'_>, report: &Report) {
    let (cell, map) = (report.cell, &draft.map);
    // A recovery may yet give the cell back slots that it had handed to the lost one.
    if stage(map, cell) != Some(CellStage::Draining) || map.losses.step.is_some() {
        return;
    }
    let is_empty = report.bytes == 0 && report.slots.is_empty();
    // Until the map knows its slots' new homes, routers still need this cell's redirects.
    let is_home = map.homes.runs().any(|(_, home)| home == cell);
    let is_host = map.coordinator.servers.iter().any(|&host| map.cell_of(host) == Some(cell));
    // In format 5 a cell may have been sealed before a recovery gave it slots, and so items.
    if report.drained && is_empty && !is_home && !is_host {
        probe::hit("coordinator: removed a drained cell");
        draft.to_mut().remove_cell(cell, report.peak_bytes);
    } else if is_empty && !is_host && !draft.final_drains.contains(&cell) {
        draft.to_mut().final_drains.insert(cell);
    }
}
