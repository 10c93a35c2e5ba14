//! Bundles: how a router finds one, when it believes one, and what it does without.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_router::{Found, Options, Reads, Want};
use huddle_wire::bundles::Together;
use huddle_wire::control::Notice;
use huddle_wire::data::RequestBody;
use huddle_wire::signs::SignKind;
use huddle_wire::snapshot::Age;
use huddle_wire::{CellId, ServerId};

use crate::cutoffs::{cut, delaying};
use crate::fake_cluster::{FakeCluster, keys, millis, seats};
use crate::{assert_whole, reading};

const CELLS: u16 = 20;
/// A follower of cell 3.
const HOLDER: ServerId = ServerId(9);

fn bundle(cluster: &mut FakeCluster, prefix: &str) -> Vec<Bytes> {
    let set = keys(prefix, 100);
    cluster.put(&set, None);
    cluster.copy(HOLDER, &set);
    set
}

/// A router that has once read a set of 100 keys from its bundle.
fn bundled() -> (FakeCluster, Vec<Bytes>) {
    let mut cluster = FakeCluster::warm(CELLS, reading(Reads::AnyReplica));
    // It opens connections to the holder's peers.
    cluster.read(&keys("absent", 200));
    let set = bundle(&mut cluster, "a");
    cluster.announce(HOLDER, &set[..6], SignKind::Set);
    assert_eq!(fanout(&mut cluster, &set), 1);
    (cluster, set)
}

#[track_caller]
fn fanout(cluster: &mut FakeCluster, keys: &[Bytes]) -> u32 {
    let answered = cluster.read(keys);
    assert_whole(&answered);
    answered.fanout
}

/// Reads the set for 20 seconds, and counts the reads that took over 15 ms.
fn delayed_reads(cluster: &mut FakeCluster, set: &[Bytes]) -> usize {
    let mut is_delayed = || {
        cluster.wait(millis(100));
        let began = cluster.now;
        fanout(cluster, set);
        cluster.now - began > millis(15)
    };
    (0..200).filter(|_| is_delayed()).count()
}

#[test]
fn a_bundle_takes_one_request_and_nobody_elses_word() {
    let (mut cluster, set) = bundled();
    cluster.wait(millis(100));
    cluster.pings.clear();
    let began = cluster.now;
    assert_eq!((fanout(&mut cluster, &set), cluster.requests.len()), (1, 1));
    assert_eq!(cluster.now - began, millis(1));
    assert_eq!(cluster.pings, []);
}

#[test]
fn only_what_the_holder_lacks_goes_to_owners_and_only_they_say_that_a_key_is_absent() {
    let (mut cluster, set) = bundled();
    let mut others = keys("b", 10);
    others.retain(|key| cluster.home(key) != CellId(3));
    cluster.put(&others[..1], None);
    let answered = cluster.read(&[&others[..2], &set].concat());
    let absent = Found::Absent(cluster.home(&others[1]));
    assert_eq!(answered.found[..2], [Found::Value(others[0].clone()), absent]);
    assert_eq!((answered.fanout, cluster.router.counters().bundle_misses), (3, 2));
}

#[test]
fn shared_items_are_read_at_one_holder_beside_the_owners_of_the_rest() {
    let mut cluster = FakeCluster::warm(CELLS, reading(Reads::AnyReplica));
    let (shared, rest) = (bundle(&mut cluster, "best")[..10].to_vec(), keys("a", 50));
    cluster.announce(HOLDER, &shared, SignKind::Item);
    cluster.put(&rest, Some(CellId(7)));
    cluster.feed(CellId(7), 0, &rest);
    let query = [shared, rest].concat();
    fanout(&mut cluster, &query);
    let began = cluster.now;
    assert_eq!((fanout(&mut cluster, &query), cluster.now - began), (2, millis(1)));
}

