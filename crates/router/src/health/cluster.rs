//! What a router believes of the cluster: the map, who leads each cell, and how each server has
//! behaved lately. From that it picks a server for each request.
//!
//! Any of this may be out of date, which costs a refusal and a retry. A request is only ever given
//! to an open connection, so none can leave after its query has ended.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::cutoff::Rank;
use huddle_wire::data::{Request, RequestBody};
use huddle_wire::policy::SeatId;
use huddle_wire::{CellId, CellStage, KeyHash, Map, RequestId, ServerId, Slot};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;

use crate::common::Common;
use crate::health::server::{InCell, Link, Need, Server};
use crate::health::silence::Silences;
use crate::health::slowness::MedianLatency;
use crate::health::usual_replica::RecentGroups;
use crate::overload::HeardCutoffs;
use crate::{Output, Port};

/// Homes are remembered for runs of this many slots: few enough runs to stay in the cache. Guessed.
const SLOTS_PER_RUN: u16 = 16;
/// A process draws new favourites this often, so no replica is the busier for long. Guessed: dozens of visits.
const FAVOURITE_SPAN: Duration = Duration::from_millis(20);
/// A leader that refused a request isn't tried again for this long. Guessed.
const LEADER_RETRY_WAIT: Duration = Duration::from_millis(50);
/// How long requests wait for a connection to a leader before they try another replica. Guessed.
const LEADER_CONNECT_WAIT: Duration = Duration::from_millis(200);
/// Routers are a *crowd* if there are more than this many, in a cluster of at least so many cells. Measured: the
/// connections of 24 did no harm, and those of 240 did.
pub(crate) const MANY_ROUTERS: u32 = 32;
const MANY_CELLS: usize = 12;
/// A read that one replica has room for may go to another, whose cutoff is up to this much lower. Otherwise all would go to
/// the one with the highest, while the others idle. Measured (`journal/cutoffs.md`).
pub(crate) const CUTOFF_TOLERANCE: Duration = Duration::from_millis(300);
/// A reply says for this long how slow its server is. Derived: longer than any cutoff is believed.
const LATENCY_REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// It holds unless most servers are full. Derived: a hedge still has two thirds of the deadline.
const PATIENCE_MAX: Duration = Duration::from_secs(1);
/// A reply shows for this long that its server has room. Guessed.
const ROOM_REMEMBERED_FOR: Duration = Duration::from_secs(1);
/// In a crowd, a router opens a connection that it can do without at most this often. Guessed.
const SPARE_CONNECTION_INTERVAL: Duration = Duration::from_millis(500);
/// So many may be opened ahead of that, in place of ones that are slow. Guessed: enough for a few faults.
const SPARE_CONNECTIONS_AHEAD: u32 = 16;
/// A busier leader's followers have enough reads to tell it of them in batches. Measured: `journal/the-servers-share.md`.
const IDLE_UTILIZATION_MAX: f32 = 0.2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Leadership {
    term: u64,
    leader: Option<ServerId>,
}

/// Whom a request is for, before a server has been picked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Target {
    AnyReplica(CellId),
    Leader(CellId),
    Holder(SeatId),
    /// The leader, for a commit.
    Log(CellId),
}

impl Target {
    pub fn cell(self) -> CellId {
        match self {
            Self::AnyReplica(cell) | Self::Leader(cell) | Self::Log(cell) => cell,
            Self::Holder(seat) => seat.cell(),
        }
    }
}

