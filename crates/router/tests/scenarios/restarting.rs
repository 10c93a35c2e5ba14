//! A router that starts in an old cluster, where more is displaced than its table can hold.

use std::time::Duration;

use bytes::Bytes;
use huddle_router::Options;
use huddle_wire::CellId;
use huddle_wire::control::Control;
use huddle_wire::data::RequestBody;
use huddle_wire::signs::SignKind;

use crate::fake_cluster::{FakeCluster, keys, millis, seats};
use crate::{assert_whole, plain};

const CELLS: u16 = 40;

/// A table for about 2,000 hints, 10,000 displaced items that nobody reads, and 20 sets that are read.
fn old_cluster() -> (FakeCluster, Vec<Vec<Bytes>>) {
    let mut cluster = FakeCluster::cold(CELLS, Options { hint_bytes_max: 10_000, ..plain() });
    cluster.page_items = 64;
    for cell in 0..CELLS {
        cluster.put(&keys(&format!("old{cell}:"), 250), Some(CellId(cell)));
    }
    let sets: Vec<_> = (0..20).map(|number| keys(&format!("set{number}:"), 100)).collect();
    for (cell, set) in (0..).map(CellId).zip(&sets) {
        cluster.put(set, Some(cell));
        cluster.announce_unheard(seats(cell)[0], &set[..3], SignKind::Owned);
    }
    cluster.wait(millis(500));
    // That opens every connection.
    cluster.read(&scattered(249));
    (cluster, sets)
}

/// One old item of each cell.
fn scattered(number: usize) -> Vec<Bytes> {
    (0..CELLS).map(|cell| format!("old{cell}:{number}").into()).collect()
}

/// A query's fan-out, and its round trips.
fn cost(cluster: &mut FakeCluster, keys: &[Bytes]) -> (u32, u128) {
    let began = cluster.now;
    let answered = cluster.read(keys);
    assert_whole(&answered);
    (answered.fanout, (cluster.now - began).as_millis())
}

fn count(cluster: &FakeCluster, is_wanted: fn(&Control) -> bool) -> usize {
    cluster.controls.iter().filter(|(_, it)| is_wanted(it)).count()
}

#[test]
fn it_finds_the_sets_by_their_signs_and_soon_gives_up_the_hints_and_their_feed() {
    let (mut cluster, sets) = old_cluster();
    cluster.wait(Duration::from_secs(30));
    assert!(count(&cluster, |it| matches!(it, Control::GetHints { .. })) < 60);
    assert!(sets.iter().all(|set| cost(&mut cluster, set) == (1, 1)));
    assert!(cluster.router.counters().hints <= u64::from(CELLS));
    cluster.feed(CellId(1), 0, &keys("new", 5));
    assert_eq!(count(&cluster, |it| *it == Control::SkipArrivals), 1);
}

#[test]
fn two_sets_are_tried_at_once() {
    let (mut cluster, sets) = old_cluster();
    assert_eq!(cost(&mut cluster, &sets[..2].concat()), (2, 1));
}

#[test]
fn a_stray_and_a_new_set_reach_their_owners_after_two_round_trips_and_next_time_at_once() {
    let (mut cluster, sets) = old_cluster();
    for (number, set) in sets.iter().enumerate() {
        let with_stray = [&set[..], &scattered(100 + number)[30..31]].concat();
        let (fanout, trips) = cost(&mut cluster, &with_stray);
        assert!(fanout <= 3 && trips <= 3);
        assert_eq!(cost(&mut cluster, &with_stray).0, 2);
    }
    let trips = Vec::from_iter((0..100).map(|number| cost(&mut cluster, &scattered(number)).1));
    assert!(trips.iter().filter(|&&it| it > 3).count() <= 2, "{trips:?}");
    assert_eq!(cost(&mut cluster, &scattered(99)), (u32::from(CELLS), 1));
}

#[test]
fn the_owners_of_a_new_set_hear_of_it_though_they_were_first_asked_as_homes() {
    let (mut cluster, _) = old_cluster();
    cost(&mut cluster, &scattered(0));
    let told = cluster.requests.iter().filter(|(_, request)| {
        let RequestBody::Read(read) = &request.body else { return false };
        read.summary.is_some()
            && read.keys.iter().any(|key| cluster.items[key].cell == request.cell)
    });
    assert_eq!(told.count(), usize::from(CELLS));
}

#[test]
fn signs_outrank_the_hints_from_before_a_set_gathered() {
    let (mut cluster, _) = old_cluster();
    let (set, cell) = (scattered(0), CellId(30));
    cost(&mut cluster, &set);
    cluster.put(&set, Some(cell));
    cluster.announce(seats(cell)[2], &set[..3], SignKind::Owned);
    assert_eq!([(); 2].map(|()| cost(&mut cluster, &set)), [(1, 1); 2]);
}

#[test]
fn one_old_hint_in_a_set_costs_one_visit_once_and_no_time() {
    let (mut cluster, sets) = old_cluster();
    let newcomer = &scattered(0)[30..31];
    cost(&mut cluster, newcomer);
    cluster.put(newcomer, Some(CellId(0)));
    let set = [&sets[0], newcomer].concat();
    assert_eq!([(); 2].map(|()| cost(&mut cluster, &set)), [(2, 1), (1, 1)]);
}

#[test]
fn a_sign_that_is_out_of_date_hides_nothing_and_misleads_once() {
    let (mut cluster, sets) = old_cluster();
    cluster.put(&sets[0], Some(CellId(30)));
    cluster.holders.clear();
    assert!(cost(&mut cluster, &sets[0]).0 > 1);
    cluster.wait(millis(50));
    assert_eq!(cost(&mut cluster, &sets[0]), (1, 1));
}

#[test]
fn a_router_whose_table_holds_everything_keeps_its_feed_and_stops_asking() {
    let mut cluster = FakeCluster::warm(CELLS, plain());
    cluster.controls.clear();
    cluster.feed(CellId(1), 0, &keys("new", 5));
    cluster.wait(Duration::from_secs(30));
    assert_eq!(
        count(&cluster, |it| matches!(it, Control::GetHints { .. } | Control::SkipArrivals)),
        0
    );
}
