//! The calls for operators: status, orders, explanations and moves.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use huddle_router::{Found, Want};
use huddle_wire::control::{Control, Notice, ServerStatus};
use huddle_wire::coordination::{Effect, Order, Overview};
use huddle_wire::keyspace::unqualified;
use huddle_wire::limits::REQUEST_KEYS_MAX;
use huddle_wire::mirror::CopyHolders;
use huddle_wire::recovery::OVERRIDE_TERM_GAP;
use huddle_wire::{CellId, CellStage, KeyHash, Map, ServerEntry, ServerId};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use crate::admin_connections::{ANSWER_TIMEOUT, REQUEST_ID, Unanswered};
use crate::{Client, ClusterStatus, Error, Explanation, ServerState, lock};

/// How long an order or a move may take once a leader has it. Guessed.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(15);
/// How often items are looked for again when they have moved on by themselves meanwhile. Guessed.
const MOVE_ATTEMPTS_MAX: usize = 3;

/// What each server said of itself; none if it was silent.
type Answers = BTreeMap<ServerId, Option<ServerStatus>>;

/// The highest counts of moved items that have been heard. A replica that lags, or a cell that is
/// down, can then never make the total fall.
#[derive(Default)]
pub(crate) struct MoveCounts {
    by_cell: BTreeMap<CellId, u64>,
    total: u64,
}

impl MoveCounts {
    fn update(&mut self, servers: &[ServerState], overview: Option<&Overview>) -> u64 {
        let replicas = servers.iter().flat_map(|server| &server.replica);
        let reports = overview.iter().flat_map(|overview| &overview.reports);
        let counts = (replicas.map(|replica| (replica.id, replica.moved)))
            .chain(reports.map(|report| (report.cell, report.moved_total)));
        for (cell, moved) in counts {
            let highest = self.by_cell.entry(cell).or_default();
            *highest = moved.max(*highest);
        }
        let coordinated = overview.map_or(0, |overview| overview.moved_total);
        self.total = self.total.max(coordinated).max(self.by_cell.values().sum());
        self.total
    }
}

/// The calls that steer or empty the whole cluster. They are apart so that none is made by mistake.
#[derive(Clone, Copy)]
pub struct Admin<'a> {
    client: &'a Client,
}

impl Admin<'_> {
    /// Has the coordinator change the cluster. An unknown effect is returned as [`Error::Unknown`].
    pub async fn order(&self, order: Order) -> Result<Effect, Error> {
        if order == Order::RebuildCoordinator {
            return self.client.rebuild_coordinator().await.map(|()| Effect::Done);
        }
        let (map, order) = (self.client.map(), Control::Order { id: REQUEST_ID, order });
        let deadline = Instant::now() + self.client.inner.deadline;
        let admin = &self.client.inner.admin;
        match admin.ask_leader(&map, map.coordinator, &order, CHANGE_TIMEOUT, deadline).await {
            Ok(Notice::Ordered { result: Ok(Effect::Unknown), .. }) => Err(Error::Unknown(
                "the coordinator changed leaders: the order may or may not be carried out".into(),
            )),
            Ok(Notice::Ordered { result, .. }) => result.map_err(Error::Refused),
            other => Err(unanswered("the coordinator", other)),
        }
    }

    /// Moves keys to `target` by the usual protocol, and says how many moved. A key stays if it is
    /// absent or there already, if it is written meanwhile, or if the budget or the room runs out.
    /// After [`Error::Unknown`] some may have moved, or may yet; after any other error none has.
    pub async fn move_to(&self, target: CellId, keys: Vec<Bytes>) -> Result<u64, Error> {
        if !self.client.may_take_items(target).await {
            return Err(Error::Refused(format!("there is no cell {target} that takes items")));
        }
        let mut keys: Vec<Bytes> = BTreeSet::from_iter(keys).into_iter().collect();
        let mut moved = 0;
        for _ in 0..MOVE_ATTEMPTS_MAX {
            let mut moving = JoinSet::new();
            let owners = self.client.by_owner(std::mem::take(&mut keys)).await;
            for (source, keys) in owners.map_err(|error| after_moving(moved, error))? {
                if source != target {
                    moving.spawn(self.client.clone().move_from(source, target, keys));
                }
            }
            let mut errors = Vec::new();
            for result in moving.join_all().await {
                match result {
                    Ok((count, not_owned)) => {
                        moved += count;
                        keys.extend(not_owned.iter().map(unqualified));
                    }
                    Err(error) => errors.push(error),
                }
            }
            if let Some(worst) = errors.into_iter().max_by_key(|it| matches!(it, Error::Unknown(_)))
            {
                return Err(after_moving(moved, worst));
            }
        }
        Ok(moved)
    }

    /// Like [`Client::flush_database`], for every database.
    pub async fn flush_all(&self) -> Result<(), Error> {
        self.begin_flush_all().finish().await
    }

    /// Like [`Client::begin_flush`], for every database.
    pub fn begin_flush_all(&self) -> crate::Flush<'_> {
        crate::Flush::new(self.client, None)
    }
}

