//! Passes each input to the part of the server that it is for, and gathers what the parts send.

use std::collections::VecDeque;
use std::sync::Arc;

use huddle_cell::{Cell, Reader, Served};
use huddle_coordinator::Coordinator;
use huddle_store::Fetch;
use huddle_wire::control::{Control, Notice, ServerStatus};
use huddle_wire::coordination::{Effect, HeartbeatReply};
use huddle_wire::data::{Refusal, Reply, ReplyBody, Request, RequestBody};
use huddle_wire::founding::{Affiliation, ClusterId, FoundingStatus, Sender};
use huddle_wire::peer::{Output, PeerMessage};
use huddle_wire::usage::CpuTime;
use huddle_wire::version::FormatVersion;
use huddle_wire::{ConnectionId, KeyHash, Map, RequestId, ServerId, Time, WallClock};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::duplicates::Duplicates;
use crate::identity::{Identity, Relation};
use crate::membership::Membership;
use crate::replicas::{Replicas, Standing};
use crate::stopping::Stopping;
use crate::{Config, Storage, rebuilding};

/// How often one call of `advance` goes round to deliver what the server sent to itself.
const PASSES_MAX: usize = 8;

/// One server. Hand it a batch of inputs, call [`Node::advance`], and drain [`Node::poll_output`].
pub struct Node {
    membership: Membership,
    duplicates: Duplicates,
    replicas: Replicas,
    /// What the last heartbeat said.
    standing: Standing,
    stopping: Option<Stopping>,
    advanced_at: Time,
    wall_clock: WallClock,
    to_self: VecDeque<PeerMessage>,
    outputs: VecDeque<Output>,
}

impl Node {
    /// Starts a life of the server, from whatever `storage` holds.
    pub fn new(mut config: Config, mut storage: Box<dyn Storage>, now: Time) -> Self {
        let mut random = SmallRng::seed_from_u64(config.seed);
        let (identity, map) = (Identity::new(&config, &*storage, now), storage.load_map());
        let membership = Membership::new(&config, identity, map, random.random(), now);
        config.seed = random.random();
        let mut replicas = Replicas::new(config, storage);
        replicas.follow_map(now, &membership);
        Self {
            membership,
            duplicates: Duplicates::default(),
            replicas,
            standing: Standing::default(),
            stopping: None,
            advanced_at: now,
            wall_clock: WallClock::default(),
            to_self: VecDeque::new(),
            outputs: VecDeque::new(),
        }
    }

    /// Says what the time of day is, from the next [`Node::advance`] on. Only expiries depend on it.
    pub fn set_wall_clock(&mut self, wall_clock: WallClock) {
        self.wall_clock = wall_clock;
    }

    /// Takes a reading of the process's CPU clocks. Give one several times a second. A cluster that
    /// is given none buys moves at the default price, and takes every server for idle.
    pub fn handle_cpu_time(&mut self, now: Time, cpu: CpuTime) {
        if let Some(cell) = self.cell_mut() {
            cell.handle_cpu_time(now, cpu);
        }
    }

    /// Takes a message from another server.
    pub fn handle_peer(&mut self, now: Time, sender: Sender, message: PeerMessage) {
        let from = sender.server;
        match self.membership.identity.hear(now, sender, &mut *self.replicas.storage) {
            Relation::Stranger => {}
            _ if !self.duplicates.admit(now, sender) => {}
            Relation::SameCluster => self.handle_member(now, from, message),
            Relation::SenderIsEmpty => self.handle_empty_server(now, from, message),
            Relation::ReceiverIsEmpty(id) => self.consider_joining(now, from, id, message),
        }
    }

    /// An id under which two machines are speaking. The shell should warn of it.
    pub fn poll_duplicate_id(&mut self) -> Option<ServerId> {
        self.duplicates.take_warning()
    }

