//! One query, from its keys to its answer.
//!
//! A key starts out unreachable, and only a cell's answer or a live copy changes that, so none can
//! be dropped silently. Any answer to any of the query's requests counts, however late, because
//! each was sent after the query began. Each cell is told of the query at most once.

use bytes::Bytes;
use huddle_wire::data::{
    Answer, CopyOffer, CopyStamp, Lookup, Read, ReadMode, Reply, ReplyBody, RequestBody,
};
use huddle_wire::item::{Projection, Value};
use huddle_wire::limits::REQUEST_KEYS_MAX;
use huddle_wire::planted::{self, Bug};
use huddle_wire::policy::Summary;
use huddle_wire::{CellId, Placement, RequestId, ServerId, Time, probe};

use super::Failure;
use super::pilots::Pilots;
use super::projections::Projections;
use super::redirects::Redirects;
use super::search::{Search, Share};
use super::trail::{Basis, Stage, Trail};
use crate::flights::{Claim, Flight, Purpose};
use crate::server::Need;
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
    hashed_fanout: u32,
    value_bytes: usize,
    /// Its own limit, beside the one on all queries together.
    pub value_bytes_max: usize,
    too_large: bool,
    pilots: Option<Pilots>,
    redirects: Redirects,
    /// The cells that have been sent the query's summary.
    told: Vec<CellId>,
    /// Servers that have been slow over this query. A hedge goes elsewhere.
    slow: Vec<(CellId, ServerId)>,
    /// Answers to quorum reads, for which a witness is still to be asked.
    unwitnessed: Vec<(CellId, Vec<u32>, Claim)>,
}

