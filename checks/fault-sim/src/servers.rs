//! The simulated shell of a server: it feeds a production `Node`, and carries out what it asks.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use huddle_base::{Time, WallClock};
use huddle_node::memory_folder::SharedFolder;
use huddle_node::{Config, Host, Node, Turn};
use huddle_store::memory_disk::{MemoryDisk, Writes};
use huddle_wire::control::Notice;
use huddle_wire::data::Reply;
use huddle_wire::founding::Sender;
use huddle_wire::moves::MoveMessage;
use huddle_wire::peer::{CellMessage, Output, PeerMessage};
use huddle_wire::{ConnectionId, Map, ServerEntry, ServerId};
use rand::Rng;

use crate::checks::{Checked, MoveEvent, Promise, Violation};
use crate::folder::{Backup, Folder};
use crate::network::{Process, ToRouter, ToServer};
use crate::reading_threads::ReadingThreads;
use crate::scenario::{Scenario, pick};
use crate::world::{Clock, Event, MILLISECOND, Micros, SECOND, World};

/// So many messages between servers are checked for a turn that was spared though due. That takes further turns.
const CHECKED_MESSAGE_SHARE: f64 = 0.05;

pub(crate) struct Server {
    pub entry: ServerEntry,
    /// None while the process is down.
    pub node: Option<Node>,
    pub reading_threads: Option<ReadingThreads>,
    pub folder: Rc<RefCell<Folder>>,
    pub backup: Backup,
    /// Whether a plot needs the backup as it is.
    pub keeps_backup: bool,
    /// Whether a plot keeps it from starting.
    pub is_kept_down: bool,
    pub clock: Clock,
    pub paused_until: Micros,
    pub disk_stalled_until: Micros,
    pub is_stopping: bool,
    /// What the trace last said of its replicas.
    pub traced: String,
    wake_at: Option<Micros>,
    is_syncing: bool,
}

impl Server {
    pub fn new(machine: usize, scenario: &Scenario, clock: Clock) -> Self {
        Self {
            entry: entry(machine),
            node: None,
            reading_threads: None,
            folder: Rc::default(),
            backup: Backup::default(),
            keeps_backup: false,
            is_kept_down: machine >= scenario.servers(),
            clock,
            paused_until: 0,
            disk_stalled_until: 0,
            is_stopping: false,
            traced: String::new(),
            wake_at: None,
            is_syncing: false,
        }
    }
}

pub(crate) fn entry(server: usize) -> ServerEntry {
    let (address, peer_address) = (format!("server{server}:1"), format!("server{server}:2"));
    ServerEntry { id: ServerId(server as u32), address, peer_address, domain: String::new() }
}

impl World {
    pub fn start_server(&mut self, server: usize) -> Checked {
        let host = &self.servers[server];
        let is_off = host.is_kept_down || self.is_switched_off(server);
        if host.node.is_some() || is_off || self.dead_server() == Some(server) {
            return Ok(());
        }
        // Spares wait for the founding, so that they don't become founders.
        if server >= self.scenario.founders && self.newest_map().is_none() {
            self.schedule_within(500 * MILLISECOND, Event::Start(Process::Server(server)));
            return Ok(());
        }
        self.note(format_args!("server {server} starts"));
        self.note_start_for_survival(server);
        self.note_start_for_revivals(server);
        let host = |at| Host { id: entry(at).id, peer_address: entry(at).peer_address };
        // Later starts leave `--founders` at its default, as in a cluster that has grown from
        // three.
        let founders =
            if self.checks.identity.init_has_succeeded() { 3 } else { self.scenario.founders };
        let hosts = self.scenario.hosts.map(host);
        let me = self.servers[server].entry.clone();
        let me = ServerEntry { domain: self.scenario.domain(me.id.0 as usize).into(), ..me };
        let config = Config {
            settings: self.scenario.settings.clone(),
            log_bytes_max: self.scenario.log_bytes_max,
            timing: self.scenario.timing,
            revocation_interval: self.scenario.revocation_interval(),
            bundles: crate::bundles::config(server),
            heat: self.heat_config(server),
            crowding: self.stamps.crowding(),
            history_bytes: self.history_bytes(server),
            replace_after: (self.scenario.replaces.then_some(Duration::from_secs(3)))
                .or(self.daily.as_ref().map(|_| Config::REPLACE_AFTER_DEFAULT)),
            ..Config::new(me, hosts, founders, self.random.random())
        };
        let clock = self.clock_at_start(server);
        self.choose_program(server);
        let host = &mut self.servers[server];
        (host.clock, host.is_stopping) = (clock, false);
        let storage =
            Box::new(SharedFolder { folder: host.folder.clone(), new_disk: MemoryDisk::new });
        host.reading_threads = self.has_reading_threads.then(ReadingThreads::default);
        host.node = Some(Node::new(config, storage, host.clock.read(self.now)));
        self.step_server(server, |_, _| {})
    }

