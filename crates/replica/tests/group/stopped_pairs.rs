//! Two old disks hear a readmitted third that hides its return from them, as in `old_programs`.

use huddle_replica::{Position, Wait};
use huddle_wire::ServerId;
use huddle_wire::replica::ReplicaMessage;
use huddle_wire::version::FormatVersion;

use crate::forks::{go_on_apart, with_two_old_disks};
use crate::group::Group;

const FORMAT: FormatVersion = FormatVersion(6);

/// Server 0 passes for an old program.
fn start_third(group: &mut Group) {
    group.heal();
    group.servers[2].old_peers = vec![ServerId(0)];
    group.start(2);
}

#[test]
fn an_old_disk_waits_for_a_third_that_answers_with_a_later_log() {
    let mut group = with_two_old_disks(FORMAT);
    start_third(&mut group);
    group.cuts.insert((2, 0));
    // It hears nothing, so it joins. By itself it is no quorum.
    group.servers[0].is_unchecked = true;
    group.run(30_000);
    assert_eq!((group.joined(1), group.leader()), (false, None));
    assert_eq!(group.replica(1).wait(), Some(Wait::HeldBack(ServerId(2))));
}

#[test]
fn two_old_disks_that_the_third_has_stopped_do_not_join() {
    let mut group = with_two_old_disks(FORMAT);
    start_third(&mut group);
    group.run(2000);
    group.crash(2);
    group.run(30_000);
    assert!(!group.joined(0) && !group.joined(1), "a stopped disk takes part");
}

#[test]
fn two_that_had_gone_on_leave_and_stay_out_after_the_upgrade() {
    let mut group = with_two_old_disks(FORMAT);
    go_on_apart(&mut group, &[0, 1]);
    start_third(&mut group);
    for step in 0..3 {
        group.run(20_000);
        assert!(!group.joined(0) && !group.joined(1), "a stopped disk takes part");
        assert_eq!(group.replica(1).wait(), Some(Wait::HeldBack(ServerId(2))));
        group.servers[2].old_peers.clear();
        match step {
            0 => group.end_upgrade(),
            _ => (0..3).for_each(|server| group.start(server)),
        }
    }
}

#[test]
fn the_override_lets_a_stopped_pair_go_on_without_the_third() {
    let mut group = with_two_old_disks(FORMAT);
    go_on_apart(&mut group, &[0, 1]);
    start_third(&mut group);
    group.run(5000);
    group.crash(2);
    group.servers[0].config.trust_own_disk = true;
    group.start(0);
    group.wait_until("both serve", |group| (0..2).all(|it| group.may_read(it)));
}

/// Only server 0 hears the third. As an old program it makes nothing of the third's later log.
fn run_with_old_program_between(group: &mut Group, millis: u64) {
    group.cut(1, 2);
    group.cuts.insert((2, 0));
    for _ in 0..millis {
        group.run(1);
        for mut packet in group.take_swallowed((2, 0), |_| true) {
            if let ReplicaMessage::Welcome { status, .. } = &mut packet.2 {
                status.last = Position::default();
            }
            group.deliver(packet);
        }
    }
}

#[test]
fn two_old_disks_do_not_serve_if_only_the_old_program_hears_the_third() {
    let mut group = with_two_old_disks(FORMAT);
    start_third(&mut group);
    group.servers[..2].iter_mut().for_each(|it| it.is_unchecked = true);
    for _ in 0..300 {
        run_with_old_program_between(&mut group, 100);
        assert_eq!(group.leader(), None, "two old disks serve");
    }
    assert_eq!(group.replica(2).wait(), Some(Wait::OldDisk(ServerId(0))));
}

// Expected to fail: bug 165.
#[test]
#[should_panic(expected = "two old disks serve")]
fn nor_do_two_that_join_at_once() {
    let mut group = with_two_old_disks(FORMAT);
    start_third(&mut group);
    for server in 0..2 {
        // As 0.3, which doesn't wait for an excluded third.
        group.servers[server].config.timing.exclude_after = group.timing.renew;
        group.servers[server].is_unchecked = true;
        group.start(server);
    }
    for _ in 0..300 {
        run_with_old_program_between(&mut group, 10);
        assert_eq!(group.leader(), None, "two old disks serve");
    }
}

#[test]
fn two_that_had_gone_on_stop_if_only_the_old_program_hears_the_third() {
    let mut group = with_two_old_disks(FORMAT);
    go_on_apart(&mut group, &[0, 1]);
    start_third(&mut group);
    run_with_old_program_between(&mut group, 3000);
    for _ in 0..300 {
        assert_eq!(group.leader(), None, "two old disks serve");
        run_with_old_program_between(&mut group, 100);
    }
}

#[test]
fn one_backup_that_was_stopped_so_catches_up_when_its_partner_returns() {
    for backup_dies in [false, true] {
        let mut group = Group::started_in(FORMAT);
        group.servers[2].old_peers = vec![ServerId(0)];
        group.crash(2);
        group.run(10_000);
        let backup = group.servers[0].disk.image();
        group.start(2);
        group.write(5);
        group.settle();
        group.isolate(1);
        group.crash(0);
        group.servers[0].disk.restore(backup);
        group.start(0);
        group.run(20_000);
        group.heal();
        if backup_dies {
            group.crash(0);
            group.write(1);
            group.start(0);
        }
        group.write(1);
        group.settle();
    }
}
