//! A router that starts in an old cluster, where more is displaced than its table can hold.

use std::time::Duration;

use bytes::Bytes;
use huddle_router::Options;
use huddle_wire::CellId;
use huddle_wire::control::Control;

use crate::fake_cluster::{FakeCluster, keys, millis};
use crate::{assert_whole, plain};

const CELLS: u16 = 5;

/// A table for about 2,000 hints, 10,000 displaced items that nobody reads, and `sets` that are
/// read.
fn old_cluster(sets: u16) -> (FakeCluster, Vec<Vec<Bytes>>) {
    let mut cluster = FakeCluster::cold(CELLS, Options { hint_bytes_max: 10_000, ..plain() });
    cluster.page_items = 64;
    for cell in 0..CELLS {
        cluster.put(&keys(&format!("old{cell}:"), 2500), Some(CellId(cell)));
    }
    let sets: Vec<_> = (0..sets).map(|number| keys(&format!("set{number}:"), 50)).collect();
    for (number, set) in (0..).zip(&sets) {
        cluster.put(set, Some(CellId(number % CELLS)));
    }
    cluster.recent =
        (0..50).flat_map(|item| sets.iter().map(move |set| set[item].clone())).collect();
    (cluster, sets)
}

fn assert_each_takes_one_request(cluster: &mut FakeCluster, sets: &[Vec<Bytes>]) {
    for set in sets {
        assert_whole(&cluster.read(set));
        assert_eq!(cluster.requests.len(), 1);
    }
}

fn pages_asked(cluster: &FakeCluster) -> usize {
    cluster.controls.iter().filter(|(_, it)| matches!(it, Control::GetHints { .. })).count()
}

#[test]
fn it_finds_the_sets_that_are_being_read_and_soon_gives_up_the_rest() {
    let (mut cluster, sets) = old_cluster(20);
    cluster.wait(millis(1500));
    assert!(pages_asked(&cluster) < 60, "it asked for {} pages", pages_asked(&cluster));
    assert_each_takes_one_request(&mut cluster, &sets);
}

#[test]
fn with_room_for_only_some_of_each_set_it_finds_the_rest_beside_them() {
    let (mut cluster, sets) = old_cluster(200);
    cluster.wait(millis(1500));
    assert_each_takes_one_request(&mut cluster, &sets[..20]);
}

#[test]
fn cells_that_had_nothing_to_list_are_asked_again_but_seldom() {
    let (mut cluster, sets) = old_cluster(20);
    let recent = std::mem::take(&mut cluster.recent);
    cluster.wait(millis(1500));
    (cluster.recent, cluster.controls) = (recent, Vec::new());
    cluster.wait(Duration::from_secs(30));
    assert_eq!(pages_asked(&cluster), 3 * usize::from(CELLS));
    assert_each_takes_one_request(&mut cluster, &sets);
}

#[test]
fn a_router_whose_table_holds_everything_stops_asking() {
    let mut cluster = FakeCluster::warm(CELLS, plain());
    cluster.controls.clear();
    cluster.wait(Duration::from_secs(30));
    assert_eq!(pages_asked(&cluster), 0);
}
