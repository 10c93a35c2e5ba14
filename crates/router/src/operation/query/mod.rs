//! One query, from its keys to its answer.
//!
//! A key starts out unreachable, and only a cell's answer or a live copy changes that, so none can
//! be dropped silently. Any answer to any of the query's requests counts, however late, because
//! each was sent after the query began. Each cell is sent the query's summary at most once.

mod copied;
mod mirroring;
mod sending;

use std::sync::atomic::Ordering::Relaxed;

use std::num::NonZeroU32;

use bytes::Bytes;
use huddle_placement::ReadWork;
use huddle_wire::data::{Answer, CopyOffer, CopyStamp, Reply, ReplyBody};
use huddle_wire::item::{Projection, Value};
use huddle_wire::planted::{self, Bug};
use huddle_wire::{CellId, RequestId, ServerId, Time, probe};

use self::mirroring::Mirroring;
use crate::in_flight::{Purpose, SentRequest, UnconfirmedRead};
use crate::operation::Failure;
use crate::operation::key_search::{KeySearch, Reason, Stage};
use crate::operation::projections::Projections;
use crate::operation::redirects::Redirects;
use crate::operation::sampling::Sampling;
use crate::operation::search::Search;
use crate::operation::waits::WaitRecord;
use crate::overload::Sample;
use crate::shared::Shared;
use crate::{Answered, Found, Output, Reads, Ticket, Want};

pub(crate) struct Query {
    search: Search,
    keys: Vec<Bytes>,
    found: Vec<Found>,
    want: Want,
    /// None if every key is read as a string, or only for its presence.
    projections: Option<Projections>,
    /// Distinct keys without an answer.
    unanswered: usize,
    /// The positions of those that wait for a refill of their copy.
    awaiting_refills: Vec<u32>,
    hashed_fanout: u32,
    value_bytes: usize,
    /// Its own limit, beside the one on all queries together.
    pub value_bytes_max: usize,
    too_large: bool,
    sampling: Option<Sampling>,
    redirects: Redirects,
    waits: WaitRecord,
    mirroring: Mirroring,
    /// The cells that have been sent the query's summary.
    summarized_to: Vec<CellId>,
    /// Servers that have been slow over this query. A hedge goes elsewhere.
    slow: Vec<(CellId, ServerId)>,
    /// Answers to quorum reads, for which a witness is still to be asked.
    unwitnessed: Vec<(CellId, Vec<u32>, UnconfirmedRead)>,
}

