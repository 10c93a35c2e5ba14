//! Gives the lead back to a cell's first seat, since founding has spread those over the domains.
//!
//! That server *claims* the lead once it has been sound for a few seconds, and a leader that has nothing better to do
//! hands over. If it loses the lead again in any way but by a clean stop, something may be wrong with it that it can't
//! see. So it then *rests*, for a time that doubles while that keeps happening. All three servers count that time,
//! so that it outlasts a crash.
//!
//! No answer depends on this module: a wrong decision costs one change of leader.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, backoff, probe};
use huddle_wire::ServerId;
use huddle_wire::coordination::Health;
use huddle_wire::peer::CellMessage;

use crate::Cell;
use crate::log::context::Context;

/// How long it must have been sound. Derived: routers have called it again by then.
const STEADY_MIN: Duration = Duration::from_secs(4);
/// Each process waits up to this much longer, so that a zone's cells don't all change leaders at once. Guessed.
const SPREAD_MILLIS: u64 = 2000;
const CLAIM_INTERVAL: Duration = Duration::from_secs(1);
/// The first rest and the longest. Guessed: a fault that shows only in a leader then costs 2 s in an hour.
const REST_MIN: Duration = Duration::from_secs(60);
const REST_MAX: Duration = Duration::from_secs(3840);

#[derive(Default)]
pub(crate) struct FirstSeat {
    /// Whom the rest is about.
    holder: Option<ServerId>,
    /// The term in which it was last seen to lead, or was meant to, until another has led in that or a later one.
    led_in: Option<u64>,
    /// It has said in this term that it is stopping.
    stopped_in: u64,
    /// How many losses of the lead have each come soon after the last one's rest.
    losses: u32,
    rests_until: Time,
    /// When this server next claims the lead, if it has that seat and stays sound.
    claim_at: Option<Time>,
}

impl FirstSeat {
    fn follow_leader(&mut self, now: Time, context: &Context) {
        let (replica, first) = (&context.replica, context.replica.seats().servers[0]);
        if self.holder != Some(first) {
            *self = Self { holder: Some(first), ..Self::default() };
        }
        let Some(leader) = replica.leader() else { return };
        if leader == first {
            self.led_in = Some(replica.term());
        } else if (self.led_in.take_if(|term| *term <= replica.term()))
            .is_some_and(|term| term > self.stopped_in)
        {
            let is_repeat = now < self.rests_until + REST_MAX;
            self.losses = if is_repeat { self.losses.saturating_add(1) } else { 1 };
            self.rests_until = now + backoff(REST_MIN, REST_MAX, self.losses);
        }
    }

    fn rests(&self, now: Time) -> bool {
        now < self.rests_until && !planted::is_on(Bug::ReturnLeadWithoutRest)
    }

    /// `from` gives up the lead of `term` only because it stops.
    pub fn handle_stop(&mut self, from: ServerId, term: u64) {
        if self.holder == Some(from) {
            self.stopped_in = self.stopped_in.max(term);
        }
    }
}

impl Cell {
    /// It needs no timer, since a follower is pinged.
    pub(crate) fn claim_lead(&mut self, now: Time) {
        self.first_seat.follow_leader(now, &self.context);
        let me = self.context.config.me;
        let leader = self.context.replica.leader().filter(|&it| it != me);
        let is_fit = |_: &ServerId| {
            self.first_seat.holder == Some(me)
                && self.health(now) == Some(Health::Sound)
                && !self.is_leaving()
                && self.starvation.could_lead(now)
        };
        let Some(leader) = leader.filter(is_fit) else { return self.first_seat.claim_at = None };
        let steady = STEADY_MIN + Duration::from_millis(self.context.config.seed % SPREAD_MILLIS);
        if now >= *self.first_seat.claim_at.get_or_insert(now + steady)
            && !self.first_seat.rests(now)
        {
            self.first_seat.claim_at = Some(now + CLAIM_INTERVAL);
            self.context.send(leader, CellMessage::ClaimsLead);
        }
    }

    /// A change of leader would end a backup, and add to the trouble of a cell that has any.
    pub(crate) fn handle_claim(&mut self, now: Time, from: ServerId) {
        let Context { map, state, replica, .. } = &self.context;
        let is_calm = self.health(now) == Some(Health::Sound)
            && (0..3).all(|seat| replica.is_serving(now, seat))
            && state.backup.is_none()
            && map.losses.step.is_none()
            && !map.seating.successions.contains_key(&state.id);
        if is_calm
            && self.first_seat.holder == Some(from)
            && !self.first_seat.rests(now)
            && !planted::is_on(Bug::KeepLeadFromFirstSeat)
        {
            probe::hit("cell: the lead returns to the first seat");
            // Or a server that is too far away to win would cause an election every few seconds.
            self.first_seat.led_in = Some(replica.term() + 1);
            self.ledger_handover.plan(replica.term());
            self.context.replica.return_leadership(now, from);
        }
    }
}
