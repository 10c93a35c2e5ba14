//! Three real coordinator replicas in virtual time, among scripted servers and cells.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use huddle_base::Time;
use huddle_coordinator::{Config, Coordinator};
use huddle_replica::Replica;
use huddle_store::memory_disk::MemoryDisk;
use huddle_wire::control::Notice;
use huddle_wire::coordination::{
    Directive, DiskUse, Effect, Heartbeat, HeartbeatReply, Order, Report,
};
use huddle_wire::peer::{CellMessage, Output, PeerMessage};
use huddle_wire::policy::Demand;
use huddle_wire::rolling::{Mark, Program};
use huddle_wire::version::{FormatVersion, Supported, Versions, WIRE_VERSION};
use huddle_wire::{
    CellId, CellStage, ConnectionId, Group, Map, RequestId, Seats, ServerEntry, ServerId, Settings,
    SlotRange,
};

const STEP: Duration = Duration::from_millis(10);
const HOSTS: Seats = Seats::new(0, [ServerId(0), ServerId(1), ServerId(2)]);
pub const REPLACE_AFTER: Duration = Duration::from_secs(30);

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub struct Host {
    pub coordinator: Option<Coordinator>,
    pub disk: MemoryDisk,
    pub paused: bool,
    /// How fast its clock runs, in thousandths.
    pub rate: u64,
    clock: Time,
}

/// A cell that does as its script says.
#[derive(Default)]
pub struct FakeCell {
    /// Permits that it asks for in every report.
    pub wants: u32,
    /// While set, it keeps its permits unspent, and says nothing.
    pub frozen: bool,
    pub bytes: u64,
    pub drained: bool,
    pub slots: Vec<(SlotRange, u32)>,
    pub directive: Option<Directive>,
    pub moved: u64,
    applied: u64,
}

pub struct World {
    pub elapsed: Duration,
    pub hosts: [Host; 3],
    pub servers: u32,
    /// A letter for each server's domain.
    pub domains: &'static str,
    /// The servers that give another data address than their own.
    pub addresses: BTreeMap<u32, String>,
    /// Servers that send no heartbeat.
    pub silent: BTreeSet<u32>,
    /// Servers that support the next format too.
    pub upgraded: BTreeSet<u32>,
    /// Servers whose folders don't follow the map's minimum.
    pub unsynced: BTreeSet<u32>,
    pub oldest_caller: Option<FormatVersion>,
    pub restarts: BTreeMap<u32, u64>,
    /// Those of their tables, unless zero.
    pub hashes: BTreeMap<u32, u32>,
    /// Servers that say that they haven't caught up.
    pub lagging: BTreeSet<u32>,
    /// The disks that each server has had.
    pub disks: BTreeMap<u32, BTreeSet<Group>>,
    pub disk_uses: BTreeMap<u32, DiskUse>,
    pub replies: BTreeMap<u32, HeartbeatReply>,
    pub cells: BTreeMap<CellId, FakeCell>,
    /// When items moved, by the true clock, and how many.
    pub moves: Vec<(Duration, u64)>,
    pub map: Option<Arc<Map>>,
    /// The time that the coordinator's own code has taken.
    pub busy: Duration,
    founders: usize,
    settings: Settings,
    notices: Vec<Notice>,
    lives: u64,
}

impl World {
    /// A world in which nothing has happened yet.
    pub fn new(servers: u32, founders: usize, move_budget: u64) -> Self {
        let host = |()| {
            let disk = MemoryDisk::instant();
            Host { coordinator: None, disk, paused: false, rate: 1000, clock: Time::ZERO }
        };
        let mut world = Self {
            elapsed: Duration::ZERO,
            hosts: [(); 3].map(host),
            servers,
            domains: "",
            addresses: BTreeMap::new(),
            upgraded: BTreeSet::new(),
            unsynced: BTreeSet::new(),
            oldest_caller: None,
            restarts: BTreeMap::new(),
            hashes: BTreeMap::new(),
            silent: BTreeSet::new(),
            lagging: BTreeSet::new(),
            disks: BTreeMap::new(),
            disk_uses: BTreeMap::new(),
            replies: BTreeMap::new(),
            cells: BTreeMap::new(),
            moves: Vec::new(),
            map: None,
            busy: Duration::ZERO,
            founders,
            settings: Settings { move_budget: move_budget.into(), ..Settings::default() },
            notices: Vec::new(),
            lives: 0,
        };
        (0..3).for_each(|host| world.start(host));
        world
    }

