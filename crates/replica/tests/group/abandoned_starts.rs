//! Disks of an earlier release that hold no command. Some are from a cell's abandoned start, and some are sound.

use huddle_replica::Position;
use huddle_store::LogWrite;
use huddle_store::memory_disk::{Image, Writes};

use crate::group::Group;

/// A group whose tables stay empty until its first command, as a cell's do.
fn blank_group(starts: usize) -> Group {
    let mut group = Group::unstarted(1);
    for server in &mut group.servers {
        (server.skips_empty_entries, server.is_unchecked) = (true, true);
    }
    for _ in 0..starts {
        (0..3).for_each(|server| group.start(server));
        wait_until_all_serve(&mut group);
        group.run(1000);
    }
    group.run(30_000);
    group
}

fn wait_until_all_serve(group: &mut Group) {
    group.wait_until("all three serve", |group| (0..3).all(|it| group.may_read(it)));
}

/// Stops a server, and takes from its record the three empty fields that format 8 has added.
fn leave_in_format_7(group: &mut Group, server: usize) -> Image {
    group.crash(server);
    let disk = &group.servers[server].disk;
    let mut log = disk.open().log;
    let record = log.recover().state.expect("it has run");
    let record = record.slice_ref(record.strip_suffix(&[0; 3]).expect("it has joined"));
    log.write(LogWrite { state: Some(record), ..LogWrite::default() });
    disk.sync_all();
    disk.image()
}

fn restore(group: &mut Group, server: usize, image: Image) {
    group.crash(server);
    group.servers[server].disk.restore(image);
    group.start(server);
}

/// The group's checker compares every table with the one history.
fn assert_nothing_is_lost(mut group: Group) {
    group.run(20_000);
    group.write(1);
    group.settle();
}

fn group_with(writes: usize) -> Group {
    let mut group = Group::started();
    group.write(writes);
    group.settle();
    group
}

#[test]
fn a_later_blank_log_replaces_no_sound_one() {
    let backup = leave_in_format_7(&mut blank_group(8), 1);
    for (writes, restarted) in [(5, &[][..]), (20, &[]), (5, &[0]), (5, &[0, 2]), (20, &[0, 2])] {
        let mut group = group_with(writes);
        restore(&mut group, 1, backup.clone());
        restarted.iter().for_each(|&server| group.start(server));
        assert_nothing_is_lost(group);
    }
}

#[test]
fn nor_does_it_if_the_power_fails_while_it_is_cleared() {
    let backup = leave_in_format_7(&mut blank_group(8), 1);
    let survivors = [(0, 0), (9, 0), (0, 9)].map(|(log, table)| Writes { log, table });
    for (millis, surviving) in (0..12).flat_map(|millis| survivors.map(|it| (millis, it))) {
        let mut group = group_with(5);
        // The leader, which will have the only copy, syncs with its next ping.
        group.run(1000);
        restore(&mut group, 1, backup.clone());
        group.run(millis);
        group.servers[1].disk.crash(surviving);
        // Beside an empty disk, the group goes on only if the blank one is still trusted.
        group.wipe(2);
        (0..3).for_each(|server| group.start(server));
        assert_nothing_is_lost(group);
    }
}

#[test]
fn an_exclusion_of_the_abandoned_start_lets_no_pair_go_on() {
    let mut first = blank_group(8);
    first.crash(0);
    first.run(30_000);

    let mut group = Group::started();
    group.isolate(2);
    group.write(5);
    group.crash(0);
    group.heal();
    restore(&mut group, 1, leave_in_format_7(&mut first, 1));
    group.run(30_000);
    assert!(!group.joined(1), "two disks serve that have no write");
    group.start(0);
    assert_nothing_is_lost(group);
}

#[test]
fn a_sound_group_without_a_command_goes_on() {
    for emptied in [None, Some(2)] {
        let mut group = blank_group(3);
        (0..3).for_each(|server| drop(leave_in_format_7(&mut group, server)));
        emptied.into_iter().for_each(|server| group.wipe(server));
        (0..3).for_each(|server| group.start(server));
        wait_until_all_serve(&mut group);
    }
}

#[test]
fn so_does_one_whose_first_command_is_on_one_disk_or_two() {
    for (has_follower, emptied) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut group = blank_group(3);
        let leader = group.leader().expect("it serves");
        let [follower, blank] = [1, 2].map(|it| (leader + it) % 3);
        group.isolate(if has_follower { blank } else { leader });
        let command = group.propose(leader).expect("it leads");
        group.run(3000);
        (0..3).for_each(|server| drop(leave_in_format_7(&mut group, server)));
        group.heal();
        if emptied {
            group.wipe(follower);
        }
        (0..3).for_each(|server| group.start(server));
        wait_until_all_serve(&mut group);
        let Position { index, .. } = command;
        group.wait_until("all apply it", |it| (0..3).all(|at| it.replica(at).applied() >= index));
        assert!((0..3).all(|server| !group.replica(server).is_blank()), "the command is lost");
    }
}
