//! A flood of large writes that outruns the disks elects nobody, and leaves no follower behind.

use std::collections::VecDeque;

use bytes::Bytes;
use huddle_base::probe;
use huddle_wire::ServerId;
use huddle_wire::replica::{Body, Pulled, ReplicaMessage};

use crate::group::{Group, Packet};

/// A group with a server's log, and a table of 1 GiB.
fn group() -> Group {
    let mut group = Group::unstarted(1);
    group.servers.iter_mut().for_each(|server| server.config.log_bytes_max = 16 << 20);
    (0..3).for_each(|server| group.start(server));
    group.settle();
    (0..3).for_each(|server| group.replica_mut(server).set_table_bytes(1 << 30));
    probe::take();
    group
}

/// Offers server 0 100 MB a second. Each table syncs only once in its `periods`, which are in
/// milliseconds too. Returns how many writes passed.
fn flood(group: &mut Group, millis: u64, periods: [u64; 3]) -> usize {
    let (command, mut passed) = (Bytes::from(vec![7; 500_000]), 0);
    for elapsed in (0..millis).step_by(5) {
        for (server, period) in group.servers.iter_mut().zip(periods) {
            server.table_stalled = (elapsed + 5) % period != 0;
        }
        passed += usize::from(group.replica_mut(0).propose(command.clone()).is_ok());
        group.run(5);
    }
    passed
}

fn has_pulled_a_table() -> bool {
    probe::take().contains_key("replica: it pulls a snapshot")
}

#[test]
fn a_leader_stays_although_its_table_is_the_slowest_of_three_slow_ones() {
    let mut group = group();
    assert!(flood(&mut group, 6000, [2000, 500, 500]) > 60);
    assert_eq!((group.leader(), group.replica(0).term()), (Some(0), 1));
}

#[test]
fn a_leader_stays_while_all_three_tables_stall() {
    let mut group = group();
    flood(&mut group, 40_000, [u64::MAX; 3]);
    assert_eq!((group.leader(), group.replica(0).term()), (Some(0), 1));
}

#[test]
fn and_while_they_take_turns_to_end_their_long_checkpoints() {
    let mut group = group();
    flood(&mut group, 60_000, [20_000, 19_000, 40_000]);
    assert_eq!((group.leader(), group.replica(0).term()), (Some(0), 1));
}

#[test]
fn a_leader_whose_table_hangs_beside_slow_ones_gives_way_and_stops_no_small_write() {
    let mut group = group();
    while group.leader() == Some(0) {
        assert!(!group.replica(0).is_too_busy_for(100) && group.millis < 6000);
        flood(&mut group, 500, [u64::MAX, 500, 500]);
    }
    group.write(1);
}

#[test]
fn a_follower_with_a_slow_table_sets_the_pace() {
    let mut group = group();
    assert!(flood(&mut group, 900, [5, 5, 950]) > 30);
    let gap = group.replica(0).applied() - group.replica(2).applied();
    assert!(gap < 20, "it is {gap} entries behind");
}

#[test]
fn and_is_level_after_many_such_checkpoints() {
    let mut group = group();
    assert!(flood(&mut group, 6000, [5, 5, 750]) > 60);
    group.run(100);
    assert_eq!(group.replica(2).applied(), group.replica(0).applied());
}

#[test]
fn a_follower_whose_table_hangs_slows_only_large_writes_and_not_for_long() {
    let (mut group, periods) = (group(), [5, 5, u64::MAX]);
    for _ in 0..4 {
        assert!(flood(&mut group, 500, periods) > 0);
        assert!(!group.replica(0).is_too_busy_for(100));
    }
    assert!(flood(&mut group, 500, periods) > 80);
}

#[test]
fn nor_does_a_former_leader_whose_disk_hangs() {
    let (mut group, command) = (group(), Bytes::from(vec![7; 100_000]));
    let offer_for_a_second = |group: &mut Group| {
        let passes = |_: &u32| {
            group.run(5);
            group.leader().is_some_and(|it| group.replica_mut(it).propose(command.clone()).is_ok())
        };
        (0..200).filter(passes).count()
    };
    group.servers[0].sync_millis = u64::MAX;
    let passed = [(); 12].map(|()| offer_for_a_second(&mut group));
    assert!(passed.iter().filter(|&&it| it < 150).count() <= 3, "{passed:?}");
}

