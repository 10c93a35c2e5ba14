//! One server has been dead for a while, and the other two restart, with good disks or bad.

use huddle_replica::Wait;
use huddle_wire::ServerId;

use crate::group::Group;

/// How long a server must have been dead, by `docs/promises.md`.
const DEAD_MILLIS: u64 = 10_000;

fn with_dead(server: usize) -> Group {
    let mut group = Group::started();
    group.write(5);
    group.crash(server);
    group.run(DEAD_MILLIS);
    group.write(5);
    group
}

#[track_caller]
fn assert_serves_within_two_seconds(group: &mut Group) {
    let began = group.millis;
    group
        .wait_until("the old lease ends", |group| group.leader().is_none_or(|_| two_joined(group)));
    group.write(1);
    assert!(group.millis - began < 2000, "it took {} ms", group.millis - began);
}

fn two_joined(group: &Group) -> bool {
    group.seated().into_iter().filter(|server| group.joined(*server)).count() >= 2
}

#[test]
fn either_survivor_may_restart_again_and_again() {
    for dead in 0..3 {
        let mut group = with_dead(dead);
        let [first, second] = [(dead + 1) % 3, (dead + 2) % 3];
        for restarted in [first, second, second, first] {
            group.start(restarted);
            assert_serves_within_two_seconds(&mut group);
        }
        group.start(dead);
        group.settle();
    }
}

/// Their disks may both be old. Nothing is lost whether the third returns or is given up.
#[test]
fn both_survivors_that_restart_wait_for_the_third_or_a_recovery() {
    for (dead, returns) in (0..3).flat_map(|dead| [(dead, false), (dead, true)]) {
        let mut group = with_dead(dead);
        let (pair, saved) = ([(dead + 1) % 3, (dead + 2) % 3], group.checker.last_applied());
        pair.into_iter().for_each(|server| group.start(server));
        assert_both_wait_for(&mut group, dead);
        if returns {
            group.start(dead);
        } else {
            group.recover(&pair);
        }
        assert_serves_within_two_seconds(&mut group);
        assert!(group.checker.is_applied(saved));
    }
}

#[track_caller]
fn assert_both_wait_for(group: &mut Group, dead: usize) {
    group.run(30_000);
    let waits = [1, 2].map(|step| group.replica((dead + step) % 3).wait());
    assert_eq!(waits, [Some(Wait::Answer(ServerId(dead as u32))); 2]);
}

#[test]
fn a_spare_takes_the_dead_seat_after_a_restart_and_then_counts() {
    let mut group = with_dead(2);
    group.start(1);
    assert_serves_within_two_seconds(&mut group);
    group.replace(2);
    group.settle();

    group.crash(0);
    group.write(1);
}

#[test]
fn a_survivor_may_restart_empty_or_with_a_disk_from_before_or_after_the_exclusion() {
    for (age, both_restart) in (0..3).flat_map(|age| [(age, false), (age, true)]) {
        let mut group = Group::started();
        let before = group.servers[1].disk.image();
        group.crash(2);
        group.run(DEAD_MILLIS);
        let after = group.servers[1].disk.image();
        group.write(300);

        group.crash(1);
        group.servers[1].disk.restore([Default::default(), before, after][age].clone());
        group.start(1);
        if both_restart {
            group.start(0);
            assert_both_wait_for(&mut group, 2);
            group.start(2);
        }
        group.wait_until("it joins", |group| group.joined(1));
        assert!(group.replica(1).last_index() >= group.checker.applied());
        group.write(1);
    }
}

#[test]
fn a_disk_from_during_an_exclusion_that_has_ended_does_not_excuse_the_third() {
    for both_restart in [false, true] {
        let mut group = with_dead(2);
        let during = group.servers[0].disk.image();
        group.start(2);
        group.settle();
        group.isolate(1);
        group.write(5);

        // Servers 0 and 1 are now a majority that has never heard of those writes.
        group.crash(2);
        group.servers[0].disk.restore(during);
        group.start(0);
        if both_restart {
            group.start(1);
        }
        group.heal();
        group.run(20_000);
        assert!(!group.joined(0));

        group.start(2);
        group.settle();
    }
}

