//! What a server knows of the cluster: its map, where other servers are, and who coordinates.
//!
//! Maps spread by gossip. Every heartbeat and greeting names its sender's version, and whoever has
//! the later one sends it. Heartbeats go to the coordinator, and greetings to the other servers
//! of its groups, so even a wiped server is found while the coordinator is down.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use huddle_base::Time;
use huddle_coordinator::HEARTBEAT_INTERVAL;
use huddle_replica::CHORE_GRACE;
use huddle_wire::coordination::HeartbeatReply;
use huddle_wire::founding::Host;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, Map, Seats, ServerEntry, ServerId};

use crate::Config;
use crate::joining::identity::Identity;

/// The least time between heartbeats. Guessed.
const HEARTBEAT_GAP: Duration = Duration::from_millis(50);
/// How often a server that has neither a map nor an answer asks again. Guessed.
const SEARCH_INTERVAL: Duration = Duration::from_millis(250);
/// How often a server checks that its heartbeats still reach the leader. A new leader announces
/// itself, so this is only for when that is lost. Guessed.
const REPLY_INTERVAL: Duration = Duration::from_secs(4);
/// Each of a host's two possible addresses is tried for this many heartbeats. Derived: long enough
/// to open a connection.
const HEARTBEATS_PER_ADDRESS: u32 = 3;
/// The most addresses kept beside the map's. Derived: the most servers that a map lists.
const ADDRESSES_MAX: usize = 16_384;
/// The most servers remembered that the map lacks. Guessed: each of the three that they call keeps so many.
const NEWCOMERS_MAX: usize = 64;
/// The most servers of other cells that one heartbeat goes with a greeting to. Guessed.
const DISTANT_SERVERS_MAX: usize = 4;

/// When a new map must reach the disk. While a server waits for that, it answers nobody.
pub(crate) enum MapSync {
    /// Before the server acts on it: disks are made and deleted because of it, or it names a loss.
    First,
    /// It says where the coordinator is, or has what a survey can learn only from a map.
    Soon,
    /// Whatever it changes is learnt again from the coordinator.
    Never,
}

pub(crate) struct Membership {
    pub identity: Identity,
    me: ServerEntry,
    incarnation: u64,
    map: Option<Arc<Map>>,
    /// While a map is being synced, the version that it had before. Its heartbeats name that one.
    version_before_sync: Option<u64>,
    founding_hosts: Seats,
    /// The first of them. No cluster is founded without it.
    first_host: Host,
    /// Hosts of which this server is the newest, from a peer that was quicker than the map.
    heard_hosts: Option<Seats>,
    /// Peer addresses that the map lacks or may have wrong, until a map comes from a running
    /// coordinator.
    addresses: BTreeMap<ServerId, String>,
    /// Where the command line or a peer says that the coordinator's hosts are, until each has been heard from.
    /// Either that or the saved map may be out of date, so they are tried in turn.
    configured: BTreeMap<ServerId, String>,
    /// Servers that have called this one while the map lacked them. A recovery may need them.
    newcomers: BTreeMap<ServerId, ServerEntry>,
    heartbeats_sent: u32,
    /// The coordinator's leader, unless it has left a heartbeat without the reply that it wanted.
    leader: Option<ServerId>,
    /// Two servers have answered as the leader, and the later reply may be the older. So until this
    /// time heartbeats go to every host, or the real leader might take this server for dead.
    leader_doubted_until: Time,
    awaiting_reply: bool,
    /// Whether no reply has come since one was missed. A leader that it hears may still not hear it.
    is_unanswered: bool,
    /// Whether every heartbeat should ask for one.
    wants_reply: bool,
    replied_at: Time,
    /// The first map version that the coordinator's leader called the latest during this
    /// incarnation.
    confirmed_version: Option<u64>,
    last_heartbeat: Time,
    next_heartbeat: Time,
}

impl Membership {
    pub fn new(
        config: &Config,
        identity: Identity,
        map: Option<Map>,
        incarnation: u64,
        now: Time,
    ) -> Self {
        let hosts = &config.coordinators;
        Self {
            identity,
            me: config.server.clone(),
            incarnation,
            map: map.map(Arc::new),
            version_before_sync: None,
            founding_hosts: Seats::new(0, hosts.each_ref().map(|host| host.id)),
            first_host: hosts[0].clone(),
            heard_hosts: None,
            addresses: BTreeMap::new(),
            newcomers: BTreeMap::new(),
            heartbeats_sent: 0,
            configured: hosts.iter().map(|host| (host.id, host.peer_address.clone())).collect(),
            leader: None,
            leader_doubted_until: Time::ZERO,
            awaiting_reply: false,
            is_unanswered: false,
            wants_reply: false,
            replied_at: now,
            confirmed_version: None,
            last_heartbeat: now,
            next_heartbeat: now,
        }
    }