    /// An empty server is invited. Before the founding there is nothing to invite it to, and its
    /// heartbeat puts it into the first map.
    fn handle_empty_server(&mut self, now: Time, from: ServerId, message: PeerMessage) {
        let Some(server) = message.introduction().filter(|server| server.id == from) else {
            return;
        };
        if self.membership.identity.may_invite() {
            self.membership.note_address(server);
            self.send(from, PeerMessage::Invitation { server: self.membership.me().clone() });
        } else if let PeerMessage::Heartbeat(heartbeat) = message
            && let Some(coordinator) = &mut self.replicas.coordinator
            && !self.membership.identity.is_member()
        {
            coordinator.handle_heartbeat(now, heartbeat);
        }
    }

    /// An empty server greets any member that calls it. The answer is an invitation, and the
    /// answer to its next greeting is the map.
    fn consider_joining(&mut self, now: Time, from: ServerId, id: ClusterId, message: PeerMessage) {
        let identity = &mut self.membership.identity;
        let member = message.introduction().filter(|it| it.id == from);
        let Some(member) = member.filter(|it| identity.listens_to(now, it)) else { return };
        if matches!(message, PeerMessage::Invitation { .. }) {
            identity.join(id, &mut *self.replicas.storage);
            self.replicas.follow_map(now, &self.membership);
            self.membership.hurry();
        }
        self.membership.note_address(member);
        self.send(from, self.membership.greeting());
    }

    fn handle_member(&mut self, now: Time, from: ServerId, message: PeerMessage) {
        match message {
            PeerMessage::Cell { cell, message } => {
                if let Some(seat) = self.replicas.seat.as_mut().filter(|seat| seat.id == cell) {
                    seat.cell.handle_message(now, from, message);
                }
            }
            PeerMessage::CoordinatorReplica(message) => {
                if let Some(coordinator) = &mut self.replicas.coordinator {
                    coordinator.handle_message(now, from, message);
                }
            }
            PeerMessage::Report(report) => {
                if let Some(coordinator) = &mut self.replicas.coordinator {
                    coordinator.handle_report(now, from, report);
                }
            }
            PeerMessage::Heartbeat(heartbeat) if heartbeat.server.id == from => {
                let catch_up = self.membership.meet(&heartbeat.server, heartbeat.map_version);
                catch_up.into_iter().for_each(|message| self.send(from, message));
                if let Some(coordinator) = &mut self.replicas.coordinator {
                    coordinator.handle_heartbeat(now, heartbeat);
                }
            }
            PeerMessage::Greeting { server, map_version } if server.id == from => {
                let catch_up = self.membership.meet(&server, map_version);
                catch_up.into_iter().for_each(|message| self.send(from, message));
            }
            PeerMessage::Heartbeat(_)
            | PeerMessage::Greeting { .. }
            | PeerMessage::Invitation { .. } => {}
            PeerMessage::HeartbeatReply(reply) => self.handle_heartbeat_reply(now, from, reply),
            PeerMessage::CoordinatorLeads => self.membership.handle_new_leader(from),
            PeerMessage::Map(map) => self.adopt(now, &map),
        }
    }

    /// Takes a request from the data port.
    pub fn handle_request(&mut self, now: Time, connection: ConnectionId, request: Request) {
        let is_write = matches!(request.body, RequestBody::Write(_));
        if let Some(stopping) = self.stopping.as_mut().filter(|_| is_write) {
            stopping.note_write(now);
        }
        // A replica that is resigning or has resigned refuses for itself, and names its successor.
        if let Some(seat) = self.replicas.seat.as_mut().filter(|seat| seat.id == request.cell) {
            seat.cell.handle_request(now, connection, request);
            // At once, so that the shell sees how much a caller is owed before it reads more.
            return self.collect_outputs();
        }
        let knows_cell = self.map().is_some_and(|map| map.cell(request.cell).is_some());
        let refusal = if knows_cell { Refusal::WrongCell } else { Refusal::NotReady };
        let body = ReplyBody::Refused(refusal);
        let reply =
            Reply { id: request.id, term: 0, quorum_stamp: None, leader: None, load: 0, body };
        self.outputs.push_back(Output::Reply(connection, reply));
    }

