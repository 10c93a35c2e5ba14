//! One peer connection to each cell, which searches for the leader and then stays with it.
//!
//! It finds leaders without adding to any query's fan-out, and carries the cell's feed, pages of
//! hints, leases and revocations. While a cell is healthy, its feed serves as a heartbeat and the
//! subscription sends nothing. A *miss* is an attempt that didn't find the leader.

use std::time::Duration;

use huddle_wire::control::{CellStatus, Control};
use huddle_wire::{CellId, RequestId, ServerId, Time, backoff};
use rand::Rng;

use crate::cluster::Cluster;
use crate::server::OPENING_TIMEOUT_MAX;
use crate::{Output, Port};

/// How long a server may take to accept a connection, and then to answer for the first time.
/// Guessed.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long it may take to answer later on, when it is suspected of having failed. Guessed.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(400);
/// A leader that has sent nothing for this long is asked whether it still leads. Guessed.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// The same while a relay brings the news, so that the leader sends no heartbeat. Guessed. A write to
/// a quiet leader is preceded by a question in any case.
const RELAYED_SILENCE_MAX: Duration = Duration::from_secs(60);
/// The pause between questions while an election may be under way. Guessed.
const SEARCH_PAUSE: Duration = Duration::from_millis(100);
/// After this many misses in a row the cell is taken to be down, and the pauses grow. Derived: two
/// seconds, which is longer than an election.
const EAGER_MISSES: u32 = 20;
/// The longest of those pauses. Guessed.
const SEARCH_PAUSE_MAX: Duration = Duration::from_secs(1);
/// After this many misses at one replica the router tries the next, since this one may be cut off
/// from its group. Guessed.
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
struct Subscription {
    server: ServerId,
    phase: Phase,
    due: Time,
    asked_at: Time,
    misses: u32,
    /// The misses in a row in which a server was too slow. Each doubles the wait for a first
    /// answer.
    timeouts: u32,
    subscribed: bool,
    /// The log index up to which the cell's feed has been seen.
    feed_seen_through: Option<u64>,
}

impl Subscription {
    fn is_open(&self) -> bool {
        !matches!(self.phase, Phase::Closed | Phase::Opening)
    }

    fn pause(&self) -> Duration {
        backoff(SEARCH_PAUSE, SEARCH_PAUSE_MAX, self.misses.saturating_sub(EAGER_MISSES))
    }