#[test]
fn a_crash_at_any_moment_of_an_exclusion_or_a_readmission_is_harmless() {
    for millis in 0..130 {
        let mut group = Group::started();
        group.isolate(2);
        group.run(5950 + millis);
        (0..2).for_each(|server| group.start(server));
        group.heal();
        group.settle();

        group.isolate(2);
        group.run(DEAD_MILLIS);
        group.heal();
        group.run(millis);
        (0..3).for_each(|server| group.start(server));
        group.settle();
    }
}

#[test]
fn an_excluded_server_that_was_only_cut_off_returns_by_itself() {
    for away in 0..3 {
        let mut group = Group::started();
        group.isolate(away);
        group.run(DEAD_MILLIS);
        group.start((away + 1) % 3);
        assert_serves_within_two_seconds(&mut group);
        group.heal();
        group.settle();

        group.crash((away + 2) % 3);
        group.run(1000);
        group.write(1);
    }
}

#[test]
fn a_server_that_only_the_leader_cannot_reach_is_not_excluded() {
    let mut group = Group::started();
    group.cut(0, 2);
    group.run(2 * DEAD_MILLIS);
    group.crash(0);
    group.run(1000);
    group.write(1);
}

/// The price: server 0's disk says that server 2 is excluded, and would later be believed.
#[test]
fn one_survivor_cannot_readmit_without_the_other_or_a_recovery() {
    let mut group = with_dead(2);
    group.crash(0);
    group.start(2);
    group.run(20_000);
    assert_eq!(group.leader(), None);

    group.recover(&[1, 2]);
    group.write(1);
}

#[test]
fn beside_an_exclusion_a_spare_waits_until_the_replaced_survivor_has_saved_the_change() {
    for third_returns in [false, true] {
        let mut group = with_dead(2);
        let spare = group.replace(1);
        group.isolate(1);
        group.run(1000);
        group.start(0);
        if third_returns {
            group.start(2);
        }
        group.run(20_000);
        assert!(!group.joined(spare) && group.leader().is_none());

        group.servers[1].sync_millis = u64::MAX;
        group.heal();
        group.run(5000);
        assert!(!group.joined(spare));

        group.servers[1].sync_millis = 2;
        if !third_returns {
            // Neither of the other two has joined since it started.
            group.run(20_000);
            assert_eq!(group.replica(0).wait(), Some(Wait::Answer(ServerId(2))));
            group.start(2);
        }
        group.write(1);
    }
}

#[test]
fn a_recovery_ends_the_wait_for_a_replaced_survivor() {
    let mut group = with_dead(2);
    group.crash(1);
    let spare = group.replace(1);
    group.run(20_000);
    assert_eq!(group.leader(), None);

    group.recover(&[0, spare]);
    group.write(1);
}

#[test]
fn a_group_with_an_excluded_server_writes_nothing_while_it_is_idle() {
    let mut group = with_dead(2);
    group.run(30_000);
    group.servers.iter_mut().for_each(|server| server.syncs = 0);
    group.run(30_000);
    assert!(group.servers.iter().all(|server| server.syncs == 0));
}

#[test]
fn a_group_that_was_paused_as_a_whole_excludes_nobody() {
    for phase_millis in (0..100).step_by(10) {
        let mut group = Group::started();
        group.run(DEAD_MILLIS + phase_millis);
        group.servers.iter_mut().for_each(|server| (server.paused, server.syncs) = (true, 0));
        group.run(DEAD_MILLIS);
        group.servers.iter_mut().for_each(|server| server.paused = false);
        group.run(1000);
        assert!(group.servers.iter().all(|server| server.syncs == 0));
        assert_eq!((group.leader(), group.replica(0).term()), (Some(0), 1));
    }
}
