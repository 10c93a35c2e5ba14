//! The shell around a node, after `huddle-server` with one thread.
//!
//! A turn takes what has come to the peer port, then requests for one time slice, and then advances the node.
//! Connections take turns. Each reply says how long its connection's latest request had waited, and a
//! read is refused once its connection has had a backlog for too long.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, WallClock};
use huddle_node::memory_folder::{Folder, SharedFolder};
use huddle_node::{Config, CutoffControl, Group, Host, Node, Transit};
use huddle_store::memory_disk::{MemoryDisk, Writes};
use huddle_wire::codec::Message;
use huddle_wire::control::CellStatus;
use huddle_wire::cutoff::Rank;
use huddle_wire::data::{Heading, Refusal, Reply, ReplyBody, Request, RequestBody};
use huddle_wire::looks::{LookBody, LookMessage};
use huddle_wire::peer::{Output, PeerMessage};
use huddle_wire::usage::{CpuTime, ThreadTime};
use huddle_wire::{CellId, KeyHash, MoveBudget, Port, RequestId, ServerEntry, ServerId};
use rand::Rng;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;

use crate::Run;
use crate::busiest::{self, Kinds, Second};
use crate::delays::{Delays, micros};
use crate::hardware::{self, Core, Side};
use crate::hot::HotCounts;
use crate::machine::{Address, Connection, Kind, Network, Packet, Process};
use crate::timeline::Counts;
use crate::traffic::with_key;

/// One in each zone.
pub(crate) const HOSTS: [Address; 3] = [0, 4, 8];
/// Items a minute at the full size: the target's, and a tenth more for copies.
const MOVE_BUDGET: f64 = 3_300_000.0;
const WALL_CLOCK: WallClock = WallClock { offset_micros: 1_800_000_000_000_000 };
const SLOW_CELL_SLOWDOWN: u64 = 10;
/// A server counts as a forwarder for this long after a look.
const FORWARDS_FOR: Duration = Duration::from_millis(20);
/// These four are as in `huddle-server`.
const TIME_SLICE: Duration = Duration::from_millis(2);
const CONNECTIONS_TURN: Duration = Duration::from_micros(100);
const QUEUE_DELAY_MAX: Duration = Duration::from_millis(100);
const READING_INTERVAL: Duration = Duration::from_millis(100);

/// An open connection.
#[derive(Default)]
struct Source {
    requests: VecDeque<Packet>,
    behind_since: Option<Time>,
    waited: Duration,
    transit: Transit,
}

pub(crate) struct Server<'a> {
    run: &'a Run<'a>,
    address: Address,
    core: Core,
    random: SmallRng,
    folder: Rc<RefCell<Folder>>,
    /// None while the machine has no power.
    node: Option<Node>,
    inbox: VecDeque<Packet>,
    sources: FxHashMap<Connection, Source>,
    /// The connections that have requests, in turn.
    ready: VecDeque<Connection>,
    cutoff: CutoffControl,
    /// When each unanswered read was taken, its delays until then, and where it has the hot key.
    reads: FxHashMap<(Connection, RequestId), (Time, Delays, Option<usize>)>,
    /// When the node is next advanced, or started.
    timeout: Time,
    /// When the sync under way ends, and what it covers.
    sync: Option<(Time, Vec<(Group, Writes)>)>,
    /// When the node was last told of its CPU, and what.
    reading: (Time, CpuTime),
    /// The time that its machine's cores had been busy by then.
    busy: Duration,
    faults_judged_at: Time,
    /// When it last forwarded a look, and to which cell.
    forwarded: Option<(Time, CellId)>,
    counts: Counts,
    kinds: Kinds,
    hot: HotCounts,
    reported: (Duration, CellStatus),
}

impl<'a> Server<'a> {
    pub fn new(run: &'a Run<'a>, address: Address, core: Core) -> Self {
        let mut random = hardware::generator(run.options.seed, "server", address as usize);
        Self {
            run,
            address,
            core,
            timeout: Time { micros: random.random_range(0..1_000_000) },
            random,
            folder: Rc::default(),
            node: None,
            inbox: VecDeque::new(),
            sources: FxHashMap::default(),
            ready: VecDeque::new(),
            cutoff: CutoffControl::default(),
            reads: FxHashMap::default(),
            sync: None,
            reading: Default::default(),
            busy: Duration::ZERO,
            faults_judged_at: Time::ZERO,
            forwarded: None,
            counts: Counts::default(),
            kinds: Kinds::default(),
            hot: HotCounts::default(),
            reported: Default::default(),
        }
    }

