//! The state of the whole cluster, from every server that answers.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use huddle_client::Client;
use huddle_client::peer_calls::{ANSWER_TIMEOUT, REQUEST_ID};
use huddle_wire::control::{CellStatus, Control, Notice, ServerStatus};
use huddle_wire::coordination::Overview;
use huddle_wire::waits::{Need, Wait};
use huddle_wire::{CellId, Group, Map, ServerEntry, ServerId};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

/// What each server said of itself; none if it was silent.
type Answers = BTreeMap<ServerId, Option<(ServerStatus, Vec<Wait>)>>;

/// The whole cluster, as far as it answered.
#[derive(Clone, Debug, PartialEq)]
pub struct ClusterStatus {
    /// The newest map seen.
    pub map: Arc<Map>,
    /// Items moved so far. It never falls between calls that share their [`MoveCounts`].
    pub moves: u64,
    /// Every server in the map, by id.
    pub servers: Vec<ServerState>,
    /// The coordinator's view; none if it didn't answer.
    pub overview: Option<Overview>,
    /// Whether a server that answered has a newer map, which couldn't be fetched.
    pub is_map_old: bool,
}

impl ClusterStatus {
    /// Whether it shows every recovery that has made a key absent. A cell that was given up would
    /// not be ready, or another's server would have a newer map.
    pub fn shows_all_losses(&self) -> bool {
        let mut cells = self.map.live_cells().filter(|(_, it)| !it.is_being_added());
        !self.is_map_old && cells.all(|(cell, _)| self.replicas_of(cell).any(|it| it.ready))
    }

    fn replicas_of(&self, cell: CellId) -> impl Iterator<Item = &CellStatus> {
        let seated = self.servers.iter().filter(move |server| server.cell == Some(cell));
        seated.flat_map(|server| &server.replica).filter(move |replica| replica.id == cell)
    }

    /// The capacity that is promised. A server may know of a higher one sooner than the map does.
    pub fn capacity_bytes(&self) -> u64 {
        let replicas = self.servers.iter().flat_map(|server| &server.replica);
        let ahead = replicas.filter(|replica| replica.capacity_serial > self.map.capacity_serial);
        ahead.map(|replica| replica.capacity_bytes).fold(self.map.promised.capacity_bytes, u64::max)
    }
}

/// One server.
#[derive(Clone, Debug, PartialEq)]
pub struct ServerState {
    /// Its id.
    pub id: ServerId,
    /// Its cell in the map; none for a spare.
    pub cell: Option<CellId>,
    /// Whether it answered.
    pub up: bool,
    /// What it said of its replica; none for a spare, or if it didn't answer.
    pub replica: Option<CellStatus>,
    /// What holds it up.
    pub waits: Vec<Wait>,
}

/// The highest counts of moved items that have been heard: of each cell, and of all. A replica that
/// lags, or a cell that is down, can then never make the total fall.
#[derive(Default)]
pub struct MoveCounts(Mutex<(BTreeMap<CellId, u64>, u64)>);

impl MoveCounts {
    fn update(&self, servers: &[ServerState], overview: Option<&Overview>) -> u64 {
        let (by_cell, total) = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let replicas = servers.iter().flat_map(|server| &server.replica);
        let reports = overview.iter().flat_map(|overview| &overview.reports);
        let counts = (replicas.map(|replica| (replica.id, replica.moved)))
            .chain(reports.map(|report| (report.cell, report.moved_total)));
        for (cell, moved) in counts {
            let highest = by_cell.entry(cell).or_default();
            *highest = moved.max(*highest);
        }
        let coordinated = overview.map_or(0, |overview| overview.moved_total);
        *total = (*total).max(coordinated).max(by_cell.values().sum());
        *total
    }
}

/// Asks every server and the coordinator. It takes a second or two if any is silent. Its map is the
/// newest that any of them has, so it shows an order that has just been confirmed.
pub async fn status(client: &Client, counts: &MoveCounts) -> ClusterStatus {
    let (mut map, began) = (client.map(), Instant::now());
    let (overview, mut answers) =
        tokio::join!(overview(client), ask_servers(client, map.servers.clone()));
    if let Some(newer) = newer_map(client, &map, &answers).await {
        let added = newer.servers.iter().filter(|it| !answers.contains_key(&it.id));
        answers.extend(ask_servers(client, added.cloned().collect()).await);
        map = newer;
    }
    let is_map_old = answers.values().flatten().any(|(it, _)| it.map_version > map.version);
    let state = |&ServerEntry { id, .. }: &ServerEntry| {
        let (answer, waits) = answers.remove(&id).flatten().unzip();
        let refusal = || client.refusal(id, began).map(|cause| Need::Server.because(cause));
        let waits = waits.unwrap_or_else(|| Vec::from_iter(refusal()));
        let (cell, up) = (map.cell_of(id), answer.is_some());
        ServerState { id, cell, up, replica: answer.and_then(|it| it.cell), waits }
    };
    let servers: Vec<_> = map.servers.iter().map(state).collect();
    let moves = counts.update(&servers, overview.as_ref());
    ClusterStatus { map, moves, servers, overview, is_map_old }
}

/// What the coordinator knows of the cluster; none if it has no leader that answers.
pub async fn overview(client: &Client) -> Option<Overview> {
    let question = Control::GetOverview { id: REQUEST_ID };
    let asking = client.ask_leader(Group::Coordinator, &question, ANSWER_TIMEOUT);
    match timeout(ANSWER_TIMEOUT * 2, asking).await {
        Ok(Ok(Notice::Overview { overview, .. })) => Some(overview),
        _ => None,
    }
}

async fn ask_servers(client: &Client, servers: Vec<ServerEntry>) -> Answers {
    let mut asking = JoinSet::new();
    for server in servers {
        let (client, question) = (client.clone(), Control::GetStatus { id: REQUEST_ID });
        asking.spawn(async move {
            match client.ask_server(&server, &question).await {
                Ok(Notice::Status { status, waits, .. }) => (server.id, Some((status, waits))),
                _ => (server.id, None),
            }
        });
    }
    asking.join_all().await.into_iter().collect()
}

/// The newest map of the servers that answered, if it is newer than `known`.
async fn newer_map(client: &Client, known: &Map, answers: &Answers) -> Option<Arc<Map>> {
    let newest = answers.values().flatten().map(|(it, _)| it).max_by_key(|it| it.map_version);
    let newest = newest.filter(|status| status.map_version > known.version)?;
    let question = Control::GetMap { known_version: known.version };
    match client.ask_server(known.server(newest.id)?, &question).await {
        Ok(Notice::Map(map)) => Some(map),
        _ => None,
    }
}
