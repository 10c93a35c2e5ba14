//! One query, from its keys to its answer.
//!
//! A key starts out unreachable, and only a cell's answer or a live copy changes that, so none can
//! be dropped silently. The answers that it ends with go together (`lifetimes`, `rounds`), for which it
//! may ask again (`repeating`, `attempts`). A cell is sent the query's summary at most once for each key.
//!
//! Holders of bundles may answer first (`bundled`). The rest is
//! asked of cells, in `sending` and `receiving`.

mod attempts;
mod bundled;
mod cost;
mod hot;
mod lifetimes;
mod planning;
mod ranking;
mod receiving;
mod repeating;
mod rounds;
mod sending;

use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_wire::ask::Ask;
use huddle_wire::keys::Keys;
use huddle_wire::{CellId, KeyHash, ServerId};

use self::attempts::Attempts;
use self::cost::Cost;
use self::planning::Plan;
use self::repeating::Repeating;
use self::rounds::Rounds;
use crate::fresh::contacts::Mark;
use crate::health::in_flight::SentRequest;
use crate::health::outages::Service;
use crate::operation::asks::Asks;
use crate::operation::key_search::{KeySearch, Stage};
use crate::operation::redirects::Redirects;
use crate::operation::sampling::Sampling;
use crate::operation::search::{Search, Trail};
use crate::operation::waits::WaitRecord;
use crate::overload::{Ranking, Sample};
use crate::shared::Shared;
use crate::{Answered, Found, Output, QueryRequest, Ticket, Want};

/// A query that has waited this long for silent cells is the first to end when memory runs out.
/// Guessed: several hedges.
const STRANDED_AFTER: Duration = Duration::from_millis(100);

pub(crate) struct Query {
    pub(super) search: Search,
    keys: Keys,
    found: Vec<Found>,
    /// What the framed ones of those lie in.
    blocks: Vec<Bytes>,
    keeps_framing: bool,
    want: Want,
    is_medley: bool,
    /// None if every key is read as a string, or only for its presence.
    asks: Option<Asks>,
    /// Distinct keys without an answer.
    unanswered: usize,
    /// Those of them that are no longer searched for.
    given_up: usize,
    has_given_way: bool,
    /// The start of its latest round, or a later moment. None until a witness needs it.
    mark: Option<Mark>,
    rounds: Rounds,
    repeating: Repeating,
    attempts: Attempts,
    pub ranking: Ranking,
    hashed_fanout: u32,
    /// The memory of its values.
    value_bytes: usize,
    /// Each key's part of that.
    kept_bytes: Vec<u32>,
    /// Its own limit, beside the one on all queries together.
    value_bytes_max: usize,
    too_large: bool,
    sampling: Option<Sampling>,
    redirects: Redirects,
    waits: WaitRecord,
    pub cost: Cost,
    /// What its fastest request took, and the wait that the server reported.
    fastest: Option<(Duration, Duration)>,
    plan: Plan,
    /// The cells that have been sent the query's summary.
    summarized_to: Vec<CellId>,
    /// Servers that have been slow over this query. A hedge goes elsewhere.
    slow: Vec<(CellId, ServerId)>,
}

