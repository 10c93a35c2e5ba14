//! A server is paused, another machine takes over with its id, and the first wakes.

use huddle_replica::{Position, Wait};
use huddle_wire::ServerId;
use huddle_wire::replica::{Body, RaftMessage, ReplicaMessage};
use huddle_wire::version::{FormatVersion, WIRE_VERSION};

use crate::group::Group;

const FORMATS: [FormatVersion; 3] = [FormatVersion(5), FormatVersion(6), WIRE_VERSION];

/// Server 0 and the stand-in for server 2 have saved writes that server 1 and the first machine lack.
fn with_writes_by_a_stand_in(format_version: FormatVersion) -> Group {
    let mut group = Group::started_in(format_version);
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
    FORMATS.map(with_writes_by_a_stand_in).into_iter().for_each(assert_it_waits_for_server_0);
}

#[test]
fn it_does_so_even_if_its_peers_have_restarted_since() {
    for format_version in FORMATS {
        let mut group = Group::started_in(format_version);
        group.start_stand_in(2);
        group.settle();
        (0..2).for_each(|server| group.start(server));
        group.settle();
        // During an upgrade only the first machine's clock can tell it.
        group.run(if format_version == WIRE_VERSION { 0 } else { 3000 });
        group.isolate(1);
        group.wait_until("server 1 doesn't lead", |group| group.leader() != Some(1));
        group.write(5);
        assert_it_waits_for_server_0(group);
    }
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
fn during_an_upgrade_two_machines_start_at_once_at_one_address() {
    let mut group = Group::started_in(FormatVersion(6));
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
fn during_an_upgrade_a_server_that_was_long_cut_off_witnesses_no_quorum_read() {
    let mut group = Group::started_in(FormatVersion(6));
    group.isolate(2);
    group.run(3000);
    assert_eq!(group.replica(2).quorum_stamp(), None);
    group.heal();
    group.settle();
    assert_eq!(group.replica(2).quorum_stamp(), group.replica(0).quorum_stamp());
}

#[test]
fn during_an_upgrade_a_superseded_machine_rejoins_though_the_peer_that_it_meets_has_restarted() {
    let mut group = Group::started_in(FormatVersion(6));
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
fn during_an_upgrade_a_superseded_machine_rejoins_though_its_peers_have_forgotten_it() {
    let mut group = Group::started_in(FormatVersion(6));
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
        let mut group = Group::started_in(FormatVersion(6));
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
    let mut group = Group::started_in(FormatVersion(6));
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

/// Whether a witness that was just superseded, and meets only the deposed leader, gives that one's stamp.
fn witnesses_for_a_deposed_leader(format: u16, is_upgraded: bool) -> bool {
    let mut group = Group::started_in(FormatVersion(format));
    let leader = group.leader().unwrap();
    let witness = (leader + 1) % 3;
    // An old program takes no note of what its peers run.
    group.servers[witness].old_peers.extend(is_upgraded.then_some(ServerId(leader as u32)));
    group.run(500);
    let stamp = group.replica(leader).quorum_stamp();
    assert_eq!(stamp_as_witness(&mut group, witness), stamp, "a sound witness gives none");

    group.start_stand_in(witness);
    group.settle();
    group.isolate(leader);
    group.wait_until("another leads", |group| group.leader().is_some_and(|it| it != leader));
    group.write(1);
    group.swap_machines(witness);
    group.heal();
    group.isolate((leader + 2) % 3);
    (0..20).any(|_| stamp_as_witness(&mut group, witness) == stamp)
}

fn stamp_as_witness(group: &mut Group, server: usize) -> Option<u64> {
    if group.replica(server).needs_witness_check() {
        let check = group.replica_mut(server).request_witness_check();
        group.run(50);
        group.replica(server).has_passed_witness_check(check).then_some(())?;
    }
    group.replica(server).quorum_stamp()
}

#[test]
fn during_an_upgrade_a_machine_that_was_just_superseded_witnesses_no_quorum_read() {
    for format in [5, 6] {
        assert!(!witnesses_for_a_deposed_leader(format, true), "it witnesses for a deposed leader");
    }
}

// Expected to fail: bug 99. No code of ours takes part.
#[test]
#[should_panic(expected = "it witnesses for a deposed leader")]
fn nor_does_one_that_runs_an_old_program() {
    assert!(!witnesses_for_a_deposed_leader(6, false), "it witnesses for a deposed leader");
}

#[test]
fn during_an_upgrade_a_readmission_gives_a_superseded_machine_no_quorum() {
    let mut group = Group::started_in(FormatVersion(6));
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
    for (format_version, ends_upgrade) in
        [(WIRE_VERSION, false), (FormatVersion(6), false), (FormatVersion(6), true)]
    {
        let mut group = Group::started_in(format_version);
        group.start_stand_in(2);
        group.settle();
        if ends_upgrade {
            group.end_upgrade();
        }
        assert_the_successor_waits_for_server_0(group);
    }
}

#[test]
fn a_superseded_former_holder_and_an_empty_disk_are_two_bad_disks() {
    let mut group = with_writes_by_a_stand_in(WIRE_VERSION);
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
fn a_machine_that_was_superseded_during_an_upgrade_rejoins_after_it() {
    let mut group = Group::started_in(FormatVersion(6));
    group.start_stand_in(2);
    group.settle();
    group.end_upgrade();
    group.start(1);
    group.settle();
    group.isolate(1);
    group.write(5);
    assert_it_waits_for_server_0(group);
}

#[test]
fn during_an_upgrade_a_superseded_machine_forms_no_quorum_with_a_successor() {
    let mut group = Group::started_in(FormatVersion(6));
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

/// Such a program sees no mark in its token, so here it gets no welcome.
#[test]
fn a_superseded_machine_that_runs_an_old_program_does_not_count_until_it_restarts() {
    let mut group = Group::started_in(FormatVersion(6));
    (0..2).for_each(|server| group.servers[server].old_peers = vec![ServerId(2)]);
    group.start_stand_in(2);
    group.settle();
    group.write(5);
    group.swap_machines(2);
    group.cut(0, 2);
    group.run_losing(2000, (1, 2), |it| matches!(it, ReplicaMessage::Welcome { .. }));
    assert!(group.joined(2), "set-up");
    assert_eq!(group.replica(1).wait(), Some(Wait::Superseded(ServerId(2))));

    group.heal();
    group.start(2);
    group.settle();
    assert_eq!(group.replica(1).wait(), None);
}

#[test]
fn nor_does_it_count_after_its_stand_in_has_restarted_many_times() {
    let mut group = Group::started_in(FormatVersion(6));
    (0..2).for_each(|server| group.servers[server].old_peers = vec![ServerId(2)]);
    group.start_stand_in(2);
    for _ in 0..50 {
        group.start(2);
        group.settle();
    }
    group.swap_machines(2);
    group.cut(0, 2);
    group.run_losing(2000, (1, 2), |it| matches!(it, ReplicaMessage::Welcome { .. }));
    assert!(group.joined(2), "set-up");
    assert_eq!(group.replica(1).wait(), Some(Wait::Superseded(ServerId(2))));
}

/// These peers restart after the stand-in has come, and the first machine then wakes beside server 1.
fn assert_it_does_not_count_after_restarts_of(peers: &[usize]) {
    let mut group = Group::started_in(FormatVersion(6));
    (0..2).for_each(|server| group.servers[server].old_peers = vec![ServerId(2)]);
    group.start_stand_in(2);
    group.settle();
    for &peer in peers {
        group.start(peer);
        group.settle();
    }
    group.write(5);
    group.swap_machines(2);
    group.cut(0, 2);
    group.run_losing(2000, (1, 2), |it| matches!(it, ReplicaMessage::Welcome { .. }));
    assert!(group.joined(2), "set-up");
    let wait = group.replica(1).wait();
    assert!(wait.is_some() || !group.joined(1), "a superseded machine counts");
}

// Expected to fail: bug 4. To the restarted peer, the first machine's token is the later one.
#[test]
#[should_panic(expected = "a superseded machine counts")]
fn nor_does_it_count_beside_a_peer_that_never_saw_both_machines() {
    assert_it_does_not_count_after_restarts_of(&[1]);
}

// Expected to fail: bug 4. Here the third knows no better.
#[test]
#[should_panic(expected = "a superseded machine counts")]
fn nor_beside_two_such_peers() {
    assert_it_does_not_count_after_restarts_of(&[0, 1]);
}
