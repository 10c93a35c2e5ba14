//! The queries that wait for room under the limit or for a cutoff, and what the running ones count toward.
//!
//! Queries are admitted in the order in which they came, but one that waits for a cutoff holds up no other. Nothing is
//! sent for one that waits, so refusing it wastes nothing.
//!
//! Queries that need a dead cell must not keep all the others waiting. So a query stops counting:
//!
//! - when it can send nothing, unless that is because servers are overloaded;
//! - when it is late and a later one has been answered promptly, which shows that it isn't held up
//!   by a queue that all share;
//! - when it is the oldest of several late ones, now and then, so that a later one can be tried.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_wire::CellId;

use super::limit::{Limit, WAIT_NONE};
use super::shedding::Shedder;
use super::{Held, Ranking, Shedding, Unsent};
use crate::health::cluster::{Cluster, Target};
use crate::{Options, QueryRequest, Ticket};

/// What a query counts as beside its keys, and each key beside its value. Guessed: the bytes that
/// take as long to handle.
const QUERY_BYTES: usize = 4096;
const KEY_BYTES: usize = 256;
/// The size that values are taken to have until some have come. Guessed.
const FIRST_VALUE_BYTES: usize = 2048;
/// Each query moves the usual size of values by this part of the difference. Guessed.
const VALUE_BYTES_DIVISOR: usize = 8;
/// The limit stays under this part of the memory for values. Derived: a query that can be asked
/// again in parts is cut short at a half.
const MEMORY_DIVISOR: usize = 4;
/// How long after a server's refusal queries are taken to wait for busy servers. Guessed.
const OVERLOAD_REMEMBERED_FOR: Duration = Duration::from_millis(500);
/// Servers count as full once this share of the latest operations have waited for a cutoff. Guessed: one full cell of many
/// holds up fewer.
const FULL_SHARE: f32 = 1.0 / 3.0;
/// A queue is shared once this share of the latest queries have met it. Guessed: the limit goes by the median too.
const QUEUED_SHARE: f32 = 0.5;
/// Each moves those shares by this part of the difference. Guessed.
const SHARE_STEP: f32 = 1.0 / 32.0;

/// A query as it was asked.
pub(crate) struct WaitingQuery {
    pub ticket: Ticket,
    pub request: QueryRequest,
    pub is_hasty: bool,
    pub ranking: Ranking,
}

/// What a query that servers have answered shows of the load.
pub(crate) struct Sample {
    /// What its fastest request took. Only a queue that all requests share delays that one.
    pub latency: Duration,
    /// The wait that its server reported.
    pub waited: Duration,
    pub mean_value_bytes: usize,
}

struct RunningQuery {
    admitted_at: Time,
    bytes: usize,
    is_aside: bool,
}

pub(crate) struct Admission {
    waiting: VecDeque<WaitingQuery>,
    latest_arrival: Time,
    /// The running queries that count toward the limit, and those that no longer do.
    counted: BTreeMap<Ticket, RunningQuery>,
    uncounted: BTreeMap<Ticket, RunningQuery>,
    /// The latest query that has been answered promptly, and when the last probe was let through.
    latest_prompt: Ticket,
    probed_at: Time,
    servers_overloaded_until: Time,
    /// The same for each cell.
    cells_overloaded_until: BTreeMap<CellId, Time>,
    /// Of the usual ones, and of those that are set *aside*, since they need a server with a queue. Each kind has the whole limit, so that a full
    /// cell's queries take no others' room.
    counted_bytes: [usize; 2],
    usual_value_bytes: usize,
    limit: Limit,
    shedder: Shedder,
    /// Those that are over a cutoff. They are shed apart, so that a slow cell costs no other query its place.
    unsent: Unsent<WaitingQuery>,
    /// Those that no longer are, and wait for room under the limit.
    released: VecDeque<WaitingQuery>,
    sheds_backlog: bool,
    /// The share of the latest operations that have waited for a cutoff.
    held_share: f32,
    /// The share of the latest queries whose fastest request met a queue.
    queued_share: f32,
    wait_max: Duration,
}

impl Admission {
    pub fn new(options: &Options) -> Self {
        Self {
            waiting: VecDeque::new(),
            latest_arrival: Time::ZERO,
            counted: BTreeMap::new(),
            uncounted: BTreeMap::new(),
            latest_prompt: Ticket(0),
            probed_at: Time::ZERO,
            servers_overloaded_until: Time::ZERO,
            cells_overloaded_until: BTreeMap::new(),
            counted_bytes: [0; 2],
            released: VecDeque::new(),
            usual_value_bytes: FIRST_VALUE_BYTES,
            limit: Limit::new(options.value_bytes_max / MEMORY_DIVISOR),
            shedder: Shedder::new(options.sheds_backlog),
            unsent: Unsent::new(options.keys_in_flight_max),
            sheds_backlog: options.sheds_backlog,
            held_share: 0.0,
            queued_share: 0.0,
            // The rest is enough for an election.
            wait_max: options.deadline * 2 / 3,
        }
    }

