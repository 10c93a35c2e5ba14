//! One server restarts or is replaced while a second has died too lately to be excluded, or hangs.

use crate::group::Group;

/// Less than it takes to exclude a silent server.
const SOON_MILLIS: u64 = 3000;

fn with_writes() -> Group {
    let mut group = Group::started();
    group.write(5);
    group
}

#[track_caller]
fn assert_serves_soon(group: &mut Group, returner: usize) {
    let began = group.millis;
    group.wait_until("it joins", |group| group.joined(returner));
    group.wait_until("it or the survivor leads", |group| group.leader().is_some());
    group.run(700);
    group.write(1);
    assert!(group.millis - began < SOON_MILLIS, "it took {} ms", group.millis - began);
}

#[test]
fn even_a_graceful_restart_waits_for_a_server_that_has_just_died() {
    for (dead, step, is_old) in (0..12).map(|case| (case % 3, 1 + case / 3 % 2, case >= 6)) {
        let (mut group, restarted) = (with_writes(), (dead + step) % 3);
        let backup = group.servers[restarted].disk.image();
        group.crash(dead);
        group.run(1000);
        group.write(5);
        group.stop(restarted);
        if is_old {
            group.servers[restarted].disk.restore(backup);
        }
        group.start(restarted);
        group.run(20_000);
        assert!(!group.joined(restarted));
        group.start(dead);
        group.settle();
    }
}

#[test]
fn a_crashed_server_waits_because_its_disk_may_be_old() {
    let mut group = with_writes();
    group.crash(2);
    group.run(1000);
    group.start(1);
    group.run(20_000);
    assert!(!group.joined(1));
}

#[test]
fn a_server_waits_if_neither_its_disk_nor_the_survivor_has_all_that_it_had() {
    let mut group = with_writes();
    let backup = group.servers[0].disk.image();
    // Server 1 gets no entries.
    group.cuts.insert((0, 1));
    group.write(5);
    group.crash(2);
    group.run(1000);
    group.heal();
    group.crash(0);

    group.servers[0].disk.restore(backup);
    group.start(0);
    group.run(20_000);
    assert!(!group.joined(0));

    group.start(2);
    group.settle();
}

#[test]
fn an_earlier_graceful_stop_does_not_excuse_an_old_disk() {
    let mut group = with_writes();
    group.stop(1);
    let backup = group.servers[1].disk.image();
    group.start(1);
    group.settle();
    group.isolate(0);
    group.run(1000);
    group.write(5);

    group.crash(2);
    group.crash(1);
    group.servers[1].disk.restore(backup);
    group.heal();
    group.start(1);
    group.run(20_000);
    assert!(!group.joined(1));
}

#[test]
fn a_stopped_server_waits_for_a_peer_that_is_cut_off() {
    let mut group = with_writes();
    group.stop(1);
    group.isolate(0);
    group.start(1);
    group.run(20_000);
    assert!(!group.joined(1));
}

#[test]
fn a_server_restarts_beside_one_whose_syncs_hang() {
    for (hung, step, is_long) in (0..12).map(|case| (case % 3, 1 + case / 3 % 2, case >= 6)) {
        let (mut group, restarted) = (with_writes(), (hung + step) % 3);
        group.servers[hung].sync_millis = u64::MAX;
        group.write(5);
        group.crash(restarted);
        group.run(if is_long { 10_000 } else { 0 });
        group.start(restarted);
        group.wait_until("it joins", |group| group.joined(restarted));
        group.run(SOON_MILLIS);
        group.write(5);

        group.servers[hung].sync_millis = 2;
        group.settle();
    }
}

#[test]
fn a_leader_whose_syncs_hang_excludes_nobody() {
    let mut group = with_writes();
    group.crash(1);
    group.servers[0].sync_millis = u64::MAX;
    group.propose(0).unwrap();
    group.run(10_000);
    group.start(1);
    group.run(SOON_MILLIS);
    group.write(1);
}

/// Servers 0 and 2 have entries that server 1 lacks. Server 2's seat then goes to a spare.
fn with_seat_moved_beside_a_lagging_server() -> (Group, usize) {
    let mut group = with_writes();
    group.isolate(1);
    group.write(300);
    let spare = group.hand_over(2);
    (group, spare)
}

#[test]
fn a_successor_copies_what_only_the_former_holder_still_has() {
    let (mut group, _) = with_seat_moved_beside_a_lagging_server();
    group.wipe(0);
    group.start(0);
    group.heal();
    group.settle();
    group.write(1);
}

#[test]
fn an_old_disk_beside_a_successor_does_not_undo_the_change_of_seats() {
    let mut group = with_writes();
    let backup = group.servers[0].disk.image();
    group.isolate(1);
    group.write(5);
    let spare = group.hand_over(2);
    group.crash(0);
    group.servers[0].disk.restore(backup);
    group.start(0);
    group.heal();
    group.isolate(2);
    group.run(20_000);
    assert!(!group.joined(0) && !group.joined(spare));

    group.heal();
    group.settle();
}

#[test]
fn a_successor_does_without_a_dead_peer_only_in_its_first_incarnation() {
    let (mut group, spare) = with_seat_moved_beside_a_lagging_server();
    group.crash(0);
    group.heal();
    assert_serves_soon(&mut group, spare);

    group.start(0);
    group.settle();
    group.isolate(1);
    group.write(5);
    group.crash(0);
    group.wipe(spare);
    group.start(spare);
    group.heal();
    group.run(20_000);
    assert!(!group.joined(spare));
}

#[test]
fn a_later_term_does_not_pass_for_the_entry_that_changed_the_seats() {
    let mut group = with_writes();
    let backups = [0, 1, 2].map(|server| group.servers[server].disk.image());
    group.isolate(0);
    let (entry, term) = (group.propose(0).unwrap(), group.replica(0).term());

    // One of the others wins an election, but its first entry reaches nobody.
    group.wait_until("one campaigns", |group| (1..3).any(|it| group.replica(it).term() > term));
    let (winner, voter) = if group.replica(1).term() > term { (1, 2) } else { (2, 1) };
    group.wait_until("the other votes", |group| group.replica(voter).term() > term);
    group.cuts.insert((winner, voter));
    group.wait_until("it wins", |group| group.replica(winner).last_index() == entry.index);
    group.heal();
    group.isolate(winner);
    group.wait_until("server 0 commits the entry", |group| group.checker.is_applied(entry));

    group.hand_over_by(0, entry);
    group.crash(voter);
    group.servers[voter].disk.restore(backups.into_iter().nth(voter).unwrap());
    group.start(voter);
    group.heal();
    group.settle();
}