    /// A world whose cells are all active.
    pub fn founded(servers: u32, founders: usize, move_budget: u64) -> Self {
        let mut world = Self::new(servers, founders, move_budget);
        world.run(seconds(8));
        assert!(world.map().cells.iter().all(|cell| cell.stage == CellStage::Active));
        world
    }

    /// Starts or restarts a host. Its clock begins anywhere, as a real one does.
    pub fn start(&mut self, host: usize) {
        self.lives += 1;
        let me = HOSTS.servers[host];
        let host = &mut self.hosts[host];
        host.coordinator = None;
        host.clock = Time::ZERO + seconds(self.lives * 7919 % 1000);
        let config = huddle_replica::Config::new(me, HOSTS, self.lives);
        let mut replica = Replica::new(config, host.disk.open(), host.clock);
        replica.seed(host.clock, &huddle_wire::seeding::Seed::of_new_group(HOSTS));
        let (founders, settings) = (self.founders, self.settings.clone());
        let config = Config {
            me,
            places_by_tag: true,
            founders,
            settings,
            replace_after: Some(REPLACE_AFTER),
            calls_data_ports: true,
        };
        host.coordinator = Some(Coordinator::new(config, replica));
    }

    pub fn map(&self) -> &Map {
        self.map.as_ref().expect("the cluster is founded")
    }

    pub fn holders(&self, cell: usize) -> [u32; 3] {
        self.map().cells[cell].seats.servers.map(|server| server.0)
    }

    pub fn cell(&mut self, cell: u16) -> &mut FakeCell {
        self.cells.get_mut(&CellId(cell)).expect("the cell exists")
    }

    pub fn leader(&self) -> Option<usize> {
        let leads = |host: &Host| host.coordinator.as_ref().is_some_and(Coordinator::leads);
        self.hosts.iter().position(|host| !host.paused && leads(host))
    }

    pub fn log_length(&self) -> u64 {
        let coordinators = self.hosts.iter().filter_map(|host| host.coordinator.as_ref());
        coordinators.map(|it| it.replica().last_index()).max().unwrap_or(0)
    }

    pub fn moved(&self) -> u64 {
        self.moves.iter().map(|&(_, count)| count).sum()
    }

    /// The most items that moved in any 60 seconds.
    pub fn busiest_minute(&self) -> u64 {
        let minute_from = |&(start, _): &(Duration, u64)| {
            let within =
                self.moves.iter().filter(|&&(at, _)| start <= at && at <= start + seconds(60));
            within.map(|&(_, count)| count).sum()
        };
        self.moves.iter().map(minute_from).max().unwrap_or(0)
    }

    pub fn order(&mut self, order: Order) -> Result<Effect, String> {
        let host = &mut self.hosts[self.leader().expect("there is a leader")];
        let coordinator = host.coordinator.as_mut().expect("the leader runs");
        let ticket = coordinator.issue_ticket().expect("it leads");
        coordinator.handle_order(host.clock, ConnectionId(1), RequestId(1), ticket, order);
        for _ in 0..1000 {
            self.step();
            match self.notices.pop() {
                Some(Notice::Ordered { result, .. }) => return result,
                Some(other) => panic!("the order got {other:?}"),
                None => {}
            }
        }
        panic!("the order got no answer");
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.elapsed + span;
        while self.elapsed < end {
            self.step();
        }
    }

