//! The part of a query that holders of bundles are asked for.
//!
//! `planning` chooses them. A key that a holder lacks goes on, and so does every key if the holder fails or is late.
//!
//! A holder answers for its own cell's keys as any replica does. Its peer has vouched for its copies.

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, UnixMillis, probe};
use huddle_copies::Grantor;
use huddle_wire::ask::Told;
use huddle_wire::bundles::{self, Borrow};
use huddle_wire::data::{Answer, Read, RequestBody};
use huddle_wire::snapshot::{Age, Origin};
use huddle_wire::stamps::{Past, ReplyStamps, Stamp};
use huddle_wire::{CellId, RequestId};

use super::planning::Visit;
use super::rounds::Round;
use super::{Query, asks_of};
use crate::Found;
use crate::fresh::enrolment::Lender;
use crate::health::holders::Fitness;
use crate::health::in_flight::{Purpose, SentRequest};
use crate::operation::key_search::{Reason, Stage};
use crate::operation::search::SubRequest;
use crate::shared::Shared;

/// The copies in one reply, until the reply's part has begun.
pub(super) struct Loan {
    /// As in [`bundles::Lent`].
    time: UnixMillis,
    expires_at: UnixMillis,
    copies: Vec<Lent>,
}

struct Lent {
    position: usize,
    value: Value,
    origin: Origin,
    /// As in [`Rounds::take_copy`](super::rounds::Rounds::take_copy).
    instant: Option<u32>,
    /// The latest version's, if it has one, and whether the value is an earlier one.
    stamps: Option<Box<(Option<Stamp>, Option<Past>)>>,
}

/// What a copy has answered.
struct Value {
    found: Found,
    /// One for each ask. None if the query has them already.
    told: Vec<Told>,
    /// The memory that the query needs for it.
    bytes: usize,
}

impl Value {
    /// None unless a copy can give that answer to so many asks. A framed one lies in `block`.
    #[inline]
    fn of(answer: Answer, asks: usize, owner: CellId, block: u32) -> Option<Self> {
        let (found, told) = match answer {
            Answer::Framed { span } if asks == 0 => (Found::Framed { block, span }, Vec::new()),
            Answer::Value { value } if asks == 0 => (Found::Value(value), Vec::new()),
            Answer::NotAString if asks == 0 => (Found::NotAString, Vec::new()),
            Answer::Told { exists: true, told } if asks > 0 && told.len() == asks => {
                (Found::Present(owner), told)
            }
            _ => return None,
        };
        let bytes = found.value_bytes() + told.iter().map(Told::size_bytes).sum::<usize>();
        Some(Self { found, told, bytes })
    }
}

impl Query {
    pub(super) fn ask_holder(&mut self, now: Time, (seat, positions): Visit, shared: &mut Shared) {
        let (server, is_trial) = match self.fitness_for(now, (seat, &positions), shared) {
            None => return self.pass_over_holder(&positions),
            Some((_, Fitness::Soon)) => return self.plan.unsent.push((seat, positions)),
            Some((server, fitness)) => (server, fitness == Fitness::OnTrial),
        };
        let cell = seat.cell();
        self.leave_own_hot_keys(cell, &positions);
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
        let borrow = Some(Box::new(Borrow {
            heard: self.rounds.heard_before(&positions).into(),
            hot: self.hot_among(&positions),
            looked: None,
        }));
        let read = Read { summary, borrow, ..self.read_of(&positions) };
        let unawaited = if is_trial { positions.clone() } else { Vec::new() };
        let part = SubRequest { cell, server, positions };
        self.search.send(now, part, purpose, RequestBody::Read(read), shared);
        self.pass_over_holder(&unawaited);
    }

    /// Takes back the copies whose owners haven't lately enrolled this router, or have banned their session.
    pub(super) fn refuse_banned(
        now: Time,
        lender: Lender,
        lent: &mut bundles::Lent,
        answers: &mut [Answer],
        shared: &Shared,
    ) {
        let may_borrow =
            shared.common.enrolment.may_borrow(now, lender, lent.session.number.into());
        for (at, _) in lent.copies.extract_if(.., |(_, origin)| !may_borrow(origin.cell)) {
            probe::hit("router: a copy was refused");
            answers.get_mut(usize::from(at)).into_iter().for_each(|it| *it = Answer::Again);
        }
    }

