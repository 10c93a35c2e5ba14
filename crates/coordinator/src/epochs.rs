//! The coordinator's side of enrolment (`huddle_wire::enrolment`). It lasts for one leader's term.
//!
//! It begins an epoch when a roster has a router that isn't calling, and lets floors follow once the callers have
//! enrolled again. Either may be wrong, which only slows a router down.
//!
//! Invariant: every live cell of the map has reported the floor that it calls reached.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::enrolment::{ROUTERS_MAX, RosterReport, SILENCE, Standing, Turnover};
use huddle_wire::{CellId, Map, RouterId};

/// Floors wait this long in any case, since it may only be the reports that were lost. Derived: a call, and a sync.
const RENEWAL_SPAN: Duration = Duration::from_millis(1500);
/// They wait no longer for a router that calls, but can't enrol again. Guessed: a starved one needs some seconds.
const RENEWAL_PATIENCE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Epochs {
    pub turnover: Turnover,
    /// When the leader first looked, and when the epoch began.
    first_at: Option<Time>,
    began_at: Time,
    /// When each was last reported, and the highest epoch that it has named.
    callers: BTreeMap<RouterId, (Time, Option<u32>)>,
    /// Each cell's highest floor, and its roster's latest epoch with the quietest router in that.
    cells: BTreeMap<CellId, (u32, Option<(u32, RouterId)>)>,
}

impl Epochs {
    /// Says whether the cell has a new floor.
    pub fn record(&mut self, now: Time, cell: CellId, report: RosterReport) -> bool {
        for (router, epoch) in report.callers {
            if self.callers.len() < ROUTERS_MAX || self.callers.contains_key(&router) {
                let known = self.callers.entry(router).or_default();
                *known = (now, epoch.max(known.1));
            }
        }
        let known = self.cells.entry(cell).or_default();
        let has_risen = known.0 < report.floor;
        *known = (known.0.max(report.floor), report.quietest);
        has_risen
    }

    /// Says whether the cells should hear of a change.
    pub fn advance(&mut self, now: Time, map: &Map) -> bool {
        let before = self.turnover;
        self.callers.retain(|_, (at, _)| now - *at < SILENCE);
        let cells = || map.live_cells().map(|(cell, _)| self.cells.get(&cell).copied());
        let quietest = || cells().filter_map(|it| it?.1);
        let highest = cells().flatten().map(|it| it.0).chain(quietest().map(|it| it.0)).max();
        let Turnover { epoch, floor, reached } = &mut self.turnover;
        *epoch = highest.unwrap_or(0).max(*epoch);
        // A new leader has yet to hear of the callers.
        let knows_callers = now - *self.first_at.get_or_insert(now) >= SILENCE;
        let is_silent = |(newest, router)| newest == *epoch && !self.callers.contains_key(&router);
        if knows_callers && floor == epoch && quietest().any(is_silent) {
            probe::hit("coordinator: began an epoch for a silent router");
            *epoch = epoch.saturating_add(1);
        }
        if *epoch > before.epoch {
            self.began_at = now;
        }
        let age = now - self.began_at;
        let is_awaited = |it: &(Time, Option<u32>)| it.1.is_some_and(|it| it < *epoch);
        let has_all = age >= RENEWAL_SPAN && !self.callers.values().any(is_awaited);
        if knows_callers && (has_all || age >= RENEWAL_PATIENCE) {
            *floor = *epoch;
        }
        let least = cells().map(|it| it.map_or(0, |it| it.0)).min().unwrap_or(0);
        *reached = Standing { epoch: least, cells: map.cells.len() as u16 };
        self.turnover != before
    }
}
