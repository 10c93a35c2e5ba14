//! Eras that begin while the cluster's format can't carry them.

use huddle_replica::{Position, Wait};
use huddle_wire::ServerId;
use huddle_wire::replica::ReplicaMessage;
use huddle_wire::version::FormatVersion;

use crate::forks::go_on_apart;
use crate::group::Group;

/// All three have started at once, one of them on an empty disk, and have saved writes since.
fn after_a_power_cut() -> Group {
    let mut group = Group::started_in(FormatVersion(6));
    group.write(5);
    group.wipe(2);
    (0..3).for_each(|server| group.start(server));
    group.write(5);
    group.settle();
    group
}

/// Gives the seats of servers 1 and 2 away. Neither hears of that.
fn replace_both(group: &mut Group) -> [usize; 2] {
    [1, 2].map(|seat| {
        group.crash(seat);
        let successor = group.hand_over_by(seat, Position::default());
        group.settle();
        successor
    })
}

#[test]
fn a_backup_from_the_upgrade_catches_up_after_two_changes_of_seats() {
    let mut group = after_a_power_cut();
    let backup = group.servers[0].disk.image();
    group.end_upgrade();
    group.run(100);
    replace_both(&mut group);
    group.crash(0);
    group.servers[0].disk.restore(backup);
    group.start(0);
    group.settle();
}

#[test]
fn a_server_that_died_during_the_upgrade_and_was_replaced_is_released_after_it() {
    let mut group = after_a_power_cut();
    group.crash(0);
    group.hand_over_by(0, Position::default());
    group.settle();
    group.end_upgrade();
    group.run(100);
    group.start(0);
    group.wait_until("it is released", |group| group.replica(0).is_released());
}

#[test]
fn a_disk_that_has_stopped_holds_up_neither_of_the_other_two() {
    let mut group = after_a_power_cut();
    let backup = group.servers[0].disk.image();
    let successors = replace_both(&mut group);
    group.crash(0);
    group.servers[0].disk.restore(backup);
    [0, successors[0], successors[1]].into_iter().for_each(|server| group.start(server));
    group.write(1);
    assert_eq!(group.replica(0).wait(), Some(Wait::Forked));
}

#[test]
fn a_revived_disk_stops_though_it_joined_only_once_the_other_two_had_a_leader() {
    let mut group = Group::started_in(FormatVersion(6));
    group.write(5);
    let backup = group.servers[0].disk.image();
    let successors = replace_both(&mut group);
    group.write(5);
    successors.into_iter().for_each(|server| group.crash(server));
    group.crash(0);
    group.wipe(2);
    group.servers[0].disk.restore(backup);
    (0..3).for_each(|server| group.start(server));
    (0..3).for_each(|server| group.servers[server].is_unchecked = true);
    group.run_losing(3000, (1, 0), |it| matches!(it, ReplicaMessage::Welcome { .. }));
    assert!(group.leader().is_some() && !group.joined(0), "set-up");
    group.heal();
    group.wait_until("it joins", |group| group.joined(0));
    go_on_apart(&mut group, &[0, 1, 2]);

    successors.into_iter().for_each(|server| group.start(server));
    group.run(1000);
    assert_eq!(group.replica(0).wait(), Some(Wait::Forked));
}

#[test]
fn one_backup_from_beside_a_dead_server_catches_up() {
    for (restarted, ends_upgrade) in [(0..1, false), (0..2, true)] {
        let mut group = Group::started_in(FormatVersion(6));
        group.crash(2);
        group.run(10_000);
        restarted.for_each(|server| group.start(server));
        group.write(5);
        let backup = group.servers[0].disk.image();
        group.start(2);
        group.settle();
        if ends_upgrade {
            group.end_upgrade();
            group.run(100);
        }
        group.crash(0);
        group.servers[0].disk.restore(backup);
        group.start(0);
        group.settle();
    }
}

