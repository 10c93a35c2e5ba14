//! A router that isn't enrolled believes no cell alone. Any router follows the cluster into a new generation.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use huddle_commands::changes::{Change, Written};
use huddle_router::{Found, Options, Reads, Want};
use huddle_wire::control::Notice;
use huddle_wire::generation::Generation;
use huddle_wire::keyspace::{Cursor, List};
use huddle_wire::{CellId, Map};

use crate::fake_cluster::{FakeCluster, keys, millis, seats};
use crate::{assert_whole, plain, reading};

/// A router that no cell enrols, and that has just read a key of cell 0.
fn serving(cells: u16, options: Options) -> (FakeCluster, Vec<Bytes>) {
    serving_among(1, cells, options)
}

/// The same, as one of so many that it leaves the second server to checks.
fn checking(cells: u16) -> (FakeCluster, Vec<Bytes>) {
    serving_among(9, cells, plain())
}

fn serving_among(routers: u32, cells: u16, options: Options) -> (FakeCluster, Vec<Bytes>) {
    serving_in(FakeCluster::unenrolled(cells, options), routers)
}

fn serving_in(mut cluster: FakeCluster, routers: u32) -> (FakeCluster, Vec<Bytes>) {
    cluster.notify(CellId(0), Notice::Subscribers(routers));
    let key = Vec::from_iter(keys("k", 999).into_iter().find(|it| cluster.home(it) == CellId(0)));
    cluster.put(&key, None);
    assert_whole(&cluster.read(&key));
    cluster.wait(millis(100));
    cluster.pings.clear();
    (cluster, key)
}

fn descendant(map: &Map, id: u64) -> Map {
    let mut map = Map { version: map.version + 1, ..map.clone() };
    let parent = map.generation();
    map.ancestry.ancestors.insert(parent);
    map.ancestry.generation = Generation { count: parent.count + 1, id };
    map
}

/// A recovery gives up the first cells. The others refuse the router, which gets no map from them.
fn give_up(cluster: &mut FakeCluster, count: u16) {
    cluster.map = Map { version: cluster.map.version, ..descendant(&cluster.map, 77) };
    cluster.given_up = (0..count).map(CellId).collect();
}

fn gets_a_value(cluster: &mut FakeCluster, key: &[Bytes]) -> bool {
    cluster.read(key).found != [Found::Unreachable]
}

#[test]
fn fewer_than_half_of_the_cells_fool_no_router_however_its_clock_stood_still() {
    for (cells, given_up) in [(3, 1), (4, 1), (5, 2), (6, 2), (7, 3), (8, 3), (9, 4), (30, 14)] {
        let (mut cluster, key) = serving(cells, plain());
        give_up(&mut cluster, given_up);
        let write = cluster.begin_write(vec![Change::delete(key[0].clone())]);
        assert!(!gets_a_value(&mut cluster, &key), "{given_up} of {cells} cells answered");
        assert_eq!(cluster.end_write(write), [Written::Unknown]);
    }
}

/// The client's count of keys relies on this.
#[test]
fn the_empty_page_at_the_end_of_a_scan_is_guarded_too() {
    for given_up in [0, 1] {
        let (mut cluster, _) = serving_in(FakeCluster::warm(3, plain()), 1);
        (0..given_up).for_each(|_| give_up(&mut cluster, 1));
        let end = List { from: Cursor::END, ..List::default() };
        let ticket = cluster.router.list(cluster.now, end).unwrap();
        cluster.wait(millis(4000));
        assert_eq!(cluster.listed[&ticket].is_some(), given_up == 0);
    }
}

#[test]
fn fewer_than_half_of_the_cells_serve_for_8_seconds_at_most_and_are_then_sent_no_write() {
    let (mut cluster, key) = serving(9, plain());
    give_up(&mut cluster, 4);
    cluster.wait(millis(8000));
    assert!(!gets_a_value(&mut cluster, &key));
    assert_eq!(cluster.write(vec![Change::delete(key[0].clone())]), [Written::NotApplied]);
    assert!(cluster.requests.is_empty());
}