    /// Takes a holder's copies out of its `answers`. Those that are left are its cell's. Call it before their part begins.
    pub(super) fn take_lent(
        &mut self,
        (id, sent, asked): (RequestId, &SentRequest, Round),
        (lent, answers): (Option<Box<bundles::Lent>>, &mut [Answer]),
        stamps: Option<&ReplyStamps>,
        shared: &mut Shared,
    ) -> Option<Loan> {
        shared.counters.bundle_visits += 1;
        self.forget_unfit_keys(&sent.positions, answers, shared);
        let revoked =
            sent.positions.iter().zip(&*answers).filter(|it| matches!(it.1, Answer::AskLeader));
        for (&position, _) in revoked {
            let key_search = &mut self.search.per_key[position as usize];
            key_search.is_being_written |= key_search.stage == Stage::AtHolder;
        }
        let bundles::Lent { together, apart, time, expires_at, copies, .. } = *lent?;
        let (instant, count) = (self.rounds.instant_of_copies(together), copies.len());
        let mut loan = Loan { time, expires_at, copies: Vec::with_capacity(count) };
        let mut positions = Vec::with_capacity(count);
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
                let is_news = !self.rounds.has_heard(origin.changed());
                if is_news {
                    shared.common.progress.note(origin.changed());
                }
                positions.push(position as u32);
                // A version that is older than the query needs no stamp.
                let of_copy = |it: &ReplyStamps| is_news.then(|| it.of_copy(at)).flatten();
                let stamps = stamps.map(|it| (of_copy(it), it.past_at(at)));
                let stamps = stamps.filter(|it| *it != (None, None)).map(Box::new);
                // After a slow holder, the owner may have been asked as well.
                if !matches!(key_search.stage, Stage::Sent(_)) {
                    key_search.direct_to(origin.cell, Reason::Copy);
                }
                let instant = instant.filter(|_| apart.binary_search(&at).is_err());
                loan.copies.push(Lent { position, value, origin, instant, stamps });
            }
        }
        shared.counters.bundle_hits += positions.len() as u64;
        self.plan.lenders.extend(shared.cluster.seat_of(sent.server).map(|it| (it, positions)));
        Some(loan)
    }

    /// Takes the values, unless one may have expired. Its keys then go to their owners.
    pub(super) fn settle(&mut self, loan: Loan, round: Round, shared: &mut Shared) {
        let Loan { time, expires_at, copies } = loan;
        // Its leader would have revoked it a second before its expiry, unless that was frozen too.
        let is_alive = Grantor::may_copy(0, expires_at, time);
        for Lent { position, value, origin, instant, stamps } in copies {
            let key_search = &mut self.search.per_key[position];
            if key_search.stage == Stage::Done {
                continue;
            }
            if !is_alive {
                probe::hit("router: a copy may have expired");
                if key_search.reason == Reason::Copy && key_search.stage == Stage::NOW {
                    key_search.direct_to(origin.cell, Reason::Hint);
                }
                continue;
            }
            self.rounds.note_vouching(time);
            (key_search.stage, key_search.reason, key_search.cell) =
                (Stage::Done, Reason::Copy, origin.cell);
            let age =
                if planted::is_on(Bug::MixBundledCopies) { Age::default() } else { origin.age };
            let ((stamp, past), former) =
                (stamps.map_or((None, None), |it| *it), self.rounds.known(position));
            let origin = Origin { age, ..origin };
            self.rounds.take_copy(position, round, (origin, stamp), (expires_at, instant));
            past.into_iter()
                .for_each(|it| self.rounds.take_past(position, former, (origin.cell, it)));
            self.unanswered -= 1;
            if let Some(asks) = self.asks.as_mut().filter(|_| !value.told.is_empty()) {
                asks.keep(position, value.told);
            }
            self.keep(position, value.bytes, value.found, shared);
        }
        self.check_size(shared);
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
