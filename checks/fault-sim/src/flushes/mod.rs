//! The workload of flushes: routers flush one database or all, beside transactions on keys of any cells.
//!
//! The driver is the client library's (`caller`). `calls` has the other operations, `ambushes` the faults that are
//! aimed at flushes, and `history` the judge.

mod ambushes;
mod caller;
mod calls;
mod history;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_router::Ticket;
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::Order;
use huddle_wire::flush::FlushRequest;
use huddle_wire::founding::Sender;
use huddle_wire::keyspace::Database;
use huddle_wire::peer::Output;
use huddle_wire::{CellId, ConnectionId, Map};
use rand::Rng;

use self::caller::{Caller, News, Question};
use self::history::{Flush, History};
use crate::checks::{Checked, Promise, ensure};
use crate::network::Process;
use crate::scenario::Scenario;
use crate::world::{self, MILLISECOND, Micros, SECOND, World};

/// How often a caller looks at its clock. Derived: half of its shortest pause.
const TICK: Micros = 10 * MILLISECOND;
/// Callers' connections are numbered from here. No link's number is so high, and no tool's so low.
const FIRST_CONNECTION: u64 = 1 << 40;
const CALLERS_MAX: usize = 3;

#[derive(Debug)]
pub(crate) enum Event {
    Tick(usize),
    AtServer(Box<Question>),
    /// None if the connection was refused.
    AtCaller(Box<Question>, Option<Box<Notice>>),
    /// A server that was kept down may start.
    Return(usize),
}

#[derive(Default)]
pub(crate) struct Flushes {
    history: History,
    /// Each with its router, and what that one's clock read when it began.
    callers: BTreeMap<usize, (Caller, usize, Time)>,
    /// The router of each flush.
    routers: Vec<usize>,
    /// Those that have reached a server, by their connections.
    asked: Vec<Question>,
    open: BTreeMap<(usize, Ticket), calls::Open>,
    /// The writes whose outcome is unknown.
    unresolved: BTreeMap<(usize, Ticket), usize>,
    /// The mean time between two flushes.
    gap: Micros,
    next_at: Micros,
    /// Whether a cell is yet to be taken away for long.
    has_absence: bool,
    /// The map from before a cell was added, in a run that is to add one beside its flushes.
    old_map: Option<Arc<Map>>,
    grows: bool,
    /// The cell that is slow to get a flush's requests, and until when.
    slow_cells: BTreeMap<usize, (CellId, Micros)>,
    is_concluding: bool,
    /// How many operations have failed, other than for want of room.
    failures: usize,
}

fn has_absence(seed: u64) -> bool {
    seed % 4 == 1
}

fn grows(seed: u64) -> bool {
    seed % 4 == 2
}

fn database(number: usize) -> Database {
    Database::new(number).expect("there are 16")
}

/// A quarter of the runs take a cell away for long, and another quarter add one during a flush.
pub(crate) fn plan(scenario: &mut Scenario, seed: u64) {
    (scenario.keys, scenario.settings.capacity_bytes) = (16, 1 << 20);
    scenario.operation_gap = scenario.operation_gap.min(50 * MILLISECOND) / 2;
    scenario.fault_phase = scenario.fault_phase.min(20 * SECOND);
    scenario.fault_phase += u64::from(has_absence(seed)) * (ambushes::ABSENCE + 2 * SECOND);
    if grows(seed) {
        scenario.spares += 3 * usize::from(!std::mem::replace(&mut scenario.reshapes, true));
        // Only a key that is absent is written in the new cell while the others hold.
        (scenario.keys, scenario.operation_gap) = (32, 5 * MILLISECOND);
        scenario.fault_phase = scenario.fault_phase.min(8 * SECOND);
        // The new cell must get its slots within a second.
        (scenario.has_founding_faults, scenario.move_crash_odds) = Default::default();
        (scenario.fault_gap, scenario.loss_odds) = (4 * SECOND, 0.0);
        scenario.sync_max = scenario.sync_max.min(5 * MILLISECOND);
        scenario.latency_max = scenario.latency_max.min(2 * MILLISECOND);
    }
}