#[test]
#[cfg(debug_assertions)]
fn without_either_rule_given_up_cells_are_believed() {
    use huddle_base::planted::{self, Bug};
    for bug in [Bug::TrustOneCell, Bug::CountEarlierRequest] {
        let (mut cluster, key) = serving(3, plain());
        give_up(&mut cluster, 1);
        planted::plant(Some(bug));
        assert!(gets_a_value(&mut cluster, &key), "{bug:?}");
        planted::plant(None);
    }
    let (mut cluster, key) = serving_in(FakeCluster::warm(9, plain()), 1);
    give_up(&mut cluster, 4);
    cluster.wait(millis(8000));
    planted::plant(Some(Bug::ServeWithoutHalf));
    assert!(gets_a_value(&mut cluster, &key));
}

#[test]
fn pings_go_beside_the_visit_are_counted_and_are_no_fan_out() {
    let checked = [(1, 0), (2, 0), (3, 1), (6, 2), (40, 19)];
    let both = checked.map(|(cells, pings)| [(9, cells, pings), (1, cells, pings + 1)]);
    for (routers, cells, pings) in both.concat() {
        let (mut cluster, key) = serving_among(routers, cells, reading(Reads::AnyReplica));
        let (began, before) = (cluster.now, cluster.router.counters().pings);
        assert_eq!(cluster.read(&key).fanout, 1);
        assert_eq!(cluster.now - began, millis(1));
        assert_eq!(cluster.pings.len(), pings, "{routers} routers, {cells} cells");
        assert_eq!(cluster.router.counters().pings - before, pings as u64);
    }
}

#[test]
fn a_wide_query_needs_no_ping_and_an_idle_router_sends_none() {
    let (mut cluster, _) = checking(8);
    let wide = keys("wide", 100);
    cluster.put(&wide, None);
    assert_whole(&cluster.read(&wide));
    cluster.pings.clear();
    assert_whole(&cluster.read(&wide));
    cluster.wait(millis(20_000));
    assert_eq!(cluster.pings, []);
}

#[test]
fn queries_that_begin_together_share_their_pings() {
    let (mut cluster, key) = checking(8);
    let tickets = Vec::from_iter((0..20).map(|_| cluster.begin_read(&key, Want::Values)));
    tickets.into_iter().for_each(|ticket| assert_whole(&cluster.end_read(ticket)));
    assert!(cluster.pings.len() <= 3 + 6, "{} pings", cluster.pings.len());
}

#[test]
fn a_siblings_visits_do_not_count_if_they_were_sent_before_the_query_began() {
    let (mut first, key) = serving(8, plain());
    let wide = keys("wide", 100);
    first.put(&wide, None);
    assert_whole(&first.read(&wide));
    let mut cluster = first.sibling();
    cluster.put(&key, None);
    assert_whole(&cluster.read(&key));
    cluster.delays.extend((1..8).map(CellId).flat_map(seats).map(|it| (it, millis(20))));

    let earlier = cluster.first().begin_read(&wide, Want::Values);
    let began = cluster.now;
    assert_whole(&cluster.read(&key));
    assert!(cluster.now - began >= millis(20));
    assert_whole(&cluster.first().end_read(earlier));
}

#[test]
fn an_enrolled_router_and_its_sibling_never_ping_for_the_guard() {
    for cells in [3, 16, 133] {
        let (first, key) = serving_in(FakeCluster::warm(cells, plain()), 9);
        let mut cluster = first.sibling();
        cluster.put(&key, None);
        for _ in 0..40 {
            assert_eq!(cluster.read(&key).servers_waited_for, 2);
            let written = cluster.write(vec![Change::set(key[0].clone(), key[0].clone())]);
            assert!(matches!(written[..], [Written::Applied { .. }]));
            cluster.wait(millis(500));
        }
        assert_eq!(cluster.pings, [], "{cells} cells");
    }
}

#[test]
fn a_floor_above_its_enrolment_brings_the_guard_back_until_it_has_enrolled_again() {
    let (mut cluster, key) = serving_in(FakeCluster::warm(6, plain()), 9);
    (cluster.floor, cluster.enrols) = (1, false);
    assert_whole(&cluster.read(&key));
    assert!(!cluster.pings.is_empty());
    cluster.enrols = true;
    cluster.wait(millis(2000));
    cluster.pings.clear();
    assert_whole(&cluster.read(&key));
    assert_eq!(cluster.pings, []);
}

