//! A fake cluster for one router: cells that answer from one shared table, a millisecond later.

mod commits;
mod holders;
mod servers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Wake, Waker};
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, UnixMillis};
use huddle_commands::changes::{Change, Written, commit_of, written};
use huddle_router::{Answered, Options, Output, Port, Resolution, Router, Ticket, Want};
use huddle_wire::control::{Control, Notice};
use huddle_wire::copies::*;
use huddle_wire::cutoff::Cutoffs;
use huddle_wire::data::*;
use huddle_wire::*;

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn keys(prefix: &str, count: usize) -> Vec<Bytes> {
    (0..count).map(|number| Bytes::from(format!("{prefix}{number}"))).collect()
}

pub fn seats(cell: CellId) -> [ServerId; 3] {
    [0, 1, 2].map(|seat| ServerId(u32::from(cell.0) * 3 + seat))
}

/// Each cell's seats are in `zone-0`, `zone-1` and `zone-2`.
fn server_entry(id: u32) -> ServerEntry {
    let (address, peer_address) = Default::default();
    ServerEntry { id: ServerId(id), address, peer_address, domain: format!("zone-{}", id % 3) }
}

fn cell_of(server: ServerId) -> CellId {
    CellId((server.0 / 3) as u16)
}

pub struct Item {
    pub value: Bytes,
    pub cell: CellId,
}

pub struct FakeCluster {
    pub router: Router,
    pub now: Time,
    /// The true map. The router gets it when it asks.
    pub map: Map,
    pub items: BTreeMap<Bytes, Item>,
    pub holders: BTreeMap<ServerId, holders::Holder>,
    /// The most hints in one page.
    pub page_items: usize,
    /// Each cell's term and leader.
    pub leaders: Vec<(u64, Option<ServerId>)>,
    pub dead: BTreeSet<ServerId>,
    pub paused: BTreeSet<ServerId>,
    /// What is added to the time that these servers take over a request.
    pub delays: BTreeMap<ServerId, Duration>,
    /// The same, for time that they measure as a wait.
    pub queues: BTreeMap<ServerId, Duration>,
    /// These servers take so long over each request, one after another.
    pub service_times: BTreeMap<ServerId, Duration>,
    free_at: BTreeMap<ServerId, Time>,
    /// These servers refuse all that is over them. The others' cutoffs follow their waits, as real ones do.
    pub cutoffs: BTreeMap<ServerId, Cutoffs>,
    controls_of_cutoffs: BTreeMap<ServerId, huddle_node::CutoffControl>,
    /// Leaders that refuse every write as overloaded.
    pub busy: BTreeSet<ServerId>,
    /// Servers whose sockets take nothing.
    pub clogged: BTreeSet<ServerId>,
    /// Servers that keep to an old term, and still believe that they lead.
    pub deposed: BTreeMap<ServerId, u64>,
    /// How far these servers' logs are ahead of the others'.
    pub ahead: BTreeMap<ServerId, u64>,
    pub loads: BTreeMap<ServerId, u32>,
    /// How long a connection takes to open.
    pub handshake: Duration,
    /// Cells that have heard of no recovery. They answer every router, and give it no map.
    pub given_up: BTreeSet<CellId>,
    /// Whether leaders enrol the router. Otherwise it needs its guard.
    pub enrols: bool,
    /// What replies say, and the epoch in which leaders enrol.
    pub floor: u32,
    /// Where each ping went.
    pub pings: Vec<ServerId>,
    /// Everything else that was written to a socket.
    pub requests: Vec<(ServerId, Request)>,
    pub controls: Vec<(ServerId, Control)>,
    /// The queries that were refused for overload.
    pub refused: BTreeSet<Ticket>,
    open: BTreeSet<(ServerId, Port)>,
    connecting_since: BTreeMap<(ServerId, Port), Time>,
    requested_at: BTreeMap<RequestId, Time>,
    in_transit: Vec<Output>,
    answered: BTreeMap<Ticket, Answered>,
    pub writing: BTreeMap<Ticket, Vec<Change>>,
    written: BTreeMap<Ticket, Vec<Written>>,
    pub resolved: BTreeMap<Ticket, Resolution>,
    pub listed: BTreeMap<Ticket, Option<keyspace::Page>>,
    commits: commits::Commits,
    /// For a sibling, the first router, with its own copy of the cluster. It runs in step.
    first: Option<Box<FakeCluster>>,
    woken: Arc<Woken>,
}