impl Flushes {
    /// Puts every fourth key into a second database. One of each database may expire.
    pub fn new(seed: u64, keys: &mut [Bytes]) -> Self {
        let mut flushes = Self::default();
        for (at, key) in keys.iter_mut().enumerate() {
            let database = database(usize::from(at % 4 == 0));
            database.qualify(key);
            flushes.history.keys.push((database, at < 2));
        }
        flushes.gap = [200, 700, 2000][(seed / 4 % 3) as usize] * MILLISECOND;
        // A cell can't be added any sooner.
        flushes.next_at = u64::from(grows(seed)) * 2 * SECOND;
        (flushes.has_absence, flushes.grows) = (has_absence(seed), grows(seed));
        flushes
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty() && self.callers.is_empty()
    }

    /// A router has died, and its flushes' callers with it.
    pub fn abandon(&mut self, router: usize, now: Micros) {
        self.open.retain(|at, _| at.0 != router);
        self.unresolved.retain(|at, _| at.0 != router);
        for (flush, (caller, ..)) in self.callers.extract_if(.., |_, it| it.1 == router) {
            caller.kill();
            self.history.flushes[flush].end.get_or_insert((now, News::Unknown));
        }
    }
}

impl World {
    fn flushes(&mut self) -> &mut Flushes {
        self.flushes.as_mut().expect("this is their workload")
    }

    fn schedule_flush_event(&mut self, at: Micros, event: Event) {
        self.schedule(at, world::Event::Flush(event));
    }

    fn clock_and_map(&mut self, router: usize) -> Option<(Time, Arc<Map>)> {
        self.give_router(router, |it, now| (now, Arc::clone(it.map())))
    }

    fn begin_flush(&mut self, router: usize, database: Option<Database>) -> Checked {
        let has_room = self.flushes().callers.len() < CALLERS_MAX;
        let Some((clock, map)) = self.clock_and_map(router).filter(|_| has_room) else {
            return Ok(());
        };
        let old_map = self.ambush_start(router, &map)?;
        let (start, flushes) = (self.now, self.flushes());
        let flush = flushes.routers.len();
        flushes.routers.push(router);
        flushes.history.flushes.push(Flush { database, start, ..Flush::default() });
        flushes
            .callers
            .insert(flush, (Caller::begin(flush, database, map, old_map), router, clock));
        self.note(format_args!("flush {flush} of {database:?} begins at router {router}"));
        self.handle_flush_event(Event::Tick(flush))
    }

    pub fn handle_flush_event(&mut self, event: Event) -> Checked {
        match event {
            Event::Tick(flush) if self.flushes().callers.contains_key(&flush) => {
                self.run_caller(flush);
                self.schedule_flush_event(self.now + TICK, event);
            }
            Event::Tick(_) => {}
            Event::AtServer(question) => return self.deliver_question(question),
            Event::AtCaller(question, notice) => {
                let (router, server) = self.ends_of(&question);
                if let Some(at) =
                    self.stalled_until(Process::Server(server), Process::Router(router))
                {
                    self.schedule_flush_event(at, Event::AtCaller(question, notice));
                } else if let Some((caller, ..)) = self.flushes().callers.get(&question.flush) {
                    caller.shared().answers.insert(question.number, notice.map(|it| *it));
                    self.run_caller(question.flush);
                }
            }
            Event::Return(server) => {
                self.servers[server].is_kept_down = false;
                return self.start_server(server);
            }
        }
        Ok(())
    }

    /// The router, and the machine that it reaches.
    fn ends_of(&mut self, question: &Question) -> (usize, usize) {
        let router = self.flushes().routers[question.flush];
        (router, self.machine_reached(Process::Router(router), question.to.0 as usize))
    }

    fn run_caller(&mut self, flush: usize) {
        let (caller, router, began_at) = self.flushes().callers[&flush].clone();
        let Some((clock, map)) = self.clock_and_map(router) else { return };
        if !caller.run(clock - began_at, map) {
            self.flushes().callers.remove(&flush);
        }
        let (now, shared) = (self.now, &mut *caller.shared());
        for news in shared.news.drain(..) {
            self.note(format_args!("flush {flush}: {news:?}"));
            probe::hit(match news {
                News::Confirmed => "sim: a flush was confirmed",
                News::Refused => "sim: a flush was refused",
                News::Unknown => "sim: a flush's outcome was unknown",
                News::Settled => "sim: such a flush was settled",
            });
            self.flushes().failures += usize::from(news != News::Confirmed);
            let record = &mut self.flushes().history.flushes[flush];
            record.end.get_or_insert((now, news));
            record.settled_at = (news == News::Settled).then_some(now);
        }
        for question in shared.questions.drain(..) {
            self.send_for_flush(Event::AtServer(Box::new(question)));
        }
    }

