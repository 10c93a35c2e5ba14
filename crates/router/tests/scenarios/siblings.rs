//! The routers of one gateway's threads, which the cluster must see as one.

use huddle_commands::changes::{Change, Written};
use huddle_router::Options;
use huddle_wire::CellId;

use crate::fake_cluster::{FakeCluster, keys, millis};

const LARGE_BYTES: usize = 1 << 20;

const CELL: CellId = CellId(0);

#[test]
fn what_a_feed_or_a_redirect_tells_one_router_serves_the_other() {
    let mut cluster = FakeCluster::warm(8, Options::default()).sibling();
    let (fed, found) = (keys("a", 40), keys("b", 40));
    cluster.put(&fed, Some(CellId(3)));
    cluster.first().feed(CellId(3), 0, &fed);
    assert_eq!(cluster.read(&fed).fanout, 1);

    cluster.put(&found, Some(CellId(5)));
    cluster.first().put(&found, Some(CellId(5)));
    assert!(cluster.read(&found).fanout > 1);
    assert_eq!(cluster.first().read(&found).fanout, 1);
    cluster.wait(millis(30_000));
    assert_eq!(cluster.controls, []);
}

#[test]
fn a_siblings_write_to_a_quiet_leader_goes_as_soon_as_the_first_has_heard_from_it() {
    let mut cluster = FakeCluster::warm(1, Options::default()).sibling();
    let write = |cluster: &mut FakeCluster| cluster.write(vec![Change::set("a", "1")]);
    write(&mut cluster);
    cluster.wait(millis(2000));
    let began = cluster.now;
    assert!(matches!(write(&mut cluster)[..], [Written::Applied { .. }]));
    assert!(cluster.now - began < millis(5));
}

#[test]
fn a_sibling_that_meets_a_dead_leader_has_the_first_find_the_next() {
    let mut cluster = FakeCluster::warm(1, Options::default()).sibling();
    let (dead, next) = (cluster.leader(CELL), crate::fake_cluster::seats(CELL)[0]);
    let replace_leader = |cluster: &mut FakeCluster| {
        cluster.paused.insert(dead);
        cluster.elect(CELL, Some(next));
    };
    replace_leader(&mut cluster);
    replace_leader(cluster.first());
    assert!(matches!(cluster.write(vec![Change::set("a", "1")])[..], [Written::Applied { .. }]));
}

#[test]
fn siblings_share_one_window_for_large_writes() {
    let mut second = FakeCluster::warm(1, crate::plain()).sibling();
    let large = |key| Change::set(key, vec![0; LARGE_BYTES]);
    second.write(vec![Change::set("a", "0")]);
    let first = second.first();
    first.write(vec![Change::set("a", "0")]);
    first.delays.insert(first.leader(CellId(0)), millis(200));
    keys("b", 8).into_iter().for_each(|key| _ = first.begin_write(vec![large(key)]));

    let ticket = second.begin_write(vec![large("c".into())]);
    second.wait(millis(190));
    assert!(second.requests.is_empty());
    assert_eq!(second.end_write(ticket), [Written::Applied { existed: false }]);
}

#[test]
fn a_sibling_that_stops_running_holds_up_no_large_write_for_long() {
    let mut second = FakeCluster::warm(1, crate::plain()).sibling();
    let large = |key| vec![Change::set(key, vec![0; LARGE_BYTES])];
    second.write(vec![Change::set("a", "0")]);
    // Eight are sent, and the others wait.
    keys("b", 12).into_iter().for_each(|key| _ = second.begin_write(large(key)));
    assert_eq!(second.first().write(large("c".into())), [Written::Applied { existed: false }]);
}
