//! One peer connection to each cell, which seeks the leader and stays with it.
//!
//! It finds leaders without spending any query's fan-out, and carries the cell's feed, hint pages,
//! leases and revocations. A watch on a healthy cell sends nothing: the feed shows that it lives.

use std::time::Duration;

use huddle_wire::control::{CellStatus, Control};
use huddle_wire::{CellId, RequestId, ServerId, Time, backoff};
use rand::Rng;

use crate::cluster::Cluster;
use crate::server::OPENING_TIMEOUT_MAX;
use crate::{Output, Port};

/// How long a server may take to accept a connection, and then to answer for the first time.
const GREETING_TIMEOUT: Duration = Duration::from_secs(1);
/// How long it may take to answer later on, when something has cast doubt on it.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(400);
/// A leader that has sent nothing for this long is asked whether it still leads.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// The pause between questions while an election may be under way.
const SEARCH_PAUSE: Duration = Duration::from_millis(100);
/// After this many misses in a row the cell is down, and the pauses grow.
const EAGER_MISSES: u32 = 20;
const SEARCH_PAUSE_MAX: Duration = Duration::from_secs(1);
/// A replica that can't name a live leader this many times running may be the one cut off.
const MISSES_PER_SEAT: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// No connection. One is opened when due.
    Closed,
    Opening,
    /// Asked whether it leads. It is given up when due.
    Asking,
    /// It doesn't lead. It is asked again when due.
    Following,
    /// It leads. It is asked again when due.
    Leading,
}

#[derive(Debug)]
struct Watch {
    server: ServerId,
    phase: Phase,
    due: Time,
    asked_at: Time,
    misses: u32,
    /// The misses in a row in which a server was too slow. Each doubles the wait for a greeting.
    timeouts: u32,
    subscribed: bool,
    /// The log index up to which the cell's feed has been seen.
    fed_through: Option<u64>,
}

impl Watch {
    fn is_open(&self) -> bool {
        !matches!(self.phase, Phase::Closed | Phase::Opening)
    }

    fn pause(&self) -> Duration {
        backoff(SEARCH_PAUSE, SEARCH_PAUSE_MAX, self.misses.saturating_sub(EAGER_MISSES))
    }

    fn greeting_timeout(&self) -> Duration {
        backoff(GREETING_TIMEOUT, OPENING_TIMEOUT_MAX, self.timeouts.saturating_add(1))
    }

    fn send(&self, cluster: &mut Cluster, control: Control) {
        cluster.outputs.push_back(Output::Control(self.server, control));
    }

    fn open(&mut self, now: Time, cell: CellId, cluster: &mut Cluster) {
        let Some(seats) = cluster.seats(cell) else { return self.due = Time::NEVER };
        let seat = seats.iter().position(|&server| server == self.server).unwrap_or(0);
        let [next, last] = [1, 2].map(|step| seats[(seat + step) % seats.len()]);
        let other = if cluster.server(next).is_stalled(now) { last } else { next };
        self.server = live_leader(now, cell, cluster).unwrap_or(other);
        cluster.outputs.push_back(Output::Connect(self.server, Port::Peer));
        (self.phase, self.due) = (Phase::Opening, now + self.greeting_timeout());
    }

    fn ask(&mut self, now: Time, timeout: Duration, cluster: &mut Cluster) {
        self.send(cluster, Control::GetMap { known_version: cluster.map().version });
        // A follower answers this by naming its leader, before it gives its status.
        self.send(cluster, Control::GetClusterPrices);
        self.send(cluster, Control::GetStatus { id: RequestId(0) });
        (self.phase, self.due, self.asked_at) = (Phase::Asking, now + timeout, now);
    }

    fn close(&mut self, now: Time, cluster: &mut Cluster) {
        if self.phase != Phase::Closed {
            cluster.outputs.push_back(Output::Close(self.server, Port::Peer));
        }
        self.closed(now);
    }

    fn closed(&mut self, now: Time) {
        let pause = if self.misses <= 2 { Duration::ZERO } else { self.pause() };
        (self.phase, self.due, self.subscribed) = (Phase::Closed, now + pause, false);
    }

    fn advance(&mut self, now: Time, cell: CellId, cluster: &mut Cluster) {
        match self.phase {
            Phase::Closed => self.open(now, cell, cluster),
            Phase::Opening | Phase::Asking => {
                cluster.server(self.server).stall(now);
                self.misses = self.misses.saturating_add(1);
                self.timeouts = self.timeouts.saturating_add(1);
                self.close(now, cluster);
            }
            Phase::Following | Phase::Leading => self.ask(now, ANSWER_TIMEOUT, cluster),
        }
    }
}

fn live_leader(now: Time, cell: CellId, cluster: &mut Cluster) -> Option<ServerId> {
    cluster.leader(cell).filter(|&leader| !cluster.server(leader).is_stalled(now))
}

/// Every cell's watch, indexed by cell.
#[derive(Debug, Default)]
pub(crate) struct Watches {
    watches: Vec<Watch>,
    /// No watch is due before this.
    due: Time,
}

impl Watches {
    pub fn due(&self) -> Time {
        self.due
    }

    /// Starts watching new cells, and leaves servers that have lost their seat.
    pub fn follow_map(&mut self, now: Time, cluster: &mut Cluster) {
        let map = std::sync::Arc::clone(cluster.map());
        for entry in map.cells.iter().skip(self.watches.len()) {
            self.watches.push(Watch {
                server: entry.seats.servers[cluster.random.random_range(0..3)],
                phase: Phase::Closed,
                due: now,
                asked_at: Time::ZERO,
                misses: 0,
                timeouts: 0,
                subscribed: false,
                fed_through: None,
            });
        }
        for (cell, watch) in (0..=u16::MAX).map(CellId).zip(&mut self.watches) {
            if !cluster.seats(cell).is_some_and(|seats| seats.contains(&watch.server)) {
                watch.close(now, cluster);
            }
        }
        self.due = now;
    }

