//! The requests of a query: which replica each goes to, and whether it carries
//! the query's summary. `receiving` takes the replies.

use huddle_base::{Time, probe};
use huddle_wire::ask::Ask;
use huddle_wire::data::{Read, ReadMode, RequestBody};
use huddle_wire::limits::REQUEST_KEYS_MAX;
use huddle_wire::policy::{Bundling, Summary};
use huddle_wire::{CellId, Placement};

use crate::health::in_flight::Purpose;
use crate::health::outages::Service;
use crate::health::server::Need;
use crate::operation::key_search::{KeySearch, Reason, Stage};
use crate::operation::search::SubRequest;
use crate::shared::Shared;
use crate::{Reads, Want};

use super::{Query, asks_of};

/// A query that asks this many cells at once is *wide*. It waits for the slowest of them, and leaders
/// are slow most often, since their work comes in bursts. So its requests go to followers, and leaders
/// take their share of the load from narrow queries. Measured: `journal/loud-copies.md`.
/// But a busy process gains more by keeping to one replica of each cell.
const WIDE_CELLS_MIN: usize = 4;

impl Query {
    /// Sends whatever can be sent.
    pub fn advance(&mut self, now: Time, shared: &mut Shared) {
        self.unshare(now);
        self.review_answers(now, shared);
        self.follow_signs(now, shared);
        self.search.fall_back(now, KeySearch::is_under_way, shared);
        if let Some(sampling) = &mut self.sampling {
            sampling.advance(now, &mut self.search.per_key, &shared.cluster);
        }
        self.redirects.advance(now, &mut self.search.per_key);
        self.given_up += self.search.give_up(now, Service::Reads, shared).len();
        if !self.is_step_admitted(now, shared) {
            return;
        }
        let mut summary = None;
        let mut ready = self.search.ready(now, shared);
        self.sampling.iter_mut().for_each(|it| it.add_guesses(&self.search.per_key, &mut ready));
        let by_cell = ready.chunk_by(|left, right| left.0 == right.0);
        let is_wide = by_cell.clone().count() >= WIDE_CELLS_MIN;
        for keys in by_cell {
            for keys in keys.chunks(REQUEST_KEYS_MAX) {
                self.ask(now, keys, is_wide, &mut summary, shared);
            }
        }
    }

    /// Asks one cell for `keys`, if a server is fit. `summary` is made by the first that needs it.
    fn ask(
        &mut self,
        now: Time,
        keys: &[(CellId, u32)],
        is_wide: bool,
        summary: &mut Option<Option<Summary>>,
        shared: &mut Shared,
    ) {
        let cell = keys[0].0;
        let slow = self.slow.iter().rfind(|slow| slow.0 == cell).map(|slow| slow.1);
        let positions: Vec<u32> = keys.iter().map(|&(_, position)| position).collect();
        let needs_leader = self.attempts.lock().is_some() || self.has_key_for_leader(&positions);
        let summary = if self.should_send_summary(cell, &positions, slow.is_some(), shared) {
            summary.get_or_insert_with(|| self.summarize(shared)).clone()
        } else {
            None
        };
        let need = match shared.options.reads {
            Reads::AnyReplica
                if !needs_leader && self.would_wake_leader(now, keys, summary.as_ref(), shared) =>
            {
                Need::LeaderFirst
            }
            Reads::AnyReplica if !needs_leader && is_wide && shared.guard.is_busy() => {
                Need::Favourite
            }
            Reads::AnyReplica if !needs_leader && is_wide => Need::Follower,
            Reads::AnyReplica if !needs_leader => Need::Any,
            Reads::AnyReplica | Reads::Leader => Need::Leader,
        };
        let may_choose = need != Need::Leader && slow.is_none();
        let answerer = may_choose.then(|| self.take_answerer(cell, shared)).flatten();
        let rank = self.search.rank;
        let pick = || {
            let best = shared.cluster.pick_for(now, cell, need, slow, rank)?;
            let hashes = positions.iter().map(|&at| self.search.per_key[at as usize].hash);
            let usual = (may_choose && need != Need::LeaderFirst)
                .then(|| shared.cluster.usual_replica(now, (cell, best), hashes, rank));
            Some(usual.flatten().unwrap_or(best))
        };
        let Some(server) = answerer.or_else(pick) else { return };
        if !self.is_admitted_by(now, server, shared) {
            return;
        }
        if shared.cluster.server(server).is_at_concurrency_limit() {
            return probe::hit("router: a read waits for a busy leader");
        }
        shared.counters.hedges += u64::from(slow.is_some());
        self.slow.retain(|slow| slow.0 != cell);

        self.summarized_to.extend(summary.is_some().then_some(cell));
        let repeat = self.repeat(cell, &positions);
        let read = Read { summary, repeat, ..self.read_of(&positions) };
        let mut part = SubRequest { cell, server, positions };
        if may_choose && answerer.is_none() {
            self.probe_if_slow(now, &mut part, &read, shared);
        }
        self.send_read(now, part, read, shared);
    }

