//! Writing off a cell that is lost for good, and leading the others through the recovery.
//!
//! Only an operator's order or override begins it. The map then names one step at a time, and the next only
//! when every cell has reported that it finished that one. Between `Settle` and `Announce` no slot
//! is changing hands, so the coordinator can tell which slots have no home, and gives them one.
//! Keys become absent in `Rebuild`. The lost cell may only be cut off, so no leader reports the
//! step before until that cell must have stopped serving (`huddle-node`'s `fence`).
//!
//! A second loss starts the steps again. The lost cell's number is never used again, and its
//! servers' disks are never deleted by the cluster: they may be the last copies.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_base::probe;
use huddle_wire::coordination::Report;
use huddle_wire::recovery::{Progress, RecoveryStep};
use huddle_wire::{CellEntry, CellId, CellStage, Group, Map};

use crate::draining;
use crate::layout::{self, Draft};
use crate::orders::Observations;
use crate::orders::Refusal::{self, Never, NotYet};

/// A cell can be written off once its servers have been silent for this long. Guessed: it is far
/// longer than any lease, and than a restart takes.
pub(crate) const SILENCE_MIN: Duration = Duration::from_secs(10);

impl Observations<'_> {
    pub fn write_off(self, draft: &mut Draft<'_>, cell: CellId) -> Result<(), Refusal> {
        let map = &draft.map;
        let entry = map.cell(cell).ok_or_else(|| Never(format!("there is no cell {cell}")))?;
        if map.losses.cells.contains(&cell) {
            return Ok(());
        }
        if entry.stage == CellStage::Removed {
            return Err(Never(format!("cell {cell} was drained, and has lost nothing")));
        }
        let silent = self.liveness.silent(self.now, map, SILENCE_MIN);
        if let Some(server) = entry.seats.servers.into_iter().find(|it| !silent.contains(it)) {
            let seconds = SILENCE_MIN.as_secs();
            return Err(Never(format!(
                "server {server} of cell {cell} isn't known to have been down for {seconds} s. If \
                 its disk is sound, use --trust-own-disk; if not, stop it, and try again"
            )));
        }
        let is_unstarted = |it: &CellEntry| {
            it.stage == CellStage::New
                && !it.is_being_added()
                && !self.memory.may_have_started(map, it)
        };
        if map.live_cells().any(|(other, entry)| other != cell && is_unstarted(entry)) {
            return Err(NotYet("some of the cluster's first cells haven't started".into()));
        }
        let reports = map.live_cells().filter_map(|(other, _)| self.bids.recent(self.now, other));
        let mut rooms = draining::rooms(map, reports.filter(|report| report.cell != cell));
        if rooms.is_empty() {
            self.check_a_cell_is_left(map, cell)?;
            // It can't wait for the lost cell to hear of it. It gets nothing before the recovery,
            // which waits for all the others to.
            let heir = self.begun_cell(map).ok_or_else(|| {
                NotYet("no other cell is active and up, to take its place: add a cell first".into())
            })?;
            draft.to_mut().activate(heir);
            rooms.push((heir, 1));
        }
        probe::hit("coordinator: wrote off a cell");
        draft.to_mut().write_off(cell, &rooms);
        Ok(())
    }

    /// A lost cell asks only the cells that it knew of, so one of those must be left to stop it. A
    /// rebuilt map may call a cell new that has slots.
    fn check_a_cell_is_left(self, map: &Map, lost: CellId) -> Result<(), Refusal> {
        let is_left = |(cell, entry): (CellId, &CellEntry)| {
            let report = self.bids.recent(self.now, cell).filter(|_| cell != lost);
            report.is_some_and(|it| !entry.is_being_added() || !it.slots.is_empty() || it.bytes > 0)
        };
        map.live_cells().any(is_left).then_some(()).ok_or_else(|| {
            NotYet(
                "no other cell that may hold data is up: start one, or if all are lost, found a \
                 new cluster and restore a backup"
                    .into(),
            )
        })
    }

    fn begun_cell(self, map: &Map) -> Option<CellId> {
        let mut new = map.live_cells().filter(|(_, entry)| entry.stage == CellStage::New);
        let begun = new.find(|(id, it)| layout::has_begun(self.now, self.liveness, *id, it.seats));
        begun.map(|(id, _)| id)
    }

    /// Goes on to the next step of a recovery, if every cell has finished the present one.
    pub fn advance_recovery(self, draft: &mut Draft<'_>) {
        let Some(step) = draft.map.losses.step else { return };
        let Ok(reports) = self.reports(&draft.map) else { return };
        let due = Some(Progress { serial: draft.map.losses.serial(), finished: step });
        if reports.iter().any(|report| report.recovery < due) {
            return;
        }
        let next = match step {
            RecoveryStep::Stop if !self.is_spread(&draft.map) => return,
            RecoveryStep::Stop => Some(RecoveryStep::Settle),
            RecoveryStep::Settle => {
                give_every_slot_a_home(draft, &reports);
                Some(RecoveryStep::Announce)
            }
            RecoveryStep::Announce => Some(RecoveryStep::Rebuild),
            RecoveryStep::Rebuild => None,
        };
        draft.to_mut().map_mut().losses.step = next;
    }
}

/// A slot that a cell holds stays there. One that none holds goes to the cell that the map names,
/// unless that cell is gone or may seal itself: then it goes where the goal puts it.
fn give_every_slot_a_home(draft: &mut Draft<'_>, reports: &[&Report]) {
    for report in reports {
        layout::follow_slots(draft, report);
    }
    let layout = draft.to_mut();
    let mut homes = layout.map.homes.clone();
    for (slots, home) in layout.map.homes.runs() {
        if layout.map.seats(Group::Cell(home)).is_none() || layout.final_drains.contains(&home) {
            layout
                .goal
                .runs_within(slots)
                .for_each(|(part, new_home)| homes.assign(part, new_home));
        }
    }
    // An overridden cell may hold slots that have been handed on since.
    let held = reports
        .iter()
        .flat_map(|it| it.slots.iter().map(|&(slots, count)| (count, slots, it.cell)));
    BTreeSet::from_iter(held).into_iter().for_each(|(_, slots, cell)| homes.assign(slots, cell));
    layout.fix_homes(homes);
}
