//! Giving a cluster a new coordinator, after the old one was lost for good.
//!
//! It takes the newest map that any server has, chooses three hosts, and sends each the same first
//! map. It keeps nothing, so it may be run again after any failure.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use huddle_wire::control::{Control, Notice};
use huddle_wire::{CellStage, Map, ServerEntry, ServerId};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::admin_connections::{ANSWER_TIMEOUT, REQUEST_ID};
use crate::{Client, Error};

/// How long the new map may take to reach this client. Guessed: cells pass it on within seconds.
const MAP_WAIT: Duration = Duration::from_secs(5);
/// How long a host may take to answer, since it makes a disk first. Guessed.
const REBUILD_TIMEOUT: Duration = Duration::from_secs(10);
/// Guessed.
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Client {
    /// Starts a new coordinator from the servers' newest map. It is refused
    /// while the old one answers. No item is lost by it.
    pub(crate) async fn rebuild_coordinator(&self) -> Result<(), Error> {
        // The newest map may list servers that this client's doesn't.
        let (map, _) = self.newest_map(self.map()).await;
        let (map, running) = self.newest_map(map).await;
        if self.overview().await.is_some() {
            return Err(Error::Refused("the coordinator is up".into()));
        }
        let hosts = choose_hosts(&map, &running).ok_or_else(|| {
            Error::Refused(format!("it needs 3 servers, and {} answered", running.len()))
        })?;
        let random = RandomState::new().hash_one(map.version) as u16;
        let map = Arc::new(map.with_new_coordinator(hosts.map(|host| host.id), random));
        let version = map.version;
        let order = Control::RebuildCoordinator { id: REQUEST_ID, map };
        for (position, host) in hosts.into_iter().enumerate() {
            let problem = match self.inner.admin.ask(host, &order, REBUILD_TIMEOUT).await {
                Ok(Notice::Ordered { result: Ok(_), .. }) => continue,
                Ok(Notice::Ordered { result: Err(reason), .. }) if position == 0 => {
                    return Err(Error::Refused(reason));
                }
                Ok(Notice::Ordered { result: Err(reason), .. }) => reason,
                _ => format!("server {} didn't answer", host.id),
            };
            return Err(Error::Unknown(format!(
                "{problem}; try again if the coordinator stays down"
            )));
        }
        // So that this client's next order goes to the new hosts.
        let deadline = Instant::now() + MAP_WAIT;
        while self.map().version < version && Instant::now() < deadline {
            sleep(MAP_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// The newest map among `known` and its servers' maps, and the servers that answered.
    async fn newest_map(&self, known: Arc<Map>) -> (Arc<Map>, Vec<ServerId>) {
        let mut asking = JoinSet::new();
        for server in known.servers.iter().cloned() {
            let client = self.clone();
            asking.spawn(async move {
                let question = Control::GetMap { known_version: 0 };
                match client.inner.admin.ask(&server, &question, ANSWER_TIMEOUT).await {
                    Ok(Notice::Map(map)) => Some((server.id, map)),
                    _ => None,
                }
            });
        }
        let (running, maps): (_, Vec<_>) = asking.join_all().await.into_iter().flatten().unzip();
        (maps.into_iter().max_by_key(|map| map.version).unwrap_or(known), running)
    }
}

/// Three running servers, in different domains if possible. It avoids the old hosts, whose cell may
/// be lost too, and servers outside active cells, which may be switched off.
fn choose_hosts<'a>(map: &'a Map, running: &[ServerId]) -> Option<[&'a ServerEntry; 3]> {
    let mut hosts: Vec<&ServerEntry> = Vec::new();
    for _ in 0..3 {
        let rank = |server: &&ServerEntry| {
            let stage = map.cell_of(server.id).and_then(|cell| map.cell(cell)).map(|it| it.stage);
            let neighbours = hosts.iter().filter(|host| host.domain == server.domain).count();
            let was_host = map.coordinator.servers.contains(&server.id);
            (was_host, stage != Some(CellStage::Active), neighbours, server.id)
        };
        let is_free =
            |server: &&ServerEntry| running.contains(&server.id) && !hosts.contains(server);
        let best = map.servers.iter().filter(is_free).min_by_key(rank)?;
        hosts.push(best);
    }
    hosts.try_into().ok()
}
