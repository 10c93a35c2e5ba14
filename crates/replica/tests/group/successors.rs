//! A cell's seat changes hands. No entry of its own log says so.

use huddle_replica::{Position, Wait};
use huddle_wire::replica::Body;
use huddle_wire::replica::ReplicaMessage::Linked;
use huddle_wire::{SeatChange, ServerId};

use crate::group::Group;

#[test]
fn an_old_disk_beside_a_successor_waits_for_the_former_holder() {
    for successor_restarts in [false, true] {
        let mut group = Group::started();
        let backup = group.servers[0].disk.image();
        group.isolate(1);
        group.write(5);
        group.crash(0);
        group.servers[0].disk.restore(backup);
        let successor = group.hand_over_by(2, Position::default());
        group.heal();
        group.isolate(2);
        group.start(0);
        group.run(20_000);
        assert_eq!(group.replica(successor).wait(), Some(Wait::Answer(ServerId(2))));

        // It hears the former holder's answer, and nothing else from it.
        group.cuts.remove(&(successor, 2));
        group.run_losing(1000, (2, successor), |it| matches!(it, Linked { .. }));
        group.isolate(2);
        if successor_restarts {
            group.start(successor);
        }
        group.run(20_000);
        assert_eq!(group.leader(), None);

        group.heal();
        group.settle();
    }
}

#[test]
fn a_successor_does_not_take_a_thawed_leaders_log_for_all_that_was_saved() {
    let mut group = Group::started();
    assert_eq!(group.leader(), Some(0));
    let backup = group.servers[1].disk.image();
    let frozen = group.servers[0].replica.take();
    group.servers[0].clock_rate = 0;
    group.write(5);

    [1, 2].into_iter().for_each(|server| group.crash(server));
    group.servers[1].disk.restore(backup);
    let successor = group.hand_over_by(2, Position::default());
    group.start(1);
    group.run(1000);
    // The checker would object to its lease.
    let thawed = &mut group.servers[0];
    (thawed.replica, thawed.clock_rate, thawed.is_unchecked) = (frozen, 1000, true);
    group.run(20_000);
    assert_eq!(group.replica(successor).wait(), Some(Wait::Answer(ServerId(2))));

    group.servers[0].is_unchecked = false;
    group.start(2);
    group.settle();
}

#[test]
fn a_dead_servers_successor_needs_nothing_from_it_after_a_power_cut() {
    for dead_millis in [1000, 10_000] {
        let mut group = Group::started();
        group.write(500);
        group.crash(2);
        group.run(dead_millis);
        let successor = group.hand_over_by(2, Position::default());
        group.run_losing(500, (0, successor), |it| {
            matches!(it, Linked { body: Body::Pulled(_), .. })
        });
        group.heal();
        [0, 1, successor].into_iter().for_each(|server| group.start(server));
        group.settle();
    }
}

#[test]
fn two_empty_disks_are_noticed_beside_the_former_holders() {
    let mut group = Group::started();
    let successor = group.hand_over_by(2, Position::default());
    group.isolate(2);
    group.settle();
    group.isolate(1);
    group.write(5);

    group.heal();
    [0, successor].into_iter().for_each(|server| group.wipe(server));
    [0, successor].into_iter().for_each(|server| group.start(server));
    group.run(20_000);
    assert_eq!(group.replica(successor).wait(), Some(Wait::SoundDisk));
}

#[test]
fn a_server_that_gets_its_seat_back_counts_as_a_successor() {
    let mut group = Group::started();
    group.crash(2);
    let interim = group.hand_over_by(2, Position::default());
    group.settle();
    group.isolate(1);
    group.write(5);

    let (former, successor) = (ServerId(interim as u32), ServerId(2));
    group.seats.change = Some(SeatChange { former, successor, entry: Position::default() });
    (group.seats.generation, group.seats.servers[2]) = (2, successor);
    group.servers[2].config.seats = group.seats;
    group.wipe(0);
    group.heal();
    [0, 2].into_iter().for_each(|server| group.start(server));
    group.settle();
}

#[test]
fn a_successor_that_loses_its_disk_after_its_claim_waits_beside_an_empty_disk() {
    let mut group = Group::started();
    group.write(5);
    group.run(1000);
    group.wipe(1);
    let successor = group.hand_over(2);
    group.start(1);
    group.wait_until("the successor claims", |it| it.replica(successor).life().is_some());
    group.cut(2, successor);
    group.run(1000);
    assert!(!group.joined(1) && !group.joined(successor));

    group.wipe(successor);
    group.heal();
    group.start(successor);
    group.run(20_000);
    assert_eq!(group.replica(successor).wait(), Some(Wait::SoundDisk));

    group.recover(&[0, 1, successor]);
    group.settle();
    group.write(1);
}
