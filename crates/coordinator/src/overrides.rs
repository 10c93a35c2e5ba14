//! Begins a recovery for each cell that says that it was overridden, and tells it so.
//!
//! The map then gives up that cell's earlier history. The cell serves once the recovery has ended,
//! which needs every cell. It is *cleared* to serve sooner if it can't have forgotten giving
//! anything away: each item that leaves a cell spends a permit, and slots move only toward the goal.
//!
//! The map also names the override. Of two with one count, only the first is ever answered.
//!
//! Nothing here is replicated. A cell asks until it has an answer, so a new leader at worst begins
//! one recovery more than was needed.

use std::collections::BTreeMap;

use huddle_base::{Time, stretched};
use huddle_wire::coordination::Report;
use huddle_wire::recovery::{Losses, Override, PASS_WAIT, Reconciliation, RecoveryStep};
use huddle_wire::{CellId, Map};

use crate::bids::Bids;
use crate::homes;
use crate::layout::{Draft, Layout};
use crate::state::State;

#[derive(Default)]
pub(crate) struct Overrides {
    /// Each cell's latest.
    marks: BTreeMap<CellId, Mark>,
    /// Whether all cells have reported their slots since any handover was last wanted.
    are_homes_settled: bool,
}

struct Mark {
    mark: u64,
    count: u64,
    /// The recovery that was begun for it.
    serial: Option<u32>,
    /// When that was first seen to be committed.
    committed_at: Option<Time>,
}

impl Overrides {
    /// Notes a mark. It is answered once every cell has stopped moving items.
    pub fn handle(
        &mut self,
        now: Time,
        cell: CellId,
        news: &Override,
        state: &State,
    ) -> Option<Reconciliation> {
        let (losses, account) = (&state.map()?.losses, state.permits.account(cell));
        let (mark, count) = (news.mark, news.count);
        let has_lost = count <= losses.override_count(cell) && !losses.names(cell, mark);
        if has_lost || count > u64::from(Losses::SERIAL_MAX) {
            return None;
        }
        let new = || Mark { mark, count, serial: None, committed_at: None };
        let latest = self.marks.entry(cell).or_insert_with(new);
        if latest.mark != mark {
            *latest = new();
        }
        let serial = latest.serial.filter(|&serial| serial <= losses.serial())?;
        latest.committed_at.get_or_insert(now);
        let (granted_total, returned_total) = (account.granted, account.returned);
        (losses.step != Some(RecoveryStep::Stop)).then_some(Reconciliation {
            mark,
            serial,
            granted_total,
            returned_total,
        })
    }

    /// Whether the cell may serve before its recovery ends. The servers that the override left
    /// behind must first have had time to lose their passes.
    pub fn may_clear(&self, now: Time, cell: CellId, news: &Override, state: &State) -> bool {
        let latest = self.marks.get(&cell).filter(|it| it.mark == news.mark);
        let since = latest.and_then(|it| it.committed_at);
        let Some((since, layout)) = since.zip(state.layout.as_ref()) else { return false };
        let account = state.permits.account(cell);
        // A rebuilt coordinator has its accounts from the cells themselves.
        !layout.map.is_rebuilt()
            && layout.map.losses.names(cell, news.mark)
            && now - since >= stretched(PASS_WAIT)
            && account.granted.saturating_sub(account.returned) <= news.moved_total
            && self.are_homes_settled
            && news.slots.iter().all(|&(slots, count)| layout.has_left_with(cell, slots, count))
    }

    /// Call it in every cycle. After a cancelled drain the map is at its goal, though a cell that
    /// is silent may have taken slots.
    pub fn watch_handovers(&mut self, now: Time, layout: &Layout, bids: &Bids) {
        let count_of = |(cell, _)| {
            let held = bids.recent(now, cell)?.slots.iter();
            let kept = held.filter(|&&(slots, count)| layout.has_left_with(cell, slots, count));
            Some(kept.map(|&(slots, _)| homes::slot_count(slots)).sum::<usize>())
        };
        let reported = || layout.map.live_cells().map(count_of).sum::<Option<usize>>();
        self.are_homes_settled = layout.goal == layout.map.homes
            && (self.are_homes_settled || reported() == Some(homes::SLOT_COUNT));
    }

    /// Begins a recovery if a mark has none, or if a cell has begun one that a rebuild forgot, or
    /// got further in one than it knows. Call it first in a cycle.
    pub fn begin_recovery(&mut self, draft: &mut Draft<'_>, bids: &Bids) {
        let serial = draft.map.losses.serial();
        let is_unserved = |mark: &Mark| mark.serial.is_none_or(|it| it > serial);
        let reported = bids.reports().filter_map(|report| Some(report.recovery?.serial)).max();
        let latest = reported.filter(|_| draft.map.is_rebuilt()).unwrap_or(0).max(serial);
        let is_needed = latest > serial
            || self.marks.values().any(is_unserved)
            || bids.reports().any(|report| is_ahead_of_rebuild(&draft.map, report));
        if !is_needed {
            return;
        }
        let overridden =
            Vec::from_iter(self.marks.iter().map(|(&cell, it)| (cell, it.count, it.mark)));
        let mut losses = draft.map.losses.clone();
        losses.begin_after_override(latest.min(Losses::SERIAL_MAX), &overridden);
        if losses.serial() >= Losses::SERIAL_MAX {
            return;
        }
        for mark in self.marks.values_mut().filter(|mark| is_unserved(mark)) {
            mark.serial = Some(losses.serial());
        }
        draft.to_mut().map_mut().losses = losses;
    }
}

/// Whether a cell has taken steps of the recovery that a rebuilt map has yet to ask for, or has ended
/// it. It would take none of them again.
fn is_ahead_of_rebuild(map: &Map, report: &Report) -> bool {
    let Some(step) = map.losses.step.filter(|_| map.is_rebuilt()) else { return false };
    let has_started = map.live_cells().any(|(id, it)| id == report.cell && !it.is_being_added());
    match report.recovery {
        Some(progress) => progress.serial == map.losses.serial() && progress.finished > step,
        None => has_started && step > RecoveryStep::Stop,
    }
}
