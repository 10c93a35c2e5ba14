//! Finding items: hints, redirects, sampling, and what cells are told of a query.

use bytes::Bytes;
use huddle_router::{Found, OPERATION_KEYS_MAX, Options, Rejected, Want};
use huddle_wire::data::{Read, RequestBody};
use huddle_wire::limits::{KEY_BYTES_MAX, REQUEST_KEYS_MAX};
use huddle_wire::{CellId, KeyHash, SlotRange};

use crate::fake_cluster::{FakeCluster, keys, millis, seats};
use crate::{assert_whole, plain};

fn reads(cluster: &FakeCluster) -> Vec<(CellId, &Read)> {
    let reads = cluster.requests.iter().filter_map(|(_, request)| match &request.body {
        RequestBody::Read(read) => Some((request.cell, read)),
        _ => None,
    });
    reads.collect()
}

#[test]
fn items_at_home_cost_what_hashing_costs_and_only_leaders_are_asked() {
    let (mut cluster, set) = (FakeCluster::warm(20, plain()), keys("a", 30));
    cluster.put(&set, None);
    let answered = cluster.read(&set);
    assert_whole(&answered);
    assert_eq!(answered.fanout, answered.hashed_fanout);
    assert!(
        cluster.requests.iter().all(|(server, request)| *server == cluster.leader(request.cell))
    );
}

#[test]
fn the_feed_takes_a_gathered_set_to_one_server() {
    let (mut cluster, set) = (FakeCluster::warm(20, plain()), keys("a", 100));
    cluster.put(&set, Some(CellId(3)));
    cluster.feed(CellId(3), 0, &set);
    let answered = cluster.read(&set);
    assert_whole(&answered);
    assert_eq!((answered.fanout, cluster.requests.len()), (1, 1));
}

#[test]
fn a_snapshot_finds_what_moved_before_the_router_began_or_in_a_gap_of_the_feed() {
    let (mut cluster, early, missed) =
        (FakeCluster::cold(20, plain()), keys("a", 100), keys("b", 100));
    cluster.put(&early, Some(CellId(3)));
    cluster.wait(millis(1500));
    assert_eq!(cluster.read(&early).fanout, 1);

    cluster.put(&missed, Some(CellId(4)));
    cluster.feed(CellId(4), 50, &[]);
    cluster.wait(millis(500));
    assert_eq!(cluster.read(&missed).fanout, 1);
}

#[test]
fn a_redirect_carries_its_proof_counts_in_fanout_and_is_needed_once() {
    let (mut cluster, key) = (FakeCluster::warm(20, plain()), keys("a", 1));
    let away = CellId((cluster.home(&key[0]).0 + 1) % 20);
    cluster.put(&key, Some(away));
    assert_eq!(cluster.read(&key).fanout, 2);
    assert!(reads(&cluster)[1].1.proof(0).is_some());
    assert_eq!(cluster.read(&key).fanout, 1);
}

#[test]
fn a_wrong_hint_never_means_absent_and_is_corrected() {
    let (mut cluster, key) = (FakeCluster::warm(20, plain()), keys("a", 1));
    let [hinted, owner] = [1, 2].map(|step| CellId((cluster.home(&key[0]).0 + step) % 20));
    cluster.feed(hinted, 0, &key);
    cluster.put(&key, Some(owner));
    let answered = cluster.read(&key);
    assert_whole(&answered);
    assert_eq!(answered.fanout, 3);
    assert_eq!(cluster.read(&key).fanout, 1);
}

#[test]
fn a_stale_hint_at_a_dead_cell_doesnt_hide_an_item() {
    let (mut cluster, key) = (FakeCluster::warm(20, plain()), keys("a", 1));
    let hinted = CellId((cluster.home(&key[0]).0 + 1) % 20);
    cluster.put(&key, None);
    cluster.feed(hinted, 0, &key);
    seats(hinted).into_iter().for_each(|server| cluster.kill(server));
    assert_whole(&cluster.read(&key));
}

