//! `--cluster-mode`: the gateway presents itself as a Redis Cluster of one node that has every slot.
//!
//! Such a client then sends all its commands here, and is never redirected. Redis's slots decide
//! nothing in Huddle, so a command may name keys of any slots.
//!
//! Most clients turn to the other addresses that they were given when their node fails. redis-py and redis-rb 4 forget
//! those, and know only the nodes that they are told of. So to them, other gateways are named as replicas.
//! GLIDE asks all its addresses at once, and wants them to agree. So it is told of the one that it reached first.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use huddle_commands::words::{is, unknown_subcommand};
use huddle_commands::{Error, Reply};
use huddle_wire::redis_cluster::{REDIS_SLOTS as SLOTS, redis_slot};

use crate::resp::{map, text};
use crate::settings::Settings;

pub(crate) const DISABLED: &str = "ERR This instance has cluster support disabled; \
    start the gateway with --cluster-mode, or use a standalone client";

/// What one client is told of the cluster.
#[derive(Clone)]
pub struct Node {
    /// This gateway.
    pub own: Endpoint,
    /// Those that could take its place.
    pub standbys: Standbys,
}

/// Other gateways of the cluster, as last heard. All connections share the list.
#[derive(Clone, Default)]
pub struct Standbys(Arc<Mutex<Vec<Endpoint>>>);

impl Standbys {
    /// Replaces the list.
    pub fn set(&self, standbys: Vec<Endpoint>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = standbys;
    }

    /// Every gateway calls itself the primary. A client that asked them in turn would change its connection
    /// with commands in flight, and those could overtake each other. These two have none in flight then.
    fn named_to(&self, settings: &Settings, verb: &[u8]) -> Vec<Endpoint> {
        let may_be_redis_rb = settings.library.name.is_none()
            && verb.iter().all(u8::is_ascii_lowercase)
            && settings.name.as_ref().is_none_or(|it| !it.starts_with(b"ioredis"));
        match settings.library.is_redis_py() || may_be_redis_rb {
            true => self.0.lock().unwrap_or_else(PoisonError::into_inner).clone(),
            false => Vec::new(),
        }
    }
}

/// Where clients are told to find a gateway.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    host: String,
    port: u16,
}

impl std::str::FromStr for Endpoint {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (host, port) = text.rsplit_once(':')?;
            let host = host.trim_matches(['[', ']']);
            let is_host = !host.is_empty() && host.bytes().all(|byte| byte.is_ascii_graphic());
            is_host.then_some(Self { host: host.into(), port: port.parse().ok()? })
        };
        parse().ok_or("it must be HOST:PORT")
    }
}

impl From<SocketAddr> for Endpoint {
    fn from(address: SocketAddr) -> Self {
        Self { host: address.ip().to_canonical().to_string(), port: address.port() }
    }
}

impl std::fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

impl Endpoint {
    /// Whether only its own machine can reach it.
    pub fn is_loopback(&self) -> bool {
        self.host.parse::<std::net::IpAddr>().is_ok_and(|it| it.is_loopback())
    }

    /// Forty hexadecimal digits, which stay the same when the gateway restarts.
    fn node_id(&self) -> String {
        let hash = xxhash_rust::xxh3::xxh3_128(self.host.as_bytes());
        format!("{hash:032x}{:08x}", self.port)
    }
}

/// What `HELLO` and `INFO` call a gateway.
pub fn redis_mode(is_cluster_mode: bool) -> &'static str {
    if is_cluster_mode { "cluster" } else { "standalone" }
}

/// `CLUSTER`
pub(crate) fn run(
    arguments: &[Bytes],
    Node { own: node, standbys }: &Node,
    has_tls: bool,
    settings: &Settings,
) -> Result<Reply, Error> {
    let named = |verb| {
        let mut named = standbys.named_to(settings, verb);
        named.retain(|it| it != node && (node.is_loopback() || !it.is_loopback()));
        named
    };
    Ok(match arguments {
        [verb] if is(verb, "slots") => slots(node, &named(verb)),
        [verb] if is(verb, "shards") => shards(node, has_tls),
        [verb] if is(verb, "nodes") => nodes(node, &named(verb)),
        [verb] if is(verb, "info") => info(),
        [verb] if is(verb, "myid") || is(verb, "myshardid") => Reply::bulk(node.node_id()),
        [verb, key] if is(verb, "keyslot") => Reply::Integer(redis_slot(key).into()),
        [verb, _] if is(verb, "replicas") || is(verb, "slaves") => Reply::Array(Vec::new()),
        _ => return Err(unknown_subcommand("CLUSTER", &arguments[0])),
    })
}

fn slot_range() -> Vec<Reply> {
    vec![Reply::Integer(0), Reply::Integer((SLOTS - 1).into())]
}

/// `CLUSTER SLOTS`
pub fn slots(own: &Endpoint, standbys: &[Endpoint]) -> Reply {
    let mut range = slot_range();
    range.extend([own].into_iter().chain(standbys).map(|node| {
        Reply::Array(vec![
            Reply::bulk(node.host.clone()),
            Reply::Integer(node.port.into()),
            Reply::bulk(node.node_id()),
            Reply::Map(Vec::new()),
        ])
    }));
    Reply::Array(vec![Reply::Array(range)])
}

fn shards(node: &Endpoint, has_tls: bool) -> Reply {
    let primary = map([
        ("id", Reply::bulk(node.node_id())),
        (if has_tls { "tls-port" } else { "port" }, Reply::Integer(node.port.into())),
        ("ip", Reply::bulk(node.host.clone())),
        ("endpoint", Reply::bulk(node.host.clone())),
        ("role", Reply::bulk("master")),
        ("replication-offset", Reply::Integer(0)),
        ("health", Reply::bulk("online")),
    ]);
    let shard = [("slots", Reply::Array(slot_range())), ("nodes", Reply::Array(vec![primary]))];
    Reply::Array(vec![map(shard)])
}

fn nodes(own: &Endpoint, standbys: &[Endpoint]) -> Reply {
    let (place, last) = (|it: &Endpoint| format!("{} {it}@{}", it.node_id(), it.port), SLOTS - 1);
    let mut lines = format!("{} myself,master - 0 0 1 connected 0-{last}\n", place(own));
    let replica = |it| format!("{} slave {} 0 0 1 connected\n", place(it), own.node_id());
    lines.extend(standbys.iter().map(replica));
    text(lines)
}

fn info() -> Reply {
    text(format!(
        "cluster_state:ok\r\ncluster_slots_assigned:{SLOTS}\r\ncluster_slots_ok:{SLOTS}\r\n\
         cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:1\r\n\
         cluster_size:1\r\ncluster_current_epoch:1\r\ncluster_my_epoch:1\r\n"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_are_those_of_another_implementation() {
        for key in ["", "tea", "{a}b", "a{b}{c}", "{}a", "a{}{b}", "{{a}}", "a{b", "}a{"] {
            assert_eq!(
                redis_slot(key.as_bytes()),
                redis_protocol::redis_keyslot(key.as_bytes()),
                "{key}"
            );
        }
    }
}
