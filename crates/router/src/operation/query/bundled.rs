//! The part of a query that holders of bundles are asked for.
//!
//! `planning` chooses them. A key that a holder lacks goes on, and so does every key if the holder fails or is late.
//!
//! A holder answers for its own cell's keys as any replica does. Its peer has vouched for its copies (`loans`).

use huddle_base::{Time, UnixMillis, probe};
use huddle_wire::RequestId;
use huddle_wire::bundles::{self, Borrow};
use huddle_wire::data::{Answer, Read, RequestBody};
use huddle_wire::stamps::ReplyStamps;

use super::loans::{Lent, Loan, Value, Vouched};
use super::planning::Visit;
use super::rounds::Round;
use super::{Query, asks_of};
use crate::fresh::enrolment::Lender;
use crate::health::holders::Fitness;
use crate::health::in_flight::{Purpose, SentRequest};
use crate::operation::key_search::{Reason, Stage};
use crate::operation::search::SubRequest;
use crate::shared::Shared;

impl Query {
    pub(super) fn ask_holder(&mut self, now: Time, (seat, positions): Visit, shared: &mut Shared) {
        let (server, is_trial) = match self.fitness_for(now, (seat, &positions), shared) {
            None => return self.pass_over_holder(&positions),
            Some((_, Fitness::Soon)) => return self.plan.unsent.push((seat, positions)),
            Some((server, fitness)) => (server, fitness == Fitness::OnTrial),
        };
        let cell = seat.cell();
        if is_trial {
            probe::hit("router: a slow holder had a trial");
            shared.holders.begin_trial(now, server);
            shared.counters.hedges += 1;
        }
        for &position in &positions {
            let key_search = &mut self.search.per_key[position as usize];
            if key_search.cell == cell && key_search.stage == Stage::AtHolder && !is_trial {
                key_search.stage = Stage::NOW;
            }
        }
        let summary = self
            .plan
            .summary
            .clone()
            .filter(|_| self.rounds.latest() == 0 && !is_trial && !self.is_medley);
        self.summarized_to.extend(summary.is_some().then_some(cell));
        let purpose = Purpose::Read { carries_summary: summary.is_some(), borrows: true };
        let borrow = Some(Box::new(Borrow { heard: self.rounds.heard_before(&positions).into() }));
        let read = Read { summary, borrow, ..self.read_of(&positions) };
        let unawaited = if is_trial { positions.clone() } else { Vec::new() };
        let part = SubRequest { cell, server, positions };
        self.search.send(now, part, purpose, RequestBody::Read(read), shared);
        self.pass_over_holder(&unawaited);
    }

    /// Takes back the copies whose owners haven't enrolled this router, or have banned their session.
    pub(super) fn refuse_banned(
        lender: Lender,
        lent: &mut bundles::Lent,
        answers: &mut [Answer],
        shared: &Shared,
    ) {
        let may_borrow = shared.common.enrolment.may_borrow(lender, lent.session.number.into());
        for (at, _) in lent.copies.extract_if(.., |(_, origin)| !may_borrow(origin.cell)) {
            probe::hit("router: a copy was refused");
            answers.get_mut(usize::from(at)).into_iter().for_each(|it| *it = Answer::Again);
        }
    }

