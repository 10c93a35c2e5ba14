//! What a router does between queries, all on peer ports: it keeps its enrolment, map, prices and hints
//! fresh. None of it counts toward fan-out.
//!
//! It sends when a timer is due or a notice arrives. The
//! connections themselves are in `subscriptions` and `relay`, and `notices` takes what comes on them.
//! Of a gateway's routers only the first does this work, for them all (`common`).

mod enrolling;
mod notices;
pub(crate) mod relay;
pub(crate) mod subscriptions;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::control::Control;
use huddle_wire::signs::SignRequest;
use huddle_wire::{CellId, Map, Placement, ServerId};

use crate::Output;
use crate::background::enrolling::Enrolling;
use crate::background::relay::RelayChoice;
use crate::background::subscriptions::Subscriptions;
use crate::common::Askers;
use crate::health::cluster::Cluster;
use crate::hints::doubts::Doubts;
use crate::hints::fetch::{Cursor, HintFetch};
use crate::hints::gaps::SignGaps;
use crate::shared::Shared;

/// How often the router asks for the cluster's prices and for a newer map. Guessed: as often as
/// cells report.
const PRICES_INTERVAL: Duration = Duration::from_secs(1);
/// The least time between requests for a map that is known to be old. Guessed.
const MAP_INTERVAL_MIN: Duration = Duration::from_millis(50);
/// In a crowd, a router that has lost its relay looks for another this long, before it turns to every
/// leader. Guessed: news that it misses costs a redirect.
const RELAY_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Background {
    pub subscriptions: Subscriptions,
    enrolling: Enrolling,
    relay: RelayChoice,
    awaits_relay_until: Time,
    fetch: HintFetch,
    /// Whether it has given up the feed of arrivals.
    goes_by_signs: bool,
    gaps: SignGaps,
    doubts: Doubts,
    /// The routers that wait to hear from each cell's leader.
    waiting: Askers,
    live_cells: usize,
    prices_at: Time,
    map_at: Time,
}

impl Background {
    pub fn new(now: Time, shared: &mut Shared) -> Self {
        let mut background = Self::default();
        background.follow_map(now, shared);
        background.judge_hints(shared);
        background
    }

    /// Says whether an item without a hint may well be away from home.
    fn judge_hints(&mut self, shared: &Shared) {
        let may_search = shared.cluster.map().settings.placement == Placement::Adaptive;
        let has_overflowed = shared.common.hints.read().has_overflowed();
        if has_overflowed {
            self.fetch.retain(|_| false);
        }
        if has_overflowed && may_search && !std::mem::replace(&mut self.goes_by_signs, true) {
            probe::hit("router: gave up a hint for every item");
            // Without the feed they would only grow old.
            shared.common.hints.write().clear();
        }
        let are_lacking = may_search && (has_overflowed || !self.fetch.cover(self.live_cells));
        shared.common.hints_are_lacking.store(are_lacking, Relaxed);
    }

    pub fn due(&self, shared: &Shared) -> Time {
        let map_at = if shared.cluster.map_is_old { self.map_at } else { Time::NEVER };
        let hints_at =
            self.fetch.due().min(self.gaps.due()).min(self.doubts.due()).min(self.relay.due());
        let timers = [self.subscriptions.due(), hints_at, map_at];
        timers.into_iter().fold(self.prices_at.min(self.enrolling.due()), Time::min)
    }

