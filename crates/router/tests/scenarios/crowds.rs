//! One of hundreds of routers, in a large cluster that is short of CPU.

use std::time::Duration;

use huddle_commands::changes::Change;
use huddle_router::{Options, Want};
use huddle_wire::control::{Control, Notice};
use huddle_wire::cutoff::Rank;
use huddle_wire::{CellId, ServerId};

use crate::cutoffs::{cut, delaying};
use crate::fake_cluster::{FakeCluster, keys, millis, seats};
use crate::overload::stream;

const CELLS: u16 = 60;

fn crowd() -> FakeCluster {
    crowd_on(CELLS)
}

fn crowd_on(cells: u16) -> FakeCluster {
    let mut cluster = FakeCluster::warm(cells, Options::default());
    cluster.notify(CellId(0), Notice::Subscribers(240));
    cluster.put(&keys("key", 100), None);
    cluster
}

pub fn all_servers() -> impl Iterator<Item = ServerId> {
    (0..CELLS).flat_map(|cell| seats(CellId(cell)))
}

/// Two queries a second, for so many seconds. Gives how many were refused.
pub fn offer(cluster: &mut FakeCluster, keys_each: usize, seconds: usize) -> usize {
    let all = keys("key", 100);
    cluster.refused.clear();
    cluster.requests.clear();
    cluster.controls.clear();
    for some in all.chunks(keys_each).cycle().take(2 * seconds) {
        cluster.begin_read(some, Want::Values);
        cluster.wait(millis(500));
    }
    cluster.refused.len()
}

#[test]
fn a_router_asks_little_of_a_starved_cluster_and_everything_once_that_has_recovered() {
    for (cells, keys_each) in [(CELLS, 100), (CELLS, 10), (16, 100)] {
        let mut cluster = crowd_on(cells);
        offer(&mut cluster, keys_each, 5);
        cluster.queues.extend(all_servers().map(|it| (it, Duration::from_secs(2))));
        cut(&mut cluster, all_servers(), Rank::FIRST);
        offer(&mut cluster, keys_each, 20);
        offer(&mut cluster, keys_each, 30);
        let requests = cluster.requests.len();
        assert!(
            requests < 30 * 20,
            "{requests} requests in 30 s, of {keys_each} keys on {cells} cells"
        );

        cluster.queues.clear();
        cluster.cutoffs.clear();
        offer(&mut cluster, keys_each, 4);
        assert_eq!(offer(&mut cluster, keys_each, 10), 0);
    }
}

/// A hundred wide queries a second, while every server takes so long. Gives how many were refused.
pub fn flood(cluster: &mut FakeCluster, delay_millis: u64, seconds: usize) -> usize {
    cluster.delays.extend(all_servers().map(|it| (it, millis(delay_millis))));
    cluster.refused.clear();
    for _ in 0..100 * seconds {
        cluster.begin_read(&keys("key", 20), Want::Values);
        cluster.wait(millis(10));
    }
    cluster.refused.len()
}

#[test]
fn in_a_jam_it_sends_little_and_is_back_within_three_seconds() {
    let mut cluster = crowd_on(16);
    assert_eq!(flood(&mut cluster, 0, 1), 0);
    cut(&mut cluster, all_servers(), delaying(2500));
    flood(&mut cluster, 300, 2);
    let hedges = cluster.router.counters().hedges;
    let refused = flood(&mut cluster, 150, 10);
    assert!(refused > 950, "{refused} were refused");
    assert_eq!(cluster.router.counters().hedges, hedges, "no server is later than the others");
    cluster.cutoffs.clear();
    flood(&mut cluster, 0, 3);
    assert_eq!(flood(&mut cluster, 0, 2), 0);
}

#[test]
fn a_jam_is_noticed_though_most_servers_are_far_less_late() {
    let mut cluster = crowd_on(16);
    flood(&mut cluster, 0, 1);
    let delay = |server: ServerId| millis(if server.0 < 12 { 400 } else { 80 });
    cluster.queues.extend(all_servers().map(|it| (it, delay(it))));
    stream(&mut cluster, &keys("key", 100), 1, 1500);
    assert!(cluster.refused.len() > 1000, "{} were refused", cluster.refused.len());
}

#[test]
fn it_refuses_nothing_for_distance_or_for_one_stall() {
    let mut distant = crowd_on(16);
    assert_eq!(flood(&mut distant, 80, 5), 0);
    flood(&mut distant, 300, 2);
    flood(&mut distant, 80, 2);
    assert_eq!(flood(&mut distant, 80, 2), 0);

    let mut cluster = crowd_on(16);
    flood(&mut cluster, 0, 1);
    cluster.paused.extend(all_servers());
    cluster.begin_read(&keys("key", 100), Want::Values);
    cluster.wait(millis(300));
    cluster.paused.clear();
    assert_eq!(flood(&mut cluster, 0, 2), 0);
}

