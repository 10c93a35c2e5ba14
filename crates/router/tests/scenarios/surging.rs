//! What keeps a router's share of full servers, and the cost of its queries, steady in a surge.

use huddle_router::{Options, Want};
use huddle_wire::CellId;

use crate::fake_cluster::{FakeCluster, keys, millis};
use crate::overload::{delay_cell, known_set, stream};
use crate::{assert_whole, plain};

#[test]
fn a_router_keeps_its_fair_share_beside_a_queue_but_not_in_a_jam() {
    for (delay_millis, keeps_share) in [(60, true), (300, false)] {
        let mut cluster = FakeCluster::warm(1, plain());
        let set = known_set(&mut cluster, "a", CellId(0));
        delay_cell(&mut cluster, CellId(0), delay_millis);
        let limits = (0..150).map(|_| {
            stream(&mut cluster, &set, 1, 10);
            cluster.router.counters().in_flight_limit_bytes
        });
        assert_eq!(limits.min() >= Some(256 << 10), keeps_share);
    }
}

#[test]
fn a_router_notices_a_short_queue_and_takes_neither_distance_nor_an_earlier_queue_for_one() {
    let mut cluster = FakeCluster::warm(1, plain());
    let set = known_set(&mut cluster, "a", CellId(0));
    let mut meets_queue = |delay_millis, queries| {
        cluster.wait(millis(1000));
        delay_cell(&mut cluster, CellId(0), delay_millis);
        (0..queries).for_each(|_| assert_whole(&cluster.read(&set)));
        cluster.router.meets_queue()
    };
    assert!(!meets_queue(1, 200));
    assert!(meets_queue(15, 30));
    assert!(!meets_queue(15, 1));
    assert!(!meets_queue(15, 500));
}

#[test]
fn a_stumble_just_after_a_surge_costs_no_query() {
    let mut cluster = FakeCluster::warm(1, Options { value_bytes_max: 400_000, ..plain() });
    let set = known_set(&mut cluster, "a", CellId(0));
    delay_cell(&mut cluster, CellId(0), 10);
    stream(&mut cluster, &set, 1, 1500);
    cluster.wait(millis(1000));
    assert!(!std::mem::take(&mut cluster.refused).is_empty());
    let tickets = stream(&mut cluster, &set, 1, 300);
    assert!(cluster.refused.is_empty());
    tickets.into_iter().for_each(|ticket| assert_whole(&cluster.end_read(ticket)));
}

#[test]
fn a_query_without_hints_explores_only_briefly() {
    let mut cluster = FakeCluster::warm(8, Options { hint_bytes_max: 0, ..plain() });
    let set = keys("a", 200);
    for (number, part) in (0..).zip(set.chunks(25)) {
        cluster.put(part, Some(CellId(number)));
    }
    (0..8).for_each(|cell| delay_cell(&mut cluster, CellId(cell), 60));
    (0..5).for_each(|_| _ = cluster.read(&set));
    let (ticket, began) = (cluster.begin_read(&set, Want::Values), cluster.now);
    assert_whole(&cluster.end_read(ticket));
    assert!(cluster.now - began < millis(280), "{:?}", cluster.now - began);
}

#[test]
fn a_router_with_queries_of_mixed_sizes_learns_that_its_servers_are_distant() {
    let mut cluster = FakeCluster::warm(1, plain());
    let set = known_set(&mut cluster, "a", CellId(0));
    delay_cell(&mut cluster, CellId(0), 50);
    for _ in 0..4 {
        cluster.refused.clear();
        for _ in 0..1000 {
            for size in [1, 1, 1, 20] {
                cluster.begin_read(&set[..size], Want::Values);
            }
            cluster.wait(millis(2));
        }
    }
    assert_eq!(cluster.refused.len(), 0);
}
