//! What becomes of a query's requests: answers, redirects and failures.
//!
//! Replies may come in any order, and a key may be in several. The first answer of its latest
//! round counts.

use bytes::Bytes;
use huddle_base::{Time, UnixMillis, probe};
use huddle_wire::RequestId;
use huddle_wire::ask::Told;
use huddle_wire::data::{Answer, Reply, ReplyBody};
use huddle_wire::item::unshare;
use huddle_wire::snapshot::{CLOCK_TOLERANCE_MILLIS, Entry, Origin};
use huddle_wire::stamps::ReplyStamps;

use super::rounds::Round;
use super::{Query, asks_of, needs_leader};
use crate::fresh::enrolment::Lender;
use crate::health::in_flight::{Purpose, SentRequest};
use crate::operation::Failure;
use crate::operation::asks::Asks;
use crate::operation::key_search::{Reason, Stage};
use crate::shared::Shared;
use crate::{Found, Want};

impl Query {
    pub fn handle_reply(
        &mut self,
        now: Time,
        sent: SentRequest,
        reply: Reply,
        shared: &mut Shared,
    ) {
        if let Some(locking) = self.locking(&sent) {
            return locking.handle_reply(now, sent, reply, shared);
        }
        self.waits.note_ended(now, &sent);
        self.ranking.has_head_start = true;
        let took = (now - sent.sent_at, reply.waited());
        self.fastest = Some(self.fastest.map_or(took, |it| it.min(took)));
        let bytes = reply.body.value_bytes() as u64;
        shared.counters.read_bytes += bytes;
        shared.counters.read_bytes_from_other_domains +=
            bytes * u64::from(shared.cluster.server(sent.server).is_remote);
        let round = self.rounds.round_of(reply.id);
        let ReplyBody::Read { mut answers, framed, dates, mut lent, stamps, looks, .. } =
            reply.body
        else {
            return self.handle_failure(now, reply.id, &sent, Failure::Lost);
        };
        self.search.count_looks(&sent, &looks);
        self.blocks.extend((!framed.is_empty()).then_some(framed));
        match sent.purpose {
            Purpose::Read { borrows, .. }
                if answers.len() == sent.positions.len() && (borrows || lent.is_none()) =>
            {
                if let Some(lent) = &mut lent {
                    let lender =
                        Lender { cell: sent.cell, server: sent.server, floor: reply.floor };
                    Self::refuse_banned(now, lender, lent, &mut answers, shared);
                }
                let loan = borrows.then(|| {
                    let (request, stamps) = ((reply.id, &sent, round), stamps.as_deref());
                    self.take_lent(request, (lent, &mut answers), stamps, shared)
                });
                let origin = Origin { cell: sent.cell, age: dates.age };
                let applied = Entry { cell: sent.cell, index: dates.applied };
                shared.lanes.hear_clock(dates.rank_clock);
                self.repeating.note_answerer(sent.cell, sent.server);
                self.rounds.begin_reply(round, origin, applied, dates, stamps.as_deref());
                self.take_answers(now, (&sent, round), answers, stamps.as_deref(), shared);
                if let Some(loan) = loan {
                    self.note_lacks(&sent, shared);
                    loan.into_iter().for_each(|it| self.settle(it, round, shared));
                }
            }
            _ => {
                probe::hit("router: an answer didn't count");
                shared.cluster.server(sent.server).fail(now);
                self.handle_failure(now, reply.id, &sent, Failure::Lost);
            }
        }
    }

    /// Whether a server's time of day will do, given its witness's. If it was frozen, its own may be from
    /// before the query began.
    pub fn may_go_by(&self, now: Time, own: UnixMillis, witnessed: UnixMillis) -> bool {
        let tells_time = |at| needs_leader(&self.asks, at);
        witnessed.since(own.plus(2 * CLOCK_TOLERANCE_MILLIS)) <= now - self.search.began_at
            || !(0..self.keys.len()).any(tells_time)
    }