    pub fn push(&mut self, query: WaitingQuery) {
        let now = query.ranking.arrived_at();
        // What was measured before a pause says nothing of the queues now.
        if now - std::mem::replace(&mut self.latest_arrival, now) > OVERLOAD_REMEMBERED_FOR {
            (self.held_share, self.queued_share) = (0.0, 0.0);
        }
        self.waiting.push_back(query);
    }

    /// Changes the query that was pushed last, if it has this ticket and still waits.
    pub fn change_newest(&mut self, ticket: Ticket, change: impl FnOnce(&mut WaitingQuery)) {
        if let Some(held) = self.unsent.get_mut(ticket) {
            change(&mut held.operation);
            held.begins_by = held.begins_by.min(held.operation.request.ends_by);
        } else if let Some(query) = self.waiting.back_mut().filter(|it| it.ticket == ticket) {
            change(query);
        }
    }

    /// Takes the oldest query if it has waited too long.
    pub fn pop_refused(&mut self, now: Time) -> Option<WaitingQuery> {
        self.shedder.has_shed &= !self.waiting.is_empty();
        let oldest = self.waiting.front()?;
        let is_refused = self.shedder.sheds(now, oldest.ranking.arrived_at(), self.latest_arrival)
            || now >= self.begins_by(oldest);
        self.waiting.pop_front_if(|_| is_refused)
    }

    fn begins_by(&self, query: &WaitingQuery) -> Time {
        query.request.ends_by.min(query.ranking.arrived_at() + self.wait_max)
    }

    /// Takes back an admitted query whose rank is over the cutoff of `awaited`. Gives those that must be refused.
    pub fn hold(
        &mut self,
        now: Time,
        mut query: WaitingQuery,
        targets: Vec<Target>,
        awaited: Target,
    ) -> Vec<WaitingQuery> {
        query.ranking.has_waited = true;
        let (ticket, ranking) = (query.ticket, query.ranking);
        let (keys, begins_by) = (query.request.keys.len(), self.begins_by(&query));
        self.finish(now, ticket, None);
        self.unsent
            .hold(ticket, Held { ranking, targets, awaited, keys, begins_by, operation: query })
    }

    /// Releases those of them that may begin, and gives the ones to refuse.
    pub fn review_held(&mut self, now: Time, cluster: &Cluster) -> Vec<WaitingQuery> {
        let mut refused = Vec::new();
        for due in self.unsent.take_due(now, cluster) {
            match due {
                Ok(query) => self.released.push_back(query),
                Err(query) => refused.push(query),
            }
        }
        // They get no spell of a shorter lag, since cutoffs would have to rise to let the younger ones in.
        let (sheds, latest_arrival) = (self.sheds_backlog, self.latest_arrival);
        let lags = |arrived_at| sheds && Shedding::shows_overload(latest_arrival - arrived_at);
        refused.extend(std::iter::from_fn(|| self.unsent.take_oldest_if(lags)));
        while let Some(oldest) = self.released.front()
            && (lags(oldest.ranking.arrived_at()) || now >= self.begins_by(oldest))
        {
            refused.extend(self.released.pop_front());
        }
        refused
    }

    /// Whether one more operation `has_waited` for a cutoff.
    pub fn note_wait(&mut self, has_waited: bool) {
        self.held_share += (f32::from(has_waited) - self.held_share) * SHARE_STEP;
    }

    /// Whether so many operations wait for cutoffs that refusing any of them would make room for others.
    pub fn are_servers_full(&self) -> bool {
        self.held_share > FULL_SHARE
    }

    /// Whether most queries meet a queue that all requests share, though it may be too short to cut the limit or a cutoff.
    pub fn has_shared_queue(&self) -> bool {
        self.queued_share > QUEUED_SHARE && !planted::is_on(Bug::OverlookSharedQueue)
    }

