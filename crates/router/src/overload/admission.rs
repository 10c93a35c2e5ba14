//! The queries that wait for room under the limit or in a cell's window, and what the running ones count toward.
//!
//! Queries are admitted in the order in which they came, but one that waits for a cell holds up only those that need
//! that cell. Nothing is sent for one that waits, so refusing it wastes nothing.
//!
//! Queries that need a dead cell must not keep all the others waiting. So a query stops counting:
//!
//! - when it can send nothing, unless that is because servers are overloaded;
//! - when it is late and a later one has been answered promptly, which shows that it isn't held up
//!   by a queue that all share;
//! - when it is the oldest of several late ones, now and then, so that a later one can be tried.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::CellId;

use super::limit::Limit;
use super::shedding::Shedder;
use super::{Held, Ranking, Rule, Shedding, Turn, Turns, Unsent};
use crate::health::cluster::{Cluster, Target};
use crate::{Options, QueryRequest, Ticket};

/// What a query counts as beside its keys, and each key beside its value. Guessed: the bytes that
/// take as long to handle.
const QUERY_BYTES: usize = 4096;
const KEY_BYTES: usize = 256;
/// In a window, a visit *weighs* one, and one more for so many keys. Guessed: they take a server as long.
const KEYS_PER_WEIGHT: usize = 16;
/// The size that values are taken to have until some have come. Guessed.
const FIRST_VALUE_BYTES: usize = 2048;
/// Each query moves the usual size of values by this part of the difference. Guessed.
const VALUE_BYTES_DIVISOR: usize = 8;
/// The limit stays under this part of the memory for values. Derived: a query that can be asked
/// again in parts is cut short at a half.
const MEMORY_DIVISOR: usize = 4;
/// How long after a server's refusal queries are taken to wait for busy servers. Guessed.
const OVERLOAD_REMEMBERED_FOR: Duration = Duration::from_millis(500);

/// A query as it was asked.
pub(crate) struct WaitingQuery {
    pub ticket: Ticket,
    pub arrived_at: Time,
    pub request: QueryRequest,
    pub is_hasty: bool,
    /// None unless it has been held for a cutoff, and has drawn a rank under it.
    pub ranking: Option<Ranking>,
}

/// What a query that servers have answered shows of the load.
pub(crate) struct Sample {
    /// What its slowest request took. A mean would let a router whose queries need many round trips
    /// see less of a queue than others do, and so take their share.
    pub latency: Duration,
    /// The longest wait that its servers reported.
    pub waited: Duration,
    /// Whether servers hold back queries by their own cutoffs.
    pub has_cutoffs: bool,
    pub mean_value_bytes: usize,
}

struct RunningQuery {
    admitted_at: Time,
    bytes: usize,
}

pub(crate) struct Admission {
    waiting: VecDeque<WaitingQuery>,
    /// Queries take turns only while some window is narrowed.
    turns: Turns<WaitingQuery>,
    latest_arrival: Time,
    /// The running queries that count toward the limit, and those that no longer do.
    counted: BTreeMap<Ticket, RunningQuery>,
    uncounted: BTreeMap<Ticket, RunningQuery>,
    /// The latest query that has been answered promptly, and when the last probe was let through.
    latest_prompt: Ticket,
    probed_at: Time,
    servers_overloaded_until: Time,
    counted_bytes: usize,
    usual_value_bytes: usize,
    limit: Limit,
    shedder: Shedder,
    /// Those that are over a cutoff. They are shed apart, so that a slow cell costs no other query its place.
    unsent: Unsent<WaitingQuery>,
    unsent_shedder: Shedder,
    wait_max: Duration,
}

impl Admission {
    pub fn new(options: &Options) -> Self {
        Self {
            waiting: VecDeque::new(),
            turns: Turns::new(usize::MAX),
            latest_arrival: Time::ZERO,
            counted: BTreeMap::new(),
            uncounted: BTreeMap::new(),
            latest_prompt: Ticket(0),
            probed_at: Time::ZERO,
            servers_overloaded_until: Time::ZERO,
            counted_bytes: 0,
            usual_value_bytes: FIRST_VALUE_BYTES,
            limit: Limit::new(options.value_bytes_max / MEMORY_DIVISOR),
            shedder: Shedder::new(options.sheds_backlog),
            unsent: Unsent::new(options.keys_in_flight_max),
            unsent_shedder: Shedder::new(options.sheds_backlog),
            // The rest is enough for an election.
            wait_max: options.deadline * 2 / 3,
        }
    }

    pub fn push(&mut self, query: WaitingQuery) {
        self.latest_arrival = query.arrived_at;
        self.waiting.push_back(query);
    }

