//! The replicas that a server runs, and the disks under them.
//!
//! They follow the map: a seat gained opens a replica, and a seat lost closes it. Its disk stays
//! until the coordinator says that the successor has caught up, and the present holders have
//! released it. So a change of seat never leaves
//! the group's data on only two disks. A seat's former holder also keeps its replica until then, so
//! that its successor can rely on that disk if another holder fails.

mod copying;
mod discarding;
mod halting;
mod new_cells;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_cell::{Cell, CellConfig};
use huddle_coordinator::Coordinator;
use huddle_replica::{Replica, Understudy};
use huddle_wire::control::survey::{CellDisk, Enrolment, Source};
use huddle_wire::coordination::Heartbeat;
use huddle_wire::enrolment::Named;
use huddle_wire::peer::{CellMessage, Output, PeerMessage};
use huddle_wire::replica::ReplicaMessage;
use huddle_wire::rolling::Program;
use huddle_wire::seeding::Seed;
use huddle_wire::version::FormatVersion;
use huddle_wire::vouching::Process;
use huddle_wire::{CellEntry, CellId, Group, Map, Seats, ServerId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub(crate) use self::halting::change_generation;
use crate::joining::duplicates::address_hash;
use crate::membership::Membership;
use crate::{Config, Storage};

/// A server that vacated its seat, and still has it after this long, takes it up again. Guessed:
/// longer than an order waits.
const VACANCY_MAX: Duration = Duration::from_secs(10);

/// The server's seat in a cell.
pub(crate) struct Seat {
    pub id: CellId,
    pub cell: Cell,
    /// Whether its replica is halted because the map calls the cell new.
    pub is_unstarted: bool,
    vacating_since: Option<Time>,
}

/// The part of a heartbeat that the coordinator should hear of as soon as it changes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct HeartbeatState {
    ready: [Option<(Group, u64)>; 2],
    seeded: Option<(CellId, u64)>,
    vacated: bool,
    disk_count: usize,
}

pub(crate) struct Replicas {
    pub seat: Option<Seat>,
    pub coordinator: Option<Coordinator>,
    /// The coordinator's replica after its seat has gone to another server. It is in no quorum.
    pub former_host: Option<Replica>,
    /// The same for a cell.
    pub former_seat: Option<(CellId, Replica)>,
    /// Its copy of the cell in which it is about to get a seat.
    pub understudy: Option<(CellId, Understudy)>,
    pub storage: Box<dyn Storage>,
    /// Set once the cluster uses a format that this build lacks.
    pub unsupported_version: Option<FormatVersion>,
    /// Whether the process is about to exit, and opens no replica again.
    is_closed_for_good: bool,
    pub enrolment: Enrolment,
    /// Its cell's replica, from when a recovery has stopped the server.
    pub halted: Option<(CellId, Replica)>,
    /// What the closed disks have told a survey.
    surveyed: BTreeMap<(CellId, Source), Option<CellDisk>>,
    /// The rosters of those that are current.
    surveyed_rosters: BTreeMap<CellId, Named>,
    pub config: Config,
    /// None until it has been needed.
    folder_id: Option<u64>,
    /// Whether this process has followed a map before. A seat that it opens then is one that it has gained.
    had_map: bool,
    /// The seats that it gained below format 7, with their generations, until it has caught up.
    new_seats: BTreeMap<Group, u64>,
    disks: BTreeSet<Group>,
    /// The last cell whose drain it has seen to the end.
    sealed: Option<CellId>,
    /// Since when each disk has been kept against the coordinator's word.
    kept_since: BTreeMap<Group, Time>,
    /// The removed cells among those. Nobody is left to release their disks.
    kept_for_good: BTreeSet<CellId>,
    /// The answers of a coordinator or a cell that has been closed.
    last_words: VecDeque<Output>,
    random: SmallRng,
}