#[derive(Default)]
struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl FakeCluster {
    /// A router that hasn't yet spoken to anybody. Each cell's second seat leads.
    pub fn cold(cells: u16, options: Options) -> Self {
        let entry = |cell| CellEntry {
            seats: Seats::new(0, seats(CellId(cell))),
            stage: CellStage::Active,
            founding_slots: None,
        };
        let map = Map {
            formats: huddle_wire::version::Formats::at(huddle_wire::version::WIRE_VERSION),
            version: 1,
            servers: (0..u32::from(cells) * 3).map(server_entry).collect(),
            cells: (0..cells).map(entry).collect(),
            coordinator: entry(0).seats,
            homes: Homes::even(cells),
            settings: Settings::default(),
            capacity_serial: 0,
            losses: Default::default(),
            is_budget_ordered: false,
            ancestry: Default::default(),
            seating: Default::default(),
            places_by_tag: true,
            ordered: Default::default(),
            service: Default::default(),
            promised: huddle_wire::Promised::at_founding(&Settings::default(), 0),
        };
        let now = Time::ZERO + Duration::from_secs(100);
        Self {
            router: Router::new(RouterId(7), options, Arc::new(map.clone()), now),
            now,
            map,
            leaders: (0..cells).map(|cell| (1, Some(seats(CellId(cell))[1]))).collect(),
            items: BTreeMap::new(),
            holders: BTreeMap::new(),
            page_items: 16,
            dead: BTreeSet::new(),
            paused: BTreeSet::new(),
            delays: BTreeMap::new(),
            queues: BTreeMap::new(),
            requested_at: BTreeMap::new(),
            service_times: BTreeMap::new(),
            free_at: BTreeMap::new(),
            cutoffs: BTreeMap::new(),
            controls_of_cutoffs: BTreeMap::new(),
            busy: BTreeSet::new(),
            clogged: BTreeSet::new(),
            deposed: BTreeMap::new(),
            ahead: BTreeMap::new(),
            loads: BTreeMap::new(),
            handshake: Duration::ZERO,
            given_up: BTreeSet::new(),
            enrols: true,
            floor: 0,
            pings: Vec::new(),
            requests: Vec::new(),
            controls: Vec::new(),
            refused: BTreeSet::new(),
            open: BTreeSet::new(),
            connecting_since: BTreeMap::new(),
            in_transit: Vec::new(),
            answered: BTreeMap::new(),
            writing: BTreeMap::new(),
            written: BTreeMap::new(),
            resolved: BTreeMap::new(),
            listed: BTreeMap::new(),
            commits: Default::default(),
            first: None,
            woken: Arc::default(),
        }
    }

    /// The same cluster, as a sibling of this router sees it.
    pub fn sibling(self) -> Self {
        let router = Router::sibling(Arc::clone(self.router.common()));
        let fresh = Self::cold(self.map.cells.len() as u16, Options::default());
        self.router.set_waker(&Waker::from(Arc::clone(&self.woken)));
        router.set_waker(&Waker::from(Arc::clone(&fresh.woken)));
        Self { router, now: self.now, first: Some(Box::new(self)), ..fresh }
    }

    pub fn first(&mut self) -> &mut Self {
        self.first.as_mut().expect("it is a sibling")
    }

    /// A router that has found every leader and read every snapshot.
    pub fn warm(cells: u16, options: Options) -> Self {
        let mut cluster = Self::cold(cells, options);
        cluster.wait(millis(1500));
        assert!(cluster.router.is_settled());
        cluster
    }

    /// The same, but no cell enrols it or answers its calls.
    pub fn unenrolled(cells: u16, options: Options) -> Self {
        let mut cluster = Self { enrols: false, ..Self::cold(cells, options) };
        cluster.wait(millis(1500));
        cluster
    }

    pub fn home(&self, key: &Bytes) -> CellId {
        self.map.home(KeyHash::of(key))
    }

    pub fn leader(&self, cell: CellId) -> ServerId {
        self.leaders[usize::from(cell.0)].1.expect("the cell has a leader")
    }

    pub fn elect(&mut self, cell: CellId, leader: Option<ServerId>) {
        let (term, _) = self.leaders[usize::from(cell.0)];
        self.leaders[usize::from(cell.0)] = (term + 1, leader);
    }

    /// Puts items in `cell`, or at home, without telling the router. A key is its own value.
    pub fn put(&mut self, keys: &[Bytes], cell: Option<CellId>) {
        for key in keys {
            let cell = cell.unwrap_or(self.home(key));
            self.items.insert(key.clone(), Item { value: key.clone(), cell });
        }
    }

    /// Has `cell`'s leader tell the router something.
    pub fn notify(&mut self, cell: CellId, notice: Notice) {
        self.router.handle_notice(self.now, self.leader(cell), notice);
        self.collect();
    }

    pub fn feed(&mut self, cell: CellId, after: u64, keys: &[Bytes]) {
        let arrived = keys.iter().map(|key| KeyHash::of(key)).collect();
        self.notify(
            cell,
            Notice::Feed {
                cell,
                map_version: 1,
                after,
                through: after,
                arrived,
                signs: Vec::new(),
            },
        );
    }

    pub fn kill(&mut self, server: ServerId) {
        self.dead.insert(server);
        for port in [Port::Data, Port::Peer] {
            if self.open.remove(&(server, port)) {
                self.router.handle_closed(self.now, server, port);
            }
        }
        self.collect();
    }

    pub fn begin_read(&mut self, keys: &[Bytes], want: Want) -> Ticket {
        let ticket = self.router.read(self.now, keys.to_vec(), want).unwrap();
        self.collect();
        ticket
    }

    pub fn has_answered(&self, ticket: Ticket) -> bool {
        self.answered.contains_key(&ticket)
    }

    pub fn end_read(&mut self, ticket: Ticket) -> Answered {
        self.wait_for(|cluster| cluster.answered.remove(&ticket))
    }

    /// Runs a query, and checks its fan-out against what was written to sockets.
    pub fn read(&mut self, keys: &[Bytes]) -> Answered {
        self.requests.clear();
        let ticket = self.begin_read(keys, Want::Values);
        let answered = self.end_read(ticket);
        assert_eq!(answered.fanout as usize, self.servers_asked().len());
        answered
    }

    pub fn requests_in_transit(&self) -> usize {
        self.in_transit.iter().filter(|it| matches!(it, Output::Request(..))).count()
    }

    pub fn data_connections(&self) -> usize {
        self.open.iter().filter(|(_, port)| *port == Port::Data).count()
    }

    pub fn servers_asked(&self) -> BTreeSet<ServerId> {
        self.requests.iter().map(|&(server, _)| server).collect()
    }

    pub fn begin_write(&mut self, changes: Vec<Change>) -> Ticket {
        self.requests.clear();
        let ticket = self.submit(changes, Time::NEVER);
        self.collect();
        ticket
    }

    /// Gives the router a write, and doesn't advance it.
    pub fn submit(&mut self, changes: Vec<Change>, ends_by: Time) -> Ticket {
        self.submit_on(changes, huddle_router::Terms::new(self.now, ends_by))
    }

    pub fn submit_on(&mut self, changes: Vec<Change>, terms: huddle_router::Terms) -> Ticket {
        let ticket = self.router.commit_on(self.now, commit_of(&changes), terms).unwrap();
        self.writing.insert(ticket, changes);
        ticket
    }

    pub fn end_write(&mut self, ticket: Ticket) -> Vec<Written> {
        self.wait_for(|cluster| cluster.written.remove(&ticket))
    }

    pub fn write(&mut self, changes: Vec<Change>) -> Vec<Written> {
        let ticket = self.begin_write(changes);
        self.end_write(ticket)
    }

    pub fn wait(&mut self, span: Duration) {
        let until = self.now + span;
        self.wait_for(|cluster| (cluster.now >= until).then_some(()));
    }

    fn wait_for<T>(&mut self, mut found: impl FnMut(&mut Self) -> Option<T>) -> T {
        for _ in 0..100_000 {
            if let Some(found) = found(self) {
                return found;
            }
            self.now = self.now + millis(1);
            if let Some(first) = &mut self.first {
                first.wait(self.now - first.now);
            }
            let arrivals = std::mem::take(&mut self.in_transit);
            let delivered = arrivals.into_iter().filter_map(|output| self.deliver(output)).count();
            let is_woken = self.woken.0.swap(false, Ordering::Relaxed);
            if delivered > 0 || is_woken || self.router.poll_timeout() <= self.now {
                self.collect();
            }
        }
        panic!("waited for 100 seconds");
    }

    fn collect(&mut self) {
        self.router.advance(self.now);
        let mut unsent = Vec::new();
        while let Some(output) = self.router.poll_output() {
            match &output {
                Output::Answered(ticket, end) => drop(self.answered.insert(*ticket, end.clone())),
                Output::Refused(ticket) => drop(self.refused.insert(*ticket)),
                Output::Committed(ticket, ended, _) => {
                    self.written.insert(*ticket, written(&self.writing[ticket], ended.clone()));
                }
                Output::Resolved(ticket, how) => drop(self.resolved.insert(*ticket, *how)),
                Output::Listed(ticket, page) => drop(self.listed.insert(*ticket, page.clone())),
                Output::Locked(..) => unimplemented!("locks"),
                Output::Request(server, request) if self.clogged.contains(server) => {
                    unsent.push(request.id);
                    continue;
                }
                Output::Request(server, request) => {
                    assert!(self.open.contains(&(*server, Port::Data)));
                    self.requested_at.insert(request.id, self.now);
                    match &request.body {
                        RequestBody::Read(read)
                            if read.keys.is_empty() && read.mode != ReadMode::SignOfLife =>
                        {
                            self.pings.push(*server)
                        }
                        _ => self.requests.push((*server, request.clone())),
                    }
                }
                Output::Control(server, control) => self.controls.push((*server, control.clone())),
                Output::Close(server, port) => {
                    self.open.remove(&(*server, *port));
                    self.in_transit.retain(|output| destination(output) != Some((*server, *port)));
                    continue;
                }
                Output::Connect(server, port) => {
                    _ = self.connecting_since.insert((*server, *port), self.now)
                }
            }
            self.in_transit.push(output);
        }
        unsent.into_iter().for_each(|id| self.router.handle_unsent(self.now, id));
    }

    /// Gives some if the router was told anything.
    fn deliver(&mut self, output: Output) -> Option<()> {
        let (now, (server, port)) = (self.now, destination(&output)?);
        match output {
            Output::Connect(..) if self.dead.contains(&server) => {
                self.router.handle_closed(now, server, port);
            }
            _ if self.dead.contains(&server) => return None,
            _ if self.paused.contains(&server) => {
                self.in_transit.push(output);
                return None;
            }
            Output::Connect(..)
                if now < self.connecting_since[&(server, port)] + self.handshake =>
            {
                self.in_transit.push(output);
                return None;
            }
            Output::Request(_, ref request)
                if self
                    .delays
                    .get(&server)
                    .max(self.queues.get(&server))
                    .is_some_and(|&delay| now <= self.requested_at[&request.id] + delay) =>
            {
                self.in_transit.push(output);
                return None;
            }
            Output::Request(..) if self.free_at.get(&server).is_some_and(|&at| now < at) => {
                self.in_transit.push(output);
                return None;
            }
            Output::Request(_, request) => {
                self.free_at.extend(self.service_times.get(&server).map(|&it| (server, now + it)));
                let reply = self.serve(server, request);
                self.router.handle_reply(now, server, reply);
            }
            Output::Control(_, control) => {
                let notice = self.answer(server, control)?;
                self.router.handle_notice(now, server, notice);
            }
            _ => {
                self.open.insert((server, port));
                self.router.handle_connected(now, server, port);
            }
        }
        Some(())
    }
}

fn destination(output: &Output) -> Option<(ServerId, Port)> {
    match *output {
        Output::Connect(server, port) => Some((server, port)),
        Output::Request(server, _) => Some((server, Port::Data)),
        Output::Control(server, _) => Some((server, Port::Peer)),
        _ => None,
    }
}