impl Query {
    pub fn new(
        now: Time,
        ticket: Ticket,
        keys: Vec<Bytes>,
        want: Want,
        projections: Option<Vec<Projection>>,
        shared: &mut Shared,
    ) -> Self {
        let mut search = Search::new(now, ticket, keys.len(), |position| &keys[position], shared);
        let hashed_fanout = count_cells(&search.per_key, shared.cluster.map().cells.len());
        let found = vec![Found::Unreachable; keys.len()];
        let projections =
            projections.map(|all| Projections::new(all, &search.per_key, want == Want::Values));
        search.consult_hints(shared);
        search.attach_proofs(&keys, shared);
        let (summarized_to, slow, unwitnessed) = Default::default();
        let mut query = Self {
            search,
            keys,
            found,
            want,
            projections,
            unanswered: 0,
            awaiting_refills: Vec::new(),
            hashed_fanout,
            value_bytes: 0,
            value_bytes_max: usize::MAX,
            too_large: false,
            sampling: None,
            mirroring: Mirroring::default(),
            redirects: Redirects::default(),
            waits: WaitRecord::default(),
            summarized_to,
            slow,
            unwitnessed,
        };
        query.read_copies(now, shared);
        query.unanswered = query.search.per_key.iter().filter(|it| it.is_under_way()).count();
        query.choose_mirrored(now, shared);
        if shared.common.hints_are_lacking.load(Relaxed) {
            query.sampling = Sampling::begin(&mut query.search.per_key);
            shared.counters.queries_sampled += u64::from(query.sampling.is_some());
        }
        query
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    /// Counts its deadline from when it was asked for, before it waited for its turn.
    pub fn backdate(&mut self, arrived_at: Time, shared: &Shared) {
        self.search.deadline = Search::deadline_after(arrived_at, shared);
    }

    /// None if it failed, or needed no server: it then says nothing of the load.
    pub fn sample(&self) -> Option<Sample> {
        let round_trips = NonZeroU32::new(self.waits.rounds()).filter(|_| self.unanswered == 0)?;
        Some(Sample { round_trips, mean_value_bytes: self.value_bytes / self.keys.len() })
    }

    pub fn awaits_a_reply(&self) -> bool {
        self.search.per_key.iter().any(|key_search| matches!(key_search.stage, Stage::Sent(_)))
    }

    pub fn has_ended(&self, now: Time) -> bool {
        self.unanswered == 0 || self.too_large || self.search.deadline <= now
    }

    pub fn handle_reply(
        &mut self,
        now: Time,
        sent: SentRequest,
        reply: Reply,
        shared: &mut Shared,
    ) {
        self.waits.note_ended(now, &sent);
        let (answers, grant) = match (reply.body, &sent.purpose) {
            (ReplyBody::Read { answers, grant }, _) => (answers, grant),
            (ReplyBody::Mirror(body), Purpose::Mirror)
                if body.answers.len() == sent.positions.len() =>
            {
                return self.take_mirrored(now, &sent, (body, reply.load), shared);
            }
            _ => return self.handle_failure(now, reply.id, &sent, Failure::Lost),
        };
        match sent.purpose {
            Purpose::Witness(unconfirmed)
                if unconfirmed.stamp.is_some() && unconfirmed.stamp == reply.quorum_stamp =>
            {
                self.take_answers(now, sent.cell, &sent.positions, unconfirmed.answers, shared);
            }
            Purpose::Read { .. } if answers.len() == sent.positions.len() => {
                if shared.options.reads == Reads::Quorum {
                    let unconfirmed =
                        UnconfirmedRead { leader: sent.server, stamp: reply.quorum_stamp, answers };
                    self.unwitnessed.push((sent.cell, sent.positions, unconfirmed));
                } else {
                    self.take_offers(now, &sent, &answers, grant, shared);
                    self.take_answers(now, sent.cell, &sent.positions, answers, shared);
                }
            }
            _ => {
                probe::hit("router: an answer didn't count");
                shared.cluster.server(sent.server).fail(now);
                self.handle_failure(now, reply.id, &sent, Failure::Lost);
            }
        }
    }

    /// Takes the advice and the copies that came with some answers.
    fn take_offers(
        &self,
        now: Time,
        sent: &SentRequest,
        answers: &[Answer],
        grant: Option<CopyStamp>,
        shared: &mut Shared,
    ) {
        let mut copies = None;
        for (&position, answer) in sent.positions.iter().zip(answers) {
            let Answer::Value { value, copy: offer } = answer else { continue };
            let position = position as usize;
            let KeySearch { hash, stage, .. } = self.search.per_key[position];
            let is_wanted = || {
                self.want == Want::Values
                    && stage != Stage::Done
                    && projections_of(&self.projections, position).is_empty()
            };
            if *offer == CopyOffer::None || !is_wanted() {
                continue;
            }
            let copies = copies.get_or_insert_with(|| shared.common.copies());
            if *offer == CopyOffer::Advised {
                copies.advised(now, sent.cell, hash);
                if shared.may_use_mirrors() {
                    shared.mirrors.advised(hash);
                    shared.mirrors.answered(hash, mirroring::digest_of(value));
                }
            } else if *offer == CopyOffer::Granted
                && grant.is_some_and(|stamp| copies.accepts(now, sent.cell, stamp))
            {
                copies.keep(sent.cell, hash, &self.keys[position], value);
            }
        }
    }

    fn take_answers(
        &mut self,
        now: Time,
        cell: CellId,
        positions: &[u32],
        answers: Vec<Answer>,
        shared: &mut Shared,
    ) {
        for (&position, answer) in positions.iter().zip(answers) {
            let position = position as usize;
            let key_search = &mut self.search.per_key[position];
            if key_search.stage == Stage::Done {
                continue;
            }
            // The reply to a hedged duplicate, or a fallback, may have sent the key elsewhere
            // already.
            let still_here = key_search.is_under_way() && key_search.cell == cell;
            let asked = projections_of(&self.projections, position).len();
            self.found[position] = match (answer, self.want) {
                (Answer::Projected(values), _) if asked > 0 && values.len() == asked => {
                    let value_bytes: usize = values.iter().map(Value::size_bytes).sum();
                    self.value_bytes += value_bytes;
                    shared.value_bytes += value_bytes;
                    self.projections.as_mut().expect("some were asked").keep(position, values);
                    Found::Present(cell)
                }
                (Answer::NotAString, Want::Values) if asked == 0 => Found::NotAString,
                (Answer::Value { value, .. }, Want::Values) if asked == 0 => {
                    self.value_bytes += value.len();
                    shared.value_bytes += value.len();
                    Found::Value(value)
                }
                (Answer::Value { .. } | Answer::Present, Want::Presence) if asked == 0 => {
                    Found::Present(cell)
                }
                (Answer::Absent, _) => Found::Absent(cell),
                (other, _) => {
                    match other {
                        _ if !still_here => {}
                        Answer::Redirect(redirect) => {
                            key_search.follow(now, redirect, shared);
                            self.redirects.hold(now, key_search);
                        }
                        Answer::Again => key_search.stage = Stage::NOW,
                        Answer::AskLeader => key_search.ask_leader(now),
                        _ => key_search.retry(now),
                    }
                    continue;
                }
            };
            if let Some(proof) = key_search.proof.filter(|_| key_search.reason == Reason::Redirect)
            {
                shared.common.proofs.write().keep(
                    now,
                    key_search.hash,
                    &self.keys[position],
                    proof,
                );
            }
            key_search.note_answer(cell, shared);
            key_search.stage = Stage::Done;
            self.unanswered -= 1;
        }
        self.check_size(shared);
    }

    fn check_size(&mut self, shared: &Shared) {
        // A query with a limit of its own can be asked again in parts, so it gives way to the
        // others.
        let all_bytes_max =
            shared.options.value_bytes_max >> u8::from(self.value_bytes_max < usize::MAX);
        self.too_large = self.unanswered > 0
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
        if matches!(sent.purpose, Purpose::Mirror) {
            self.leave_mirror(&sent.positions);
        }
        let had_summary = matches!(sent.purpose, Purpose::Read { carries_summary: true });
        if had_summary && matches!(failure, Failure::Unsent | Failure::Refused) {
            self.summarized_to.retain(|&cell| cell != sent.cell);
        }
        if failure == Failure::Late {
            self.waits.note_late(now, sent);
            if !matches!(sent.purpose, Purpose::Mirror) {
                self.slow.push((sent.cell, sent.server));
            }
            self.search.for_awaiting(id, sent, |key_search| key_search.stage = Stage::NOW);
        } else {
            self.waits.note_ended(now, sent);
            self.search.for_awaiting(id, sent, |key_search| key_search.retry(now));
        }
    }

    pub fn end(mut self, now: Time, shared: &mut Shared) -> Output {
        if self.unanswered > 0 && planted::is_on(Bug::OmitKey) {
            let omitted = self.found.iter_mut().filter(|found| **found == Found::Unreachable);
            omitted.for_each(|found| *found = Found::Absent(CellId(0)));
        }
        for (position, key_search) in self.search.per_key.iter().enumerate() {
            if let Stage::DuplicateOf(earlier) = key_search.stage {
                self.found[position] = self.found[earlier as usize].clone();
            }
        }
        if let Some(projections) = self.projections {
            let bytes_max = self.value_bytes_max.min(shared.options.value_bytes_max);
            self.too_large |= projections.copied_bytes() > bytes_max;
            if !self.too_large {
                projections.distribute(&mut self.found);
            }
        }
        let servers = self.search.take_servers();
        let (fanout, hashed_fanout) = (servers.len() as u32, self.hashed_fanout);
        shared.value_bytes -= self.value_bytes;
        let work = ReadWork { visits: fanout, items: self.keys.len(), bytes: self.value_bytes };
        self.mirroring.record(work, shared);
        let counters = &mut shared.counters;
        counters.queries += 1;
        counters.queries_failed += u64::from(self.unanswered > 0);
        counters.keys_read += self.keys.len() as u64;
        counters.fanout += u64::from(fanout);
        counters.hashed_fanout += u64::from(hashed_fanout);
        let answered = Answered {
            keys: self.keys,
            found: self.found,
            fanout,
            servers,
            hashed_fanout,
            too_large: self.too_large,
            waits: self.waits.end(now, &shared.cluster),
        };
        Output::Answered(self.search.ticket, answered)
    }
}

#[inline]
fn projections_of(projections: &Option<Projections>, position: usize) -> &[Projection] {
    projections.as_ref().map_or(&[], |all| all.of(position))
}

/// How many of the `cells` the key searches are directed to.
fn count_cells(per_key: &[KeySearch], cells: usize) -> u32 {
    let mut bits = vec![0_u64; cells.div_ceil(64)];
    for key_search in per_key {
        if let Some(word) = bits.get_mut(usize::from(key_search.cell.0 / 64)) {
            *word |= 1 << (key_search.cell.0 % 64);
        }
    }
    bits.iter().map(|word| word.count_ones()).sum()
}
