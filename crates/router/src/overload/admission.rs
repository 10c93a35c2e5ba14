//! The queries that wait for room under the limit, and what the running ones count toward it.
//!
//! Queries are admitted in the order in which they came. Nothing is done for one that waits, so
//! refusing it wastes nothing. A running query stops counting once it is late: otherwise those that
//! need a dead cell would keep all the others waiting.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use huddle_wire::Time;
use huddle_wire::item::Projection;

use super::Shedding;
use super::limit::Limit;
use crate::{Options, Ticket, Want};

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

/// A query as it was asked.
pub(crate) struct WaitingQuery {
    pub ticket: Ticket,
    pub arrived_at: Time,
    pub keys: Vec<Bytes>,
    pub want: Want,
    pub projections: Option<Vec<Projection>>,
    pub value_bytes_max: usize,
}

struct RunningQuery {
    admitted_at: Time,
    bytes: usize,
}

pub(crate) struct Admission {
    waiting: VecDeque<WaitingQuery>,
    running: BTreeMap<Ticket, RunningQuery>,
    /// The running queries before this one are late. The totals are of the others.
    first_counted: Ticket,
    counted_queries: usize,
    counted_bytes: usize,
    usual_value_bytes: usize,
    limit: Limit,
    /// None if the caller sheds its own backlog.
    shedding: Option<Shedding>,
    wait_max: Duration,
}

impl Admission {
    pub fn new(options: &Options) -> Self {
        Self {
            waiting: VecDeque::new(),
            running: BTreeMap::new(),
            first_counted: Ticket(0),
            counted_queries: 0,
            counted_bytes: 0,
            usual_value_bytes: FIRST_VALUE_BYTES,
            limit: Limit::new(options.value_bytes_max / MEMORY_DIVISOR),
            shedding: options.sheds_backlog.then(Shedding::default),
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
        let oldest_at = self.waiting.front()?.arrived_at;
        let lag = self.waiting.back()?.arrived_at - oldest_at;
        let is_shed = self.shedding.as_mut().is_some_and(|shedding| {
            if Shedding::shows_overload(lag) {
                shedding.begin(now);
            }
            shedding.is_in_spell(now) && Shedding::is_too_old(lag)
        });
        self.waiting.pop_front_if(|_| is_shed || now - oldest_at > self.wait_max)
    }

    /// Takes the oldest query if there is room for it. It then counts as running.
    pub fn pop_admitted(&mut self, now: Time) -> Option<WaitingQuery> {
        let (queries, bytes) = (self.counted_queries, self.counted_bytes);
        let query = self.waiting.pop_front_if(|_| self.limit.has_room(queries, bytes))?;
        let bytes = QUERY_BYTES + query.keys.len() * (KEY_BYTES + self.usual_value_bytes);
        self.running.insert(query.ticket, RunningQuery { admitted_at: now, bytes });
        self.counted_queries += 1;
        self.counted_bytes += bytes;
        Some(query)
    }

    /// Stops counting the queries that have run for `age`.
    pub fn release_late(&mut self, now: Time, age: Duration) {
        let counted = self.running.range(self.first_counted..);
        for (ticket, query) in counted.take_while(|(_, query)| now - query.admitted_at >= age) {
            self.first_counted = Ticket(ticket.0 + 1);
            self.counted_queries -= 1;
            self.counted_bytes -= query.bytes;
        }
    }

    /// A running query has ended. `value_bytes` is its mean for a key, if every key was answered.
    pub fn finish(&mut self, now: Time, ticket: Ticket, value_bytes: Option<usize>) {
        let query = self.running.remove(&ticket).expect("every query is admitted");
        if ticket >= self.first_counted {
            self.counted_queries -= 1;
            self.counted_bytes -= query.bytes;
        }
        if let Some(value_bytes) = value_bytes {
            self.usual_value_bytes -= self.usual_value_bytes / VALUE_BYTES_DIVISOR;
            self.usual_value_bytes += value_bytes / VALUE_BYTES_DIVISOR;
            self.limit.observe(now, now - query.admitted_at);
        }
    }

    pub fn waiting_queries(&self) -> usize {
        self.waiting.len()
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit.bytes()
    }
}
