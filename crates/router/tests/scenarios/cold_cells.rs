//! A cell with more data than memory is read at each group's usual replica.

use std::collections::BTreeSet;

use bytes::Bytes;
use huddle_router::Options;
use huddle_wire::ServerId;
use huddle_wire::data::COLD_BIT;

use crate::assert_whole;
use crate::fake_cluster::{FakeCluster, keys, millis};

const GROUPS: usize = 120;

fn cold_cell(options: Options) -> (FakeCluster, Vec<Vec<Bytes>>) {
    let mut cluster = FakeCluster::warm(1, options);
    cluster.loads.insert(ServerId(0), COLD_BIT);
    cluster.loads.insert(ServerId(2), COLD_BIT);
    let groups = Vec::from_iter((0..GROUPS).map(|number| keys(&format!("g{number}:"), 20)));
    groups.iter().for_each(|group| cluster.put(group, None));
    round(&mut cluster, &groups);
    (cluster, groups)
}

/// Reads each group once, and returns the last server that was asked for it.
fn round(cluster: &mut FakeCluster, groups: &[Vec<Bytes>]) -> Vec<u32> {
    let read = |group: &Vec<Bytes>| {
        assert_whole(&cluster.read(group));
        cluster.servers_asked().pop_last().unwrap().0
    };
    groups.iter().map(read).collect()
}

fn count(servers: &[u32], server: u32) -> usize {
    servers.iter().filter(|&&it| it == server).count()
}

#[test]
fn all_routers_read_a_group_at_one_replica_until_the_cell_is_warm() {
    let (mut cluster, groups) = cold_cell(Options::default());
    let usual = round(&mut cluster, &groups);
    assert!((0..3).all(|server| count(&usual, server) > GROUPS / 5), "{usual:?}");
    let (mut other, _) = cold_cell(Options::default());
    round(&mut other, &groups[..7]);
    assert_eq!(round(&mut other, &groups), usual);

    cluster.loads.clear();
    round(&mut cluster, &groups);
    assert_ne!(round(&mut cluster, &groups), usual);
}

#[test]
fn a_dead_replicas_groups_are_split_between_the_others_and_the_rest_stay() {
    let (mut cluster, groups) = cold_cell(Options::default());
    let usual = round(&mut cluster, &groups);
    cluster.kill(ServerId(0));
    round(&mut cluster, &groups);
    let later = round(&mut cluster, &groups);
    assert_eq!(round(&mut cluster, &groups), later);
    let changed = usual.iter().zip(&later).filter(|(usual, later)| usual != later);
    assert_eq!(BTreeSet::from_iter(changed), BTreeSet::from([(&0, &1), (&0, &2)]));
}

#[test]
fn a_hot_group_uses_all_three_replicas() {
    let (mut cluster, groups) = cold_cell(Options::default());
    let asked = round(&mut cluster, &vec![groups[0].clone(); 300]);
    assert!((0..3).all(|server| count(&asked, server) > 60), "{asked:?}");
}

#[test]
fn a_slow_replica_loses_its_groups() {
    let (mut cluster, groups) = cold_cell(Options::default());
    (0..20).for_each(|_| _ = round(&mut cluster, &groups));
    cluster.delays.insert(ServerId(2), millis(20));
    round(&mut cluster, &groups);
    assert!(count(&round(&mut cluster, &groups), 2) <= 1);
}

#[test]
fn so_does_a_busy_one_unless_all_are() {
    let (mut cluster, groups) = cold_cell(Options::default());
    let usual = round(&mut cluster, &groups);
    cluster.loads.extend((0..3).map(|id| (ServerId(id), COLD_BIT | 900)));
    round(&mut cluster, &groups);
    assert_eq!(round(&mut cluster, &groups), usual);
    cluster.loads.extend((0..2).map(|id| (ServerId(id), COLD_BIT | 300)));
    round(&mut cluster, &groups);
    assert_eq!(count(&round(&mut cluster, &groups), 2), 0);
}

#[test]
fn a_router_keeps_to_its_own_domain() {
    let domain = FakeCluster::warm(1, Options::default()).map.servers[2].domain.clone();
    let (mut cluster, groups) = cold_cell(Options { domain: Some(domain), ..Options::default() });
    assert_eq!(count(&round(&mut cluster, &groups), 2), GROUPS);
}
