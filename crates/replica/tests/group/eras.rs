//! Eras tell a disk that is merely old from one that went on in another history.

use huddle_replica::{Position, Wait};
use huddle_wire::replica::ReplicaMessage;

use crate::forks::go_on_apart;
use crate::group::Group;

/// All three have started at once, one of them on an empty disk, and have saved writes since.
fn after_a_power_cut() -> Group {
    let mut group = Group::started();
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
fn a_backup_catches_up_after_two_changes_of_seats() {
    let mut group = after_a_power_cut();
    let backup = group.servers[0].disk.image();
    replace_both(&mut group);
    group.crash(0);
    group.servers[0].disk.restore(backup);
    group.start(0);
    group.settle();
}

#[test]
fn a_server_that_died_and_was_replaced_is_released() {
    let mut group = after_a_power_cut();
    group.crash(0);
    group.hand_over_by(0, Position::default());
    group.settle();
    group.start(0);
    group.wait_until("it is released", |group| group.replica(0).is_released());
}

#[test]
fn a_revived_disk_stops_though_it_joined_only_once_the_other_two_had_a_leader() {
    let mut group = Group::started();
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
    for is_recovered in [false, true] {
        let mut group = Group::started();
        if is_recovered {
            group.recover_without_server_2();
        } else {
            group.crash(2);
            group.run(10_000);
            group.start(0);
        }
        group.write(5);
        let backup = group.servers[0].disk.image();
        group.start(2);
        group.settle();
        group.crash(0);
        group.servers[0].disk.restore(backup);
        group.start(0);
        group.settle();
    }
}

#[test]
fn sound_disks_go_on_when_successors_die_unheard_and_their_seat_moves_again() {
    for (is_named, restarts) in [(true, false), (true, true), (false, false)] {
        let mut group = Group::started();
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
