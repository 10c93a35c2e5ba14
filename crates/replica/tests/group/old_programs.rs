//! Backups from an exclusion run programs from before 0.5, and the readmitted third doesn't.
//!
//! The present code plays those programs. What it would do to stop itself is never reached, since it
//! isn't told of the readmission. The case `two_old_disks_of_0_3_meet_the_third` has the real ones.

use huddle_replica::{Position, Wait};
use huddle_wire::version::FormatVersion;
use huddle_wire::{SeatChange, ServerId};

use crate::forks::{go_on_apart, with_two_old_disks};
use crate::group::Group;

const FORMAT: FormatVersion = FormatVersion(6);

/// Servers 0 and 1 have gone on from backups, and server 2 has then started.
fn with_third_beside_old_pair() -> (Group, u64) {
    let mut group = with_two_old_disks(FORMAT);
    group.crash(2);
    let sound_last = group.servers[2].disk.last_synced_index();
    go_on_apart(&mut group, &[0, 1]);
    group.heal();
    group.servers[2].old_peers = vec![ServerId(0), ServerId(1)];
    group.start(2);
    group.run(2000);
    (group, sound_last)
}

#[test]
fn the_third_keeps_its_log_and_stops_the_pair_also_once_that_is_upgraded() {
    let (mut group, sound_last) = with_third_beside_old_pair();
    for step in 0..3 {
        assert!(matches!(group.replica(2).wait(), Some(Wait::OldDisk(_))));
        assert!((0..2).all(|it| group.replica(it).readmissions()[2] == 0), "the proof is gone");
        assert_eq!((group.leader(), group.servers[2].disk.last_synced_index()), (None, sound_last));
        group.servers[2].old_peers.clear();
        if step == 1 {
            group.end_upgrade();
        }
        (0..3).for_each(|server| group.start(server));
        group.run(20_000);
    }

    for server in 0..2 {
        group.wipe(server);
        group.servers[server].is_unchecked = false;
        group.start(server);
    }
    group.servers[2].config.trust_own_disk = true;
    group.start(2);
    group.write(1);
    group.settle();
}

#[test]
fn the_pair_goes_on_once_the_third_is_emptied() {
    let (mut group, _) = with_third_beside_old_pair();
    group.wipe(2);
    group.servers[2].is_unchecked = true;
    group.start(2);
    group.wait_until("all serve", |group| (0..3).all(|it| group.may_read(it)));
}

#[test]
fn one_such_backup_catches_up_also_beside_a_dead_partner() {
    let programs = [&[0, 1][..], &[0], &[1]];
    for (old_peers, partner_dies) in programs.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut group = Group::started_in(FORMAT);
        group.servers[2].old_peers = old_peers.iter().copied().map(ServerId).collect();
        group.crash(2);
        group.run(10_000);
        let backup = group.servers[0].disk.image();
        group.start(2);
        group.write(5);
        group.settle();
        group.run(1000);
        if partner_dies {
            group.crash(1);
            group.run(10_000);
        }
        group.crash(0);
        group.servers[0].disk.restore(backup);
        group.start(0);
        group.wait_until("it serves", |group| group.may_read(0));
        group.write(1);
    }
}

/// The pair has gone on, and its disks have no mark of that. Server 2 is down, and has the real history,
/// in which it was readmitted before `later` happened.
fn with_unmarked_pair(later: impl Fn(&mut Group)) -> (Group, u64) {
    let mut group = Group::started_in(FORMAT);
    group.crash(2);
    group.run(10_000);
    group.start(2);
    later(&mut group);
    group.run(1000);
    (0..3).for_each(|server| group.crash(server));
    let (sound, sound_last) =
        (group.servers[2].disk.image(), group.servers[2].disk.last_synced_index());

    // The same seed gives the same backups. This pair goes on without a restart, which leaves no mark.
    let mut group = Group::started_in(FORMAT);
    group.crash(2);
    group.run(10_000);
    go_on_apart(&mut group, &[0, 1]);
    group.servers[2].disk.restore(sound);
    group.servers[2].is_unchecked = true;
    (group, sound_last)
}

fn write_to_all(group: &mut Group, count: usize) {
    group.write(count);
    group.settle();
}

/// Server 2 starts, and hears only the `first` of the pair for a while.
fn meet_in_turn(group: &mut Group, first: usize, millis: u64, old_peers: &[u32]) {
    group.servers[2].old_peers = old_peers.iter().copied().map(ServerId).collect();
    group.heal();
    group.cut(1 - first, 2);
    (0..3).for_each(|server| group.start(server));
    group.run(millis);
    group.heal();
    group.run(20_000);
}