#[test]
fn a_home_that_has_moved_is_followed_and_the_map_is_fetched() {
    let (mut cluster, key) = (FakeCluster::warm(20, plain()), keys("a", 1));
    let (slot, new_home) =
        (KeyHash::of(&key[0]).slot(), CellId((cluster.home(&key[0]).0 + 1) % 20));
    cluster.map.homes.assign(SlotRange { first: slot, last: slot }, new_home);
    cluster.map.version += 1;
    assert_eq!(cluster.read(&key).found, [Found::Absent(new_home)]);
    cluster.wait(millis(100));
    assert_eq!(cluster.router.map().version, 2);
    assert_eq!(cluster.read(&key).fanout, 1);
}

#[test]
fn without_hints_sampling_finds_a_gathered_set_and_only_its_cell_gets_evidence() {
    let mut cluster = FakeCluster::warm(133, Options { hint_bytes_max: 0, ..plain() });
    for number in 0..40 {
        let set = keys(&format!("set{number}:"), 110);
        cluster.put(&set, Some(CellId(number)));
        let answered = cluster.read(&set);
        assert_whole(&answered);
        assert!(answered.fanout <= 2, "fan-out was {}", answered.fanout);
        let told: Vec<_> = reads(&cluster).iter().flat_map(|(_, read)| &read.summary).collect();
        assert!(matches!(told[..], [summary] if summary.anchor == Some(CellId(number))));
    }
}

#[test]
fn hints_for_a_few_best_sellers_dont_use_up_the_guesses() {
    let mut cluster = FakeCluster::warm(133, Options { hint_bytes_max: 1000, ..plain() });
    cluster.feed(CellId(0), 0, &keys("enough to overflow", 1000));
    let best_sellers = keys("best", 4);
    for (key, cell) in best_sellers.chunks(1).zip(100..) {
        cluster.put(key, Some(CellId(cell)));
        cluster.read(key);
    }
    for number in 0..40 {
        let set = keys(&format!("set{number}:"), 60);
        cluster.put(&set, Some(CellId(number)));
        let answered = cluster.read(&[set, best_sellers.clone()].concat());
        assert_whole(&answered);
        assert!(answered.fanout <= 6, "fan-out was {}", answered.fanout);
    }
}

#[test]
fn sampling_costs_no_fanout_where_nothing_has_moved() {
    let mut cluster = FakeCluster::warm(133, Options { hint_bytes_max: 0, ..plain() });
    let set = keys("a", 110);
    cluster.put(&set, None);
    let answered = cluster.read(&set);
    assert_whole(&answered);
    assert_eq!(answered.fanout, answered.hashed_fanout);
}

#[test]
fn a_sample_at_a_dead_cell_holds_up_no_other_key() {
    for dead in 0..6 {
        let mut cluster = FakeCluster::warm(6, Options { hint_bytes_max: 0, ..plain() });
        let set = keys("a", 60);
        cluster.put(&set, None);
        seats(CellId(dead)).into_iter().for_each(|server| cluster.kill(server));
        for (key, found) in set.iter().zip(cluster.read(&set).found) {
            assert_eq!(found == Found::Unreachable, cluster.home(key) == CellId(dead));
        }
    }
}

#[test]
fn each_cell_hears_of_a_query_once_however_often_it_is_asked() {
    let (mut cluster, set) = (FakeCluster::warm(4, plain()), keys("a", 40));
    cluster.put(&set, Some(CellId(2)));
    assert_whole(&cluster.read(&set));
    let at_owner: Vec<_> = reads(&cluster).into_iter().filter(|read| read.0 == CellId(2)).collect();
    assert!(at_owner.len() > 1);
    assert_eq!(at_owner.iter().filter(|(_, read)| read.summary.is_some()).count(), 1);
}