    /// In the wide mode a clock goes on, or begins again at a reboot. Otherwise it reads anything.
    fn clock_at_start(&mut self, server: usize) -> Clock {
        if self.wide.is_none() {
            return Clock::new(&mut self.random);
        }
        let clock = self.servers[server].clock;
        let rebooted = clock.rebooted(self.now, self.random.random_range(0..3 * SECOND));
        pick(&mut self.random, &[clock, rebooted])
    }

    /// Ends a server's process. Of its unsynced writes, some first few reach the disk.
    pub fn crash_server(&mut self, server: usize, down_for: Micros) {
        self.note(format_args!("server {server} crashes"));
        let host = &mut self.servers[server];
        (host.node, host.paused_until) = (None, 0);
        for disk in host.folder.borrow().disks.values() {
            let Writes { log, table } = disk.unsynced();
            let (log, table) =
                (self.random.random_range(0..=log), self.random.random_range(0..=table));
            disk.crash(if self.random.random() {
                Writes { log, table }
            } else {
                Writes::default()
            });
        }
        self.note_disks(server);
        // A killed process closes its connections. A machine that loses power says nothing.
        let closes: bool = self.random.random();
        if !closes {
            self.servers[server].folder.borrow_mut().lose_unsynced_map();
        }
        for link in 0..self.network.links.len() {
            let open = &mut self.network.links[link];
            if open.server == server && std::mem::take(&mut open.is_accepted) && closes {
                self.reset_link(link);
            }
        }
        self.schedule_within(down_for, Event::Start(Process::Server(server)));
    }

    fn note_disks(&mut self, server: usize) {
        if !self.is_foreign(server) {
            let id = self.id_of(server);
            self.checks.durability.note_disks(id, &self.servers[server].folder.borrow());
        }
    }

    /// Its own time of day, in the modes that have one.
    pub fn wall_clock_of(&self, server: usize) -> Option<WallClock> {
        let now = self.servers[server].clock.read(self.now);
        if let Some(commands) = &self.commands {
            Some(commands.wall_clocks.of(server, self.now, now))
        } else if let Some(races) = &self.races {
            Some(races.offers.wall_clock(server, self.now, now))
        } else if let Some(clock) = self.transactions.as_ref().and_then(|it| it.wrong_clock()) {
            Some(clock.of(server, self.now, now))
        } else if let Some(all) = self.transactions.as_ref().filter(|it| it.has_twins) {
            Some(crate::transactions::wall_clock(all.seed, server, self.now, now))
        } else {
            let offset_micros = self.now as i64 - now.micros as i64;
            (self.wide.is_some() || self.flushes.is_some()).then_some(WallClock { offset_micros })
        }
    }

    /// Gives a running server an input, lets it work, and checks what it did.
    pub fn step_server(&mut self, server: usize, input: impl FnOnce(&mut Node, Time)) -> Checked {
        self.step_server_if(server, |node, now| {
            input(node, now);
            Ok(Turn::Whole)
        })
    }

