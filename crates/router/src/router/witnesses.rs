//! Answers that no peer has vouched for, which are held aside until a [witness](huddle_wire::word) bears them out.
//!
//! Their query sees nothing of them until then. If two servers have spoken and neither does, or none is heard in
//! time, the query asks again, with checks.

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::data::{Reply, ReplyBody};
use huddle_wire::snapshot::CLOCK_TOLERANCE_MILLIS;

use super::Router;
use crate::Ticket;
use crate::fresh::contacts::Mark;
use crate::health::in_flight::SentRequest;
use crate::operation::{Failure, Operation};

/// Beyond this, an answer isn't held, since no query counts its memory yet. Guessed: a few full replies.
const HELD_BYTES_MAX: usize = 16 << 20;

#[derive(Default)]
pub(super) struct HeldAnswers {
    /// In the order of their tickets.
    answers: Vec<(Ticket, Box<Held>)>,
    bytes: usize,
}

struct Held {
    sent: SentRequest,
    reply: Reply,
    bytes: usize,
    until: Time,
}

impl HeldAnswers {
    /// The place of the query's first, if it has any.
    fn first_of(&self, ticket: Ticket) -> usize {
        self.answers.partition_point(|it| it.0 < ticket)
    }

    fn get(&self, at: usize, ticket: Ticket) -> Option<&Held> {
        self.answers.get(at).filter(|it| it.0 == ticket).map(|it| &*it.1)
    }

    fn take(&mut self, at: usize) -> Held {
        self.bytes -= self.answers[at].1.bytes;
        *self.answers.remove(at).1
    }

    pub fn add(&mut self, sent: SentRequest, reply: Reply, until: Time) {
        let (bytes, at) = (reply.body.value_bytes(), self.first_of(Ticket(sent.ticket.0 + 1)));
        let until = if self.bytes < HELD_BYTES_MAX { until } else { Time::ZERO };
        self.bytes += bytes;
        self.answers.insert(at, (sent.ticket, Box::new(Held { sent, reply, bytes, until })));
    }

    pub fn forget(&mut self, ticket: Ticket) {
        let at = self.first_of(ticket);
        while self.get(at, ticket).is_some() {
            self.take(at);
        }
    }
}

impl Router {
    /// Gives a query those of its held answers that can now be judged, and has it woken for the others.
    pub(super) fn judge_held_answers(&mut self, now: Time, ticket: Ticket) {
        let mut at = self.held.first_of(ticket);
        while let Some(Held { sent, reply, until, .. }) = self.held.get(at, ticket)
            && let Some(Operation::Query(query)) = self.operations.get_mut(&ticket)
        {
            let (mark, guard) = (query.round_mark(&self.shared), &mut self.shared.guard);
            let from =
                if planted::is_on(Bug::CountEarlierWitness) { Mark::default() } else { mark };
            let keys = sent.positions.iter().map(|&position| query.hash_at(position));
            if let ReplyBody::Read { word, dates, lent, .. } = &reply.body
                && let Some(time) = guard.time_of_witness(sent.cell, from, |it| {
                    it.bears_out(word, keys.clone())
                        && lent.as_ref().is_none_or(|lent| it.vouches_for(sent.server, lent))
                        && it.time <= dates.times.until.plus(CLOCK_TOLERANCE_MILLIS)
                        && query.may_go_by(now, word.time, it.time)
                })
            {
                probe::hit("router: a witness bore an answer out");
                let Held { sent, mut reply, .. } = self.held.take(at);
                if let ReplyBody::Read { lent: Some(lent), .. } = &mut reply.body
                    && !planted::is_on(Bug::IgnorePeersClock)
                {
                    probe::hit("router: a witness spoke for copies");
                    lent.time = lent.time.max(time);
                }
                self.give_reply(now, sent, reply);
                continue;
            }
            let is_refuted = guard.has_answered(sent.cell, mark);
            if !is_refuted && now < *until {
                guard.await_cell(now, ticket, sent.cell, mark);
                at += 1;
                continue;
            }
            // Behind a queue, writes come between an answer and its witness so often that checks are cheaper.
            if !is_refuted || !self.admission.patience(now).is_zero() {
                guard.prefer_checks(now, sent.cell);
            }
            probe::hit("router: no witness bore an answer out");
            self.shared.counters.answers_unvouched += 1;
            let Held { sent, reply, .. } = self.held.take(at);
            query.insist_on_checks(&sent);
            query.handle_failure(now, reply.id, &sent, Failure::Lost);
            query.return_to_holder(&sent, &self.shared);
        }
    }
}
