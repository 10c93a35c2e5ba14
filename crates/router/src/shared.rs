//! The state that all of a router's queries and writes use. It is apart from the table of
//! operations so that one operation can borrow all of it. What other routers use too is in `common`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use huddle_base::Time;
use huddle_placement::{Planner, Zones};
use huddle_wire::Map;
use huddle_wire::commit::shares::Writer;
use huddle_wire::policy::SeatId;
use huddle_wire::{CellId, KeyHash, RouterId, ServerId};

use crate::common::Common;
use crate::fresh::guard::Guard;
use crate::health::cluster::Cluster;
use crate::health::holders::Holders;
use crate::health::in_flight::InFlight;
use crate::health::outages::Outages;
use crate::operation::{Closings, Lanes};
use crate::overload::Budget;
use crate::overload::write_windows::WriteWindows;
use crate::signal::Signal;
use crate::{Counters, Options, Ticket};

pub(crate) struct Shared {
    pub id: RouterId,
    pub options: Options,
    pub common: Arc<Common>,
    /// How its siblings wake this router.
    pub signal: Arc<Signal>,
    pub cluster: Cluster,
    pub in_flight: InFlight,
    pub guard: Guard,
    pub outages: Outages,
    pub write_windows: WriteWindows,
    /// When operations are to advance that can't wait for the next sweep. None is over a second away.
    pub alarms: BTreeSet<(Time, Ticket)>,
    pub lanes: Lanes,
    pub closings: Closings,
    pub holders: Holders,
    /// Signs that a server's reply has belied, until they are left as errands.
    pub doubts: Vec<(ServerId, KeyHash)>,
    pub planner: Planner,
    pub counters: Counters,
    pub hedge_budget: Budget,
    /// For asking homes about keys whose hinted cell is silent. It is apart, so that a cell that
    /// stays down leaves the hedges alone.
    pub fallback_budget: Budget,
    /// The memory of the values that unfinished queries hold.
    pub value_bytes: usize,
    /// What the reply in hand has shown, so that the hints are locked once for all its keys.
    pub sightings: Vec<Sighting>,
}

/// An item has been seen in `cell`.
pub(crate) struct Sighting {
    pub hash: KeyHash,
    pub cell: CellId,
    /// Whether the hinted cell knew nothing of it.
    pub hint_was_wrong: bool,
}

impl Shared {
    pub fn new(common: Arc<Common>, signal: Arc<Signal>) -> Self {
        let number = common.routers.fetch_add(1, Relaxed);
        let seed = common.id.0.wrapping_add(number);
        let mut cluster = Cluster::new(Arc::clone(&common), seed);
        let mut guard = Guard::new(
            Arc::clone(&common.contacts),
            Arc::clone(&common.enrolment),
            Arc::clone(&signal),
        );
        guard.follow_map(&cluster.map().clone(), &mut cluster.random);
        let mut planner = Planner::default();
        follow_map(&mut planner, cluster.map(), &common.options);
        Self {
            id: common.id,
            lanes: Lanes::new(Writer(common.id, number)),
            closings: Closings::default(),
            options: common.options.clone(),
            in_flight: InFlight::new(Arc::clone(&common.contacts.latest)),
            guard,
            outages: Outages::new(common.options.deadline),
            alarms: BTreeSet::new(),
            write_windows: WriteWindows::new(Arc::clone(&common), number, Arc::clone(&signal)),
            holders: Holders::default(),
            doubts: Vec::new(),
            planner,
            counters: Counters::default(),
            hedge_budget: Budget::default(),
            fallback_budget: Budget::default(),
            value_bytes: 0,
            sightings: Vec::new(),
            cluster,
            common,
            signal,
        }
    }

    /// Corrects the hints by the sightings so far.
    pub fn learn_places(&mut self) {
        if self.sightings.is_empty() {
            return;
        }
        let mut hints = self.common.hints.write();
        for Sighting { hash, cell, hint_was_wrong } in self.sightings.drain(..) {
            match Some(cell).filter(|&cell| cell != self.cluster.home(hash)) {
                displaced_to if hint_was_wrong => hints.overrule(hash, displaced_to),
                Some(cell) => hints.insert(hash, cell),
                None => hints.remove(hash),
            }
        }
    }

    /// Takes over the newest map and prices that the first router has.
    pub fn catch_up(&mut self) {
        let latest = self.common.latest.read();
        if let Some(prices) = &latest.prices {
            self.planner.set_prices(prices);
        }
        let map = (latest.map.version > self.cluster.map().version).then(|| latest.map.clone());
        drop(latest);
        if let Some(map) = map {
            follow_map(&mut self.planner, &map, &self.options);
            self.guard.follow_map(&map, &mut self.cluster.random);
            self.cluster.set_map(map);
        }
    }

    /// Leaves for the first router what needs a peer connection. Says whether there was anything.
    pub fn leave_errands(&mut self) -> bool {
        let Cluster { leaders_to_check, map_is_old, silences, .. } = &mut self.cluster;
        if leaders_to_check.is_empty()
            && !*map_is_old
            && !silences.has_reports()
            && self.doubts.is_empty()
        {
            return false;
        }
        let mut errands = self.common.errands();
        leaders_to_check
            .drain(..)
            .for_each(|cell| errands.leaders_to_check.add(cell, &self.signal));
        self.doubts.drain(..).for_each(|doubt| errands.doubts.add(doubt));
        errands.map_is_old |= std::mem::take(map_is_old);
        while let Some((cell, report)) = silences.poll_report() {
            errands.report(cell, report);
        }
        true
    }
}

fn follow_map(planner: &mut Planner, map: &Map, options: &Options) {
    planner.set_cells(map.live_cells().count());
    let seats = map.live_cells().flat_map(|(cell, entry)| {
        let servers = entry.seats.servers.into_iter().enumerate();
        servers.filter_map(move |(at, id)| Some((SeatId::new(cell, at), &*map.server(id)?.domain)))
    });
    planner.set_zones(Zones::new(seats, options.domain.as_deref()));
}
