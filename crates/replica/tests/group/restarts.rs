//! Restarts and short faults just before or after a death.

use huddle_replica::Wait;

use crate::group::Group;

#[test]
fn one_death_beside_slow_disks_does_not_stop_the_group_for_good() {
    let mut stuck = Vec::new();
    for sync_millis in [300, 500, 700, 1000, 1500, 2500] {
        let mut group = Group::started();
        group.write(1);
        group.servers.iter_mut().for_each(|server| server.sync_millis = sync_millis);
        group.crash(0);
        group.run(20_000);
        group.servers.iter_mut().for_each(|server| server.sync_millis = 2);
        group.run(20_000);
        stuck.extend(group.leader().is_none().then_some(sync_millis));
    }
    assert_eq!(stuck, []);
}

#[test]
fn a_short_cut_after_a_death_does_not_stop_the_group_for_good() {
    let mut group = Group::started();
    group.crash(2);
    group.run(1000);
    group.cut(0, 1);
    group.run(2500);
    group.heal();
    group.write(1);
}

/// Stored seats may name no former holder.
#[test]
fn an_old_disk_beside_a_successor_that_the_seats_do_not_name_loses_no_write() {
    let mut group = Group::started();
    let backup = group.servers[0].disk.image();
    group.isolate(1);
    group.write(5);
    group.crash(0);
    let successor = group.replace(2);
    group.wipe(successor);
    group.servers[successor].config.is_new_holder = true;
    group.start(successor);
    let seats = group.seats;
    group.replica_mut(2).set_seats(seats);
    group.servers[0].disk.restore(backup);
    group.start(0);
    group.heal();
    group.run(10_000);
}

#[test]
fn a_power_cut_that_empties_a_former_spare_is_survived() {
    let mut group = Group::started();
    group.crash(2);
    group.run(10_000);
    let spare = group.hand_over(2);
    group.settle();
    group.write(5);
    group.wipe(spare);
    [0, 1, spare].into_iter().for_each(|server| group.start(server));
    group.settle();
}

#[test]
fn a_recovery_with_the_excluded_server_keeps_the_survivors_writes() {
    let mut group = Group::started();
    group.crash(2);
    group.run(10_000);
    group.start(0);
    group.write(5);
    group.crash(1);
    group.run(700);
    group.start(2);
    let saved = group.checker.last_applied();
    group.recover(&[2, 0]);
    assert!(group.checker.is_applied(saved));
    group.run(10_000);
    assert_eq!(group.replica(0).wait(), None);
    group.write(1);
}

#[test]
fn an_old_disk_meets_a_successor_that_crashed_before_its_first_sync() {
    let mut group = Group::started();
    let backup = group.servers[0].disk.image();
    group.isolate(1);
    group.write(5);
    let successor = group.hand_over_by(2, Default::default());
    [0, 2, successor].into_iter().for_each(|server| group.crash(server));
    group.servers[0].disk.restore(backup);
    group.heal();
    [0, successor].into_iter().for_each(|server| group.start(server));
    group.run(10_000);
}

#[test]
fn one_restart_beside_an_exclusion_is_not_delayed() {
    let mut group = Group::started();
    group.crash(2);
    group.run(10_000);
    for server in [0, 1] {
        group.start(server);
        assert!(group.wait_until("it joins", |group| group.joined(server)) < 500);
    }
}

#[test]
fn one_death_just_after_another_server_has_rejoined_stops_nothing() {
    let mut stuck = Vec::new();
    for (restarted, dead) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        for millis in [0, 5, 20, 50, 100, 200] {
            let mut group = Group::started();
            group.write(1);
            group.run(millis);
            group.start(restarted);
            group.wait_until("it joins", |group| group.joined(restarted));
            group.run(millis);
            group.crash(dead);
            group.run(15_000);
            stuck.extend(group.leader().is_none().then_some((restarted, dead, millis)));
        }
    }
    assert_eq!(stuck, []);
}

#[test]
fn a_recovery_ends_the_wait_of_a_restart_beside_a_death() {
    let mut group = Group::started();
    group.write(1);
    group.crash(2);
    group.start(1);
    group.run(10_000);
    assert_eq!(group.replica(1).wait(), Some(Wait::Answer(huddle_wire::ServerId(2))));
    group.recover(&[0, 1]);
    group.write(1);
}

#[test]
fn two_old_disks_that_have_restarted_again_stop_when_the_third_returns() {
    let mut group = crate::forks::with_two_seeded_backups();
    group.crash(2);
    crate::forks::go_on_apart(&mut group, &[0, 1]);
    (0..2).for_each(|server| group.start(server));
    group.servers[2].is_unchecked = true;
    group.heal();
    group.start(2);
    group.run(20_000);
    assert_eq!(group.leader(), None, "two old disks go on beside the third");
}