    /// The `input` says which turn the node needs, or what one that it was spared would have done.
    fn step_server_if(
        &mut self,
        server: usize,
        input: impl FnOnce(&mut Node, Time) -> Result<Turn, String>,
    ) -> Checked {
        let wall_clock = self.wall_clock_of(server);
        self.act_as(Some(server));
        let host = &mut self.servers[server];
        let (Some(node), now) = (&mut host.node, host.clock.read(self.now)) else { return Ok(()) };
        wall_clock.into_iter().for_each(|it| node.set_wall_clock(it));
        let affiliation_before = node.affiliation();
        let turn = input(node, now).map_err(|it| {
            Violation::new(
                Promise::Invariants,
                format!("a turn that server {server} was spared would have {it}"),
            )
        })?;
        // A real shell takes in several inputs before it lets the node work.
        if self.random.random_bool(0.05) {
            self.wake_server_at(server, self.now + 50);
            self.act_as(None);
            return Ok(());
        }
        let is_enough = match turn {
            Turn::None => true,
            Turn::Brief => now < node.poll_timeout() && node.advance_briefly(now),
            Turn::Whole => false,
        };
        if !is_enough {
            host.reading_threads.iter_mut().for_each(|threads| threads.collect(node, now));
            node.advance(now);
        }
        let may_exit = host.is_stopping && node.may_exit(now);
        host.reading_threads.iter_mut().for_each(|threads| threads.publish(node));
        let mut outputs: Vec<_> = std::iter::from_fn(|| node.poll_output()).collect();
        let (sender, affiliation) = (node.as_sender(), node.affiliation());
        let timeout = node.poll_timeout();
        let offered = outputs.iter().any(carries_offer).then_some(MoveEvent::Offer);
        self.act_as(None);
        self.check_gates(server, &outputs)?;
        self.record_log(server);
        if self.obey_stop(server)? {
            return Ok(());
        }
        self.watch_stamps(server, &mut outputs)?;
        let step_taken = self.check_server(server)?.or(offered);
        self.wake_reading_threads(server);
        self.follow_seat_moves(server);
        self.note_joins(server);
        self.trace_replicas(server);
        self.note_step_for_survival(server);
        if affiliation != affiliation_before && self.crash_at_founding_step(server) {
            return Ok(());
        }
        let will_crash = step_taken.is_some() && self.should_inject(self.scenario.move_crash_odds);
        if !will_crash || self.random.random() {
            outputs.into_iter().for_each(|output| self.carry_out(server, sender, output));
        }
        match step_taken.filter(|_| will_crash) {
            Some(step) => self.crash_at_move_step(server, step),
            None if may_exit => self.crash_server(server, 500 * MILLISECOND),
            None => self.schedule_server(server, timeout),
        }
        Ok(())
    }

    fn carry_out(&mut self, server: usize, sender: Sender, output: Output) {
        self.ambush(server, &output);
        self.ambush_peers(&output);
        self.ambush_witnesses(server, &output);
        self.ambush_forwarder(&output);
        let Some(output) = self.take_flush_answer(server, sender, output) else { return };
        let (connection, what) = match output {
            Output::Peer(to, message) => {
                self.checks.note_sent(self.now, &message);
                if let huddle_wire::peer::PeerMessage::Look(look) = &message {
                    self.checks.fanout.saw_look(to, look);
                }
                let sender = self.as_in_handshake(server, to.0 as usize, sender);
                return self.send_to_peer(server, sender, to.0 as usize, message);
            }
            Output::Reply(connection, reply) => {
                self.recording.iter_mut().for_each(|it| it.replies.push(reply.clone()));
                (connection, ToRouter::Reply(self.add_load(reply)))
            }
            Output::Notice(crate::daily::CONNECTION, notice) => {
                return self.daily.iter_mut().for_each(|it| it.notices.push(notice.clone()));
            }
            Output::Notice(call, Notice::Survey(survey)) => return self.answer_tool(call, *survey),
            Output::Notice(crate::operator::CONNECTION, answer) if self.is_current(server) => {
                return self.checks.settings.hear(&answer);
            }
            Output::Notice(connection, notice) => (connection, ToRouter::Notice(notice)),
        };
        let link = connection.0 as usize;
        if self.network.links.get(link).is_some_and(|link| link.is_accepted) {
            self.send_to_router(link, what);
        }
    }

