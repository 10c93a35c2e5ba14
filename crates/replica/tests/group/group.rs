//! The servers and the network between them, a millisecond at a time, checked after each.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use huddle_replica::{Config, Position, ProposeError, ReadCheck, Replica, Timing};
use huddle_wire::replica::ReplicaMessage;
use huddle_wire::{SeatChange, Seats, ServerId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::checker::Checker;
use crate::server::Server;

/// Small, so that a few hundred writes trim the log and a snapshot has many pages.
pub const LOG_BYTES_MAX: usize = 8 << 10;

pub type Packet = (usize, usize, ReplicaMessage);

pub struct Group {
    /// Indexed by id.
    pub servers: Vec<Server>,
    /// A machine that is paused, while another has its id.
    pub absent: Option<Server>,
    pub seats: Seats,
    pub checker: Checker,
    pub random: SmallRng,
    pub millis: u64,
    pub delay_millis: RangeInclusive<u64>,
    /// The chance that a message is lost, and again that it is repeated up to five seconds later.
    pub mishap_chance: f64,
    /// The chance, in each millisecond of a random run, that a server without a lease gets a read.
    pub read_chance: f64,
    /// Senders and receivers between which everything is lost.
    pub cuts: BTreeSet<(usize, usize)>,
    /// What the cuts have swallowed.
    pub swallowed: Vec<Packet>,
    /// What spares are started with.
    pub timing: Timing,
    under_way: BTreeMap<u64, Vec<Packet>>,
    /// The term and the true end of the last promise to a third party.
    promise: (u64, u64),
}

impl Group {
    /// Three new servers that haven't started.
    pub fn unstarted(seed: u64) -> Self {
        let seats = Seats::new(0, [0, 1, 2].map(ServerId));
        let config = |me| Config { log_bytes_max: LOG_BYTES_MAX, ..Config::new(me, seats, 0) };
        Self {
            servers: seats.servers.map(config).map(Server::of_new_group).into(),
            absent: None,
            seats,
            checker: Checker::default(),
            random: SmallRng::seed_from_u64(seed),
            millis: 0,
            delay_millis: 1..=1,
            mishap_chance: 0.0,
            read_chance: 0.0,
            cuts: BTreeSet::new(),
            swallowed: Vec::new(),
            timing: Timing::default(),
            under_way: BTreeMap::new(),
            promise: (0, 0),
        }
    }

    /// A group that server 0 leads, in which all three may read.
    pub fn started() -> Self {
        let mut group = Self::unstarted(1);
        (0..3).for_each(|server| group.start(server));
        group.settle();
        assert_eq!(group.leader(), Some(0));
        group
    }

    pub fn start(&mut self, server: usize) {
        self.servers[server].start(self.random.random());
    }

    pub fn crash(&mut self, server: usize) {
        self.servers[server].crash();
    }

    /// Stops a server as `SIGTERM` does.
    pub fn stop(&mut self, server: usize) {
        let now = self.servers[server].now;
        self.replica_mut(server).resign(now);
        self.wait_until("it has resigned", |group| group.replica(server).has_resigned());
        self.crash(server);
        self.run(*self.delay_millis.end());
    }

    pub fn wipe(&mut self, server: usize) {
        self.crash(server);
        self.servers[server].disk.wipe();
    }

    /// Pauses a server, and starts another machine with its id, at its address, on an empty disk.
    pub fn start_stand_in(&mut self, server: usize) {
        let config = Config { seats: self.seats, ..self.servers[server].config.clone() };
        self.absent = Some(Server::new(config));
        self.swap_machines(server);
        self.start(server);
    }

    /// Pauses the machine that has this id, and wakes the other.
    pub fn swap_machines(&mut self, server: usize) {
        std::mem::swap(&mut self.servers[server], self.absent.as_mut().expect("there are two"));
    }

    /// Starts a new server in a seat. Nobody else is told.
    pub fn replace(&mut self, seat: usize) -> usize {
        self.start_spare(seat, None)
    }

    /// The same, as the coordinator changes its own seats: by the last entry that was applied.
    pub fn hand_over(&mut self, seat: usize) -> usize {
        self.hand_over_by(seat, self.checker.last_applied())
    }

    /// The same, by an earlier entry.
    pub fn hand_over_by(&mut self, seat: usize, entry: Position) -> usize {
        let (former, successor) = (self.seats.servers[seat], ServerId(self.servers.len() as u32));
        self.start_spare(seat, Some(SeatChange { former, successor, entry }))
    }

    fn start_spare(&mut self, seat: usize, change: Option<SeatChange>) -> usize {
        let spare = self.servers.len();
        self.seats.change = change;
        self.seats.generation += 1;
        self.seats.servers[seat] = ServerId(spare as u32);
        let config = Config::new(self.seats.servers[seat], self.seats, 0);
        let timing = self.timing;
        self.servers.push(Server::new(Config { log_bytes_max: LOG_BYTES_MAX, timing, ..config }));
        self.start(spare);
        spare
    }

    /// Only `servers` enter. The others stop, and nothing that was sent so far is heard.
    pub fn begin_generation(&mut self, servers: &[usize], seats: Seats) {
        (self.seats, self.absent, self.promise) = (seats, None, (0, 0));
        self.under_way.clear();
        for (id, server) in self.servers.iter_mut().enumerate() {
            (server.config.seats, server.is_unchecked) = (seats, false);
            server.inbox.clear();
            server.reads.clear();
            if !servers.contains(&id) {
                server.crash();
            }
        }
    }

    pub fn cut(&mut self, one: usize, other: usize) {
        self.cuts.extend([(one, other), (other, one)]);
    }

    pub fn isolate(&mut self, server: usize) {
        (0..self.servers.len()).for_each(|other| self.cut(server, other));
    }

    pub fn heal(&mut self) {
        self.cuts.clear();
    }

    pub fn replica(&self, server: usize) -> &Replica {
        self.servers[server].replica.as_ref().expect("the server runs")
    }

    pub fn replica_mut(&mut self, server: usize) -> &mut Replica {
        self.servers[server].replica.as_mut().expect("the server runs")
    }

    pub fn seated(&self) -> [usize; 3] {
        self.seats.servers.map(|id| id.0 as usize)
    }

    pub fn joined(&self, server: usize) -> bool {
        self.servers[server].replica.as_ref().is_some_and(Replica::joined)
    }

    pub fn may_read(&self, server: usize) -> bool {
        let server = &self.servers[server];
        server.replica.as_ref().is_some_and(|replica| replica.may_read(server.now))
    }

    /// The leader that has a lease.
    pub fn leader(&self) -> Option<usize> {
        (0..self.servers.len())
            .find(|server| self.may_read(*server) && self.replica(*server).leads())
    }

    pub fn propose(&mut self, server: usize) -> Result<Position, ProposeError> {
        let command = Bytes::copy_from_slice(&self.random.random::<[u8; 16]>());
        self.replica_mut(server).propose(command)
    }

    /// Writes one after another, each once the last has been applied.
    pub fn write(&mut self, count: usize) {
        for _ in 0..count {
            self.wait_until("a leader is elected", |group| group.leader().is_some());
            let position = self.propose(self.leader().unwrap()).unwrap();
            self.wait_until("the write is applied", |group| group.checker.is_applied(position));
        }
    }

    /// A read arrives at a server that has no lease.
    pub fn begin_read(&mut self, server: usize) -> Option<ReadCheck> {
        let now = self.servers[server].now;
        let check = self.replica_mut(server).request_read_check(now)?;
        self.servers[server].reads.push((check, self.checker.applied()));
        Some(check)
    }

    /// Lets a leader promise something to a third party.
    pub fn grant(&mut self, server: usize) {
        let now = self.servers[server].now;
        if let Some(span) = self.replica_mut(server).grant_span(now) {
            self.promise = (self.replica(server).term(), self.millis + span.as_millis() as u64);
        }
    }

    /// Waits until all three hold the whole history and may read it.
    pub fn settle(&mut self) {
        self.wait_until("the group settles", |group| {
            let is_current = |server| group.replica(server).applied() == group.checker.applied();
            group.seated().into_iter().all(|server| group.may_read(server) && is_current(server))
        });
        self.seated().into_iter().for_each(|server| self.checker.check_table(self.replica(server)));
    }

    /// Returns how many simulated milliseconds it took.
    #[track_caller]
    pub fn wait_until(&mut self, what: &str, holds: impl Fn(&Self) -> bool) -> u64 {
        let began = self.millis;
        while !holds(self) {
            let is_stuck = self.millis >= began + 60_000;
            assert!(!is_stuck, "stuck: waited a minute until {what}: {}", self.describe());
            self.run(1);
        }
        self.millis - began
    }

    fn describe(&self) -> String {
        let running =
            self.servers.iter().filter_map(|it| Some((it.config.me, it.replica.as_ref()?)));
        let line = |(id, it): (_, &Replica)| {
            let (last, wait, exclusions) = (it.last(), it.wait(), Vec::from_iter(it.exclusions()));
            format!("\n{id}: joined {}, {last:?}, {wait:?}, {exclusions:?}", it.joined())
        };
        format!("{:?}{}", self.seats, running.map(line).collect::<String>())
    }

    pub fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.millis += 1;
            self.servers.iter_mut().chain(&mut self.absent).for_each(Server::tick);
            for packet in self.under_way.remove(&self.millis).unwrap_or_default() {
                self.deliver(packet);
            }
            for from in 0..self.servers.len() {
                for (to, message) in self.servers[from].run(&mut self.checker) {
                    self.post((from, to.0 as usize, message));
                }
            }
            self.check();
        }
    }

    pub fn deliver(&mut self, (from, to, message): Packet) {
        if self.servers[to].replica.is_some() {
            self.servers[to].inbox.push((ServerId(from as u32), message));
        }
    }

    /// Takes what the cuts have swallowed between two servers, as far as it is `wanted`, and drops the rest.
    pub fn take_swallowed(
        &mut self,
        between: (usize, usize),
        wanted: fn(&ReplicaMessage) -> bool,
    ) -> Vec<Packet> {
        self.swallowed.drain(..).filter(|it| (it.0, it.1) == between && wanted(&it.2)).collect()
    }

    /// Runs with a cut that lets all but the `lost` messages through, and returns those.
    pub fn run_losing(
        &mut self,
        millis: u64,
        between: (usize, usize),
        lost: fn(&ReplicaMessage) -> bool,
    ) -> Vec<Packet> {
        let mut all_lost = Vec::new();
        self.cuts.insert(between);
        for _ in 0..millis {
            self.run(1);
            for packet in self.take_swallowed(between, |_| true) {
                if lost(&packet.2) { all_lost.push(packet) } else { self.deliver(packet) }
            }
        }
        all_lost
    }

    fn post(&mut self, packet: Packet) {
        if self.cuts.contains(&(packet.0, packet.1)) {
            return self.swallowed.push(packet);
        }
        if self.random.random_bool(self.mishap_chance) {
            let arrival = self.millis + self.random.random_range(1..5000);
            self.under_way.entry(arrival).or_default().push(packet.clone());
        }
        if !self.random.random_bool(self.mishap_chance) {
            let arrival = self.millis + self.random.random_range(self.delay_millis.clone());
            self.under_way.entry(arrival).or_default().push(packet);
        }
    }

    /// Paused servers are checked too: they might wake at any instant.
    fn check(&mut self) {
        let checked = self.servers.iter().chain(&self.absent).filter(|it| !it.is_unchecked);
        let running = checked.filter_map(|server| Some((server, server.replica.as_ref()?)));
        for (server, replica) in running.clone() {
            self.checker.check_replica(server.config.me, replica, server.now);
            if replica.applied() < self.checker.applied() {
                running.clone().for_each(|(_, witness)| self.checker.check_pair(replica, witness));
            }
        }
        let (term, ends) = self.promise;
        let is_kept = self.millis >= ends || self.checker.highest_led_term() == term;
        assert!(is_kept, "stale read: a new leader serves while a grant lives");
    }
}
