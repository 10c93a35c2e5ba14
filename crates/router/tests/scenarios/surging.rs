//! What keeps a router's share of full servers, and the cost of its queries, steady in a surge.

use huddle_router::{Options, Want};
use huddle_wire::CellId;
use huddle_wire::data::CopyOffer;

use crate::copies::{CELL, holding_copies, holding_with, is_fill, said};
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
fn copies_are_not_replaced_while_their_readers_wait_for_a_confirmation() {
    let (mut cluster, shared) = holding_copies(3, 3);
    let others = keys("b", 3);
    cluster.put(&others, None);
    cluster.items.values_mut().for_each(|item| item.offer = CopyOffer::Advised);
    let all = [shared.clone(), others].concat();
    (0..20).for_each(|_| _ = cluster.read(&all));
    delay_cell(&mut cluster, CELL, 50);
    cluster.controls.clear();
    stream(&mut cluster, &all, 1, 30);
    assert!(!said(&cluster).any(is_fill));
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
fn a_crowded_router_gives_up_no_copy_for_a_review() {
    // So little memory keeps the limit at its lowest.
    let (mut cluster, shared) =
        holding_with(2, Options { copies: 10, value_bytes_max: 100_000, ..Options::default() });
    let all = [shared, keys("absent", 100)].concat();
    delay_cell(&mut cluster, CELL, 300);
    for _ in 0..6000 {
        cluster.begin_read(&all, Want::Values);
        cluster.wait(millis(10));
        assert_eq!(cluster.router.counters().copies, 2);
    }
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
