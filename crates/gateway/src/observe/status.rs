//! The JSON of `HUDDLE.STATUS`, which `huddle status` and the dashboard both show.

#![allow(missing_docs, reason = "a field has a comment only where its name doesn't say it all")]

use std::collections::BTreeSet;

use huddle_admin::{ClusterStatus, ServerState};
use huddle_client::{CellId, ServerId};
use huddle_wire::bundles::BundleCounts;
use huddle_wire::control::CellStatus;
use huddle_wire::counting::{CounterFinding, CounterReport, counter_candidates};
use huddle_wire::recovery::RecoveryStep;
use huddle_wire::rolling::{Mismatch, Program, Run};
use huddle_wire::seating::Succession;
use huddle_wire::usage::{MeasuredCosts, Visits};
use huddle_wire::waits::Need;
use huddle_wire::{CellEntry, CellStage, Group, Placement};
use serde::{Deserialize, Serialize};

pub use super::held_back::HeldBack;
use super::held_back::held_back;

/// The whole cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub verdict: Verdict,
    /// Items moved so far.
    pub moves: u64,
    /// None while the coordinator is out of reach.
    pub moves_last_minute: Option<u64>,
    /// The permits of the move budget that copies took in that time.
    pub copy_permits_last_minute: Option<u64>,
    pub move_budget: u64,
    /// A lower budget that grants already obey, and that will soon be promised.
    pub move_budget_pending: Option<u64>,
    /// `auto`, or the number that an operator gave.
    #[serde(default)]
    pub move_budget_setting: String,
    /// The limits that keep placement from saving more, each with the command that raises it.
    #[serde(default)]
    pub held_back: Vec<HeldBack>,
    pub moves_paused: bool,
    /// The price in force, in visits. None if it is measured and the coordinator is out of reach.
    pub move_price: Option<f32>,
    pub move_price_setting: String,
    /// What a move must save while the budget is short; otherwise zero.
    pub scarcity_price: Option<f32>,
    /// The share of queries that placement learns from.
    pub observed_share: Option<f32>,
    pub measured_costs: Option<MeasuredCosts>,
    /// Since the coordinator's leader was elected.
    pub visits: Option<Savings>,
    pub visits_per_second: Option<Savings>,
    pub placement: Placement,
    pub capacity: u64,
    pub read_limit: Option<u64>,
    pub read_limit_setting: String,
    /// The most memory for one cell's evidence.
    #[serde(default)]
    pub evidence_bytes: u64,
    pub map_version: u64,
    /// The active one.
    pub format_version: u16,
    /// What every program must speak. It is higher only while an upgrade is being finalized.
    pub minimum_format_version: u16,
    /// The servers to which a gateway or a tool is connected that lacks the servers' newest format.
    pub old_callers_at: Vec<ServerId>,
    /// The last time that the coordinator's leader saw a cell's replicas differ.
    pub mismatch: Option<Mismatch>,
    /// During an upgrade, the servers that are down or still on the older release.
    pub upgrade_awaits: Vec<ServerId>,
    pub coordinator: Coordinator,
    /// The server that numbers all cells' writes. None if there is only one cell.
    pub counter: Option<ServerId>,
    /// Changes with every recovery.
    pub generation: String,
    /// The cells that recoveries have given up as lost.
    pub lost_cells: Vec<CellId>,
    /// The step that the mend after the last recovery has reached; none once it is over.
    pub recovery: Option<RecoveryStep>,
    /// Whether `generation` or `lost_cells` may be out of date, since a cell or a map is out of reach.
    #[serde(default)]
    pub may_miss_losses: bool,
    pub cells: Vec<Cell>,
    pub servers: Vec<Server>,
}

/// The state of the worst group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Verdict {
    Sound,
    /// Every key is served, but the coordinator is down, a disk is short of space, or the loss of one server or domain would stop a group.
    AtRisk,
    /// A cell is down, or a lost cell's keys have yet to get new homes.
    Down,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Savings {
    #[serde(flatten)]
    pub visits: Visits,
    pub net_saved: f64,
}