#[test]
fn some_queries_use_no_bundle() {
    let (mut cluster, set) = bundled();
    let ticket = cluster.begin_read(&set, Want::Presence);
    assert!(cluster.end_read(ticket).fanout > 10);
    for options in [reading(Reads::Leader), Options { sign_bytes_max: 0, ..Options::default() }] {
        let mut cluster = FakeCluster::warm(CELLS, options);
        let set = bundle(&mut cluster, "a");
        cluster.announce(HOLDER, &set[..6], SignKind::Set);
        assert!(fanout(&mut cluster, &set) > 10);
        assert_eq!(cluster.router.counters().bundle_visits, 0);
    }
}

#[test]
fn a_router_fetches_the_signs_from_before_it_began_and_those_that_it_missed() {
    let mut cluster = FakeCluster::cold(CELLS, reading(Reads::AnyReplica));
    let sets = Vec::from_iter((0..12).map(|number| bundle(&mut cluster, &format!("{number}:"))));
    for set in &sets[..10] {
        cluster.announce_unheard(HOLDER, &set[..6], SignKind::Set);
    }
    cluster.wait(millis(100));
    assert_eq!(cluster.router.counters().signs, 60);
    cluster.announce_unheard(HOLDER, &sets[10][..6], SignKind::Set);
    cluster.announce(HOLDER, &sets[11][..6], SignKind::Set);
    cluster.wait(millis(10));
    assert!(sets.iter().all(|set| fanout(&mut cluster, set) == 1));
}

#[test]
fn signs_that_a_restart_left_behind_mislead_once_but_those_of_copies_on_their_way_stay() {
    let (mut cluster, set) = bundled();
    cluster.holder(HOLDER).copies.clear();
    assert!(fanout(&mut cluster, &set) > 10);
    cluster.wait(millis(50));
    cluster.copy(HOLDER, &set);
    assert_eq!(fanout(&mut cluster, &set), 1);

    cluster.holders.clear();
    let before = cluster.router.counters().bundle_visits;
    assert_eq!(delayed_reads(&mut cluster, &set), 0);
    assert_eq!(cluster.router.counters().bundle_visits, before + 1);
}

#[test]
fn a_copy_that_has_expired_by_its_holders_clock_is_read_at_its_owner() {
    let (mut cluster, set) = bundled();
    cluster.holder(HOLDER).expires_at = Some(UnixMillis(50_000));
    assert_eq!(fanout(&mut cluster, &set), 1);
    cluster.holder(HOLDER).time = UnixMillis(50_000);
    assert!(fanout(&mut cluster, &set) > 10);
}

#[test]
fn a_holder_whose_copy_is_newer_than_the_query_is_asked_again() {
    let (mut cluster, set) = bundled();
    let key = set.iter().find(|key| cluster.home(key) == CellId(8)).unwrap();
    cluster.holder(HOLDER).copies.get_mut(key).unwrap().1 = Age { changed: 9 };
    assert_eq!(fanout(&mut cluster, &set), 1);
    assert!(cluster.requests.len() > 1 && cluster.router.counters().queries_repeated == 1);
    assert_eq!((fanout(&mut cluster, &set), cluster.requests.len()), (1, 1));
}

#[test]
fn a_copy_that_changes_between_two_rounds_is_sent_again() {
    let (mut cluster, set) = bundled();
    let written =
        Vec::from_iter((0..100).filter(|&at| cluster.home(&set[at]) == CellId(8)).take(2));
    let ticket = cluster.begin_read(&set, Want::Values);
    for &at in &written {
        let copy = ("new".into(), Age { changed: 9 });
        cluster.holder(HOLDER).copies.insert(set[at].clone(), copy);
        cluster.wait(millis(1));
    }
    let answered = cluster.end_read(ticket);
    let value = |at: usize| if written.contains(&at) { "new".into() } else { set[at].clone() };
    assert_eq!(answered.found, Vec::from_iter((0..100).map(value).map(Found::Value)));
    assert_eq!(answered.fanout, 1);
}