    pub fn advance(&mut self, now: Time, shared: &mut Shared) {
        let errands = std::mem::take(&mut *shared.common.errands());
        for (cell, asker) in errands.leaders_to_check.0 {
            self.subscriptions.check_leader(cell);
            self.waiting.add(cell, &asker);
        }
        self.enrolling.advance(now, &mut self.subscriptions, shared);
        self.subscriptions.advance(now, &mut shared.cluster);
        self.relay.advance(now, &self.subscriptions, &mut shared.cluster);
        let is_relayed = self.relay.is_working(&shared.cluster);
        if is_relayed && shared.cluster.is_in_crowd() {
            self.awaits_relay_until = now + RELAY_PATIENCE;
        }
        if is_relayed || now >= self.awaits_relay_until {
            self.subscriptions.set_relayed(now, is_relayed, &mut shared.cluster);
        }
        self.fetch.advance(now, |Cursor { cell, from }| {
            self.subscriptions.send(cell, Control::GetHints { from }, &mut shared.cluster)
        });
        let routers = shared.common.cluster_routers.load(Relaxed);
        self.ask_for_signs(now, errands.doubts, routers, &mut shared.cluster);
        self.judge_hints(shared);
        let Shared { cluster, common, .. } = shared;
        cluster.map_is_old |= errands.map_is_old;
        for (cell, report) in errands.reports {
            self.subscriptions.complain(now, cell, report, cluster);
        }
        let subscriptions = &self.subscriptions;
        if self.prices_at <= now {
            common.proofs.write().forget_old(now);
            self.prices_at = now + PRICES_INTERVAL;
            if let Some(cell) = subscriptions.any_open(cluster) {
                // These share a packet. `GetMap` gets no answer if the map is the newest.
                let known_version = cluster.map().version;
                subscriptions.send(cell, Control::GetMap { known_version }, cluster);
                subscriptions.send(cell, Control::GetClusterPrices, cluster);

                subscriptions.send(cell, Control::CountSubscribers, cluster);
            }
        }
        if cluster.map_is_old && self.map_at <= now {
            (cluster.map_is_old, self.map_at) = (false, now + MAP_INTERVAL_MIN);
            if let Some(cell) = subscriptions.any_open(cluster) {
                let known_version = cluster.map().version;
                subscriptions.send(cell, Control::GetMap { known_version }, cluster);
            }
        }
    }

    pub fn withdraw(&mut self, now: Time, shared: &mut Shared) {
        self.enrolling.withdraw(now, &self.subscriptions, shared);
    }

    pub fn handle_connected(&mut self, now: Time, server: ServerId, shared: &mut Shared) {
        let cluster = &mut shared.cluster;
        if cluster.relay == Some(server) {
            cluster.outputs.push_back(Output::Control(server, Control::SubscribeToRelay));
        } else if let Some(cell) = self.subscriptions.cell_at(server) {
            self.subscriptions.handle_connected(now, cell, cluster);
            self.enrolling.handle_connected(now, cell, &self.subscriptions, shared);
        }
    }

    pub fn handle_closed(&mut self, now: Time, server: ServerId, cluster: &mut Cluster) {
        if cluster.relay == Some(server) {
            self.relay.handle_closed(now, cluster);
        } else if let Some(cell) = self.subscriptions.cell_at(server) {
            self.subscriptions.handle_closed(now, cell, cluster);
        }
    }

    fn ask_for_signs(&mut self, now: Time, doubts: Doubts, routers: u32, cluster: &mut Cluster) {
        let mut ask = |request: SignRequest| {
            if let Some(seat) = cluster.seat_of(request.server()) {
                self.subscriptions.send(seat.cell(), Control::GetSigns(request), cluster);
            }
        };
        self.gaps.advance(now, |span| ask(SignRequest::Page(span)));
        self.doubts.advance(now, doubts, routers).into_iter().for_each(ask);
    }

    /// Starts to fetch a cell's hints, unless the table is too small for them all.
    fn begin_fetch(&mut self, cell: CellId, shared: &Shared) {
        if !shared.common.hints.read().has_overflowed() {
            self.fetch.begin(cell);
        }
    }

    pub fn handle_map(&mut self, now: Time, map: Arc<Map>, shared: &mut Shared) {
        let old = Arc::clone(shared.cluster.map());
        if map.ancestry.descends_from(old.generation()) {
            return shared.common.begin_generation(map);
        }
        if map.version <= old.version || map.generation() != old.generation() {
            return;
        }
        probe::hit("router: took a newer map");
        // A slot that gets a new home leaves its items in the old one. They now need hints, but no
        // feed announces them, since they didn't move.
        for (slots, home) in map.homes.runs() {
            for former in [slots.first, slots.last].map(|slot| old.homes.of(slot)) {
                if former != home {
                    self.begin_fetch(former, shared);
                }
            }
        }
        shared.common.latest.write().map = map;
        shared.catch_up();
        self.follow_map(now, shared);
    }

    fn follow_map(&mut self, now: Time, shared: &mut Shared) {
        self.live_cells = shared.cluster.map().live_cells().count();
        self.subscriptions.follow_map(now, &mut shared.cluster);
        self.enrolling.follow_map(now, &self.subscriptions, shared);
        self.fetch.retain(|cursor| shared.cluster.seats(cursor.cell).is_some());
    }
}
