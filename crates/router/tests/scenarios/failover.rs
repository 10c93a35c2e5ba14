//! Choosing a replica, and getting round one that is dead or paused.

use bytes::Bytes;
use huddle_router::{Found, Reads, Want};
use huddle_wire::planted::{self, Bug};
use huddle_wire::{CellId, ServerId};

use crate::stage::{Stage, keys, millis, seats};
use crate::{assert_whole, plain, reading};

const CELL: CellId = CellId(0);

/// One cell, whose three servers the router has been reading from.
fn busy(reads: Reads) -> (Stage, Vec<Bytes>) {
    let (mut stage, set) = (Stage::warm(1, reading(reads)), keys("a", 10));
    stage.put(&set, None);
    (0..3000).for_each(|_| assert_whole(&stage.read(&set)));
    (stage, set)
}

/// How many of `queries` each seat was asked.
fn shares(stage: &mut Stage, set: &[Bytes], queries: usize) -> [usize; 3] {
    let mut shares = [0; 3];
    for _ in 0..queries {
        assert_whole(&stage.read(set));
        stage.servers_asked().into_iter().for_each(|server| shares[server.0 as usize] += 1);
    }
    shares
}

#[test]
fn reads_spread_over_healthy_replicas_and_are_never_hedged() {
    let (mut stage, set) = busy(Reads::AnyReplica);
    let shares = shares(&mut stage, &set, 900);
    assert_eq!(shares.iter().sum::<usize>(), 900);
    assert!(shares.iter().all(|&share| share > 200), "{shares:?}");
}

#[test]
fn a_loaded_replica_is_spared_but_not_for_ever() {
    let (mut stage, set) = busy(Reads::AnyReplica);
    stage.loads.insert(ServerId(0), 5000);
    assert!(shares(&mut stage, &set, 900)[0] <= 1);
    stage.loads.clear();
    stage.wait(millis(20_000));
    assert!(shares(&mut stage, &set, 900)[0] > 200);
}

#[test]
fn a_paused_follower_delays_one_query_in_a_thousand() {
    let (mut stage, set) = busy(Reads::AnyReplica);
    stage.paused.insert(ServerId(0));
    let began = stage.now;
    assert_eq!(shares(&mut stage, &set, 1000)[0], 1);
    assert!(stage.now - began < millis(1000 + 100));
    assert_eq!(stage.router.counters().hedges, 1);
}

#[test]
fn a_dead_follower_costs_no_fanout() {
    let (mut stage, set) = busy(Reads::AnyReplica);
    stage.kill(ServerId(0));
    assert_eq!(shares(&mut stage, &set, 1000).iter().sum::<usize>(), 1000);
}

#[test]
fn a_read_ends_soon_after_the_election_that_replaces_a_dead_or_paused_leader() {
    for reads in [Reads::Leader, Reads::AnyReplica, Reads::Quorum] {
        for paused in [false, true] {
            let (mut stage, set) = busy(reads);
            let (leader, began) = (stage.leader(CELL), stage.now);
            if paused {
                stage.paused.insert(leader);
            } else {
                stage.kill(leader);
            }
            let ticket = stage.begin_read(&set, Want::Values);
            stage.wait(millis(850));
            stage.elect(CELL, Some(ServerId(2)));
            assert_whole(&stage.end_read(ticket));
            assert!(stage.now - began < millis(950), "{reads:?}, paused: {paused}");
        }
    }
}

#[test]
fn a_new_leader_is_found_between_queries() {
    let (mut stage, set) = busy(Reads::Leader);
    stage.kill(stage.leader(CELL));
    stage.wait(millis(850));
    stage.elect(CELL, Some(ServerId(0)));
    stage.wait(millis(300));
    assert_eq!(shares(&mut stage, &set, 1), [1, 0, 0]);
}

#[test]
fn with_a_cell_down_exactly_its_keys_fail_and_nothing_is_sent_afterwards() {
    let (mut stage, set) = (Stage::warm(4, plain()), keys("a", 40));
    stage.put(&set, None);
    stage.kill(seats(CELL)[0]);
    stage.kill(seats(CELL)[1]);
    let began = stage.now;
    for (key, found) in set.iter().zip(stage.read(&set).found) {
        assert_eq!(found == Found::Unreachable, stage.home(key) == CELL);
    }
    assert!(stage.now - began <= plain().deadline + millis(10));
    let sent = stage.requests.len();
    assert!(sent < 200, "{sent} requests");
    stage.wait(millis(5000));
    assert_eq!(stage.requests.len(), sent);
}

#[test]
fn a_request_that_never_reached_a_socket_doesnt_count() {
    let (mut stage, set) = busy(Reads::AnyReplica);
    stage.clogged.insert(ServerId(0));
    assert_eq!(shares(&mut stage, &set, 100).iter().sum::<usize>(), 100);
}

#[test]
fn a_quorum_read_touches_two_servers_and_ignores_a_deposed_leader() {
    let (mut stage, set) = busy(Reads::Quorum);
    assert_eq!(stage.read(&set).fanout, 2);
    stage.deposed.insert(stage.leader(CELL), 1);
    stage.elect(CELL, Some(ServerId(0)));
    assert_whole(&stage.read(&set));
}

#[test]
#[cfg(debug_assertions)]
fn the_planted_bugs_do_what_they_say() {
    let (mut stage, key) = (Stage::warm(2, plain()), keys("a", 1));
    let away = CellId(1 - stage.home(&key[0]).0);
    stage.put(&key, Some(away));

    planted::plant(Some(Bug::UncountedRedirect));
    let ticket = stage.begin_read(&key, Want::Values);
    assert_eq!((stage.end_read(ticket).fanout, stage.servers_asked().len()), (1, 2));

    planted::plant(Some(Bug::OmitKey));
    stage.paused.extend(seats(away));
    assert!(matches!(stage.read(&key).found[..], [Found::Absent(_)]));
}

#[test]
fn handshakes_that_are_slower_than_the_first_timeout_still_end() {
    let (mut stage, set) = (Stage::cold(1, plain()), keys("a", 10));
    stage.handshake = millis(5000);
    stage.put(&set, None);
    // Calls of 2 s and 4 s are given up, and the third has 8 s.
    for _ in 0..5 {
        stage.read(&set);
        stage.wait(millis(1500));
    }
    assert_whole(&stage.read(&set));
    assert!(!stage.controls.is_empty(), "the watch never got through");
}