    /// Any load is legal, and routers choose otherwise in a busy cluster.
    pub fn add_load(&mut self, mut reply: Reply) -> Reply {
        if self.seems_busy {
            reply.load = 1000;
        }
        reply
    }

    fn schedule_server(&mut self, server: usize, timeout: Time) {
        if let Some(at) = self.servers[server].clock.when(timeout) {
            self.wake_server_at(server, at.max(self.now + 10));
        }
        let host = &mut self.servers[server];
        let is_dirty = |disk: &MemoryDisk| disk.unsynced() != Writes::default();
        if !host.is_syncing && host.folder.borrow().disks.values().any(is_dirty) {
            host.is_syncing = true;
            self.schedule_within(self.scenario.sync_max, Event::Sync(server));
        }
    }

    pub fn wake_server_at(&mut self, server: usize, at: Micros) {
        if self.servers[server].wake_at.is_none_or(|armed| at < armed) {
            self.servers[server].wake_at = Some(at);
            self.schedule(at, Event::Wake(Process::Server(server)));
        }
    }

    pub fn wake_server(&mut self, server: usize) -> Checked {
        let host = &mut self.servers[server];
        if host.wake_at.take_if(|at| *at <= self.now).is_none() {
            return Ok(());
        }
        self.step_or_defer(server)
    }

    fn step_or_defer(&mut self, server: usize) -> Checked {
        let paused_until = self.servers[server].paused_until;
        if self.now < paused_until {
            // Inputs that piled up may well come before the timer does.
            let at = paused_until + self.random.random_range(0..=self.scenario.latency_max);
            self.wake_server_at(server, at);
            return Ok(());
        }
        self.step_server(server, |_, _| {})
    }

    pub fn sync_disk(&mut self, server: usize) -> Checked {
        let host = &mut self.servers[server];
        if self.now < host.disk_stalled_until {
            self.schedule_within(300 * MILLISECOND, Event::Sync(server));
            return Ok(());
        }
        host.is_syncing = false;
        for disk in host.folder.borrow().disks.values() {
            // The log and the table sync apart, and the latest writes may have missed this sync.
            let mut some = |all| if self.random.random_bool(0.7) { all } else { all / 2 };
            let Writes { log, table } = disk.unsynced();
            disk.sync(Writes { log: some(log), table: some(table) });
        }
        self.note_disks(server);
        let host = &self.servers[server];
        let has_only_cell = host.node.as_ref().is_some_and(|it| it.coordinator().is_none());
        match has_only_cell && host.paused_until <= self.now {
            true => self.step_server_if(server, |_, _| Ok(Turn::Brief)),
            false => self.step_or_defer(server),
        }
    }

    /// Syncs all that a server has written, though its disk is stalled.
    pub fn sync_disk_fully(&mut self, server: usize) -> Checked {
        self.servers[server]
            .folder
            .borrow()
            .disks
            .values()
            .for_each(|it| _ = it.sync(it.unsynced()));
        self.note_disks(server);
        self.step_or_defer(server)
    }

    pub fn deliver_to_peer(
        &mut self,
        from: Sender,
        to: usize,
        message: Box<PeerMessage>,
    ) -> Checked {
        let paused_until = self.servers[to].paused_until;
        if self.now < paused_until {
            let at = paused_until + self.random.random_range(0..=self.scenario.latency_max);
            self.schedule(at, Event::Peer { from, to, message });
            return Ok(());
        }
        self.note(format_args!("server {} -> server {to}: {message:?}", from.server));
        self.note_message_for_survival(from.server.0 as usize, to, &message);
        self.note_message_for_roll(&message);
        self.note_message_for_surge(from.server.0 as usize, to, &message);
        self.note_message_for_revivals(from.server.0 as usize, to, &message);
        let checks = self.random.random_bool(CHECKED_MESSAGE_SHARE);
        self.step_server_if(to, |node, now| match checks {
            true => node.receive_and_check(now, from, *message),
            false => Ok(node.receive(now, from, *message)),
        })
    }

