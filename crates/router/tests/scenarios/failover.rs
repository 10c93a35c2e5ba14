//! Choosing a replica, and getting round one that is dead or paused.

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_commands::changes::Change;
use huddle_router::{Found, Options, Reads, Want};
use huddle_wire::data::{ReadMode, RequestBody};
use huddle_wire::{CellId, ServerId};

use crate::fake_cluster::{FakeCluster, keys, millis, seats};
use crate::{assert_whole, plain, reading};

const CELL: CellId = CellId(0);

/// One cell, whose three servers the router has been reading from.
fn busy(reads: Reads) -> (FakeCluster, Vec<Bytes>) {
    let (mut cluster, set) = (FakeCluster::warm(1, reading(reads)), keys("a", 10));
    cluster.put(&set, None);
    (0..3000).for_each(|_| assert_whole(&cluster.read(&set)));
    (cluster, set)
}

/// How many of `queries` each seat was asked.
fn shares(cluster: &mut FakeCluster, set: &[Bytes], queries: usize) -> [usize; 3] {
    let mut shares = [0; 3];
    for _ in 0..queries {
        assert_whole(&cluster.read(set));
        cluster.servers_asked().into_iter().for_each(|server| shares[server.0 as usize] += 1);
    }
    shares
}

#[test]
fn reads_spread_over_healthy_replicas_and_are_never_hedged() {
    let (mut cluster, set) = busy(Reads::AnyReplica);
    let shares = shares(&mut cluster, &set, 900);
    assert_eq!(shares.iter().sum::<usize>(), 900);
    assert!(shares.iter().all(|&share| share > 200), "{shares:?}");
}

#[test]
fn a_loaded_replica_is_spared_but_not_for_ever() {
    let (mut cluster, set) = busy(Reads::AnyReplica);
    cluster.loads.insert(ServerId(0), 5000);
    assert!(shares(&mut cluster, &set, 900)[0] <= 1);
    cluster.loads.clear();
    cluster.wait(millis(20_000));
    assert!(shares(&mut cluster, &set, 900)[0] > 200);
}

#[test]
fn a_paused_follower_delays_one_query_in_a_thousand() {
    let (mut cluster, set) = busy(Reads::AnyReplica);
    cluster.paused.insert(ServerId(0));
    let began = cluster.now;
    assert_eq!(shares(&mut cluster, &set, 1000)[0], 1);
    assert!(cluster.now - began < millis(1000 + 100));
    assert_eq!(cluster.router.counters().hedges, 1);
}

#[test]
fn a_dead_follower_costs_no_fanout() {
    let (mut cluster, set) = busy(Reads::AnyReplica);
    cluster.kill(ServerId(0));
    assert_eq!(shares(&mut cluster, &set, 1000).iter().sum::<usize>(), 1000);
}

#[test]
fn a_read_ends_soon_after_the_election_that_replaces_a_dead_or_paused_leader() {
    for reads in [Reads::Leader, Reads::AnyReplica] {
        for paused in [false, true] {
            let (mut cluster, set) = busy(reads);
            let (leader, began) = (cluster.leader(CELL), cluster.now);
            if paused {
                cluster.paused.insert(leader);
            } else {
                cluster.kill(leader);
            }
            let ticket = cluster.begin_read(&set, Want::Values);
            cluster.wait(millis(850));
            cluster.elect(CELL, Some(ServerId(2)));
            assert_whole(&cluster.end_read(ticket));
            assert!(cluster.now - began < millis(950), "{reads:?}, paused: {paused}");
        }
    }
}

#[test]
fn a_new_leader_is_found_between_queries() {
    let (mut cluster, set) = busy(Reads::Leader);
    cluster.kill(cluster.leader(CELL));
    cluster.wait(millis(850));
    cluster.elect(CELL, Some(ServerId(0)));
    cluster.wait(millis(300));
    assert_eq!(shares(&mut cluster, &set, 1), [1, 0, 0]);
}

