//! What a router does between queries, all on peer ports: it keeps its map, prices, hints and
//! leases fresh. None of it counts toward fan-out.

use std::sync::Arc;
use std::time::Duration;

use huddle_wire::control::{Control, HintList, Notice};
use huddle_wire::{CellId, KeyHash, Map, Placement, ServerId, Time, probe};

use crate::renewals::Renewals;
use crate::shared::Shared;
use crate::snapshots::{Cursor, Snapshots};
use crate::watches::Watches;
use crate::{Hints, Output};

const PRICES_INTERVAL: Duration = Duration::from_secs(1);
const MAP_INTERVAL_MIN: Duration = Duration::from_millis(50);
/// With so few cells, a pilot could save less than it costs.
const PILOT_CELLS_MIN: usize = 5;

#[derive(Default)]
pub(crate) struct Background {
    pub watches: Watches,
    snapshots: Snapshots,
    renewals: Renewals,
    live_cells: usize,
    prices_at: Time,
    map_at: Time,
}

impl Background {
    pub fn new(now: Time, shared: &mut Shared) -> Self {
        let mut background = Self::default();
        background.follow_map(now, shared);
        background
    }

    /// Whether an item without a hint may well be away from home.
    pub fn hints_are_lacking(&self, shared: &Shared) -> bool {
        shared.cluster.map().settings.placement == Placement::Adaptive
            && self.live_cells >= PILOT_CELLS_MIN
            && (shared.hints.has_overflowed() || !self.snapshots.cover(self.live_cells))
    }

    pub fn due(&self, shared: &Shared) -> Time {
        let map_at = if shared.cluster.map_is_old { self.map_at } else { Time::NEVER };
        let hints_at = self.snapshots.due().min(self.renewals.due());
        let timers = [self.watches.due(), hints_at, shared.copies.due(), map_at];
        timers.into_iter().fold(self.prices_at, Time::min)
    }

    pub fn advance(&mut self, now: Time, shared: &mut Shared) {
        self.watches.advance(now, &mut shared.cluster);
        self.ask_for_hints(now, shared);
        let Shared { cluster, copies, .. } = shared;
        let watches = &self.watches;
        while let Some((cell, report)) = cluster.silences.poll_report() {
            watches.send(cell, report, cluster);
        }
        if copies.due() <= now {
            for cell in copies.leases_to_renew(now) {
                let renewal = Control::RenewCopies { router: shared.id, asked_at: now };
                watches.send(cell, renewal, cluster);
            }
        }
        if self.prices_at <= now {
            self.prices_at = now + PRICES_INTERVAL;
            if let Some(cell) = watches.any_open(cluster) {
                watches.send(cell, Control::GetClusterPrices, cluster);
            }
            // Asking costs nothing if the map is the newest, since there is then no answer.
            cluster.map_is_old = true;
        }
        if cluster.map_is_old && self.map_at <= now {
            (cluster.map_is_old, self.map_at) = (false, now + MAP_INTERVAL_MIN);
            if let Some(cell) = watches.any_open(cluster) {
                let known_version = cluster.map().version;
                watches.send(cell, Control::GetMap { known_version }, cluster);
            }
        }
    }

