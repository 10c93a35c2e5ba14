//! The primaries of a Redis Cluster, found from any one of its nodes.
//!
//! They are scanned one after another, so a key that changed nodes meanwhile could be missed.
//! Invariants: an import succeeds only if the primaries have every slot between them, and each had
//! the same slots, in the same epoch, before and after, and was neither giving nor taking any. Each
//! connection is shown to lead to the primary that it is meant for.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use anyhow::{Context, ensure};
use huddle_launch::convert;
use redis::{Value, cmd};

use super::address::Address;
use super::history::History;
use super::source::Source;

pub const RESHARDED: &str = "the Redis Cluster is being resharded, or has failed over";
pub const HALF_MOVED: &str = "a slot of the Redis Cluster is half moved, or has no node. If a \
    resharding was interrupted, run `redis-cli --cluster fix`";
const BAD_LISTING: &str = "a bad reply to CLUSTER NODES";
const ONE_BY_ONE: &str = "or import from each primary with --one-node";
pub const SLOTS: usize = 16_384;

/// A node that has slots, or is a primary that isn't known to be down.
#[derive(Debug, PartialEq, Eq)]
pub struct Primary {
    pub host_and_port: String,
    pub id: String,
    /// Whether it is the node that gave the listing.
    pub is_myself: bool,
    epoch: String,
    slots: Vec<String>,
}

/// The primaries that the node at `address` knows of, once each has confirmed its slots.
pub fn primaries(address: &Address) -> anyhow::Result<Vec<Primary>> {
    let (primaries, others) = list(&Source::connect(address)?, address)?;
    for primary in &primaries {
        let (_, theirs) = primary.reach_unchanged(address)?;
        // One may not have heard of another yet, but none may know of a different owner.
        let is_known = |it: &Primary| primaries.iter().any(|known| known.has_same_slots(it));
        ensure!(theirs.iter().all(is_known), RESHARDED);
    }
    let owners = count_owners(&primaries).context(RESHARDED)?;
    let covered = owners.iter().filter(|&&count| count == 1).count();
    ensure!(
        covered == SLOTS,
        "{} knows the primary of only {covered} of the Redis Cluster's {SLOTS} slots: name another \
         node, {ONE_BY_ONE}",
        address.host_and_port
    );
    ensure!(taken_by(&others, address)?.is_empty(), HALF_MOVED);
    Ok(primaries)
}

/// The slots that these nodes are taking. Only each one's own listing shows that.
pub fn taken_by(nodes: &[Primary], entry: &Address) -> anyhow::Result<Vec<usize>> {
    let mut slots = Vec::new();
    for address in nodes.iter().map(|it| it.address(entry)) {
        let Some(mut connection) = address.connect_if_running()? else { continue };
        let listing: String =
            connection.call(cmd("CLUSTER").arg("NODES")).with_context(|| address.refusal())?;
        let all = parse(&listing, &HashMap::new(), &address).context(BAD_LISTING)?;
        slots.extend(all.iter().flat_map(Primary::taken_slots));
    }
    Ok(slots)
}

/// The primaries that have slots of their own, and the others, as `source` sees them now.
pub fn list(source: &Source, address: &Address) -> anyhow::Result<(Vec<Primary>, Vec<Primary>)> {
    let listing: String =
        source.connection().call(cmd("CLUSTER").arg("NODES")).with_context(|| {
            format!(
                "can't list the Redis Cluster's nodes: give the user +cluster|nodes, {ONE_BY_ONE}"
            )
        })?;
    let has_names = listing.lines().filter_map(|line| line.split(' ').nth(1)).any(has_name);
    let hosts = has_names.then(|| preferred_hosts(source)).transpose()?.unwrap_or_default();
    let all = parse(&listing, &hosts, address).context(BAD_LISTING)?;
    Ok(all.into_iter().partition(|primary| primary.own_slots().next().is_some()))
}

fn has_name(endpoint: &str) -> bool {
    endpoint.split(',').nth(1).is_some_and(|name| !name.is_empty())
}

/// Of a node that has both a name and an address, only `CLUSTER SLOTS` says which clients use.
fn preferred_hosts(source: &Source) -> anyhow::Result<HashMap<String, String>> {
    let ranges: Vec<Vec<Value>> = (source.connection().call(cmd("CLUSTER").arg("SLOTS")))
        .with_context(|| {
            format!("the nodes have names: give the user +cluster|slots, {ONE_BY_ONE}")
        })?;
    let host = |range: Vec<Value>| {
        let primary = range.into_iter().nth(2)?.into_sequence().ok()?;
        let [host, _, id, ..] = &primary[..] else { return None };
        let host = convert::<String>(host.clone()).ok().filter(|it| !matches!(&**it, "" | "?"))?;
        Some((convert(id.clone()).ok()?, host))
    };
    Ok(ranges.into_iter().filter_map(host).collect())
}