pub(crate) struct Cluster {
    map: Arc<Map>,
    domain: Option<String>,
    /// The home of each run of slots; none where a run has several.
    homes: Vec<Option<CellId>>,
    seat_ids: FxHashMap<ServerId, SeatId>,
    pub live_cells: usize,
    /// Each cell's leader is kept there, so that siblings learn from each other.
    common: Arc<Common>,
    /// The servers that have lately shown users whom the map no longer has, and until when they are humoured.
    pub behind_on_users: std::collections::BTreeMap<ServerId, Time>,
    servers: FxHashMap<ServerId, Server>,
    /// Whether the router's queries had long been waiting for their turn, at its last sweep.
    pub is_crowded: bool,
    /// Whether that was for servers' cutoffs.
    pub has_queues: bool,
    spare_connection_at: Time,
    /// While all of these stay silent, any silent server is taken to have gone with them, and not to be overloaded.
    pub silent_in_one_domain: Vec<ServerId>,
    pub silences: Silences,
    pub median_latency: MedianLatency,
    pub cutoffs: HeardCutoffs,
    pub recent_groups: RecentGroups,
    pub random: SmallRng,
    /// Cells whose leader should be looked for again.
    pub leaders_to_check: Vec<CellId>,
    /// Whether something has shown that the map is old.
    pub map_is_old: bool,
    /// The relay to which a peer connection is open, or opening.
    pub relay: Option<ServerId>,
    pub outputs: VecDeque<Output>,
}

impl Cluster {
    pub fn new(common: Arc<Common>, seed: u64) -> Self {
        let (map, domain) = (common.map(), common.options.domain.clone());
        let mut cluster = Self {
            map: Arc::clone(&map),
            domain,
            median_latency: MedianLatency::default(),
            cutoffs: HeardCutoffs::new(seed),
            homes: Vec::new(),
            seat_ids: FxHashMap::default(),
            live_cells: 0,
            common,
            behind_on_users: Default::default(),
            servers: FxHashMap::default(),
            is_crowded: false,
            has_queues: false,
            spare_connection_at: Time::ZERO,
            silent_in_one_domain: Vec::new(),
            silences: Silences::default(),
            recent_groups: RecentGroups::default(),
            random: SmallRng::seed_from_u64(seed),
            leaders_to_check: Vec::new(),
            map_is_old: false,
            relay: None,
            outputs: VecDeque::new(),
        };
        cluster.set_map(map);
        cluster
    }

    pub fn map(&self) -> &Arc<Map> {
        &self.map
    }

    /// How many processes route for the cluster.
    pub fn routers(&self) -> u32 {
        self.common.cluster_routers.load(Relaxed)
    }

    /// Whether this is one of many routers of a large cluster, so that what all do adds up.
    pub fn is_in_crowd(&self) -> bool {
        self.live_cells >= MANY_CELLS && self.common.is_one_of_many.load(Relaxed)
    }

    /// The reads that it owes this router. One of hundreds of routers seldom has any, so in a large cluster its load counts too.
    pub fn likely_queue(&mut self, now: Time, id: ServerId) -> u32 {
        let is_large = self.live_cells >= huddle_placement::LARGE_CELLS_MIN;
        let server = self.server(id);
        server.reads_awaited + if is_large { server.queue_by_load(now) } else { 0 }
    }

    /// No request to the cell is late before this. While its replicas are all slow, a hedge would only join another
    /// queue, and lengthen it.
    pub fn patience(&self, now: Time, cell: CellId) -> Duration {
        let servers = self.seats(cell).into_iter().flatten().filter_map(|id| self.servers.get(&id));
        let heard =
            servers.filter_map(|it| it.latency).filter(|it| now - it.1 < LATENCY_REMEMBERED_FOR);
        let is_shared = self.has_queues || heard.clone().count() > 1;
        let lowest = heard.map(|it| it.0).min().filter(|_| is_shared);
        let patience = 2 * lowest.unwrap_or_default();
        if self.has_queues { patience } else { patience.min(PATIENCE_MAX) }
    }