impl Replicas {
    pub fn new(config: Config, storage: Box<dyn Storage>) -> Self {
        let disks: BTreeSet<_> = storage.groups().into_iter().collect();
        let random = SmallRng::seed_from_u64(config.seed);
        Self {
            seat: None,
            coordinator: None,
            former_host: None,
            former_seat: None,
            understudy: None,
            new_seats: storage.load_new_seats(),
            enrolment: storage.load_enrolment(),
            halted: None,
            surveyed: BTreeMap::new(),
            surveyed_rosters: BTreeMap::new(),
            storage,
            unsupported_version: None,
            is_closed_for_good: false,
            config,
            folder_id: None,
            had_map: false,
            disks,
            sealed: None,
            kept_since: BTreeMap::new(),
            kept_for_good: BTreeSet::new(),
            last_words: VecDeque::new(),
            random,
        }
    }

    /// Runs exactly the replicas that the map calls for, and tells them what it says.
    pub fn follow_map(&mut self, now: Time, membership: &Membership) {
        // A server that belongs to no cluster stores nothing.
        if membership.identity.affiliation().cluster_id().is_none()
            || self.is_closed_for_good
            || self.are_stopped()
        {
            return;
        }
        self.follow_hosts(now, membership);
        let Some(map) = membership.map() else { return };
        let seated = map.cell_of(self.config.server.id);
        if let Some(seat) = self.seat.take_if(|seat| Some(seat.id) != seated) {
            probe::hit("node: lost a seat in a cell");
            self.sealed = seat.cell.is_sealed().then_some(seat.id).or(self.sealed);
            let (group, mut replica) =
                (Group::Cell(seat.id), seat.cell.into_replica(&mut self.last_words));
            if seat.is_unstarted {
                replica.resume(now);
            }
            // The coordinator has no disk of a written-off cell deleted, and can't see that one is empty.
            let is_empty = replica.last_index() == 0 && !self.has_history(group);
            self.former_seat = Some((seat.id, replica));
            if is_empty && (seat.is_unstarted || map.losses.cells.contains(&seat.id)) {
                self.discard(group);
            }
        }
        self.follow_succession(map);
        self.follow_former_seat(now, map);
        if let Some(id) = seated {
            self.follow_seat(now, id, map);
            self.seed_new_cell(now, membership);
        }
        self.had_map = true;
    }

    /// A map of format 5 names no successor in a cell's seats.
    fn is_successor(&self, group: Group, seats: Seats) -> bool {
        match seats.change {
            Some(change) => change.successor == self.config.server.id,
            None => group != Group::Coordinator && seats.generation > 0,
        }
    }

    fn follow_seat(&mut self, now: Time, id: CellId, map: &Arc<Map>) {
        self.follow_start(now, map);
        if let Some(seat) = &mut self.seat {
            seat.cell.set_map(map.clone());
        } else {
            let replica = self.open_seat(now, id, map.cells[usize::from(id.0)].seats);
            let (seed, folder) = (self.random.random(), self.folder_mark());
            let (me, Config { revocation_interval, bundles, heat, .. }) =
                (self.config.server.id, &self.config);
            let config = CellConfig {
                id,
                me,
                seed,
                folder,
                revocation_interval: *revocation_interval,
                heat: *heat,
                bundles: *bundles,
                history_bytes: self.config.history_bytes,
            };
            let cell = Cell::new(config, replica, map.clone());
            self.seat = Some(Seat { id, cell, is_unstarted: false, vacating_since: None });
            self.follow_start(now, map);
        }
    }

    /// The address counts too, so that a copy of the folder on another machine doesn't pass for it.
    fn folder_mark(&mut self) -> u64 {
        let id = self.folder_id.get_or_insert_with(|| self.storage.folder_id(self.config.seed));
        *id ^ address_hash(&self.config.server)
    }

    /// Whether a process that had begun before this call is known to have ended. This one holds its folder's lock.
    pub fn has_ended(&mut self, process: Process) -> bool {
        self.seat.as_ref().is_none_or(|seat| seat.cell.process() != process)
            && (process.folder == self.folder_mark() || planted::is_on(Bug::AnswerForOtherFolder))
    }

