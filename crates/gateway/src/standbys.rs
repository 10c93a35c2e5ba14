//! In cluster mode, gateways learn of each other from the coordinator's hosts. Any one host will do.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use huddle_commands::Reply;
use huddle_redis::cluster_mode::{Endpoint, slots};
use huddle_wire::ServerEntry;
use huddle_wire::control::{Control, Notice};
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::gateway::Gateway;
use crate::records::Record;

/// Derived: a connection that is idle for longer than 2 s is closed.
const INTERVAL: Duration = Duration::from_secs(1);
/// The first interval, which doubles. Gateways often start together, just before their clients. Guessed.
const FIRST_INTERVAL: Duration = Duration::from_millis(20);
/// An older connection's client has chosen its gateway, and may have commands in flight. Derived: GLIDE's time to connect.
const CONNECTING_MAX: Duration = Duration::from_secs(2);
/// How long a host has to name a client's gateway. Derived: little of that.
const AGREEING_MAX: Duration = Duration::from_millis(100);

/// The slots of whichever gateway the client's machine has just reached first, or else of this one.
pub async fn agreed_slots(gateway: &Gateway, record: &Record) -> Reply {
    let own = gateway.args.advertise.clone().unwrap_or(record.local.into());
    let is_connecting = record.opened_at.elapsed() < CONNECTING_MAX;
    let Some(router) = gateway.first_client.get().filter(|_| is_connecting) else {
        return slots(&own, &[]);
    };
    let claim = async |host: &ServerEntry| {
        let machine = match own.is_loopback() {
            true => own_ip(Ipv4Addr::UNSPECIFIED.into(), host).await.ok()?,
            false => record.remote.ip().to_canonical(),
        };
        let (address, has_tls) = (own.to_string(), gateway.args.tls_certificate.is_some());
        match router.ask_server(host, &Control::ClaimClient { machine, address, has_tls }).await {
            Ok(Notice::Gateways(first)) => first.first()?.parse::<Endpoint>().ok(),
            _ => None,
        }
    };
    let (map, mut claims) = (router.map(), Vec::new());
    for id in map.coordinator.servers {
        claims.extend(map.server(id).map(|host| timeout(AGREEING_MAX, claim(host))));
    }
    let first = join_all(claims).await.into_iter().flatten().flatten().next();
    slots(first.as_ref().unwrap_or(&own), &[])
}

/// Announces the gateway, which listens at `bound`, for as long as the process lives.
pub async fn keep_current(gateway: Arc<Gateway>, bound: SocketAddr) {
    let mut interval = FIRST_INTERVAL;
    loop {
        let map = gateway.first_client.wait().await.map();
        let hosts = map.coordinator.servers.into_iter().filter_map(|id| map.server(id).cloned());
        let asking = JoinSet::from_iter(hosts.map(|host| announce(gateway.clone(), bound, host)));
        // A host that has just restarted knows of fewer.
        if let Some(others) = asking.join_all().await.into_iter().flatten().max_by_key(Vec::len) {
            gateway.standbys.set(others);
        }
        tokio::time::sleep(interval).await;
        interval = INTERVAL.min(interval * 2);
    }
}

async fn announce(
    gateway: Arc<Gateway>,
    bound: SocketAddr,
    host: ServerEntry,
) -> Option<Vec<Endpoint>> {
    let own = match gateway.args.advertise.clone() {
        Some(advertised) => advertised,
        None => SocketAddr::new(own_ip(bound.ip(), &host).await.ok()?, bound.port()).into(),
    };
    let (address, has_tls) = (own.to_string(), gateway.args.tls_certificate.is_some());
    let announcement = Control::AnnounceGateway { address, has_tls };
    match gateway.first_client.get()?.ask_server(&host, &announcement).await {
        Ok(Notice::Gateways(others)) => Some(others.iter().flat_map(|it| it.parse()).collect()),
        _ => None,
    }
}

/// If it listens on all addresses, the one from which it reaches `host`. Nothing is sent.
async fn own_ip(bound: IpAddr, host: &ServerEntry) -> std::io::Result<IpAddr> {
    if !bound.is_unspecified() {
        return Ok(bound);
    }
    let socket = UdpSocket::bind((bound, 0)).await?;
    socket.connect(&host.peer_address).await?;
    Ok(socket.local_addr()?.ip())
}