    fn step(&mut self) {
        self.elapsed += STEP;
        self.hosts
            .iter_mut()
            .for_each(|host| host.clock = host.clock + STEP * host.rate as u32 / 1000);
        let tick = (self.elapsed.as_millis() / STEP.as_millis()) as u32;
        let due = (tick % 100..self.servers).step_by(100);
        let mut inputs: Vec<_> = due.filter_map(|server| self.heartbeat(server)).collect();
        inputs.extend(self.reports(tick));
        let to_all = |(from, message): &(ServerId, PeerMessage)| {
            HOSTS.servers.map(|to| (*from, to, message.clone()))
        };
        let mut network: VecDeque<_> = inputs.iter().flat_map(to_all).collect();
        loop {
            (0..3).for_each(|host| self.advance(host, &mut network));
            if network.is_empty() {
                return;
            }
            network.drain(..).for_each(|(from, to, message)| self.deliver(from, to, message));
        }
    }

    fn program(&self, server: u32) -> Program {
        let newest = FormatVersion(WIRE_VERSION.0 + u16::from(self.upgraded.contains(&server)));
        let minimum = self.map.as_ref().map(|map| map.formats.minimum);
        let minimum = minimum.filter(|_| !self.unsynced.contains(&server)).or(Some(WIRE_VERSION));
        Program {
            release: newest.to_string(),
            versions: Versions { supported: Supported { oldest: WIRE_VERSION, newest }, minimum },
            oldest_caller: self.oldest_caller,
            is_ready: !self.lagging.contains(&server),
        }
    }

    fn heartbeat(&mut self, server: u32) -> Option<(ServerId, PeerMessage)> {
        if self.silent.contains(&server) {
            return None;
        }
        let (id, program) = (ServerId(server), self.program(server));
        let groups = self.map.iter().flat_map(|map| {
            let groups = map.cell_of(id).map(Group::Cell).into_iter().chain([Group::Coordinator]);
            groups.filter_map(|group| Some((group, map.seats(group)?)))
        });
        let seated = groups.filter(|(_, seats)| seats.servers.contains(&id));
        let mut ready: Vec<_> = seated.map(|(group, seats)| (group, seats.generation)).collect();
        let disks = self.disks.entry(server).or_default();
        disks.extend(ready.iter().map(|&(group, _)| group));
        ready.retain(|_| !self.lagging.contains(&server));
        // A spare copies a cell at once.
        let copied = self.map.iter().filter_map(|map| {
            let group = Group::Cell(map.seating.cell_copied_by(id)?);
            Some((group, map.seats(group)?.generation))
        });
        ready.extend(copied);
        let is_new = |cell| {
            let entry = self.map.as_ref().and_then(|map| Some((map, map.cell(cell)?)));
            entry.is_some_and(|(map, it)| map.lets_start_empty(it))
        };
        let seeded = ready.iter().find_map(|&(group, generation)| match group {
            Group::Cell(cell) if is_new(cell) => Some((cell, generation)),
            _ => None,
        });
        ready.retain(|it| seeded.is_none() || it.0 == Group::Coordinator);
        let (address, peer_address) = (format!("host{server}:1"), format!("host{server}:2"));
        let address = self.addresses.get(&server).cloned().unwrap_or(address);
        let domain = self.domains.chars().skip(server as usize).take(1).collect();
        let heartbeat = Heartbeat {
            shelf: None,
            health: None,
            usage: None,
            disk: self.disk_uses.get(&server).copied(),
            program,
            marks: vec![Mark { index: 1, hash: self.hashes.get(&server).copied().unwrap_or(0) }],
            server: ServerEntry { id, address, peer_address, domain },
            incarnation: 1 + self.restarts.get(&server).unwrap_or(&0),
            wants_reply: false,
            map_version: self.map.as_ref().map_or(0, |map| map.version),
            ready,
            seeded,
            disks: disks.iter().copied().collect(),
            vacated: self.replies.get(&server).is_some_and(|reply| reply.vacate),
        };
        Some((id, PeerMessage::Heartbeat(heartbeat)))
    }