    /// The highest rank that some server of the target has room for.
    pub fn cutoff_of(&self, now: Time, target: Target) -> Rank {
        let of = |server| self.cutoffs.of(now, server);
        let cutoff = match target {
            Target::AnyReplica(cell) => {
                let is_usable = |id: &ServerId| {
                    self.servers
                        .get(id)
                        .is_some_and(|it| it.link == Link::Open && !it.is_stalled(now))
                };
                let usable = self.seats(cell).into_iter().flatten().filter(is_usable);
                // While most servers are full, one that hasn't been heard lately is unlikely to have more room.
                let heard_at = |id: &ServerId| self.servers[id].replied_at;
                let latest =
                    usable.clone().map(|it| heard_at(&it)).max().filter(|_| self.has_queues);
                let is_heard =
                    |id: &ServerId| latest.is_none_or(|it| it - heard_at(id) < ROOM_REMEMBERED_FOR);
                usable.filter(is_heard).map(|it| of(it).reads).max()
            }
            Target::Leader(cell) => self.leader(cell).map(|it| of(it).reads),
            Target::Holder(seat) => self.seats(seat.cell()).map(|it| of(it[seat.seat()]).reads),
            Target::Log(cell) => self.leader(cell).map(|it| of(it).commits),
        };
        cutoff.unwrap_or(Rank::LAST)
    }

    /// Whether a replica that has lately answered has room for this rank, if any has answered.
    pub fn has_spare_room(&self, now: Time, cell: CellId, rank: Rank) -> bool {
        let is_heard = |id: &ServerId| {
            self.known(*id).is_some_and(|it| now - it.replied_at < ROOM_REMEMBERED_FOR)
        };
        let heard = self.seats(cell).into_iter().flatten().filter(is_heard);
        heard.map(|id| self.cutoffs.of(now, id).reads).max().is_none_or(|cutoff| rank <= cutoff)
    }

    /// How long work of this rank must wait for the lowest of their cutoffs, and whose that is. None if it need not.
    pub fn longest_wait(
        &self,
        now: Time,
        rank: Rank,
        targets: &[Target],
    ) -> Option<(Duration, Target)> {
        if self.cutoffs.are_all_open(now) {
            return None;
        }
        let waits = targets.iter().map(|&it| (rank.wait_for(self.cutoff_of(now, it)), it));
        waits.max().filter(|it| !it.0.is_zero())
    }

    /// Whether the cell shows signs of having no room for more reads. One server may lag for reasons of its own.
    pub fn is_pressed(&self, now: Time, cell: CellId) -> bool {
        let servers = self.seats(cell).into_iter().flatten().filter_map(|id| self.servers.get(&id));
        servers.clone().any(|it| it.is_busy(now)) || servers.filter(|it| it.lags(now)).count() > 1
    }

    pub fn set_map(&mut self, map: Arc<Map>) {
        self.homes = vec![None; (1 << 16) / usize::from(SLOTS_PER_RUN)];
        for (slots, cell) in map.homes.runs() {
            let first = usize::from(slots.first.0.div_ceil(SLOTS_PER_RUN));
            let end = (usize::from(slots.last.0) + 1) / usize::from(SLOTS_PER_RUN);
            self.homes[first..end.max(first)].fill(Some(cell));
        }
        self.seat_ids.clear();
        for (cell, entry) in map.live_cells() {
            self.seat_ids.extend((0..3).map(|at| (entry.seats.servers[at], SeatId::new(cell, at))));
        }
        self.live_cells = map.live_cells().count();
        let mut leaderships = self.common.leaderships.write();
        // A sibling may have a newer map.
        let cells = map.cells.len().max(leaderships.len());
        leaderships.resize(cells, Leadership::default());
        drop(leaderships);
        if let Some(domain) = self.domain.clone() {
            for entry in &map.servers {
                self.server(entry.id).is_remote = entry.domain != domain;
            }
        }
        self.map = map;
    }

    #[inline]
    pub fn home(&self, hash: KeyHash) -> CellId {
        let Slot(slot) = hash.slot();
        self.homes[usize::from(slot / SLOTS_PER_RUN)].unwrap_or_else(|| self.map.home(hash))
    }

