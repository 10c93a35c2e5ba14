//! Opening connections to one cluster, and getting its map for the first time.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use huddle_net::{CONTESTED, Connection, Hello, Port, Security, Welcome};
use huddle_wire::control::{Control, Notice};
use huddle_wire::founding::ClusterId;
use huddle_wire::{Map, ServerEntry, ServerId};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::{Error, Options, lock};

/// Seeds are tried this far apart, without waiting for the last one to fail. Guessed.
const SEED_INTERVAL: Duration = Duration::from_millis(100);
/// How long one seed may take to give its map. Guessed.
const SEED_TIMEOUT: Duration = Duration::from_secs(2);
/// Refusals are logged no more often than this. Guessed.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Connects only to servers of the cluster whose map was taken.
#[derive(Clone)]
pub(crate) struct Dialer {
    security: Security,
    pub cluster: Arc<str>,
    pub cluster_id: ClusterId,
    seeds: Arc<[String]>,
    next_warning: Arc<Mutex<Instant>>,
    /// When and why each server last refused a call.
    refusals: Arc<Mutex<BTreeMap<ServerId, (Instant, String)>>>,
}

/// Why a seed gave no map.
struct Problem {
    text: String,
    is_refusal: bool,
}

impl Dialer {
    /// Asks the seeds in turn, over and over, until one has a map, one is contested, or the time is up.
    pub async fn discover(seeds: &[String], options: &Options) -> Result<(Self, Arc<Map>), Error> {
        let deadline = Instant::now() + options.connect_timeout;
        let mut problem =
            Problem { text: format!("no answer from {}", seeds.join(", ")), is_refusal: false };
        let no_map = |reason| Error::Unavailable(format!("couldn't get the cluster map: {reason}"));
        let mut attempts = JoinSet::new();
        for seed in seeds.iter().cycle() {
            attempts.spawn(ask_seed(seed.clone(), options.clone()));
            let mut pause = std::pin::pin!(sleep(SEED_INTERVAL));
            loop {
                tokio::select! {
                    Some(Ok(attempt)) = attempts.join_next() => match attempt {
                        Ok((dialer, map)) => return Ok((Self { seeds: seeds.into(), ..dialer }, map)),
                        // Another seed may belong to the other cluster, and know of no doubt.
                        Err(it) if it.text.contains(CONTESTED) => return Err(no_map(it.text)),
                        // A seed that is down must not hide what the others say.
                        Err(it) if it.is_refusal || !problem.is_refusal => problem = it,
                        Err(_) => {}
                    },
                    () = &mut pause => break,
                }
            }
            if Instant::now() >= deadline {
                break;
            }
        }
        Err(no_map(problem.text))
    }

    /// Asks every seed once more, and returns the newest map that any has of this same cluster.
    pub async fn rediscover(self) -> Option<Arc<Map>> {
        let options = Options {
            security: self.security,
            cluster: Some(self.cluster.to_string()),
            cluster_id: Some(self.cluster_id),
            ..Options::default()
        };
        let attempts: JoinSet<_> =
            self.seeds.iter().map(|seed| ask_seed(seed.clone(), options.clone())).collect();
        let maps = attempts.join_all().await.into_iter().flatten().map(|(_, map)| map);
        maps.max_by_key(|map| map.version)
    }

    /// Why a server refused a call, if it did so at `since` or later.
    pub fn refusal(&self, server: ServerId, since: Instant) -> Option<String> {
        lock(&self.refusals).get(&server).filter(|it| it.0 >= since).map(|it| it.1.clone())
    }

    pub async fn dial(
        self,
        server: ServerEntry,
        port: Port,
    ) -> Result<Connection, huddle_net::Error> {
        Ok(self.greet(&server, port).await?.0)
    }

    async fn greet(
        &self,
        server: &ServerEntry,
        port: Port,
    ) -> Result<(Connection, Welcome), huddle_net::Error> {
        let address = if port == Port::Data { &server.address } else { &server.peer_address };
        let cluster = Some(self.cluster.to_string());
        let id = server.id;
        let (cluster_id, server) = (Some(self.cluster_id), Some(id));
        let hello = Hello { cluster, cluster_id, server, ..Hello::from_router(port) };
        let connected = huddle_net::connect(address, &self.security, &hello).await;
        if let Err(error) = &connected
            && error.is_refusal()
        {
            lock(&self.refusals).insert(id, (Instant::now(), error.to_string()));
            let mut next_warning = lock(&self.next_warning);
            if Instant::now() >= *next_warning {
                *next_warning = Instant::now() + WARNING_INTERVAL;
                tracing::warn!(address, %error, "can't use a server");
            }
        }
        connected
    }

    /// Calls a peer port as a new router would. Whoever answers may be of another cluster.
    pub async fn dial_without_id(
        &self,
        server: &ServerEntry,
    ) -> Result<Connection, huddle_net::Error> {
        let hello =
            Hello { cluster: Some(self.cluster.to_string()), ..Hello::from_router(Port::Peer) };
        Ok(huddle_net::connect(&server.peer_address, &self.security, &hello).await?.0)
    }
}

async fn ask_seed(seed: String, options: Options) -> Result<(Dialer, Arc<Map>), Problem> {
    let Options { security, cluster, cluster_id, .. } = options;
    let asking = async {
        let hello = Hello { cluster, cluster_id, ..Hello::from_router(Port::Peer) };
        let (mut connection, welcome) = huddle_net::connect(&seed, &security, &hello).await?;
        let cluster_id = welcome.cluster_id.ok_or_else(|| {
            huddle_net::Error::Refused(
                "it has joined no cluster; a new one needs `huddle init`".into(),
            )
        })?;
        let next_warning = Arc::new(Mutex::new(Instant::now()));
        let (cluster, seeds, refusals) = (welcome.cluster.into(), Arc::default(), Arc::default());
        let dialer = Dialer { security, cluster, cluster_id, seeds, next_warning, refusals };
        connection.writer.send(&Control::GetMap { known_version: 0 }).await?;
        loop {
            if let Notice::Map(map) = connection.reader.receive().await? {
                return Ok::<_, huddle_net::Error>((dialer, map));
            }
        }
    };
    match timeout(SEED_TIMEOUT, asking).await {
        Ok(result) => result.map_err(|error| Problem {
            text: format!("{seed}: {error}"),
            is_refusal: error.is_refusal(),
        }),
        Err(_) => Err(Problem {
            text: format!("{seed} is silent, or out of touch with its cluster"),
            is_refusal: false,
        }),
    }
}