/// How many of them claim each slot. None if a slot is being given or taken.
fn count_owners(primaries: &[Primary]) -> Option<Vec<usize>> {
    let mut owners = vec![0; SLOTS];
    for range in primaries.iter().flat_map(|primary| &primary.slots) {
        owners[slot_range(range)?].iter_mut().for_each(|count| *count += 1);
    }
    Some(owners)
}

/// None for the note about a slot that is being given or taken.
fn slot_range(text: &str) -> Option<RangeInclusive<usize>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Some(first.parse().ok()?..=last.parse().ok()?).filter(|it| !it.is_empty() && *it.end() < SLOTS)
}

/// Fails unless the cluster is still laid out as `before`.
pub fn check_unchanged(before: &[Primary], address: &Address) -> anyhow::Result<()> {
    ensure!(primaries(address)? == before, RESHARDED);
    Ok(())
}

/// What shows that one node has given keys away, without a word from the others.
#[derive(PartialEq)]
pub struct Share {
    /// None if the user may not list them.
    slots: Option<Vec<String>>,
    migrations: u64,
}

impl Share {
    /// None unless `source` is a node of a cluster.
    pub fn ask(source: &Source, address: &Address) -> anyhow::Result<Option<Self>> {
        let identity = source.identity()?;
        if !identity.is_cluster_node {
            return Ok(None);
        }
        ensure!(!identity.is_replica, "it is a replica, which serves no slots: name its primary");
        let migrations = History::demand(source.connection())?.migrations;
        let listing = source.connection().pipeline([cmd("CLUSTER").arg("NODES")])?.remove(0);
        let all =
            convert::<String>(listing).ok().and_then(|it| parse(&it, &HashMap::new(), address));
        let slots = all.into_iter().flatten().find(|it| it.is_myself).map(|it| it.slots);
        Ok(Some(Self { slots, migrations }))
    }
}

impl Primary {
    /// A connection that leads to this very node. `entry` has the credentials.
    pub fn connect(&self, entry: &Address) -> anyhow::Result<Source> {
        Ok(self.reach_unchanged(entry)?.0)
    }

    /// The same, with the primaries that it knows of.
    fn reach_unchanged(&self, entry: &Address) -> anyhow::Result<(Source, Vec<Self>)> {
        let (source, theirs) = self.reach(entry)?;
        // Only a node's own line shows the slots that it is giving or taking.
        ensure!(theirs.iter().any(|it| it.is_myself && it.has_same_slots(self)), RESHARDED);
        Ok((source, theirs))
    }

    /// The same, whatever slots it has now.
    pub fn reach(&self, entry: &Address) -> anyhow::Result<(Source, Vec<Self>)> {
        let address = self.address(entry);
        let source = Source::connect(&address)?;
        let (theirs, _) = list(&source, &address)?;
        theirs.iter().find(|it| it.is_myself && it.id == self.id).with_context(|| {
            let Self { host_and_port, id, .. } = self;
            format!(
                "{host_and_port} doesn't lead to the primary {id}: give each node an address of \
                 its own, {ONE_BY_ONE}"
            )
        })?;
        Ok((source, theirs))
    }

    pub fn address(&self, entry: &Address) -> Address {
        Address { host_and_port: self.host_and_port.clone(), ..entry.clone() }
    }

    pub fn own_slots(&self) -> impl Iterator<Item = usize> {
        self.slots.iter().filter_map(|it| slot_range(it)).flatten()
    }

    /// The slots that it is giving, each with the id of the node that gets it.
    pub fn recipients(&self) -> impl Iterator<Item = (usize, &str)> {
        self.notes("->-")
    }

    pub fn taken_slots(&self) -> impl Iterator<Item = usize> {
        self.notes("-<-").map(|(slot, _)| slot)
    }

    fn notes(&self, arrow: &str) -> impl Iterator<Item = (usize, &str)> {
        self.slots.iter().filter_map(move |it| {
            let (slot, node) = it.trim_matches(['[', ']']).split_once(arrow)?;
            Some((slot.parse().ok()?, node))
        })
    }

    fn has_same_slots(&self, other: &Self) -> bool {
        (&self.id, &self.slots) == (&other.id, &other.slots)
    }
}

