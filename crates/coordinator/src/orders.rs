//! Operators' orders: whether each may be carried out, and what it does to the layout.
//!
//! An order changes the layout wholly or not at all. Only a lower capacity takes two steps, and
//! the first is undone if the second fails (`limits`).

use std::time::Duration;

use huddle_wire::coordination::{Effect, Order, Report};
use huddle_wire::{CellId, CellStage, Group, Map, ServerId, Time, probe};

use crate::bids::Bids;
use crate::layout::{Draft, Layout};
use crate::roster::Roster;
use crate::seating::Seating;

/// How full the remaining cells may be, on average, once a drain is over.
const DRAINED_FILL_PERCENT_MAX: u128 = 90;

/// Why an order wasn't carried out.
pub(crate) enum Objection {
    /// Waiting won't help.
    Never(String),
    /// This may pass in a moment.
    NotYet(String),
    /// This server should first finish its work in its cell.
    Occupied(ServerId),
}

use Objection::{Never, NotYet};

/// What the leader knows beside the layout.
#[derive(Clone, Copy)]
pub(crate) struct Survey<'a> {
    pub now: Time,
    pub roster: &'a Roster,
    pub bids: &'a Bids,
    /// Permits that are outstanding or cooling.
    pub permits_taken: u64,
}

impl<'a> Survey<'a> {
    /// Carries an order out. An `overdue` one waits no longer for a server to vacate its seat.
    pub fn obey(
        self,
        draft: &mut Draft<'_>,
        order: &Order,
        overdue: bool,
    ) -> Result<Effect, Objection> {
        match *order {
            Order::SetMoveBudget(budget) => return Ok(self.set_move_budget(draft, budget)),
            Order::SetCapacity(bytes) => self.set_capacity(draft, bytes)?,
            Order::SetReadLimit(Some(0)) => return Err(Never("a read limit can't be zero".into())),
            Order::SetReadLimit(limit) => draft.to_mut().map_mut().settings.read_limit = limit,
            Order::PauseMoves(paused) => draft.to_mut().map_mut().settings.moves_paused = paused,
            Order::AddCell => self.add_cell(draft)?,
            Order::DrainCell(cell) => self.drain_cell(draft, cell)?,
            Order::Replace(server) => self.replace(draft, server, overdue)?,
        }
        Ok(Effect::Done)
    }

    /// Gives away whichever seats it safely can of the servers that have been silent for `span`.
    pub fn replace_silent(self, draft: &mut Draft<'_>, span: Duration) {
        for server in self.roster.silent(self.now, &draft.map, span) {
            for group in self.seating(draft).groups_of(server) {
                let seating = self.seating(draft);
                if seating.is_missed(group, server, span)
                    && let Ok(successor) = seating.successor(group, server)
                {
                    probe::hit("coordinator: replaced a silent server");
                    draft.to_mut().reseat(group, server, successor);
                }
            }
        }
    }

    fn seating(self, layout: &'a Layout) -> Seating<'a> {
        Seating { now: self.now, map: &layout.map, replaced: &layout.replaced, roster: self.roster }
    }

    /// A recent report from every cell that may hold anything.
    pub fn reports(self, map: &Map) -> Result<Vec<&'a Report>, Objection> {
        let report = |cell| {
            let unknown = || NotYet(format!("cell {cell} hasn't said lately how much it holds"));
            self.bids.recent(self.now, cell).ok_or_else(unknown)
        };
        let cells = map.live_cells().filter(|(_, cell)| cell.stage != CellStage::New);
        cells.map(|(id, _)| report(id)).collect()
    }

    fn add_cell(self, draft: &mut Draft<'_>) -> Result<(), Objection> {
        if draft.map.cells.len() >= usize::from(u16::MAX) {
            return Err(Never("every cell number has been used".into()));
        }
        let trio = self.seating(draft).new_trio().map_err(NotYet)?;
        draft.to_mut().add_cell(trio);
        Ok(())
    }

    fn drain_cell(self, draft: &mut Draft<'_>, cell: CellId) -> Result<(), Objection> {
        match draft.map.cell(cell).map(|entry| entry.stage) {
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
        let capacity = remaining * u128::from(draft.map.settings.capacity_bytes);
        let room = capacity * DRAINED_FILL_PERCENT_MAX / 100;
        if held > room {
            let reason = format!("the cells hold {held} bytes, and the rest have room for {room}");
            return Err(Never(reason));
        }
        draft.to_mut().set_stage(cell, CellStage::Draining);
        Ok(())
    }

    fn replace(
        self,
        draft: &mut Draft<'_>,
        server: ServerId,
        overdue: bool,
    ) -> Result<(), Objection> {
        let seating = self.seating(draft);
        let groups = seating.groups_of(server);
        if groups.is_empty() {
            return Err(Never(format!("server {server} has no seat")));
        }
        let successors = groups.iter().map(|&group| seating.successor(group, server));
        let successors = successors.collect::<Result<Vec<_>, _>>().map_err(NotYet)?;
        let at_work = self.roster.alive(self.now, server).is_some_and(|beat| !beat.vacated);
        if at_work && !overdue && matches!(groups[0], Group::Cell(_)) {
            return Err(Objection::Occupied(server));
        }
        for (group, successor) in groups.into_iter().zip(successors) {
            draft.to_mut().reseat(group, server, successor);
        }
        Ok(())
    }
}