    pub fn is_limit_reached(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Takes the oldest of a kind that has room. It then counts as running.
    pub fn pop_admitted(&mut self, now: Time) -> Option<WaitingQuery> {
        let (running, [bytes, held_bytes]) = (self.counted.len(), self.counted_bytes);
        let released = self.released.pop_front_if(|_| self.limit.has_room(running, held_bytes));
        let query = released
            .or_else(|| self.waiting.pop_front_if(|_| self.limit.has_room(running, bytes)))?;
        let bytes = QUERY_BYTES + query.request.keys.len() * (KEY_BYTES + self.usual_value_bytes);
        let is_aside = query.ranking.has_waited && !planted::is_on(Bug::FullCellTakesAllRoom);
        self.counted.insert(query.ticket, RunningQuery { admitted_at: now, bytes, is_aside });
        self.counted_bytes[usize::from(is_aside)] += bytes;
        self.note_running();
        Some(query)
    }

    /// A query that has just been admitted needs a server with a queue. Says whether such queries have room.
    pub fn set_aside(&mut self, ticket: Ticket) -> bool {
        if planted::is_on(Bug::FullCellTakesAllRoom) {
            return true;
        }
        let running = self.counted.len() - 1;
        let query = self.counted.get_mut(&ticket).expect("it was just admitted");
        if !query.is_aside
            && self.released.is_empty()
            && self.limit.has_room(running, self.counted_bytes[1])
        {
            query.is_aside = true;
            self.counted_bytes =
                [self.counted_bytes[0] - query.bytes, self.counted_bytes[1] + query.bytes];
        }
        query.is_aside
    }

    fn note_running(&mut self) {
        let newest_bytes = self.counted.last_key_value().map_or(0, |(_, query)| query.bytes);
        self.limit.note_running(self.counted.len(), self.counted_bytes.iter().sum(), newest_bytes);
    }

    fn has_any_waiting(&self) -> bool {
        !self.waiting.is_empty() || !self.released.is_empty()
    }

    /// A running query has no request out, since no server is fit for one.
    pub fn note_stranded(&mut self, now: Time, ticket: Ticket) {
        if !self.is_any_overloaded(now) {
            self.stop_counting(ticket);
        }
    }

    /// Stops counting the queries that have run for `age` and been overtaken, or else one, so that they keep no others waiting.
    pub fn release_late(&mut self, now: Time, age: Duration) {
        while let Some((&ticket, query)) = self.counted.first_key_value()
            && now - query.admitted_at >= age
        {
            if ticket > self.latest_prompt {
                if !self.has_any_waiting() || now - self.probed_at < age {
                    return;
                }
                self.probed_at = now;
            }
            self.stop_counting(ticket);
        }
    }

    fn stop_counting(&mut self, ticket: Ticket) {
        if let Some(query) = self.counted.remove(&ticket) {
            self.counted_bytes[usize::from(query.is_aside)] -= query.bytes;
            self.uncounted.insert(ticket, query);
        }
    }

    /// A running query has ended.
    pub fn finish(&mut self, now: Time, ticket: Ticket, sample: Option<Sample>) {
        self.note_running();
        let counted = self.counted.remove(&ticket);
        counted.iter().for_each(|it| self.counted_bytes[usize::from(it.is_aside)] -= it.bytes);
        let query = counted.or_else(|| self.uncounted.remove(&ticket)).expect("it was admitted");
        if let Some(Sample { latency, waited, mean_value_bytes }) = sample {
            self.usual_value_bytes -= self.usual_value_bytes / VALUE_BYTES_DIVISOR;
            self.usual_value_bytes += mean_value_bytes / VALUE_BYTES_DIVISOR;
            let met_queue = !self.limit.met_no_queue(latency);
            self.queued_share += (f32::from(met_queue) - self.queued_share) * SHARE_STEP;
            let raises = self.has_any_waiting() && !met_queue;
            let latency = self.limit.excuse(latency, waited);
            if latency <= self.limit.target() {
                self.latest_prompt = self.latest_prompt.max(ticket);
            }
            self.limit.observe(now, latency, query.bytes, raises);
        }
    }

    /// A server of this cell has refused a read for overload.
    pub fn note_overloaded_server(&mut self, now: Time, cell: CellId) {
        self.servers_overloaded_until = now + OVERLOAD_REMEMBERED_FOR;
        self.cells_overloaded_until.insert(cell, self.servers_overloaded_until);
    }

    /// A server of this cell has answered a read. If that met no queue, the cell's last refusal was only a hiccup, and
    /// its queries need not wait behind those of a cell that is full.
    pub fn note_answer(&mut self, cell: CellId, waited: Duration) {
        if waited < WAIT_NONE {
            self.cells_overloaded_until.remove(&cell);
        }
    }

    /// Whether any server has lately refused a read for overload.
    pub fn is_any_overloaded(&self, now: Time) -> bool {
        now < self.servers_overloaded_until
    }

    /// A target whose cell has. It may have no cutoff, since a few costly requests are too short a queue for one.
    pub fn find_overloaded(&self, now: Time, targets: &[Target]) -> Option<Target> {
        let until = |target: &Target| self.cells_overloaded_until.get(&target.cell());
        targets.iter().copied().find(|it| until(it).is_some_and(|&until| now < until))
    }

    /// Whether queries have long been waiting, so that any extra request is at the cost of one.
    pub fn is_crowded(&self, now: Time) -> bool {
        self.shedder.has_shed
            || self.are_servers_full()
            || self
                .waiting
                .front()
                .is_some_and(|it| Shedding::is_too_old(now - it.ranking.arrived_at()))
    }

    pub fn patience(&self, now: Time) -> Duration {
        self.limit.patience(now)
    }

    pub fn waiting_queries(&self) -> usize {
        self.waiting.len() + self.unsent.len() + self.released.len()
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit.bytes()
    }
}
