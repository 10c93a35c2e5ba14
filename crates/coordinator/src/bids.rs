//! The cells' latest reports, the market that shares permits among them, and their directives.
//!
//! A report that wants nothing is answered at once. One that wants permits is answered after the
//! next cycle has been committed. Directives repeat running totals, so any of them may be lost.

use std::collections::BTreeMap;
use std::sync::Arc;

use huddle_base::Time;
use huddle_placement::{Bid, Market, Supply};
use huddle_wire::coordination::{Directive, Drain, Removed, Report};
use huddle_wire::peer::{CellMessage, Output, PeerMessage};
use huddle_wire::policy::{ClusterPrices, SeatId, ShelfReport};
use huddle_wire::usage::Accounts;
use huddle_wire::{CellId, CellStage, Map, ServerId};

use crate::SILENCE;
use crate::accounting::Accounting;
use crate::census::Census;
use crate::epochs::Epochs;
use crate::permits::{Account, PermitUpdate, Permits};
use crate::state::State;
use crate::{draining, homes};

struct LatestReport {
    report: Report,
    from: ServerId,
    at: Time,
    /// No cycle has seen it yet.
    fresh: bool,
    /// A grant is on its way through the log.
    granting: bool,
    /// The cell is owed a directive once the cycle is over.
    waiting: bool,
}

#[derive(Default)]
pub(crate) struct Bids {
    latest: BTreeMap<CellId, LatestReport>,
    market: Market,
    census: Census,
    pub epochs: Epochs,
    pub removed: Removed,
    pub accounting: Accounting,
    prices: Arc<ClusterPrices>,
    first_cycle_at: Option<Time>,
    /// The items of all cells, as of the last cycle. None until each has reported.
    items_total: Option<u64>,
}

pub(crate) fn wants_permits(report: &Report) -> bool {
    report.permits_needed > 0 || report.demand.permits > 0
}

impl Bids {
    pub fn new(term: u64) -> Self {
        Self { census: Census::new(term), ..Self::default() }
    }

    pub fn record(&mut self, now: Time, from: ServerId, report: Report) {
        if self.recent(now, report.cell).is_some_and(|last| last.applied > report.applied) {
            return;
        }
        let last = self.latest.get(&report.cell).filter(|it| it.from == from);
        let added = last.and_then(|it| report.removed.since(it.report.removed));
        self.removed.add(added.unwrap_or(report.removed));
        self.market.record(&report.demand);
        self.census.record(report.cell, report.tally);
        self.accounting.record_traffic(report.demand.traffic);
        // A report that was sent before the cell heard of a grant asks for the same permits again.
        let granting = self.latest.get(&report.cell).is_some_and(|last| last.granting);
        let waiting = granting || wants_permits(&report);
        let latest = LatestReport { report, from, at: now, fresh: !granting, granting, waiting };
        self.latest.insert(latest.report.cell, latest);
    }

    /// A cell's report, if it came lately.
    pub fn recent(&self, now: Time, cell: CellId) -> Option<&Report> {
        let latest = self.latest.get(&cell)?;
        (now - latest.at < SILENCE).then_some(&latest.report)
    }

    pub fn reports(&self) -> impl Iterator<Item = &Report> {
        self.latest.values().map(|latest| &latest.report)
    }

    pub fn accounts(&self, map: &Map) -> Accounts {
        self.accounting.accounts(&map.settings, &self.prices)
    }