    /// A connection may break, or be slow to open.
    fn send_for_flush(&mut self, event: Event) {
        let delay_max = match () {
            () if self.should_inject(self.scenario.loss_odds / 4.0) => return,
            () if self.should_inject(self.scenario.long_delay_odds) => 3 * SECOND,
            () if self.should_inject(0.2) => 80 * MILLISECOND,
            () => self.scenario.latency_max,
        };
        let at = self.now + self.random.random_range(20..=delay_max);
        self.schedule_flush_event(at, event);
    }

    fn deliver_question(&mut self, question: Box<Question>) -> Checked {
        let (router, server) = self.ends_of(&question);
        let slow = self.flushes().slow_cells.get(&question.flush).copied();
        let slow =
            slow.filter(|&(cell, until)| cell == question.cell && self.now < until).map(|it| it.1);
        if let Some(at) =
            slow.or_else(|| self.stalled_until(Process::Router(router), Process::Server(server)))
        {
            self.schedule_flush_event(at, Event::AtServer(question));
            return Ok(());
        }
        let cluster_id = self.servers[server].node.as_ref().map(|it| it.affiliation().cluster_id());
        if cluster_id != Some(self.checks.identity.founded()) {
            self.send_for_flush(Event::AtCaller(question, None));
            return Ok(());
        }
        self.note(format_args!("router {router} -> server {server}: {question:?}"));
        let (control, flushes) = (question.control.clone(), self.flushes());
        let is_first_mark =
            matches!(control, Control::Flush { request: FlushRequest::Mark { .. }, .. })
                && !std::mem::replace(
                    &mut flushes.history.flushes[question.flush].has_sent_mark,
                    true,
                );
        let (connection, cell) =
            (ConnectionId(FIRST_CONNECTION + flushes.asked.len() as u64), question.cell);
        let flush = question.flush;
        flushes.asked.push(*question);
        self.step_server(server, |node, now| node.handle_control(now, connection, control))?;
        if is_first_mark {
            self.ambush_mark(flush, cell, server);
        }
        Ok(())
    }

    /// Sees all that a server sends, and gives back what isn't for a flush's caller.
    pub fn take_flush_answer(
        &mut self,
        server: usize,
        sender: Sender,
        output: Output,
    ) -> Option<Output> {
        let Some(flushes) = &self.flushes else { return Some(output) };
        let Output::Notice(connection, notice) = output else {
            return self.delay_news(sender, output);
        };
        let at = connection.0.checked_sub(FIRST_CONNECTION);
        let Some(question) = at.and_then(|at| flushes.asked.get(at as usize)).cloned() else {
            return Some(Output::Notice(connection, notice));
        };
        self.note(format_args!("server {server} -> flush {}: {notice:?}", question.flush));
        self.send_for_flush(Event::AtCaller(Box::new(question), Some(Box::new(notice))));
        None
    }

    /// Once the cluster is quiescent and every hold has had its time, all operations must work again.
    pub fn conclude_flushes(&mut self) -> Checked {
        // Under a lowered capacity a transaction waits for moves to make room, and may outrun so small a budget.
        let founding_bytes = self.scenario.settings.capacity_bytes;
        let is_stuck = |map: &Map| {
            map.settings.capacity_bytes < founding_bytes && map.asked_move_budget() <= 60
        };
        if self.newest_map().is_some_and(|it| is_stuck(&it)) {
            self.give(Order::SetCapacity(founding_bytes))?;
        }
        self.run_for(8 * SECOND)?;
        self.flushes().history.judge()?;
        (self.flushes().is_concluding, self.flushes().failures) = (true, 0);
        let all = Vec::from_iter(0..self.clients.keys.len());
        for router in 0..self.routers.len() {
            self.query_lists(router, all.clone())?;
            self.await_calls("a query")?;
            self.append_to_lists(router, all.clone(), all.clone())?;
            self.await_calls("a transaction")?;
        }
        self.begin_flush(0, None)?;
        self.await_calls("a flush")?;
        self.query_lists(0, all)?;
        self.await_calls("a query")?;
        self.flushes().history.judge()
    }

    fn await_calls(&mut self, what: &str) -> Checked {
        while !self.flushes().is_idle() && self.flushes().failures == 0 {
            self.run_for(20 * MILLISECOND)?;
        }
        ensure(self.flushes().failures == 0, Promise::Rest, || {
            format!("{what} fails with everything up")
        })
    }
}
