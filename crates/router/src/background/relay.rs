//! The router's subscription to a *relay*: a follower that merges every cell's feed into one stream.
//!
//! A router that learns that it is one of many subscribes to a relay, and then tells leaders to stop
//! their own feeds. All routers draw from the first few cells of one order, so there are no more relays
//! than they need. If a relay fails or falls silent, the router resumes the leaders' feeds where it left
//! off, and tries the cell's other follower, and then the next cell.
//!
//! Invariant: a server has at most one peer connection from a router. If `subscriptions` needs the
//! relay's server, in its search for a leader, it takes it, and another relay is chosen.

use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::{CellId, RouterId, ServerId};

use crate::background::subscriptions::Subscriptions;
use crate::health::cluster::Cluster;
use crate::{Output, Port};

/// Derived: a relay reaches this many without delay. Fewer do without relays, which add a step.
const ROUTERS_PER_RELAY: u32 = 16;
/// Guessed: each costs every cell a message for each batch of its news.
const RELAYS_MAX: u32 = 16;
/// A large cluster has this many times the relays. Measured: its news is up to 0.7 MB a second for each router, and 25 of those
/// filled a slow machine (`journal/one-full-leader.md`).
const LARGE_RELAYS_FACTOR: u32 = 4;
/// A relay that has sent nothing for this long is left. Derived: three heartbeats.
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// The wait before another is tried. Guessed.
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// How long a router keeps away from its own relay after that has failed. Guessed.
const FAILURES_FORGOTTEN_AFTER: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct RelayChoice {
    /// Which of the cluster's relays is this router's; none while the routers are few.
    number: Option<u32>,
    /// The relay that it last heard from.
    heard: Option<ServerId>,
    failures: usize,
    failed_at: Time,
    /// When to give the relay up, or to try one if there is none.
    due: Time,
}

impl RelayChoice {
    pub fn due(&self) -> Time {
        if self.number.is_some() { self.due } else { Time::NEVER }
    }

    /// A leader says that so many routers subscribe to it.
    pub fn handle_count(&mut self, now: Time, routers: u32, me: RouterId, cluster: &mut Cluster) {
        // A power of two changes seldom, and then leaves half of the routers where they are.
        let is_large = cluster.map().cells.len() >= huddle_placement::LARGE_CELLS_MIN;
        let relays = routers.div_ceil(ROUTERS_PER_RELAY).clamp(1, RELAYS_MAX).next_power_of_two()
            * if is_large { LARGE_RELAYS_FACTOR } else { 1 };
        let number = (routers > ROUTERS_PER_RELAY).then_some(me.0 as u32 % relays);
        let may_return = self.failures > 0 && now - self.failed_at > FAILURES_FORGOTTEN_AFTER;
        if number != self.number || may_return {
            cluster.close_relay();
            *self = Self { number, due: now, ..Self::default() };
        }
    }

    pub fn handle_closed(&mut self, now: Time, cluster: &mut Cluster) {
        probe::hit("router: lost its relay");
        cluster.relay = None;
        (self.failures, self.failed_at, self.due) = (self.failures + 1, now, now + RETRY_PAUSE);
    }

    pub fn note_heard(&mut self, now: Time, from: ServerId) {
        (self.heard, self.due) = (Some(from), now + SILENCE_MAX);
    }

    /// Whether a relay has answered, and its connection is still open.
    pub fn is_working(&self, cluster: &Cluster) -> bool {
        self.heard.is_some() && self.heard == cluster.relay
    }

    pub fn advance(&mut self, now: Time, subscriptions: &Subscriptions, cluster: &mut Cluster) {
        let Some(number) = self.number.filter(|_| self.due <= now) else { return };
        if cluster.relay.is_some() {
            cluster.close_relay();
            return self.handle_closed(now, cluster);
        }
        self.heard = None;
        let (number, cells) = (number as usize, cluster.map().live_cells().count().max(1));
        let followers = followers_from(number, cluster);
        let free: Vec<_> = followers.filter(|&it| subscriptions.cell_at(it).is_none()).collect();
        // With more relays than cells, both followers of a cell are used.
        cluster.relay = free.get((number / cells + self.failures) % free.len().max(1)).copied();
        cluster.outputs.extend(cluster.relay.map(|server| Output::Connect(server, Port::Peer)));
        self.due = now + SILENCE_MAX;
    }
}

/// Every follower, starting with those of the cell that gives the relay `number`. The first cell
/// also hosts the coordinator, so it is skipped.
fn followers_from(number: usize, cluster: &Cluster) -> impl Iterator<Item = ServerId> {
    let mut cells: Vec<CellId> = cluster.map().live_cells().map(|(cell, _)| cell).collect();
    let first = (number + 1) % cells.len().max(1);
    cells.rotate_left(first);
    cells.into_iter().flat_map(|cell| {
        let leader = cluster.leader(cell);
        cluster.seats(cell).into_iter().flatten().filter(move |&server| Some(server) != leader)
    })
}