    /// Takes a request that has waited long. A read is refused: its router has asked elsewhere or
    /// given up by now, and answering it would only make the next one late too.
    pub fn handle_old_request(&mut self, now: Time, connection: ConnectionId, request: Request) {
        match (&mut self.replicas.seat, &request.body) {
            (Some(seat), RequestBody::Read(_)) if seat.id == request.cell => {
                seat.cell.turn_away(connection, request.id);
                self.collect_outputs();
            }
            _ => self.handle_request(now, connection, request),
        }
    }

    /// Takes note of a read that a [`Reader`] has answered.
    pub fn handle_served(&mut self, now: Time, served: Served) {
        if let Some(cell) = self.cell_mut() {
            cell.handle_served(now, served);
        }
    }

    /// What other threads may answer reads from, if it has a seat in a cell. Publish a new one, or
    /// the lack of one, before sending any output.
    pub fn reader(&mut self) -> Option<Reader> {
        self.cell_mut().map(Cell::reader)
    }

    /// Work for a thread that may wait for the disk. Advance the node when it has been done.
    pub fn poll_fetch(&mut self) -> Option<Fetch> {
        self.cell_mut()?.poll_fetch()
    }

    /// Takes a router's or an operator's message from the peer port.
    pub fn handle_control(&mut self, now: Time, connection: ConnectionId, control: Control) {
        let notice = match control {
            Control::GetMap { known_version } => self
                .map_for_routers()
                .filter(|map| map.version > known_version)
                .cloned()
                .map(Notice::Map),
            Control::GetFoundingStatus => {
                Some(Notice::FoundingStatus(self.founding_status(now).into()))
            }
            Control::Found { life, cluster_id } => {
                if life == self.membership.life() {
                    self.membership
                        .identity
                        .begin_founding(cluster_id, &mut *self.replicas.storage);
                    self.replicas.follow_map(now, &self.membership);
                }
                return self.handle_control(now, connection, Control::GetFoundingStatus);
            }
            Control::GetStatus { id } => Some(Notice::Status { id, status: self.status(now) }),
            Control::GetOverview { id } => match self.coordinator().and_then(|it| it.overview(now))
            {
                Some(overview) => Some(Notice::Overview { id, overview }),
                None => Some(self.not_coordinator(id)),
            },
            Control::Order { id, order } => match &mut self.replicas.coordinator {
                Some(coordinator) => return coordinator.handle_order(now, connection, id, order),
                None => Some(self.not_coordinator(id)),
            },
            Control::RebuildCoordinator { id, map } => {
                let result = self.rebuild_coordinator(now, &map).map(|()| Effect::Done);
                Some(Notice::Ordered { id, result })
            }
            control => match &mut self.replicas.seat {
                Some(seat) => return seat.cell.handle_control(now, connection, control),
                None => Some(Notice::NotLeader { id: request_id(&control), leader: None }),
            },
        };
        self.outputs.extend(notice.map(|notice| Output::Notice(connection, notice)));
    }

    /// Forgets a connection to either port.
    pub fn handle_closed(&mut self, connection: ConnectionId) {
        if let Some(seat) = &mut self.replicas.seat {
            seat.cell.handle_closed(connection);
        }
    }

    /// Does whatever is due. Call it after each batch of inputs, at [`Node::poll_timeout`], and
    /// when a disk has made progress.
    pub fn advance(&mut self, now: Time) {
        self.advanced_at = now;
        for _ in 0..PASSES_MAX {
            while let Some(message) = self.to_self.pop_front() {
                self.handle_peer(now, self.as_sender(), message);
            }
            self.advance_coordinator(now);
            self.advance_cell(now);
            self.send_heartbeat(now);
            if self.to_self.is_empty() {
                break;
            }
        }
        self.replicas.note_caught_up();
        if let Some(stopping) = self.stopping.as_mut().filter(|_| self.replicas.have_resigned()) {
            stopping.note_resigned(now);
        }
    }

