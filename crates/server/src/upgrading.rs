//! Holds a server back from a folder of an earlier release, while that release still serves.
//!
//! The two releases can't talk, and the first write makes the folder useless to the earlier one. An
//! operator who upgrades one server at a time would lose a replica at each step, with no way back.
//!
//! So the server calls the others of its map, and goes on only once none answers as an earlier
//! release. A silent one doesn't count, since it may be dead. It must also have met some program of
//! its own release, or a fault of its own network or certificates would pass for a stopped cluster.
//! Meanwhile it tells every caller, and `/ready`, what it waits for.
//!
//! No answer depends on this. To the replicas, a server of an earlier release is a dead one.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use huddle_net::http::Response;
use huddle_net::{Error, Hello, Listener, Port, Security, Welcome};
use huddle_wire::version::Versions;
use huddle_wire::{Map, ServerId};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::metrics::HttpRequests;
use crate::ports::{AcceptConfig, Handshakes};

/// The pause between two rounds of calls. Guessed.
const CALL_INTERVAL: Duration = Duration::from_millis(250);
/// How often the log repeats what the server waits for. Guessed.
const LOG_INTERVAL: Duration = Duration::from_secs(30);

/// A server, and its peer address.
type Peer = (ServerId, String);

/// The ports of a server that has yet to start.
pub struct Ports<'a> {
    pub data: &'a mut Listener,
    pub peer: &'a mut Listener,
    pub http: &'a mut HttpRequests,
}

#[derive(Clone, Default, PartialEq)]
enum Awaited {
    #[default]
    Answers,
    Stop(Peer),
    OwnRelease,
}

/// What callers are told, and what their calls show.
#[derive(Default)]
struct Wait {
    awaited: RefCell<Awaited>,
    has_met_own_release: Cell<bool>,
    /// The hosts of `--coordinators` that aren't waited for.
    retired: BTreeSet<ServerId>,
}

/// Returns once the folder may be written to.
pub async fn wait_for_earlier_release(
    map: Option<Map>,
    config: &huddle_node::Config,
    accept_config: &AcceptConfig,
    ports: Ports<'_>,
) {
    let server = config.server.id;
    // A host that the map lacks may have been retired, and its machine given to another cluster.
    let is_retired = |id: &ServerId| map.as_ref().is_some_and(|map| map.server(*id).is_none());
    let retired = config.coordinators.iter().map(|host| host.id).filter(is_retired).collect();
    let in_map = map.into_iter().flat_map(|map| map.servers);
    let hosts = config.coordinators.iter().map(|host| (host.id, host.peer_address.clone()));
    let others = in_map.map(|it| (it.id, it.peer_address)).chain(hosts).filter(|it| it.0 != server);

    let wait = Rc::new(Wait { retired, ..Wait::default() });
    let (cluster, versions) = (accept_config.cluster.clone(), Versions::of_this_build());
    let me =
        Welcome { cluster, cluster_id: None, server, versions, generation: Default::default() };
    tokio::select! {
        () = call_until_stopped(others.collect(), &accept_config.security, &wait) => {}
        () = refuse_calls(ports.data, Port::Data, accept_config, &me, &wait) => {}
        () = refuse_calls(ports.peer, Port::Peer, accept_config, &me, &wait) => {}
        () = answer_http(ports.http, &wait) => {}
    }
}

async fn call_until_stopped(others: BTreeSet<Peer>, security: &Security, wait: &Wait) {
    tracing::info!("{}", wait.awaited.borrow());
    let (mut earlier, mut next_log) = (None, Instant::now());
    loop {
        // One that still runs is enough. In a large cluster all would otherwise keep calling all.
        earlier = find_earlier(earlier, security, wait).await;
        if earlier.is_none() {
            earlier = find_earlier(others.iter().cloned(), security, wait).await;
        }
        if earlier.is_none() && wait.has_met_own_release.get() {
            return tracing::info!("no server of an earlier release answers: upgrading the folder");
        }
        let awaited = earlier.clone().map_or(Awaited::OwnRelease, Awaited::Stop);
        if wait.awaited.replace(awaited.clone()) != awaited || Instant::now() >= next_log {
            tracing::warn!("{awaited}");
            next_log = Instant::now() + LOG_INTERVAL;
        }
        sleep(CALL_INTERVAL).await;
    }
}

/// Calls all at once, and returns the first that answers as an earlier release.
async fn find_earlier(
    peers: impl IntoIterator<Item = Peer>,
    security: &Security,
    wait: &Wait,
) -> Option<Peer> {
    let mut calls = JoinSet::new();
    for (id, address) in peers {
        let (security, hello) = (security.clone(), Hello::from_router(Port::Peer));
        calls.spawn(async move {
            (huddle_net::connect(&address, &security, &hello).await.map(drop), (id, address))
        });
    }
    while let Some(call) = calls.join_next().await {
        match call.expect("a call doesn't panic") {
            (Err(Error::EarlierRelease(_)), peer) if !wait.retired.contains(&peer.0) => {
                return Some(peer);
            }
            (Ok(()) | Err(Error::Refused(_)), _) => wait.has_met_own_release.set(true),
            (Err(_), _) => {}
        }
    }
    None
}

impl fmt::Display for Awaited {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let reason = match self {
            Self::Answers => "it is still asking the other servers which release they run",
            Self::Stop((id, address)) => &format!(
                "server {id} at {address} still runs the earlier release. The two can't talk: stop \
                 all gateways and servers, and then start them all on this release"
            ),
            Self::OwnRelease => {
                "no other server of its cluster answers yet: start them on this release"
            }
        };
        write!(
            formatter,
            "this server waits to upgrade its folder, because {reason}. The folder is untouched, so \
             this server can also go back to the earlier release"
        )
    }
}

async fn refuse_calls(
    listener: &mut Listener,
    port: Port,
    accept_config: &AcceptConfig,
    me: &Welcome,
    wait: &Rc<Wait>,
) {
    let mut handshakes = Handshakes::new(accept_config.clone(), port);
    loop {
        let (call, wait) = (listener.accept().await, wait.clone());
        let screen = move |hello: Option<&Hello>| {
            wait.has_met_own_release.update(|has_met| has_met || hello.is_some());
            Err(wait.awaited.borrow().to_string())
        };
        handshakes.begin(call, me.clone(), screen, async |_, _| {});
    }
}

async fn answer_http(requests: &mut HttpRequests, wait: &Wait) {
    while let Some((request, reply)) = requests.recv().await {
        _ = reply.send(match request.path.as_str() {
            "/health" => Response::text(200, "ok"),
            _ => Response::text(503, &wait.awaited.borrow().to_string()),
        });
    }
    // There is no HTTP port.
    std::future::pending().await
}
