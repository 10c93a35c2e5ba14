//! Passes each input to the part of the server that it is for, and gathers what the parts send.
//!
//! Messages from other servers are in `peers`, and those from routers and operators in `requests`.
//! `relaying` connects the relay and `stamping` the counter. `status` and `waits` only look. `sparing` shortens turns.
//! `generations` has the server's part in a recovery, `rolling` that in a roll, and `forwarding` a way round a broken link.
//! A message that the server addresses to itself never leaves it.

mod clocks;
mod confirming;
mod forwarding;
mod generations;
mod peers;
mod publishing;
mod relaying;
mod requests;
mod rolling;
mod sparing;
mod stamping;
mod status;
mod waits;

use std::collections::VecDeque;
use std::sync::Arc;

use huddle_base::{Time, WallClock};
use huddle_cell::Cell;
use huddle_coordinator::{Coordinator, HEARTBEAT_INTERVAL};
use huddle_replica::Replica;
use huddle_wire::coordination::Report;
use huddle_wire::peer::{CellMessage, Output, PeerMessage};
use huddle_wire::replica::ReplicaMessage;
use huddle_wire::usage::{CpuTime, ThreadTime};
use huddle_wire::{CellId, Group, Map, ServerId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::forwarding::Forwarding;
use self::generations::Generations;
pub use self::sparing::Turn;
use crate::agreed_time::{AgreedTime, Census};
use crate::callers::Callers;
use crate::gateways::Gateways;
use crate::joining::admission::Admission;
use crate::joining::duplicates::Duplicates;
use crate::joining::identity::Identity;
use crate::joining::roll_call::RollCall;
use crate::joining::rollbacks::{Reached, Told};
use crate::joining::witnesses::Witnesses;
use crate::last_writes::LastWrites;
use crate::membership::{MapSync, Membership};
use crate::relay::{Relay, Supplier};
use crate::replicas::{HeartbeatState, Replicas};
use crate::stamps::collector::Collector;
use crate::stamps::counter::Counter;
use crate::stamps::route::Route;
use crate::stopping::Stopping;
use crate::{Config, Storage};

/// How many times one call of `advance` loops to deliver what the server sent to itself. Guessed:
/// any that are left wait for the next call.
const PASSES_MAX: usize = 8;

/// One server. Hand it a batch of inputs, call [`Node::advance`], and drain [`Node::poll_output`].
pub struct Node {
    membership: Membership,
    duplicates: Duplicates,
    admission: Admission,
    roll_call: RollCall,
    reached: Reached,
    told: Told,
    last_writes: LastWrites,
    replicas: Replicas,
    witnesses: Witnesses,
    /// Those that it asks before it invites two empty hosts.
    inviting: Witnesses,
    generations: Generations,
    forwarding: Forwarding,
    gateways: Gateways,
    callers: Callers,
    publishing: publishing::Publishing,
    /// When it last refused a later map, which had forgotten something.
    refused_map_at: Option<Time>,
    relay: Relay,
    supplier: Supplier,
    /// What the last heartbeat said.
    heartbeat_state: HeartbeatState,
    stopping: Option<Stopping>,
    rolling: rolling::Rolling,
    advanced_at: Time,
    time_of_day: AgreedTime,
    census: Census,
    counter: Counter,
    collector: Collector,
    route: Route,
    to_self: VecDeque<PeerMessage>,
    outputs: VecDeque<Output>,
}

impl Node {
    /// Starts an incarnation of the server, from whatever `storage` holds.
    pub fn new(config: Config, storage: Box<dyn Storage>, now: Time) -> Self {
        Self::with_replica(config, storage, None, now)
    }

    /// The same, with the `halted` replica that it goes on from in a new generation.
    fn with_replica(
        mut config: Config,
        mut storage: Box<dyn Storage>,
        halted: Option<(CellId, Replica)>,
        now: Time,
    ) -> Self {
        generations::resume_entering(config.server.id, &mut *storage);
        let mut random = SmallRng::seed_from_u64(config.seed);
        let (identity, map) = (Identity::new(&config, &mut *storage, now), storage.load_map());
        // Its heartbeats will vouch for this map, whose sync its last process may not have finished.
        map.iter().for_each(|map| storage.sync_map(&Arc::new(map.clone())));
        let membership = Membership::new(&config, identity, map, random.random(), now);
        config.seed = random.random();
        let counter = Counter::new(config.seed, config.crowding);
        let collector = Collector::new(random.random());
        let duplicates = Duplicates::default();
        let time_of_day = AgreedTime::new(config.server.id, storage.load_disputed_lead());
        let mut replicas = Replicas::new(config, storage);
        replicas.halted = halted;
        replicas.follow_map(now, &membership);
        let mut node = Self {
            membership,
            duplicates,
            admission: Admission::default(),
            roll_call: RollCall::default(),
            reached: Reached::new(replicas.storage.load_reached()),
            told: Told::default(),
            last_writes: LastWrites::default(),
            replicas,
            witnesses: Witnesses::default(),
            inviting: Witnesses::default(),
            generations: Generations::default(),
            forwarding: Forwarding::default(),
            gateways: Gateways::default(),
            callers: Callers::default(),
            publishing: Default::default(),
            refused_map_at: None,
            relay: Relay::default(),
            supplier: Supplier::default(),
            heartbeat_state: HeartbeatState::default(),
            stopping: None,
            rolling: Default::default(),
            advanced_at: now,
            time_of_day,
            census: Census::default(),
            counter,
            collector,
            route: Route::default(),
            to_self: VecDeque::new(),
            outputs: VecDeque::new(),
        };
        node.expect_mapped_addresses(now);
        node
    }

    /// Says what this machine's time of day is, from now on. Only expiries depend on it. Say so before each
    /// request too: a machine that was frozen wakes with another offset between its two clocks.
    pub fn set_wall_clock(&mut self, wall_clock: WallClock) {
        self.time_of_day.set_own(wall_clock);
        self.tell_time_of_day();
    }

    /// The other two servers of its cell.
    fn cell_peers(&self) -> Vec<ServerId> {
        let seats = self
            .replicas
            .seat
            .as_ref()
            .zip(self.map())
            .and_then(|(seat, map)| map.seats(Group::Cell(seat.id)));
        let servers = seats.map(|seats| seats.servers).filter(|all| all.contains(&self.id()));
        servers.into_iter().flatten().filter(|&server| server != self.id()).collect()
    }

    /// Takes a reading of the process's CPU clocks. Give one several times a second. A cluster that
    /// is given none buys moves at the default price, and takes every server for idle.
    pub fn handle_cpu_time(&mut self, now: Time, cpu: CpuTime) {
        if let Some(cell) = self.cell_mut() {
            cell.handle_cpu_time(now, cpu);
        }
    }

    /// Takes a reading of the time that this thread has run and waited, as often. A leader that is
    /// given none never learns that it is starved.
    pub fn handle_thread_time(&mut self, now: Time, time: ThreadTime) {
        self.cell_mut().into_iter().for_each(|cell| cell.handle_thread_time(now, time));
    }

    /// Does whatever is due. Call it after each batch of inputs, at [`Node::poll_timeout`], and
    /// when a disk has made progress.
    pub fn advance(&mut self, now: Time) {
        self.note_any_pause(now);
        self.advanced_at = now;
        self.answer_surveys(now);
        if let Some(map) = self.membership.map() {
            self.admission.advance(now, map);
        }
        self.resign_unless_needed(now);
        if self.replicas.are_stopped() {
            self.stopping.iter_mut().for_each(|it| it.note_resigned(now));
            return self.search_for_charter(now);
        }
        for _ in 0..PASSES_MAX {
            while let Some(message) = self.to_self.pop_front() {
                self.handle_peer(now, self.as_sender(), message);
            }
            self.replicas.replace_disks_too_old_to_tell(now, &self.membership);
            self.replicas.advance_former_holders(now);
            if let Some(map) = self.membership.map() {
                self.replicas.advance_understudy(now, map);
            }
            self.seek_confirmation(now);
            self.seek_leave_to_invite(now);
            self.hold_hubs_outputs(now);
            self.advance_coordinator(now);
            self.send_hubs_outputs();
            self.call_roll(now);
            self.advance_cell(now);
            self.advance_stamping(now);
            self.tell_keepers(now, false);
            self.advance_relaying(now);
            self.send_heartbeat(now);
            if self.to_self.is_empty() {
                break;
            }
        }
        if let Some(reached) = self.reached.take_unsaved(now) {
            self.replicas.storage.sync_reached_soon(reached);
        }
        self.replicas.note_seeded();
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
        if self.replicas.are_stopped() {
            let next = self.membership.next_heartbeat();
            return exit
                .filter(|&exit| exit > self.advanced_at)
                .map_or(next, |exit| exit.min(next));
        }
        let timeouts = [
            (!self.to_self.is_empty()).then_some(self.advanced_at),
            exit.filter(|&exit| exit > self.advanced_at),
            self.cell().map(|cell| cell.poll_timeout().min(self.time_of_day.poll_timeout())),
            self.witnesses.poll_timeout(),
            self.inviting.poll_timeout(),
            self.roll_call.poll_timeout(),
            self.reached.poll_timeout().map(|at| at.max(self.advanced_at)),
            self.relay.poll_timeout(),
            self.route.poll_timeout().map(|at| at.max(self.advanced_at)),
            self.map().and(self.collector.poll_timeout()).map(|at| at.max(self.advanced_at)),
            self.cell().and_then(|cell| self.supplier.poll_timeout(cell)),
            self.coordinator().map(Coordinator::poll_timeout),
            self.replicas.former_host.as_ref().map(Replica::poll_timeout),
            self.replicas.former_seat.as_ref().map(|(_, replica)| replica.poll_timeout()),
            self.replicas.understudy.as_ref().map(|(_, it)| it.poll_timeout()),
        ];
        timeouts.into_iter().flatten().fold(self.membership.next_heartbeat(), Time::min)
    }

    /// Starts stopping gracefully: it hands over leadership, and then refuses new work.
    pub fn resign(&mut self, now: Time) {
        self.stopping.get_or_insert(Stopping::new(now));
        self.resign_unless_needed(now);
    }

    /// Whether it has put off its stop until a peer has taken its bundles, or a follower of its cell has caught up.
    pub fn waits_for_relief(&self) -> bool {
        self.stopping.as_ref().is_some_and(Stopping::is_waiting)
    }

    fn resign_unless_needed(&mut self, now: Time) {
        let Some(stopping) = &mut self.stopping else { return };
        let seat = self.replicas.seat.as_mut();
        let is_needed = || {
            seat.is_some_and(|it| {
                it.cell.give_bundles_away(now) | it.cell.replica_mut().wait_for_relief(now)
            })
        };
        if stopping.end_wait_unless(now, is_needed) {
            self.replicas.resign(now);
        }
    }

    /// Whether it has resigned and routers have had time to notice. Flush its output, then exit.
    pub fn may_exit(&self, now: Time) -> bool {
        self.stopping.as_ref().is_some_and(|stopping| now >= stopping.exit_at())
    }

    /// Its replica of a cell, if it has a seat in one.
    pub fn cell(&self) -> Option<&Cell> {
        self.replicas.seat.as_ref().map(|seat| &seat.cell)
    }

    /// The same, to act on.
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

    fn chores_horizon(&self, now: Time) -> Time {
        self.cell().map_or(now, |cell| cell.replica().chores_horizon(now))
    }

    /// A running server advances at every heartbeat.
    fn note_any_pause(&mut self, now: Time) {
        if now - self.advanced_at >= 2 * HEARTBEAT_INTERVAL {
            self.duplicates.note_pause(now);
        }
    }

    fn adopt(&mut self, now: Time, map: &Arc<Map>) {
        if map.formats.minimum > self.membership.identity.versions().supported.newest {
            return self.replicas.close_as_outdated(map.formats.minimum);
        }
        let is_later = map.version > self.membership.map_version();
        if map.generation() != self.generation() || !is_later {
            return;
        }
        if self.map().is_some_and(|held| !map.continues(held)) {
            self.refused_map_at = Some(now);
            return;
        }
        let sync = self.membership.sync_needed(map);
        let (is_first, held_version) = (self.map().is_none(), self.membership.map_version());
        if !self.membership.adopt(map) {
            return;
        }
        if is_first {
            self.expect_mapped_addresses(now);
        }
        self.membership.identity.note_founded(&mut *self.replicas.storage);
        self.membership.identity.raise_version(map.formats.minimum, &mut *self.replicas.storage);
        match sync {
            MapSync::First => {
                self.replicas.storage.sync_map(map);
                self.membership.schedule_heartbeat_soon();
            }
            MapSync::Soon => {
                self.replicas.storage.sync_map_soon(map);
                self.membership.note_sync_begun(held_version);
            }
            MapSync::Never => {}
        }
        self.replicas.storage.save_map(map);
        let seat = map.cell_of(self.id());
        if let Some(cell) = self.cell_mut().filter(|cell| Some(cell.id()) != seat) {
            cell.close_bundles(now);
        }
        // A replica that is about to close may still have answers to send.
        self.collect_outputs();
        self.replicas.follow_map(now, &self.membership);
        if self.stopping.is_some() && !self.waits_for_relief() {
            self.replicas.resign(now);
        }
    }

    fn advance_coordinator(&mut self, now: Time) {
        let Some(coordinator) = &mut self.replicas.coordinator else { return };
        let led_before = coordinator.leads();
        // There is only one, so quiet pings would save nothing.
        coordinator.replica_mut().note_use(now);
        coordinator.advance(now);
        let has_begun_to_lead = coordinator.leads() && !led_before;
        let later = coordinator.map().filter(|map| map.version > self.membership.map_version());
        if let Some(map) = later.cloned() {
            self.adopt(now, &map);
        }
        // Until now it has heard little from the servers outside its groups.
        if let Some(map) = self.map().filter(|_| has_begun_to_lead).cloned() {
            let (peers, me) = (self.replicas.peers(), self.id());
            let others = map.servers.iter().filter(|it| it.id != me && !peers.contains(&it.id));
            others.clone().for_each(|server| self.membership.forget_address(server.id));
            self.duplicates.expect(now, others);
        }
    }

    /// Gives the machines that the map names the first chance to speak for their ids.
    fn expect_mapped_addresses(&mut self, now: Time) {
        let (me, map) = (self.id(), self.membership.map());
        let servers = map.into_iter().flat_map(|map| &map.servers);
        self.duplicates.expect(now, servers.filter(|server| server.id != me));
    }

    fn advance_cell(&mut self, now: Time) {
        if self.stopping.is_none() {
            self.replicas.reclaim_seat(now);
        }
        self.compare_clocks(now);
        self.tell_time_of_day();
        if let Some(cell) = self.cell_mut() {
            cell.advance(now);
        }
        self.collect_outputs();
    }

    fn collect_outputs(&mut self) {
        while let Some(output) = self.replicas.poll_output() {
            if let Some((host, answer)) = self.forwarding.answer(self.advanced_at, &output) {
                self.forward(host, answer);
            }
            match output {
                Output::Notice(to, notice) => self.notify(to, notice),
                Output::Peer(
                    _,
                    PeerMessage::Cell {
                        message: CellMessage::Move { .. } | CellMessage::Detour { .. },
                        ..
                    },
                ) if self.is_left_behind() => {}
                Output::Peer(to, PeerMessage::AskStamps(request)) => {
                    self.ask_for_stamps(to, request)
                }
                Output::Peer(to, message) => self.send(to, message),
                output => self.outputs.push_back(output),
            }
        }
        for events in self.cell_mut().map(Cell::take_events).unwrap_or_default() {
            self.send_to_coordinator(PeerMessage::Events(events));
        }
        while let Some(report) = self.cell_mut().and_then(Cell::poll_report) {
            self.send_report(report);
        }
    }

    fn send_report(&mut self, report: Report) {
        if self.is_left_behind() {
            return;
        }
        self.send_to_coordinator(PeerMessage::Report(report));
    }

    fn send_heartbeat(&mut self, now: Time) {
        if self.membership.awaits_sync() && !self.replicas.storage.is_syncing_map() {
            self.membership.note_synced();
        }
        let heartbeat_state = self.replicas.heartbeat_state(now);
        if heartbeat_state != self.heartbeat_state {
            self.membership.schedule_heartbeat_soon();
        }
        if !self.membership.take_heartbeat(now, self.chores_horizon(now)) {
            return;
        }
        self.heartbeat_state = heartbeat_state;
        let heartbeat = self.replicas.heartbeat(now, &self.membership, self.program(now));
        self.send_to_coordinator(self.heartbeat_message(heartbeat));
        self.tell_keepers(now, true);
        // A former holder may have been emptied, and then answers nothing until it is invited.
        let mut peers = self.replicas.peers();
        peers.extend(self.replicas.each().flat_map(|(_, it)| it.awaited_former_holders()));
        peers.extend(self.membership.distant_servers());
        let leads = self.replicas.each().any(|(_, replica)| replica.leads());
        peers.extend(self.membership.uncalled_founder(leads));
        for peer in peers.into_iter().chain(self.membership.sponsors()) {
            self.send(peer, self.membership.greeting());
        }
    }

    fn send_to_coordinator(&mut self, message: PeerMessage) {
        for host in self.membership.coordinators() {
            self.send(host, message.clone());
        }
    }

    fn send(&mut self, to: ServerId, mut message: PeerMessage) {
        if let PeerMessage::Cell {
            message: CellMessage::Replica(ReplicaMessage::Linked { time, idle_through, .. }),
            cell,
        } = &mut message
        {
            *time = self.time_of_day.earliest(self.advanced_at);
            let led = self.cell().filter(|it| it.id() == *cell && it.replica().leads());
            *idle_through = led.map(|it| it.idle_through(self.advanced_at));
        }
        if to == self.id() {
            self.to_self.push_back(message);
        } else {
            self.outputs.push_back(Output::Peer(to, message));
        }
    }
}