#[test]
fn with_a_cell_down_exactly_its_keys_fail_and_nothing_is_sent_afterwards() {
    let (mut cluster, set) = (FakeCluster::warm(4, plain()), keys("a", 40));
    cluster.put(&set, None);
    cluster.kill(seats(CELL)[0]);
    cluster.kill(seats(CELL)[1]);
    let began = cluster.now;
    for (key, found) in set.iter().zip(cluster.read(&set).found) {
        assert_eq!(found == Found::Unreachable, cluster.home(key) == CELL);
    }
    assert!(cluster.now - began <= plain().deadline + millis(10));
    let sent = cluster.requests.len();
    assert!(sent < 200, "{sent} requests");
    cluster.wait(millis(5000));
    assert_eq!(cluster.requests.len(), sent);
}

#[test]
fn a_request_that_never_reached_a_socket_doesnt_count() {
    let (mut cluster, set) = busy(Reads::AnyReplica);
    cluster.clogged.insert(ServerId(0));
    assert_eq!(shares(&mut cluster, &set, 100).iter().sum::<usize>(), 100);
}

#[test]
#[cfg(debug_assertions)]
fn the_planted_bugs_do_what_they_say() {
    let (mut cluster, key) = (FakeCluster::warm(2, plain()), keys("a", 1));
    let away = CellId(1 - cluster.home(&key[0]).0);
    cluster.put(&key, Some(away));

    planted::plant(Some(Bug::UncountedRedirect));
    let ticket = cluster.begin_read(&key, Want::Values);
    assert_eq!((cluster.end_read(ticket).fanout, cluster.servers_asked().len()), (1, 2));

    planted::plant(Some(Bug::OmitKey));
    cluster.paused.extend(seats(away));
    assert!(matches!(cluster.read(&key).found[..], [Found::Absent(_)]));
}

#[test]
fn handshakes_that_are_slower_than_the_first_timeout_still_end() {
    let (mut cluster, set) = (FakeCluster::cold(1, plain()), keys("a", 10));
    cluster.handshake = millis(5000);
    cluster.put(&set, None);
    // Calls of 2 s and 4 s are given up, and the third has 8 s.
    for _ in 0..5 {
        cluster.read(&set);
        cluster.wait(millis(1500));
    }
    assert_whole(&cluster.read(&set));
    assert!(!cluster.controls.is_empty(), "the watch never got through");
}

#[test]
fn a_query_names_the_server_that_it_waited_for_longest() {
    let (mut cluster, set) = (FakeCluster::warm(3, reading(Reads::Leader)), keys("a", 30));
    cluster.put(&set, None);
    cluster.read(&set);
    let slow = cluster.leader(CellId(2));
    cluster.delays.insert(slow, millis(12));
    let waits = cluster.read(&set).waits;
    let longest = waits.longest.unwrap();
    assert_eq!((waits.rounds, longest.server, longest.leads), (1, slow, true));
    assert!(longest.duration >= millis(12));

    cluster.delays.clear();
    cluster.put(&set, Some(CELL));
    assert_eq!(cluster.read(&set).waits.rounds, 2);
}

#[test]
fn a_request_that_waits_for_its_connection_counts_only_if_it_leaves_before_its_query_ends() {
    for leaves in [false, true] {
        let (mut cluster, set) = busy(Reads::AnyReplica);
        cluster.requests.clear();
        let ticket = cluster.begin_read(&set, Want::Values);
        let (server, id) = (cluster.requests[0].0, cluster.requests[0].1.id);
        cluster.delays.insert(server, millis(500));
        cluster.router.handle_held(id);
        assert!(!leaves || cluster.router.release(cluster.now, id));
        assert_eq!(cluster.end_read(ticket).servers.contains(&server), leaves);
        assert!(leaves || !cluster.router.release(cluster.now, id), "it left uncounted");
    }
}

#[test]
fn a_question_for_a_sign_of_life_is_still_wanted_after_it_has_waited_for_its_connection() {
    let mut cluster = FakeCluster::warm(1, Options::default());
    cluster.write(vec![Change::set("a", "0")]);
    cluster.delays.extend(seats(CELL).map(|server| (server, millis(1500))));
    cluster.write(vec![Change::set("a", "1")]);
    let is_question =
        |it: &RequestBody| matches!(it, RequestBody::Read(it) if it.mode == ReadMode::SignOfLife);
    let id = cluster.requests.iter().find(|it| is_question(&it.1.body)).expect("it asks").1.id;
    cluster.router.handle_held(id);
    assert!(cluster.router.release(cluster.now, id), "it is asked only once");
}