    /// Changes the query that was pushed last, if it has this ticket and still waits.
    pub fn change_newest(&mut self, ticket: Ticket, change: impl FnOnce(&mut WaitingQuery)) {
        if let Some(held) = self.unsent.get_mut(ticket) {
            change(&mut held.operation);
            held.begins_by = held.begins_by.min(held.operation.request.ends_by);
            return;
        }
        match self.waiting.back_mut().filter(|it| it.ticket == ticket) {
            Some(query) => change(query),
            None => self.turns.change_newest(ticket, |turn| {
                change(&mut turn.operation);
                turn.begins_by = turn.begins_by.min(turn.operation.request.ends_by);
            }),
        }
    }

    /// Takes the oldest query if it has waited too long.
    pub fn pop_refused(&mut self, now: Time) -> Option<WaitingQuery> {
        let in_line = self.turns.most_urgent().map(|turn| &turn.operation);
        let firsts = [in_line, self.waiting.front()]
            .map(|first| first.map(|it| (it.arrived_at, self.begins_by(it))));
        self.shedder.has_shed &= firsts != [None; 2];
        if firsts[0].is_some_and(|times| self.refuses(now, times)) {
            return self.turns.take_most_urgent().map(|turn| turn.operation);
        }
        self.refuses(now, firsts[1]?).then(|| self.waiting.pop_front()).flatten()
    }

    fn begins_by(&self, query: &WaitingQuery) -> Time {
        query.request.ends_by.min(query.arrived_at + self.wait_max)
    }

    fn refuses(&mut self, now: Time, (arrived_at, begins_by): (Time, Time)) -> bool {
        self.shedder.sheds(now, arrived_at, self.latest_arrival) || now >= begins_by
    }

    /// Takes back an admitted query whose rank is over the cutoff of `cell`. Gives it back if it must be refused.
    pub fn hold(
        &mut self,
        now: Time,
        query: WaitingQuery,
        targets: Vec<Target>,
        cell: CellId,
    ) -> Option<WaitingQuery> {
        let (ticket, keys, begins_by) =
            (query.ticket, query.request.keys.len(), self.begins_by(&query));
        self.finish(now, ticket, None);
        self.unsent.hold(ticket, Held { targets, cell, keys, begins_by, operation: query })
    }

    /// Ranks those again. The ones that may begin go first among the waiting, and the ones to refuse are given.
    pub fn rank_held(&mut self, now: Time, cluster: &mut Cluster) -> Vec<WaitingQuery> {
        let mut refused = Vec::new();
        while let Some((ticket, oldest)) = self.unsent.oldest()
            && self.unsent_shedder.sheds(now, oldest.arrived_at, self.latest_arrival)
        {
            refused.extend(self.unsent.take(ticket).map(|it| it.operation));
        }
        self.unsent_shedder.has_shed &= self.unsent.len() > 0;
        for (_, rank, held) in self.unsent.draw(now, cluster).into_iter().rev() {
            let ranking = rank.map(|rank| Ranking::drawn(now, rank, held.targets.len()));
            match ranking {
                Some(_) => self.waiting.push_front(WaitingQuery { ranking, ..held.operation }),
                None => refused.push(held.operation),
            }
        }
        refused
    }

    fn has_room(&mut self) -> bool {
        self.limit.has_room(self.counted.len(), self.counted_bytes)
    }

    /// Takes a query whose turn in its cells has come. It then counts as running.
    pub fn pop_due(&mut self, now: Time) -> Option<WaitingQuery> {
        let turn =
            (self.turns.waiting() > 0 && self.has_room()).then(|| self.turns.take_due(now))??;
        Some(self.count(now, turn.operation))
    }

    /// Takes the oldest of the others if there is room for it. It then counts as running.
    pub fn pop_admitted(&mut self, now: Time) -> Option<WaitingQuery> {
        let query =
            (!self.waiting.is_empty() && self.has_room()).then(|| self.waiting.pop_front())??;
        Some(self.count(now, query))
    }

    pub fn are_all_windows_open(&self, now: Time) -> bool {
        self.turns.are_all_open(now)
    }

    /// Whether an admitted query of so many `keys` may visit `cells` now.
    pub fn try_turn(&mut self, now: Time, ticket: Ticket, cells: &[CellId], keys: usize) -> bool {
        self.turns.try_begin(now, ticket, cells, weight(keys, cells.len()))
    }

    /// Takes back one that may not.
    pub fn line_up(&mut self, now: Time, query: WaitingQuery, cells: Vec<CellId>) {
        let (ticket, begins_by) = (query.ticket, self.begins_by(&query));
        let weight = weight(query.request.keys.len(), cells.len());
        self.finish(now, ticket, None);
        self.turns.line_up(now, Turn { ticket, begins_by, cells, weight, operation: query });
    }

