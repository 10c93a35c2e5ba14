//! Server 1 gets a backup from an abandoned start of its cell, which has entries and no command.

use huddle_replica::{Position, Wait};
use huddle_store::memory_disk::Image;
use huddle_wire::ServerId;
use huddle_wire::version::{FormatVersion, WIRE_VERSION};

use crate::group::Group;

const OLD_FORMAT: FormatVersion = FormatVersion(6);

fn unstarted_cell(format_version: FormatVersion) -> Group {
    let mut group = Group::unstarted(1);
    group.format_version = format_version;
    group.servers.iter_mut().for_each(|it| it.config.doubts_bootstrap = true);
    group
}

fn started_cell(format_version: FormatVersion) -> Group {
    let mut group = unstarted_cell(format_version);
    (0..3).for_each(|server| group.start(server));
    group.settle();
    group
}

/// It has one entry in each term, and has applied them all.
fn blank_backup(format_version: FormatVersion, terms: u64) -> (Image, Position) {
    let mut group = unstarted_cell(format_version);
    group.servers.iter_mut().for_each(|it| it.skips_empty_entries = true);
    for term in 1..=terms {
        (0..3).for_each(|server| group.start(server));
        group.wait_until("it has applied", |group| group.replica(1).applied() == term);
        group.run(1000);
    }
    group.run(30_000);
    (group.servers[1].disk.image(), group.replica(1).last())
}

fn restore(group: &mut Group, backup: Image) {
    group.crash(1);
    group.servers[1].disk.restore(backup);
    group.start(1);
}

/// The rules for its own disk are all that an old program lacks here.
fn run_old_program(group: &mut Group) {
    group.servers[1].config.doubts_bootstrap = false;
    [0, 2].into_iter().for_each(|server| group.servers[server].old_peers = vec![ServerId(1)]);
}

fn with_data(format_version: FormatVersion) -> Group {
    let mut group = started_cell(format_version);
    group.write(5);
    group.settle();
    group.run(1000);
    group
}

/// As a server does.
fn empty_blank_fork(group: &mut Group) {
    group.wait_until("the blank disk stops", |group| group.replica(1).is_blank_fork());
    group.wipe(1);
    group.start(1);
}

#[test]
fn a_later_blank_log_stops_beside_one_disk_with_data_and_a_successor() {
    let mut group = with_data(WIRE_VERSION);
    // Or the backup would know of a later life in that seat, and the successor would wait for that.
    for _ in 0..10 {
        group.start(2);
        group.settle();
    }
    (0..3).for_each(|server| group.crash(server));
    let successor = group.hand_over_by(2, Position::default());
    group.servers[successor].config.doubts_bootstrap = true;
    [successor, 0, 2].into_iter().for_each(|server| group.start(server));
    restore(&mut group, blank_backup(WIRE_VERSION, 8).0);
    empty_blank_fork(&mut group);
    group.write(1);
    group.settle();
}

#[test]
fn so_it_does_beside_an_excluded_server() {
    let mut group = with_data(WIRE_VERSION);
    group.crash(2);
    group.run(10_000);
    group.start(0);
    restore(&mut group, blank_backup(WIRE_VERSION, 8).0);
    empty_blank_fork(&mut group);
    group.start(2);
    group.write(1);
    group.settle();
}

#[test]
fn beside_an_empty_disk_the_override_then_brings_the_data_back() {
    let mut group = with_data(WIRE_VERSION);
    group.wipe(2);
    [0, 2].into_iter().for_each(|server| group.start(server));
    restore(&mut group, blank_backup(WIRE_VERSION, 8).0);
    empty_blank_fork(&mut group);
    group.run(10_000);
    assert_eq!(group.replica(0).wait(), Some(Wait::SoundDisk));
    group.servers[0].config.trust_own_disk = true;
    group.start(0);
    group.write(1);
    group.settle();
}

#[test]
fn so_it_does_beside_a_dead_server() {
    let mut group = with_data(WIRE_VERSION);
    group.crash(2);
    group.servers[0].config.trust_own_disk = true;
    group.start(0);
    restore(&mut group, blank_backup(WIRE_VERSION, 8).0);
    empty_blank_fork(&mut group);
    group.write(1);
    group.start(2);
    group.settle();
}

/// It names the end of the log that it is about to fetch.
#[test]
fn a_successor_is_not_taken_for_a_blank_candidate() {
    let mut group = with_data(WIRE_VERSION);
    group.cut(0, 1);
    group.write(5);
    group.run(300);
    group.crash(0);
    let successor = group.hand_over_by(2, Position::default());
    group.servers[successor].sync_millis = 100;
    group.wait_until("it leads", |group| group.leader() == Some(successor));
}

#[test]
fn under_an_old_program_it_wins_no_election() {
    let mut group = with_data(OLD_FORMAT);
    run_old_program(&mut group);
    restore(&mut group, blank_backup(OLD_FORMAT, 8).0);
    group.servers[1].is_unchecked = true;
    group.wait_until("it joins", |group| group.joined(1));
    for _ in 0..20 {
        let leader = group.leader().filter(|&it| it != 1);
        leader.into_iter().for_each(|it| group.servers[it].paused = true);
        group.run(1500);
        let is_blank = group.replica(1).table().get(b"digest").is_none();
        assert!(!is_blank || group.replica(1).leader() != Some(ServerId(1)), "a blank disk leads");
        group.servers.iter_mut().for_each(|it| it.paused = false);
        group.run(1500);
    }
    group.write(1);
}