    fn start(&mut self) {
        let options = self.run.options;
        let host = |id| Host { id: ServerId(id), peer_address: format!("server{id}:2") };
        let Host { id, peer_address } = host(self.address);
        let (address, domain) = (format!("server{id}:1"), format!("zone-{}", id.0 % 3));
        let entry = ServerEntry { id, address, peer_address, domain };
        let mut config =
            Config::new(entry, HOSTS.map(host), options.servers as usize, self.random.random());
        config.settings.move_budget = MoveBudget::Items((MOVE_BUDGET * options.share()) as u64);
        let storage = SharedFolder { folder: self.folder.clone(), new_disk: MemoryDisk::new };
        let mut node = Node::new(config, Box::new(storage), self.core.now);
        node.set_wall_clock(WALL_CLOCK);
        self.node = Some(node);
        self.cutoff = CutoffControl::default();
    }

    fn node(&mut self) -> &mut Node {
        self.node.as_mut().expect("it has power")
    }

    fn follow_faults(&mut self, now: Time, network: &mut Network) {
        let options = self.run.options;
        let before = std::mem::replace(&mut self.faults_judged_at, now);
        let hot_key = self.run.traffic.hot_key.zip(self.node.as_ref().and_then(Node::map));
        let hot_key = hot_key.filter(|_| now >= crate::START);
        let faulty =
            hot_key.map_or(CellId(options.cell), |(it, map)| map.home(with_key(it, KeyHash::of)));
        let cell = self.node.as_ref().and_then(Node::cell).filter(|it| it.id() == faulty);
        let forwards = self.forwarded.is_some_and(|it| now - it.0 < FORWARDS_FOR && it.1 == faulty);
        let is_slow = cell.is_some() && options.slow_cell.is_some_and(|it| it.contains(now));
        self.core.slowdown = if is_slow { SLOW_CELL_SLOWDOWN } else { 1 };
        network.core.slowdown = self.core.slowdown;
        let outages = [
            options.dead_leader.filter(|_| cell.is_some_and(|it| it.replica().leads())),
            options.dead_forwarders.filter(|_| forwards && self.address.is_multiple_of(3)),
            options.dead_zone.filter(|_| self.address % 3 == 2),
        ];
        let begun = outages.into_iter().flatten().filter(|it| before < it.start && it.start <= now);
        if let Some(end) = begun.map(|it| it.end).max() {
            // Its disks lose what wasn't synced when they are next opened.
            (self.node, self.sync, self.timeout) = (None, None, end);
            self.folder.borrow_mut().lose_unsynced_map();
            (self.inbox, self.sources, self.ready, self.reads) = Default::default();
        }
    }

    /// Says whether the node has had an input.
    fn take(&mut self, packet: Packet, network: &mut Network) -> bool {
        let is_known = |it: &Connection| it.is_operators() || self.sources.contains_key(it);
        match packet.kind {
            Kind::Frame(connection) if !is_known(&connection) => {
                self.send(network, packet.from, Kind::Close(connection), Bytes::new(), None);
                return false;
            }
            Kind::Frame(connection) if connection.port() == Port::Data => {
                let source = self.sources.get_mut(&connection).expect("it is known");
                self.ready.extend(source.requests.is_empty().then_some(connection));
                source.requests.push_back(packet);
                return false;
            }
            _ => {}
        }
        self.pay_for(&packet.frame);
        let now = self.core.now;
        match packet.kind {
            Kind::Peer(sender) => {
                let message = decode(packet.frame);
                self.count(busiest::gist(&message), packet.price);
                self.hot.count_message(&message);
                self.node().handle_peer(now, sender, message);
            }
            Kind::Frame(it) => {
                let control = decode(packet.frame);
                self.count(&control, packet.price);
                self.node().handle_control(now, it.0, control);
            }
            Kind::Open(connection) => {
                self.sources.insert(connection, Source::default());
                self.send(network, packet.from, Kind::Open(connection), Bytes::new(), None);
            }
            Kind::Close(connection) => {
                self.sources.remove(&connection);
                self.ready.retain(|&it| it != connection);
                self.reads.retain(|it, _| it.0 != connection);
                self.node().handle_closed(connection.0);
            }
        }
        self.send_outputs(network);
        true
    }