    /// None for a cell that is gone, or newer than the map.
    pub fn seats(&self, cell: CellId) -> Option<[ServerId; 3]> {
        let entry = self.map.cell(cell).filter(|entry| entry.stage != CellStage::Removed)?;
        Some(entry.seats.servers)
    }

    pub fn seat_of(&self, server: ServerId) -> Option<SeatId> {
        self.seat_ids.get(&server).copied()
    }

    pub fn known(&self, id: ServerId) -> Option<&Server> {
        self.servers.get(&id)
    }

    pub fn server(&mut self, id: ServerId) -> &mut Server {
        self.servers.entry(id).or_insert_with(|| Server::new(self.common.liveness(id)))
    }

    /// Whether a data connection to any of the cell's servers is open, or opening.
    pub fn is_calling(&self, cell: CellId) -> bool {
        let servers = self.seats(cell).into_iter().flatten().filter_map(|id| self.servers.get(&id));
        servers.into_iter().any(|server| !matches!(server.link, Link::Closed { .. }))
    }

    /// Whether two of the cell's servers are likely to answer at once.
    pub fn has_prompt_pair(&self, now: Time, cell: CellId) -> bool {
        let servers = self.seats(cell).into_iter().flatten().filter_map(|id| self.servers.get(&id));
        servers.filter(|it| it.is_prompt(now)).nth(1).is_some()
    }

    /// Whether any of the cell's servers may soon answer an operation that began at `began_at`.
    pub fn may_answer(&self, now: Time, began_at: Time, cell: CellId) -> bool {
        let mut servers = self.seats(cell).into_iter().flatten().map(|id| self.servers.get(&id));
        servers.any(|server| server.is_none_or(|it| it.may_answer(now, began_at)))
    }

    pub fn leader(&self, cell: CellId) -> Option<ServerId> {
        let leader = self.common.leaderships.read().get(usize::from(cell.0))?.leader?;
        self.seats(cell)?.contains(&leader).then_some(leader)
    }

    /// Queues a request, which only a server of the map's history will take.
    pub fn send(&mut self, server: ServerId, id: RequestId, cell: CellId, body: RequestBody) {
        self.send_ranked(server, id, cell, Rank::FIRST, body);
    }

    /// The same for one that a cutoff may refuse.
    pub fn send_ranked(
        &mut self,
        server: ServerId,
        id: RequestId,
        cell: CellId,
        rank: Rank,
        body: RequestBody,
    ) {
        let history = match self.behind_on_users.contains_key(&server) {
            true => self.map.history_and(true),
            false => self.common.user_news.history(&self.map),
        };
        let request = Request { id, cell, history, sent: Default::default(), rank, body };
        self.outputs.push_back(Output::Request(server, request));
    }

    /// Drops every connection.
    pub fn close_all(&mut self) {
        let mut servers = BTreeSet::from_iter(self.servers.keys().copied());
        servers.extend(self.map.servers.iter().map(|it| it.id));
        for server in servers {
            self.outputs.extend([Port::Data, Port::Peer].map(|port| Output::Close(server, port)));
        }
    }

    pub fn close_relay(&mut self) {
        self.outputs.extend(self.relay.take().map(|relay| Output::Close(relay, Port::Peer)));
    }

    pub fn suspect_leader(&mut self, cell: CellId) {
        if !self.leaders_to_check.contains(&cell) {
            self.leaders_to_check.push(cell);
        }
    }

    /// `speaker` is in `term`, and takes `leader` to lead. Says whether that was news.
    pub fn learn_leader(
        &mut self,
        now: Time,
        cell: CellId,
        speaker: ServerId,
        term: u64,
        leader: Option<ServerId>,
    ) -> bool {
        self.change_leadership(now, cell, |known| {
            let credible = term > known.term
                || (term == known.term && leader.is_some())
                || known.leader == Some(speaker);
            let leader = if credible { leader } else { known.leader };
            Leadership { term: known.term.max(term), leader }
        })
    }