/// The cell's log has a command at index 2, and then the entry that ends the backup's.
fn with_matching_backup(format_version: FormatVersion, later_writes: usize) -> (Group, Image) {
    let (backup, last) = blank_backup(format_version, 3);
    let mut group = started_cell(format_version);
    group.write(1);
    group.settle();
    // Term 2 has no entry: its candidate dies as soon as it stands.
    group.start(0);
    group.wait_until("one stands", |group| (0..3).any(|it| group.replica(it).term() == 2));
    group.run(group.servers[0].sync_millis + 1);
    (0..3).for_each(|server| group.start(server));
    group.wait_until("one leads", |group| group.leader().is_some());
    group.settle();
    assert_eq!(group.replica(0).last(), last, "set-up");
    group.write(later_writes);
    (group, backup)
}

#[test]
fn a_blank_log_that_seems_to_be_part_of_the_cells_is_replaced() {
    for later_writes in [0, 5] {
        let (mut group, backup) = with_matching_backup(WIRE_VERSION, later_writes);
        restore(&mut group, backup);
        group.settle();
    }
}

// Expected to fail: bug 163.
#[test]
#[should_panic(expected = "a table doesn't match the history")]
fn so_it_is_under_an_old_program() {
    let (mut group, backup) = with_matching_backup(OLD_FORMAT, 0);
    run_old_program(&mut group);
    restore(&mut group, backup);
    group.settle();
}

/// The cell's first command is on server 0 alone, which is cut off. Another has then won an election
/// and written its empty entry, and the third has died without it. Returns those two.
fn with_unsaved_first_command() -> (Group, usize, usize) {
    let mut group = unstarted_cell(WIRE_VERSION);
    group.servers.iter_mut().for_each(|it| it.skips_empty_entries = true);
    (0..3).for_each(|server| group.start(server));
    group.wait_until("all three serve", |group| (0..3).all(|it| group.may_read(it)));
    group.servers.iter_mut().for_each(|it| it.config.may_bootstrap = false);
    group.isolate(0);
    group.propose(0).unwrap();
    let has_won = |group: &Group, it: usize| group.replica(it).last().term == 2;
    group.wait_until("another wins", |group| has_won(group, 1) || has_won(group, 2));
    let (winner, third) = if has_won(&group, 1) { (1, 2) } else { (2, 1) };
    group.crash(third);
    group.run(1000);
    group.crash(0);
    group.heal();
    (group, winner, third)
}

fn assert_serves_with(mut group: Group, started: &[usize]) {
    started.iter().for_each(|&server| group.start(server));
    group.wait_until("the cell serves", |group| (0..3).all(|it| group.may_read(it)));
    group.write(1);
    group.run(1000);
    let digests = [0, 1, 2].map(|it| group.replica(it).table().get(b"digest"));
    assert!(digests.iter().all(|it| it.is_some() && *it == digests[0]), "the tables differ");
}

#[test]
fn a_sound_blank_disk_that_has_joined_keeps_nobody_waiting() {
    let (group, _, third) = with_unsaved_first_command();
    assert_serves_with(group, &[0, third]);
}

#[test]
fn nor_does_it_beside_an_empty_disk() {
    let (mut group, _, third) = with_unsaved_first_command();
    group.wipe(third);
    assert_serves_with(group, &[0, third]);
}

// Expected to fail: bug 163.
#[test]
#[should_panic(expected = "waited a minute until the cell serves")]
fn nor_does_it_beside_an_empty_disk_if_it_has_restarted() {
    let (mut group, winner, third) = with_unsaved_first_command();
    group.wipe(third);
    assert_serves_with(group, &[0, winner, third]);
}

#[test]
fn the_override_ends_that_wait() {
    let (mut group, winner, third) = with_unsaved_first_command();
    group.wipe(third);
    (0..3).for_each(|server| group.start(server));
    group.wait_until("the blank disk stops", |group| group.replica(winner).is_blank_fork());
    group.wipe(winner);
    group.servers[0].config.trust_own_disk = true;
    assert_serves_with(group, &[0, winner]);
}

#[test]
fn a_backup_that_has_joined_under_an_old_program_is_not_copied_to_an_empty_disk() {
    let mut group = with_data(OLD_FORMAT);
    run_old_program(&mut group);
    group.wipe(2);
    [0, 2].into_iter().for_each(|server| group.start(server));
    restore(&mut group, blank_backup(OLD_FORMAT, 8).0);
    group.servers[1].is_unchecked = true;
    group.run(20_000);
    assert_eq!([0, 1, 2].map(|it| group.joined(it)), [false, true, false]);
}

// Expected to fail: bug 163. The abandoned start's exclusion still counts.
#[test]
#[should_panic(expected = "two blank disks serve")]
fn a_backup_and_a_blank_disk_wait_for_the_one_that_the_first_start_excluded() {
    let mut first = unstarted_cell(WIRE_VERSION);
    first.servers.iter_mut().for_each(|it| it.skips_empty_entries = true);
    (0..3).for_each(|server| first.start(server));
    first.wait_until("all three serve", |group| (0..3).all(|it| group.may_read(it)));
    first.crash(0);
    first.run(30_000);

    let mut group = unstarted_cell(WIRE_VERSION);
    group.servers.iter_mut().for_each(|it| it.skips_empty_entries = true);
    (0..3).for_each(|server| group.start(server));
    group.wait_until("all three serve", |group| (0..3).all(|it| group.may_read(it)));
    group.servers.iter_mut().for_each(|it| it.config.may_bootstrap = false);
    group.crash(2);
    group.write(5);
    group.crash(0);
    restore(&mut group, first.servers[1].disk.image());
    group.start(2);
    for _ in 0..30_000 {
        group.run(1);
        assert!(!(group.joined(1) && group.joined(2)), "two blank disks serve");
    }
}
