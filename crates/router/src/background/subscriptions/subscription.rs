//! One cell's subscription: its phases, and what is done when each has lasted too long.

use std::time::Duration;

use huddle_base::{Time, backoff};
use huddle_wire::control::Control;
use huddle_wire::{CellId, RequestId, ServerId};

use crate::health::cluster::Cluster;
use crate::health::server::OPENING_TIMEOUT_MAX;
use crate::{Output, Port};

/// How long a server may take to accept a connection, and then to answer for the first time.
/// Guessed.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long it may take to answer later on, when it is suspected of having failed. Guessed.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(400);
/// The pause between questions while an election may be under way. Guessed.
pub(super) const SEARCH_PAUSE: Duration = Duration::from_millis(100);
/// After this many misses in a row the cell is taken to be down, and the pauses grow. Derived: two
/// seconds, which is longer than an election.
const EAGER_MISSES: u32 = 20;
/// The longest of those pauses. Guessed.
const SEARCH_PAUSE_MAX: Duration = Duration::from_secs(1);
/// A missed server is passed over for this long after the next attempt is due, or the last complaint of
/// it. Derived: longer than a silence may pause.
const PASSED_OVER_FOR: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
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
pub(super) struct Subscription {
    pub server: ServerId,
    pub phase: Phase,
    pub due: Time,
    pub asked_at: Time,
    pub misses: u32,
    /// The misses in a row in which a server was too slow. Each doubles the wait for a first
    /// answer.
    pub timeouts: u32,
    /// The last server that it failed to reach, and until when it prefers another. Only through another
    /// can the router complain of a leader, or hear of the next.
    pub missed: Option<(ServerId, Time)>,
    pub subscribed: bool,
    /// Whether it is due at its turn among paced steps.
    pub has_turn: bool,
    /// The log index up to which the cell's feed has been seen.
    pub feed_seen_through: Option<u64>,
}

impl Subscription {
    pub fn is_open(&self) -> bool {
        !matches!(self.phase, Phase::Closed | Phase::Opening)
    }

    /// Whether it has missed its leader, by more than a first guess explains.
    pub fn is_searching(&self) -> bool {
        (self.misses > 2 || self.timeouts > 0) && self.due != Time::NEVER
    }

    pub fn pause(&self) -> Duration {
        backoff(SEARCH_PAUSE, SEARCH_PAUSE_MAX, self.misses.saturating_sub(EAGER_MISSES))
    }

    pub fn first_answer_timeout(&self) -> Duration {
        backoff(FIRST_ANSWER_TIMEOUT, OPENING_TIMEOUT_MAX, self.timeouts.saturating_add(1))
    }

    pub fn send(&self, cluster: &mut Cluster, control: Control) {
        cluster.outputs.push_back(Output::Control(self.server, control));
    }

    fn open(&mut self, now: Time, cell: CellId, cluster: &mut Cluster) {
        let Some(seats) = cluster.seats(cell) else { return self.due = Time::NEVER };
        let seat = seats.iter().position(|&server| server == self.server).unwrap_or(0);
        let [next, last] = [1, 2].map(|step| seats[(seat + step) % seats.len()]);
        let other = if self.passes_over(now, next, cluster) { last } else { next };
        self.server = self.live_leader(now, cell, cluster).unwrap_or(other);
        if cluster.relay == Some(self.server) {
            cluster.close_relay();
        }
        cluster.outputs.push_back(Output::Connect(self.server, Port::Peer));
        (self.phase, self.due) = (Phase::Opening, now + self.first_answer_timeout());
    }

    pub fn ask(&mut self, now: Time, timeout: Duration, cluster: &mut Cluster) {
        // Every router asks a slow leader whether it still leads, so that question goes alone.
        if self.phase != Phase::Leading {
            self.send(cluster, Control::GetMap { known_version: cluster.map().version });
            // A follower answers this by naming its leader, before it gives its status.
            self.send(cluster, Control::GetClusterPrices);
        }
        self.send(cluster, Control::GetStatus { id: RequestId(0) });
        (self.phase, self.due, self.asked_at) = (Phase::Asking, now + timeout, now);
        self.has_turn = false;
    }

    pub fn close(&mut self, now: Time, cluster: &mut Cluster) {
        if self.phase != Phase::Closed {
            cluster.outputs.push_back(Output::Close(self.server, Port::Peer));
        }
        self.closed(now);
    }

    pub fn closed(&mut self, now: Time) {
        let pause = if self.misses <= 2 { Duration::ZERO } else { self.pause() };
        (self.phase, self.due, self.subscribed) = (Phase::Closed, now + pause, false);
        self.has_turn = false;
    }

    pub fn advance(&mut self, now: Time, cell: CellId, cluster: &mut Cluster) {
        match self.phase {
            Phase::Closed => self.open(now, cell, cluster),
            Phase::Opening | Phase::Asking => {
                cluster.server(self.server).stall(now);
                self.misses = self.misses.saturating_add(1);
                self.timeouts = self.timeouts.saturating_add(1);
                self.close(now, cluster);
                self.note_missed();
            }
            Phase::Following | Phase::Leading => self.ask(now, ANSWER_TIMEOUT, cluster),
        }
    }

    /// Call it once it has closed, if its server didn't answer.
    pub fn note_missed(&mut self) {
        self.missed = Some((self.server, self.due + PASSED_OVER_FOR));
    }

    /// The router complains of the leader. If this connection has missed that one too, it turns to a
    /// follower at once, and stays there for as long as the complaints go on.
    pub fn note_complaint(&mut self, now: Time, cell: CellId, cluster: &mut Cluster) {
        let leader = cluster.leader(cell);
        let Some((missed, until)) = self.missed.filter(|it| Some(it.0) == leader) else { return };
        self.missed = Some((missed, until.max(now + PASSED_OVER_FOR)));
        if self.server == missed || self.phase == Phase::Closed {
            self.close(now, cluster);
            self.due = now;
        }
    }

    pub fn live_leader(&self, now: Time, cell: CellId, cluster: &mut Cluster) -> Option<ServerId> {
        cluster.leader(cell).filter(|&leader| !self.passes_over(now, leader, cluster))
    }

    fn passes_over(&self, now: Time, server: ServerId, cluster: &mut Cluster) -> bool {
        cluster.server(server).is_stalled(now)
            || self.missed.is_some_and(|(missed, until)| missed == server && now < until)
    }
}