impl Client {
    /// The calls for operators that change the cluster.
    pub fn admin(&self) -> Admin<'_> {
        Admin { client: self }
    }

    /// Asks every server and the coordinator. It takes a second or two if any is silent. Its map is
    /// the newest that any of them has, so it shows an order that has just been confirmed.
    pub async fn status(&self) -> ClusterStatus {
        let (mut map, began) = (self.map(), Instant::now());
        let (overview, mut answers) =
            tokio::join!(self.overview(), self.ask_servers(map.servers.clone()));
        if let Some(newer) = self.newer_map(&map, &answers).await {
            let added = newer.servers.iter().filter(|it| !answers.contains_key(&it.id));
            answers.extend(self.ask_servers(added.cloned().collect()).await);
            map = newer;
        }
        let is_map_old = answers.values().flatten().any(|it| it.map_version > map.version);
        let mut waits = self.ask_for_waits(&map, &answers).await;
        let mut histories = self.ask_for_histories(&map, &answers).await;
        let state = |&ServerEntry { id, .. }: &ServerEntry| {
            let answer = answers.remove(&id).flatten();
            let (cell, up) = (map.cell_of(id), answer.is_some());
            let mut waits = waits.remove(&id).unwrap_or_default();
            waits.extend(self.inner.admin.dialer.refusal(id, began).filter(|_| !up));
            let (replica, history) =
                (answer.and_then(|it| it.cell), histories.remove(&id).flatten());
            ServerState { id, cell, up, replica, waits, history }
        };
        let mut servers: Vec<_> = map.servers.iter().map(state).collect();
        servers.sort_unstable_by_key(|server| server.id);
        let moves = lock(&self.inner.moves).update(&servers, overview.as_ref());
        ClusterStatus { map, moves, servers, overview, is_map_old }
    }

    async fn ask_servers(&self, servers: Vec<ServerEntry>) -> Answers {
        let mut asking = JoinSet::new();
        for server in servers {
            let (client, question) = (self.clone(), Control::GetStatus { id: REQUEST_ID });
            asking.spawn(async move {
                match client.inner.admin.ask(&server, &question, ANSWER_TIMEOUT).await {
                    Ok(Notice::Status { status, .. }) => (server.id, Some(status)),
                    _ => (server.id, None),
                }
            });
        }
        asking.join_all().await.into_iter().collect()
    }

    /// Asks the coordinator's hosts, the servers that aren't ready, and those that may refuse `map`.
    /// During a drain it asks all, since any of their disks may hold that up.
    async fn ask_for_waits(&self, map: &Map, answers: &Answers) -> BTreeMap<ServerId, Vec<String>> {
        let is_draining = map.live_cells().any(|(_, cell)| cell.stage == CellStage::Draining);
        let may_wait = |status: &&ServerStatus| {
            is_draining
                || map.coordinator.servers.contains(&status.id)
                || status.cell.as_ref().is_some_and(|cell| !cell.ready)
                || (map.is_rebuilt() && status.map_version < map.version)
        };
        let mut asking = JoinSet::new();
        for server in answers.values().flatten().filter(may_wait).filter_map(|it| map.server(it.id))
        {
            let (client, server) = (self.clone(), server.clone());
            asking.spawn(async move {
                let question = Control::GetWaits { id: REQUEST_ID };
                match client.inner.admin.ask(&server, &question, ANSWER_TIMEOUT).await {
                    Ok(Notice::Waits { waits, .. }) => (server.id, waits),
                    _ => (server.id, Vec::new()),
                }
            });
        }
        asking.join_all().await.into_iter().collect()
    }

    /// Asks the servers whose terms show an override.
    async fn ask_for_histories(
        &self,
        map: &Map,
        answers: &Answers,
    ) -> BTreeMap<ServerId, Option<u64>> {
        let was_overridden = |status: &&ServerStatus| {
            status.cell.as_ref().is_some_and(|cell| cell.term >= OVERRIDE_TERM_GAP)
        };
        let mut asking = JoinSet::new();
        for server in
            answers.values().flatten().filter(was_overridden).filter_map(|it| map.server(it.id))
        {
            let (client, server) = (self.clone(), server.clone());
            asking.spawn(async move {
                let question = Control::GetHistory { id: REQUEST_ID };
                match client.inner.admin.ask(&server, &question, ANSWER_TIMEOUT).await {
                    Ok(Notice::History { name, .. }) => (server.id, name),
                    _ => (server.id, None),
                }
            });
        }
        asking.join_all().await.into_iter().collect()
    }

    /// The newest map of the servers that answered, if it is newer than `known`.
    async fn newer_map(&self, known: &Map, answers: &Answers) -> Option<Arc<Map>> {
        let newest = answers.values().flatten().max_by_key(|status| status.map_version);
        let newest = newest.filter(|status| status.map_version > known.version)?;
        let server = known.servers.iter().find(|server| server.id == newest.id)?;
        let question = Control::GetMap { known_version: known.version };
        match self.inner.admin.ask(server, &question, ANSWER_TIMEOUT).await {
            Ok(Notice::Map(map)) => Some(map),
            _ => None,
        }
    }

    /// What the coordinator knows of the cluster; none if it has no leader that answers.
    pub async fn overview(&self) -> Option<Overview> {
        let (map, question) = (self.map(), Control::GetOverview { id: REQUEST_ID });
        let admin = &self.inner.admin;
        let asking =
            admin.ask_leader(&map, map.coordinator, &question, ANSWER_TIMEOUT, Instant::now());
        match timeout(ANSWER_TIMEOUT * 2, asking).await {
            Ok(Ok(Notice::Overview { overview, .. })) => Some(overview),
            _ => None,
        }
    }

    /// Says where an item is, and the rent for moving it.
    pub async fn explain(&self, mut key: Bytes) -> Result<Explanation, Error> {
        let found = self.read(vec![key.clone()], Want::Presence).await?.found.remove(0);
        let (exists, cell) = (matches!(found, Found::Present(_)), crate::answering_cell(&found));
        self.database.qualify(&mut key);
        let (map, item) = (self.map(), KeyHash::of(&key));
        let (home, mut holders) = (map.home(item), CopyHolders::default());
        let question = Control::GetCopyHolders { id: REQUEST_ID, item };
        if let Ok(Notice::CopyHolders { holders: told, .. }) =
            self.ask_cell(cell, &question, ANSWER_TIMEOUT).await
        {
            holders = told;
        }
        match self.ask_cell(cell, &Control::Explain { id: REQUEST_ID, key }, ANSWER_TIMEOUT).await {
            Ok(Notice::Explained { rents, expected_gain, price, move_price, .. }) => {
                Ok(Explanation {
                    exists,
                    cell,
                    home,
                    rents,
                    expected_gain,
                    price,
                    move_price,
                    holders,
                })
            }
            _ => Err(Error::Unavailable(format!("cell {cell} has no leader that answers"))),
        }
    }

    /// Whether a cell is active, or is starting. This client's map may be a second old, so only the
    /// servers' newest map can say that it isn't.
    async fn may_take_items(&self, cell: CellId) -> bool {
        let is_open = |map: &Map| {
            map.cell(cell).is_some_and(|it| matches!(it.stage, CellStage::New | CellStage::Active))
        };
        is_open(&self.map()) || is_open(&self.status().await.map)
    }

    /// The qualified keys of those that exist.
    async fn by_owner(&self, keys: Vec<Bytes>) -> Result<BTreeMap<CellId, Vec<Bytes>>, Error> {
        let mut by_owner = BTreeMap::<_, Vec<_>>::new();
        if !keys.is_empty() {
            let answered = self.read(keys, Want::Presence).await?;
            for (key, found) in answered.keys.into_iter().zip(answered.found) {
                if let Found::Present(cell) = found {
                    by_owner.entry(cell).or_default().push(key);
                }
            }
        }
        Ok(by_owner)
    }

    /// How many of `keys` moved, and which of them `source` didn't own.
    async fn move_from(
        self,
        source: CellId,
        target: CellId,
        keys: Vec<Bytes>,
    ) -> Result<(u64, Vec<Bytes>), Error> {
        let (mut moved, mut elsewhere) = (0, Vec::new());
        for keys in keys.chunks(REQUEST_KEYS_MAX) {
            let order = Control::Move { id: REQUEST_ID, target, keys: keys.to_vec() };
            match self.ask_cell(source, &order, CHANGE_TIMEOUT).await {
                Ok(Notice::Moved { count, not_owned, .. }) => {
                    moved += u64::from(count);
                    elsewhere.extend(not_owned);
                }
                other => {
                    return Err(after_moving(moved, unanswered(&format!("cell {source}"), other)));
                }
            }
        }
        Ok((moved, elsewhere))
    }

    pub(crate) async fn ask_cell(
        &self,
        cell: CellId,
        control: &Control,
        wait_max: Duration,
    ) -> Result<Notice, Unanswered> {
        let map = self.map();
        let seats = map.cell(cell).ok_or(Unanswered::NotAsked)?.seats;
        let deadline = Instant::now() + self.inner.deadline;
        self.inner.admin.ask_leader(&map, seats, control, wait_max, deadline).await
    }
}

fn unanswered(whom: &str, result: Result<Notice, Unanswered>) -> Error {
    match result {
        Err(Unanswered::NotAsked) => {
            Error::Unavailable(format!("{whom} has no leader that can be reached"))
        }
        _ => Error::Unknown(format!(
            "{whom} didn't answer, and may or may not have done what was asked"
        )),
    }
}

/// Once items have moved, no error may say that nothing was changed.
fn after_moving(moved: u64, error: Error) -> Error {
    if moved == 0 { error } else { Error::Unknown(format!("at least {moved} moved, but {error}")) }
}