    /// The cell that is being watched through `server`.
    pub fn cell_at(&self, server: ServerId) -> Option<CellId> {
        let here = |watch: &Watch| watch.server == server && watch.phase != Phase::Closed;
        self.watches.iter().position(here).map(|position| CellId(position as u16))
    }

    /// Whether every cell's leader has been found, or the search has failed more than a first
    /// guess explains.
    pub fn have_looked(&self) -> bool {
        let looked = |watch: &Watch| watch.subscribed || watch.misses > 2;
        self.watches.iter().all(|watch| looked(watch) || watch.due == Time::NEVER)
    }

    /// Whether the search for every cell's leader has gone on for longer than an election takes.
    pub fn are_all_lost(&self) -> bool {
        let is_lost = |watch: &Watch| watch.misses > MISSES_PER_SEAT || watch.due == Time::NEVER;
        self.watches.iter().all(is_lost)
    }

    /// Sends to `cell`, if there is a connection.
    pub fn send(&self, cell: CellId, control: Control, cluster: &mut Cluster) -> bool {
        let watch = self.watches.get(usize::from(cell.0)).filter(|watch| watch.is_open());
        watch.inspect(|watch| watch.send(cluster, control)).is_some()
    }

    /// Any cell to which there is a connection.
    pub fn any_open(&self, cluster: &mut Cluster) -> Option<CellId> {
        let count = self.watches.len();
        let first = cluster.random.random_range(0..count.max(1));
        let mut positions = (first..count).chain(0..first);
        positions.find(|&position| self.watches[position].is_open()).map(|open| CellId(open as u16))
    }

    fn change(&mut self, cell: CellId, change: impl FnOnce(&mut Watch)) {
        if let Some(watch) = self.watches.get_mut(usize::from(cell.0)) {
            change(watch);
            self.due = self.due.min(watch.due);
        }
    }

    pub fn handle_connected(&mut self, now: Time, cell: CellId, cluster: &mut Cluster) {
        self.change(cell, |watch| watch.ask(now, watch.greeting_timeout(), cluster));
    }

    pub fn handle_closed(&mut self, now: Time, cell: CellId, cluster: &mut Cluster) {
        self.change(cell, |watch| {
            if matches!(watch.phase, Phase::Opening | Phase::Asking) {
                cluster.server(watch.server).stall(now);
            }
            (watch.misses, watch.timeouts) = (watch.misses.saturating_add(1), 0);
            watch.closed(now);
        });
    }

    /// The watched server doesn't lead, and takes `leader` to.
    pub fn handle_not_leader(
        &mut self,
        now: Time,
        cell: CellId,
        leader: Option<ServerId>,
        cluster: &mut Cluster,
    ) {
        self.change(cell, |watch| {
            if live_leader(now, cell, cluster).is_none_or(|believed| believed == watch.server) {
                cluster.set_leader(now, cell, leader);
            }
            if watch.phase == Phase::Leading {
                cluster.doubt(cell);
            }
        });
    }

    pub fn handle_status(
        &mut self,
        now: Time,
        cell: CellId,
        status: Option<CellStatus>,
        cluster: &mut Cluster,
    ) {
        let status = status.filter(|status| status.id == cell);
        self.change(cell, |watch| {
            watch.timeouts = 0;
            if let Some(status) = status.filter(|status| status.leads) {
                cluster.learn_leader(now, cell, watch.server, status.term, Some(watch.server));
                if cluster.leader(cell).is_none_or(|leader| leader == watch.server) {
                    (watch.phase, watch.due, watch.misses) = (Phase::Leading, now + SILENCE_MAX, 0);
                    if !std::mem::replace(&mut watch.subscribed, true) {
                        watch.send(cluster, Control::Subscribe { after: watch.fed_through });
                    }
                    return;
                }
            }
            watch.misses = watch.misses.saturating_add(1);
            let elsewhere = live_leader(now, cell, cluster).is_some_and(|id| id != watch.server);
            if elsewhere || watch.misses % MISSES_PER_SEAT == 0 {
                watch.close(now, cluster);
            } else {
                (watch.phase, watch.due) = (Phase::Following, now + watch.pause());
            }
        });
    }

    /// Notes a part of the feed. Says whether anything before it was missed.
    pub fn handle_feed(&mut self, now: Time, cell: CellId, after: u64, through: u64) -> bool {
        let mut missed = false;
        self.change(cell, |watch| {
            missed = watch.fed_through.is_none_or(|seen| after > seen);
            watch.fed_through = watch.fed_through.max(Some(through));
            // A check that doubt has brought forward stays where it is.
            if watch.phase == Phase::Leading && watch.due - now > SEARCH_PAUSE {
                watch.due = now + SILENCE_MAX;
            }
        });
        missed
    }

    pub fn advance(&mut self, now: Time, cluster: &mut Cluster) {
        while let Some(cell) = cluster.doubted.pop() {
            self.change(cell, |watch| {
                if matches!(watch.phase, Phase::Following | Phase::Leading) {
                    watch.due = watch.due.min(watch.asked_at + SEARCH_PAUSE);
                }
            });
        }
        if now < self.due {
            return;
        }
        self.due = Time::NEVER;
        for (cell, watch) in (0..=u16::MAX).map(CellId).zip(&mut self.watches) {
            while watch.due <= now {
                watch.advance(now, cell, cluster);
            }
            self.due = self.due.min(watch.due);
        }
    }
}