#[test]
fn an_enrolled_router_that_is_cut_off_with_fewer_than_half_of_the_cells_stops_within_8_seconds() {
    let (mut cluster, key) = serving_in(FakeCluster::warm(9, plain()), 1);
    give_up(&mut cluster, 4);
    cluster.wait(millis(8000));
    assert!(!gets_a_value(&mut cluster, &key));
}

#[test]
fn a_router_that_is_not_enrolled_keeps_to_half_of_the_cells() {
    let (mut cluster, key) = checking(40);
    for _ in 0..2000 {
        let began = cluster.now;
        assert_whole(&cluster.read(&key));
        assert_eq!(cluster.now - began, millis(1));
        cluster.wait(millis(10));
    }
    assert_eq!(BTreeSet::from_iter(cluster.pings.iter().map(|it| it.0 / 3)).len(), 20 - 1);
}

#[test]
fn half_of_the_cells_may_die_or_fall_silent_and_cost_one_short_wait() {
    let cases = [(3, false), (3, true), (8, false), (8, true), (20, true)];
    for (routers, (cells, is_silent)) in cases.map(|it| [(9, it), (1, it)]).concat() {
        let (mut cluster, key) = serving_among(routers, cells, plain());
        assert_whole(&cluster.read(&key));
        // First those that it relies on.
        let pinged = cluster.pings.iter().map(|it| CellId(it.0 as u16 / 3));
        let mut lost = BTreeSet::from_iter(pinged.filter(|&it| it != cluster.home(&key[0])));
        for cell in (1..cells).map(CellId) {
            lost.extend((lost.len() < usize::from(cells / 2)).then_some(cell));
        }
        for server in lost.into_iter().flat_map(seats) {
            if is_silent { _ = cluster.paused.insert(server) } else { cluster.kill(server) }
        }
        let mut slow = 0;
        for _ in 0..1000 {
            let began = cluster.now;
            assert_whole(&cluster.read(&key));
            assert!(cluster.now - began < millis(500), "{:?}", cluster.now - began);
            slow += usize::from(cluster.now - began > millis(5));
            cluster.wait(millis(20));
        }
        assert!(slow <= 1, "{slow} queries were slow among {cells} cells");
    }
}

#[test]
fn a_router_and_its_sibling_follow_a_descendant_and_no_answer_of_before_counts() {
    let (first, key) = serving(3, plain());
    let mut cluster = first.sibling();
    cluster.put(&key, None);
    assert_whole(&cluster.read(&key));
    give_up(&mut cluster, 1);
    let ticket = cluster.begin_read(&key, Want::Values);
    cluster.wait(millis(50));

    cluster.map.version += 1;
    (cluster.first().map, cluster.given_up) = (cluster.map.clone(), BTreeSet::new());
    cluster.items.values_mut().for_each(|item| item.value = "later".into());
    assert_eq!(cluster.end_read(ticket).found, [Found::Value("later".into())]);
    cluster.put(&key, None);
    assert_eq!(cluster.router.map().generation(), cluster.map.generation());
    assert_whole(&cluster.read(&key));
}

#[test]
fn it_never_goes_back_and_takes_no_unrelated_generation() {
    let (mut cluster, key) = serving(3, plain());
    let first = cluster.map.clone();
    cluster.map = descendant(&first, 1);
    cluster.wait(millis(1500));
    for other in [descendant(&first, 2), descendant(&descendant(&first, 2), 3), first] {
        cluster.router.handle_map(cluster.now, Arc::new(Map { version: 99, ..other }));
        assert_whole(&cluster.read(&key));
        assert_eq!(cluster.router.map().generation(), cluster.map.generation());
    }
}

#[test]
fn large_writes_that_wait_for_their_turn_end_when_the_guard_stops_them() {
    let (mut cluster, key) = serving(3, Options { deadline: millis(20_000), ..plain() });
    cluster.delays.insert(cluster.leader(CellId(0)), millis(400));
    cluster.paused.extend([1, 2].into_iter().flat_map(|cell| seats(CellId(cell))));
    let change = || vec![Change::set(key[0].clone(), vec![0; 1 << 20])];
    let tickets = Vec::from_iter((0..200).map(|_| cluster.begin_write(change())));
    let ends = Vec::from_iter(tickets.into_iter().flat_map(|it| cluster.end_write(it)));
    assert_eq!((&ends[0], &ends[199]), (&Written::Unknown, &Written::NotApplied));
}
