//! What an override must not take from, or give to, the servers that it did without.

use huddle_wire::replica::ReplicaMessage;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::forks::go_on_apart;
use crate::group::Group;

#[test]
fn the_trusted_disk_takes_no_exclusion_from_the_history_that_it_gave_up() {
    let mut group = Group::started();
    group.write(5);
    group.settle();
    group.isolate(0);
    group.servers[1..].iter_mut().for_each(|it| it.is_unchecked = true);
    group.run(10_000);
    go_on_apart(&mut group, &[1, 2]);

    group.start_stand_in(1);
    group.heal();
    group.isolate(2);
    group.servers[0].config.trust_own_disk = true;
    group.start(0);
    group.wait_until("both serve", |group| group.may_read(0) && group.may_read(1));
    group.write(5);

    group.heal();
    for _ in 0..3000 {
        group.run(1);
        let excluded = (0..2).flat_map(|it| group.replica(it).exclusions());
        assert_eq!(Vec::from_iter(excluded.filter(|it| it.0.0 != 2)), []);
    }
    group.write(1);
}

#[test]
fn an_override_that_was_held_back_is_not_offered_to_a_later_process_of_a_peer_that_has_served() {
    let mut group = Group::started();
    group.write(5);
    group.settle();
    let backup = group.servers[1].disk.image();
    group.servers[0].config.trust_own_disk = true;
    (0..3).for_each(|server| group.start(server));
    group.replica_mut(0).hold_override(true);
    group.wait_until("all have joined", |group| (0..3).all(|it| group.joined(it)));
    group.isolate(0);
    group.replica_mut(0).hold_override(false);
    group.write(5);

    group.crash(1);
    group.servers[1].disk.restore(backup);
    group.heal();
    group.isolate(2);
    group.start(1);
    group.run(5000);
    assert!(!group.joined(1), "an old disk has used the override");
    group.heal();
    group.settle();
}

#[test]
fn nor_is_it_offered_to_a_peer_that_was_restored_while_it_was_held_back() {
    let mut group = Group::started();
    group.write(5);
    group.settle();
    let backup = group.servers[1].disk.image();
    group.servers[0].config.trust_own_disk = true;
    (0..3).for_each(|server| group.start(server));
    group.replica_mut(0).hold_override(true);
    group.wait_until("all have joined", |group| (0..3).all(|it| group.joined(it)));
    group.isolate(0);
    group.write(5);

    group.crash(1);
    group.servers[1].disk.restore(backup);
    group.servers[..2].iter_mut().for_each(|it| it.is_unchecked = true);
    group.heal();
    group.isolate(2);
    group.start(1);
    group.run(1000);
    group.replica_mut(0).hold_override(false);
    group.run(5000);
    assert!(!group.joined(1), "an old disk has used the override");
}

#[test]
fn but_it_is_offered_to_empty_peers_that_restarted_while_it_was_held_back() {
    for gap_millis in [0, 1000] {
        let mut group = Group::started();
        group.write(5);
        group.settle();
        group.run(1000);
        (1..3).for_each(|server| group.wipe(server));
        group.servers[0].config.trust_own_disk = true;
        (0..3).for_each(|server| group.start(server));
        group.replica_mut(0).hold_override(true);
        group.run(3000);
        for server in 1..3 {
            group.start(server);
            group.run(gap_millis);
        }
        group.run(3000);
        assert!((0..3).all(|it| !group.joined(it)), "set-up");
        group.replica_mut(0).hold_override(false);
        group.write(1);
        group.settle();
    }
}

/// Servers 1 and 2 serve without server 0, which server 2 never greets. Then server 1 is restored.
fn assert_the_held_override_is_not_used(has_greeted: bool) {
    let mut group = Group::started();
    group.write(5);
    group.settle();
    let backup = group.servers[1].disk.image();
    group.crash(0);
    group.run(10_000);
    group.crash(1);
    group.cut(0, 2);
    group.servers[0].config.trust_own_disk = true;
    group.start(0);
    group.replica_mut(0).hold_override(true);
    if has_greeted {
        group.start(1);
    }
    group.run(1000);
    group.isolate(0);
    group.start(1);
    group.write(5);

    group.crash(1);
    group.servers[1].disk.restore(backup);
    group.servers[..2].iter_mut().for_each(|it| it.is_unchecked = true);
    group.heal();
    group.isolate(2);
    group.start(1);
    group.run(1000);
    group.replica_mut(0).hold_override(false);
    group.run(5000);
    assert!(!group.joined(1), "an old disk has used the override");
}

#[test]
fn a_restored_peer_gets_no_held_override_though_the_other_never_greeted() {
    assert_the_held_override_is_not_used(true);
}

// Expected to fail: bug 145. This looks like the first start of an old disk beside a dead server.
#[test]
#[should_panic(expected = "an old disk has used the override")]
fn nor_does_it_if_neither_had_greeted() {
    assert_the_held_override_is_not_used(false);
}

/// Servers 1 and 2 save writes out of server 0's reach, before or after that gets the override. Then
/// server 2 dies, and server 1 is restored. Returns all that server 0 hears from its start until it serves.
fn heard_by_the_overridden(writes_come_first: bool) -> Vec<(u64, ReplicaMessage)> {
    let mut group = Group::started();
    group.write(5);
    group.settle();
    let backup = group.servers[1].disk.image();
    group.crash(0);
    group.isolate(0);
    let write_or_idle = |group: &mut Group, writes: bool| {
        let ends = group.millis + 10_000;
        group.write(if writes { 5 } else { 0 });
        group.run(ends - group.millis);
    };
    // Chance is the same in both.
    let start = |group: &mut Group, server: usize| {
        group.random = SmallRng::seed_from_u64(server as u64);
        group.start(server);
    };
    write_or_idle(&mut group, writes_come_first);
    group.servers[0].config.trust_own_disk = true;
    start(&mut group, 0);
    group.replica_mut(0).hold_override(true);
    write_or_idle(&mut group, !writes_come_first);

    (1..3).for_each(|server| group.crash(server));
    group.servers[1].disk.restore(backup);
    group.servers[..2].iter_mut().for_each(|it| it.is_unchecked = true);
    group.cuts = [(1, 0)].into();
    group.swallowed.clear();
    start(&mut group, 1);
    group.replica_mut(0).hold_override(false);
    let mut heard = Vec::new();
    while !group.may_read(0) {
        assert!(group.millis < 60_000, "the override doesn't act");
        group.run(1);
        for packet in group.take_swallowed((1, 0), |_| true) {
            heard.push((group.millis, packet.2.clone()));
            group.deliver(packet);
        }
    }
    heard
}

/// The twins of bug 145. The override must act in the first, and loses writes in the second.
#[test]
fn writes_before_the_override_and_unheard_ones_after_it_look_the_same() {
    assert_eq!(heard_by_the_overridden(true), heard_by_the_overridden(false));
}
