//! A query's requests and the servers that it waits for, against what the fake cluster was sent.

use std::collections::BTreeSet;

use bytes::Bytes;
use huddle_commands::changes::Change;
use huddle_router::{Found, Reads, Want};
use huddle_wire::control::Notice;
use huddle_wire::signs::SignKind;
use huddle_wire::{CellId, ServerId};

use crate::fake_cluster::{FakeCluster, keys, millis, seats};
use crate::{assert_whole, reading};

/// A router that has just read some keys, of which each of the first `homes` cells has one.
fn serving(cells: u16, homes: u16, routers: u32) -> (FakeCluster, Vec<Bytes>) {
    serving_in(FakeCluster::warm(cells, reading(Reads::AnyReplica)), homes, routers)
}

fn serving_in(mut cluster: FakeCluster, homes: u16, routers: u32) -> (FakeCluster, Vec<Bytes>) {
    cluster.notify(CellId(0), Notice::Subscribers(routers));
    let key_of = |cell| keys("k", 999).into_iter().find(|it| cluster.home(it) == CellId(cell));
    let set = Vec::from_iter((0..homes).filter_map(key_of));
    cluster.put(&set, None);
    assert_whole(&cluster.read(&set));
    rest(&mut cluster);
    (cluster, set)
}

fn rest(cluster: &mut FakeCluster) {
    cluster.wait(millis(100));
    cluster.pings.clear();
    cluster.requests.clear();
}

fn sent(cluster: &FakeCluster) -> u32 {
    (cluster.requests.len() + cluster.pings.len()) as u32
}

fn servers_reached(cluster: &FakeCluster) -> u32 {
    (&cluster.servers_asked() | &BTreeSet::from_iter(cluster.pings.clone())).len() as u32
}

#[test]
fn witnesses_count_as_they_were_asked() {
    for (cells, homes, servers) in [(1, 1, 2), (3, 1, 2), (16, 1, 2), (16, 6, 12)] {
        let (mut cluster, set) = serving(cells, homes, 1);
        let answered = cluster.read(&set);
        assert_eq!((answered.fanout, answered.servers_waited_for), (homes.into(), servers));
        assert_eq!((answered.requests, servers), (sent(&cluster), servers_reached(&cluster)));
    }
}

#[test]
fn the_peer_of_a_check_is_waited_for_but_is_sent_no_request() {
    let (mut cluster, set) = serving(16, 1, 9);
    let answered = cluster.read(&set);
    assert_eq!((answered.requests, sent(&cluster), answered.servers_waited_for), (1, 1, 2));
}

#[test]
fn a_bundle_waits_for_its_holder_and_a_peer() {
    let (mut cluster, _) = serving(20, 1, 1);
    let (set, holder) = (keys("a", 100), ServerId(19 * 3));
    cluster.put(&set, None);
    cluster.copy(holder, &set);
    cluster.announce(holder, &set[..6], SignKind::Set);
    cluster.read(&set);
    rest(&mut cluster);
    let answered = cluster.read(&set);
    assert_eq!((answered.fanout, answered.requests), (1, sent(&cluster)));
    // The second is the peer that the holder asks.
    assert_eq!((answered.servers_waited_for, servers_reached(&cluster)), (2, 1));
}

#[test]
fn a_router_that_is_not_enrolled_waits_for_half_of_the_cells() {
    let (mut cluster, set) =
        serving_in(FakeCluster::unenrolled(16, reading(Reads::AnyReplica)), 1, 9);
    cluster.wait(millis(20_000));
    let answered = cluster.read(&set);
    assert_eq!((answered.requests, answered.servers_waited_for), (sent(&cluster), 16));
}

#[test]
fn a_failed_query_counts_every_try() {
    let (mut cluster, set) = serving(1, 1, 9);
    cluster.paused.extend(seats(CellId(0)));
    let answered = cluster.read(&set);
    assert_eq!((&answered.found[..], answered.fanout), (&[Found::Unreachable][..], 3));
    assert!(answered.requests >= 3);
    assert_eq!((answered.requests, answered.servers_waited_for), (sent(&cluster), 3));
}

#[test]
fn a_shared_ping_counts_once_and_a_writes_pings_count_for_no_query() {
    let (mut cluster, set) =
        serving_in(FakeCluster::unenrolled(8, reading(Reads::AnyReplica)), 1, 1);
    let before = cluster.router.counters();
    cluster.write(vec![Change::delete(keys("other", 1).remove(0))]);
    assert!(!cluster.pings.is_empty());
    rest(&mut cluster);
    let tickets = [(); 20].map(|()| cluster.begin_read(&set, Want::Values));
    let answers = tickets.map(|ticket| cluster.end_read(ticket));
    assert!(answers.iter().all(|it| it.servers_waited_for == 8));
    assert_eq!(answers.iter().map(|it| it.requests).sum::<u32>(), sent(&cluster));
    assert!(sent(&cluster) < 20 * 8);
    let after = cluster.router.counters();
    assert_eq!(after.requests - before.requests, sent(&cluster).into());
    assert_eq!(after.servers_waited_for - before.servers_waited_for, 20 * 8);
}