impl From<Visits> for Savings {
    fn from(visits: Visits) -> Self {
        Self { visits, net_saved: visits.net_saved() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Coordinator {
    pub up: bool,
    pub servers: [ServerId; 3],
    /// As for a cell.
    pub crowded: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cell {
    pub id: CellId,
    pub stage: String,
    /// `healthy` with three ready servers, `degraded` with two, and otherwise `down`.
    pub health: String,
    pub servers: [ServerId; 3],
    /// Whether it has two servers in one domain.
    pub crowded: bool,
    /// The seat that is about to change hands.
    pub succession: Option<Succession>,
    pub leader: Option<ServerId>,
    pub bytes: u64,
    pub capacity: u64,
    /// Whether it will soon refuse writes, unless it is given room.
    pub nearly_full: bool,
    pub items: u64,
    /// Items, over its three servers. None if the coordinator doesn't know.
    pub reads_per_second: Option<f32>,
    /// How busy its servers are on average, from 0 to 1. None likewise.
    pub utilization: Option<f32>,
    /// Whether its writes have lately gone without the counter's stamps, which slows the queries of busy keys.
    #[serde(default)]
    pub lacks_stamps: bool,
}

/// A server that is down, or a spare, shows zeros.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Server {
    pub id: ServerId,
    pub cell: Option<CellId>,
    pub up: bool,
    pub bytes: u64,
    pub capacity: u64,
    pub address: String,
    pub peer_address: String,
    pub domain: String,
    /// None unless the coordinator hears it.
    pub program: Option<ServerProgram>,
    pub ready: bool,
    pub leads: bool,
    pub term: u64,
    pub applied: u64,
    pub items: u64,
    pub items_served: u64,
    /// Routers' questions without keys that it has answered. Queries wait for them, and they are no fan-out.
    pub pings: u64,
    /// Likewise, the questions and answers by which it and its peers vouch for each other's reads.
    pub check_messages: u64,
    pub staged_bytes: u64,
    pub open_moves: u32,
    /// Its copies of other cells' items. Their bytes aren't in `bytes`.
    #[serde(default)]
    pub bundles: BundleCounts,
    /// How far its time of day is ahead of the one on which its cell agrees.
    #[serde(default)]
    pub clock_skew_ms: i64,
    /// How much longer its cell refuses some commands, because clocks were set back.
    #[serde(default)]
    pub set_back_ms: u64,
    /// Why its replicas take no part or may not grow, a sentence for each.
    #[serde(default)]
    pub waits: Vec<String>,
}

/// What a server runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerProgram {
    pub release: String,
    /// The newest that it speaks.
    pub format_version: u16,
    /// Differs after every start.
    pub incarnation: String,
    /// Whether it does all that it did before it was restarted.
    pub ready: bool,
}

fn program_of(id: ServerId, cluster: &ClusterStatus) -> Option<&(Run, Program)> {
    let programs = &cluster.overview.as_ref()?.programs;
    programs.get(programs.binary_search_by_key(&id, |(run, _)| run.server).ok()?)
}

impl Status {
    pub fn new(cluster: ClusterStatus, counters: &huddle_client::Counters) -> Self {
        let ClusterStatus { map, moves, servers, overview, .. } = &cluster;
        let settings = &map.settings;
        let accounts = overview.as_ref().map(|overview| overview.accounts);
        let crowded = BTreeSet::from_iter(map.groups_at_risk());
        let cell = |(id, entry)| Cell::new(id, entry, crowded.contains(&Group::Cell(id)), &cluster);
        let cells: Vec<_> = map.live_cells().map(cell).collect();
        let coordinator = Coordinator {
            up: overview.is_some(),
            servers: map.coordinator.servers,
            crowded: crowded.contains(&Group::Coordinator),
        };
        let are_hosts_up = servers.iter().all(|it| it.up || !coordinator.servers.contains(&it.id));
        let is_coordinator_sound = coordinator.up && are_hosts_up && !coordinator.crowded;
        let has_space = servers.iter().flat_map(|it| &it.waits).all(|it| it.need != Need::Space);
        let best = if is_coordinator_sound && has_space { Verdict::Sound } else { Verdict::AtRisk };
        let best = if map.losses.is_writing_off() { Verdict::Down } else { best };
        let holding =
            cells.iter().filter(|it| !map.cell(it.id).is_some_and(CellEntry::is_being_added));
        let programs = overview.iter().flat_map(|it| &it.programs);
        let next =
            programs.clone().map(|it| it.1.newest()).max().filter(|&it| it > map.formats.active);
        let has_old_caller =
            programs.filter(|it| it.1.oldest_caller.is_some_and(|it| Some(it) < next));
        let is_awaited = |&id: &ServerId| {
            next.is_some_and(|next| match program_of(id, &cluster) {
                Some((_, program)) => program.newest() < next,
                None => map.seated().any(|it| it == id),
            })
        };
        Self {
            verdict: holding.map(Cell::verdict).fold(best, Verdict::max),
            moves: *moves,
            moves_last_minute: overview.as_ref().map(|overview| overview.moved_last_minute),
            copy_permits_last_minute: overview.as_ref().map(|it| it.paid_for_copies_last_minute),
            move_budget: map.promised.move_budget,
            move_budget_pending: Some(map.asked_move_budget())
                .filter(|&asked| asked < map.promised.move_budget),
            move_budget_setting: settings.move_budget.to_string(),
            held_back: held_back(&cluster, counters),
            moves_paused: settings.moves_paused,
            move_price: settings.move_price.visits().or(accounts.map(|it| it.move_price)),
            move_price_setting: settings.move_price.to_string(),
            scarcity_price: accounts.map(|accounts| accounts.scarcity_price),
            observed_share: accounts.map(|accounts| accounts.observed_share),
            measured_costs: accounts.and_then(|accounts| accounts.measured),
            visits: accounts.map(|accounts| accounts.total.into()),
            visits_per_second: accounts.map(|accounts| accounts.per_second.into()),
            placement: settings.placement,
            capacity: cluster.capacity_bytes(),
            read_limit: settings.read_limit.items_per_second(),
            read_limit_setting: settings.read_limit.to_string(),
            evidence_bytes: settings.evidence_bytes,
            map_version: map.version,
            format_version: map.formats.active.0,
            minimum_format_version: map.formats.minimum.0,
            old_callers_at: has_old_caller.map(|(run, _)| run.server).collect(),
            mismatch: overview.as_ref().and_then(|it| it.mismatch),
            upgrade_awaits: map.servers.iter().map(|it| it.id).filter(is_awaited).collect(),
            coordinator,
            counter: counter_candidates(map).first().copied().filter(|_| cells.len() > 1),
            lost_cells: map.losses.written_off().collect(),
            recovery: map.losses.step,
            generation: map.generation().to_string(),
            may_miss_losses: !cluster.shows_all_losses(),
            cells,
            servers: servers.iter().filter_map(|state| Server::new(state, &cluster)).collect(),
        }
    }
}

impl Cell {
    pub(super) fn verdict(&self) -> Verdict {
        match &*self.health {
            "down" => Verdict::Down,
            "healthy" if !self.crowded => Verdict::Sound,
            _ => Verdict::AtRisk,
        }
    }

    fn new(id: CellId, entry: &CellEntry, crowded: bool, cluster: &ClusterStatus) -> Self {
        let replica = |server: ServerId| {
            let position = cluster.servers.binary_search_by_key(&server, |state| state.id).ok()?;
            Some((server, cluster.servers[position].replica.as_ref()?))
        };
        let replicas: Vec<_> = entry.seats.servers.into_iter().filter_map(replica).collect();
        let leaders = replicas.iter().filter(|(_, replica)| replica.leads);
        let newest = replicas.iter().map(|&(_, replica)| replica).max_by_key(|one| one.applied);
        let mut reports = cluster.overview.iter().flat_map(|overview| &overview.reports);
        let report = reports.find(|report| report.cell == id);
        Self {
            id,
            stage: match entry.stage {
                CellStage::New => "new",
                CellStage::Active => "active",
                CellStage::Draining => "draining",
                CellStage::Removed => "removed",
            }
            .into(),
            health: match replicas.iter().filter(|(_, replica)| replica.ready).count() {
                3 => "healthy",
                2 => "degraded",
                _ => "down",
            }
            .into(),
            servers: entry.seats.servers,
            crowded,
            succession: cluster.map.seating.successions.get(&id).copied(),
            leader: leaders.max_by_key(|(_, replica)| replica.term).map(|&(server, _)| server),
            bytes: newest.map_or(0, |replica| replica.bytes),
            capacity: capacity(newest, cluster),
            nearly_full: newest.is_some_and(|it| {
                cluster.map.service.is_nearly_full(it.bytes, capacity(newest, cluster))
            }),
            items: newest.map_or(0, |replica| replica.items),
            reads_per_second: report.map(|report| report.demand.reads_per_second),
            utilization: report.map(|report| report.demand.load.utilization),
            lacks_stamps: report.is_some_and(|report| {
                let CounterReport { finding, has_unstamped } = report.counter;
                has_unstamped || matches!(finding, Some((_, CounterFinding::Silent)))
            }),
        }
    }
}

impl Server {
    fn new(state: &ServerState, cluster: &ClusterStatus) -> Option<Self> {
        let entry = cluster.map.server(state.id)?;
        let replica = state.replica.clone().unwrap_or_default();
        Some(Self {
            id: state.id,
            cell: state.cell,
            up: state.up,
            bytes: replica.bytes,
            capacity: capacity(Some(&replica), cluster),
            address: entry.address.clone(),
            peer_address: entry.peer_address.clone(),
            domain: entry.domain.clone(),
            program: program_of(state.id, cluster).map(|(run, program)| ServerProgram {
                release: program.release.clone(),
                format_version: program.newest().0,
                incarnation: format!("{:016x}", run.incarnation),
                ready: program.is_ready,
            }),
            ready: replica.ready,
            leads: replica.leads,
            term: replica.term,
            applied: replica.applied,
            items: replica.items,
            items_served: replica.items_served,
            pings: replica.pings,
            check_messages: replica.check_messages,
            staged_bytes: replica.staged_bytes,
            open_moves: replica.open_moves,
            bundles: replica.bundles,
            clock_skew_ms: replica.clock_skew_millis,
            set_back_ms: replica.set_back_millis,
            waits: state.waits.iter().map(ToString::to_string).collect(),
        })
    }
}

/// The capacity in a replica's log, or the promised one if it has none yet.
fn capacity(replica: Option<&CellStatus>, cluster: &ClusterStatus) -> u64 {
    let in_force = replica.map(|replica| replica.capacity_bytes).filter(|&bytes| bytes > 0);
    in_force.unwrap_or(cluster.map.promised.capacity_bytes)
}