#[test]
fn a_repeated_key_is_asked_for_once_and_answered_each_time() {
    let (mut cluster, set) = (FakeCluster::warm(1, plain()), keys("a", 2));
    cluster.put(&set, None);
    assert_whole(&cluster.read(&[0, 1, 0, 0, 1].map(|position| set[position].clone())));
    assert_eq!(reads(&cluster)[0].1.keys.len(), 2);
    assert_eq!(cluster.read(&[]).fanout, 0);
}

#[test]
fn a_long_query_is_split_and_still_touches_one_server() {
    let (mut cluster, set) = (FakeCluster::warm(1, plain()), keys("a", REQUEST_KEYS_MAX + 1));
    cluster.put(&set, None);
    let answered = cluster.read(&set);
    assert_whole(&answered);
    assert_eq!((answered.fanout, cluster.requests.len()), (1, 2));
}

#[test]
fn limits_and_overload_are_refused_before_anything_is_sent() {
    let mut cluster = FakeCluster::warm(1, Options { keys_in_flight_max: 10, ..plain() });
    let refusal = |cluster: &mut FakeCluster, keys| {
        cluster.router.read(cluster.now, keys, Want::Values).err()
    };
    let long_key = Bytes::from(vec![0; KEY_BYTES_MAX + 1]);
    assert_eq!(refusal(&mut cluster, vec![long_key]), Some(Rejected::KeyTooLong));
    assert_eq!(
        refusal(&mut cluster, keys("a", OPERATION_KEYS_MAX + 1)),
        Some(Rejected::TooManyKeys)
    );

    let first = cluster.begin_read(&keys("a", 8), Want::Values);
    assert_eq!(refusal(&mut cluster, keys("b", 3)), Some(Rejected::Overloaded));
    cluster.end_read(first);
    assert_eq!(refusal(&mut cluster, keys("b", 3)), None);
}

#[test]
fn a_query_that_holds_too_many_bytes_is_cut_short_and_gives_them_back() {
    let (mut cluster, set) =
        (FakeCluster::warm(2, Options { value_bytes_max: 50, ..plain() }), keys("a", 99));
    cluster.put(&set, None);
    cluster.paused.extend(seats(CellId(1)));
    assert!(cluster.read(&set).too_large);
    cluster.paused.clear();
    assert_whole(&cluster.read(&set[..9]));
}

#[test]
fn keys_that_many_cells_redirect_to_one_share_a_request() {
    let (mut cluster, set, target) = (FakeCluster::warm(20, plain()), keys("a", 8), CellId(3));
    cluster.put(&set, Some(target));
    // Some of the homes answer later than the others.
    for cell in (0..20).step_by(2) {
        cluster.delays.insert(cluster.leader(CellId(cell)), millis(1));
    }
    assert_whole(&cluster.read(&set));
    let at_home = usize::from(set.iter().any(|key| cluster.home(key) == target));
    assert_eq!(reads(&cluster).iter().filter(|(cell, _)| *cell == target).count(), at_home + 1);
}

#[test]
fn a_redirects_proof_is_shown_again_for_that_key_alone_and_only_for_a_while() {
    let (mut cluster, set) = (FakeCluster::warm(2, plain()), keys("a", 20));
    cluster.put(&set, Some(CellId(1)));
    let mut proven = |pause| {
        cluster.wait(pause);
        assert_whole(&cluster.read(&set));
        let proven = |read: &huddle_wire::data::Read| {
            Vec::from_iter(read.proofs.iter().map(|it| read.keys[it.0 as usize].to_vec()))
        };
        reads(&cluster).iter().flat_map(|(_, read)| proven(read)).collect::<Vec<_>>()
    };
    let redirected = proven(millis(0));
    assert!((1..set.len()).contains(&redirected.len()));
    assert_eq!(proven(millis(100)), redirected);
    assert!(proven(millis(3000)).is_empty());
}