#[track_caller]
fn assert_all_wait(group: &Group, sound_last: u64) {
    assert!((0..2).all(|it| group.replica(it).readmissions()[2] == 0), "the proof is gone");
    assert_eq!((group.leader(), group.servers[2].disk.last_synced_index()), (None, sound_last));
    assert!(matches!(group.replica(2).wait(), Some(Wait::OldDisk(_))));
}

#[test]
fn the_third_stops_a_pair_of_which_one_is_upgraded() {
    let (mut group, sound_last) = with_unmarked_pair(|group| write_to_all(group, 5));
    meet_in_turn(&mut group, 0, 2000, &[0]);
    assert_all_wait(&group, sound_last);
}

/// Such disks are marked, and stop by themselves when they are told of the readmission.
#[test]
fn a_pair_that_went_on_under_this_program_stops_though_the_third_meets_it_in_turn() {
    for first in 0..2 {
        let mut group = with_two_old_disks(FORMAT);
        group.crash(2);
        let sound_last = group.servers[2].disk.last_synced_index();
        go_on_apart(&mut group, &[0, 1]);
        group.heal();
        group.crash(1 - first);
        [2, first].into_iter().for_each(|server| group.start(server));
        group.run(2000);
        group.start(1 - first);
        group.run(20_000);
        assert!(
            (0..2).any(|it| group.replica(it).wait() == Some(Wait::Forked)),
            "the pair goes on"
        );
        let found = (group.leader(), group.servers[2].disk.last_synced_index());
        assert_eq!(found, (None, sound_last), "the third has given up its log");
    }
}

// Expected to fail: bug 9.
#[test]
#[should_panic(expected = "the proof is gone")]
fn so_it_does_if_it_hears_the_upgraded_one_first() {
    let (mut group, sound_last) = with_unmarked_pair(|group| write_to_all(group, 5));
    meet_in_turn(&mut group, 1, 2000, &[0]);
    assert_all_wait(&group, sound_last);
}

/// In the real history server 1 was then excluded, and the log is the later one.
fn with_pair_of_which_one_is_excluded() -> (Group, u64) {
    with_unmarked_pair(|group| {
        write_to_all(group, 5);
        group.run(1000);
        group.crash(1);
        group.run(10_000);
        for _ in 0..5 {
            group.start(0);
            group.write(10);
        }
    })
}

#[test]
fn the_third_stops_a_pair_of_which_it_has_excluded_one() {
    for first in 0..2 {
        let (mut group, sound_last) = with_pair_of_which_one_is_excluded();
        meet_in_turn(&mut group, first, 2000, &[0, 1]);
        assert_all_wait(&group, sound_last);
    }
}

// Expected to fail: bug 9. One backup beside a dead partner looks the same.
#[test]
#[should_panic(expected = "two histories serve as one")]
fn so_it_does_if_the_excluded_one_stays_away() {
    let (mut group, _) = with_pair_of_which_one_is_excluded();
    group.servers[2].old_peers = vec![ServerId(0), ServerId(1)];
    group.heal();
    group.crash(1);
    [0, 2].into_iter().for_each(|server| group.start(server));
    group.run(30_000);
    assert_eq!(group.leader(), None, "two histories serve as one");
}

/// Server 2 is still down.
fn with_thirds_seat_given_to_an_old_program() -> (Group, u64) {
    let (mut group, sound_last) = with_unmarked_pair(|group| write_to_all(group, 5));
    group.heal();
    let successor = group.hand_over_by(2, Position::default());
    group.servers[successor].is_unchecked = true;
    group.wait_until("the successor serves", |group| group.may_read(successor));
    group.run(1000);
    // An old program records no departure. This one loses its record.
    group.wipe(successor);
    group.start(successor);
    group.wait_until("it serves again", |group| group.may_read(successor));
    (group, sound_last)
}

#[test]
fn the_third_keeps_its_disk_if_the_pair_gave_its_seat_to_an_old_program() {
    let (mut group, _) = with_thirds_seat_given_to_an_old_program();
    group.start(2);
    group.run(5000);
    group.end_upgrade();
    group.run(20_000);
    assert!(!group.replica(2).is_released(), "the last sound disk is released");
}

/// A later disk of the successor finds its own exclusion, with the count that its own readmission raised.
#[test]
fn so_it_does_if_that_successor_is_excluded_and_returns_empty() {
    // An old map, or a backup of the spare, makes it take itself for new.
    for (ends_first, seems_new) in [(false, false), (false, true), (true, false)] {
        let (mut group, _) = with_thirds_seat_given_to_an_old_program();
        group.run(1000);
        group.wipe(3);
        group.run(10_000);
        if ends_first {
            group.end_upgrade();
        }
        group.servers[3].config.is_new_holder = seems_new;
        group.start(3);
        group.wait_until("it serves again", |group| group.may_read(3));
        group.start(2);
        group.run(5000);
        group.end_upgrade();
        group.run(20_000);
        assert!(!group.replica(2).is_released(), "the last sound disk is released");
    }
}