    /// Runs the replica of a seat that this server has just lost, for as long as it has the disk.
    fn follow_former_seat(&mut self, now: Time, map: &Map) {
        let (me, running) = (self.config.server.id, self.former_seat.take());
        let is_wanted = |&(id, entry): &(CellId, &CellEntry)| {
            entry.seats.seat_left_by(me).is_some()
                && self.disks.contains(&Group::Cell(id))
                && !self.is_copying(Group::Cell(id))
        };
        let left = map.live_cells().filter(|it| map.cell_of(me) != Some(it.0)).find(is_wanted);
        let Some((id, entry)) = left else { return };
        let running = running.filter(|&(cell, _)| cell == id).map(|(_, replica)| replica);
        let mut replica = running.unwrap_or_else(|| self.open(now, Group::Cell(id), entry.seats));
        replica.set_seats(entry.seats);
        self.former_seat = Some((id, replica));
    }

    /// Closes its replicas for good, before any can write in a format that it doesn't know.
    pub fn close_as_outdated(&mut self, version: FormatVersion) {
        probe::hit("node: its build is too old for the map");
        self.close_for_good();
        self.unsupported_version = Some(version);
    }

    pub fn close_for_good(&mut self) {
        self.close();
        self.is_closed_for_good = true;
    }

    pub fn close(&mut self) {
        (self.seat, self.coordinator, self.former_host) = (None, None, None);
        (self.former_seat, self.halted, self.understudy) = (None, None, None);
    }

    /// The configuration of the server's next incarnation in this process.
    pub fn next_config(&mut self) -> Config {
        Config { seed: self.random.random(), ..self.config.clone() }
    }

    fn follow_hosts(&mut self, now: Time, membership: &Membership) {
        let (me, hosts) = (self.config.server.id, membership.hosts());
        if !hosts.servers.contains(&me) {
            return self.follow_hosts_without_seat(now, hosts);
        }
        self.former_host = None;
        let mut coordinator = self.coordinator.take().unwrap_or_else(|| {
            Coordinator::new(self.coordinator_config(), self.open(now, Group::Coordinator, hosts))
        });
        coordinator.replica_mut().set_seats(hosts);
        if membership.identity.may_found() && !self.has_history(Group::Coordinator) {
            coordinator.replica_mut().seed(now, &Seed::of_new_group(hosts));
        }
        self.coordinator = Some(coordinator);
    }

    fn follow_hosts_without_seat(&mut self, now: Time, hosts: Seats) {
        let running = self
            .coordinator
            .take()
            .map(|it| it.into_replica(&mut self.last_words))
            .or(self.former_host.take());
        if hosts.seat_left_by(self.config.server.id).is_some()
            && self.disks.contains(&Group::Coordinator)
        {
            let mut replica = running.unwrap_or_else(|| self.open(now, Group::Coordinator, hosts));
            replica.set_seats(hosts);
            self.former_host = Some(replica);
        }
    }

    /// Whether the storage has set aside a disk that may hold the group's data. The server then
    /// doesn't found the coordinator, but it still joins the other two if they do.
    fn has_history(&self, group: Group) -> bool {
        self.storage.has_kept_disk(group)
    }

    fn coordinator_config(&self) -> huddle_coordinator::Config {
        huddle_coordinator::Config {
            me: self.config.server.id,
            founders: self.config.founders,
            places_by_tag: self.config.places_by_tag,
            settings: self.config.settings.clone(),
            replace_after: self.config.replace_after,
            calls_data_ports: self.config.calls_data_ports,
        }
    }

    fn replica_config(&mut self, seats: Seats) -> huddle_replica::Config {
        huddle_replica::Config {
            timing: self.config.timing,
            log_bytes_max: self.config.log_bytes_max,
            ..huddle_replica::Config::new(self.config.server.id, seats, self.random.random())
        }
    }