/// Each line is `id ip:port@bus[,hostname] flags primary ping pong epoch link slots...`.
fn parse(listing: &str, hosts: &HashMap<String, String>, asked: &Address) -> Option<Vec<Primary>> {
    let mut primaries = Vec::new();
    for line in listing.lines() {
        let words: Vec<_> = line.split_whitespace().collect();
        let [id, endpoint, flags, _, _, _, epoch, _, slots @ ..] = &words[..] else { return None };
        if slots.is_empty() && !flags.ends_with("master") && !flags.ends_with("master,nofailover") {
            continue;
        }
        let is_myself = flags.contains("myself");
        let host_and_port = match is_myself {
            true => asked.host_and_port.clone(),
            false => {
                let (ip, port) = endpoint.split('@').next()?.rsplit_once(':')?;
                asked
                    .at(hosts.get(*id).map_or(ip, String::as_str), port.parse().ok()?)
                    .host_and_port
            }
        };
        let slots = slots.iter().map(ToString::to_string).collect();
        primaries.push(Primary {
            host_and_port,
            id: id.to_string(),
            is_myself,
            epoch: epoch.to_string(),
            slots,
        });
    }
    primaries.sort_by(|one, other| one.id.cmp(&other.id));
    Some(primaries)
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

    /// Asks the first of some nodes that answer `CLUSTER NODES` with these listings, in which `#N`
    /// stands for the address of node N.
    fn ask<const N: usize>(listings: [&str; N]) -> Result<usize, String> {
        let ports = listings.map(|_| TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = ports.each_ref().map(|port| port.local_addr().unwrap().to_string());
        for (port, listing) in ports.into_iter().zip(listings) {
            let fill = |text: String, (node, at)| text.replace(&format!("#{node}"), at);
            let listing =
                addresses.iter().map(String::as_str).enumerate().fold(listing.into(), fill);
            std::thread::spawn(move || {
                for mut socket in port.incoming().flatten() {
                    for line in
                        BufReader::new(socket.try_clone().unwrap()).lines().map_while(Result::ok)
                    {
                        _ = match line.as_str() {
                            "NODES" => write!(socket, "${}\r\n{listing}\r\n", listing.len()),
                            "DBSIZE" | "PEXPIRETIME" | "HPEXPIRETIME" => {
                                write!(socket, ":0\r\n")
                            }
                            _ => Ok(()),
                        };
                    }
                }
            });
        }
        let entry = Address::parse(&format!("redis://{}", addresses[0])).unwrap();
        primaries(&entry).map(|all| all.len()).map_err(|error| format!("{error:#}"))
    }

    const A: &str = "a #0@1 myself,master - 0 0 1 connected 0-99\n";
    const AS_B: &str = "a #0@1 master - 0 0 1 connected 0-99\n\
                        b #1@1 myself,master - 0 0 2 connected 100-16383\n";

    #[test]
    fn fuzz_listings() {
        let (entry, moving) = (Address::parse("redis://a").unwrap(), A.replace('\n', " [5->-b]"));
        let examples = [AS_B, &moving].map(|it| it.replace('#', "a:").into_bytes());
        huddle_fuzz::fuzz("CLUSTER NODES", &examples, |bytes| {
            let all = parse(&String::from_utf8_lossy(bytes), &HashMap::new(), &entry);
            for primary in all.iter().flatten() {
                assert!(primary.own_slots().all(|slot| slot < SLOTS));
                assert!(primary.recipients().count() <= primary.slots.len());
            }
            all.is_some_and(|all| count_owners(&all).is_some())
        });
    }

    #[test]
    fn the_primaries_must_have_every_slot() {
        let whole = format!("{A}b #1@1 master - 0 0 2 connected 100-16383\n");
        assert_eq!(ask([&whole, AS_B]), Ok(2));
        let part = format!("{A}b #1@1 master - 0 0 2 disconnected\n");
        assert!(ask([&part, AS_B]).unwrap_err().contains("only 100 of"));
        let none = "a #0@1 myself,master - 0 0 0 connected\n";
        assert!(ask([none]).unwrap_err().contains("only 0 of"));
    }

    #[test]
    fn an_address_must_lead_to_the_primary_that_announced_it() {
        let one_address = format!("{A}b #0@1 master - 0 0 2 connected 100-16383\n");
        assert!(ask([&one_address]).unwrap_err().contains("doesn't lead to the primary b"));
    }

    #[test]
    fn a_primary_that_another_knows_to_be_replaced_is_not_read() {
        let stale = format!("{A}b #1@1 master - 0 0 2 connected 100-16383\n");
        assert_eq!(ask([&stale, &AS_B.replacen("a #0", "c #0", 1)]), Err(RESHARDED.into()));
    }

    #[test]
    fn nodes_with_slots_are_listed_by_the_address_that_reaches_them() {
        let listing = "\
            d 10.0.0.4:7000@17000,cache4.example master - 0 9 4 connected 300-16383\n\
            a :7000@17000 myself,master - 0 0 1 connected 0-99 101\n\
            b ::1:7001@17001,,shard-id=7 master - 0 9 2 connected 100 102-299\n\
            c 10.0.0.3:7000@17000 slave a 0 9 1 connected\n";
        let hosts = [("d".into(), "cache4.example".into())].into();
        let primaries =
            parse(listing, &hosts, &Address::parse("redis://entry:7000").unwrap()).unwrap();
        let addresses: Vec<_> = primaries.iter().map(|it| &it.host_and_port).collect();
        assert_eq!(addresses, ["entry:7000", "[::1]:7001", "cache4.example:7000"]);
    }
}
