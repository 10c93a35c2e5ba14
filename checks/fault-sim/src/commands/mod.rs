//! The clients of [`Workload::Commands`](crate::Workload): hashes, counters, expiries, several
//! commands at one instant, and scans, in three databases, under clocks that differ and jump.
//!
//! Everything that they learn goes into each key's history. So does each page of a scan: a key that
//! it should have covered and left out must have been absent at some instant meanwhile.

mod guarded;
mod pipelines;
mod wall_clocks;
mod words;

use std::collections::BTreeMap;

use bytes::Bytes;
use huddle_base::probe;
use huddle_history::commands::{
    Call, Command, Reply, UNKNOWN_CALLS_MAX, draw_on_collection, draw_reads, draw_writes, search,
};
use huddle_router::{Answered, Ticket, Uncommitted};
use huddle_wire::KeyHash;
use huddle_wire::commit::Committed;
use huddle_wire::keyspace::{Cursor, Database, List, Page};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::checks::{Checked, Promise, Violation, ensure};
use crate::scenario::{Scenario, pick};
use crate::world::{MILLISECOND, Micros, World};
use crate::{Options, Workload};
use guarded::Guarded;
use pipelines::{Client, Request};
use wall_clocks::WallClocks;

/// Each key has this many writers, who wait for their answers. It bounds the checker's search.
const WRITERS_PER_KEY: usize = 3;
/// So many pages may be awaited at once. Each is a call on many keys, so this bounds the search
/// too.
const LISTERS: usize = 2;
const DATABASES: [usize; 4] = [0, 0, 1, 15];

/// Derived: a cell waits up to 5 s for clocks that were set back.
const STEP_BACK_DOUBT: u64 = 5000 * MILLISECOND;

pub(crate) struct Commands {
    pub wall_clocks: WallClocks,
    histories: Vec<Vec<Call>>,
    unknown_calls: Vec<usize>,
    open: BTreeMap<(usize, Ticket), Open>,
    /// Each router's connections that have no pipeline.
    idle: BTreeMap<usize, Vec<Client>>,
    has_scripts: bool,
    has_collections: bool,
    pub evicts: bool,
    /// Scripts and watched transactions that are between two steps.
    waiting: Vec<Open>,
    /// When the last of each key's saved scripts that read the time was sent.
    timed_saves: Vec<u64>,
    /// The next page of the scan, which any router may be asked for.
    scan: List,
    keys_unreachable: u64,
    /// Orders every start and end.
    instant: u64,
}

/// An operation that a router has begun.
struct Open {
    start: u64,
    started_at: Micros,
    asked: Asked,
}

impl Open {
    fn began(&self) -> (u64, Micros) {
        (self.start, self.started_at)
    }
}

enum Asked {
    Pipeline(Box<Client>),
    List(List),
    Guarded(Box<Guarded>),
}

impl Commands {
    fn has_read_all(&self) -> bool {
        self.is_idle() && self.keys_unreachable == 0
    }

    /// Such items are some hundred times as large as the others. A log must be able to pin all its unapplied entries.
    pub fn make_room_for_collections(scenario: &mut Scenario) {
        scenario.log_bytes_max = scenario.log_bytes_max.max(8 << 10);
        scenario.settings.capacity_bytes *= 256;
        scenario.settings.inbound_bytes_per_second *= 256;
    }