#[test]
fn so_it_does_if_it_gets_a_seat_there_again() {
    for ends_first in [false, true] {
        let (mut group, sound_last) = with_thirds_seat_given_to_an_old_program();
        if ends_first {
            group.end_upgrade();
            group.run(1000);
        }
        give_seat_back(&mut group);
        group.run(10_000);
        group.end_upgrade();
        group.run(10_000);
        let found = group.servers[2].disk.last_synced_index();
        assert_eq!(found, sound_last, "the third has given up its log");
        assert_eq!(group.replica(2).wait(), Some(Wait::KeptDisk));

        group.wipe(2);
        group.start(2);
        group.wait_until("it serves", |group| group.may_read(2));
    }
}

#[test]
fn the_other_two_exclude_such_a_server_once() {
    let (mut group, _) = with_thirds_seat_given_to_an_old_program();
    give_seat_back(&mut group);
    group.run(20_000);
    let readmissions = group.replica(0).readmissions();
    group.run(20_000);
    assert_eq!(group.replica(2).wait(), Some(Wait::KeptDisk), "set-up");
    assert_eq!(group.replica(0).readmissions(), readmissions, "it is readmitted over and over");
}

#[test]
fn such_a_server_repeats_its_consent_to_a_readmission() {
    let (mut group, _) = with_thirds_seat_given_to_an_old_program();
    group.crash(0);
    group.run(20_000);
    seat_server_2_again(&mut group);
    group.run(20_000);
    assert_eq!(group.replica(2).wait(), Some(Wait::KeptDisk), "set-up");
    let excluded = |group: &Group, server: usize| group.replica(server).exclusions().count();
    assert_eq!((excluded(&group, 1), excluded(&group, 2)), (1, 1), "set-up");
    group.start(0);
    group.cuts.insert((2, 1));
    group.wait_until("it has consented", |group| excluded(group, 2) == 0);
    group.run(1000);
    group.heal();
    group.wait_until("its partner has heard so", |group| excluded(group, 1) == 0);
}

/// Server 3 dies, and server 2 succeeds it.
fn give_seat_back(group: &mut Group) {
    group.crash(3);
    seat_server_2_again(group);
}

fn seat_server_2_again(group: &mut Group) {
    let (former, successor) = (ServerId(3), ServerId(2));
    group.seats.change = Some(SeatChange { former, successor, entry: Position::default() });
    group.seats.generation += 1;
    group.seats.servers[2] = successor;
    group.servers[2].config.seats = group.seats;
    group.start(2);
}

#[test]
fn a_readmitted_server_that_is_replaced_only_after_the_upgrade_gives_its_disk_up() {
    for gets_seat_back in [false, true] {
        let mut group = Group::started_in(FORMAT);
        group.crash(2);
        group.run(10_000);
        group.start(2);
        write_to_all(&mut group, 5);
        group.run(1000);
        group.end_upgrade();
        group.run(5000);
        group.crash(2);
        group.run(10_000);
        group.hand_over_by(2, Position::default());
        write_to_all(&mut group, 5);
        group.run(1000);
        match gets_seat_back {
            true => give_seat_back(&mut group),
            false => group.start(2),
        }
        let is_done = |group: &Group| group.replica(2).is_released() || group.may_read(2);
        group.wait_until("it gives its disk up", is_done);
    }
}

/// All three start on 0.5.
fn upgrade_pair_before_it_meets_the_third(later_writes: usize) -> (Group, u64) {
    let (mut group, sound_last) = with_unmarked_pair(|group| write_to_all(group, later_writes));
    (0..3).for_each(|server| group.start(server));
    group.run(20_000);
    (group, sound_last)
}

// Expected to fail: bug 9.
#[test]
#[should_panic(expected = "the third has given up its log")]
fn the_third_stops_a_pair_that_was_upgraded_first_and_has_the_later_log() {
    let (group, sound_last) = upgrade_pair_before_it_meets_the_third(5);
    let found = (group.leader(), group.servers[2].disk.last_synced_index());
    assert_eq!(found, (None, sound_last), "the third has given up its log");
}

// Expected to fail: bug 9. Mere backups look the same.
#[test]
#[should_panic(expected = "two histories serve as one")]
fn so_it_does_if_the_third_has_the_later_log() {
    let (group, _) = upgrade_pair_before_it_meets_the_third(50);
    assert_eq!(group.leader(), None, "two histories serve as one");
}
