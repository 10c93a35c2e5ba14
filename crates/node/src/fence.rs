//! Holds a recovery back until the passes that this server's cell gave to the lost ones have ended.
//!
//! Keys become absent once every cell has reported the step `Announce`. So a leader reports no more
//! than the step before, until it has led for as long as a pass lasts without vouching for a lost
//! cell. One that was really dead has not asked for longer than that, and delays nothing.
//!
//! After an override it waits likewise, from when its cell began the recovery: until then it may
//! have vouched for the servers that were left behind.

use std::collections::BTreeMap;

use huddle_base::{Time, stretched};
use huddle_wire::CellId;
use huddle_wire::coordination::Report;
use huddle_wire::recovery::{Losses, PASS_WAIT, RecoveryStep};

#[derive(Default)]
pub(crate) struct Fence {
    /// The cell and term of its last report, and when it made the first of that term. An earlier
    /// leader may have vouched until then.
    leading: Option<((CellId, u64), Time)>,
    /// The recovery in its last report, and when it first reported that one.
    recovering: Option<(u32, Time)>,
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
        self.recovering.take_if(|(serial, _)| *serial != progress.serial);
        let (_, begun_at) = *self.recovering.get_or_insert((progress.serial, now));
        let begun_at = losses.cells.contains(&Losses::SALVAGE).then_some(begun_at);
        let since = vouched.chain(begun_at).fold(leading_since, Time::max);
        let has_held = now - since >= stretched(PASS_WAIT);
        let is_due = losses.step.is_some_and(|step| step <= RecoveryStep::Announce);
        // Its map may be older than its log.
        if progress.serial > losses.serial() || (is_due && !has_held) {
            progress.finished = progress.finished.min(RecoveryStep::Settle);
        }
    }
}
