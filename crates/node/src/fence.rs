//! Holds a recovery back until the passes that this server's cell gave to the lost ones have ended.
//!
//! Keys become absent once every cell has reported the step `Announce`. So a leader reports no more
//! than the step before, until it has led for as long as a pass lasts without vouching for a lost
//! cell. One that was really dead has not asked for longer than that, and delays nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_wire::coordination::Report;
use huddle_wire::recovery::{Losses, PASS_SPAN, RecoveryStep};
use huddle_wire::{CellId, Time, stretched};

/// Time beyond a pass, in which the leases of replicas and of copies end too. Derived from those.
const SLACK: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(crate) struct Fence {
    /// The cell and term of its last report, and when it made the first of that term. An earlier
    /// leader may have vouched until then.
    leading: Option<((CellId, u64), Time)>,
    /// When it last vouched for each cell of the map.
    vouched_at: BTreeMap<CellId, Time>,
}

impl Fence {
    pub fn note_vouched(&mut self, now: Time, cell: CellId) {
        self.vouched_at.insert(cell, now);
    }

    /// Takes each report that this server makes as the leader of `term`.
    pub fn hold_back(&mut self, now: Time, term: u64, losses: &Losses, report: &mut Report) {
        self.leading.take_if(|(led, _)| *led != (report.cell, term));
        let (_, leading_since) = *self.leading.get_or_insert(((report.cell, term), now));
        let Some(progress) = report.recovery.as_mut() else { return };
        let vouched = losses.written_off().filter_map(|cell| self.vouched_at.get(&cell).copied());
        let has_held = now - vouched.fold(leading_since, Time::max) >= stretched(PASS_SPAN + SLACK);
        let is_due = losses.is_writing_off() && losses.step <= Some(RecoveryStep::Announce);
        // Its map may be older than its log.
        if progress.serial > losses.serial() || (is_due && !has_held) {
            progress.finished = progress.finished.min(RecoveryStep::Settle);
        }
    }
}