    /// The next thing to send. It is never addressed to this server itself.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// When [`Node::advance`] is next due.
    pub fn poll_timeout(&self) -> Time {
        let exit = self.stopping.as_ref().map(Stopping::exit_at);
        let timeouts = [
            (!self.to_self.is_empty()).then_some(self.advanced_at),
            exit.filter(|&exit| exit > self.advanced_at),
            self.cell().map(Cell::poll_timeout),
            self.coordinator().map(Coordinator::poll_timeout),
        ];
        timeouts.into_iter().flatten().fold(self.membership.next_heartbeat(), Time::min)
    }

    /// Where a server's peer port is. A message for a server without one is dropped.
    pub fn peer_address(&self, server: ServerId) -> Option<&str> {
        self.membership.peer_address(server)
    }

    /// What the server says of itself.
    pub fn status(&self, now: Time) -> ServerStatus {
        let cell = self.cell().map(|cell| cell.status(now));
        ServerStatus { id: self.id(), map_version: self.membership.map_version(), cell }
    }

    /// What it tells `init`.
    pub fn founding_status(&self, now: Time) -> FoundingStatus {
        self.membership.identity.status(now, self.membership.life(), self.membership.map_version())
    }

    /// The cluster that its folder belongs to.
    pub fn affiliation(&self) -> Affiliation {
        self.membership.identity.affiliation()
    }

    /// What its handshakes must say of it. This changes when it gets an id or a format version.
    pub fn as_sender(&self) -> Sender {
        Sender {
            server: self.id(),
            cluster_id: self.affiliation().cluster_id(),
            versions: self.membership.identity.versions(),
            address_hash: KeyHash::of(self.membership.me().peer_address.as_bytes()).0,
        }
    }

    /// Whether it has a map of the cluster around it, isn't stopping, and has caught up in every
    /// group where it has a seat.
    pub fn is_ready(&self, now: Time) -> bool {
        self.map_for_routers().is_some()
            && self.stopping.is_none()
            && self.unsupported_version().is_none()
            && self.cell().is_none_or(|cell| cell.status(now).ready)
            && self.coordinator().is_none_or(|coordinator| coordinator.replica().joined())
    }

    /// The cluster's format version, if it has turned out to be beyond this build. That happens to
    /// a server that went back to an older build just as the version was raised. It should exit.
    pub fn unsupported_version(&self) -> Option<FormatVersion> {
        self.replicas.unsupported_version
    }

    /// Starts stopping gracefully: it hands over leadership, and then refuses new work.
    pub fn resign(&mut self, now: Time) {
        self.stopping.get_or_insert(Stopping::new(now));
        self.replicas.resign(now);
    }

    /// Whether it has resigned and routers have had time to notice. Flush its output, then exit.
    pub fn may_exit(&self, now: Time) -> bool {
        self.stopping.as_ref().is_some_and(|stopping| now >= stopping.exit_at())
    }

    /// Its map, if it has one yet.
    pub fn map(&self) -> Option<&Arc<Map>> {
        self.membership.map()
    }

    /// The same, once another member has shown that this server's folder isn't a stray one.
    pub fn map_for_routers(&self) -> Option<&Arc<Map>> {
        self.map().filter(|_| self.membership.identity.may_invite())
    }

    /// Its replica of a cell, if it has a seat in one.
    pub fn cell(&self) -> Option<&Cell> {
        self.replicas.seat.as_ref().map(|seat| &seat.cell)
    }

    /// The same, for a test to act on.
    pub fn cell_mut(&mut self) -> Option<&mut Cell> {
        self.replicas.seat.as_mut().map(|seat| &mut seat.cell)
    }

    /// Its replica of the coordinator, if it hosts one.
    pub fn coordinator(&self) -> Option<&Coordinator> {
        self.replicas.coordinator.as_ref()
    }

    fn id(&self) -> ServerId {
        self.membership.me().id
    }

    fn not_coordinator(&self, id: RequestId) -> Notice {
        let leader = match self.coordinator() {
            Some(coordinator) => coordinator.replica().leader(),
            None => self.membership.leader(),
        };
        Notice::NotLeader { id: Some(id), leader }
    }

