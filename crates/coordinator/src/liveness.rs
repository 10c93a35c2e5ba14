//! The failure detector: each server's last heartbeat, and when it came.
//!
//! It is never replicated. A new leader starts with nothing, and so takes no server to be ready or
//! silent before it has had time to hear from it. What to do about a silent server is decided in
//! `orders`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::coordination::Heartbeat;
use huddle_wire::{CellId, Group, Map, Seats, ServerEntry, ServerId};

use crate::SILENCE;
use crate::data_ports::DataPorts;
use crate::health_record::Record;

/// Bounds the map, so that it always fits in a frame. Guessed.
const SERVERS_MAX: usize = 16_384;
/// The longest address or domain. Derived: about the longest name in DNS.
const NAME_BYTES_MAX: usize = 256;

struct LastHeartbeat {
    heartbeat: Heartbeat,
    at: Time,
    /// When its last silence ended.
    since: Time,
    /// Since then, or since its process began.
    record: Record,
}

pub(crate) struct Liveness {
    listening_since: Time,
    heard: BTreeMap<ServerId, LastHeartbeat>,
    /// Servers whose latest entry may not be in the map.
    unlisted: BTreeSet<ServerId>,
    /// None if nobody calls them.
    pub data_ports: Option<DataPorts>,
}

impl Liveness {
    pub fn new(now: Time, data_ports: Option<DataPorts>) -> Self {
        Self { listening_since: now, heard: BTreeMap::new(), unlisted: BTreeSet::new(), data_ports }
    }

    pub fn record(&mut self, now: Time, heartbeat: Heartbeat, map: Option<&Map>) {
        let server = &heartbeat.server;
        let listed = map.and_then(|map| map.server(server.id));
        if listed != Some(server) {
            let names = [&server.address, &server.peer_address, &server.domain];
            let count = map.map_or(0, |map| map.servers.len()).max(self.heard.len());
            let has_room = listed.is_some() || count < SERVERS_MAX;
            // It may yet refuse the map, for a limit of its own, and must then get no seat.
            let is_undecided = map.is_some() && listed.is_none() && heartbeat.map_version == 0;
            if !has_room || is_undecided || names.iter().any(|name| name.len() > NAME_BYTES_MAX) {
                return;
            }
            self.unlisted.insert(server.id);
        }
        if let Some(ports) = &mut self.data_ports
            && map.is_none_or(|map| {
                map.cell_of(server.id).is_none() || map.coordinator.servers.contains(&server.id)
            })
        {
            ports.watch(now, &heartbeat);
        }
        let since = self.lately(now, server.id).map_or(now, |heard| heard.since);
        let same = self
            .lately(now, server.id)
            .filter(|it| it.heartbeat.incarnation == heartbeat.incarnation);
        let mut record = same.map_or(Record::default(), |it| it.record);
        record.note(now, heartbeat.health);
        self.heard.insert(server.id, LastHeartbeat { heartbeat, at: now, since, record });
    }

    /// How a server has lately fared. One that is silent has been neither slow nor sound.
    pub fn record_of(&self, now: Time, server: ServerId) -> Record {
        self.lately(now, server).map_or(Record::default(), |it| it.record)
    }

    /// Why routers may be unable to reach a server that has no seat in a cell, if they may.
    pub fn data_port_problem(&self, server: &ServerEntry) -> Option<String> {
        self.data_ports.as_ref()?.problem(server)
    }

    pub fn has_unlisted(&self) -> bool {
        !self.unlisted.is_empty()
    }

    /// The entries to put into the map. If that fails, the next heartbeats bring them up again.
    pub fn take_unlisted(&mut self) -> Vec<ServerEntry> {
        let unlisted = std::mem::take(&mut self.unlisted);
        unlisted.iter().map(|id| self.heard[id].heartbeat.server.clone()).collect()
    }

    /// Every server's last heartbeat, in order of id.
    pub fn heartbeats(&self) -> impl Iterator<Item = &Heartbeat> {
        self.heard.values().map(|heard| &heard.heartbeat)
    }

    /// The cells of which each running server keeps a disk.
    pub fn cell_disks(&self, now: Time) -> impl Iterator<Item = (ServerId, CellId)> {
        let alive = self.heartbeats().filter(move |it| self.alive(now, it.server.id).is_some());
        alive.flat_map(|heartbeat| {
            heartbeat.disks.iter().filter_map(|&disk| match disk {
                Group::Cell(cell) => Some((heartbeat.server.id, cell)),
                Group::Coordinator => None,
            })
        })
    }

    /// A server's last heartbeat, if it came lately.
    pub fn alive(&self, now: Time, server: ServerId) -> Option<&Heartbeat> {
        self.lately(now, server).map(|heard| &heard.heartbeat)
    }

    /// The incarnation that a server had when it was last heard.
    pub fn incarnation(&self, server: ServerId) -> Option<u64> {
        self.heard.get(&server).map(|heard| heard.heartbeat.incarnation)
    }

    /// For how long a server has been heard without a silence.
    pub fn heard_for(&self, now: Time, server: ServerId) -> Duration {
        self.lately(now, server).map_or(Duration::ZERO, |heard| heard.at - heard.since)
    }

    /// Whether a server's last heartbeat came after `since`.
    pub fn is_heard_since(&self, since: Time, server: ServerId) -> bool {
        self.heard.get(&server).is_some_and(|heard| heard.at > since)
    }

    fn lately(&self, now: Time, server: ServerId) -> Option<&LastHeartbeat> {
        self.heard.get(&server).filter(|heard| now - heard.at < SILENCE)
    }

    /// Whether a server says that it has caught up in `group`, with these very seats.
    pub fn is_ready(&self, now: Time, server: ServerId, group: Group, seats: Seats) -> bool {
        self.alive(now, server)
            .is_some_and(|heartbeat| heartbeat.ready.contains(&(group, seats.generation)))
    }

    /// The servers that this leader hasn't heard from for at least `span`.
    pub fn silent(&self, now: Time, map: &Map, span: Duration) -> Vec<ServerId> {
        map.servers.iter().map(|it| it.id).filter(|&id| self.silent_for(now, id) >= span).collect()
    }

    pub fn silent_for(&self, now: Time, server: ServerId) -> Duration {
        now - self.heard.get(&server).map_or(self.listening_since, |heard| heard.at)
    }

    /// The disks that a server keeps without a seat, and that nobody can need any more.
    pub fn unneeded_disks(&self, now: Time, heartbeat: &Heartbeat, map: &Map) -> Vec<Group> {
        let is_unneeded = |&group: &Group| match (map.seats(group), group) {
            (Some(seats), _) => seats.servers.iter().all(|&holder| {
                holder != heartbeat.server.id && self.is_ready(now, holder, group, seats)
            }),
            (None, Group::Cell(cell)) => {
                map.cell(cell).is_some() && !map.losses.cells.contains(&cell)
            }
            (None, Group::Coordinator) => false,
        };
        heartbeat.disks.iter().copied().filter(is_unneeded).collect()
    }
}