    /// Gives one connection its turn. Says whether that has left the node more to do.
    fn take_requests(&mut self, connection: Connection, network: &mut Network) -> bool {
        let (turn_ends, mut has_left_work) = (self.core.now + CONNECTIONS_TURN, false);
        loop {
            let (now, source) = (self.core.now, self.sources.get_mut(&connection).expect("open"));
            if source.requests.is_empty() {
                source.behind_since = None;
                return has_left_work;
            } else if now >= turn_ends {
                self.ready.push_back(connection);
                return has_left_work;
            }
            let Packet { frame, at, mut delays, price, .. } =
                source.requests.pop_front().expect("some");
            let is_old =
                (now - at).min(now - *source.behind_since.get_or_insert(now)) > QUEUE_DELAY_MAX;
            let heading = Heading::of(&frame).expect("it was encoded by this build");
            let way = (connection.0, &mut source.transit);
            source.waited = now - at + self.cutoff.wait_in_network(way, heading.sent, at);
            if !self.cutoff.admits(now, heading.rank, source.waited) {
                self.pay_for(&frame);
                self.send_reply(connection, heading.refusal(), network);
                continue;
            }
            delays.server_queue += micros(now - at);
            delays.computing += self.pay_for(&frame);
            let (now, request) = (self.core.now, decode::<Request>(frame));
            self.count(&request.body, price);
            let is_read = matches!(request.body, RequestBody::Read(_));
            if let RequestBody::Read(read) = &request.body {
                let find = |key: &[u8]| read.keys.iter().position(|it| it == key);
                let hot_at = self.run.traffic.hot_key.and_then(|it| with_key(it, find));
                self.counts.reads += 1;
                self.hot.visits += u64::from(!read.keys.is_empty());
                self.reads.insert((connection, request.id), (now, delays, hot_at));
            }
            match is_old {
                true => self.node().handle_old_request(now, connection.0, request),
                false => self.node().handle_request(now, connection.0, request),
            }
            self.send_outputs(network);
            has_left_work |=
                !is_read || self.node().cell().is_some_and(|it| it.have_reads_left_work());
        }
    }

    fn advance(&mut self, network: &mut Network) {
        let now = self.core.now;
        if now >= self.reading.0 + READING_INTERVAL {
            self.read_cpu(&network.core);
            if self.cutoff.cutoffs().is_some_and(|it| it.reads < Rank::ONE) {
                self.node().note_full(now);
            }
        }
        self.node().advance(now);
        self.send_outputs(network);
        self.timeout = self.node().poll_timeout();
        if self.sync.is_none() {
            let disks = &self.folder.borrow().disks;
            let unsynced = disks.iter().map(|(&group, disk)| (group, disk.unsynced()));
            let writes = Vec::from_iter(unsynced.filter(|it| it.1 != Writes::default()));
            self.sync = (!writes.is_empty()).then_some((now + hardware::SYNC, writes));
        }
    }

    /// It is as busy as its own core or as its machine's average one, stalls included.
    fn read_cpu(&mut self, network: &Core) {
        let Core { now, worked, held_up, stalled, .. } = self.core;
        let (last, mut cpu) = self.reading;
        let busy = (worked + network.worked) / 2 + stalled;
        let machines = (busy - std::mem::replace(&mut self.busy, busy)).min(now - last);
        let own_micros = worked.as_micros() as u64 - cpu.process_micros;
        cpu.process_micros += own_micros;
        cpu.busy_micros += u64::from(micros(machines)).clamp(own_micros, 8 * own_micros);
        self.reading = (now, cpu);
        self.node().handle_cpu_time(now, cpu);
        self.node().handle_thread_time(now, ThreadTime { ran: worked, waited: held_up });
    }

    fn send_outputs(&mut self, network: &mut Network) {
        while let Some(output) = self.node().poll_output() {
            match output {
                Output::Peer(to, message) => {
                    let kind = Kind::Peer(self.node().as_sender());
                    self.counts.peer_messages += 1;
                    self.hot.count_message(&message);
                    if let PeerMessage::Look(LookMessage {
                        owner, body: LookBody::Read(_), ..
                    }) = message
                    {
                        self.forwarded = Some((self.core.now, owner));
                    }
                    let price = self.send(network, to.0, kind, message.to_bytes(), None);
                    self.count(busiest::gist(&message), price);
                }
                Output::Reply(id, reply) => self.send_reply(Connection(id), reply, network),
                Output::Notice(id, notice) => {
                    let to = Connection(id);
                    self.counts.notices += 1;
                    let price =
                        self.send(network, to.gateway(), Kind::Frame(to), notice.to_bytes(), None);
                    self.count(&notice, price);
                }
            }
        }
    }