    pub fn handle_notice(
        &mut self,
        now: Time,
        from: ServerId,
        notice: Notice,
        shared: &mut Shared,
    ) {
        let Some(watched) = self.watches.cell_at(from) else { return };
        shared.cluster.server(from).spoke();
        match notice {
            Notice::Map(map) => self.handle_map(now, map, shared),
            Notice::ClusterPrices(prices) => shared.planner.set_prices(prices),
            Notice::Status { status, .. } => {
                self.watches.handle_status(now, watched, status.cell, &mut shared.cluster);
            }
            Notice::NotLeader { leader, .. } => {
                self.watches.handle_not_leader(now, watched, leader, &mut shared.cluster);
            }
            Notice::Feed { cell, map_version, after, through, arrived } if cell == watched => {
                shared.cluster.map_is_old |= map_version > shared.cluster.map().version;
                if self.watches.handle_feed(now, cell, after, through) {
                    self.begin_snapshot(cell, shared);
                }
                shared.counters.feed_items += arrived.len() as u64;
                shared.hints.prefetch(arrived.iter().copied());
                arrived.into_iter().for_each(|hash| shared.learn_place(hash, cell));
            }
            Notice::Hints { cell, list, owned, next } if cell == watched => {
                take_page(cell, list, &owned, &mut shared.hints);
                if !self.snapshots.handle_page(now, cell, list, next) {
                    self.renewals.handle_page(cell, list, next);
                }
                // What room there is goes to the items that are being read.
                if shared.hints.has_overflowed() {
                    self.snapshots.retain(|cursor| cursor.list != HintList::All);
                }
            }
            Notice::CopyLease { cell, stamp, asked_at, span } => {
                let until = asked_at.min(now) + span;
                if shared.copies.handle_lease(now, cell, stamp, until) {
                    let obeyed = Control::Revoked { router: shared.id, stamp };
                    shared.cluster.outputs.push_back(Output::Control(from, obeyed));
                }
            }
            Notice::Revoke { cell, stamp, items } => {
                shared.counters.copies_revoked += shared.copies.revoke(cell, stamp, &items);
                let obeyed = Control::Revoked { router: shared.id, stamp };
                shared.cluster.outputs.push_back(Output::Control(from, obeyed));
            }
            // The rest answer questions that a router doesn't ask.
            _ => {}
        }
    }

    fn ask_for_hints(&mut self, now: Time, shared: &mut Shared) {
        let (list, cells) = (self.recent_list(shared), shared.cluster.map().cells.len());
        let needs_renewing = shared.hints.has_overflowed() && shared.hints.capacity() > 0;
        let mut ask = |Cursor { cell, list, from }| {
            self.watches.send(cell, Control::GetHints { list, from }, &mut shared.cluster)
        };
        self.snapshots.advance(now, &mut ask);
        if needs_renewing
            && let Some((cell, from)) = self.renewals.advance(now, cells)
            && !self.snapshots.is_reading(cell)
        {
            probe::hit("router: a full table was renewed");
            ask(Cursor { cell, list, from });
        }
    }

    /// The items that are being read, or as many of them as make one cell's share of the table.
    fn recent_list(&self, shared: &Shared) -> HintList {
        let share = shared.hints.capacity() / self.live_cells.max(1);
        HintList::Recent { items_max: u32::try_from(share).unwrap_or(u32::MAX) }
    }

    /// A full table is left to its renewals.
    fn begin_snapshot(&mut self, cell: CellId, shared: &Shared) {
        if shared.hints.len() < shared.hints.capacity() {
            self.snapshots.begin(cell, self.recent_list(shared));
        }
    }

    pub fn handle_map(&mut self, now: Time, map: Arc<Map>, shared: &mut Shared) {
        let old = Arc::clone(shared.cluster.map());
        if map.version <= old.version {
            return;
        }
        probe::hit("router: took a newer map");
        // A slot's items stay put when it changes hands, so they are displaced without a move.
        for (slots, home) in map.homes.runs() {
            for former in [slots.first, slots.last].map(|slot| old.homes.of(slot)) {
                if former != home {
                    self.begin_snapshot(former, shared);
                }
            }
        }
        shared.cluster.set_map(map);
        self.follow_map(now, shared);
    }

    fn follow_map(&mut self, now: Time, shared: &mut Shared) {
        self.live_cells = shared.cluster.map().live_cells().count();
        shared.planner.set_cells(self.live_cells);
        self.watches.follow_map(now, &mut shared.cluster);
        self.snapshots.retain(|cursor| shared.cluster.seats(cursor.cell).is_some());
    }
}

fn take_page(cell: CellId, list: HintList, owned: &[KeyHash], hints: &mut Hints) {
    hints.prefetch(owned.iter().copied());
    match list {
        HintList::Recent { .. } => owned.iter().for_each(|&hash| hints.renew(hash, cell)),
        HintList::All => owned.iter().for_each(|&hash| hints.offer(hash, cell)),
    }
}
