//! More queries than can be answered, and servers that are all late.

use bytes::Bytes;
use huddle_router::{Options, Ticket, Want};
use huddle_wire::CellId;

use crate::fake_cluster::{FakeCluster, keys, millis, seats};
use crate::{assert_whole, plain};

/// A set of 100 keys in `cell`, which the router has read often enough to know it and its speed.
pub fn known_set(cluster: &mut FakeCluster, prefix: &str, cell: CellId) -> Vec<Bytes> {
    let set = keys(prefix, 100);
    cluster.put(&set, Some(cell));
    (0..500).for_each(|_| assert_whole(&cluster.read(&set)));
    set
}

pub fn delay_cell(cluster: &mut FakeCluster, cell: CellId, delay_millis: u64) {
    cluster.delays.extend(seats(cell).map(|server| (server, millis(delay_millis))));
}

/// Begins `each` queries every millisecond.
pub fn stream(
    cluster: &mut FakeCluster,
    set: &[Bytes],
    each: usize,
    for_millis: u64,
) -> Vec<Ticket> {
    let mut tickets = Vec::new();
    for _ in 0..for_millis {
        tickets.extend((0..each).map(|_| cluster.begin_read(set, Want::Values)));
        cluster.wait(millis(1));
    }
    tickets
}

#[test]
fn a_batch_waits_for_its_turns_and_is_answered_whole() {
    let mut cluster = FakeCluster::warm(1, plain());
    let set = known_set(&mut cluster, "a", CellId(0));
    cluster.requests.clear();
    let tickets = stream(&mut cluster, &set, 2000, 1);
    assert!(cluster.requests.len() < 100, "{} were sent at once", cluster.requests.len());
    tickets.into_iter().for_each(|ticket| assert_whole(&cluster.end_read(ticket)));
}

#[test]
fn a_stream_that_outruns_the_limit_loses_its_old_queries_unless_the_caller_sheds() {
    for sheds_backlog in [true, false] {
        // So little memory keeps the limit at a few queries.
        let options = Options { sheds_backlog, value_bytes_max: 400_000, ..plain() };
        let mut cluster = FakeCluster::warm(1, options);
        let set = known_set(&mut cluster, "a", CellId(0));
        delay_cell(&mut cluster, CellId(0), 10);
        cluster.requests.clear();
        let tickets = stream(&mut cluster, &set, 1, 1500);
        assert_eq!(cluster.refused.is_empty(), !sheds_backlog);
        if sheds_backlog {
            cluster.wait(millis(200));
            assert_eq!(cluster.router.counters().keys_in_flight, 0);
            assert_eq!(cluster.requests.len() + cluster.refused.len(), tickets.len());
        }
    }
}

#[test]
fn queries_for_a_dead_or_silent_cell_keep_no_others_waiting() {
    for is_dead in [true, false] {
        let mut cluster = FakeCluster::warm(2, plain());
        let doomed = known_set(&mut cluster, "a", CellId(0));
        let sound = known_set(&mut cluster, "b", CellId(1));
        match is_dead {
            true => seats(CellId(0)).into_iter().for_each(|server| cluster.kill(server)),
            false => cluster.paused.extend(seats(CellId(0))),
        }
        for _ in 0..40 {
            stream(&mut cluster, &doomed, 1, 20);
            let (ticket, began) = (cluster.begin_read(&sound, Want::Values), cluster.now);
            assert_whole(&cluster.end_read(ticket));
            assert!(cluster.now - began < millis(250), "{:?}", cluster.now - began);
        }
    }
}

#[test]
fn servers_that_have_become_distant_arent_taken_for_a_queue() {
    let mut cluster = FakeCluster::warm(1, plain());
    let set = known_set(&mut cluster, "a", CellId(0));
    delay_cell(&mut cluster, CellId(0), 80);
    stream(&mut cluster, &set, 1, 8000);
    cluster.refused.clear();
    stream(&mut cluster, &set, 1, 1000);
    assert!(cluster.refused.is_empty(), "{}", cluster.refused.len());
    assert_eq!(cluster.router.counters().queries_waiting, 0);
}

#[test]
fn a_router_that_has_always_been_far_away_isnt_held_to_two_queries() {
    let mut cluster = FakeCluster::warm(1, plain());
    delay_cell(&mut cluster, CellId(0), 220);
    let set = known_set(&mut cluster, "a", CellId(0));
    stream(&mut cluster, &set, 1, 4000);
    assert_eq!(cluster.router.counters().queries_waiting, 0);
}

#[test]
fn when_every_read_is_late_few_are_hedged() {
    let mut cluster = FakeCluster::warm(1, plain());
    let set = known_set(&mut cluster, "a", CellId(0));
    delay_cell(&mut cluster, CellId(0), 400);
    let before = cluster.router.counters();
    stream(&mut cluster, &set[..1], 1, 10_000);
    let after = cluster.router.counters();
    assert!(after.hedges_withheld > 0);
    assert!(after.hedges - before.hedges < 120 + (after.queries - before.queries) / 10);
}

#[test]
fn a_lasting_delay_is_taken_for_distance_unless_servers_are_busy() {
    for (delay_millis, queue_millis) in [(200, 0), (400, 0), (400, 400)] {
        let mut cluster = FakeCluster::warm(1, plain());
        let set = known_set(&mut cluster, "a", CellId(0));
        delay_cell(&mut cluster, CellId(0), delay_millis);
        cluster.queues.extend(seats(CellId(0)).map(|server| (server, millis(queue_millis))));
        trickle(&mut cluster, &set, 10_000);
        cluster.refused.clear();
        trickle(&mut cluster, &set, 30_000);
        assert_eq!(
            cluster.refused.is_empty(),
            queue_millis == 0,
            "{} refused",
            cluster.refused.len()
        );
    }
}

/// Begins a hundred queries a second.
fn trickle(cluster: &mut FakeCluster, set: &[Bytes], for_millis: u64) {
    for _ in 0..for_millis / 10 {
        cluster.begin_read(set, Want::Values);
        cluster.wait(millis(10));
    }
}

/// Whether a query that gives up its memory, after half a second of waiting for a cell, may be asked again.
fn may_be_asked_again(is_cell_sending: bool) -> bool {
    let mut cluster = FakeCluster::warm(3, Options { value_bytes_max: 200, ..plain() });
    let (slow, well): (Vec<_>, Vec<_>) =
        keys("a", 90).into_iter().partition(|it| cluster.home(it) == CellId(0));
    cluster.put(&well, None);
    delay_cell(&mut cluster, CellId(0), 1000);
    let waiting = cluster.begin_read(&[&well[..], &slow].concat(), Want::Values);
    cluster.wait(millis(500));
    if is_cell_sending {
        cluster.router.handle_progress(cluster.now, cluster.leader(CellId(0)));
    }
    let crowded = cluster.begin_read(&well, Want::Values);
    assert_whole(&cluster.end_read(crowded));
    cluster.end_read(waiting).too_large
}

#[test]
fn a_query_that_gives_way_calls_no_cell_unreachable_that_is_sending_its_reply() {
    assert!(may_be_asked_again(true));
}

#[test]
fn nor_one_that_is_silent_for_half_a_second() {
    assert!(may_be_asked_again(false), "a slow cell was called unreachable");
}