#[test]
fn a_dead_paused_or_slow_holder_delays_only_the_first_reads_and_is_used_again_once_well() {
    type Fault = fn(&mut FakeCluster);
    let faults: [(Fault, usize); 3] = [
        (|cluster| cluster.kill(HOLDER), 0),
        (|cluster| _ = cluster.paused.insert(HOLDER), 1),
        (|cluster| _ = cluster.delays.insert(HOLDER, millis(60)), 2),
    ];
    for (fault, delayed) in faults {
        let (mut cluster, set) = bundled();
        assert_eq!(delayed_reads(&mut cluster, &set), 0);
        fault(&mut cluster);
        assert_eq!(delayed_reads(&mut cluster, &set), delayed);
        (cluster.dead, cluster.paused, cluster.delays) = Default::default();
        cluster.wait(Duration::from_secs(5));
        delayed_reads(&mut cluster, &set);
        assert_eq!(fanout(&mut cluster, &set), 1);
    }
}

#[test]
fn while_a_queue_holds_queries_back_a_busy_holders_reads_are_not_scattered() {
    let (mut cluster, set) = bundled();
    let scattered = keys("b", 40);
    cluster.put(&scattered, None);
    cluster.delays.extend((0..CELLS).flat_map(|it| seats(CellId(it))).map(|it| (it, millis(15))));
    cluster.delays.insert(HOLDER, millis(80));
    for _ in 0..40 {
        for some in [&set, &set, &set, &scattered] {
            cluster.begin_read(some, Want::Values);
        }
    }
    let before = cluster.router.counters().bundle_hits;
    cluster.requests.clear();
    cluster.wait(millis(1500));
    let asks_for_set = |body: &RequestBody| matches!(body, RequestBody::Read(read) if read.keys.iter().any(|key| key == set[0]));
    assert!(cluster.requests.iter().all(|it| it.0 == HOLDER || !asks_for_set(&it.1.body)));
    assert!(cluster.router.counters().bundle_hits > before + 1000);
}

#[test]
fn a_slow_holder_is_passed_over_only_while_its_owners_have_room_but_a_silent_one_always() {
    let (mut cluster, set) = bundled();
    cluster.notify(CellId(0), Notice::Subscribers(400));
    let others = keys("b", 3);
    cluster.put(&others, None);
    cluster.delays.insert(HOLDER, millis(150));
    assert!((0..20).map(|_| fanout(&mut cluster, &set)).last() > Some(1));
    cut(&mut cluster, (0..CELLS).flat_map(|it| seats(CellId(it))), delaying(200));
    let mut visits = || fanout(&mut cluster, &set) + fanout(&mut cluster, &others);
    let visits: u32 = (0..400).map(|_| visits()).sum();
    assert!(visits < 400 * 4 * 2, "{visits} visits");

    cluster.paused.insert(HOLDER);
    assert!(fanout(&mut cluster, &set) > 1);
    cluster.cutoffs.clear();
    let began = cluster.now;
    assert!((0..50).all(|_| fanout(&mut cluster, &set) > 1));
    assert!(cluster.now - began < millis(600), "{:?}", cluster.now - began);
}

#[test]
fn a_second_holder_stands_in_for_a_dead_one() {
    let (mut cluster, set) = bundled();
    cluster.copy(ServerId(30), &set);
    cluster.announce(ServerId(30), &set[..6], SignKind::Set);
    cluster.kill(HOLDER);
    assert!((0..20).all(|_| fanout(&mut cluster, &set) == 1));
}

#[test]
fn new_copies_that_held_together_need_no_second_round() {
    for (together, requests) in
        [(Together::All, 1), (Together::EachKind, 2), (Together::OwnItems, 2)]
    {
        let (mut cluster, set) = bundled();
        let holder = cluster.holder(HOLDER);
        holder.copies.values_mut().for_each(|copy| copy.1 = Age { changed: 9 });
        holder.together = together;
        assert_eq!((fanout(&mut cluster, &set), cluster.requests.len().min(2)), (1, requests));
    }
}