    fn first_answer_timeout(&self) -> Duration {
        backoff(FIRST_ANSWER_TIMEOUT, OPENING_TIMEOUT_MAX, self.timeouts.saturating_add(1))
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
        if cluster.relay == Some(self.server) {
            cluster.close_relay();
        }
        cluster.outputs.push_back(Output::Connect(self.server, Port::Peer));
        (self.phase, self.due) = (Phase::Opening, now + self.first_answer_timeout());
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

/// Every cell's subscription, indexed by cell.
#[derive(Debug, Default)]
pub(crate) struct Subscriptions {
    subscriptions: Vec<Subscription>,
    /// Whether a relay stands in for their feeds.
    is_relayed: bool,
    /// No subscription is due before this.
    due: Time,
}

impl Subscriptions {
    pub fn due(&self) -> Time {
        self.due
    }

    /// Subscribes to new cells, and leaves servers that have lost their seat.
    pub fn follow_map(&mut self, now: Time, cluster: &mut Cluster) {
        let map = std::sync::Arc::clone(cluster.map());
        for entry in map.cells.iter().skip(self.subscriptions.len()) {
            self.subscriptions.push(Subscription {
                server: entry.seats.servers[cluster.random.random_range(0..3)],
                phase: Phase::Closed,
                due: now,
                asked_at: Time::ZERO,
                misses: 0,
                timeouts: 0,
                subscribed: false,
                feed_seen_through: None,
            });
        }
        for (cell, subscription) in (0..=u16::MAX).map(CellId).zip(&mut self.subscriptions) {
            if !cluster.seats(cell).is_some_and(|seats| seats.contains(&subscription.server)) {
                subscription.close(now, cluster);
            }
        }
        self.due = now;
    }

    /// The cell that is subscribed to through `server`.
    pub fn cell_at(&self, server: ServerId) -> Option<CellId> {
        let here = |subscription: &Subscription| {
            subscription.server == server && subscription.phase != Phase::Closed
        };
        self.subscriptions.iter().position(here).map(|position| CellId(position as u16))
    }

    /// Whether every cell's leader has been found, or the search has failed more than a first
    /// guess explains.
    pub fn have_searched(&self) -> bool {
        let has_searched =
            |subscription: &Subscription| subscription.subscribed || subscription.misses > 2;
        self.subscriptions
            .iter()
            .all(|subscription| has_searched(subscription) || subscription.due == Time::NEVER)
    }

    /// Whether the search for every cell's leader has gone on for longer than an election takes.
    pub fn are_all_lost(&self) -> bool {
        let is_lost = |subscription: &Subscription| {
            subscription.misses > MISSES_PER_SEAT || subscription.due == Time::NEVER
        };
        self.subscriptions.iter().all(is_lost)
    }

    /// Sends to `cell`, if there is a connection.
    pub fn send(&self, cell: CellId, control: Control, cluster: &mut Cluster) -> bool {
        let subscription = self
            .subscriptions
            .get(usize::from(cell.0))
            .filter(|subscription| subscription.is_open());
        subscription.inspect(|subscription| subscription.send(cluster, control)).is_some()
    }

    /// Any cell to which there is a connection.
    pub fn any_open(&self, cluster: &mut Cluster) -> Option<CellId> {
        let count = self.subscriptions.len();
        let first = cluster.random.random_range(0..count.max(1));
        let mut positions = (first..count).chain(0..first);
        positions
            .find(|&position| self.subscriptions[position].is_open())
            .map(|open| CellId(open as u16))
    }

    fn change(&mut self, cell: CellId, change: impl FnOnce(&mut Subscription)) {
        if let Some(subscription) = self.subscriptions.get_mut(usize::from(cell.0)) {
            change(subscription);
            self.due = self.due.min(subscription.due);
        }
    }

    pub fn handle_connected(&mut self, now: Time, cell: CellId, cluster: &mut Cluster) {
        self.change(cell, |subscription| {
            subscription.ask(now, subscription.first_answer_timeout(), cluster)
        });
    }

    pub fn handle_closed(&mut self, now: Time, cell: CellId, cluster: &mut Cluster) {
        self.change(cell, |subscription| {
            if matches!(subscription.phase, Phase::Opening | Phase::Asking) {
                cluster.server(subscription.server).stall(now);
            }
            (subscription.misses, subscription.timeouts) =
                (subscription.misses.saturating_add(1), 0);
            subscription.closed(now);
        });
    }

    /// The connected server says that it doesn't lead, and that `leader` does.
    pub fn handle_not_leader(
        &mut self,
        now: Time,
        cell: CellId,
        leader: Option<ServerId>,
        cluster: &mut Cluster,
    ) {
        self.change(cell, |subscription| {
            if live_leader(now, cell, cluster)
                .is_none_or(|believed| believed == subscription.server)
            {
                cluster.set_leader(now, cell, leader);
            }
            if subscription.phase == Phase::Leading {
                cluster.suspect_leader(cell);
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
        let (status, silence_max) = (status.filter(|status| status.id == cell), self.silence_max());
        self.change(cell, |subscription| {
            subscription.timeouts = 0;
            if let Some(status) = status.filter(|status| status.leads) {
                cluster.learn_leader(
                    now,
                    cell,
                    subscription.server,
                    status.term,
                    Some(subscription.server),
                );
                if cluster.leader(cell).is_none_or(|leader| leader == subscription.server) {
                    (subscription.phase, subscription.due, subscription.misses) =
                        (Phase::Leading, now + silence_max, 0);
                    if !std::mem::replace(&mut subscription.subscribed, true) {
                        subscription.send(
                            cluster,
                            Control::Subscribe { after: subscription.feed_seen_through },
                        );
                    }
                    return;
                }
            }
            subscription.misses = subscription.misses.saturating_add(1);
            let elsewhere =
                live_leader(now, cell, cluster).is_some_and(|id| id != subscription.server);
            if elsewhere || subscription.misses % MISSES_PER_SEAT == 0 {
                subscription.close(now, cluster);
            } else {
                (subscription.phase, subscription.due) =
                    (Phase::Following, now + subscription.pause());
            }
        });
    }

    /// Notes a part of the feed. Says whether anything before it was missed.
    pub fn handle_feed(&mut self, now: Time, cell: CellId, after: u64, through: u64) -> bool {
        let (mut missed, silence_max) = (false, self.silence_max());
        self.change(cell, |subscription| {
            missed = subscription.feed_seen_through.is_none_or(|seen| after > seen);
            subscription.feed_seen_through = subscription.feed_seen_through.max(Some(through));
            // The feed postpones the next check, unless a suspicion has made that check imminent.
            if subscription.phase == Phase::Leading && subscription.due - now > SEARCH_PAUSE {
                subscription.due = now + silence_max;
            }
        });
        missed
    }

    /// Notes a part of the feed that came through a relay.
    pub fn handle_relayed(&mut self, cell: CellId, through: u64) {
        self.change(cell, |it| {
            it.feed_seen_through = it.feed_seen_through.map(|seen| seen.max(through))
        });
    }

    /// Resumes every leader's feed if the relay has stopped working.
    pub fn set_relayed(&mut self, now: Time, is_relayed: bool, cluster: &mut Cluster) {
        if std::mem::replace(&mut self.is_relayed, is_relayed) && !is_relayed {
            for subscription in self.subscriptions.iter_mut().filter(|it| it.subscribed) {
                subscription
                    .send(cluster, Control::Subscribe { after: subscription.feed_seen_through });
                subscription.due = subscription.due.min(now + SILENCE_MAX);
            }
            self.due = self.due.min(now + SILENCE_MAX);
        }
    }

    fn silence_max(&self) -> Duration {
        if self.is_relayed { RELAYED_SILENCE_MAX } else { SILENCE_MAX }
    }

    /// Asks soon whether the cell's leader still leads.
    pub fn check_leader(&mut self, cell: CellId) {
        self.change(cell, |subscription| {
            if matches!(subscription.phase, Phase::Following | Phase::Leading) {
                subscription.due = subscription.due.min(subscription.asked_at + SEARCH_PAUSE);
            }
        });
    }

    pub fn advance(&mut self, now: Time, cluster: &mut Cluster) {
        if now < self.due {
            return;
        }
        self.due = Time::NEVER;
        for (cell, subscription) in (0..=u16::MAX).map(CellId).zip(&mut self.subscriptions) {
            while subscription.due <= now {
                subscription.advance(now, cell, cluster);
            }
            self.due = self.due.min(subscription.due);
        }
    }
}