    /// A cell's reply to a read of that time has reported a wait.
    pub fn note_wait(&mut self, now: Time, request: (CellId, Time), waited: Duration, rule: Rule) {
        let keys = self.counted_bytes / (KEY_BYTES + self.usual_value_bytes);
        self.turns.observe(now, request, waited, self.counted.len() + keys / KEYS_PER_WEIGHT, rule);
    }

    fn count(&mut self, now: Time, query: WaitingQuery) -> WaitingQuery {
        let bytes = QUERY_BYTES + query.request.keys.len() * (KEY_BYTES + self.usual_value_bytes);
        self.counted.insert(query.ticket, RunningQuery { admitted_at: now, bytes });
        self.counted_bytes += bytes;
        self.note_running();
        query
    }

    fn note_running(&mut self) {
        let newest_bytes = self.counted.last_key_value().map_or(0, |(_, query)| query.bytes);
        self.limit.note_running(self.counted.len(), self.counted_bytes, newest_bytes);
    }

    /// A running query has no request out, since no server is fit for one.
    pub fn note_stranded(&mut self, now: Time, ticket: Ticket) {
        if now >= self.servers_overloaded_until {
            self.stop_counting(ticket);
        }
    }

    /// Stops counting late queries, so that they keep no others waiting.
    /// `sent` gives the query and the cell of each request that is out.
    pub fn sweep(
        &mut self,
        now: Time,
        late_after: Duration,
        sent: impl Iterator<Item = (Ticket, CellId)>,
    ) {
        let awaited = LazyCell::new(|| BTreeSet::from_iter(sent));
        self.turns.sweep(now, |ticket, cell| awaited.contains(&(ticket, cell)));
        self.release_late(now, late_after);
    }

    /// Stops counting the queries that have run for `age` and been overtaken, or else one.
    fn release_late(&mut self, now: Time, age: Duration) {
        while let Some((&ticket, query)) = self.counted.first_key_value()
            && now - query.admitted_at >= age
        {
            if ticket > self.latest_prompt {
                if self.waiting_queries() == 0 || now - self.probed_at < age {
                    return;
                }
                self.probed_at = now;
            }
            self.stop_counting(ticket);
        }
    }

    fn stop_counting(&mut self, ticket: Ticket) {
        if let Some(query) = self.counted.remove(&ticket) {
            self.counted_bytes -= query.bytes;
            self.uncounted.insert(ticket, query);
        }
    }

    /// A running query has ended.
    pub fn finish(&mut self, now: Time, ticket: Ticket, sample: Option<Sample>) {
        self.note_running();
        let counted = self.counted.remove(&ticket).inspect(|it| self.counted_bytes -= it.bytes);
        let query = counted.or_else(|| self.uncounted.remove(&ticket)).expect("it was admitted");
        self.turns.finish(ticket, sample.is_some());
        if let Some(Sample { latency, waited, has_cutoffs, mean_value_bytes }) = sample {
            self.usual_value_bytes -= self.usual_value_bytes / VALUE_BYTES_DIVISOR;
            self.usual_value_bytes += mean_value_bytes / VALUE_BYTES_DIVISOR;
            let latency = self.limit.excuse(latency, waited, has_cutoffs);
            if latency <= self.limit.target() {
                self.latest_prompt = self.latest_prompt.max(ticket);
            }
            self.limit.observe(now, latency, query.bytes, !self.waiting.is_empty());
        }
    }

    /// A server has refused a read for overload.
    pub fn note_overloaded_server(&mut self, now: Time) {
        self.servers_overloaded_until = now + OVERLOAD_REMEMBERED_FOR;
    }

    /// Whether queries have long been waiting, so that any extra request is at the cost of one.
    pub fn is_crowded(&self, now: Time) -> bool {
        let in_line = self.turns.most_urgent().map(|turn| &turn.operation);
        self.shedder.has_shed
            || in_line
                .into_iter()
                .chain(self.waiting.front())
                .any(|it| Shedding::is_too_old(now - it.arrived_at))
    }

    pub fn patience(&self, now: Time) -> Duration {
        self.limit.patience(now)
    }

    pub fn waiting_queries(&self) -> usize {
        self.waiting.len() + self.turns.waiting() + self.unsent.len()
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit.bytes()
    }
}

/// What a query takes of the window of each of its cells.
fn weight(keys: usize, cells: usize) -> usize {
    1 + keys / cells.max(1) / KEYS_PER_WEIGHT
}
