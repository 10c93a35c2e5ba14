//! A disk that is only behind catches up. Each such history has a twin, in which that disk has the
//! only copy of confirmed writes, and must stop.

use huddle_replica::{Position, Wait};
use huddle_store::memory_disk::Image;
use huddle_wire::{SeatChange, Seats, ServerId};

use crate::forks::go_on_apart;
use crate::group::Group;

fn images_of_pair(group: &Group) -> [Image; 2] {
    [0, 1].map(|server| group.servers[server].disk.image())
}

fn restore(group: &mut Group, server: usize, image: Image) {
    group.crash(server);
    group.servers[server].disk.restore(image);
    group.start(server);
}

/// Server 2 is dead, and its seat goes to a successor that dies too.
fn lose_two_holders(group: &mut Group) {
    group.crash(2);
    group.run(10_000);
    let successor = group.hand_over_by(2, Position::default());
    group.settle();
    group.write(5);
    group.crash(successor);
    group.run(10_000);
}

fn give_seat_back(group: &mut Group) {
    let (former, successor) = (group.seats.servers[2], ServerId(2));
    group.seats.change = Some(SeatChange { former, successor, entry: Position::default() });
    group.seats.generation += 1;
    group.seats.servers[2] = successor;
    group.servers[2].config.seats = group.seats;
    group.start(2);
    group.run(10_000);
}

fn with_sound_disk_in_its_old_seat() -> Group {
    let mut group = Group::started();
    (0..3).for_each(|server| group.start(server));
    group.write(5);
    group.settle();
    lose_two_holders(&mut group);
    give_seat_back(&mut group);
    group
}

/// Server 0's backup is from after it and server 1 had started without server 2.
fn with_backup_from_a_pairs_restart() -> Group {
    let mut group = Group::started();
    group.recover_without_server_2();
    group.write(5);
    let backup = group.servers[0].disk.image();
    group.start(2);
    group.settle();
    restore(&mut group, 0, backup);
    group.run(10_000);
    group
}

#[test]
fn a_replaced_server_that_gets_its_seat_back_catches_up() {
    let mut group = with_sound_disk_in_its_old_seat();
    assert_ne!(group.replica(2).wait(), Some(Wait::Forked), "a sound disk has stopped");
    group.settle();
}

#[test]
fn a_backup_from_a_pairs_restart_catches_up() {
    let mut group = with_backup_from_a_pairs_restart();
    assert_ne!(group.replica(0).wait(), Some(Wait::Forked), "one old disk has stopped");
    group.settle();
}

#[test]
fn a_group_goes_on_with_such_a_backup_when_its_excluded_partner_returns() {
    let mut group = Group::started();
    group.recover_without_server_2();
    group.write(5);
    let backup = group.servers[0].disk.image();
    group.start(2);
    group.settle();
    group.crash(1);
    group.run(10_000);
    restore(&mut group, 0, backup);
    group.start(1);
    group.run(20_000);
    assert!(group.leader().is_some(), "the whole group has stopped");
}

/// Two seats move in turn. Server 0 hears of each change, and goes on with server 1 in between.
fn tell_of_two_changes(group: &mut Group, changes: [Seats; 2]) {
    (0..2).for_each(|server| group.replica_mut(server).set_seats(changes[0]));
    group.run(1000);
    assert!(group.may_read(0), "set-up");
    group.replica_mut(0).set_seats(changes[1]);
    group.run(100);
}

#[test]
fn a_holder_goes_on_when_two_seats_move_before_it_hears_the_first_successor() {
    let mut group = Group::started();
    (0..3).for_each(|server| group.start(server));
    group.write(5);
    group.crash(2);
    let changes = [2, 1].map(|seat| {
        let successor = group.hand_over_by(seat, Position::default());
        group.crash(successor);
        group.seats
    });
    tell_of_two_changes(&mut group, changes);
    assert_ne!(group.replica(0).wait(), Some(Wait::Forked), "a sound disk has stopped");
}

#[test]
fn the_other_two_go_on_and_either_server_catches_up_once_it_is_emptied() {
    for (mut group, server) in
        [(with_sound_disk_in_its_old_seat(), 2), (with_backup_from_a_pairs_restart(), 0)]
    {
        group.write(5);
        group.wipe(server);
        group.start(server);
        group.settle();
    }
}

#[test]
fn a_replaced_server_that_went_on_with_two_backups_keeps_its_log_when_it_gets_its_seat_back() {
    let mut group = Group::started();
    group.write(5);
    group.settle();
    let backups = images_of_pair(&group);
    lose_two_holders(&mut group);
    let own_disks = images_of_pair(&group);
    (0..2).zip(backups).for_each(|(server, image)| restore(&mut group, server, image));
    group.start(2);
    go_on_apart(&mut group, &[0, 1, 2]);
    group.crash(2);
    let only_copy = group.servers[2].disk.last_synced_index();
    assert!(only_copy > group.checker.applied(), "set-up");

    (0..2).zip(own_disks).for_each(|(server, image)| restore(&mut group, server, image));
    give_seat_back(&mut group);
    assert_eq!(group.replica(2).wait(), Some(Wait::Forked));
    assert_eq!(group.servers[2].disk.last_synced_index(), only_copy);
}

#[test]
fn a_backup_that_went_on_with_another_keeps_its_log_when_that_one_gets_its_own_disk_back() {
    let mut group = Group::started();
    let backups = group.recover_without_server_2();
    group.start(2);
    group.settle();
    group.write(5);
    group.settle();
    group.crash(2);
    let own_disk = group.servers[1].disk.image();
    (0..2).zip(backups).for_each(|(server, image)| restore(&mut group, server, image));
    go_on_apart(&mut group, &[0, 1]);
    group.crash(0);
    let only_copy = group.servers[0].disk.last_synced_index();
    assert!(only_copy > group.checker.applied(), "set-up");

    restore(&mut group, 1, own_disk);
    [0, 2].into_iter().for_each(|server| group.start(server));
    group.run(10_000);
    assert_eq!(group.replica(0).wait(), Some(Wait::Forked));
    assert_eq!(group.servers[0].disk.last_synced_index(), only_copy);
}