    /// Notes that a disk is about to be opened, and returns its replica's configuration.
    fn prepare_to_open(&mut self, group: Group, seats: Seats) -> huddle_replica::Config {
        let is_new = self.had_map || self.new_seats.get(&group) == Some(&seats.generation);
        let config = huddle_replica::Config {
            is_new_holder: is_new && self.is_successor(group, seats),
            doubts_seats: !planted::is_on(Bug::TrustEmptiedServer),
            defers_leader_syncs: group != Group::Coordinator,
            ..self.replica_config(seats)
        };
        self.disks.insert(group);
        self.surveyed.retain(|&(cell, _), _| Group::Cell(cell) != group);
        config
    }

    fn open(&mut self, now: Time, group: Group, seats: Seats) -> Replica {
        let config = self.prepare_to_open(group, seats);
        match self.charter_seed(group) {
            Some(seed) => self.open_seeded(now, group, config, &seed),
            None => Replica::new(config, self.storage.open(group), now),
        }
    }

    /// Tells the storage which disks have caught up, before their replicas acknowledge anything.
    pub fn note_caught_up(&mut self) {
        let caught_up = {
            let mut joined = self.each().filter(|(_, it)| it.joined()).map(|(group, _)| group);
            [joined.next(), joined.next()]
        };
        for group in caught_up.into_iter().flatten() {
            self.storage.note_caught_up(group);
            if self.new_seats.remove(&group).is_some() {
                self.storage.sync_new_seats(&self.new_seats);
            }
        }
    }

    /// Finishes the server's work in its cell, whose seat is about to go to another.
    pub fn vacate(&mut self, now: Time) {
        if let Some(seat) = self.seat.as_mut().filter(|seat| seat.vacating_since.is_none()) {
            seat.vacating_since = Some(now);
            seat.cell.resign(now);
        }
    }

    /// Takes a full part in its cell again if the order to replace this server was never carried
    /// out, or if the cell has lost its leader: no other server's log may be long enough to win.
    pub fn reclaim_seat(&mut self, now: Time) {
        let Some(seat) = &mut self.seat else { return };
        let Some(since) = seat.vacating_since else { return };
        let replica = seat.cell.replica_mut();
        let is_needed = replica.has_resigned() && replica.joined() && replica.leader().is_none();
        if is_needed || now - since >= VACANCY_MAX {
            probe::hit("node: took up a vacated seat again");
            replica.withdraw_resignation();
            seat.vacating_since = None;
        }
    }

