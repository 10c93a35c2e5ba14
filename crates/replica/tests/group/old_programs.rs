//! Backups from an exclusion run programs from before 0.5, and the readmitted third doesn't.
//!
//! The present code plays those programs. What it would do to stop itself is never reached, since it
//! isn't told of the readmission. The case `two_old_disks_of_0_3_meet_the_third` has the real ones.

use huddle_replica::Wait;
use huddle_wire::ServerId;
use huddle_wire::version::FormatVersion;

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
    for partner_dies in [false, true] {
        let mut group = Group::started_in(FORMAT);
        group.servers[2].old_peers = vec![ServerId(0), ServerId(1)];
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
