//! An answer waits for a second server's word, and is asked for again with a check if that doesn't bear it out.

use bytes::Bytes;
use huddle_router::{Options, Reads};
use huddle_wire::data::{ReadMode, RequestBody};
use huddle_wire::{CellId, ServerId};

use crate::fake_cluster::{FakeCluster, keys, millis};
use crate::overload::{delay_cell, stream};
use crate::{assert_whole, reading};

/// The router reads at server 0, and takes server 2 for its witness, since server 1 leads.
fn near_a_follower() -> (FakeCluster, Vec<Bytes>) {
    let options = Options { domain: Some("zone-0".into()), ..reading(Reads::AnyReplica) };
    let (mut cluster, key) = (FakeCluster::warm(1, options), keys("k", 1));
    cluster.put(&key, None);
    assert_whole(&cluster.read(&key));
    (cluster, key)
}

fn modes_of_a_read(cluster: &mut FakeCluster, key: &[Bytes]) -> Vec<ReadMode> {
    let answered = cluster.read(key);
    assert_whole(&answered);
    assert_eq!(answered.servers, [ServerId(0)]);
    modes(cluster)
}

fn modes(cluster: &FakeCluster) -> Vec<ReadMode> {
    let mode =
        |body: &RequestBody| if let RequestBody::Read(it) = body { Some(it.mode) } else { None };
    cluster.requests.iter().filter_map(|it| mode(&it.1.body)).collect()
}

#[test]
fn an_answer_that_lacks_what_its_witness_has_is_asked_for_again_at_the_same_server() {
    let (mut cluster, key) = near_a_follower();
    assert_eq!(modes_of_a_read(&mut cluster, &key), [ReadMode::Witnessed]);
    cluster.ahead.insert(ServerId(2), 1);
    assert_eq!(modes_of_a_read(&mut cluster, &key), [ReadMode::Witnessed, ReadMode::Checked]);
    assert_eq!(cluster.router.counters().answers_unvouched, 1);
}

#[test]
fn a_slow_or_silent_witness_delays_few_reads_and_those_by_milliseconds() {
    for delay in [20, 100_000] {
        let (mut cluster, key) = near_a_follower();
        cluster.delays.insert(ServerId(2), millis(delay));
        let waits = Vec::from_iter((0..1000).map(|_| {
            cluster.wait(millis(4));
            let began = cluster.now;
            assert_eq!(modes_of_a_read(&mut cluster, &key), [ReadMode::Witnessed]);
            cluster.now - began
        }));
        assert!(waits.iter().all(|&it| it <= millis(5)), "{waits:?}");
        assert!(waits.iter().filter(|&&it| it > millis(1)).count() <= 10, "{waits:?}");
    }
}

#[test]
fn a_router_that_hears_only_one_server_goes_back_to_checks() {
    let (mut cluster, key) = near_a_follower();
    cluster.delays.extend([1, 2].map(|it| (ServerId(it), millis(100_000))));
    assert_eq!(modes_of_a_read(&mut cluster, &key), [ReadMode::Witnessed, ReadMode::Checked]);
    assert_eq!(modes_of_a_read(&mut cluster, &key), [ReadMode::Checked]);
}

#[test]
fn behind_a_queue_few_answers_are_fetched_twice_for_want_of_a_witness() {
    let (mut cluster, set) = (near_a_follower().0, keys("a", 100));
    cluster.put(&set, None);
    cluster.ahead.extend([(ServerId(1), 1), (ServerId(2), 1)]);
    delay_cell(&mut cluster, CellId(0), 50);
    stream(&mut cluster, &set, 1, 500);
    let before = cluster.router.counters();
    stream(&mut cluster, &set, 1, 500);
    let after = cluster.router.counters();
    assert!(before.answers_unvouched > 0 && after.queries > before.queries + 20);
    assert_eq!(after.answers_unvouched, before.answers_unvouched);
}

#[test]
fn a_busy_router_asks_for_checks_while_it_has_a_backlog() {
    // So little memory keeps the limit at about twenty queries.
    let options = Options { value_bytes_max: 400_000, ..reading(Reads::AnyReplica) };
    let (mut cluster, key) = (FakeCluster::warm(1, options), keys("k", 1));
    cluster.put(&key, None);
    delay_cell(&mut cluster, CellId(0), 2);
    let mut last_modes_of_a_stream = |each| {
        stream(&mut cluster, &key, each, 1500);
        cluster.requests.clear();
        stream(&mut cluster, &key, each, 100);
        let mut modes = modes(&cluster);
        modes.dedup();
        modes
    };
    assert_eq!(last_modes_of_a_stream(5), [ReadMode::Witnessed]);
    assert_eq!(last_modes_of_a_stream(30), [ReadMode::Checked]);
    assert_eq!(last_modes_of_a_stream(5), [ReadMode::Witnessed]);
}