#[test]
fn sound_disks_go_on_when_successors_die_unheard_and_their_seat_moves_again() {
    // A coordinator of 0.3 names no successor.
    for (is_named, restarts) in [(true, false), (true, true), (false, false)] {
        let mut group = Group::started_in(FormatVersion(6));
        (0..3).for_each(|server| group.start(server));
        group.write(5);
        for _ in 0..3 {
            group.crash(group.seated()[2]);
            group.run(10_000);
            group.write(1);
            match is_named {
                true => group.hand_over_by(2, Position::default()),
                false => group.replace(2),
            };
            let seats = group.seats;
            (0..2).for_each(|server| group.replica_mut(server).set_seats(seats));
            if restarts {
                group.servers[0].config.seats = seats;
                group.start(0);
            }
        }
        group.settle();
    }
}

#[test]
fn changes_of_two_seats_count_as_two_though_a_coordinator_of_0_3_names_neither() {
    let mut group = after_a_power_cut();
    let mut seats = group.seats;
    group.cuts.extend((1..5).map(|server| (0, server)));
    (1..3).for_each(|server| group.crash(server));
    for seat in [1, 2] {
        (seats.servers[seat], seats.generation) = (ServerId(seat as u32 + 2), seat as u64);
        group.servers[0].config.seats = seats;
        group.start(0);
        group.run(100);
    }
    assert_eq!(group.replica(0).wait(), Some(Wait::Forked));
}

#[test]
fn sound_disks_go_on_when_the_upgrade_ends_just_as_a_successor_arrives() {
    let mut stopped = Vec::new();
    for (delay, millis) in [1, 5, 20].into_iter().flat_map(|it| (0..240).map(move |at| (it, at))) {
        let mut group = Group::started_in(FormatVersion(6));
        (0..3).for_each(|server| group.start(server));
        group.write(5);
        group.crash(2);
        group.run(100);
        group.delay_millis = 1..=delay;
        group.hand_over_by(2, Position::default());
        group.run(millis);
        group.end_upgrade();
        group.run(500);
        let has_stopped = (0..2).any(|it| group.replica(it).wait() == Some(Wait::Forked));
        stopped.extend(has_stopped.then_some((delay, millis)));
    }
    assert_eq!(stopped, [], "a sound disk has stopped");
}

#[test]
fn so_they_do_if_they_restart_just_then() {
    let mut stopped = Vec::new();
    for (delay, millis) in [5, 20].into_iter().flat_map(|it| (0..240).map(move |at| (it, at))) {
        let mut group = Group::started_in(FormatVersion(6));
        (0..3).for_each(|server| group.start(server));
        group.write(5);
        group.crash(2);
        group.run(10_000);
        group.delay_millis = 1..=delay;
        group.hand_over_by(2, Position::default());
        group.run(millis);
        group.end_upgrade();
        (0..2).for_each(|server| group.start(server));
        group.run(500);
        let has_stopped = (0..2).any(|it| group.replica(it).wait() == Some(Wait::Forked));
        stopped.extend(has_stopped.then_some((delay, millis)));
    }
    assert_eq!(stopped, [], "a sound disk has stopped");
}

#[test]
fn so_they_do_if_they_have_restarted_since_the_seat_moved_and_saved_nothing() {
    let mut group = Group::started_in(FormatVersion(6));
    group.crash(2);
    group.run(10_000);
    (0..2).for_each(|server| group.start(server));
    group.write(5);
    let successor = group.hand_over_by(2, Position::default());
    group.crash(successor);
    let seats = group.seats;
    (0..3).for_each(|server| group.servers[server].config.seats = seats);
    (0..3).for_each(|server| group.start(server));
    group.wait_until("both join", |group| group.joined(0) && group.joined(1));
    group.start(successor);
    group.wait_until("it joins", |group| group.joined(successor));
    assert_eq!(group.leader(), None, "set-up");
    group.end_upgrade();
    (0..2).for_each(|server| group.start(server));
    group.run(500);
    let has_stopped = (0..2).any(|it| group.replica(it).wait() == Some(Wait::Forked));
    assert!(!has_stopped, "a sound disk has stopped");
    group.settle();
}