    /// Whether a follower would turn to a leader that has time for the read itself: to ask about a write, or to
    /// have copies bought. Unless bundles answer most keys, the second would leave followers with none.
    fn would_wake_leader(
        &self,
        now: Time,
        keys: &[(CellId, u32)],
        summary: Option<&Summary>,
        Shared { cluster, counters, .. }: &Shared,
    ) -> bool {
        let cell = keys[0].0;
        if keys.iter().any(|&(_, at)| self.search.per_key[at as usize].is_being_written) {
            return !cluster.is_pressed(now, cell);
        }
        let wants_copies = |it: &Summary| {
            matches!(it.bundling, Bundling::Toward(to) if to.anchor.cell() != cell)
                && !it.is_skipped
        };
        summary.is_some_and(wants_copies)
            && 2 * counters.bundle_hits > counters.keys_read
            && cluster.has_idle_leader(now, cell)
    }

    /// A read of these keys, with no summary and no [`Repeat`](huddle_wire::snapshot::Repeat).
    pub(super) fn read_of(&self, positions: &[u32]) -> Read {
        let asks = self.asks.iter().flat_map(|all| positions.iter().map(|&at| all.of(at as usize)));
        let proof = |(at, &position): (u32, &u32)| {
            Some((at, self.search.per_key[position as usize].proof?))
        };
        // One byte more than it has room for shows that it is too large.
        let room_bytes = self.value_bytes_max.saturating_sub(self.value_bytes).saturating_add(1);
        Read {
            mode: ReadMode::Checked,
            wants_values: self.want == Want::Values,
            keys: self.keys.select(positions),
            proofs: (0..).zip(positions).filter_map(proof).collect(),
            asks: asks.collect(),
            as_of: self.rounds.as_of(positions, |at| self.search.per_key[at].cell),
            reply_bytes_max: room_bytes.try_into().unwrap_or(u32::MAX),
            ..Read::sign_of_life()
        }
    }

    /// If the server that was picked gets only probes, sends it one, and readdresses `part` to
    /// another replica.
    fn probe_if_slow(
        &mut self,
        now: Time,
        part: &mut SubRequest,
        read: &Read,
        shared: &mut Shared,
    ) {
        let Some(other) = shared.cluster.begin_probe(now, part.cell, part.server) else { return };
        probe::hit("router: a slow server was sent a probe");
        shared.counters.hedges += 1;
        let to_slow = SubRequest { positions: part.positions.clone(), ..*part };
        self.send_read(now, to_slow, Read { summary: None, ..read.clone() }, shared);
        part.server = other;
    }

    /// Whether a follower has sent one of the keys to the leader or would.
    fn has_key_for_leader(&self, positions: &[u32]) -> bool {
        let mut searches = positions.iter().map(|&at| &self.search.per_key[at as usize]);
        let mut asked = positions.iter().flat_map(|&at| asks_of(&self.asks, at as usize));
        searches.any(|it| it.needs_leader) || self.asks.is_some() && asked.any(Ask::needs_leader)
    }

    fn send_read(&mut self, now: Time, part: SubRequest, read: Read, shared: &mut Shared) {
        let purpose = Purpose::Read { carries_summary: read.summary.is_some(), borrows: false };
        self.search.send(now, part, purpose, RequestBody::Read(read), shared);
    }

    /// While keys are unlocated, a summary would describe hashing rather than where the items are.
    fn should_send_summary(
        &self,
        cell: CellId,
        positions: &[u32],
        is_hedge: bool,
        shared: &Shared,
    ) -> bool {
        let per_key = &self.search.per_key;
        let located = || per_key.iter().all(|key_search| key_search.stage != Stage::Unlocated);
        // In an old cluster most owners have been asked as homes, for other keys. These would never pay rent.
        let are_redirected =
            || positions.iter().all(|&at| per_key[at as usize].is_newly_redirected());
        // Rent for a copy that is only being replaced would buy it again.
        self.want == Want::Values
            && !self.is_medley
            && !positions.iter().all(|&at| per_key[at as usize].is_being_written)
            && shared.cluster.map().settings.placement == Placement::Adaptive
            && self.rounds.latest() == 0
            && (!self.summarized_to.contains(&cell)
                || self.plan.lacks_hints && !is_hedge && are_redirected())
            && (self.sampling.is_none() || located() && self.guess_is_safe(positions))
    }

    /// Whether a summary may go with the request for `positions`. While a guess is outstanding, the
    /// summary counts every guessed key at the guessed cell, which would mislead any other cell.
    fn guess_is_safe(&self, positions: &[u32]) -> bool {
        let guessed = |key_search: &KeySearch| {
            key_search.reason == Reason::Guess && key_search.is_under_way()
        };
        !self.search.per_key.iter().any(guessed)
            || positions.iter().any(|&position| guessed(&self.search.per_key[position as usize]))
    }

    fn summarize(&self, shared: &mut Shared) -> Option<Summary> {
        let asked = |key_search: &&KeySearch| {
            key_search.reason != Reason::Copy
                && !matches!(key_search.stage, Stage::DuplicateOf(_) | Stage::AtHolder)
        };
        let items = || {
            let mut items = Vec::with_capacity(self.keys.len());
            items.extend(self.search.per_key.iter().filter(asked).map(|it| (it.hash, it.cell)));
            items
        };
        self.plan.summarize(items, shared)
    }
}