    pub fn resign(&mut self, now: Time) {
        if let Some(seat) = &mut self.seat {
            seat.cell.stop(now);
        }
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.replica_mut().resign(now);
        }
    }

    /// Whether every replica that was told to resign has done so, and owes no answer.
    pub fn have_resigned(&self) -> bool {
        self.seat.as_ref().is_none_or(|it| it.has_resigned() && !it.cell.is_sending_ledger())
            && self.coordinator.as_ref().is_none_or(|it| it.replica().has_resigned())
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        let from_cell = self.seat.as_mut().and_then(|seat| seat.cell.poll_output());
        from_cell
            .or_else(|| self.coordinator.as_mut()?.poll_output())
            .or_else(|| self.last_words.pop_front())
            .or_else(|| self.poll_unseated())
    }

    /// Advances the replicas whose seats have gone to other servers. One that has heard from a peer
    /// of a new seat is closed instead: the replica that the map opens must be the first to greet.
    pub fn advance_former_holders(&mut self, now: Time) {
        let is_seated =
            |replica: &Replica| replica.seats().servers.contains(&self.config.server.id);
        self.former_host.take_if(|replica| is_seated(replica));
        self.former_seat.take_if(|(_, replica)| is_seated(replica));
        self.former_host.iter_mut().for_each(|replica| replica.advance(now));
        self.former_seat.iter_mut().for_each(|(_, replica)| replica.advance(now));
    }

    /// Whether it runs a replica of a cell in which it has no seat.
    pub fn has_unseated(&self) -> bool {
        self.former_seat.is_some() || self.understudy.is_some()
    }

    fn poll_unseated(&mut self) -> Option<Output> {
        if let Some((to, message)) = self.former_host.as_mut().and_then(Replica::poll_message) {
            return Some(Output::Peer(to, replica_message(Group::Coordinator, message)));
        }
        let (cell, (to, message)) = (self.former_seat.as_mut())
            .and_then(|(cell, it)| Some((*cell, it.poll_message()?)))
            .or_else(|| {
                self.understudy.as_mut().and_then(|(cell, it)| Some((*cell, it.poll_message()?)))
            })?;
        Some(Output::Peer(to, replica_message(Group::Cell(cell), message)))
    }

    /// The replica that this server has kept running since it lost its seat in `group`.
    pub fn former_replica(&mut self, group: Group) -> Option<&mut Replica> {
        match group {
            Group::Coordinator => self.former_host.as_mut(),
            Group::Cell(cell) => {
                self.former_seat.as_mut().filter(|(id, _)| *id == cell).map(|(_, replica)| replica)
            }
        }
    }

    /// The replicas in which it has a seat.
    pub fn each(&self) -> impl Iterator<Item = (Group, &Replica)> {
        let cell = self.seat.iter().map(|seat| (Group::Cell(seat.id), seat.cell.replica()));
        cell.chain(self.coordinator.iter().map(|it| (Group::Coordinator, it.replica())))
    }

    /// The other servers of its groups.
    pub fn peers(&self) -> BTreeSet<ServerId> {
        let holders = self.each().flat_map(|(_, replica)| replica.seats().servers);
        holders.filter(|&holder| holder != self.config.server.id).collect()
    }

    pub fn heartbeat_state(&self, now: Time) -> HeartbeatState {
        let caught_up = self.each().filter(|(_, it)| it.is_caught_up(now));
        let copied = self.understudy.iter().filter(|(_, it)| it.is_ready(now));
        let caught_up =
            caught_up.chain(copied.map(|(cell, it)| (Group::Cell(*cell), it.replica())));
        let mut ready = caught_up.map(|(group, replica)| (group, replica.seats().generation));
        HeartbeatState {
            ready: [ready.next(), ready.next()],
            seeded: self.seeded_cell(),
            vacated: self.seat.as_ref().is_some_and(Seat::is_vacated),
            disk_count: self.disks.len(),
        }
    }

    pub fn heartbeat(&mut self, now: Time, membership: &Membership, program: Program) -> Heartbeat {
        let heartbeat_state = self.heartbeat_state(now);
        let shelf = self.seat.as_mut().map(|seat| seat.cell.report_on_bundles(now));
        let guarded = self.guarded_disks();
        Heartbeat {
            server: membership.me().clone(),
            incarnation: membership.incarnation(),
            map_version: membership.synced_version(),
            program,
            marks: self.seat.as_ref().map(|seat| seat.cell.marks()).unwrap_or_default(),
            ready: heartbeat_state.ready.into_iter().flatten().collect(),
            disks: self.disks.iter().copied().chain(guarded).collect(),
            seeded: heartbeat_state.seeded,
            vacated: heartbeat_state.vacated,
            wants_reply: membership.awaits_reply(),
            usage: self.seat.as_ref().and_then(|seat| seat.cell.usage()),
            disk: self.seat.as_ref().and_then(|seat| seat.cell.replica().table().disk_use()),
            shelf,
            health: self.seat.as_mut().and_then(|seat| seat.cell.report_health(now)),
        }
    }
}

impl Seat {
    fn is_vacated(&self) -> bool {
        self.vacating_since.is_some() && self.has_resigned()
    }

    fn has_resigned(&self) -> bool {
        self.cell.replica().has_resigned() && !self.cell.owes_answers()
    }
}

pub(crate) fn replica_message(group: Group, message: ReplicaMessage) -> PeerMessage {
    match group {
        Group::Coordinator => PeerMessage::CoordinatorReplica(message),
        Group::Cell(cell) => PeerMessage::Cell { cell, message: CellMessage::Replica(message) },
    }
}