    fn rebuild_coordinator(&mut self, now: Time, map: &Arc<Map>) -> Result<(), String> {
        if rebuilding::is_needed(now, map, &self.membership, self.coordinator())? {
            self.membership.identity.raise_version(map.format_version, &mut *self.replicas.storage);
            self.replicas.rebuild_coordinator(now, map);
            self.adopt(now, map);
        }
        Ok(())
    }

    fn handle_heartbeat_reply(&mut self, now: Time, from: ServerId, reply: HeartbeatReply) {
        if !self.membership.handle_heartbeat_reply(now, from, &reply) {
            return;
        }
        self.replicas.review_bootstrap(&self.membership);
        // The rest speaks of seats, which may differ under another map.
        if reply.map_version == self.membership.map_version() {
            reply.discard.into_iter().for_each(|group| self.replicas.discard(group));
            if reply.vacate {
                self.replicas.vacate(now);
            }
        }
    }

    fn adopt(&mut self, now: Time, map: &Arc<Map>) {
        if map.format_version > self.membership.identity.versions().supported.newest {
            return self.replicas.close_as_outdated(map.format_version);
        }
        if !self.membership.adopt(map) {
            return;
        }
        self.membership.identity.note_founded(&mut *self.replicas.storage);
        self.membership.identity.raise_version(map.format_version, &mut *self.replicas.storage);
        self.replicas.storage.save_map(map);
        // A replica that is about to close may still have answers to send.
        self.collect_outputs();
        self.replicas.follow_map(now, &self.membership);
        if self.stopping.is_some() {
            self.replicas.resign(now);
        }
    }

    fn advance_coordinator(&mut self, now: Time) {
        let Some(coordinator) = &mut self.replicas.coordinator else { return };
        coordinator.advance(now);
        let later = coordinator.map().filter(|map| map.version > self.membership.map_version());
        if let Some(map) = later.cloned() {
            self.adopt(now, &map);
        }
    }

    fn advance_cell(&mut self, now: Time) {
        if self.stopping.is_none() {
            self.replicas.reclaim_seat(now, &self.membership);
        }
        let wall_clock = self.wall_clock;
        if let Some(cell) = self.cell_mut() {
            cell.set_wall_clock(wall_clock);
            cell.advance(now);
        }
        self.collect_outputs();
    }

    fn collect_outputs(&mut self) {
        while let Some(output) = self.replicas.poll_output() {
            match output {
                Output::Peer(to, message) => self.send(to, message),
                output => self.outputs.push_back(output),
            }
        }
        while let Some(report) = self.cell_mut().and_then(Cell::poll_report) {
            self.send_to_coordinator(PeerMessage::Report(report));
        }
    }

    fn send_heartbeat(&mut self, now: Time) {
        let standing = self.replicas.standing();
        if standing != self.standing {
            self.membership.hurry();
        }
        if !self.membership.take_heartbeat(now) {
            return;
        }
        self.standing = standing;
        self.send_to_coordinator(PeerMessage::Heartbeat(self.replicas.heartbeat(&self.membership)));
        let holders = self.cell().map(|cell| cell.replica().seats().servers);
        for holder in holders.into_iter().flatten() {
            if holder != self.id() {
                self.send(holder, self.membership.greeting());
            }
        }
    }

    fn send_to_coordinator(&mut self, message: PeerMessage) {
        for host in self.membership.coordinators() {
            self.send(host, message.clone());
        }
    }

    fn send(&mut self, to: ServerId, message: PeerMessage) {
        if to == self.id() {
            self.to_self.push_back(message);
        } else {
            self.outputs.push_back(Output::Peer(to, message));
        }
    }
}

fn request_id(control: &Control) -> Option<RequestId> {
    match control {
        Control::Move { id, .. } | Control::Explain { id, .. } | Control::CountKeys { id } => {
            Some(*id)
        }
        _ => None,
    }
}
