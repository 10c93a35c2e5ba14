//! One gateway's share of the load. Gateways take the operations in turn, and load equal parts of the items.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_commands::changes::{Change, commit_of};
use huddle_router::{Answered, Found, QueryRequest, Rejected, Router, Ticket, Want};
use huddle_wire::keys::Keys;
use huddle_workload::{Item, Operation};
use rustc_hash::FxHashMap;

use crate::checker::Version;
use crate::delays::Path;
use crate::timeline::{Ended, Outcome, Timeline};
use crate::traffic::with_key;
use crate::{Run, START};

const LOAD_BATCH_ITEMS: usize = 256;
/// One in so many of a gateway's queries has its delays traced.
const QUERIES_FOR_EACH_TRACED: u64 = 4;

pub(crate) struct Clients<'a> {
    run: &'a Run<'a>,
    /// The position of its next operation.
    next: usize,
    pub queries_offered: u64,
    /// Its items that aren't yet known to be loaded, and the commit that loads the first of them.
    unloaded: &'a [Item],
    loading: Option<Ticket>,
    /// The running operations, with their positions.
    queries: FxHashMap<Ticket, (usize, Option<Path>)>,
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
        self.run.traffic.due(self.next)
    }

    /// Says how many commands it has given.
    pub fn begin_due(&mut self, now: Time, router: &mut Router) -> u64 {
        if self.loading.is_none() && !self.unloaded.is_empty() && now < START {
            self.loading = self.write(now, router, self.load_batch(), Version::LOADED).ok();
        }
        let mut commands = 0;
        while self.next_due() <= now {
            let position = self.next;
            (self.next, commands) = (position + self.run.layout.gateways as usize, commands + 1);
            match self.run.traffic.trace.operation(position) {
                Operation::Query(items) => self.begin_query(now, router, position, items),
                Operation::Write(item) => {
                    let begun = self.write(now, router, &[item], Version::of(position));
                    self.writes.extend(begun.map(|ticket| (ticket, position)));
                }
            }
        }
        commands
    }

    fn load_batch(&self) -> &'a [Item] {
        &self.unloaded[..self.unloaded.len().min(LOAD_BATCH_ITEMS)]
    }

    fn begin_query(&mut self, now: Time, router: &mut Router, position: usize, items: &[Item]) {
        self.queries_offered += 1;
        let is_traced = self.queries_offered.is_multiple_of(QUERIES_FOR_EACH_TRACED);
        let request = QueryRequest::new(keys_of(items), Want::Values);
        match router.query(now, QueryRequest { keeps_framing: true, ..request }) {
            Ok(ticket) => {
                _ = self.queries.insert(ticket, (position, is_traced.then(Path::default)))
            }
            Err(_) => self.end(position, now, Outcome::Refused),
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
        self.queries.get_mut(&ticket)?.1.as_mut()
    }

    pub fn end_query(&mut self, now: Time, ticket: Ticket, answered: &Answered) {
        let (position, path) = self.queries.remove(&ticket).expect("it was begun");
        if answered.found.contains(&Found::Unreachable) {
            return;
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
        self.end(
            position,
            now,
            Outcome::Answered {
                fanout: answered.fanout,
                waited_for: answered.servers_waited_for,
                delays,
            },
        );
    }

    pub fn note_refusal(&mut self, ticket: Ticket) {
        if let Some((position, _)) = self.queries.remove(&ticket) {
            self.end(position, Time::ZERO, Outcome::Refused);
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

    /// Work that is neither refused nor done needs no record: it is what is left of all that was due.
    fn end(&mut self, position: usize, now: Time, outcome: Outcome) {
        let due = self.run.traffic.due(position);
        let wait: Duration = now - due;
        self.ended.push(Ended { due, wait, outcome });
    }

    pub fn report(&mut self, now: Time, timeline: &mut Timeline) {
        assert!(now != START || self.unloaded.is_empty(), "the items weren't loaded in time");
        self.ended.drain(..).for_each(|it| timeline.add_ended(it));
        self.flaws.drain(..).for_each(|it| timeline.add_flaw(it));
    }
}