    pub fn me(&self) -> &ServerEntry {
        &self.me
    }

    pub fn incarnation(&self) -> u64 {
        self.incarnation
    }

    pub fn map(&self) -> Option<&Arc<Map>> {
        self.map.as_ref()
    }

    pub fn map_version(&self) -> u64 {
        self.map.as_ref().map_or(0, |map| map.version)
    }

    /// The version for its heartbeats: no power cut can take that map's essentials from this server.
    pub fn synced_version(&self) -> u64 {
        self.version_before_sync.unwrap_or(self.map_version())
    }

    /// Notes that the map of `held_version` is being replaced by one that must be synced.
    pub fn note_sync_begun(&mut self, held_version: u64) {
        self.version_before_sync.get_or_insert(held_version);
    }

    /// Notes that no sync is under way. The coordinator may be waiting to hear of the last.
    pub fn note_synced(&mut self) {
        if self.version_before_sync.take().is_some() {
            self.schedule_heartbeat_soon();
        }
    }

    pub fn awaits_sync(&self) -> bool {
        self.version_before_sync.is_some()
    }

    /// Takes the map if it is later than the one held, and says whether it was.
    pub fn adopt(&mut self, map: &Arc<Map>) -> bool {
        // Hosts that were replaced, and went on from old disks, count versions of their own.
        let is_later = map.version > self.map_version()
            && map.coordinator.generation >= self.mapped_hosts().generation;
        if is_later {
            self.map = Some(Arc::clone(map));
            self.newcomers.retain(|&id, _| map.server(id).is_none());
            // Until the coordinator has answered, the map may be from before every address changed.
            if self.confirmed_version.is_some() {
                self.addresses.clear();
            }
        }
        is_later
    }

    /// How soon `map` must be synced, by how it differs from the one held.
    pub fn sync_needed(&self, map: &Map) -> MapSync {
        let Some(held) = self.map.as_deref() else { return MapSync::First };
        let holders =
            |map: &Map, seats: Seats| (seats, seats.servers.map(|id| map.server(id).cloned()));
        let own_cell = |map: &Map| {
            let id = map.cell_of(self.me.id)?;
            map.cell(id).map(|entry| (id, entry.stage, holders(map, entry.seats)))
        };
        let changes_hosts = holders(held, held.coordinator) != holders(map, map.coordinator);
        let is_host = [held, map].iter().any(|it| it.coordinator.servers.contains(&self.me.id));
        if own_cell(held) != own_cell(map)
            || (changes_hosts && is_host)
            || held.losses != map.losses
        {
            MapSync::First
        } else if changes_hosts
            || map.servers.len() < held.servers.len()
            || !held.has_same_essentials(map)
        {
            MapSync::Soon
        } else {
            MapSync::Never
        }
    }

    pub fn hosts(&self) -> Seats {
        let mapped = self.mapped_hosts();
        self.heard_hosts.filter(|heard| heard.generation > mapped.generation).unwrap_or(mapped)
    }

    /// Takes a host's word that this server has been given a seat, and says whether that is news. The
    /// map that says so may be only in the coordinator's log, which can't go on without this server.
    pub fn note_hosts(&mut self, hosts: Seats) -> bool {
        let is_news = hosts.generation > self.hosts().generation
            && hosts.change.is_some_and(|change| change.successor == self.me.id)
            && self.map.is_some();
        if is_news {
            self.heard_hosts = Some(hosts);
        }
        is_news
    }

    fn mapped_hosts(&self) -> Seats {
        self.map.as_ref().map_or(self.founding_hosts, |map| map.coordinator)
    }

    pub fn peer_address(&self, server: ServerId) -> Option<&str> {
        let mapped = self.mapped_address(server);
        let prefers_map =
            self.is_map_confirmed() || (self.heartbeats_sent / HEARTBEATS_PER_ADDRESS) % 2 == 1;
        let configured = self.configured.get(&server).filter(|_| mapped.is_none() || !prefers_map);
        let retired = (server == self.first_host.id).then_some(&self.first_host.peer_address[..]);
        self.addresses.get(&server).or(configured).map(String::as_str).or(mapped).or(retired)
    }