    /// Takes a holder's copies out of its `answers`. Those that are left are its cell's. Call it before their part begins.
    pub(super) fn take_lent(
        &mut self,
        (id, sent, asked): (RequestId, &SentRequest, Round),
        (lent, time, answers): (Option<Box<bundles::Lent>>, UnixMillis, &mut [Answer]),
        stamps: Option<&ReplyStamps>,
        shared: &mut Shared,
    ) -> Option<Loan> {
        shared.counters.bundle_visits += 1;
        let revoked =
            sent.positions.iter().zip(&*answers).filter(|it| matches!(it.1, Answer::AskLeader));
        for (&position, _) in revoked {
            let key_search = &mut self.search.per_key[position as usize];
            key_search.is_being_written |= key_search.stage == Stage::AtHolder;
        }
        let bundles::Lent { session, together, expires_at, copies } = *lent?;
        let (mut loan, mut positions) = (Loan::new(session), Vec::with_capacity(copies.len()));
        loan.vouched = Some(Vouched { time, instant: self.rounds.instant_of_copies(together) });
        loan.reserve(copies.len());
        for (at, origin) in copies {
            let Some(answer) = answers.get_mut(usize::from(at)) else { continue };
            let position = sent.positions[usize::from(at)] as usize;
            // That leaves the key as it is.
            let value = match std::mem::replace(answer, Answer::Again) {
                Answer::Unchanged if self.rounds.is_withdrawn(position) => {
                    let (found, bytes) = (self.found[position].clone(), self.kept_bytes[position]);
                    Some(Value { found, told: Vec::new(), bytes: bytes as usize })
                }
                answer => {
                    let asks = asks_of(&self.asks, position).len();
                    Value::of(answer, asks, origin.cell, self.last_block())
                }
            };
            let Some(value) = value else { continue };
            let key_search = &mut self.search.per_key[position];
            if key_search.stage == Stage::Sent(id) {
                key_search.stage = Stage::AtHolder;
            }
            if key_search.stage != Stage::Done && self.rounds.wants(position, asked) {
                if !self.rounds.has_heard(origin.changed()) {
                    shared.common.progress.note(origin.changed());
                }
                positions.push(position as u32);
                let stamps = stamps.map(|it| (it.of_copy(at), it.past_at(at)));
                let stamps = stamps.filter(|it| *it != (None, None)).map(Box::new);
                loan.add(key_search, Lent { position, value, origin, expires_at, stamps });
            }
        }
        shared.counters.bundle_hits += positions.len() as u64;
        self.plan.lenders.extend(shared.cluster.seat_of(sent.server).map(|it| (it, positions)));
        Some(loan)
    }

    /// The holder has answered. If it lacked a copy that it was said to have, that sign may be out of date.
    pub(super) fn note_lacks(&mut self, sent: &SentRequest, shared: &mut Shared) {
        let (seat, signs) = (shared.cluster.seat_of(sent.server), &self.plan.signs);
        let mut misses = 0;
        for &position in &sent.positions {
            let key_search = &self.search.per_key[position as usize];
            misses += u64::from(key_search.stage == Stage::AtHolder);
            if key_search.reason != Reason::Copy {
                let from_key = signs[signs.partition_point(|it| it.item < position)..].iter();
                if from_key.take_while(|it| it.item == position).any(|it| Some(it.seat) == seat) {
                    shared.doubts.push((sent.server, key_search.hash));
                }
            }
        }
        if misses > 0 {
            shared.counters.bundle_misses += misses;
            self.plan.note_misses();
            self.pass_over_holder(&sent.positions);
        }
    }

    /// Lets those of the keys go on that still wait for a holder.
    pub(super) fn pass_over_holder(&mut self, positions: &[u32]) {
        for &position in positions {
            let key_search = &mut self.search.per_key[position as usize];
            if key_search.stage == Stage::AtHolder {
                probe::hit("router: a key went on from a holder");
                key_search.stage = Stage::NOW;
            }
        }
    }

    /// No witness has borne an answer out. If it was a holder's, a second visit costs less than the owners would.
    pub fn return_to_holder(&mut self, sent: &SentRequest, shared: &Shared) {
        if let Purpose::Read { borrows: true, .. } = sent.purpose
            && let Some(seat) = shared.cluster.seat_of(sent.server)
        {
            self.revisit((seat, sent.positions.clone()));
        }
    }

    /// The same for a request that was refused unread.
    pub(super) fn ask_holder_again(&mut self, sent: &SentRequest, shared: &Shared) {
        if matches!(sent.purpose, Purpose::Read { borrows: true, .. }) {
            self.pass_over_holder(&sent.positions);
            self.return_to_holder(sent, shared);
        }
    }

    /// Sets aside those of the keys that would now be asked of their cells.
    fn revisit(&mut self, (seat, mut positions): Visit) {
        positions.retain(|&at| self.search.per_key[at as usize].stage == Stage::NOW);
        positions.iter().for_each(|&at| self.search.per_key[at as usize].stage = Stage::AtHolder);
        self.plan.unsent.extend((!positions.is_empty()).then_some((seat, positions)));
    }

    /// For a later round: sets aside those of the keys that a holder lent, to ask it again. They are in order.
    pub(super) fn ask_lenders_again(&mut self, copied: &[u32]) {
        for at in 0..self.plan.lenders.len() {
            let (seat, lent) = &mut self.plan.lenders[at];
            let visit =
                (*seat, lent.extract_if(.., |at| copied.binary_search(at).is_ok()).collect());
            self.revisit(visit);
        }
    }
}
