//! Operators' orders: whether each may be carried out, and what it does to the layout.
//!
//! An order changes the layout wholly or not at all. Only a lower capacity takes two steps, and
//! the first is undone if the second fails (`limits`).

use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_placement::EVIDENCE_BYTES_MAX;
use huddle_wire::coordination::{Order, Report};
use huddle_wire::recovery::Losses;
use huddle_wire::{CellStage, Group, Map, MoveBudget, ServerId};

use crate::bids::Bids;
use crate::layout::{Draft, Layout};
use crate::liveness::Liveness;
use crate::seat_assignment::SeatAssigner;
use crate::waves::Waves;
use crate::{SILENCE, draining};

/// Why an order wasn't carried out.
pub(crate) enum Refusal {
    /// Waiting won't help.
    Never(String),
    /// This may pass in a moment.
    NotYet(String),
    /// This server should first finish its work in its cell.
    Occupied(ServerId),
}

use Refusal::{Never, NotYet};

/// What the leader knows beside the layout.
#[derive(Clone, Copy)]
pub(crate) struct Observations<'a> {
    pub now: Time,
    /// When the change being considered was asked for. See [`SeatAssigner::asked_at`].
    pub asked_at: Time,
    pub hosts_caught_up: [Option<ServerId>; 3],
    pub liveness: &'a Liveness,
    pub bids: &'a Bids,
    /// Permits that are outstanding or cooling.
    pub permits_taken: u64,
    /// Whether some cell may hold a permit.
    pub has_permits_out: bool,
}

impl<'a> Observations<'a> {
    /// Carries an order out. An `overdue` one waits no longer for a server to vacate its seat.
    pub fn execute(
        self,
        draft: &mut Draft<'_>,
        order: &Order,
        overdue: bool,
    ) -> Result<(), Refusal> {
        match *order {
            Order::SetMoveBudget(items) => self.set_move_budget(draft, MoveBudget::Items(items)),
            Order::SetAutomaticMoveBudget => self.set_move_budget(draft, MoveBudget::Auto),
            Order::SetCapacity(bytes) => self.set_capacity(draft, bytes)?,
            Order::SetReadLimit(huddle_wire::ReadLimit::ItemsPerSecond(0)) => {
                return Err(Never("a read limit can't be zero".into()));
            }
            Order::SetReadLimit(limit) => draft.to_mut().map_mut().settings.read_limit = limit,
            Order::SetMovePrice(price) => draft.to_mut().map_mut().settings.move_price = price,
            Order::SetEvidenceBytes(bytes @ 1..=EVIDENCE_BYTES_MAX) => {
                draft.to_mut().map_mut().settings.evidence_bytes = bytes
            }
            Order::SetEvidenceBytes(_) => {
                return Err(Never("the memory for evidence must be from 1 byte to 64 MiB".into()));
            }
            Order::PauseMoves(paused) => draft.to_mut().map_mut().settings.moves_paused = paused,
            Order::AddCell => self.add_cells(draft, 1)?,
            Order::AddCells(count) => self.add_cells(draft, count.into())?,
            Order::AcceptClocks => draft.to_mut().map_mut().ordered.clocks_accepted += 1,
            Order::Configure(ref changes) => {
                let service =
                    draft.map.service.changed(changes, draft.map.version).map_err(Never)?;
                draft.to_mut().map_mut().set_service(service);
            }
            Order::DrainCell(cell) => self.drain_cell(draft, cell)?,
            Order::CancelDrain(cell) => draining::cancel(draft, cell)?,
            Order::Replace(server) => self.replace(draft, server, overdue)?,
            Order::ReplaceAtOnce(server) => self.replace_at_once(draft, server, overdue)?,
            Order::Retire(server) => self.retire(draft, server)?,
            Order::Finalize => self.finalize(draft)?,
            Order::Restart(_) => unreachable!("a wave changes no layout, and is answered at once"),
        }
        Ok(())
    }

