//! One peer connection to each cell, which searches for the leader and then stays with it.
//!
//! It finds leaders without adding to any query's fan-out, and carries the cell's feed, pages of
//! hints, and enrolments. While a cell is healthy, its feed serves as a heartbeat and the
//! subscription sends nothing. A *miss* is an attempt that didn't find the leader.

mod subscription;

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::control::{CellStatus, Control};
use huddle_wire::{CellId, ServerId};
use rand::Rng;

use crate::health::cluster::Cluster;
use subscription::{Phase, SEARCH_PAUSE, Subscription};

/// A leader that has sent nothing for this long is asked whether it still leads. Guessed.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// The same while a relay brings the news, so that the leader sends no heartbeat. Guessed. A write to
/// a quiet leader is preceded by a question in any case.
const RELAYED_SILENCE_MAX: Duration = Duration::from_secs(60);
/// After this many misses at one replica the router tries the next, since this one may be cut off
/// from its group. Guessed.
const MISSES_PER_SEAT: u32 = 5;
/// In a crowd, while most of the leaders are being searched for, all the
/// router's steps share one pace. Otherwise they keep servers too busy to elect any. Guessed.
const PACED_STEP_INTERVAL: Duration = Duration::from_millis(100);
/// When that ends, the steps that wait are taken this many times as fast. Guessed.
const UNPACED_SPEEDUP: u32 = 4;

/// Every cell's subscription, indexed by cell.
#[derive(Debug, Default)]
pub(crate) struct Subscriptions {
    subscriptions: Vec<Subscription>,
    /// Whether a relay stands in for their feeds.
    is_relayed: bool,
    /// No subscription is due before this.
    due: Time,
    /// The last turn that a paced step has been given.
    last_turn: Time,
    is_paced: bool,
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
                missed: None,
                subscribed: false,
                has_turn: false,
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
            subscription.misses > MISSES_PER_SEAT
                || subscription.due == Time::NEVER
                || (self.is_paced && subscription.is_searching())
        };
        self.subscriptions.iter().all(is_lost)
    }

    /// Whether it is connected to a server that has said that it leads `cell`.
    pub fn has_leader(&self, cell: CellId) -> bool {
        self.subscriptions.get(usize::from(cell.0)).is_some_and(|it| it.subscribed)
    }

    /// Sends to `cell` if there is a connection, and says whether there was.
    pub fn send(&self, cell: CellId, control: Control, cluster: &mut Cluster) -> bool {
        let open = self.subscriptions.get(usize::from(cell.0)).filter(|it| it.is_open());
        open.inspect(|subscription| subscription.send(cluster, control)).is_some()
    }

    /// Tells `cell` that its leader is out of reach. That needs a connection to another of its servers.
    pub fn complain(&mut self, now: Time, cell: CellId, complaint: Control, cluster: &mut Cluster) {
        if !self.is_paced {
            self.change(cell, |subscription| subscription.note_complaint(now, cell, cluster));
        }
        self.send(cell, complaint, cluster);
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
            let was_awaited = matches!(subscription.phase, Phase::Opening | Phase::Asking);
            (subscription.misses, subscription.timeouts) =
                (subscription.misses.saturating_add(1), 0);
            subscription.closed(now);
            if was_awaited {
                cluster.server(subscription.server).stall(now);
                subscription.note_missed();
            }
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
            if subscription
                .live_leader(now, cell, cluster)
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
            (subscription.timeouts, subscription.has_turn) = (0, false);
            subscription.missed.take_if(|(missed, _)| *missed == subscription.server);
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
            let elsewhere = subscription
                .live_leader(now, cell, cluster)
                .is_some_and(|id| id != subscription.server);
            if elsewhere || subscription.misses % MISSES_PER_SEAT == 0 {
                subscription.close(now, cluster);
            } else {
                // A former leader has yet to be asked who leads.
                let has_just_led = subscription.subscribed && subscription.misses == 1;
                let pause = if has_just_led { Duration::ZERO } else { subscription.pause() };
                (subscription.phase, subscription.due) = (Phase::Following, now + pause);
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
            if subscription.phase == Phase::Leading
                && subscription.due - now > SEARCH_PAUSE
                && !subscription.has_turn
            {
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
            if matches!(subscription.phase, Phase::Following | Phase::Leading)
                && !subscription.has_turn
            {
                subscription.due = subscription.due.min(subscription.asked_at + SEARCH_PAUSE);
            }
        });
    }

    pub fn advance(&mut self, now: Time, cluster: &mut Cluster) {
        if now < self.due {
            return;
        }
        self.due = Time::NEVER;
        let searches = || self.subscriptions.iter().filter(|it| it.is_searching()).count();
        let is_paced = cluster.is_in_crowd() && searches() > self.subscriptions.len() / 2;
        let was_paced = std::mem::replace(&mut self.is_paced, is_paced);
        for (cell, subscription) in (0..=u16::MAX).map(CellId).zip(&mut self.subscriptions) {
            if was_paced && !is_paced && subscription.has_turn {
                // Sooner, but not all at once.
                subscription.due = now + (subscription.due - now) / UNPACED_SPEEDUP;
                self.last_turn = now;
            }
            while subscription.due <= now {
                // Giving up on an answer is a step too, so slow servers get more time.
                if !std::mem::take(&mut subscription.has_turn) && is_paced {
                    self.last_turn = self.last_turn.max(now) + PACED_STEP_INTERVAL;
                    (subscription.due, subscription.has_turn) = (self.last_turn, true);
                    break;
                }
                subscription.advance(now, cell, cluster);
            }
            self.due = self.due.min(subscription.due);
        }
    }
}
