//! Opening connections to one cluster, and getting its map for the first time.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use huddle_net::{Connection, Hello, Port, Security, Welcome};
use huddle_wire::control::{Control, Notice};
use huddle_wire::founding::ClusterId;
use huddle_wire::generation::Generation;
use huddle_wire::{Map, ServerEntry, ServerId};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::{Error, Options, lock};

/// Seeds are tried this far apart, without waiting for the last one to fail. Guessed.
const SEED_INTERVAL: Duration = Duration::from_millis(100);
/// How long one seed may take to give its map. Guessed.
const SEED_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a client that has a map waits for the other seeds to name their generations. Guessed.
const OTHER_SEEDS_WAIT: Duration = Duration::from_millis(250);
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
    /// Asks the seeds in turn, over and over, until one has a map or the time is up.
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
                        Ok((dialer, map)) => {
                            let dialer = Self { seeds: seeds.into(), ..dialer };
                            let map = dialer.latest_generation(map).await?;
                            return Ok((dialer, map));
                        }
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

    /// The map of the generation that descends from those of all seeds that answer promptly. Only
    /// a seed of another generation than that of `map` is asked for its own.
    async fn latest_generation(&self, mut map: Arc<Map>) -> Result<Arc<Map>, Error> {
        let ask = |seed: &String| {
            let (seed, options, known) = (seed.clone(), self.options(), map.clone());
            async move {
                let hello = hello_to_seed(&options);
                let greeting = huddle_net::connect(&seed, &options.security, &hello);
                let (_, welcome) = timeout(OTHER_SEEDS_WAIT, greeting).await.ok()?.ok()?;
                if is_covered(welcome.generation, &known) {
                    return None;
                }
                Some(ask_seed(seed, options).await.ok()?.1)
            }
        };
        let asking: JoinSet<_> =
            self.seeds.iter().filter(|_| self.seeds.len() > 1).map(ask).collect();
        let mut maps = Vec::from_iter(asking.join_all().await.into_iter().flatten());
        maps.push(map.clone());
        map = maps
            .iter()
            .max_by_key(|it| (it.generation().count, it.version))
            .cloned()
            .unwrap_or(map);
        match maps.iter().find(|other| !is_covered(other.generation(), &map)) {
            None => Ok(map),
            Some(other) => Err(Error::Refused(format!(
                "its seeds are of generations {} and {}, which two separate recoveries began: run \
                 `huddle recover` with all of them as seeds, and choose one",
                map.generation(),
                other.generation()
            ))),
        }
    }

    /// Asks every seed once more, and the `refuser`. Returns the newest map that any has of the generation of
    /// `known`, or of a descendant.
    pub async fn rediscover(self, known: Arc<Map>, refuser: Option<ServerId>) -> Option<Arc<Map>> {
        let refuser = refuser.and_then(|it| known.server(it)).map(|it| &it.peer_address);
        let ask = |address: &String| {
            let (address, options) = (address.clone(), self.options());
            async move { Some((ask_seed(address.clone(), options).await.ok()?.1, address)) }
        };
        let attempts: JoinSet<_> = self.seeds.iter().chain(refuser).map(ask).collect();
        let answers = attempts.join_all().await.into_iter().flatten();
        let (ours, others): (Vec<_>, Vec<_>) =
            answers.partition(|(map, _)| is_covered(known.generation(), map));
        if let Some((map, address)) = others.first().filter(|_| self.may_warn()) {
            let (own, its) = (known.generation(), map.generation());
            let reason = match is_covered(its, &known) {
                true => "A recovery has left that server behind: start it on an empty folder",
                false => {
                    "They come from two separate recoveries: run `huddle recover` with servers of \
                     both as seeds, and choose one"
                }
            };
            tracing::warn!(
                address,
                "refusing a server of generation {its}, since {own} is in use here. {reason}"
            );
        }
        ours.into_iter().map(|(map, _)| map).max_by_key(|map| map.version)
    }

    fn may_warn(&self) -> bool {
        let (mut next_warning, now) = (lock(&self.next_warning), Instant::now());
        let is_due = now >= *next_warning;
        if is_due {
            *next_warning = now + WARNING_INTERVAL;
        }
        is_due
    }

    /// Those with which a seed of another cluster refuses.
    fn options(&self) -> Options {
        Options {
            security: self.security.clone(),
            cluster: Some(self.cluster.to_string()),
            cluster_id: Some(self.cluster_id),
            ..Options::default()
        }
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
            if self.may_warn() {
                tracing::warn!(address, %error, "can't use a server");
            }
        }
        connected
    }
}

/// Whether `map` is of that generation, or of a descendant.
fn is_covered(generation: Generation, map: &Map) -> bool {
    map.generation() == generation || map.ancestry.descends_from(generation)
}

fn hello_to_seed(options: &Options) -> Hello {
    let (cluster, cluster_id) = (options.cluster.clone(), options.cluster_id);
    Hello { cluster, cluster_id, ..Hello::from_router(Port::Peer) }
}

async fn ask_seed(seed: String, options: Options) -> Result<(Dialer, Arc<Map>), Problem> {
    let (hello, security) = (hello_to_seed(&options), options.security);
    let asking = async {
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
