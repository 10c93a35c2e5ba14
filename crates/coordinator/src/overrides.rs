//! Begins a recovery for each cell that says that it was overridden, and tells it so.
//!
//! Nothing here is replicated. A cell asks until it has an answer, so a new leader at worst begins
//! one recovery more than was needed.

use std::collections::BTreeMap;

use huddle_wire::CellId;
use huddle_wire::recovery::{Losses, Reconciliation, RecoveryStep};

use crate::bids::Bids;
use crate::layout::Draft;
use crate::state::State;

#[derive(Default)]
pub(crate) struct Overrides {
    /// Each cell's latest mark, and the serial of the recovery that was begun for it.
    marks: BTreeMap<CellId, (u64, Option<u32>)>,
}

impl Overrides {
    /// Notes a mark. It is answered once every cell has stopped moving items.
    pub fn handle(&mut self, cell: CellId, mark: u64, state: &State) -> Option<Reconciliation> {
        let latest = self.marks.entry(cell).or_insert((mark, None));
        if latest.0 != mark {
            *latest = (mark, None);
        }
        let (losses, account) = (&state.map()?.losses, state.permits.account(cell));
        let has_stopped = losses.step != Some(RecoveryStep::Stop);
        let serial = latest.1.filter(|&serial| serial <= losses.serial() && has_stopped)?;
        let (granted_total, returned_total) = (account.granted, account.returned);
        Some(Reconciliation { mark, serial, granted_total, returned_total })
    }

    /// Begins a recovery if a mark has none, or if a cell has begun one that a rebuild forgot.
    /// Call it first in a cycle.
    pub fn begin_recovery(&mut self, draft: &mut Draft<'_>, bids: &Bids) {
        let serial = draft.map.losses.serial();
        let is_unserved = |(_, begun): &(u64, Option<u32>)| begun.is_none_or(|it| it > serial);
        let reported = bids.reports().filter_map(|report| Some(report.recovery?.serial)).max();
        let latest = reported.filter(|_| draft.map.is_rebuilt()).unwrap_or(0).max(serial);
        let is_needed = latest > serial || self.marks.values().any(is_unserved);
        if !is_needed || latest >= Losses::SERIAL_MAX || !draft.map.format_version.is_at_least_0_5()
        {
            return;
        }
        let losses = &mut draft.to_mut().map_mut().losses;
        losses.begin_after_override(latest);
        for (_, begun) in self.marks.values_mut().filter(|mark| is_unserved(mark)) {
            *begun = Some(losses.serial());
        }
    }
}
