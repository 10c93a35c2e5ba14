//! Reads without a lease. The checker looks at every check that passes: the replica must then hold
//! all that had been applied anywhere when the read arrived.

use huddle_base::planted::{self, Bug};
use huddle_replica::READ_CHECK_TIMEOUT;
use huddle_wire::replica::{Body, ReplicaMessage};

use crate::group::Group;

/// Whether a read that arrives at a server now may be answered in time.
fn can_read(group: &mut Group, server: usize) -> bool {
    let Some(check) = group.begin_read(server) else { return false };
    (0..READ_CHECK_TIMEOUT.as_millis()).any(|_| {
        group.run(1);
        group.replica(server).has_passed(check)
    })
}

#[test]
fn both_followers_read_all_through_an_election() {
    for server in [1, 2] {
        let mut group = Group::started();
        group.write(3);
        group.crash(0);
        for _ in 0..1500 {
            assert!(can_read(&mut group, server));
            group.run(1);
        }
    }
}

/// The milliseconds that a read's check takes.
fn time_check(group: &mut Group, server: usize) -> u64 {
    let check = group.begin_read(server).unwrap();
    group.wait_until("it has passed", |group| group.replica(server).has_passed(check))
}

#[test]
fn a_check_asks_one_follower_and_waits_only_once_for_one_that_is_silent() {
    let mut group = Group::started();
    let messages = |group: &Group| [0, 1, 2].map(|it| group.replica(it).check_messages());
    let before = messages(&group);
    assert_eq!(time_check(&mut group, 1), 3);
    assert_eq!(messages(&group), [before[0], before[1] + 1, before[2] + 1]);

    group.servers[2].paused = true;
    assert_eq!([(); 3].map(|()| time_check(&mut group, 1)), [8, 3, 3]);
}

#[test]
fn no_horizon_takes_in_an_entry_that_is_still_being_synced() {
    let mut group = Group::started();
    group.servers.iter_mut().for_each(|it| it.sync_millis = 40);
    let write = group.propose(0).unwrap();
    group.run(5);
    let checks = [0, 1, 2].map(|server| group.begin_read(server).unwrap());
    group.run(3);
    for (server, check) in checks.into_iter().enumerate() {
        assert_eq!(group.replica(server).horizon_of(check), Some(write.index - 1));
    }
}

#[test]
fn the_leaders_word_spares_a_reader_the_wait_for_a_second_disk() {
    let mut group = Group::started();
    [0, 2].into_iter().for_each(|it| group.servers[it].sync_millis = 40);
    let write = group.propose(0).unwrap();
    group.run(10);
    let check = group.begin_read(1).unwrap();
    group.run(3);
    assert_eq!(group.replica(1).horizon_of(check), Some(write.index));
    group.replica_mut(1).request_leaders_word();
    group.run(3);
    assert_eq!(group.replica(1).horizon_of(check), Some(write.index - 1));
}