#[test]
fn it_searches_slowly_while_no_cell_has_a_leader_and_then_finds_them_all() {
    let mut cluster = crowd();
    for cell in (0..CELLS).map(CellId) {
        let former = cluster.leader(cell);
        cluster.elect(cell, None);
        cluster.kill(former);
    }
    cluster.wait(Duration::from_secs(2));
    cluster.controls.clear();
    cluster.wait(Duration::from_secs(20));
    let count = |cluster: &FakeCluster, is_it: fn(&Control) -> bool| {
        cluster.controls.iter().filter(|(_, control)| is_it(control)).count()
    };
    let questions = count(&cluster, |it| matches!(it, Control::GetStatus { .. }));
    assert!(questions <= 20 * 11, "{questions} questions in 20 s");

    (0..CELLS).map(CellId).for_each(|cell| cluster.elect(cell, Some(seats(cell)[0])));
    cluster.wait(Duration::from_secs(30));
    assert!(count(&cluster, |it| matches!(it, Control::Subscribe { .. })) >= usize::from(CELLS));
}

#[test]
fn its_first_query_opens_about_one_connection_to_each_cell_and_a_dead_server_is_still_avoided() {
    let mut cluster = crowd();
    let all = keys("key", 100);
    let fanout = cluster.read(&all).fanout as usize;
    assert!(cluster.data_connections() <= fanout + 2, "{}", cluster.data_connections());

    cluster.servers_asked().into_iter().for_each(|server| cluster.kill(server));
    let began = cluster.now;
    cluster.read(&all);
    assert!(cluster.now - began < millis(250));
}

#[test]
fn it_asks_ever_more_seldom_how_a_write_has_ended() {
    let mut cluster = crowd();
    let key = keys("key", 1).remove(0);
    let cell = cluster.home(&key);
    cluster.write(vec![Change::set(key.clone(), "first")]);
    let (leader, ticket) = (cluster.leader(cell), cluster.begin_write(vec![Change::set(key, "")]));
    cluster.kill(leader);
    cluster.elect(cell, None);
    cluster.end_write(ticket);
    cluster.wait(Duration::from_secs(10));
    cluster.requests.clear();
    cluster.wait(Duration::from_secs(20));
    let count = cluster.commit_requests().count();
    assert!((1..=5).contains(&count), "{count} questions in 20 s");
}

#[test]
fn but_at_once_when_it_learns_of_a_new_leader() {
    for outage in (1000..12_000).step_by(1100).map(millis) {
        let mut cluster = crowd();
        let key = keys("key", 1).remove(0);
        let (cell, set) = (cluster.home(&key), vec![Change::set(key, "")]);
        cluster.write(set.clone());
        let (leader, ticket) = (cluster.leader(cell), cluster.begin_write(set));
        cluster.kill(leader);
        cluster.elect(cell, None);
        cluster.end_write(ticket);
        cluster.wait(outage);
        cluster.elect(cell, seats(cell).into_iter().find(|&it| it != leader));
        cluster.controls.clear();
        cluster.requests.clear();
        while !cluster.controls.iter().any(|it| matches!(it.1, Control::Subscribe { .. })) {
            cluster.wait(millis(10));
        }
        cluster.wait(millis(100));
        assert!(
            cluster.resolved.contains_key(&ticket),
            "not resolved after an outage of {outage:?}"
        );
    }
}

#[test]
fn it_refuses_nothing_if_a_third_of_a_small_cluster_is_dead() {
    for keys_each in [100, 5, 1] {
        let mut cluster = crowd_on(12);
        all_servers().take(12).for_each(|server| cluster.kill(server));
        assert_eq!(offer(&mut cluster, keys_each, 60), 0);
    }
}

#[test]
fn it_refuses_nothing_for_a_few_dead_cells() {
    for keys_each in [100, 5, 1] {
        let mut cluster = crowd();
        all_servers().take(usize::from(CELLS) / 2).for_each(|server| cluster.kill(server));
        assert_eq!(offer(&mut cluster, keys_each, 60), 0);
    }
}

#[test]
fn it_refuses_nothing_for_distant_servers_that_report_no_wait() {
    let mut cluster = crowd_on(16);
    flood(&mut cluster, 0, 1);
    cluster.delays.extend(all_servers().map(|it| (it, millis(300))));
    assert_eq!(offer(&mut cluster, 100, 20), 0, "distance passed for a jam");
}

/// Bug 75.
#[test]
fn it_refuses_nothing_a_second_after_a_jam_has_ended() {
    let mut cluster = crowd();
    flood(&mut cluster, 0, 1);
    cluster.queues.extend(all_servers().map(|it| (it, millis(400))));
    assert!(flood(&mut cluster, 400, 5) > 0);
    cluster.queues.clear();
    flood(&mut cluster, 0, 1);
    assert_eq!(flood(&mut cluster, 0, 1), 0, "idle servers were spared");
}