    /// Says whether that was news.
    pub fn set_leader(&mut self, now: Time, cell: CellId, leader: Option<ServerId>) -> bool {
        self.change_leadership(now, cell, |known| Leadership { leader, ..known })
    }

    /// Says whether the leader changed. Nearly every call changes nothing, and so only reads.
    fn change_leadership(
        &mut self,
        now: Time,
        cell: CellId,
        change: impl Fn(Leadership) -> Leadership,
    ) -> bool {
        let (leaderships, position) = (&self.common.leaderships, usize::from(cell.0));
        if leaderships.read().get(position).is_none_or(|&known| change(known) == known) {
            return false;
        }
        let (former, leader) = {
            let known = &mut leaderships.write()[position];
            (std::mem::replace(known, change(*known)).leader, known.leader)
        };
        if former == leader {
            return false;
        }
        match (leader, self.leader(cell)) {
            (_, Some(leader)) => self.server(leader).named_as_leader(now),
            (Some(_), None) => self.map_is_old = true,
            (None, None) => {}
        }
        true
    }

    /// The server to send to now, if any is fit. It opens the connections that it finds missing.
    pub fn pick(
        &mut self,
        now: Time,
        cell: CellId,
        need: Need,
        except: Option<ServerId>,
    ) -> Option<ServerId> {
        self.pick_for(now, cell, need, except, Rank::FIRST)
    }

    /// The same, but it shuns a replica the more, the further `rank` is over its cutoff.
    pub fn pick_for(
        &mut self,
        now: Time,
        cell: CellId,
        need: Need,
        except: Option<ServerId>,
        rank: Rank,
    ) -> Option<ServerId> {
        let seats = self.seats(cell)?;
        if need == Need::Leader
            && let Some(leader) = self.leader(cell).filter(|&leader| Some(leader) != except)
        {
            if self.server(leader).has_lost_connection() {
                self.silences.miss(now, cell, leader, now);
            }
            let server = self.connect(now, leader);
            if !server.is_stalled(now) && !server.refused_within(now, LEADER_RETRY_WAIT) {
                match server.link {
                    Link::Open => return Some(leader),
                    Link::Opening { since } if now - since < LEADER_CONNECT_WAIT => return None,
                    Link::Opening { .. } | Link::Closed { .. } => {}
                }
            }
        }
        let unopened = self.left_unopened(now, cell, seats, except);
        let candidates =
            seats.into_iter().filter(|&id| Some(id) != except && !unopened.contains(&Some(id)));
        let reports = seats.iter().filter_map(|id| Some(self.servers.get(id)?.last_report()));
        let (latest_load, leader) = (reports.max().unwrap_or_default().1, self.leader(cell));
        let ranked = candidates.filter_map(|id| {
            let in_cell = InCell { latest_load, leads: Some(id) == leader };
            let chance = if need == Need::Favourite {
                self.shared_chance(now, id)
            } else {
                self.random.random()
            };
            let excess = rank.wait_for(self.cutoffs.of(now, id).reads);
            let is_over = excess > CUTOFF_TOLERANCE * u32::from(chance) / 256;
            Some((is_over, self.connect(now, id).rank(now, need, in_cell, chance)?, id))
        });
        ranked.min().map(|(.., id)| id)
    }

    /// A draw that is the same for all siblings, for a while.
    fn shared_chance(&self, now: Time, server: ServerId) -> u8 {
        let span = now.micros / FAVOURITE_SPAN.as_micros() as u64;
        SmallRng::seed_from_u64(self.common.id.0 ^ span << 32 ^ u64::from(server.0)).random()
    }