    pub fn deliver_to_server(&mut self, link: usize) -> Checked {
        if let Some(at) = self.held_until(link) {
            self.schedule(at, Event::AtServer(link));
            return Ok(());
        }
        if self.has_reading_threads && self.answer_on_reading_thread(link) {
            return Ok(());
        }
        let (router, server) = (self.network.links[link].router, self.network.links[link].server);
        if let Some(at) = self.stalled_until(Process::Router(router), Process::Server(server)) {
            self.schedule(at, Event::AtServer(link));
            return Ok(());
        }
        let Some(what) = self.network.links[link].to_server.pop_front() else { return Ok(()) };
        self.note(format_args!("router {router} -> server {server}: {what:?}"));
        if let (Some(recording), ToServer::Request(request)) = (&mut self.recording, &what) {
            recording.requests.push(request.clone());
        }
        // A router's handshake names the cluster's id.
        let cluster_id = self.servers[server].node.as_ref().map(|it| it.affiliation().cluster_id());
        let is_up = cluster_id == Some(self.checks.identity.founded());
        let connection = ConnectionId(link as u64);
        // Not after a pause: the reads that piled up meanwhile must meet the check of the lease.
        let is_behind = (self.now + server as Micros * SECOND / 7) % (2 * SECOND)
            < 40 * MILLISECOND
            && self.now > self.servers[server].paused_until + SECOND;
        let is_accepted = &mut self.network.links[link].is_accepted;
        match what {
            ToServer::Open if is_up => {
                *is_accepted = true;
                self.send_to_router(link, ToRouter::Opened);
                Ok(())
            }
            _ if !*is_accepted => {
                self.send_to_router(link, ToRouter::Closed);
                Ok(())
            }
            ToServer::Request(request) if !is_behind => self.step_server_if(server, |node, now| {
                Ok(node.receive_request(now, connection, request))
            }),
            ToServer::Request(request) | ToServer::OldRequest(request) => self
                .step_server(server, |node, now| node.handle_old_request(now, connection, request)),
            ToServer::OverCutoff(heading) => {
                self.send_to_router(link, ToRouter::Reply(heading.refusal()));
                Ok(())
            }
            ToServer::Control(control) => {
                self.step_server(server, |node, now| node.handle_control(now, connection, control))
            }
            ToServer::Open | ToServer::Close => {
                *is_accepted = false;
                self.step_server(server, |node, _| node.handle_closed(connection))
            }
        }
    }

    /// The newest map that any server has saved. A wide run is judged by one that it has lost, too.
    pub fn newest_map(&self) -> Option<Arc<Map>> {
        let own = (0..self.servers.len()).filter(|&server| !self.is_foreign(server));
        let maps = own.filter_map(|server| self.servers[server].folder.borrow().map.clone());
        let is_judging = self.wide.is_some() && !self.is_fault_phase && !self.has_revival();
        let lost = self.checks.identity.maps().values().next_back().filter(|_| is_judging);
        let maps = maps.chain(lost.cloned()).chain(self.checks.losses.first_map());
        maps.filter(|map| map.generation() == self.checks.losses.generation())
            .max_by_key(|map| map.version)
    }

    pub fn nodes(&self) -> impl Iterator<Item = (usize, &Node)> {
        let own = self.servers.iter().enumerate().filter(|&(at, _)| !self.is_foreign(at));
        own.filter_map(|(at, server)| Some((at, server.node.as_ref()?)))
    }
}

fn carries_offer(output: &Output) -> bool {
    let Output::Peer(_, PeerMessage::Cell { message, .. }) = output else { return false };
    let CellMessage::Move { messages, .. } = message else { return false };
    messages.iter().any(|step| matches!(step, MoveMessage::Offer { .. }))
}
