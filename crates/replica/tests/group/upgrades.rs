//! Rejoining while the cluster still uses an earlier format, and just after.

use huddle_replica::Wait;
use huddle_wire::version::FormatVersion;

use crate::group::Group;

fn longest_without_leader(group: &mut Group, millis: u64) -> u64 {
    let (mut longest, mut gap) = (0, 0);
    for _ in 0..millis {
        group.run(1);
        gap = if group.leader().is_some() { 0 } else { gap + 1 };
        longest = gap.max(longest);
    }
    longest
}

#[test]
fn one_death_long_after_an_upgrade_beside_a_dead_server_stops_nothing() {
    let mut group = Group::started_in(FormatVersion(6));
    group.crash(2);
    group.run(10_000);
    for server in [0, 1] {
        group.stop(server);
        group.start(server);
        group.write(1);
    }
    group.start(2);
    group.settle();
    group.end_upgrade();
    group.write(5);
    group.run(60_000);

    group.crash(2);
    let gap = longest_without_leader(&mut group, 30_000);
    assert!(gap < 2000, "no leader for {gap} ms");
}

#[test]
fn during_an_upgrade_one_death_beside_slow_disks_does_not_stop_the_group_for_good() {
    let mut stuck = Vec::new();
    for version in [7, 6] {
        for sync_millis in [300, 500, 700, 1000, 1500, 2500] {
            let mut group = Group::started_in(FormatVersion(version));
            group.write(1);
            group.servers.iter_mut().for_each(|server| server.sync_millis = sync_millis);
            group.crash(0);
            group.run(20_000);
            group.servers.iter_mut().for_each(|server| server.sync_millis = 2);
            group.run(20_000);
            stuck.extend(group.leader().is_none().then_some((version, sync_millis)));
        }
    }
    assert_eq!(stuck, []);
}

#[test]
fn during_an_upgrade_a_short_cut_after_a_death_does_not_stop_the_group_for_good() {
    let mut group = Group::started_in(FormatVersion(6));
    group.crash(2);
    group.run(1000);
    group.cut(0, 1);
    group.run(2500);
    group.heal();
    group.write(1);
}

/// A coordinator of 0.3 names no former holder.
#[test]
fn an_old_disk_beside_a_successor_that_0_3_has_seated_loses_no_write() {
    let mut group = Group::started_in(FormatVersion(5));
    let backup = group.servers[0].disk.image();
    group.isolate(1);
    group.write(5);
    group.crash(0);
    group.replace(2);
    let seats = group.seats;
    group.replica_mut(2).set_seats(seats);
    group.servers[0].disk.restore(backup);
    group.start(0);
    group.heal();
    group.run(10_000);
}