    /// Each cell spends what it holds and reports: once a second, or five times if it wants more.
    fn reports(&mut self, tick: u32) -> Vec<(ServerId, PeerMessage)> {
        let Some(map) = self.map.clone() else { return Vec::new() };
        let mut reports = Vec::new();
        for (cell, entry) in map.live_cells() {
            let slots = || entry.founding_slots.map(|slots| (slots, 0)).into_iter().collect();
            let fake_cell = (self.cells.entry(cell))
                .or_insert_with(|| FakeCell { slots: slots(), ..FakeCell::default() });
            let period = if fake_cell.wants > 0 { 20 } else { 100 };
            if fake_cell.frozen || tick % period != u32::from(cell.0) % period {
                continue;
            }
            let granted = fake_cell.directive.as_ref().map_or(0, |it| it.granted_total);
            if granted > fake_cell.moved {
                self.moves.push((self.elapsed, granted - fake_cell.moved));
                fake_cell.moved = granted;
            }
            fake_cell.applied += 1;
            let report = Report {
                granted_total: 0,
                cell,
                applied: fake_cell.applied,
                founded: entry.stage != CellStage::New,
                format: map.formats.active,
                bytes: fake_cell.bytes,
                peak_bytes: fake_cell.bytes,
                capacity_serial: map.capacity_serial,
                rules_serial: map.capacity_serial,
                tally: None,
                last_event: Default::default(),
                landings: Default::default(),
                items: 0,
                drained: fake_cell.drained,
                moved_total: fake_cell.moved,
                paid_for_copies: 0,
                returned_total: 0,
                permits_needed: fake_cell.wants,
                is_paused: false,
                removed: Default::default(),
                demand: Demand::default(),
                slots: fake_cell.slots.clone(),
                recovery: None,
                routers: Default::default(),
                counter: Default::default(),
                disk: None,
            };
            reports.push((entry.seats.servers[0], PeerMessage::Report(report)));
        }
        reports
    }

    fn advance(&mut self, index: usize, network: &mut VecDeque<(ServerId, ServerId, PeerMessage)>) {
        let host = &mut self.hosts[index];
        let Some(coordinator) = host.coordinator.as_mut().filter(|_| !host.paused) else { return };
        let started = std::time::Instant::now();
        coordinator.advance(host.clock);
        self.busy += started.elapsed();
        while let Some(server) = coordinator.poll_data_port_call() {
            let is_own = server.address == format!("host{}:1", server.id);
            let result = if is_own { Ok(()) } else { Err("connection refused".to_owned()) };
            coordinator.handle_data_port_call(host.clock, &server, result);
        }
        while let Some(output) = coordinator.poll_output() {
            match output {
                Output::Peer(to, message) => network.push_back((HOSTS.servers[index], to, message)),
                Output::Notice(_, notice) => self.notices.push(notice),
                Output::Reply(..) => panic!("the coordinator serves no data"),
            }
        }
        let version = |map: Option<&Arc<Map>>| map.map(|map| map.version);
        if version(coordinator.map()) > version(self.map.as_ref()) {
            self.map = coordinator.map().cloned();
        }
    }

    fn deliver(&mut self, from: ServerId, to: ServerId, message: PeerMessage) {
        match message {
            PeerMessage::Cell {
                cell,
                message:
                    CellMessage::Directive(directive)
                    | CellMessage::DirectiveWithShare { directive, .. },
            } => {
                self.cell(cell.0).directive = Some(directive);
            }
            PeerMessage::HeartbeatReply(reply) => {
                self.disks.entry(to.0).or_default().retain(|disk| !reply.discard.contains(disk));
                self.replies.insert(to.0, reply);
            }
            message => {
                let Some(host) = self.hosts.get_mut(to.0 as usize) else { return };
                let Some(it) = host.coordinator.as_mut().filter(|_| !host.paused) else { return };
                let started = std::time::Instant::now();
                match message {
                    PeerMessage::CoordinatorReplica(message) => {
                        it.handle_message(host.clock, from, message);
                    }
                    PeerMessage::Heartbeat(heartbeat) => it.handle_heartbeat(host.clock, heartbeat),
                    PeerMessage::Report(report) => it.handle_report(host.clock, from, report),
                    _ => {}
                }
                self.busy += started.elapsed();
            }
        }
    }
}
