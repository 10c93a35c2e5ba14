//! `--cluster-mode`: the gateway presents itself as a Redis Cluster of one node that has every slot.
//!
//! Such a client then sends all its commands here, and is never redirected. Redis's slots decide
//! nothing in Huddle, so a command may name keys of any slots.

use std::net::SocketAddr;

use bytes::Bytes;
use huddle_commands::words::{is, unknown_subcommand};
use huddle_commands::{Error, Reply};
use huddle_wire::redis_cluster::{REDIS_SLOTS as SLOTS, redis_slot};

use crate::resp::{map, text};

pub(crate) const DISABLED: &str = "ERR This instance has cluster support disabled; \
    start the gateway with --cluster-mode, or use a standalone client";

/// Where clients are told to find the one node.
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

impl Endpoint {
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
pub(crate) fn run(arguments: &[Bytes], node: &Endpoint, has_tls: bool) -> Result<Reply, Error> {
    Ok(match arguments {
        [verb] if is(verb, "slots") => slots(node),
        [verb] if is(verb, "shards") => shards(node, has_tls),
        [verb] if is(verb, "nodes") => nodes(node),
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

fn slots(node: &Endpoint) -> Reply {
    let mut range = slot_range();
    range.push(Reply::Array(vec![
        Reply::bulk(node.host.clone()),
        Reply::Integer(node.port.into()),
        Reply::bulk(node.node_id()),
        Reply::Map(Vec::new()),
    ]));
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

fn nodes(node: &Endpoint) -> Reply {
    let (Endpoint { host, port }, id, last) = (node, node.node_id(), SLOTS - 1);
    text(format!("{id} {host}:{port}@{port} myself,master - 0 0 1 connected 0-{last}\n"))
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