    /// Puts `keys` into their databases.
    pub fn new(
        random: &mut SmallRng,
        servers: usize,
        keys: &mut [Bytes],
        Options { workload, evicts, .. }: Options,
    ) -> Self {
        keys.iter_mut().for_each(|key| any_database(random).qualify(key));
        Self {
            wall_clocks: WallClocks::new(random, servers),
            histories: vec![Vec::new(); keys.len()],
            unknown_calls: vec![0; keys.len()],
            open: BTreeMap::new(),
            idle: BTreeMap::new(),
            has_scripts: workload == Workload::Scripts,
            has_collections: workload == Workload::Collections,
            evicts,
            waiting: Vec::new(),
            timed_saves: vec![0; keys.len()],
            scan: List { count: 2, ..List::default() },
            keys_unreachable: 0,
            instant: 0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    fn may_write(&self, key: usize) -> bool {
        let writes = |open: &&Open| match &open.asked {
            Asked::Pipeline(client) => client.may_write(key),
            Asked::Guarded(guarded) => guarded.key == key,
            Asked::List(_) => false,
        };
        let writers = self.open.values().chain(&self.waiting).filter(writes).count();
        writers < WRITERS_PER_KEY && writers + self.unknown_calls[key] < UNKNOWN_CALLS_MAX
    }

    fn tick(&mut self) -> u64 {
        self.instant += 1;
        self.instant
    }
}

fn any_database(random: &mut SmallRng) -> Database {
    Database::new(pick(random, &DATABASES)).expect("there are 16")
}

impl World {
    fn commands(&mut self) -> &mut Commands {
        self.commands.as_mut().expect("this is the workload of commands")
    }

    pub fn send_commands(&mut self) -> Checked {
        let router = self.random.random_range(0..self.routers.len());
        if let Some(commands) = self.commands.as_mut().filter(|_| self.random.random_ratio(1, 20)) {
            commands.wall_clocks.set_one(&mut self.random);
        }
        if self.commands().has_scripts && self.random.random_ratio(2, 3) {
            return self.send_guarded(router);
        }
        if self.random.random_ratio(1, 8) {
            return self.send_list(router);
        }
        if self.random.random_bool(self.scenario.write_odds) {
            return self.send_writes(router);
        }
        // The sets overlap as the other workload's do, so that items are gathered and copied.
        let count = self.clients.keys.len();
        let (set, sets) = (self.random.random_range(0..count.div_ceil(10)), count.div_ceil(10));
        let mut keys: Vec<_> = (0..count).filter(|key| *key < 2 || key % sets == set).collect();
        keys.retain(|_| self.random.random_bool(0.8));
        self.send_reads(router, keys)
    }

    pub fn send_reads(&mut self, router: usize, mut keys: Vec<usize>) -> Checked {
        // One router's open queries share no key, which is how the observer tells them apart.
        keys.retain(|&key| !self.checks.fanout.is_asked(router, &self.clients.keys[key]));
        let reads = keys.into_iter().map(|key| self.draw_read(key)).collect();
        self.send_pipeline(router, reads, Vec::new());
        self.run_router(router)
    }

    fn draw_read(&mut self, key: usize) -> Request {
        let mut reads = draw_reads(&mut self.random, key);
        if self.commands().has_collections {
            draw_on_collection(&mut self.random, key, &mut reads, false);
        }
        reads.into_iter().map(|command| (key, command)).collect()
    }

    fn send_writes(&mut self, router: usize) -> Checked {
        let count = self.clients.keys.len();
        let first = self.random.random_range(0..count);
        let keys =
            (0..pick(&mut self.random, &[1, 1, 1, 4])).map(|offset| (first + offset) % count);
        self.send_writes_to(router, keys.collect())
    }

    fn send_writes_to(&mut self, router: usize, mut keys: Vec<usize>) -> Checked {
        let time = WallClocks::true_time(self.now);
        keys.retain(|&key| self.commands().may_write(key));
        let mut requests = Vec::new();
        for &key in &keys {
            let mut writes = draw_writes(&mut self.random, key, time);
            if self.commands().has_collections {
                draw_on_collection(&mut self.random, key, &mut writes, true);
            }
            requests.push(Request::from_iter(writes.into_iter().map(|command| (key, command))));
            // One that lies between two writes shares their commit. The last must wait for it.
            if self.random.random_ratio(1, 4) {
                requests.push(self.draw_read(key));
            }
        }
        if keys.len() > 1 && self.random.random() {
            requests = vec![requests.concat()];
        }
        self.send_pipeline(router, requests, keys);
        self.run_router(router)
    }

    fn send_list(&mut self, router: usize) -> Checked {
        let open = self.commands().open.values();
        if open.filter(|open| matches!(open.asked, Asked::List(_))).count() >= LISTERS {
            return Ok(());
        }
        let list = self.commands().scan.clone();
        if let Some(Ok(ticket)) = self.give_router(router, |it, now| it.list(now, list.clone())) {
            self.open(router, ticket, Asked::List(list));
        }
        self.run_router(router)
    }

    fn open(&mut self, router: usize, ticket: Ticket, asked: Asked) {
        let open = Open { start: self.commands().tick(), started_at: self.now, asked };
        self.commands().open.insert((router, ticket), open);
    }

    fn close(&mut self, router: usize, ticket: Ticket) -> Open {
        self.commands().open.remove(&(router, ticket)).expect("it was begun")
    }

    pub fn reads_answered(
        &mut self,
        router: usize,
        ticket: Ticket,
        answered: &Answered,
    ) -> Checked {
        self.checks.fanout.ended(router, ticket, Some(answered))?;
        let open = self.close(router, ticket);
        if matches!(open.asked, Asked::Guarded(_)) {
            self.guarded_answered(open, &answered.found[0]);
            return Ok(());
        }
        self.pipeline_answered(router, open, answered);
        Ok(())
    }

    pub fn commands_committed(
        &mut self,
        router: usize,
        ticket: Ticket,
        ended: Result<Committed, Uncommitted>,
    ) -> Checked {
        let open = self.close(router, ticket);
        if let Asked::Guarded(guarded) = &open.asked {
            self.check_time_order(guarded, ended.is_ok())?;
            self.guarded_committed(open, ended);
            return Ok(());
        }
        self.pipeline_committed(router, ticket, open, ended);
        Ok(())
    }

    /// A write of unknown outcome can't take effect any more.
    pub fn commands_resolved(&mut self, router: usize, ticket: Ticket) {
        let Commands { open, idle, .. } = self.commands();
        for (_, open) in open.iter_mut().filter(|((at, _), _)| *at == router) {
            if let Asked::Pipeline(client) = &mut open.asked {
                client.resolve(ticket);
            }
        }
        idle.get_mut(&router).into_iter().flatten().for_each(|client| client.resolve(ticket));
    }

    pub fn listed(&mut self, router: usize, ticket: Ticket, page: Option<Page>) -> Checked {
        let open = self.close(router, ticket);
        let (Asked::List(list), Some(page)) = (&open.asked, page) else { return Ok(()) };
        let mut covered = 0;
        for (key, name) in self.clients.keys.clone().iter().enumerate() {
            let is_covered = (list.from..page.next).contains(&Cursor::of(KeyHash::of(name)))
                && list.database.is_none_or(|database| database == Database::of(name));
            if is_covered && page.keys.contains(name) {
                covered += 1;
            } else if is_covered {
                self.record_call(
                    open.began(),
                    key,
                    &[Command::Exists],
                    Some(vec![Reply::Integer(0)]),
                );
            }
        }
        self.commands().scan = if page.next < Cursor::END {
            list.following(&page)
        } else {
            probe::hit("sim: a scan ended");
            let database = self.random.random::<bool>().then(|| any_database(&mut self.random));
            List { database, count: pick(&mut self.random, &[1, 3, 100]), ..List::default() }
        };
        ensure(covered == page.keys.len(), Promise::Latest, || {
            format!("{page:?} repeats a key, or has one outside {list:?}")
        })
    }

    fn record_call(
        &mut self,
        (start, started_at): (u64, Micros),
        key: usize,
        asked: &[Command],
        replies: Option<Vec<Reply>>,
    ) {
        let now = self.now;
        let commands = self.commands();
        commands.unknown_calls[key] += usize::from(replies.is_none());
        let clocks = commands.wall_clocks.between(started_at, now);
        let end = commands.tick();
        let may_evict = self.commands().evicts;
        let call = Call { start, end, clocks, may_evict, commands: asked.to_vec(), replies };
        self.note(format_args!("key {key}: {call:?}"));
        self.digest((key, start, end));
        self.tally.operations += 1;
        self.commands().histories[key].push(call);
    }

    /// A router has died: its reads have no answer, and its writes have unknown outcomes.
    pub fn abandon_commands(&mut self, router: usize) {
        let open = self.commands().open.extract_if(.., |&(at, _), _| at == router);
        for open in Vec::from_iter(open.map(|(_, open)| open)) {
            match &open.asked {
                Asked::Guarded(_) => {
                    self.guarded_committed(open, Err(Uncommitted::Unknown { keys: Vec::new() }))
                }
                Asked::Pipeline(client) => self.abandon_pipeline(open.began(), client),
                Asked::List(_) => {}
            }
        }
        self.commands().idle.remove(&router);
    }

    /// A server that still holds an item a second after every clock has passed its expiry.
    pub fn server_with_overdue_item(&self) -> Option<usize> {
        let earliest = self.commands.as_ref()?.wall_clocks.between(self.now, self.now).0;
        let mut cells = self.nodes().filter_map(|(server, node)| Some((server, node.cell()?)));
        let (server, _) = cells.find(|(_, cell)| {
            let mut expiries =
                self.clients.keys.iter().filter_map(|key| cell.inspect(key).expires_at);
            expiries.any(|expires_at| expires_at.0 + 1000 < earliest)
        })?;
        Some(server)
    }

    /// With the cluster quiescent, every router must reach every key. Then the histories are
    /// checked.
    pub fn conclude_commands(&mut self) -> Checked {
        // A real connection waits a deadline for its doubts to be resolved. These only pretend to.
        for _ in 0..30 {
            if self.commands().idle.values().flatten().any(|client| !client.doubts.is_empty()) {
                self.run_for(100 * MILLISECOND)?;
            }
        }
        let all = Vec::from_iter(0..self.clients.keys.len());
        if !self.can_read(&all)? && self.commands().wall_clocks.may_be_far_apart() {
            probe::hit("sim: the last reads failed for clocks that were far apart");
            // No replica shows the expiry of a key that has been released, and not yet adopted.
            for _ in 0..1000 {
                if !all.iter().any(|&key| self.is_between_cells(key)) {
                    break;
                }
                self.run_for(10 * MILLISECOND)?;
            }
            let lasting =
                Vec::from_iter(all.iter().copied().filter(|&it| !self.expires_between_clocks(it)));
            self.read_each(&lasting)?;
            self.commands
                .iter_mut()
                .for_each(|it| it.wall_clocks.leave_one_far_off(&mut self.random));
            self.run_for(STEP_BACK_DOUBT)?;
            self.read_each(&all)?;
            // A key that went early is read beside one that may be its twin only after this.
            if !self.can_read(&all)? && self.has_early_expiry() {
                self.give(huddle_wire::coordination::Order::AcceptClocks)?;
                self.run_for(STEP_BACK_DOUBT)?;
                self.can_read(&all)?;
            }
        }
        ensure(self.commands().has_read_all(), Promise::Rest, || {
            "some keys can't be read with everything up".into()
        })?;
        self.check_command_histories()
    }

    /// Whether a cell's status says that its clocks have yet to reach a time which it has used.
    fn has_early_expiry(&self) -> bool {
        let mut cells = self.nodes().filter_map(|(server, node)| Some((server, node.cell()?)));
        cells.any(|(server, cell)| {
            cell.status(self.servers[server].clock.read(self.now)).set_back_millis > 0
        })
    }

    fn read_each(&mut self, keys: &[usize]) -> Checked {
        keys.iter().try_for_each(|&key| {
            ensure(self.can_read(&[key])?, Promise::Rest, || {
                format!(
                    "no wrong clock concerns key {key}, and it can't be read with everything up"
                )
            })
        })
    }

    /// Has every router read the keys, and says whether all were answered.
    fn can_read(&mut self, keys: &[usize]) -> Result<bool, Violation> {
        self.commands().keys_unreachable = 0;
        for router in 0..self.routers.len() {
            self.send_reads(router, keys.to_vec())?;
        }
        for _ in 0..100 {
            if !self.commands().is_idle() {
                self.run_for(100 * MILLISECOND)?;
            }
        }
        Ok(self.commands().has_read_all())
    }

    fn is_between_cells(&self, key: usize) -> bool {
        let cells = self.nodes().filter_map(|(_, node)| node.cell());
        let held = Vec::from_iter(cells.map(|cell| cell.inspect(&self.clients.keys[key])));
        held.iter().all(|it| it.owned.is_none()) && held.iter().any(|it| !it.staged_by.is_empty())
    }

    fn expires_between_clocks(&mut self, key: usize) -> bool {
        let read_by = self.now + STEP_BACK_DOUBT;
        let latest = self.commands().wall_clocks.between(read_by, read_by).1;
        let cells = self.nodes().filter_map(|(_, node)| node.cell());
        cells.map(|cell| cell.inspect(&self.clients.keys[key])).any(|it| {
            let value = it.owned.and_then(|(_, value)| value);
            it.expires_at.is_some_and(|at| at.0 <= latest)
                && value.is_some_and(|it| !huddle_commands::is_placeholder(&it))
        })
    }

    pub fn check_command_histories(&mut self) -> Checked {
        self.commands().histories.iter().enumerate().try_for_each(|(key, history)| {
            let is_sound = search(history).expect("few enough calls overlap to be checked");
            ensure(is_sound, Promise::Latest, || format!("key {key}'s history isn't linearizable"))
        })
    }
}
