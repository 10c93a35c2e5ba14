//! One gateway's share of the load. Gateways take the operations in turn, and load equal parts of the items.
//!
//! Queries take the gateway's connections in turn. As in `huddle-redis`, a connection runs one batch at a time, of the
//! queries that have come meanwhile and aren't shed. Unlike there, a batch is never read again to make it one snapshot.

use std::collections::VecDeque;

use bytes::Bytes;
use huddle_base::Time;
use huddle_commands::changes::{Change, commit_of};
use huddle_router::{Answered, Found, Load, QueryRequest, Rejected, Router, Ticket, Want};
use huddle_wire::keys::Keys;
use huddle_wire::limits::REQUEST_KEYS_MAX;
use huddle_workload::{Item, Operation};
use rustc_hash::FxHashMap;

use crate::checker::Version;
use crate::delays::Path;
use crate::shedding::{Backlog, Overload};
use crate::timeline::{Ended, Outcome, Timeline};
use crate::traffic::with_key;
use crate::{Run, START};

/// For each gateway, as in `scripts/machines.py`.
const CONNECTIONS: usize = 64;
/// A gateway that is short of room reads no further ahead.
const TURN_KEYS_MIN: usize = 64;
const LOAD_BATCH_ITEMS: usize = 256;
/// One in so many of a gateway's queries has its delays traced.
const QUERIES_FOR_EACH_TRACED: u64 = 4;

#[derive(Default)]
struct Connection {
    waiting: VecDeque<usize>,
    backlog: Backlog,
    /// How many queries of its batch are running, and how the others have ended.
    running: usize,
    replies: Vec<(usize, Outcome)>,
}

struct Query {
    position: usize,
    connection: usize,
    path: Option<Path>,
}

pub(crate) struct Clients<'a> {
    run: &'a Run<'a>,
    /// The position of its next operation.
    next: usize,
    pub queries_offered: u64,
    queries_begun: u64,
    connections: [Connection; CONNECTIONS],
    /// Those that have queries waiting, and no batch.
    ready: VecDeque<usize>,
    overload: Overload,
    /// Its items that aren't yet known to be loaded, and the commit that loads the first of them.
    unloaded: &'a [Item],
    loading: Option<Ticket>,
    /// The running operations, with their positions.
    queries: FxHashMap<Ticket, Query>,
    writes: FxHashMap<Ticket, usize>,
    /// These two are since the last report.
    ended: Vec<Ended>,
    flaws: Vec<String>,
}

pub(crate) fn keys_of(items: &[Item]) -> Keys {
    let mut keys = Keys::with_capacity(items.len(), 8 * items.len());
    items.iter().for_each(|&item| with_key(item, |key| keys.push(key)));
    keys
}

impl<'a> Clients<'a> {
    pub fn new(run: &'a Run<'a>, gateway: usize) -> Self {
        let edge = |gateway| run.traffic.used.len() * gateway / run.layout.gateways as usize;
        Self {
            run,
            next: gateway,
            queries_offered: 0,
            queries_begun: 0,
            connections: std::array::from_fn(|_| Connection::default()),
            ready: VecDeque::new(),
            overload: Overload::default(),
            unloaded: &run.traffic.used[edge(gateway)..edge(gateway + 1)],
            loading: None,
            queries: FxHashMap::default(),
            writes: FxHashMap::default(),
            ended: Vec::new(),
            flaws: Vec::new(),
        }
    }

    /// A load that is refused is tried again in the router's next turn.
    pub fn next_due(&self) -> Time {
        if self.ready.is_empty() { self.run.traffic.due(self.next) } else { Time::ZERO }
    }

    /// Says how many commands it has given.
    pub fn begin_due(&mut self, now: Time, router: &mut Router) -> u64 {
        if self.loading.is_none() && !self.unloaded.is_empty() && now < START {
            self.loading = self.write(now, router, self.load_batch(), Version::LOADED).ok();
        }
        let mut commands = 0;
        while self.run.traffic.due(self.next) <= now {
            let position = self.next;
            (self.next, commands) = (position + self.run.layout.gateways as usize, commands + 1);
            match self.run.traffic.trace.operation(position) {
                Operation::Query(_) => self.offer_query(position),
                Operation::Write(item) => {
                    let begun = self.write(now, router, &[item], Version::of(position));
                    self.writes.extend(begun.map(|ticket| (ticket, position)));
                }
            }
        }
        while let Some(number) = self.ready.pop_front() {
            self.begin_batch(now, router, number);
        }
        commands
    }

