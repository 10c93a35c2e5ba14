//! Decides when a leader that is starved of CPU hands over to a follower that isn't.
//!
//! Such a leader still pings often enough to stay, while requests wait for seconds. Being busy isn't
//! being starved: only the time in which its thread had work and *didn't* run counts. It tells its
//! followers, and one that fares far better offers to lead. So where all are short of CPU, none does.
//!
//! The lead itself may be what starves a server. So one that has handed over *rests*: it makes no
//! offer for a time, which doubles while that keeps happening.
//!
//! No answer depends on this module: a wrong decision costs one change of leader.

use std::time::Duration;

use huddle_base::{DecayingAverage, Time, backoff, probe};
use huddle_wire::ServerId;
use huddle_wire::peer::CellMessage;
use huddle_wire::usage::ThreadTime;

use crate::log::context::Context;

/// A leader is starved if it waits for this part of the time. Guessed: more than beside two busy programs.
const STARVED_WAIT: f32 = 0.75;
/// Derived: one that waits for nine tenths of the time notices in 1.1 s, and hands over within 2 s.
const WINDOW_SECONDS: f32 = 0.6;
/// A follower offers only if it waits for less than this part of the time, and gets this many times
/// the leader's share of a core. Guessed.
const OFFER_WAIT_MAX: f32 = 0.25;
const OFFER_SHARE_FACTOR: f32 = 3.0;
/// The first rest and the longest. Guessed.
const REST_MIN: Duration = Duration::from_secs(30);
const REST_MAX: Duration = Duration::from_secs(960);

#[derive(Default)]
pub(crate) struct Starvation {
    last_reading: Option<(Time, ThreadTime)>,
    /// The parts of the time in which its thread has lately run, and waited to.
    ran: DecayingAverage,
    waited: DecayingAverage,
    /// The last term in which it handed over.
    yielded_term: u64,
    /// How many handovers have each followed soon after the last one's rest.
    handovers: u32,
    rests_until: Time,
}

impl Starvation {
    pub fn handle_reading(&mut self, now: Time, context: &mut Context, time: ThreadTime) {
        let Some((then, earlier)) = self.last_reading.replace((now, time)) else { return };
        let seconds = (now - then).as_secs_f32().max(f32::EPSILON);
        let part = |span: Duration| (span.as_secs_f32() / seconds).min(1.0);
        let (ran, waited) =
            (time.ran.saturating_sub(earlier.ran), time.waited.saturating_sub(earlier.waited));
        self.ran.add_for(part(ran), seconds, WINDOW_SECONDS);
        self.waited.add_for(part(waited), seconds, WINDOW_SECONDS);
        if self.wants_relief(context) {
            let (me, share_per_mille) = (context.config.me, (1000.0 * self.share()) as u16);
            for peer in context.replica.seats().servers.into_iter().filter(|&it| it != me) {
                context.send(peer, CellMessage::Starved { share_per_mille });
            }
        }
    }

    /// `leader` says that it gets only this share of a core.
    pub fn handle_starved(&self, now: Time, context: &mut Context, leader: ServerId, share: u16) {
        let fares_better = self.waited.get() < OFFER_WAIT_MAX
            && self.share() >= OFFER_SHARE_FACTOR * f32::from(share) / 1000.0;
        if fares_better && now >= self.rests_until && context.replica.leader() == Some(leader) {
            context.send(leader, CellMessage::OffersToLead);
        }
    }

    pub fn handle_offer(&mut self, now: Time, context: &mut Context, follower: ServerId) {
        if !self.wants_relief(context) {
            return;
        }
        probe::hit("cell: a starved leader hands over");
        let is_repeat = now < self.rests_until + self.rest();
        self.handovers = if is_repeat { self.handovers.saturating_add(1) } else { 1 };
        (self.yielded_term, self.rests_until) = (context.replica.term(), now + self.rest());
        context.replica.transfer_leadership(now, follower);
    }

    /// Whether it waits little for a core, and hasn't lately handed over for lack of one.
    pub fn could_lead(&self, now: Time) -> bool {
        self.waited.get() < OFFER_WAIT_MAX && now >= self.rests_until
    }

    fn wants_relief(&self, context: &Context) -> bool {
        self.waited.get() >= STARVED_WAIT
            && context.replica.leads()
            && context.replica.term() > self.yielded_term
    }

    /// For what part of the time that it had work its thread has run.
    fn share(&self) -> f32 {
        1.0 - self.waited.get() / (self.ran.get() + self.waited.get()).max(f32::EPSILON)
    }

    fn rest(&self) -> Duration {
        backoff(REST_MIN, REST_MAX, self.handovers)
    }
}