    fn take_answers(
        &mut self,
        now: Time,
        (sent, round): (&SentRequest, Round),
        answers: Vec<Answer>,
        stamps: Option<&ReplyStamps>,
        shared: &mut Shared,
    ) {
        let (cell, block) = (sent.cell, self.last_block());
        let mut pasts = Vec::new();
        for (at, (&position, answer)) in sent.positions.iter().zip(answers).enumerate() {
            let position = position as usize;
            let key_search = &mut self.search.per_key[position];
            if key_search.stage == Stage::Done || !self.rounds.wants(position, round) {
                continue;
            }
            // The reply to a hedged duplicate, or a fallback, may have sent the key elsewhere
            // already.
            let still_here = key_search.is_under_way() && key_search.cell == cell;
            let asked = asks_of(&self.asks, position).len();
            let found = match (answer, self.want) {
                (Answer::Framed { span, .. }, Want::Values) if asked == 0 => {
                    Some((span.value_bytes(), Found::Framed { block, span }))
                }
                (Answer::Unchanged, _) if self.rounds.is_withdrawn(position) => None,
                (Answer::Told { exists, told, .. }, _) if asked > 0 && told.len() == asked => {
                    let value_bytes: usize = told.iter().map(Told::size_bytes).sum();
                    self.asks.as_mut().expect("some were asked").keep(position, told);
                    Some((
                        value_bytes,
                        if exists { Found::Present(cell) } else { Found::Absent(cell) },
                    ))
                }
                (Answer::NotAString, Want::Values) if asked == 0 => Some((0, Found::NotAString)),
                (Answer::Value { value, .. }, Want::Values) if asked == 0 => {
                    Some((value.len(), Found::Value(value)))
                }
                (
                    Answer::Value { .. } | Answer::Framed { .. } | Answer::Present,
                    Want::Presence,
                ) if asked == 0 => Some((0, Found::Present(cell))),
                (Answer::Absent, _) => Some((0, Found::Absent(cell))),
                (other, _) => {
                    match other {
                        _ if !still_here => {}
                        Answer::Redirect(redirect) => {
                            key_search.follow(now, redirect, shared);
                            self.redirects.hold(now, key_search, self.plan.lacks_hints);
                        }
                        Answer::Again => key_search.stage = Stage::NOW,
                        Answer::AskLeader => key_search.ask_leader(now),
                        Answer::InDoubt => {
                            key_search.is_in_doubt = true;
                            key_search.ask_leader(now);
                        }
                        _ => key_search.retry(now),
                    }
                    continue;
                }
            };
            if let (Some(proof), Reason::Redirect) = (key_search.proof, key_search.reason) {
                let key = &self.keys[position];
                shared.common.proofs.write().keep(now, key_search.hash, key, proof);
            }
            key_search.note_answer(cell, shared);
            key_search.stage = Stage::Done;
            self.unanswered -= 1;
            let past = stamps.and_then(|it| it.past_at(at as u16));
            pasts.extend(past.map(|it| (position, self.rounds.known(position), it)));
            match found {
                Some((bytes, found)) => {
                    self.rounds.take(position);
                    self.keep(position, bytes, found, shared);
                }
                None => self.rounds.take_unchanged(position),
            }
        }
        for (position, former, past) in pasts {
            self.rounds.take_past(position, former, (cell, past));
        }
        self.check_size(shared);
    }

    /// Keeps an answer that takes so much memory, in the place of any earlier one.
    #[inline]
    pub(super) fn keep(
        &mut self,
        position: usize,
        bytes: usize,
        found: Found,
        shared: &mut Shared,
    ) {
        let freed = std::mem::replace(&mut self.kept_bytes[position], bytes as u32) as usize;
        // A query that has given way counts none of its values.
        let freed = freed.min(self.value_bytes);
        self.value_bytes = self.value_bytes - freed + bytes;
        shared.value_bytes = shared.value_bytes - freed + bytes;
        self.found[position] = found;
    }

    /// That of the reply which is being taken, if it has any framed value.
    pub(super) fn last_block(&self) -> u32 {
        self.blocks.len().saturating_sub(1) as u32
    }

    pub fn unshare(&mut self, now: Time) {
        if self.search.should_unshare(now) {
            self.unframe(unshare);
            self.asks.iter_mut().for_each(Asks::unshare);
        }
    }

    /// Gives each framed value a view of its own, and lets go of the blocks.
    pub(super) fn unframe(&mut self, then: impl Fn(&mut Bytes)) {
        let blocks = std::mem::take(&mut self.blocks);
        for found in self.found.iter_mut().take_while(|_| !blocks.is_empty()) {
            if let Found::Framed { block, span } = *found {
                let mut value = span.value(&blocks[block as usize]);
                then(&mut value);
                *found = Found::Value(value);
            }
        }
    }

    pub fn check_size(&mut self, shared: &Shared) {
        // A query with a limit of its own can be asked again in parts, so it gives way to the
        // others.
        let all_bytes_max = shared.options.value_bytes_max >> u8::from(self.can_be_cut());
        self.too_large = self.unanswered > self.given_up
            && (shared.value_bytes > all_bytes_max || self.value_bytes > self.value_bytes_max);
    }

    pub fn handle_failure(
        &mut self,
        now: Time,
        id: RequestId,
        sent: &SentRequest,
        failure: Failure,
    ) {
        if failure == Failure::Unsent {
            self.search.uncount(sent.server);
        }
        if let Some(locking) = self.locking(sent) {
            // Only a leader takes a lock, so a late one just waits.
            if failure != Failure::Late {
                locking.handle_failure(now, id, sent);
            }
            return;
        }
        if matches!(sent.purpose, Purpose::Read { borrows: true, .. }) {
            self.pass_over_holder(&sent.positions);
        }
        let had_summary = matches!(sent.purpose, Purpose::Read { carries_summary: true, .. });
        if had_summary && matches!(failure, Failure::Unsent | Failure::Refused) {
            self.summarized_to.retain(|&cell| cell != sent.cell);
        }
        if failure == Failure::Late {
            self.waits.note_late(now, sent);
            self.slow.push((sent.cell, sent.server));
            self.search.for_awaiting(id, sent, |key_search| key_search.stage = Stage::NOW);
        } else {
            self.waits.note_ended(now, sent);
            self.search.for_awaiting(id, sent, |key_search| key_search.retry(now));
        }
    }
}
