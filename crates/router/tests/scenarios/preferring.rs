//! Preferring replicas that are fast, and near.

use bytes::Bytes;
use huddle_commands::changes::Change;
use huddle_router::{Options, Reads, Want};
use huddle_wire::ServerId;

use crate::fake_cluster::{FakeCluster, keys, millis};
use crate::{assert_whole, reading};

const FOLLOWER: ServerId = ServerId(0);
const LEADER: ServerId = ServerId(1);

/// What some queries cost, one after another.
#[derive(Debug, Default)]
struct Cost {
    /// The reads that each seat was sent.
    reads: [usize; 3],
    /// The queries that took 20 ms or more.
    delayed: usize,
}

fn run(cluster: &mut FakeCluster, set: &[Bytes], queries: usize) -> Cost {
    let mut cost = Cost::default();
    for _ in 0..queries {
        let began = cluster.now;
        assert_whole(&cluster.read(set));
        cost.delayed += usize::from(cluster.now - began >= millis(20));
        cluster.servers_asked().into_iter().for_each(|server| cost.reads[server.0 as usize] += 1);
    }
    cost
}

fn one_cell(domain: Option<&str>) -> (FakeCluster, Vec<Bytes>) {
    let options = Options { domain: domain.map(str::to_owned), ..Options::default() };
    let (mut cluster, set) = (FakeCluster::warm(1, options), keys("a", 10));
    cluster.put(&set, None);
    run(&mut cluster, &set, 3000);
    (cluster, set)
}

#[test]
fn a_slow_replica_delays_two_reads_and_is_taken_back_once_it_is_well() {
    for slow in [FOLLOWER, LEADER] {
        let (mut cluster, set) = one_cell(None);
        cluster.delays.insert(slow, millis(20));
        let cost = run(&mut cluster, &set, 20_000);
        assert_eq!(cost.delayed, 2);
        assert!(cost.reads.iter().sum::<usize>() < 20_010, "{cost:?}");

        cluster.delays.clear();
        cluster.wait(millis(4100));
        let cost = run(&mut cluster, &set, 900);
        assert_eq!(cost.reads.iter().sum::<usize>(), 901, "one trial is enough");
        assert!(cost.reads[slow.0 as usize] > 200, "{cost:?}");
    }
}

#[test]
fn a_router_that_seldom_reads_a_cell_still_remembers_its_slow_replica() {
    let (mut cluster, set) = one_cell(None);
    cluster.delays.insert(FOLLOWER, millis(20));
    let mut delayed = 0;
    for _ in 0..60 {
        delayed += run(&mut cluster, &set, 1).delayed;
        cluster.wait(millis(10_000));
    }
    assert_eq!(delayed, 2);
}

#[test]
fn one_slow_reply_costs_no_fanout() {
    let (mut cluster, set) = one_cell(None);
    cluster.delays.insert(FOLLOWER, millis(20));
    while run(&mut cluster, &set, 1).delayed == 0 {}
    cluster.delays.clear();
    let cost = run(&mut cluster, &set, 2000);
    assert_eq!(cost.reads.iter().sum::<usize>(), 2000);
    assert!(cost.reads[0] > 200, "{cost:?}");
}

#[test]
fn a_cell_whose_replicas_are_all_slow_is_read_as_usual() {
    let (mut cluster, set) = one_cell(None);
    cluster.delays.extend((0..3).map(|id| (ServerId(id), millis(20))));
    let cost = run(&mut cluster, &set, 600);
    assert!(cost.reads.iter().sum::<usize>() <= 603, "{cost:?}");
    assert!(cost.reads.iter().all(|&reads| reads > 100), "{cost:?}");
}

#[test]
fn a_router_that_seldom_reads_a_cell_still_spares_its_busy_leader() {
    let (mut cluster, set) = one_cell(None);
    cluster.loads.extend([(FOLLOWER, 450), (LEADER, 550), (ServerId(2), 450)]);
    let mut at_leader = 0;
    for _ in 0..300 {
        at_leader += run(&mut cluster, &set, 1).reads[LEADER.0 as usize];
        cluster.wait(millis(2000));
    }
    assert!((3..50).contains(&at_leader), "{at_leader}");
}

#[test]
fn reads_do_not_queue_behind_the_routers_own_writes() {
    let (mut cluster, set) = one_cell(None);
    cluster.write(vec![Change::set("first", "new")]);
    cluster.delays.insert(LEADER, millis(200));
    for key in keys("written", 8) {
        cluster.begin_write(vec![Change::set(key, "new")]);
    }
    cluster.wait(millis(1));
    assert_eq!(run(&mut cluster, &set, 30).reads[LEADER.0 as usize], 0);
}

#[test]
fn reads_stay_in_the_routers_domain_while_its_replica_is_well() {
    let (mut cluster, set) = one_cell(Some("zone-0"));
    cluster.loads.insert(FOLLOWER, 5000);
    assert_eq!(run(&mut cluster, &set, 100).reads, [100, 0, 0]);

    cluster.delays.insert(FOLLOWER, millis(20));
    assert_eq!(run(&mut cluster, &set, 5000).delayed, 2);
    cluster.delays.clear();
    run(&mut cluster, &set, 5000);
    assert_eq!(run(&mut cluster, &set, 100).reads, [100, 0, 0]);

    cluster.kill(FOLLOWER);
    let [near, first, second] = run(&mut cluster, &set, 100).reads;
    assert_eq!((near, first + second), (0, 100));
}

#[test]
fn a_queue_at_the_near_replica_spills_over_to_other_domains() {
    let (mut cluster, set) = one_cell(Some("zone-0"));
    for (at_once, servers) in [(10, 1), (100, 3)] {
        cluster.requests.clear();
        let tickets: Vec<_> =
            (0..at_once).map(|_| cluster.begin_read(&set, Want::Values)).collect();
        tickets.into_iter().for_each(|ticket| assert_whole(&cluster.end_read(ticket)));
        assert_eq!(cluster.servers_asked().len(), servers);
    }
}

#[test]
fn a_domain_that_no_replica_is_in_changes_nothing() {
    let (mut cluster, set) = one_cell(Some("elsewhere"));
    assert!(run(&mut cluster, &set, 900).reads.iter().all(|&reads| reads > 200));
}

#[test]
fn a_busy_routers_wide_queries_keep_to_one_replica_at_a_time_and_use_all_alike() {
    let mut cluster = FakeCluster::warm(4, reading(Reads::AnyReplica));
    let wide = keys("wide", 100);
    cluster.put(&wide, None);
    assert_whole(&cluster.read(&wide));
    cluster.requests.clear();
    // One slower cell makes the queries overlap.
    cluster.delays.extend([9, 10, 11].map(|it| (ServerId(it), millis(3))));
    for _ in 0..3000 {
        (0..3).for_each(|_| _ = cluster.begin_read(&wide[..30], Want::Values));
        cluster.wait(millis(1));
    }
    let asked = Vec::from_iter(cluster.requests.iter().map(|it| it.0.0).filter(|&it| it < 3));
    let changes = asked.windows(2).filter(|it| it[0] != it[1]).count();
    assert!(changes < asked.len() / 5, "{changes} changes in {} visits", asked.len());
    for server in 0..3 {
        let visits = asked.iter().filter(|&&it| it == server).count();
        assert!(visits < asked.len() * 9 / 20, "{visits} of {}", asked.len());
    }
}
