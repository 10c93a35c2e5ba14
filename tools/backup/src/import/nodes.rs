//! The primaries of a Redis Cluster, found from any one of its nodes.
//!
//! They are scanned one after another, so a key that changed nodes meanwhile could be missed.
//! Invariant: an import succeeds only if each primary had the same slots, in the same epoch, before
//! and after, and was neither giving nor taking any.

use std::path::Path;

use anyhow::{Context, ensure};

use super::address::Address;
use super::source::Source;

const RESHARDED: &str = "the Redis Cluster is being resharded, or has failed over";

/// A node that has slots.
#[derive(Debug, PartialEq, Eq)]
pub struct Primary {
    pub host_and_port: String,
    id: String,
    epoch: String,
    slots: Vec<String>,
}

/// The primaries that the node at `address` knows of, once each has confirmed its slots.
pub fn primaries(address: &Address, authority: Option<&Path>) -> anyhow::Result<Vec<Primary>> {
    let ask = |address: &Address| {
        let listing = Source::connect(address, authority)?.cluster_nodes()?;
        parse(&listing, address).context("a bad reply to CLUSTER NODES")
    };
    let primaries = ask(address)?;
    for primary in &primaries {
        // Only a node's own line shows the slots that it is giving or taking.
        let theirs = ask(&address.at(&primary.host_and_port))?;
        let is_settled = !primary.slots.iter().any(|slots| slots.starts_with('['));
        ensure!(is_settled && theirs.iter().any(|it| it.has_same_slots(primary)), RESHARDED);
    }
    Ok(primaries)
}

/// Fails unless the cluster is still laid out as `before`.
pub fn check_unchanged(
    before: &[Primary],
    address: &Address,
    authority: Option<&Path>,
) -> anyhow::Result<()> {
    ensure!(primaries(address, authority)? == before, RESHARDED);
    Ok(())
}

impl Primary {
    fn has_same_slots(&self, other: &Self) -> bool {
        (&self.id, &self.slots) == (&other.id, &other.slots)
    }
}

/// Each line is `id ip:port@bus[,hostname] flags primary ping pong epoch link slots...`.
fn parse(listing: &str, asked: &Address) -> Option<Vec<Primary>> {
    let mut primaries = Vec::new();
    for line in listing.lines() {
        let words: Vec<_> = line.split_whitespace().collect();
        let [id, endpoint, flags, _, _, _, epoch, _, slots @ ..] = &words[..] else { return None };
        if slots.is_empty() {
            continue;
        }
        let host_and_port = match flags.contains("myself") {
            true => asked.host_and_port.clone(),
            false => host_and_port(endpoint)?,
        };
        let slots = slots.iter().map(ToString::to_string).collect();
        primaries.push(Primary {
            host_and_port,
            id: id.to_string(),
            epoch: epoch.to_string(),
            slots,
        });
    }
    primaries.sort_by(|one, other| one.id.cmp(&other.id));
    Some(primaries)
}

/// A host's name is preferred, since a certificate is for that.
fn host_and_port(endpoint: &str) -> Option<String> {
    let mut parts = endpoint.split(',');
    let (ip, port) = parts.next()?.split('@').next()?.rsplit_once(':')?;
    Some(match parts.next().filter(|name| !name.is_empty()).unwrap_or(ip) {
        host if host.contains(':') => format!("[{host}]:{port}"),
        host => format!("{host}:{port}"),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_with_slots_are_listed_by_the_address_that_reaches_them() {
        let listing = "\
            d 10.0.0.4:7000@17000,cache4.example master - 0 9 4 connected 300-16383\n\
            a :7000@17000 myself,master - 0 0 1 connected 0-99 101\n\
            b ::1:7001@17001,,shard-id=7 master - 0 9 2 connected 100 102-299\n\
            c 10.0.0.3:7000@17000 slave a 0 9 1 connected\n";
        let primaries = parse(listing, &Address::parse("redis://entry:7000").unwrap()).unwrap();
        let addresses: Vec<_> = primaries.iter().map(|it| &it.host_and_port).collect();
        assert_eq!(addresses, ["entry:7000", "[::1]:7001", "cache4.example:7000"]);
    }
}