    /// Hundreds of routers that each called every server at once would starve them all. So in a crowd a
    /// pick opens at most one connection, and only now and then if it has another to the cell.
    fn left_unopened(
        &mut self,
        now: Time,
        cell: CellId,
        mut seats: [ServerId; 3],
        except: Option<ServerId>,
    ) -> [Option<ServerId>; 3] {
        if !self.is_in_crowd() {
            return [None; 3];
        }
        let leader = self.leader(cell);
        seats.rotate_left(self.random.random_range(0..3));
        seats.sort_by_key(|&id| Some(id) == leader);
        if !self.silent_in_one_domain.iter().all(|id| self.servers[id].is_silent()) {
            self.silent_in_one_domain.clear();
        }
        let is_silence_final = !self.silent_in_one_domain.is_empty();
        let is_gone = |it: &Server| {
            matches!(it.link, Link::Closed { .. }) || it.is_silent() && is_silence_final
        };
        let has_none = seats.iter().all(|&id| is_gone(self.server(id)));
        let seats = seats.map(|id| Some(id).filter(|_| Some(id) != except));
        let is_allowed = match seats.iter().flatten().any(|&id| self.server(id).will_do(now)) {
            true => self.spare_connection_at <= now && !self.has_queues,
            false => {
                self.spare_connection_at
                    <= now + SPARE_CONNECTION_INTERVAL * SPARE_CONNECTIONS_AHEAD
            }
        };
        let mut closed = seats.map(|id| id.filter(|&id| self.server(id).may_be_opened(now)));
        if let Some(first) =
            closed.iter_mut().find(|it| it.is_some()).filter(|_| has_none || is_allowed)
        {
            *first = None;
            if !has_none {
                self.spare_connection_at =
                    self.spare_connection_at.max(now) + SPARE_CONNECTION_INTERVAL;
            }
        }
        closed
    }

    /// If `picked` is so slow that it gets only probes, and another replica isn't, returns that
    /// replica. The caller sends the read to both.
    pub fn begin_probe(&mut self, now: Time, cell: CellId, picked: ServerId) -> Option<ServerId> {
        let slowness = &self.server(picked).slowness;
        if !slowness.gets_only_probes() || slowness.is_avoided(now) {
            return None;
        }
        self.server(picked).slowness.begin_probe(now);
        let other = self.pick(now, cell, Need::Any, Some(picked))?;
        (!self.server(other).slowness.gets_only_probes()).then_some(other)
    }

    pub fn has_idle_leader(&self, now: Time, cell: CellId) -> bool {
        let leader = self.leader(cell).and_then(|leader| self.servers.get(&leader));
        leader.is_some_and(|it| it.utilization(now) < IDLE_UTILIZATION_MAX)
    }

    /// Like [`Self::pick`], but gives none while the leader may be unreachable. A write that is
    /// held back can still end as not applied; one that is sent and not answered ends as unknown.
    pub fn pick_for_write(&mut self, now: Time, cell: CellId) -> Option<ServerId> {
        if let Some(leader) = self.leader(cell)
            && let Some(since) = self.server(leader).check(now)
        {
            self.connect(now, leader);
            self.silences.miss(now, cell, leader, since);
            self.suspect_leader(cell);
            return None;
        }
        let id = self.pick(now, cell, Need::Leader, None)?;
        let heard_at = self.server(id).heard_at();
        (!self.silences.is_silent(now, cell, id, heard_at)).then_some(id)
    }

    /// Opens a connection to the server, if none is open and one may be.
    pub fn connect(&mut self, now: Time, id: ServerId) -> &Server {
        let server =
            self.servers.entry(id).or_insert_with(|| Server::new(self.common.liveness(id)));
        if server.opening_is_overdue(now) {
            self.outputs.push_back(Output::Close(id, Port::Data));
            server.give_up_opening(now);
        }
        if server.may_be_opened(now) {
            self.outputs.push_back(Output::Connect(id, Port::Data));
            server.link = Link::Opening { since: now };
        }
        server
    }
}