    /// Whether the map is as late as one that the coordinator's leader has confirmed.
    fn is_map_confirmed(&self) -> bool {
        self.confirmed_version.is_some_and(|version| version <= self.map_version())
    }

    fn mapped_address(&self, server: ServerId) -> Option<&str> {
        Some(&self.map.as_ref()?.server(server)?.peer_address)
    }

    pub fn note_address(&mut self, server: &ServerEntry) {
        self.configured.remove(&server.id);
        let is_unlisted = self.map.as_ref().is_some_and(|map| map.server(server.id).is_none());
        if is_unlisted && self.newcomers.len() < NEWCOMERS_MAX {
            self.newcomers.insert(server.id, server.clone());
        }
        if self.mapped_address(server.id) == Some(&server.peer_address) {
            self.addresses.remove(&server.id);
        } else if self.addresses.len() < ADDRESSES_MAX {
            self.addresses.insert(server.id, server.peer_address.clone());
        }
    }

    pub fn newcomers(&self) -> Vec<ServerEntry> {
        self.newcomers.values().cloned().collect()
    }

    /// Whom a server greets while the map lacks it or its address: those that `--coordinators` names.
    /// The map's hosts may be lost or have moved too, and nobody else knows of it.
    pub fn sponsors(&self) -> impl Iterator<Item = ServerId> + use<> {
        let is_unlisted =
            self.map.is_some() && self.mapped_address(self.me.id) != Some(&self.me.peer_address);
        self.founding_hosts.servers.into_iter().filter(move |_| is_unlisted)
    }

    /// Whom it greets while no coordinator calls those that `--coordinators` names: if it hears none, or if it `leads`
    /// and all are retired. They could otherwise found a second cluster, which it would join if it were emptied.
    pub fn uncalled_founder(&self, leads: bool) -> Option<ServerId> {
        let map = self.map.as_ref()?;
        let are_retired = self.founding_hosts.servers.iter().all(|&it| map.server(it).is_none());
        let is_unled =
            self.leader.is_none() && !map.coordinator.servers.contains(&self.first_host.id);
        (are_retired && leads || is_unled)
            .then_some(self.first_host.id)
            .filter(|&it| it != self.me.id)
    }

    /// A few servers of other cells, to greet while no coordinator vouches for its map. So servers that a
    /// recovery gave up hear of it, though all the hosts that they know are dead or were given up too.
    /// The leader takes all in turn. Each other server keeps to the same few, to save connections.
    pub fn distant_servers(&self) -> Vec<ServerId> {
        let me = self.me.id;
        let is_on_its_own = self.leader.is_none_or(|it| it == me);
        let Some(map) = self.map.as_ref().filter(|_| is_on_its_own) else { return Vec::new() };
        let seats = map.live_cells().map(|(_, cell)| cell.seats.servers);
        let others = Vec::from_iter(seats.filter(|it| !it.contains(&me)).flatten());
        let step = others.len().div_ceil(DISTANT_SERVERS_MAX).max(1);
        let turn =
            if self.leader.is_some() { self.heartbeats_sent as usize } else { me.0 as usize };
        others.into_iter().skip(turn % step).step_by(step).collect()
    }

    /// What to tell `caller` if it has moved, and so have hosts. Only they can put that in the map, and
    /// they must first find each other.
    pub fn news_of_hosts(&self, caller: ServerId) -> Option<PeerMessage> {
        let hosts = self.hosts().servers.into_iter().filter(|&it| it != caller);
        let moved =
            Vec::from_iter(hosts.filter_map(|it| Some((it, self.addresses.get(&it)?.clone()))));
        let is_news = self.addresses.contains_key(&caller) && !moved.is_empty();
        is_news.then_some(PeerMessage::HostAddresses(moved))
    }

    /// Hearsay is only tried in turn with the map's address, as the command line's is.
    pub fn note_host_addresses(&mut self, addresses: Vec<(ServerId, String)>) {
        let hosts = self.hosts().servers;
        let is_wanted = |id: &ServerId| hosts.contains(id) && *id != self.me.id;
        self.configured.extend(addresses.into_iter().filter(|(id, _)| is_wanted(id)));
    }

    pub fn forget_address(&mut self, server: ServerId) {
        self.addresses.remove(&server);
    }