    /// Gives away whichever seats it safely can of the servers that have been silent for `span`.
    pub fn replace_silent(self, draft: &mut Draft<'_>, span: Duration, waves: &Waves) {
        let silent = self.liveness.silent(self.now, &draft.map, span).into_iter();
        for server in silent.filter(|&it| !waves.excuses(self.now, it, span)) {
            for group in self.assigner(draft).groups_of(server) {
                let assigner = self.assigner(draft);
                // Nobody is there to be told, and a third disk is worth having even if routers can't reach it.
                let lenient = SeatAssigner { needs_data_port: false, ..assigner };
                if assigner.is_silent_alone(group, server, span)
                    && let Ok(successor) = assigner
                        .successor(group, server)
                        .or_else(|_| lenient.successor(group, server))
                {
                    probe::hit("coordinator: replaced a silent server");
                    draft.to_mut().reseat(group, server, successor);
                }
            }
        }
    }

    pub fn assigner(self, layout: &'a Layout) -> SeatAssigner<'a> {
        let Self { now, asked_at, hosts_caught_up, liveness, .. } = self;
        SeatAssigner {
            now,
            asked_at,
            hosts_caught_up,
            map: &layout.map,
            replaced: &layout.replaced,
            liveness,
            needs_data_port: true,
            avoids_kept_disks: false,
        }
    }

    /// A recent report from every cell that may hold anything. After a recovery,
    /// the map may call one new that no longer is.
    pub fn reports(self, map: &Map) -> Result<Vec<&'a Report>, Refusal> {
        let report = |cell| {
            let unknown = || NotYet(format!("cell {cell} hasn't said lately how much it holds"));
            self.bids.recent(self.now, cell).ok_or_else(unknown)
        };
        let cells =
            map.live_cells().filter(|(_, cell)| cell.stage != CellStage::New || map.is_rebuilt());
        cells.map(|(id, _)| report(id)).collect()
    }

    fn add_cells(self, draft: &mut Draft<'_>, count: usize) -> Result<(), Refusal> {
        if count == 0 {
            return Err(Never("the number of cells can't be zero".into()));
        }
        if draft.map.cells.len() + count >= usize::from(Losses::CELLS_MAX) {
            return Err(Never("too few cell numbers are left".into()));
        }
        self.check_no_cell_is_unknown(&draft.map)?;
        for trio in self.assigner(draft).new_trios(count).map_err(NotYet)? {
            draft.to_mut().add_cell(trio);
        }
        Ok(())
    }

    /// A server that starts again is listed anew, as any spare is.
    fn retire(self, draft: &mut Draft<'_>, server: ServerId) -> Result<(), Refusal> {
        let map = &draft.map;
        // An order of unknown outcome may be given again.
        if map.server(server).is_none() {
            return Ok(());
        }
        if !self.assigner(draft).groups_of(server).is_empty() {
            return Err(Never(format!("server {server} has a seat: replace it first")));
        }
        if !self.liveness.silent(self.now, map, SILENCE).contains(&server) {
            return Err(NotYet(format!("server {server} may still run: stop it first")));
        }
        let is_relied_on = |group| {
            let seats = map.seats(group).filter(|it| it.seat_left_by(server).is_some());
            seats.is_some_and(|seats| {
                !seats.servers.iter().all(|&it| self.liveness.is_ready(self.now, it, group, seats))
            })
        };
        let cells = map.live_cells().map(|(cell, _)| Group::Cell(cell));
        if cells.chain([Group::Coordinator]).any(is_relied_on) {
            return Err(NotYet(format!(
                "the disk of server {server} may be needed until all of its former group are ready"
            )));
        }
        if map.seating.successions.values().any(|it| it.successor == Some(server)) {
            return Err(NotYet(format!("server {server} has been chosen for a seat")));
        }
        let map = draft.to_mut().map_mut();
        map.servers.retain(|it| it.id != server);
        map.seating.dismissed.remove(&server);
        Ok(())
    }
}