impl Query {
    pub fn new(now: Time, ticket: Ticket, request: QueryRequest, shared: &mut Shared) -> Self {
        let QueryRequest {
            keys,
            asks,
            want,
            is_medley,
            keeps_framing,
            lists_items,
            value_bytes_max,
            ..
        } = request;
        let mut search = Search::new(now, ticket, keys.len(), |position| &keys[position], shared);
        search.sent_items = lists_items.then(Vec::new);
        let hashed_fanout = count_cells(&search.per_key, shared.cluster.map().cells.len());
        let found = vec![Found::Unreachable; keys.len()];
        if is_medley {
            Asks::keep_apart(&asks, &mut search.per_key);
        }
        let asks =
            (!asks.is_empty()).then(|| Asks::new(asks, &search.per_key, want == Want::Values));
        search.consult_hints(shared);
        search.attach_proofs(&keys, shared);
        let rounds = Rounds::new(keys.len(), shared.common.progress.heard());
        let (summarized_to, slow) = Default::default();
        let mut query = Self {
            search,
            kept_bytes: vec![0; keys.len()],
            keys,
            found,
            blocks: Vec::new(),
            keeps_framing,
            want,
            is_medley,
            asks,
            unanswered: 0,
            given_up: 0,
            has_given_way: false,
            mark: None,
            rounds,
            repeating: Repeating::new(now, shared.lanes.clock()),
            attempts: Attempts::default(),
            ranking: Ranking::default(),
            hashed_fanout,
            value_bytes: 0,
            value_bytes_max,
            too_large: false,
            sampling: None,
            plan: Plan::default(),
            redirects: Redirects::default(),
            waits: WaitRecord::default(),
            cost: Cost::default(),
            fastest: None,
            summarized_to,
            slow,
        };
        query.cost.await_any_cells(shared.guard.cells_needed(now));
        let is_open = |it: &&KeySearch| it.is_under_way();
        query.unanswered = query.search.per_key.iter().filter(is_open).count();
        query.consult_signs(shared);
        query
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn round_mark(&mut self, shared: &Shared) -> Mark {
        *self.mark.get_or_insert_with(|| shared.guard.mark_of(self.search.ticket))
    }

    pub fn hash_at(&self, position: u32) -> KeyHash {
        self.search.per_key[position as usize].hash
    }

    /// An answer is to be asked for again, at the same server.
    pub fn insist_on_checks(&mut self, sent: &SentRequest) {
        self.search.needs_checks = true;
        self.repeating.note_answerer(sent.cell, sent.server);
    }

    /// Counts its deadline from when it was asked for, before it waited for its turn.
    pub fn backdate(&mut self, arrived_at: Time, shared: &Shared) {
        self.search.deadline = Search::deadline_after(arrived_at, shared);
    }

    /// None if it failed, or needed no server: it then says nothing of the load.
    pub fn sample(&self) -> Option<Sample> {
        let shows_load = self.unanswered == 0;
        let (latency, waited) = self.fastest.filter(|_| shows_load)?;
        Some(Sample { latency, waited, mean_value_bytes: self.value_bytes / self.keys.len() })
    }

    pub fn awaits_a_reply(&self) -> bool {
        self.search
            .per_key
            .iter()
            .any(|key_search| matches!(key_search.stage, Stage::Sent(_) | Stage::AtHolder))
    }

    /// Whether it has a low limit of its own, and so can be asked again in parts.
    fn can_be_cut(&self) -> bool {
        self.value_bytes_max < huddle_wire::commit::COMMIT_BYTES_MAX
    }

    pub fn is_too_large(&self) -> bool {
        self.too_large
    }

    /// Whether it would fail for good, since all queries' values are too many.
    pub fn is_crowded_out(&self) -> bool {
        self.too_large && !self.can_be_cut()
    }

    /// Ends it now if it holds values, and waits only for cells that have answered nothing for a while.
    /// Says whether it did.
    pub fn give_way_if_stranded(&mut self, now: Time, shared: &mut Shared) -> bool {
        let began_at = self.search.began_at;
        let mut waiting = self.search.per_key.iter().filter(|it| it.is_under_way());
        let is_stranded = self.value_bytes > 0
            && !self.has_ended(now)
            && now - began_at >= STRANDED_AFTER
            && waiting
                .all(|it| shared.outages.silence(now, it.cell, Service::Reads) >= STRANDED_AFTER);
        if is_stranded {
            shared.value_bytes -= std::mem::take(&mut self.value_bytes);
            (self.search.deadline, self.has_given_way) = (now, true);
            // A cell that has lately sent anything is only slow, so its keys aren't called unreachable.
            let mut waiting = self.search.per_key.iter().filter(|it| it.is_under_way());
            self.too_large |= waiting.any(|it| {
                let seats = shared.cluster.seats(it.cell).into_iter().flatten();
                let sent_at = seats.map(|server| shared.cluster.server(server).progressed_at).max();
                shared.outages.may_be_slow(now, began_at, it.cell, sent_at.unwrap_or_default())
            });
        }
        is_stranded
    }

    pub fn has_ended(&self, now: Time) -> bool {
        self.unanswered == self.given_up && !self.rounds.is_in_doubt()
            || self.too_large
            || self.search.deadline <= now
    }

    pub fn withhold(&mut self) {
        self.found.fill(Found::Unreachable);
        (self.unanswered, self.asks) = (self.keys.len(), None);
    }

    /// Those that count toward its fan-out so far, and how many requests it has sent.
    pub fn take_servers(&mut self) -> (Vec<ServerId>, u32) {
        let requests = self.cost.requests(self.search.requests());
        (self.search.take_servers(), requests)
    }

    /// What else counts toward its fan-out, for the query that begins in its place.
    pub fn take_trail(&mut self) -> Trail {
        self.search.take_trail()
    }

    pub fn inherit(&mut self, trail: Trail) {
        self.search.inherit(trail);
    }

    /// Undoes a query that has sent nothing, so that it can begin later.
    pub fn put_off(self, shared: &mut Shared) -> QueryRequest {
        shared.value_bytes -= self.value_bytes;
        shared.guard.end(self.search.ticket);
        self.into_request()
    }

    /// What it was begun with, but for its deadline.
    pub fn into_request(self) -> QueryRequest {
        QueryRequest {
            asks: self.asks.map(Asks::into_asks).unwrap_or_default(),
            is_medley: self.is_medley,
            keeps_framing: self.keeps_framing,
            lists_items: self.search.sent_items.is_some(),
            value_bytes_max: self.value_bytes_max,
            ..QueryRequest::new(self.keys, self.want)
        }
    }

    pub fn end(mut self, now: Time, shared: &mut Shared) -> Output {
        self.search.note_misses(now, Service::Reads, shared);
        self.doubt_signs_of_owners(shared);
        self.unlock(now, shared);
        self.drop_doubtful_answers();
        // Its cell may only have been slow.
        self.too_large |= self.has_given_way && self.can_be_cut();
        if self.unanswered > 0 && planted::is_on(Bug::OmitKey) {
            let omitted = self.found.iter_mut().filter(|found| **found == Found::Unreachable);
            omitted.for_each(|found| *found = Found::Absent(CellId(0)));
        }
        for (position, key_search) in self.search.per_key.iter().enumerate() {
            if let Stage::DuplicateOf(earlier) = key_search.stage {
                self.found[position] = self.found[earlier as usize].clone();
            }
        }
        if !self.keeps_framing {
            self.unframe(|_| {});
        }
        if let Some(asks) = self.asks.take().filter(|_| !self.too_large) {
            asks.distribute(&mut self.found, self.rounds.time().unwrap_or_default());
        }
        let (mut servers, requests) = self.take_servers();
        let servers_waited_for = self.cost.servers_waited_for(&servers, &shared.cluster);
        self.search.add_looked_at(&mut servers);
        let (fanout, hashed_fanout) = (servers.len() as u32, self.hashed_fanout);
        shared.value_bytes -= self.value_bytes;
        let (waits, counters) = (self.waits.end(now, &shared.cluster), &mut shared.counters);
        counters.round_trips += u64::from(waits.rounds);
        counters.queries += 1;
        counters.queries_failed += u64::from(self.unanswered > 0);
        counters.keys_read += self.keys.len() as u64;
        counters.fanout += u64::from(fanout);
        counters.requests += u64::from(requests);
        counters.servers_waited_for += u64::from(servers_waited_for);
        counters.hashed_fanout += u64::from(hashed_fanout);
        let answered = Answered {
            keys: self.keys,
            found: self.found,
            blocks: self.blocks,
            fanout,
            sent_items: self.search.take_items(&servers),
            servers,
            requests,
            servers_waited_for,
            hashed_fanout,
            too_large: self.too_large,
            value_bytes: self.value_bytes,
            dating: self.rounds.into_dating(),
            waits,
        };
        Output::Answered(self.search.ticket, answered)
    }
}

#[inline]
fn asks_of(asks: &Option<Asks>, position: usize) -> &[Ask] {
    asks.as_ref().map_or(&[], |all| all.of(position))
}

/// Whether what is asked of the key may need its leader's time of day.
#[inline]
fn needs_leader(asks: &Option<Asks>, position: usize) -> bool {
    asks_of(asks, position).iter().any(Ask::needs_leader)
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