#[test]
fn the_log_is_kept_for_a_follower_that_answers_and_is_a_moment_behind() {
    let mut group = group();
    group.servers[2].applies_max = 0;
    flood(&mut group, 1500, [5; 3]);
    group.servers[2].applies_max = usize::MAX;
    group.settle();
    assert!(!has_pulled_a_table());
}

#[test]
fn but_not_on_a_disk_that_needs_the_room() {
    let mut group = group();
    group.servers[0].disk.set_short_of_space(true);
    group.servers[2].applies_max = 0;
    flood(&mut group, 1500, [5; 3]);
    group.servers[2].applies_max = usize::MAX;
    group.settle();
    assert!(has_pulled_a_table());
}

#[test]
fn nor_beyond_the_memory_that_a_server_is_given() {
    let mut group = group();
    group.servers[2].applies_max = 0;
    let passed = flood(&mut group, 4000, [5; 3]);
    assert!((600..1000).contains(&passed), "{passed} writes aren't 300 to 500 MB");
    group.servers[2].applies_max = usize::MAX;
    group.settle();
    assert!(has_pulled_a_table());
}

#[test]
fn a_table_takes_fewer_round_trips_than_it_has_pages_of_the_usual_size() {
    let mut group = Group::started();
    for _ in 0..2000 {
        _ = group.replica_mut(0).propose(Bytes::from(vec![7; 250]));
        group.run(2);
    }
    group.wipe(2);
    group.delay_millis = 20..=20;
    group.start(2);
    // About 190 values, each as large as such a page, would take 7.6 s.
    let millis = group.wait_until("it has joined", |group| group.joined(2));
    assert!(millis < 5000, "{millis}");
}

/// Has a replica copy the table over a link that takes so long for each page. Gives the numbers of those that were sent.
fn copy_table(values: usize, value_bytes: usize, page_millis: u64) -> Vec<u64> {
    copy_table_over_breaking_link(values, value_bytes, page_millis, u64::MAX)
}

/// The same, over a link that loses the pages on it once in `break_millis`.
fn copy_table_over_breaking_link(
    values: usize,
    value_bytes: usize,
    page_millis: u64,
    break_millis: u64,
) -> Vec<u64> {
    let mut group = group();
    (0..3).for_each(|server| group.replica_mut(server).set_table_bytes(0));
    group.crash(2);
    for _ in 0..values {
        _ = group.replica_mut(0).propose(Bytes::from(vec![7; value_bytes]));
        group.run(value_bytes as u64 / 4000);
    }
    group.start(2);
    group.cuts.extend([(0, 2), (1, 2)]);
    let (mut link, mut numbers) = (VecDeque::<(u64, Packet)>::new(), Vec::new());
    while !group.joined(2) {
        assert!(group.millis < 200_000, "it never joins");
        if group.millis.is_multiple_of(break_millis) {
            link.clear();
            (0..2).for_each(|source| group.replica_mut(source).handle_broken_link(ServerId(2)));
        }
        group.run(1);
        for packet in std::mem::take(&mut group.swallowed) {
            let ReplicaMessage::Linked { body: Body::Pulled(Pulled::Page(page)), .. } = &packet.2
            else {
                group.deliver(packet);
                continue;
            };
            numbers.push(page.number);
            link.push_back((link.back().map_or(group.millis, |it| it.0) + page_millis, packet));
        }
        while let Some((_, packet)) = link.pop_front_if(|it| it.0 <= group.millis) {
            group.deliver(packet);
        }
    }
    numbers
}

/// Each page takes that link longer than its receiver waits before it asks again.
#[test]
fn a_slow_link_carries_each_page_of_a_table_once() {
    let numbers = copy_table(300, 200_000, 150);
    let pages = numbers.iter().max().unwrap() + 1;
    assert!(
        pages > 20 && numbers.len() as u64 <= pages + 2,
        "{} of {pages} were sent",
        numbers.len()
    );
}

#[test]
fn a_table_is_copied_though_its_items_each_take_longer_than_a_pull_lasts() {
    assert!(copy_table(5, 10_000_000, 5500).len() > 2);
}

/// Bug 468. Each page would take 11 s on the slowest link, and is asked for three times while it crosses this one.
#[test]
fn a_broken_connection_costs_a_copy_only_the_page_that_was_on_it() {
    let numbers = copy_table_over_breaking_link(12, 12_000_000, 500, 2000);
    let pages = numbers.iter().max().unwrap() + 1;
    assert!(numbers.is_sorted(), "the copy began again: {numbers:?}");
    assert!((pages + 2..=pages * 3 / 2).contains(&(numbers.len() as u64)), "{numbers:?}");
}
