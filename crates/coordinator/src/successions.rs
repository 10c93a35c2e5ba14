//! Taking a seat from a server, by an order or to spread its cell (`domains`).
//!
//! 1. The map names a *succession*: the leaver, and the spare that is to succeed it.
//! 2. The spare copies the cell, while the leaver takes part as before.
//! 3. Once the spare is level, the leaver *vacates* its seat: it hands over, and ends its work.
//! 4. The seat changes hands, if the other two have been heard since that began.
//!
//! If the spare fails, another is chosen. If the leaver fails, there is nothing to wait for. So the cell
//! has only two sound servers for no longer than a successor takes to fetch the last few entries.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::seating::Succession;
use huddle_wire::{CellId, CellStage, Group, ServerId};

use crate::layout::Draft;
use crate::orders::Observations;
use crate::orders::Refusal::{self, Never, NotYet};
use crate::seat_assignment::SeatAssigner;
use crate::{SILENCE, draining};

/// How long a leaver may take to vacate its seat. Guessed: a handover takes under a second.
const VACATING_MAX: Duration = Duration::from_secs(3);
/// A leaver that is silent for this long has failed. Guessed: longer than a
/// server takes to find a way round a broken link.
const LEAVER_SILENCE_MAX: Duration = Duration::from_secs(10);
/// The same for a spare. It is silent while it makes its disk, which with slow syncs takes over 10 s. Guessed.
const SPARE_SILENCE_MAX: Duration = Duration::from_secs(60);

/// The leavers that have been asked to vacate their seats, and since when.
pub(crate) type Vacating = BTreeMap<ServerId, Time>;

impl Observations<'_> {
    /// Plans a succession for a server that runs in a cell that has started. Any other is replaced at once.
    pub fn replace(
        self,
        draft: &mut Draft<'_>,
        leaver: ServerId,
        overdue: bool,
    ) -> Result<(), Refusal> {
        let is_serving = self.liveness.silent_for(self.now, leaver) < SILENCE
            && draining::stage_of_server(&draft.map, leaver) != Some(CellStage::New);
        let Some(cell) = draft.map.cell_of(leaver).filter(|_| is_serving) else {
            return self.replace_at_once(draft, leaver, overdue);
        };
        let planned = draft.map.seating.successions.get(&cell);
        if let Some(other) =
            planned.filter(|it| it.is_ordered && it.successor.is_some() && it.leaver != leaver)
        {
            let other = other.leaver;
            return Err(NotYet(format!(
                "server {other}, which shares its group, is being replaced"
            )));
        }
        let (_, successor) = self.successors(draft, leaver)?[0];
        draft.to_mut().plan_succession(
            cell,
            Succession { leaver, successor: Some(successor), is_ordered: true },
        );
        Ok(())
    }

    /// An `overdue` order waits no longer for the server to vacate its seat.
    pub fn replace_at_once(
        self,
        draft: &mut Draft<'_>,
        leaver: ServerId,
        overdue: bool,
    ) -> Result<(), Refusal> {
        let successors = self.successors(draft, leaver)?;
        if self.is_at_work(leaver) && !overdue && draft.map.cell_of(leaver).is_some() {
            return Err(Refusal::Occupied(leaver));
        }
        self.unseat(draft, leaver, successors, true);
        Ok(())
    }

    /// Who would get each of a server's seats, that in its cell first.
    fn successors(
        self,
        draft: &Draft<'_>,
        leaver: ServerId,
    ) -> Result<Vec<(Group, ServerId)>, Refusal> {
        let assigner = SeatAssigner { avoids_kept_disks: true, ..self.assigner(draft) };
        let groups = assigner.groups_of(leaver);
        if groups.is_empty() {
            return Err(Never(format!("server {leaver} has no seat")));
        }
        let successor = |group| Ok((group, assigner.successor(group, leaver).map_err(NotYet)?));
        groups.into_iter().map(successor).collect()
    }

    fn is_at_work(self, server: ServerId) -> bool {
        self.liveness.alive(self.now, server).is_some_and(|heartbeat| !heartbeat.vacated)
    }

    fn unseat(
        self,
        draft: &mut Draft<'_>,
        leaver: ServerId,
        successors: Vec<(Group, ServerId)>,
        is_ordered: bool,
    ) {
        for (group, successor) in successors {
            draft.to_mut().reseat(group, leaver, successor);
        }
        if let Some(incarnation) = self.liveness.incarnation(leaver).filter(|_| is_ordered) {
            draft.to_mut().map_mut().seating.dismissed.insert(leaver, incarnation);
        }
    }

    /// Takes each succession as far as it can go, and returns who should now be vacating.
    pub fn advance_successions(self, draft: &mut Draft<'_>, vacating: &Vacating) -> Vacating {
        let mut still_vacating = Vacating::new();
        for (cell, succession) in draft.map.seating.successions.clone() {
            let Succession { leaver, is_ordered, .. } = succession;
            let Some(successors) = self.ready_successors(draft, cell, succession) else {
                self.review_succession(draft, cell, succession);
                continue;
            };
            let since = vacating.get(&leaver).copied().unwrap_or(self.now);
            let has_vacated = !self.is_at_work(leaver) || self.now - since >= VACATING_MAX;
            let heard_since = Observations { asked_at: since, ..self };
            if has_vacated && heard_since.ready_successors(draft, cell, succession).is_some() {
                probe::hit("coordinator: a seat went to a spare that had copied its cell");
                self.unseat(draft, leaver, successors, is_ordered);
            } else {
                still_vacating.insert(leaver, since);
            }
        }
        still_vacating
    }

    /// Who gets which of the leaver's seats, once the copy is made and its groups can do without it.
    fn ready_successors(
        self,
        draft: &Draft<'_>,
        cell: CellId,
        succession: Succession,
    ) -> Option<Vec<(Group, ServerId)>> {
        let (group, leaver, spare) = (Group::Cell(cell), succession.leaver, succession.successor?);
        let assigner = SeatAssigner { avoids_kept_disks: true, ..self.assigner(draft) };
        let has_copy = self.liveness.is_ready(self.now, spare, group, draft.map.seats(group)?)
            && self.liveness.is_heard_since(self.asked_at, spare);
        assigner.check_stayers(group, leaver).ok().filter(|()| has_copy)?;
        let mut successors = vec![(group, spare)];
        if succession.is_ordered && draft.map.coordinator.servers.contains(&leaver) {
            successors
                .push((Group::Coordinator, assigner.successor(Group::Coordinator, leaver).ok()?));
        }
        Some(successors)
    }

    /// Changes a plan whose leaver or spare has failed.
    fn review_succession(self, draft: &mut Draft<'_>, cell: CellId, succession: Succession) {
        let Succession { leaver, successor, is_ordered } = succession;
        let silence = |server| self.liveness.silent_for(self.now, server);
        let has_leaver_failed = silence(leaver) >= LEAVER_SILENCE_MAX;
        if !has_leaver_failed && successor.is_some_and(|it| silence(it) < SPARE_SILENCE_MAX) {
            return;
        }
        match self.successors(draft, leaver) {
            Ok(successors) if has_leaver_failed => {
                self.unseat(draft, leaver, successors, is_ordered)
            }
            _ if !is_ordered => _ = draft.to_mut().map_mut().seating.successions.remove(&cell),
            successors => {
                let next = successors.ok().map(|it| it[0].1);
                if next != successor {
                    draft
                        .to_mut()
                        .plan_succession(cell, Succession { successor: next, ..succession });
                }
            }
        }
    }
}