    /// Records what the cells have reported, then grants what is free at `clock`.
    pub fn allocate_permits(
        &mut self,
        now: Time,
        clock: Time,
        map: &Map,
        permits: &Permits,
    ) -> PermitUpdate {
        let mut update = PermitUpdate { clock, accounts: self.changed_accounts(map, permits) };
        let mut permits = permits.clone();
        permits.apply(&update);
        self.accounting.advance(now, permits.moved_total());
        let mut items =
            map.live_cells().map(|(cell, _)| Some(self.latest.get(&cell)?.report.items));
        self.items_total = items.try_fold(0, |total, items| Some(items?.saturating_add(total)));
        let settings = &map.settings;
        let mut free =
            if permits.unaccounted(map) { 0 } else { permits.free(map.asked_move_budget()) };

        let bids: Vec<_> = self.latest.values().filter_map(|it| it.bid(now, map)).collect();
        if settings.moves_paused {
            // Needs come before bids, so no bid wins.
            let fresh = bids.iter().filter(|bid| bid.fresh);
            free = free.min(fresh.map(|bid| u64::from(bid.permits_needed)).sum());
        }
        let supply = Supply {
            free_permits: free,
            returned_permits: permits.returned_total(),
            move_price: self.accounting.move_price(settings),
            copy_price: huddle_wire::bundles::COPY_PRICE,
            settings,
        };
        let allocation = self.market.round(now, supply, &bids);
        // A cell that stays unheard for longer is down.
        let awaits_reports = now - *self.first_cycle_at.get_or_insert(now) < SILENCE
            && bids.iter().filter(|bid| bid.open).count()
                < map.live_cells().filter(|(_, it)| it.stage != CellStage::Draining).count();
        self.prices = Arc::new(ClusterPrices { awaits_reports, ..allocation.prices });
        self.latest.values_mut().for_each(|latest| latest.fresh = false);
        for (cell, count) in allocation.grants {
            // The market is only policy, so the budget is enforced here whatever it returns.
            let count = u64::from(count).min(free);
            let Some(latest) = self.latest.get_mut(&cell).filter(|_| count > 0) else { continue };
            free -= count;
            (latest.granting, latest.waiting) = (true, true);
            update.accounts.entry(cell).or_insert(permits.account(cell)).granted += count;
        }
        update
    }

    /// Every cell is owed a directive once a round of the census has begun.
    pub fn advance_census(&mut self, now: Time, map: &Map) {
        let is_recent = |latest: &LatestReport| now - latest.at < SILENCE;
        let awaited = self.latest.iter().filter(|it| is_recent(it.1)).map(|it| *it.0);
        if self.census.advance(now, map.service.memory_bytes, awaited) {
            self.latest.values_mut().for_each(|latest| latest.waiting |= is_recent(latest));
        }
    }

    /// So it is once routers have got further with an epoch.
    pub fn advance_epochs(&mut self, now: Time, map: &Map) {
        if self.epochs.advance(now, map) {
            self.latest.values_mut().for_each(|latest| latest.waiting |= now - latest.at < SILENCE);
        }
    }

    /// Records what the cells have reported of the permits that copies took.
    pub fn payments(&self, clock: Time, for_copies: &Permits) -> PermitUpdate {
        let change = |&Report { cell, paid_for_copies: paid, .. }: &Report| {
            let before = for_copies.account(cell);
            let after = before.with_earlier_grants(paid).reported(paid, 0);
            (after != before).then_some((cell, after))
        };
        PermitUpdate { clock, accounts: self.reports().filter_map(change).collect() }
    }

    pub fn record_shelf(&mut self, map: &Map, server: ServerId, shelf: &ShelfReport) {
        let seat = |cell| Some(SeatId::new(cell, map.cell(cell)?.seats.seat_of(server)?));
        if let Some(seat) = map.cell_of(server).and_then(seat) {
            self.market.record_shelf(seat, shelf);
            self.market.record_utilization(seat, self.accounting.recent_utilization(server));
            self.accounting.record_traffic(shelf.traffic());
        }
    }

