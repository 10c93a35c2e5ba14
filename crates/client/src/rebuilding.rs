//! Giving a cluster a new coordinator, after the old one was lost for good.
//!
//! It takes the newest map that any server has, chooses three hosts, and sends each the same first
//! map. That has every cell and limit that was confirmed, provided that a cell with a leader has
//! answered. It keeps nothing, so it may be run again after any failure.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use huddle_wire::control::{Control, Notice};
use huddle_wire::{CellStage, Group, Map, ServerEntry, ServerId};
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
        let (map, ..) = self.newest_map(self.map()).await;
        let (map, mut running, refusers) = self.newest_map(map).await;
        if self.overview().await.is_some() {
            return Err(Error::Refused("the coordinator is up".into()));
        }
        if !self.has_led_cell(&map, &running).await {
            return Err(Error::Refused(
                "no cell has a leader and two servers that answer, so the latest map may be \
                 missing: start more servers, or use --trust-own-disk"
                    .into(),
            ));
        }
        let (mut map, listed) = (Map::clone(&map), running.clone());
        if running.len() < 3 {
            running.extend(self.add_newcomers(&mut map, &listed).await);
        }
        let mut hosts = choose_hosts(&map, &running, &refusers).ok_or_else(|| {
            Error::Refused(format!(
                "it needs 3 servers, and {} answered: start a new one, whose --coordinators name \
                 those",
                running.len()
            ))
        })?;
        // A newcomer may have started too lately to obey, and must refuse before others have begun.
        hosts.sort_by_key(|host| listed.contains(&host.id));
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

    /// The newest map among `known` and its servers' maps, the servers that answered, and those of
    /// them from whose maps it has strayed.
    async fn newest_map(&self, known: Arc<Map>) -> (Arc<Map>, Vec<ServerId>, Vec<ServerId>) {
        let answers = self.ask_each(&known.servers, Control::GetMap { known_version: 0 }).await;
        let maps = answers.into_iter().filter_map(|(server, notice)| match notice {
            Notice::Map(map) => Some((server, map)),
            _ => None,
        });
        let (running, mut maps): (Vec<_>, Vec<_>) = maps.unzip();
        maps.push(known);
        let newest = Map::newest_of(&maps).expect("one is known");
        let refusers = running.iter().zip(&maps).filter(|(_, map)| newest.has_strayed_from(map));
        let refusers = refusers.map(|(&server, _)| server).collect();
        (newest, running, refusers)
    }

    /// Whether a cell has two servers that have caught up among those `running`. One of the two has
    /// every map that the old coordinator acted on, and no old disk has hidden it.
    async fn has_led_cell(&self, map: &Map, running: &[ServerId]) -> bool {
        let servers = running.iter().filter_map(|&id| map.server(id));
        let answers = self.ask_each(servers, Control::GetStatus { id: REQUEST_ID }).await;
        answers.into_iter().any(|(_, notice)| {
            let Notice::Status { status, .. } = notice else { return false };
            let led = status.cell.filter(|cell| cell.leads && status.map_version <= map.version);
            led.and_then(|cell| map.seats(Group::Cell(cell.id))).is_some_and(|seats| {
                seats.servers.iter().filter(|server| running.contains(server)).count() >= 2
            })
        })
    }

    /// Adds to the map the running servers that have joined since the coordinator was lost.
    async fn add_newcomers(&self, map: &mut Map, listed: &[ServerId]) -> Vec<ServerId> {
        let servers = listed.iter().filter_map(|&id| map.server(id));
        let mut newcomers = BTreeMap::new();
        for (_, notice) in self.ask_each(servers, Control::GetNewcomers).await {
            if let Notice::Newcomers(servers) = notice {
                newcomers.extend(servers.into_iter().map(|server| (server.id, server)));
            }
        }
        newcomers.retain(|&id, _| map.server(id).is_none());
        let answers = self.ask_each(newcomers.values(), Control::GetMap { known_version: 0 }).await;
        let running = Vec::from_iter(answers.into_iter().map(|(server, _)| server));
        map.servers.extend(running.iter().filter_map(|id| newcomers.remove(id)));
        map.servers.sort_by_key(|server| server.id);
        running
    }

    /// Asks the servers at once, and returns the answers that came.
    async fn ask_each(
        &self,
        servers: impl IntoIterator<Item = &ServerEntry>,
        question: Control,
    ) -> Vec<(ServerId, Notice)> {
        let mut asking = JoinSet::new();
        for server in servers.into_iter().cloned() {
            let (client, question) = (self.clone(), question.clone());
            asking.spawn(async move {
                let answer = client.inner.admin.ask(&server, &question, ANSWER_TIMEOUT).await;
                Some((server.id, answer.ok()?))
            });
        }
        asking.join_all().await.into_iter().flatten().collect()
    }
}

/// Three running servers, in different domains if possible. It avoids the old hosts, whose cell may
/// be lost too, and servers outside active cells, which may be switched off. Above all it avoids
/// the `refusers`: a host gives up its own map, from which the rebuild must begin again.
fn choose_hosts<'a>(
    map: &'a Map,
    running: &[ServerId],
    refusers: &[ServerId],
) -> Option<[&'a ServerEntry; 3]> {
    let mut hosts: Vec<&ServerEntry> = Vec::new();
    for _ in 0..3 {
        let rank = |server: &&ServerEntry| {
            let stage = map.cell_of(server.id).and_then(|cell| map.cell(cell)).map(|it| it.stage);
            let neighbours = hosts.iter().filter(|host| host.domain == server.domain).count();
            let was_host = map.coordinator.servers.contains(&server.id);
            let is_inactive = stage != Some(CellStage::Active);
            (refusers.contains(&server.id), was_host, is_inactive, neighbours, server.id)
        };
        let is_free =
            |server: &&ServerEntry| running.contains(&server.id) && !hosts.contains(server);
        let best = map.servers.iter().filter(is_free).min_by_key(rank)?;
        hosts.push(best);
    }
    hosts.try_into().ok()
}

#[cfg(test)]
mod tests {
    use huddle_wire::version::FormatVersion;
    use huddle_wire::{CellEntry, Homes, Promised, Seats, Settings};

    use super::*;

    fn map_of(format: u16, cell_count: u16) -> Map {
        let seats =
            |cell: u16| Seats::new(0, [0, 1, 2].map(|it| ServerId(3 * u32::from(cell) + it)));
        let entry =
            |cell| CellEntry { seats: seats(cell), stage: CellStage::Active, founding_slots: None };
        Map {
            version: 1,
            format_version: FormatVersion(format),
            servers: Vec::new(),
            cells: (0..cell_count).map(entry).collect(),
            coordinator: seats(0),
            homes: Homes::even(cell_count),
            settings: Settings::default(),
            capacity_serial: 0,
            promised: Promised::at_founding(&Settings::default(), cell_count.into()),
            losses: Default::default(),
            ancestry: Default::default(),
        }
    }

    #[test]
    fn servers_whose_maps_know_better_are_the_last_to_become_hosts() {
        let (mut map, ids) = (map_of(7, 1), [0, 1, 2, 3, 4, 5].map(ServerId));
        let none = String::new;
        let entry = |id| ServerEntry { id, address: none(), peer_address: none(), domain: none() };
        map.servers = ids.map(entry).into();
        assert_eq!(choose_hosts(&map, &ids, &ids[3..]).unwrap().map(|it| it.id), ids[..3]);
    }
}
