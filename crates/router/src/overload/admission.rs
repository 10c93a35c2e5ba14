//! The queries that wait for room under the limit, and what the running ones count toward it.
//!
//! Queries are admitted in the order in which they came. Nothing is done for one that waits, so
//! refusing it wastes nothing.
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

use super::Shedding;
use super::limit::Limit;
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
/// A spell of shedding ends early once nothing has been shed for this long, or any stumble just after
/// a surge would cost queries. Guessed: lasting overload sheds many times a second.
const SPELL_ENDS_AFTER: Duration = Duration::from_millis(500);

/// A query as it was asked.
pub(crate) struct WaitingQuery {
    pub ticket: Ticket,
    pub arrived_at: Time,
    pub request: QueryRequest,
    pub is_hasty: bool,
}

/// What a query that servers have answered shows of the load.
pub(crate) struct Sample {
    /// What its slowest request took. A mean would let a router whose queries need many round trips
    /// see less of a queue than others do, and so take their share.
    pub latency: Duration,
    pub mean_value_bytes: usize,
}

struct RunningQuery {
    admitted_at: Time,
    bytes: usize,
}

pub(crate) struct Admission {
    waiting: VecDeque<WaitingQuery>,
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
    /// None if the caller sheds its own backlog.
    shedding: Option<Shedding>,
    /// Whether a query has been shed since none was waiting.
    has_shed: bool,
    shed_at: Time,
    wait_max: Duration,
}

impl Admission {
    pub fn new(options: &Options) -> Self {
        Self {
            waiting: VecDeque::new(),
            counted: BTreeMap::new(),
            uncounted: BTreeMap::new(),
            latest_prompt: Ticket(0),
            probed_at: Time::ZERO,
            servers_overloaded_until: Time::ZERO,
            counted_bytes: 0,
            usual_value_bytes: FIRST_VALUE_BYTES,
            limit: Limit::new(options.value_bytes_max / MEMORY_DIVISOR),
            shedding: options.sheds_backlog.then(Shedding::default),
            has_shed: false,
            shed_at: Time::ZERO,
            // The rest is enough for an election.
            wait_max: options.deadline * 2 / 3,
        }
    }

    pub fn push(&mut self, query: WaitingQuery) {
        self.waiting.push_back(query);
    }

    /// The query that was pushed last, if it still waits.
    pub fn newest(&mut self) -> Option<&mut WaitingQuery> {
        self.waiting.back_mut()
    }

    /// Takes the oldest query if it has waited too long.
    pub fn pop_refused(&mut self, now: Time) -> Option<WaitingQuery> {
        self.has_shed &= !self.waiting.is_empty();
        let oldest_at = self.waiting.front()?.arrived_at;
        // Callers who have been refused are known not to wait for their answers.
        let lag = if self.has_shed { now } else { self.waiting.back()?.arrived_at } - oldest_at;
        let is_shed = self.shedding.as_mut().is_some_and(|shedding| {
            if Shedding::shows_overload(lag) {
                shedding.begin(now);
            } else if now - self.shed_at > SPELL_ENDS_AFTER {
                *shedding = Shedding::default();
            }
            shedding.is_in_spell(now) && Shedding::is_too_old(lag)
        });
        if is_shed {
            (self.has_shed, self.shed_at) = (true, now);
        }
        self.waiting.pop_front_if(|it| {
            is_shed || now - oldest_at > self.wait_max || it.request.ends_by <= now
        })
    }

    /// Takes the oldest query if there is room for it. It then counts as running.
    pub fn pop_admitted(&mut self, now: Time) -> Option<WaitingQuery> {
        let (queries, bytes) = (self.counted.len(), self.counted_bytes);
        let query = self.waiting.pop_front_if(|_| self.limit.has_room(queries, bytes))?;
        let bytes = QUERY_BYTES + query.request.keys.len() * (KEY_BYTES + self.usual_value_bytes);
        self.counted.insert(query.ticket, RunningQuery { admitted_at: now, bytes });
        self.counted_bytes += bytes;
        self.note_running();
        Some(query)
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

    /// Stops counting the queries that have run for `age` and been overtaken, or else one.
    pub fn release_late(&mut self, now: Time, age: Duration) {
        while let Some((&ticket, query)) = self.counted.first_key_value()
            && now - query.admitted_at >= age
        {
            if ticket > self.latest_prompt {
                if self.waiting.is_empty() || now - self.probed_at < age {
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
        if let Some(Sample { latency, mean_value_bytes }) = sample {
            self.usual_value_bytes -= self.usual_value_bytes / VALUE_BYTES_DIVISOR;
            self.usual_value_bytes += mean_value_bytes / VALUE_BYTES_DIVISOR;
            if latency <= self.limit.target() {
                self.latest_prompt = self.latest_prompt.max(ticket);
            }
            self.limit.observe(now, latency, query.bytes, !self.waiting.is_empty());
        }
    }

    /// A server has refused a read for overload.
    pub fn note_overloaded_server(&mut self, now: Time) {
        self.servers_overloaded_until = now + OVERLOAD_REMEMBERED_FOR;
        self.limit.note_refusal();
    }

    /// A server that keeps a request waiting has reported a high load.
    pub fn note_busy_server(&mut self) {
        self.limit.note_busy_server();
    }

    /// Whether queries have long been waiting, so that any extra request is at the cost of one.
    pub fn is_crowded(&self, now: Time) -> bool {
        self.has_shed
            || self.waiting.front().is_some_and(|it| Shedding::is_too_old(now - it.arrived_at))
    }

    pub fn patience(&self, now: Time) -> Duration {
        self.limit.patience(now)
    }

    pub fn waiting_queries(&self) -> usize {
        self.waiting.len()
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit.bytes()
    }
}