    fn changed_accounts(&self, map: &Map, permits: &Permits) -> BTreeMap<CellId, Account> {
        let change = |LatestReport { report, .. }: &LatestReport| {
            // A removed cell can spend nothing more, and will never give anything back.
            let removed = map.cell(report.cell)?.stage == CellStage::Removed;
            let returned = if removed { u64::MAX } else { report.returned_total };
            let before = permits.account(report.cell);
            // A new generation's coordinator learns each account from the cell's first report.
            let is_opening = map.is_rebuilt() && !permits.has_account(report.cell);
            let accounted = report.spent_total().saturating_add(report.returned_total);
            let granted = before.with_earlier_grants(report.granted_total.max(accounted));
            let after = granted.reported(report.spent_total(), returned);
            (after != before || is_opening).then_some((report.cell, after))
        };
        // A lost cell may have spent all that it held.
        let lost = map.losses.written_off().map(|cell| (cell, permits.account(cell)));
        let lost = lost.filter(|(_, account)| account.outstanding() > 0);
        let spent = lost.map(|(cell, account)| (cell, account.reported(u64::MAX, 0)));
        self.latest.values().filter_map(change).chain(spent).collect()
    }

    /// Answers a cell's latest report, unless it must wait for a cycle.
    pub fn answer(&self, now: Time, cell: CellId, state: &State) -> Option<Output> {
        self.directive(now, self.latest.get(&cell).filter(|latest| !latest.waiting)?, state)
    }

    /// Answers the reports that waited for the cycle that is now over.
    pub fn finish_cycle(&mut self, now: Time, state: &State, outputs: &mut impl Extend<Output>) {
        self.latest.retain(|&cell, _| {
            let entry = state.map().and_then(|map| map.cell(cell));
            entry.is_some_and(|entry| entry.stage != CellStage::Removed)
        });
        let is_due = |latest: &LatestReport| latest.waiting && !latest.fresh;
        let due = self.latest.values().filter(|latest| is_due(latest));
        outputs.extend(due.filter_map(|latest| self.directive(now, latest, state)));
        for latest in self.latest.values_mut().filter(|latest| is_due(latest)) {
            (latest.granting, latest.waiting) = (false, false);
        }
    }

    fn directive(&self, now: Time, latest: &LatestReport, state: &State) -> Option<Output> {
        let (cell, layout) = (latest.report.cell, state.layout.as_ref()?);
        let handover =
            homes::next_handover(&layout.goal, &layout.map.homes, cell, &latest.report.slots);
        let mut drain = Drain::default();
        if layout.map.cell(cell)?.stage == CellStage::Draining {
            let recent = self.latest.keys().filter_map(|&other| self.recent(now, other));
            drain.rooms = draining::rooms(&layout.map, recent);
            drain.may_seal = layout.final_drains.contains(&cell);
        }
        let directive = Directive {
            cell,
            granted_total: state.permits.account(cell).granted,
            handover: handover.filter(|_| !layout.map.settings.moves_paused),
            prices: Arc::clone(&self.prices),
            drain,
            census: self.census.call(cell),
            turnover: self.epochs.turnover,
        };
        let message = match self.items_total {
            Some(items) => {
                let slots = latest.report.slots.iter().map(|&(slots, _)| homes::slot_count(slots));
                let part = slots.sum::<usize>() as f64 / homes::SLOT_COUNT as f64;
                let share_items = (items as f64 * part) as u64;
                CellMessage::DirectiveWithShare { directive, share_items }
            }
            None => CellMessage::Directive(directive),
        };
        Some(Output::Peer(latest.from, PeerMessage::Cell { cell, message }))
    }
}

impl LatestReport {
    fn bid(&self, now: Time, map: &Map) -> Option<Bid<'_>> {
        let report = &self.report;
        let stage = map.cell(report.cell)?.stage;
        let has_missed_pause = map.settings.moves_paused && !report.is_paused;
        (stage != CellStage::Removed).then(|| Bid {
            cell: report.cell,
            open: stage == CellStage::Active && report.founded && now - self.at < SILENCE,
            demand: &report.demand,
            permits_needed: if has_missed_pause { 0 } else { report.permits_needed },
            fresh: self.fresh,
        })
    }
}
