//! Which servers a router will ask for their bundles.
//!
//! A bundle has no replica to turn to, and its owners are many. So a holder is passed over only while it can't be
//! reached, or is far slower than they would be. A slow one gets a *trial* now and then: a read that the query
//! doesn't wait for. So however long a fault lasts, it delays only the first reads that meet it.

use std::time::Duration;

use huddle_base::{Time, backoff};
use huddle_wire::ServerId;
use huddle_wire::copies::Session;
use huddle_wire::policy::SeatId;
use rustc_hash::FxHashMap;

use crate::cluster::Cluster;
use crate::server::{Link, Server};

/// A query waits this long for a first connection to open. Guessed: asking the owners would open many.
const OPENING_WAIT: Duration = Duration::from_millis(30);
/// A holder that has refused a read, or has been fenced, is left alone for this long. Guessed.
const REST: Duration = Duration::from_millis(100);
/// The wait between trials doubles from that to this. Guessed.
const TRIAL_WAIT_MAX: Duration = Duration::from_secs(4);
/// No faster reply counts as slow. Guessed: a query of many owners often takes as long on a busy cluster.
const SLOW_MIN: Duration = Duration::from_millis(20);

#[derive(Debug, Default)]
pub(crate) struct Holders(FxHashMap<ServerId, Holder>);

#[derive(Clone, Copy, Debug, Default)]
struct Holder {
    /// The one in which it last lent anything.
    session: Option<Session>,
    is_slow: bool,
    trials: u32,
    rests_until: Time,
}

/// What may be asked of a holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fitness {
    Fit,
    /// Its connection will soon be open.
    Opening,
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
        Some((id, self.judge(now, id, cluster.connect(now, id))?))
    }

    /// Like [`Self::fitness`], but opens nothing.
    pub fn may_be_fit(&self, now: Time, seat: SeatId, cluster: &mut Cluster) -> bool {
        let id = cluster.seats(seat.cell()).map(|seats| seats[seat.seat()]);
        id.is_some_and(|id| self.judge(now, id, cluster.server(id)).is_some())
    }

    fn judge(&self, now: Time, id: ServerId, server: &Server) -> Option<Fitness> {
        let holder = self.0.get(&id).copied().unwrap_or_default();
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
            Link::Opening { since } if now - since >= OPENING_WAIT => None,
            Link::Opening { .. } | Link::Closed { .. } => Some(Fitness::Opening),
        }
    }

    pub fn session(&self, id: ServerId) -> Option<Session> {
        self.0.get(&id)?.session
    }

    pub fn note_session(&mut self, id: ServerId, session: Session) {
        self.0.entry(id).or_default().session = Some(session);
    }

    /// It has nothing to lend until it has opened another session, and asked the owners again.
    pub fn note_fenced(&mut self, now: Time, id: ServerId) {
        self.0.entry(id).or_default().rests_until = now + REST;
    }

    pub fn begin_trial(&mut self, now: Time, id: ServerId) {
        let holder = self.0.entry(id).or_default();
        holder.trials = holder.trials.saturating_add(1);
        holder.rests_until = now + backoff(REST, TRIAL_WAIT_MAX, holder.trials);
    }

    pub fn note_late(&mut self, id: ServerId) {
        self.0.entry(id).or_default().is_slow = true;
    }

    /// The server has answered any read, and its slowness has been recorded.
    pub fn note_reply(&mut self, id: ServerId, server: &Server, latency: Duration) {
        if latency >= SLOW_MIN && server.slowness.gets_only_probes() {
            self.note_late(id);
        } else if let Some(holder) = self.0.get_mut(&id).filter(|it| it.is_slow) {
            *holder = Holder { session: holder.session, ..Holder::default() };
        }
    }
}
