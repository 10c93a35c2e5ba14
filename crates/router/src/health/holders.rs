//! Which servers a router will ask for their bundles.
//!
//! A bundle has no replica to turn to, and its owners are many. So a holder is passed over only while it can't be
//! reached, or is far slower than they would be. A slow one gets a *trial* now and then: a read that the query
//! doesn't wait for. So however long a fault lasts, it delays only the first reads that meet it.
//!
//! But a crowd's *detours* round busy holders would make every server busy. So once they have outgrown a share of all
//! its visits, a router waits for any holder that still answers.

use std::time::Duration;

use huddle_base::{Time, backoff};
use huddle_wire::ServerId;
use huddle_wire::policy::SeatId;
use rustc_hash::FxHashMap;

use crate::health::cluster::Cluster;
use crate::health::server::{Link, Server};

/// A query waits this long for a first connection to open. Guessed: asking the owners would open many.
const OPENING_WAIT: Duration = Duration::from_millis(30);
/// A holder that has refused a read is left alone for this long. Guessed.
const REST: Duration = Duration::from_millis(100);
/// The wait between trials doubles from that to this. Guessed.
const TRIAL_WAIT_MAX: Duration = Duration::from_secs(4);
/// No faster reply counts as slow. Guessed: a query of many owners often takes as long on a busy cluster.
const SLOW_MIN: Duration = Duration::from_millis(20);
/// This many replies pay for one visit of a detour. Derived: detours add a third to the visits.
const REPLIES_PER_DETOUR: u32 = 4;
/// The debt at which detours end. No more than twice that is remembered. Guessed: a few of the widest queries.
const DEBT_MAX: u32 = 256 * REPLIES_PER_DETOUR;
/// A holder counts as busy, and not as failing, until it has been silent for this long.
/// Derived: it refuses reads that have waited for less than half of that.
const BUSY_FOR: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(crate) struct Holders {
    by_id: FxHashMap<ServerId, Holder>,
    /// In replies: what detours have cost, less what has been earned since.
    debt: u32,
}

#[derive(Clone, Copy, Debug, Default)]
struct Holder {
    is_slow: bool,
    trials: u32,
    rests_until: Time,
    overloaded_until: Time,
}

/// What may be asked of a holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fitness {
    Fit,
    /// Its connection will soon be open, or have room.
    Soon,
    OnTrial,
}

impl Holders {
    /// None if the seat is to be passed over. It opens a connection that it finds missing.
    pub fn fitness(
        &self,
        now: Time,
        seat: SeatId,
        cluster: &mut Cluster,
    ) -> Option<(ServerId, Fitness)> {
        let id = cluster.seats(seat.cell())?[seat.seat()];
        Some((id, self.judge(now, id, cluster.patience(now), cluster.connect(now, id))?))
    }

    /// Like [`Self::fitness`], but opens nothing.
    pub fn may_be_fit(&self, now: Time, seat: SeatId, cluster: &mut Cluster) -> bool {
        let id = cluster.seats(seat.cell()).map(|seats| seats[seat.seat()]);
        id.is_some_and(|id| {
            self.judge(now, id, cluster.patience(now), cluster.server(id)).is_some()
        })
    }

    fn judge(
        &self,
        now: Time,
        id: ServerId,
        patience: Duration,
        server: &Server,
    ) -> Option<Fitness> {
        let holder = self.by_id.get(&id).copied().unwrap_or_default();
        let is_busy =
            now < holder.overloaded_until || holder.is_slow && !server.refused_within(now, REST);
        if is_busy && self.debt > DEBT_MAX && server.link == Link::Open && !server.is_silent() {
            return Some(if server.is_at_concurrency_limit() {
                Fitness::Soon
            } else {
                Fitness::Fit
            });
        }
        let is_failing = now < holder.rests_until
            || server.has_lost_connection()
            || server.is_silent()
            || server.is_stalled(now)
            || server.refused_within(now, REST)
            || server.is_at_concurrency_limit();
        match server.link {
            _ if is_failing => None,
            Link::Open if holder.is_slow => (server.reads_awaited == 0).then_some(Fitness::OnTrial),
            Link::Open => Some(Fitness::Fit),
            Link::Opening { since } if now - since >= OPENING_WAIT.max(patience) => None,
            Link::Opening { .. } | Link::Closed { .. } => Some(Fitness::Soon),
        }
    }

    /// Whether a late or refused read must stay at a holder that has been silent for so long.
    pub fn must_wait(&self, silence: Duration) -> bool {
        self.debt > DEBT_MAX && silence < BUSY_FOR
    }

    /// In a crowd, an owner has been asked in a holder's place.
    pub fn note_detour(&mut self) {
        self.debt = (self.debt + REPLIES_PER_DETOUR).min(2 * DEBT_MAX);
    }

    pub fn note_overloaded(&mut self, now: Time, id: ServerId) {
        self.by_id.entry(id).or_default().overloaded_until = now + BUSY_FOR;
    }

    pub fn begin_trial(&mut self, now: Time, id: ServerId) {
        let holder = self.by_id.entry(id).or_default();
        holder.trials = holder.trials.saturating_add(1);
        holder.rests_until = now + backoff(REST, TRIAL_WAIT_MAX, holder.trials);
    }

    pub fn note_late(&mut self, id: ServerId) {
        self.by_id.entry(id).or_default().is_slow = true;
    }

    /// The server has answered any read, and its slowness has been recorded.
    pub fn note_reply(&mut self, id: ServerId, server: &Server, latency: Duration) {
        self.debt = self.debt.saturating_sub(1);
        if latency >= SLOW_MIN && server.slowness.gets_only_probes() {
            self.note_late(id);
        } else if let Some(holder) = self.by_id.get_mut(&id).filter(|it| it.is_slow) {
            *holder = Holder::default();
        }
    }
}