    /// Notes where a server is, and returns what to send it if one of the two maps is behind.
    pub fn compare_maps(&mut self, server: &ServerEntry, map_version: u64) -> Option<PeerMessage> {
        self.note_address(server);
        match &self.map {
            Some(map) if map.version > map_version => Some(PeerMessage::Map(Arc::clone(map))),
            _ => (self.map_version() < map_version).then(|| self.greeting()),
        }
    }

    pub fn greeting(&self) -> PeerMessage {
        PeerMessage::Greeting { server: self.me.clone(), map_version: self.map_version() }
    }

    /// Whether `cell` has never run. An old map may call a cell new that has
    /// long held data, so the map must be at least as late as one that the coordinator's leader
    /// confirmed in this incarnation. A rebuild can make a cell new again, and its map shows that.
    pub fn is_surely_new(&self, cell: CellId) -> bool {
        let allows = |map: &Map| map.cell(cell).is_some_and(|entry| map.lets_start_empty(entry));
        self.is_map_confirmed() && self.map.as_deref().is_some_and(allows)
    }

    pub fn leader(&self) -> Option<ServerId> {
        self.leader
    }

    /// Where heartbeats and reports go: to the leader, and unless that answers, to every host.
    pub fn coordinators(&self) -> Vec<ServerId> {
        let asks_all = self.leader.is_none() || self.is_unanswered;
        let others =
            self.hosts().servers.into_iter().filter(|&it| asks_all && Some(it) != self.leader);
        self.leader.into_iter().chain(others).collect()
    }

    pub fn handle_new_leader(&mut self, leader: ServerId) {
        self.is_unanswered |= self.awaiting_reply;
        (self.leader, self.awaiting_reply, self.replied_at) = (Some(leader), false, Time::ZERO);
        self.schedule_heartbeat_soon();
    }

    /// Returns whether the reply is meant for this incarnation.
    pub fn handle_heartbeat_reply(
        &mut self,
        now: Time,
        from: ServerId,
        reply: &HeartbeatReply,
    ) -> bool {
        if !self.note_reply(reply) {
            return false;
        }
        if self.leader.is_some_and(|leader| leader != from) {
            self.leader_doubted_until = now + REPLY_INTERVAL;
        }
        (self.leader, self.awaiting_reply, self.replied_at) = (Some(from), false, now);
        self.is_unanswered = false;
        true
    }

    /// The same for a reply that may have come by way of another host, and so shows no link to the leader.
    pub fn note_reply(&mut self, reply: &HeartbeatReply) -> bool {
        if reply.incarnation != self.incarnation || (reply.map_version == 0 && self.map.is_some()) {
            return false;
        }
        if reply.map_version > 0 {
            self.confirmed_version.get_or_insert(reply.map_version);
        }
        true
    }

    /// Brings the next heartbeat forward, because it has news.
    pub fn schedule_heartbeat_soon(&mut self) {
        self.next_heartbeat = self.next_heartbeat.min(self.last_heartbeat + HEARTBEAT_GAP);
    }

    /// Says whether a replica is waiting to hear that the map is the latest.
    pub fn want_reply(&mut self, is_wanted: bool) {
        if is_wanted && !self.wants_reply {
            self.schedule_heartbeat_soon();
        }
        self.wants_reply = is_wanted;
    }

    pub fn awaits_reply(&self) -> bool {
        self.awaiting_reply
    }

    pub fn next_heartbeat(&self) -> Time {
        self.next_heartbeat
    }

    /// Whether a heartbeat is due, or a regular one will be by `horizon`. If so, the caller sends one.
    pub fn take_heartbeat(&mut self, now: Time, horizon: Time) -> bool {
        let is_regular = self.next_heartbeat > self.last_heartbeat + HEARTBEAT_INTERVAL;
        if self.next_heartbeat > if is_regular { horizon } else { now } {
            return false;
        }
        self.is_unanswered |= self.awaiting_reply;
        if self.awaiting_reply || now < self.leader_doubted_until {
            self.leader = None;
        }
        let is_settled = self.leader.is_some() && self.confirmed_version.is_some();
        self.awaiting_reply =
            !is_settled || self.wants_reply || now - self.replied_at >= REPLY_INTERVAL;
        let searching = self.map.is_none() && self.leader.is_none();
        self.last_heartbeat = now;
        self.heartbeats_sent = self.heartbeats_sent.wrapping_add(1);
        self.next_heartbeat =
            now + if searching { SEARCH_INTERVAL } else { HEARTBEAT_INTERVAL + CHORE_GRACE };
        true
    }
}
