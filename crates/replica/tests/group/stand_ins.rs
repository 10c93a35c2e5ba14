//! A server is paused, another machine takes over with its id, and the first wakes.

use huddle_replica::{Position, Wait};
use huddle_wire::ServerId;
use huddle_wire::replica::{Body, RaftMessage, ReplicaMessage};

use crate::group::Group;

/// Server 0 and the stand-in for server 2 have saved writes that server 1 and the first machine lack.
fn with_writes_by_a_stand_in() -> Group {
    let mut group = Group::started();
    group.write(5);
    group.start_stand_in(2);
    group.settle();
    group.isolate(1);
    group.write(5);
    group
}

/// The first machine wakes, and meets only server 1.
#[track_caller]
fn assert_it_waits_for_server_0(mut group: Group) {
    group.swap_machines(2);
    group.heal();
    group.isolate(0);
    group.run(5000);
    assert!(!group.joined(2));

    group.heal();
    group.settle();
    group.write(1);
}

#[test]
fn a_paused_server_rejoins_before_it_votes() {
    assert_it_waits_for_server_0(with_writes_by_a_stand_in());
}

#[test]
fn it_does_so_even_if_its_peers_have_restarted_since() {
    let mut group = Group::started();
    group.start_stand_in(2);
    group.settle();
    (0..2).for_each(|server| group.start(server));
    group.settle();
    group.isolate(1);
    group.wait_until("server 1 doesn't lead", |group| group.leader() != Some(1));
    group.write(5);
    assert_it_waits_for_server_0(group);
}

#[test]
fn a_paused_server_learns_of_its_stand_in_together_with_a_readmission() {
    let mut group = Group::started();
    group.isolate(1);
    group.run(10_000);
    group.start_stand_in(2);
    group.wait_until("the stand-in joins", |group| group.joined(2));

    // Server 1 is readmitted, and never hears from the stand-in.
    group.heal();
    group.cut(1, 2);
    group.cuts.remove(&(1, 2));
    group.run(3000);
    group.isolate(1);
    group.write(5);
    assert_it_waits_for_server_0(group);
}

#[test]
fn two_machines_start_at_once_at_one_address() {
    let mut group = Group::started();
    let meet_only = |group: &mut Group, peer: usize| {
        group.heal();
        group.cut(2, 1 - peer);
        group.run(150);
    };
    // Each machine is the last to greet one of the peers.
    group.start(2);
    meet_only(&mut group, 0);
    group.start_stand_in(2);
    meet_only(&mut group, 1);
    meet_only(&mut group, 0);
    group.swap_machines(2);
    meet_only(&mut group, 1);

    group.swap_machines(2);
    group.heal();
    group.isolate(1);
    group.run(300);
    if group.joined(2) {
        group.write(5);
    }
    group.swap_machines(2);
    group.heal();
    group.isolate(0);
    group.run(5000);
    group.heal();
    group.settle();
    group.write(1);
}

#[test]
fn a_superseded_machine_rejoins_though_the_peer_that_it_meets_has_restarted() {
    let mut group = Group::started();
    group.start_stand_in(2);
    group.wait_until("the stand-in joins", |group| group.joined(2));
    group.start(1);
    group.wait_until("it joins", |group| group.joined(1));
    group.isolate(1);
    group.write(5);
    group.swap_machines(2);
    group.heal();
    group.isolate(0);
    group.run(5000);
    group.heal();
    group.settle();
    group.write(1);
}

/// The first machine's clock stops once its leases have run out, so only its tokens can show that it was superseded.
fn start_stand_in_for_frozen(group: &mut Group, server: usize) {
    group.start_stand_in(server);
    group.run(1000);
    group.absent.as_mut().unwrap().clock_rate = 0;
    group.wait_until("the stand-in joins", |group| group.joined(server));
}

fn thaw(group: &mut Group, server: usize) {
    group.swap_machines(server);
    group.servers[server].clock_rate = 1000;
}

fn restart(group: &mut Group, server: usize, times: usize) {
    for _ in 0..times {
        group.start(server);
        group.wait_until("it joins", |group| group.joined(server));
    }
}

#[test]
fn a_superseded_machine_rejoins_though_its_peers_have_forgotten_it() {
    let mut group = Group::started();
    start_stand_in_for_frozen(&mut group, 2);
    restart(&mut group, 2, 20);
    group.run(500);
    group.isolate(1);
    group.write(5);
    thaw(&mut group, 2);
    group.heal();
    group.isolate(0);
    group.run(5000);
    assert_eq!(group.leader(), None);
    group.heal();
    group.settle();
}