#[test]
fn the_word_of_a_leader_that_was_frozen_and_deposed_counts_for_nothing() {
    let mut group = Group::started();
    let frozen = (group.servers[0].replica.take(), group.servers[0].now);
    group.write(3);
    let follower = 3 - group.leader().unwrap();
    group.cuts.insert((3 - follower, 0));
    group.run(5);
    (group.servers[0].replica, group.servers[0].now) = frozen;
    group.servers[0].is_unchecked = true;
    group.replica_mut(follower).request_leaders_word();
    time_check(&mut group, follower);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[should_panic(expected = "its horizon is too near")]
fn a_follower_that_believes_it_is_caught() {
    planted::plant(Some(Bug::BelieveDeposedLeader));
    the_word_of_a_leader_that_was_frozen_and_deposed_counts_for_nothing();
}

#[test]
fn only_the_follower_with_the_longer_log_reads() {
    let mut group = Group::started();
    group.cut(0, 2);
    group.write(3);
    group.crash(0);
    assert!(!can_read(&mut group, 2));
    group.wait_until("its lease ends", |group| !group.may_read(1));
    assert!(can_read(&mut group, 1));
}

#[test]
fn a_replica_that_is_cut_off_delays_only_its_first_reads() {
    let mut group = Group::started();
    group.isolate(2);
    group.run(1000);
    assert!(!can_read(&mut group, 2));
    group.run(1);
    assert_eq!(group.begin_read(2), None);
}

#[test]
fn a_peer_that_has_lost_its_disk_vouches_for_nobody() {
    let mut group = Group::started();
    group.cut(0, 2);
    group.write(3);
    group.isolate(0);
    group.wipe(1);
    group.start(1);
    for _ in 0..100 {
        assert!(!can_read(&mut group, 1) && !can_read(&mut group, 2));
        group.run(20);
    }
}

#[test]
fn a_replaced_server_that_has_not_heard_so_finds_nobody_to_vouch_for_it() {
    let mut group = Group::started();
    group.isolate(2);
    let spare = group.replace(2);
    group.wait_until("the spare joins", |group| group.joined(spare));
    group.cut(0, 1);
    group.write(3);

    // Server 1's log is no longer than that of the replaced server.
    group.cuts.retain(|&pair| pair != (1, 2) && pair != (2, 1));
    assert!(!can_read(&mut group, 2));
}

#[test]
fn a_late_answer_to_an_earlier_check_passes_no_later_one() {
    let mut group = Group::started();
    group.cut(0, 2);
    group.cuts.insert((1, 2));
    group.run(1000);
    assert!(!can_read(&mut group, 2));
    let early_answers: Vec<_> = group.swallowed.drain(..).filter(|it| it.0 == 1).collect();
    group.write(3);

    group.begin_read(2);
    early_answers.into_iter().for_each(|packet| group.deliver(packet));
    group.run(1);
    assert!(!can_read(&mut group, 2));
}

/// The server is paused with the answers in its sockets.
#[test]
fn a_check_that_is_under_way_passes_no_read_that_came_later() {
    let mut group = Group::started();
    group.cuts.extend([(0, 2), (1, 2)]);
    group.run(1000);
    group.begin_read(2);
    group.run(10);
    let is_answer = |it: &ReplicaMessage| {
        matches!(it, ReplicaMessage::Linked { body: Body::LogEnd { .. }, .. })
    };
    let answers = group.take_swallowed((1, 2), is_answer);
    assert!(!answers.is_empty());
    group.servers[2].paused = true;
    group.write(3);

    group.servers[2].paused = false;
    let check = group.begin_read(2).unwrap();
    answers.into_iter().for_each(|packet| group.deliver(packet));
    group.run(1);
    assert!(!group.replica(2).has_passed(check));
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[should_panic(expected = "passed too soon")]
fn a_replica_that_lets_it_is_caught() {
    planted::plant(Some(Bug::ShareEarlierCheck));
    a_check_that_is_under_way_passes_no_read_that_came_later();
}

#[test]
fn an_answer_to_a_check_from_before_a_restart_passes_none_after_it() {
    let mut group = Group::started();
    group.cuts.insert((2, 1));
    group.begin_read(2);
    group.run(2);
    let question = group.take_swallowed((2, 1), |_| true);

    // Server 1 learns the new incarnation's token before that one's hello has fenced the question.
    group.start(2);
    group.begin_read(1);
    group.run_losing(200, (2, 1), |it| matches!(it, ReplicaMessage::Hello { .. }));
    group.cuts.insert((1, 2));
    question.into_iter().for_each(|packet| group.deliver(packet));
    group.run(2);
    let is_answer = |it: &ReplicaMessage| {
        matches!(it, ReplicaMessage::Linked { body: Body::LogEnd { .. }, .. })
    };
    let answer = group.take_swallowed((1, 2), is_answer);
    assert_eq!(answer.len(), 1);

    group.heal();
    group.settle();
    group.isolate(2);
    group.write(3);
    let check = group.begin_read(2).unwrap();
    group.run(1);
    answer.into_iter().for_each(|packet| group.deliver(packet));
    group.run(1);
    assert!(!group.replica(2).has_passed(check));
}

#[test]
fn a_replica_that_has_known_no_leader_since_it_started_neither_reads_nor_vouches() {
    let mut group = Group::started();
    group.write(5);
    (0..3).for_each(|server| group.start(server));
    group.wait_until("all join", |group| (0..3).all(|it| group.joined(it)));
    assert!(!can_read(&mut group, 0) && !can_read(&mut group, 1));
    group.settle();
}

#[test]
fn an_old_disk_and_a_replaced_server_lose_no_write() {
    let mut group = Group::started();
    group.crash(2);
    group.run(10_000);
    let old_disk = group.servers[0].disk.image();
    let spare = group.replace(1);
    group.isolate(1);
    group.run(5000);
    if group.leader().is_some() {
        group.write(5);
    }

    group.heal();
    group.isolate(spare);
    group.crash(0);
    group.servers[0].disk.restore(old_disk);
    group.start(0);
    // Neither has joined, so they first wait 6 s for the third.
    group.run(11_000);

    group.heal();
    group.start(2);
    group.settle();
    group.write(1);
}