    fn send_reply(&mut self, to: Connection, mut reply: Reply, network: &mut Network) {
        let Some(source) = self.sources.get(&to) else { return };
        reply.waited_millis += source.waited.as_millis() as u32;
        reply.cutoffs = self.cutoff.cutoffs();
        self.counts.refusals += u64::from(matches!(
            reply.body,
            ReplyBody::Refused(Refusal::Overloaded | Refusal::OverCutoff)
        ));
        let (now, read) = (self.core.now, self.reads.remove(&(to, reply.id)));
        if let Some((taken, _, Some(position))) = read {
            self.hot.count_reply(position, &reply.body, now - taken);
        }
        let delays = read.map(|(taken, it, _)| Delays { in_server: micros(now - taken), ..it });
        let price = self.send(network, to.gateway(), Kind::Frame(to), reply.to_bytes(), delays);
        self.count(&format_args!("Reply "), price);
    }

    fn count(&mut self, message: &dyn std::fmt::Debug, price: u64) {
        if self.run.options.busiest {
            self.kinds.count(message, price);
        }
    }

    /// Receives or sends it, and says how many microseconds that took.
    fn pay_for(&mut self, frame: &Bytes) -> u32 {
        micros(self.core.work(self.run.options.prices.in_process(Side::Servers, frame.len())))
    }

    fn send(
        &mut self,
        network: &mut Network,
        to: Address,
        kind: Kind,
        frame: Bytes,
        delays: Option<Delays>,
    ) -> u64 {
        let mut delays = delays.unwrap_or_default();
        delays.computing += self.pay_for(&frame);
        network.send(self.core.now, (self.address, to), kind, frame, delays)
    }
}

pub(crate) fn decode<T: Message>(frame: Bytes) -> T {
    T::decode(frame).expect("it was encoded by this build")
}

impl Process for Server<'_> {
    fn receive(&mut self, packet: Packet) {
        self.inbox.extend(self.node.is_some().then_some(packet));
    }

    fn next_turn(&self) -> Time {
        if !self.ready.is_empty() {
            return self.core.now;
        }
        let others = [self.inbox.front().map(|it| it.at), self.sync.as_ref().map(|it| it.0)];
        others.into_iter().flatten().fold(self.timeout, Time::min).max(self.core.now)
    }

    fn take_turn(&mut self, at: Time, network: &mut Network) {
        if !self.core.wake(at) {
            return;
        }
        if self.node.is_none() {
            self.start();
        }
        self.follow_faults(at, network);
        if self.node.is_none() {
            return;
        }
        // Time must pass in every turn.
        self.core.work(self.run.options.prices.turn.max(1).into());
        let mut is_due = self.timeout <= at;
        for (group, writes) in self.sync.take_if(|it| it.0 <= at).into_iter().flat_map(|it| it.1) {
            is_due |= self.folder.borrow().disks.get(&group).is_some_and(|it| it.sync(writes));
        }
        while let Some(packet) = self.inbox.pop_front_if(|it| it.at <= at) {
            is_due |= self.take(packet, network);
        }
        let slice_ends = self.core.now + TIME_SLICE;
        while self.core.now < slice_ends
            && let Some(connection) = self.ready.pop_front()
        {
            is_due |= self.take_requests(connection, network);
        }
        if is_due {
            self.advance(network);
        }
    }

    fn report(&mut self, now: Time, network_work: Duration) {
        let status = self.node.as_ref().and_then(|it| it.status(now).cell).unwrap_or_default();
        let (worked, before) = std::mem::replace(&mut self.reported, (self.core.worked, status));
        let mut counts = std::mem::take(&mut self.counts);
        counts.add_server(&before, &self.reported.1);
        let (address, leads) = (self.address, self.reported.1.leads);
        let (work, kinds) =
            ([self.core.worked - worked, network_work], std::mem::take(&mut self.kinds));
        let second = Second { address, leads, work, kinds };
        self.run.seconds.lock().expect("no thread has panicked").push(second);
        let mut timeline = self.run.timeline();
        self.hot.looks = self.reported.1.looks.saturating_sub(before.looks);
        timeline.add_hot_counts(now, self.address, std::mem::take(&mut self.hot));
        let served = self.reported.1.items_served.saturating_sub(before.items_served);
        timeline.add_process(now, Side::Servers, self.address, &counts, served, work);
    }
}