    fn load_batch(&self) -> &'a [Item] {
        &self.unloaded[..self.unloaded.len().min(LOAD_BATCH_ITEMS)]
    }

    fn offer_query(&mut self, position: usize) {
        let number = self.queries_offered as usize % CONNECTIONS;
        self.queries_offered += 1;
        let connection = &mut self.connections[number];
        if connection.waiting.is_empty() && connection.running == 0 {
            connection.backlog = Backlog::default();
            self.ready.push_back(number);
        }
        connection.backlog.latest_at = self.run.traffic.due(position);
        connection.waiting.push_back(position);
    }

    fn begin_batch(&mut self, now: Time, router: &mut Router, number: usize) {
        let Connection { waiting, backlog, .. } = &mut self.connections[number];
        let oldest = self.run.traffic.due(waiting[0]);
        let load = self.overload.note_batch(now, backlog, oldest, router);
        let keys_max = if load == Load::Light { REQUEST_KEYS_MAX } else { TURN_KEYS_MIN };
        let (mut batch, mut keys) = (Vec::new(), 0);
        while keys < keys_max
            && let Some(position) = waiting.pop_front()
            && let Operation::Query(items) = self.run.traffic.trace.operation(position)
        {
            let due = self.run.traffic.due(position);
            if self.overload.refuses(now, (number, backlog), due) {
                self.ended.push(Ended {
                    has_fast_gateway: self.run.options.has_fast_gateway(position),
                    due,
                    wait: now - due,
                    is_hot: false,
                    outcome: Outcome::Shed,
                });
                continue;
            }
            keys += items.len();
            batch.push((position, QueryRequest::new(keys_of(items), Want::Values)));
        }
        self.connections[number].running = batch.len();
        for (position, request) in batch {
            self.queries_begun += 1;
            let path =
                self.queries_begun.is_multiple_of(QUERIES_FOR_EACH_TRACED).then(Path::default);
            match router.query(now, QueryRequest { keeps_framing: true, ..request }) {
                Ok(ticket) => {
                    _ = self.queries.insert(ticket, Query { position, connection: number, path })
                }
                Err(_) => self.leave_batch(now, number, position, Outcome::Refused),
            }
        }
    }

    /// A batch's replies go to the client together.
    fn leave_batch(&mut self, now: Time, number: usize, position: usize, outcome: Outcome) {
        let connection = &mut self.connections[number];
        connection.replies.push((position, outcome));
        connection.running -= 1;
        if connection.running == 0 {
            self.ready.extend((!connection.waiting.is_empty()).then_some(number));
            for (position, outcome) in std::mem::take(&mut connection.replies) {
                self.end(position, now, outcome);
            }
        }
    }

    fn write(
        &self,
        now: Time,
        router: &mut Router,
        items: &[Item],
        version: Version,
    ) -> Result<Ticket, Rejected> {
        let set = |&item: &Item| {
            Change::set(
                with_key(item, Bytes::copy_from_slice),
                self.run.checker.value(item, version),
            )
        };
        router.commit(now, commit_of(&Vec::from_iter(items.iter().map(set))), Time::NEVER)
    }

    /// That of a running query, if it is traced.
    pub fn path(&mut self, ticket: Ticket) -> Option<&mut Path> {
        self.queries.get_mut(&ticket)?.path.as_mut()
    }

    pub fn end_query(&mut self, now: Time, ticket: Ticket, answered: &Answered) {
        let Query { position, connection, path } =
            self.queries.remove(&ticket).expect("it was begun");
        if answered.found.contains(&Found::Unreachable) {
            return self.leave_batch(now, connection, position, Outcome::Failed);
        }
        let values = answered.found.iter().map(|it| match it.clone().unframed(&answered.blocks) {
            Found::Value(value) => Some(value),
            _ => None,
        });
        if let Err(flaw) = self.run.checker.check(now, position, values) {
            let second = (self.run.traffic.due(position) - START).as_secs_f64();
            self.flaws.push(format!("the query of second {second}: {flaw}"));
        }
        let delays = path.map(|it| it.delays(self.run.traffic.due(position), now));
        let (fanout, waited_for) = (answered.fanout, answered.servers_waited_for);
        self.leave_batch(
            now,
            connection,
            position,
            Outcome::Answered { fanout, waited_for, delays },
        );
    }

    pub fn note_refusal(&mut self, now: Time, ticket: Ticket) {
        if let Some(query) = self.queries.remove(&ticket) {
            self.leave_batch(now, query.connection, query.position, Outcome::Refused);
        }
    }

    pub fn end_write(&mut self, now: Time, ticket: Ticket, is_saved: bool) {
        if self.loading.take_if(|it| *it == ticket).is_some() && is_saved {
            self.unloaded = &self.unloaded[self.load_batch().len()..];
        } else if let Some(position) = self.writes.remove(&ticket).filter(|_| is_saved) {
            self.run.checker.note_saved(now, position);
            self.end(position, now, Outcome::Saved);
        }
    }

    fn end(&mut self, position: usize, now: Time, outcome: Outcome) {
        let due = self.run.traffic.due(position);
        self.ended.push(Ended {
            due,
            wait: now - due,
            is_hot: self.run.traffic.is_hot(position),
            has_fast_gateway: self.run.options.has_fast_gateway(position),
            outcome,
        });
    }

    pub fn report(&mut self, now: Time, timeline: &mut Timeline) {
        assert!(now != START || self.unloaded.is_empty(), "the items weren't loaded in time");
        self.ended.drain(..).for_each(|it| timeline.add_ended(it));
        self.flaws.drain(..).for_each(|it| timeline.add_flaw(it));
    }
}
