//! Cells whose servers report that requests wait.

use huddle_base::planted::{self, Bug};
use huddle_commands::changes::Change;
use huddle_router::Want;
use huddle_wire::CellId;

use crate::fake_cluster::{FakeCluster, keys, millis, seats};
use crate::overload::{delay_cell, known_set, stream};
use crate::{assert_whole, plain};

fn queue_cell(cluster: &mut FakeCluster, cell: CellId, wait_millis: u64) {
    cluster.queues.extend(seats(cell).map(|server| (server, millis(wait_millis))));
}

#[test]
fn a_full_cell_costs_only_the_queries_that_need_it() {
    for wait_millis in [60, 150] {
        let mut cluster = FakeCluster::warm(2, plain());
        let hot = known_set(&mut cluster, "a", CellId(0));
        let other = known_set(&mut cluster, "b", CellId(1));
        queue_cell(&mut cluster, CellId(0), wait_millis);
        stream(&mut cluster, &hot, 1, 1000);
        for _ in 0..100 {
            stream(&mut cluster, &hot, 1, 20);
            let (ticket, began) = (cluster.begin_read(&other, Want::Values), cluster.now);
            assert_whole(&cluster.end_read(ticket));
            assert!(cluster.now - began < millis(20), "{:?}", cluster.now - began);
        }
        assert!(!cluster.refused.is_empty());
    }
}

/// Bug 213: so long a wait also cut the limit that all queries share.
#[test]
fn so_does_one_that_is_jammed() {
    let mut cluster = FakeCluster::warm(2, plain());
    let hot = known_set(&mut cluster, "a", CellId(0));
    let other = known_set(&mut cluster, "b", CellId(1));
    queue_cell(&mut cluster, CellId(0), 400);
    let mut tickets = Vec::new();
    for _ in 0..200 {
        stream(&mut cluster, &hot, 1, 20);
        tickets.push(cluster.begin_read(&other, Want::Values));
    }
    let is_refused = tickets.iter().any(|it| cluster.refused.contains(it));
    assert!(!is_refused, "a read of another cell was refused");
}

#[test]
fn one_server_with_a_queue_costs_no_query() {
    let mut cluster = FakeCluster::warm(1, plain());
    let set = known_set(&mut cluster, "a", CellId(0));
    cluster.queues.insert(seats(CellId(0))[0], millis(150));
    stream(&mut cluster, &set, 2, 3000);
    assert_eq!(cluster.refused.len(), 0);
}

/// Begins three writes every millisecond for two seconds. Gives how many were sent, and how many took effect.
fn flood_with_writes(cluster: &mut FakeCluster, prefix: &str) -> (usize, usize) {
    let items = cluster.items.len();
    cluster.requests.clear();
    for some in keys(prefix, 6000).chunks(3) {
        some.iter().for_each(|key| _ = cluster.begin_write(vec![Change::set(key.clone(), "")]));
        cluster.wait(millis(1));
    }
    cluster.wait(millis(3000));
    assert_eq!(cluster.router.counters().keys_in_flight, 0);
    (cluster.commit_requests().count(), cluster.items.len() - items)
}

#[test]
fn writes_that_a_full_leader_has_no_room_for_end_unsent_and_a_distant_one_gets_all() {
    let mut cluster = FakeCluster::warm(1, plain());
    cluster.service_times.insert(cluster.leader(CellId(0)), millis(2));
    let (sent, applied) = flood_with_writes(&mut cluster, "a");
    assert!(
        (1000..3000).contains(&applied) && sent < applied + 10,
        "{sent} sent, {applied} applied"
    );

    cluster.service_times.clear();
    delay_cell(&mut cluster, CellId(0), 200);
    cluster.wait(millis(5000));
    assert_eq!(flood_with_writes(&mut cluster, "b").1, 6000);
}

#[test]
fn twice_a_leaders_capacity_makes_only_a_short_queue_there() {
    assert!(writes_at_the_leader(None) < 100);
    assert!(writes_at_the_leader(Some(Bug::NeverLowerCutoff)) > 400 || !cfg!(debug_assertions));
}

/// How many writes are left for the leader, a second into a surge.
fn writes_at_the_leader(bug: Option<Bug>) -> usize {
    planted::plant(bug);
    let mut cluster = FakeCluster::warm(1, plain());
    cluster.service_times.insert(cluster.leader(CellId(0)), millis(2));
    keys("a", 1000).iter().for_each(|key| {
        cluster.begin_write(vec![Change::set(key.clone(), "")]);
        cluster.wait(millis(1));
    });
    cluster.requests_in_transit()
}

#[test]
fn a_query_that_waits_for_a_cutoff_ends_by_its_callers_deadline() {
    let mut cluster = FakeCluster::warm(1, plain());
    let set = known_set(&mut cluster, "a", CellId(0));
    queue_cell(&mut cluster, CellId(0), 80);
    stream(&mut cluster, &set, 1, 700);
    let ticket = cluster.begin_read(&set, Want::Values);
    cluster.router.end_by(ticket, cluster.now + millis(100));
    let in_flight = cluster.router.counters().queries_waiting;
    cluster.wait(millis(120));
    assert!(in_flight > 100);
    if !cluster.refused.contains(&ticket) {
        let ended_at = cluster.now;
        cluster.end_read(ticket);
        assert!(cluster.now - ended_at < millis(5));
    }
}

#[test]
fn a_distance_that_a_queue_has_hidden_isnt_taken_for_another_once_that_ends() {
    let mut cluster = FakeCluster::warm(1, plain());
    let set = known_set(&mut cluster, "a", CellId(0));
    delay_cell(&mut cluster, CellId(0), 80);
    queue_cell(&mut cluster, CellId(0), 30);
    stream(&mut cluster, &set, 1, 6000);
    cluster.queues.clear();
    delay_cell(&mut cluster, CellId(0), 50);
    cluster.wait(millis(500));
    for _ in 0..400 {
        cluster.begin_read(&set, Want::Values);
        cluster.wait(millis(2));
    }
    assert_eq!(cluster.router.counters().queries_waiting, 0);
}