/// Server 0 forgets the first machine because it restarts, or because the stand-in does so often.
#[test]
fn so_it_does_if_it_wakes_during_an_exclusion() {
    for (restarted, times) in [(2, 0), (2, 20), (0, 1)] {
        let mut group = Group::started();
        group.isolate(1);
        group.run(10_000);
        start_stand_in_for_frozen(&mut group, 2);
        restart(&mut group, restarted, times);
        group.write(5);

        // Server 1 is readmitted before either has got those entries.
        thaw(&mut group, 2);
        for millis in 0..3000 {
            if millis == 500 {
                group.heal();
            }
            group.cuts.extend([(0, 1), (0, 2)]);
            group.run(1);
            let arrives = |to| to == 2 || (to == 1 && millis >= 500);
            for packet in std::mem::take(&mut group.swallowed) {
                if packet.0 == 0 && arrives(packet.1) && !has_entries(&packet.2) {
                    group.deliver(packet);
                }
            }
        }
        group.heal();
        group.isolate(0);
        group.run(5000);
        group.heal();
        group.settle();
        group.write(1);
    }
}

#[test]
fn so_it_does_if_it_had_just_begun_an_exclusion() {
    let mut group = Group::started();
    group.isolate(1);
    group.wait_until("it begins", |group| group.replica(2).exclusions().count() == 1);
    group.heal();
    start_stand_in_for_frozen(&mut group, 2);
    restart(&mut group, 2, 20);
    group.run(500);
    group.isolate(0);
    group.wait_until("another leads", |group| group.leader().is_some_and(|it| it != 0));
    group.write(5);
    thaw(&mut group, 2);
    group.heal();
    group.isolate(1);
    group.run(5000);
    assert_eq!(group.leader(), None);
    group.heal();
    group.settle();
}

fn has_entries(message: &ReplicaMessage) -> bool {
    let ReplicaMessage::Linked { body, .. } = message else { return false };
    matches!(body, Body::Raft(RaftMessage::Append { .. }) | Body::Pulled(_))
}

#[test]
fn a_readmission_gives_a_superseded_machine_no_quorum() {
    let mut group = Group::started();
    let swap_and_meet_only = |group: &mut Group, peer: usize| {
        group.swap_machines(2);
        group.heal();
        group.cut(2, 1 - peer);
        group.run(300);
    };
    group.crash(1);
    group.run(10_000);
    group.start_stand_in(2);
    group.wait_until("the stand-in joins", |group| group.joined(2));
    // The first machine begins the readmission, and the stand-in ends it.
    group.start(1);
    [1, 0, 1, 0].into_iter().for_each(|peer| swap_and_meet_only(&mut group, peer));
    group.isolate(1);
    group.write(5);
    group.swap_machines(2);
    group.heal();
    group.isolate(0);
    group.run(5000);
    group.heal();
    group.settle();
    group.write(1);
}

/// Server 0 and the stand-in save writes that server 1 lacks. Then the seat moves, and only the first
/// machine and server 1 hear of that.
#[track_caller]
fn assert_the_successor_waits_for_server_0(mut group: Group) {
    group.isolate(1);
    group.write(5);
    group.swap_machines(2);
    let successor = group.hand_over_by(2, Position::default());
    group.heal();
    group.isolate(0);
    group.cut(1, 2);
    group.run(50);
    group.heal();
    group.isolate(0);
    group.run(10_000);
    assert_eq!(group.replica(successor).wait(), Some(Wait::Answer(ServerId(0))));

    group.heal();
    group.settle();
    group.write(1);
}

#[test]
fn a_superseded_machine_does_not_stand_in_for_its_seats_successor() {
    let mut group = Group::started();
    group.start_stand_in(2);
    group.settle();
    assert_the_successor_waits_for_server_0(group);
}

#[test]
fn a_superseded_former_holder_and_an_empty_disk_are_two_bad_disks() {
    let mut group = with_writes_by_a_stand_in();
    group.swap_machines(2);
    let successor = group.hand_over_by(2, Position::default());
    group.heal();
    group.cut(1, 2);
    group.wipe(0);
    group.servers[0].config.seats = group.seats;
    group.start(0);
    group.run(10_000);
    assert_eq!(group.replica(successor).wait(), Some(Wait::SoundDisk));
}

#[test]
fn a_superseded_machine_forms_no_quorum_with_a_successor() {
    let mut group = Group::started();
    group.start_stand_in(2);
    group.settle();
    let successor = group.hand_over_by(1, Position::default());
    group.cut(0, 2);
    group.swap_machines(2);
    group.run(300);
    group.swap_machines(2);
    group.heal();
    group.isolate(successor);
    group.write(5);
    group.swap_machines(2);
    group.heal();
    group.isolate(0);
    group.run(5000);
    group.heal();
    group.settle();
    group.write(1);
}
