//! Changing the capacity and the move budget without ever breaking the figure that is promised.
//!
//! The map has two of each. Cells and grants obey its `settings`, which an order changes at once.
//! Operators are shown its `promised` figures, which are never lower. A higher figure is promised
//! at once, and a lower one only when nothing can pass it any more:
//!
//! - A **capacity**, once every cell has logged it, and none has ever held more. No old disk and no
//!   replay of a log can hold more than the cell's peak, so no server has to catch up. But where
//!   servers may hold bundles, each must have heard the new figure. If its order fails, the setting goes back.
//! - A **budget**, once the permits that are outstanding or cooling fit in it. Every move of the
//!   last minute, and every move that may yet happen without a new grant, holds one of those. An
//!   automatic budget changes in the same way when a cell is added or removed.

use huddle_base::probe;
use huddle_wire::{CellId, Group, Map, MoveBudget, Placement, ServerId};

use crate::layout::{Draft, Layout};
use crate::orders::Observations;
use crate::orders::Refusal::{self, Never, NotYet};

impl Observations<'_> {
    pub fn set_capacity(self, draft: &mut Draft<'_>, bytes: u64) -> Result<(), Refusal> {
        let (promised, asked) = (draft.map.promised, draft.map.settings.capacity_bytes);
        if bytes < promised.capacity_bytes {
            self.check_peaks(draft, bytes)?;
            self.check_left_disks(&draft.map)?;
            if asked != bytes && asked != promised.capacity_bytes {
                return Err(NotYet("the capacity is already being lowered".into()));
            }
            ask_capacity(draft, bytes);
            self.check_logged(draft)?;
            self.check_holders(&draft.map)?;
            probe::hit("coordinator: promised a lower capacity");
        }
        ask_capacity(draft, bytes);
        draft.to_mut().map_mut().promised.capacity_bytes = bytes;
        Ok(())
    }

    pub fn set_move_budget(self, draft: &mut Draft<'_>, budget: MoveBudget) {
        let map = draft.to_mut().map_mut();
        (map.settings.move_budget, map.is_budget_ordered) = (budget, true);
        self.promise_move_budget(draft);
    }

    /// A server keeps its bundles while it is paused or cut off, since they would take long to fill again.
    fn check_holders(self, map: &Map) -> Result<(), Refusal> {
        // A permit is reported as spent only after its last copy.
        let has_copied = self.reports(map)?.iter().any(|it| {
            it.paid_for_copies > 0
                || it.granted_total > it.moved_total.saturating_add(it.returned_total)
        });
        match self.unaware_of(map, map.version) {
            Some(server) if has_copied || map.settings.placement == Placement::Adaptive => {
                Err(NotYet(format!(
                    "server {server} hasn't heard of the capacity, and may hold copies: start it or replace it"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Promises the budget that was asked for, as soon as that is safe.
    pub fn promise_move_budget(self, draft: &mut Draft<'_>) {
        let (promised, asked) = (draft.map.promised.move_budget, draft.map.asked_move_budget());
        if asked < promised && self.permits_taken > asked {
            probe::hit("coordinator: a lower budget waited for permits");
        } else if asked != promised {
            draft.to_mut().map_mut().promised.move_budget = asked;
        }
    }

    fn check_peaks(self, layout: &Layout, bytes: u64) -> Result<(), Refusal> {
        let too_low = |holder: String, peak_bytes| {
            Never(format!("{holder} has held {peak_bytes} bytes, more than a capacity of {bytes}"))
        };
        match self.reports(&layout.map)?.into_iter().max_by_key(|report| report.peak_bytes) {
            Some(fullest) if fullest.peak_bytes > bytes => {
                Err(too_low(format!("cell {}", fullest.cell), fullest.peak_bytes))
            }
            _ if layout.removed_peak_bytes > bytes => {
                Err(too_low("a cell that was since removed".into(), layout.removed_peak_bytes))
            }
            _ if bytes == 0 => Err(Never("a capacity can't be zero".into())),
            _ => Ok(()),
        }
    }

    /// Nobody knows how much a lost cell's disks hold, nor after a recovery a drained one's.
    fn check_left_disks(self, map: &Map) -> Result<(), Refusal> {
        let is_unknown = |&(_, cell): &(_, CellId)| {
            let is_gone = map.seats(Group::Cell(cell)).is_none();
            map.losses.cells.contains(&cell) || (is_gone && map.is_rebuilt())
        };
        if let Some((server, cell)) = self.liveness.cell_disks(self.now).find(is_unknown) {
            return Err(NotYet(format!(
                "server {server} still has a disk of cell {cell}, which may hold more: start that \
                 server on an empty folder"
            )));
        }
        // One that has a seat again got it without such a disk, and a retired one is no longer the cluster's.
        let is_unseen = |&server: &ServerId| {
            self.liveness.alive(self.now, server).is_none()
                && map.cell_of(server).is_none()
                && map.server(server).is_some()
        };
        let lost = map.losses.written_off().filter_map(|cell| map.cell(cell));
        lost.flat_map(|entry| entry.seats.servers).find(is_unseen).map_or(Ok(()), |server| {
            Err(NotYet(format!(
                "server {server} is down or left behind, and its lost cell's disk may hold more: start \
                 it on an empty folder, or retire it"
            )))
        })
    }

    /// A new cell isn't asked: it takes its first capacity from a later map than this.
    fn check_logged(self, layout: &Layout) -> Result<(), Refusal> {
        let serial = layout.map.capacity_serial;
        match self.reports(&layout.map)?.iter().find(|report| report.capacity_serial < serial) {
            Some(late) => Err(NotYet(format!("cell {} hasn't accepted the capacity", late.cell))),
            None => Ok(()),
        }
    }
}

/// Lets cells fill up to the promised capacity again, because no order waits to lower it.
pub(crate) fn restore_capacity(draft: &mut Draft<'_>) {
    let promised = draft.map.promised.capacity_bytes;
    if draft.map.settings.capacity_bytes != promised {
        probe::hit("coordinator: gave up a lower capacity");
        ask_capacity(draft, promised);
    }
}

fn ask_capacity(draft: &mut Draft<'_>, bytes: u64) {
    if draft.map.settings.capacity_bytes != bytes {
        let map = draft.to_mut().map_mut();
        map.settings.capacity_bytes = bytes;
        map.count_new_capacity();
    }
}