impl Query {
    pub fn new(
        now: Time,
        ticket: Ticket,
        keys: Vec<Bytes>,
        want: Want,
        projections: Option<Vec<Projection>>,
        hints_are_lacking: bool,
        shared: &mut Shared,
    ) -> Self {
        let mut search = Search::new(now, ticket, keys.len(), |position| &keys[position], shared);
        let hashed_fanout = count_cells(&search.trails, shared.cluster.map().cells.len());
        let mut found = vec![Found::Unreachable; keys.len()];
        let projections =
            projections.map(|all| Projections::new(all, &search.trails, want == Want::Values));
        if want == Want::Values && shared.copies.len() > 0 {
            for (position, (trail, key)) in search.trails.iter_mut().zip(&keys).enumerate() {
                if trail.stage == Stage::NOW
                    && projections_of(&projections, position).is_empty()
                    && let Some(value) = shared.copies.get(now, trail.hash, key)
                {
                    shared.counters.copy_hits += 1;
                    (trail.stage, trail.basis) = (Stage::Done, Basis::Copy);
                    found[position] = Found::Value(value);
                }
            }
        }
        search.consult_hints(shared);
        search.attach_proofs(now, &keys, shared);
        let unanswered = search.trails.iter().filter(|trail| trail.is_under_way()).count();
        let pilots = if hints_are_lacking { Pilots::begin(&mut search.trails) } else { None };
        shared.counters.pilots += u64::from(pilots.is_some());
        let (told, slow, unwitnessed) = Default::default();
        Self {
            search,
            keys,
            found,
            want,
            projections,
            unanswered,
            hashed_fanout,
            value_bytes: 0,
            value_bytes_max: usize::MAX,
            too_large: false,
            pilots,
            redirects: Redirects::default(),
            told,
            slow,
            unwitnessed,
        }
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn has_ended(&self, now: Time) -> bool {
        self.unanswered == 0 || self.too_large || self.search.deadline <= now
    }

    /// Sends whatever can be sent.
    pub fn advance(&mut self, now: Time, shared: &mut Shared) {
        self.search.detour(now, Trail::is_under_way, shared);
        if let Some(pilots) = &mut self.pilots {
            pilots.advance(now, &mut self.search.trails, &shared.cluster);
        }
        self.redirects.advance(now, &mut self.search.trails);
        self.ask_witnesses(now, shared);
        let mut summary = None;
        let ready = self.search.ready(now, shared);
        for keys in ready.chunk_by(|left, right| left.0 == right.0) {
            for keys in keys.chunks(REQUEST_KEYS_MAX) {
                self.ask(now, keys, &mut summary, shared);
            }
        }
    }

    /// Asks one cell for `keys`, if a server is fit. `summary` is made by the first that needs it.
    fn ask(
        &mut self,
        now: Time,
        keys: &[(CellId, u32)],
        summary: &mut Option<Option<Summary>>,
        shared: &mut Shared,
    ) {
        let cell = keys[0].0;
        let slow = self.slow.iter().rfind(|slow| slow.0 == cell).map(|slow| slow.1);
        let may_copy = self.want == Want::Values
            && shared.options.copies > 0
            && slow.is_none()
            && (shared.options.reads != Reads::AnyReplica || !shared.cluster.has_slow_leader(cell));
        let positions: Vec<u32> = keys.iter().map(|&(_, position)| position).collect();
        let lookups = self.lookups(&positions, |position, trail| {
            may_copy
                && trail.basis != Basis::Guess
                && projections_of(&self.projections, position).is_empty()
                && shared.copies.wants(now, cell, trail.hash)
        });
        let needs_leader = lookups.iter().any(|lookup| lookup.wants_copy)
            || positions.iter().any(|&position| self.search.trails[position as usize].needs_leader)
            || may_copy && shared.cluster.should_seek_advice(cell, keys.len(), self.keys.len());
        let (need, mode, except) = match shared.options.reads {
            Reads::Quorum => (Need::Leader, ReadMode::Quorum, None),
            Reads::AnyReplica if !needs_leader => (Need::Any, ReadMode::Lease, slow),
            Reads::AnyReplica | Reads::Leader => (Need::Leader, ReadMode::Lease, slow),
        };
        let Some(mut server) = shared.cluster.pick(now, cell, need, except) else { return };
        if shared.cluster.server(server).owes_enough_reads() {
            return probe::hit("router: a read waits for a busy leader");
        }
        shared.counters.hedges += u64::from(except.is_some());
        self.slow.retain(|slow| slow.0 != cell);

        let summary = if self.should_tell(cell, &positions, shared) {
            self.told.push(cell);
            summary.get_or_insert_with(|| self.summarize(shared)).clone()
        } else {
            None
        };
        let wants_values = self.want == Want::Values;
        let projections = self.projections.as_ref().map_or(Vec::new(), |all| {
            positions.iter().map(|&position| all.of(position as usize).to_vec()).collect()
        });
        let read = Read { router: shared.id, mode, wants_values, lookups, projections, summary };
        if need == Need::Any
            && except.is_none()
            && let Some(other) = shared.cluster.begin_trial(now, cell, server)
        {
            probe::hit("router: a slow server was sent a trial read");
            shared.counters.hedges += 1;
            let trial = Read { summary: None, ..read.clone() };
            self.send_read(
                now,
                Share { cell, server, positions: positions.clone() },
                trial,
                shared,
            );
            server = other;
        }
        self.send_read(now, Share { cell, server, positions }, read, shared);
    }

    fn send_read(&mut self, now: Time, share: Share, read: Read, shared: &mut Shared) {
        let purpose = Purpose::Read { carries_summary: read.summary.is_some() };
        self.search.send(now, share, purpose, RequestBody::Read(read), shared);
    }

    fn lookups(
        &self,
        positions: &[u32],
        mut wants_copy: impl FnMut(usize, &Trail) -> bool,
    ) -> Vec<Lookup> {
        let lookup = |&position: &u32| {
            let (key, trail) =
                (&self.keys[position as usize], &self.search.trails[position as usize]);
            Lookup {
                key: key.clone(),
                proof: trail.proof,
                wants_copy: wants_copy(position as usize, trail),
            }
        };
        positions.iter().map(lookup).collect()
    }

    /// While keys are unplaced, a summary would describe hashing rather than where the items are.
    fn should_tell(&self, cell: CellId, positions: &[u32], shared: &Shared) -> bool {
        let trails = &self.search.trails;
        let placed = || trails.iter().all(|trail| trail.stage != Stage::Unplaced);
        self.want == Want::Values
            && shared.cluster.map().settings.placement == Placement::Adaptive
            && !self.told.contains(&cell)
            && (self.pilots.is_none() || placed() && self.guess_is_safe(positions))
    }

    /// A guess at one cell says nothing reliable to the others: it counts every guessed key there.
    fn guess_is_safe(&self, positions: &[u32]) -> bool {
        let guessed = |trail: &Trail| trail.basis == Basis::Guess && trail.is_under_way();
        !self.search.trails.iter().any(guessed)
            || positions.iter().any(|&position| guessed(&self.search.trails[position as usize]))
    }

    fn summarize(&self, shared: &mut Shared) -> Option<Summary> {
        let asked =
            |trail: &&Trail| trail.basis != Basis::Copy && !matches!(trail.stage, Stage::Behind(_));
        let mut items = Vec::with_capacity(self.keys.len());
        items.extend(self.search.trails.iter().filter(asked).map(|trail| (trail.hash, trail.cell)));
        shared.planner.summarize(&items)
    }

    /// A witness is asked after the leader has answered, so that it vouches for that moment.
    fn ask_witnesses(&mut self, now: Time, shared: &mut Shared) {
        for (cell, positions, claim) in std::mem::take(&mut self.unwitnessed) {
            let Some(server) = shared.cluster.pick(now, cell, Need::Any, Some(claim.leader)) else {
                self.unwitnessed.push((cell, positions, claim));
                continue;
            };
            // The witness ignores the keys. They tell a packet capture which query this is for.
            let lookups = self.lookups(&positions, |_, _| false);
            let (router, mode) = (shared.id, ReadMode::Witness);
            let read = Read {
                router,
                mode,
                wants_values: false,
                lookups,
                projections: Vec::new(),
                summary: None,
            };
            let share = Share { cell, server, positions };
            self.search.send(now, share, Purpose::Witness(claim), RequestBody::Read(read), shared);
        }
    }

    pub fn handle_reply(&mut self, now: Time, flight: Flight, reply: Reply, shared: &mut Shared) {
        let ReplyBody::Read { answers, grant } = reply.body else {
            return self.handle_failure(now, reply.id, &flight, Failure::Lost);
        };
        match flight.purpose {
            Purpose::Witness(claim)
                if claim.stamp.is_some() && claim.stamp == reply.quorum_stamp =>
            {
                self.take_answers(now, flight.cell, &flight.positions, claim.answers, None, shared);
            }
            Purpose::Read { .. } if answers.len() == flight.positions.len() => {
                if shared.options.reads == Reads::Quorum {
                    let claim = Claim { leader: flight.server, stamp: reply.quorum_stamp, answers };
                    self.unwitnessed.push((flight.cell, flight.positions, claim));
                } else {
                    self.take_answers(now, flight.cell, &flight.positions, answers, grant, shared);
                }
            }
            _ => {
                probe::hit("router: an answer didn't count");
                shared.cluster.server(flight.server).fail(now);
                self.handle_failure(now, reply.id, &flight, Failure::Lost);
            }
        }
    }

    fn take_answers(
        &mut self,
        now: Time,
        cell: CellId,
        positions: &[u32],
        answers: Vec<Answer>,
        grant: Option<CopyStamp>,
        shared: &mut Shared,
    ) {
        let may_keep = grant.is_some_and(|stamp| shared.copies.accepts(now, cell, stamp));
        for (&position, answer) in positions.iter().zip(answers) {
            let position = position as usize;
            let trail = &mut self.search.trails[position];
            if trail.stage == Stage::Done {
                continue;
            }
            // A hedge's twin, or a detour, may have taken the key on from this cell already.
            let still_here = trail.is_under_way() && trail.cell == cell;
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
                (Answer::Value { value, copy }, Want::Values) if asked == 0 => {
                    if copy == CopyOffer::Advised {
                        shared.copies.advised(now, cell, trail.hash);
                    } else if copy == CopyOffer::Granted && may_keep {
                        shared.copies.keep(cell, trail.hash, &self.keys[position], &value);
                    }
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
                            trail.follow(now, redirect, shared);
                            self.redirects.hold(now, trail);
                        }
                        Answer::Again => trail.stage = Stage::NOW,
                        Answer::AskLeader => trail.ask_leader(now),
                        _ => trail.retry(now),
                    }
                    continue;
                }
            };
            if let Some(proof) = trail.proof.filter(|_| trail.basis == Basis::Redirect) {
                shared.proofs.keep(now, trail.hash, &self.keys[position], proof);
            }
            trail.arrive(cell, shared);
            trail.stage = Stage::Done;
            self.unanswered -= 1;
        }
        // A query with a limit of its own can be asked again in parts, so it gives way to the others.
        let all_bytes_max =
            shared.options.value_bytes_max >> u8::from(self.value_bytes_max < usize::MAX);
        self.too_large = self.unanswered > 0
            && (shared.value_bytes > all_bytes_max || self.value_bytes > self.value_bytes_max);
    }

    pub fn handle_failure(&mut self, now: Time, id: RequestId, flight: &Flight, failure: Failure) {
        if failure == Failure::Unsent {
            self.search.uncount(flight.server);
        }
        let told = matches!(flight.purpose, Purpose::Read { carries_summary: true });
        if told && matches!(failure, Failure::Unsent | Failure::Refused) {
            self.told.retain(|&cell| cell != flight.cell);
        }
        if failure == Failure::Late {
            self.slow.push((flight.cell, flight.server));
            self.search.for_awaiting(id, flight, |trail| trail.stage = Stage::NOW);
        } else {
            self.search.for_awaiting(id, flight, |trail| trail.retry(now));
        }
    }

    pub fn end(mut self, shared: &mut Shared) -> Output {
        if self.unanswered > 0 && planted::is_on(Bug::OmitKey) {
            let omitted = self.found.iter_mut().filter(|found| **found == Found::Unreachable);
            omitted.for_each(|found| *found = Found::Absent(CellId(0)));
        }
        for (position, trail) in self.search.trails.iter().enumerate() {
            if let Stage::Behind(earlier) = trail.stage {
                self.found[position] = self.found[earlier as usize].clone();
            }
        }
        if let Some(projections) = self.projections {
            let bytes_max = self.value_bytes_max.min(shared.options.value_bytes_max);
            self.too_large |= projections.copied_bytes() > bytes_max;
            if !self.too_large {
                projections.share_out(&mut self.found);
            }
        }
        let servers = self.search.take_servers();
        let (fanout, hashed_fanout) = (servers.len() as u32, self.hashed_fanout);
        shared.value_bytes -= self.value_bytes;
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
        };
        Output::Answered(self.search.ticket, answered)
    }
}

#[inline]
fn projections_of(projections: &Option<Projections>, position: usize) -> &[Projection] {
    projections.as_ref().map_or(&[], |all| all.of(position))
}

/// How many of the `cells` the trails are aimed at.
fn count_cells(trails: &[Trail], cells: usize) -> u32 {
    let mut bits = vec![0_u64; cells.div_ceil(64)];
    for trail in trails {
        if let Some(word) = bits.get_mut(usize::from(trail.cell.0 / 64)) {
            *word |= 1 << (trail.cell.0 % 64);
        }
    }
    bits.iter().map(|word| word.count_ones()).sum()
}