#[test]
fn during_an_upgrade_a_power_cut_that_empties_a_former_spare_is_survived() {
    let mut group = Group::started_in(FormatVersion(6));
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
fn during_an_upgrade_the_override_on_the_excluded_server_keeps_the_survivors_writes() {
    let mut group = Group::started_in(FormatVersion(6));
    group.crash(2);
    group.run(10_000);
    group.start(0);
    group.write(5);
    group.crash(1);
    group.run(700);
    group.servers[2].config.trust_own_disk = true;
    group.start(2);
    group.run(10_000);
    assert_eq!(group.replica(0).wait(), None);
    group.write(1);
}

#[test]
fn two_backups_that_hear_of_the_upgrade_before_they_have_joined_wait_for_the_third() {
    for millis in 0..30 {
        let mut group = Group::started_in(FormatVersion(6));
        group.crash(2);
        group.run(10_000);
        let backups = [0, 1].map(|server| group.servers[server].disk.image());
        group.start(2);
        group.settle();
        group.end_upgrade();
        group.write(5);

        (0..3).for_each(|server| group.crash(server));
        group.format_version = FormatVersion(6);
        for (server, backup) in backups.into_iter().enumerate() {
            group.servers[server].disk.restore(backup);
            group.servers[server].is_unchecked = true;
            group.start(server);
        }
        group.run(millis);
        group.end_upgrade();
        for server in (0..2).cycle().take(100) {
            // A server answers reads between any two steps of its replica.
            group.servers[server].tick();
            let now = group.servers[server].now;
            group.replica_mut(server).advance(now);
            assert!(!group.joined(server), "an old disk joined, at {millis} ms");
        }
    }
}

#[test]
fn two_backups_from_before_the_upgrade_stop_when_the_third_returns() {
    for restarts in [false, true] {
        let mut group = Group::started_in(FormatVersion(6));
        group.crash(2);
        group.run(10_000);
        let backups = [0, 1].map(|server| group.servers[server].disk.image());
        group.start(2);
        group.settle();
        group.end_upgrade();
        group.write(5);

        (0..3).for_each(|server| group.crash(server));
        group.format_version = FormatVersion(6);
        for (server, backup) in backups.into_iter().enumerate() {
            group.servers[server].disk.restore(backup);
            group.servers[server].is_unchecked = true;
            group.start(server);
        }
        group.run(11_000);
        if restarts {
            (0..2).for_each(|server| group.start(server));
        }
        group.end_upgrade();
        group.start(2);
        group.run(20_000);
        assert!((0..2).all(|server| group.replica(server).wait() == Some(Wait::Forked)));
    }
}

/// A server saves that it is new before it saves the map.
#[test]
fn during_an_upgrade_an_old_disk_meets_a_successor_that_crashed_before_its_first_sync() {
    let mut group = Group::started_in(FormatVersion(6));
    let backup = group.servers[0].disk.image();
    group.isolate(1);
    group.write(5);
    let successor = group.hand_over_by(2, Default::default());
    [0, 2, successor].into_iter().for_each(|server| group.crash(server));
    group.servers[0].disk.restore(backup);
    group.heal();
    group.servers[successor].config.is_new_holder = true;
    [0, successor].into_iter().for_each(|server| group.start(server));
    group.run(10_000);
}

#[test]
fn during_an_upgrade_two_old_disks_wait_for_a_third_that_is_cut_off_for_a_moment() {
    let mut group = crate::forks::with_two_old_disks(FormatVersion(6));
    group.run(5000);
    group.heal();
    group.settle();
    group.write(1);
}

#[test]
fn during_an_upgrade_one_restart_beside_an_exclusion_is_not_delayed() {
    let mut group = Group::started_in(FormatVersion(6));
    group.crash(2);
    group.run(10_000);
    for server in [0, 1] {
        group.start(server);
        assert!(group.wait_until("it joins", |group| group.joined(server)) < 500);
    }
}

/// Its era was never told to a peer, as in a revived group.
#[test]
fn a_sound_disk_that_was_paused_from_the_upgrades_end_until_a_seat_moved_goes_on() {
    let mut group = Group::started_in(FormatVersion(6));
    group.write(5);
    group.wipe(2);
    (0..3).for_each(|server| group.start(server));
    group.write(5);
    group.settle();
    group.servers[0].paused = true;
    group.end_upgrade();
    group.run(100);
    let successor = group.hand_over(2);
    group.wait_until("the successor joins", |group| group.joined(successor));
    group.servers[0].paused = false;
    group.run(5000);
    assert_ne!(group.replica(0).wait(), Some(Wait::Forked), "a sound disk has stopped");
    group.settle();
}

/// The former holder has no life yet, so its successor waits for both peers.
#[test]
fn so_it_does_if_the_seat_moved_at_the_instant_of_the_upgrades_end() {
    let mut group = Group::started_in(FormatVersion(6));
    group.write(5);
    group.wipe(2);
    (0..3).for_each(|server| group.start(server));
    group.write(5);
    group.settle();
    group.servers[0].paused = true;
    group.end_upgrade();
    group.hand_over(2);
    group.run(5000);
    group.servers[0].paused = false;
    group.settle();
}

#[test]
fn one_backup_from_a_restart_beside_a_dead_server_during_the_upgrade_catches_up() {
    let mut group = Group::started_in(FormatVersion(6));
    group.crash(2);
    group.run(10_000);
    group.start(0);
    group.write(5);
    let backup = group.servers[0].disk.image();
    group.start(2);
    group.settle();
    group.end_upgrade();
    group.crash(0);
    group.servers[0].disk.restore(backup);
    group.start(0);
    group.run(5000);
    assert_ne!(group.replica(0).wait(), Some(Wait::Forked), "one old disk has stopped");
}

#[test]
fn during_an_upgrade_one_death_just_after_another_server_has_rejoined_stops_nothing() {
    let mut stuck = Vec::new();
    for (restarted, dead) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        for millis in [0, 5, 20, 50, 100, 200] {
            let mut group = Group::started_in(FormatVersion(6));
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
fn during_an_upgrade_the_override_ends_the_wait_of_a_restart_beside_a_death() {
    let mut group = Group::started_in(FormatVersion(6));
    group.write(1);
    group.crash(2);
    group.start(1);
    group.run(10_000);
    assert_eq!(group.replica(0).wait(), Some(Wait::Answer(huddle_wire::ServerId(2))));
    group.servers[1].config.trust_own_disk = true;
    group.start(1);
    group.write(1);
}

#[test]
fn during_an_upgrade_two_old_disks_that_have_restarted_again_stop_when_the_third_returns() {
    let mut group = crate::forks::with_two_old_disks(FormatVersion(6));
    group.crash(2);
    crate::forks::go_on_apart(&mut group, &[0, 1]);
    (0..2).for_each(|server| group.start(server));
    group.servers[2].is_unchecked = true;
    group.heal();
    group.start(2);
    group.run(20_000);
    assert_eq!(group.leader(), None, "two old disks go on beside the third");
}

#[test]
fn during_an_upgrade_a_revived_disk_stops_though_it_hears_of_one_change_at_a_time() {
    let mut group = Group::started_in(FormatVersion(6));
    group.write(5);
    let backup = group.servers[0].disk.image();
    let changes = [1, 2].map(|seat| {
        group.crash(seat);
        let successor = group.hand_over_by(seat, Default::default());
        group.settle();
        (successor, group.seats)
    });
    group.write(5);
    changes.into_iter().for_each(|(server, _)| group.crash(server));
    group.crash(0);
    group.wipe(2);
    group.servers[0].disk.restore(backup);
    (0..3).for_each(|server| group.start(server));
    crate::forks::go_on_apart(&mut group, &[0, 1, 2]);

    for (_, seats) in changes {
        group.replica_mut(0).set_seats(seats);
        group.run(100);
    }
    assert_eq!(group.replica(0).wait(), Some(Wait::Forked), "a revived disk passes for merely old");
}
