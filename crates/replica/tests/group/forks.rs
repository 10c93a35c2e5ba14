//! Old disks go on as a group that has moved on, and then meet a disk that knows better.

use huddle_replica::{Position, Wait};
use huddle_store::memory_disk::Image;
use huddle_wire::ServerId;
use huddle_wire::replica::{Body, Era, Lineage, ReplicaMessage};

use crate::group::Group;

/// Servers 0 and 1 have disks from when server 2 was excluded. It has since saved writes with them.
fn with_two_old_disks() -> Group {
    let mut group = Group::started();
    group.crash(2);
    group.run(10_000);
    let backups = [0, 1].map(|server| group.servers[server].disk.image());
    restore_after_its_return(group, backups)
}

/// The same, but the disks are from the instant when a recovery let them start without server 2.
pub fn with_two_seeded_backups() -> Group {
    let mut group = Group::started();
    let backups = group.recover_without_server_2();
    restore_after_its_return(group, backups)
}

fn restore_after_its_return(mut group: Group, backups: [Image; 2]) -> Group {
    group.start(2);
    group.settle();
    group.write(5);
    group.settle();
    group.isolate(2);
    backups.into_iter().enumerate().for_each(|(server, image)| restore(&mut group, server, image));
    group
}

fn restore(group: &mut Group, server: usize, image: Image) {
    group.crash(server);
    group.servers[server].disk.restore(image);
    group.start(server);
}

/// Lets the revived servers save writes of their own. Nothing is checked of them from now on.
pub fn go_on_apart(group: &mut Group, revived: &[usize]) {
    revived.iter().for_each(|&server| group.servers[server].is_unchecked = true);
    group.wait_until("one of them leads", |group| group.leader().is_some());
    for _ in 0..30 {
        group.propose(group.leader().unwrap()).unwrap();
        group.run(10);
    }
}

fn start_empty(group: &mut Group, server: usize) {
    group.wipe(server);
    group.servers[server].is_unchecked = false;
    group.start(server);
}

fn last_on_disk(group: &Group, server: usize) -> u64 {
    group.servers[server].disk.last_synced_index()
}

#[test]
fn two_old_disks_wait_for_a_third_that_is_cut_off_for_a_moment() {
    let mut group = with_two_old_disks();
    group.run(5000);
    group.heal();
    group.settle();
    group.write(1);
}

#[test]
fn two_old_disks_serve_no_old_value_while_the_third_is_away() {
    let mut group = with_two_old_disks();
    group.run(120_000);
    assert_eq!([0, 1].map(|it| group.replica(it).wait()), [Some(Wait::Answer(ServerId(2))); 2]);
    group.heal();
    group.settle();
    group.write(1);
}

#[test]
fn two_old_disks_that_went_on_stop_when_the_third_returns_and_it_keeps_its_log() {
    for restarts in [false, true] {
        let mut group = with_two_seeded_backups();
        group.crash(2);
        let sound_last = last_on_disk(&group, 2);
        go_on_apart(&mut group, &[0, 1]);
        if restarts {
            (0..2).for_each(|server| group.start(server));
        }
        group.heal();
        group.start(2);
        // Until then they serve old values.
        group.run(1000);
        assert!((0..2).all(|server| group.replica(server).wait() == Some(Wait::Forked)));
        for _ in 0..2 {
            group.run(20_000);
            assert!((0..2).all(|server| group.replica(server).wait() == Some(Wait::Forked)));
            assert_eq!((group.leader(), last_on_disk(&group, 2)), (None, sound_last));
            (0..3).for_each(|server| group.start(server));
        }

        assert!(!group.recover(&[0, 1, 2]));
        group.write(1);
        group.settle();
    }
}

#[test]
fn one_old_disk_from_a_restart_beside_an_exclusion_is_not_taken_for_a_fork() {
    let mut group = Group::started();
    group.recover_without_server_2();
    group.write(5);
    let backup = group.servers[0].disk.image();
    group.start(2);
    group.settle();
    for _ in 0..12 {
        (0..3).for_each(|server| group.start(server));
        group.write(1);
        restore(&mut group, 0, backup.clone());
        group.settle();
    }
}

#[test]
fn the_successors_take_nothing_from_a_revived_group_and_go_on() {
    let mut group = Group::started();
    group.write(5);
    let backup = group.servers[0].disk.image();
    let successors = [1, 2].map(|seat| {
        group.crash(seat);
        let successor = group.hand_over_by(seat, Position::default());
        group.settle();
        successor
    });
    group.write(5);
    group.settle();

    // Server 1 never heard that it was replaced, and server 2 has forgotten it.
    successors.into_iter().for_each(|server| group.crash(server));
    group.wipe(2);
    restore(&mut group, 0, backup);
    (1..3).for_each(|server| group.start(server));
    go_on_apart(&mut group, &[0, 1, 2]);

    successors.into_iter().for_each(|server| group.start(server));
    group.run(1000);
    group.write(1);
    assert_eq!(group.replica(0).wait(), Some(Wait::Forked));

    start_empty(&mut group, 0);
    group.settle();
}

#[test]
fn a_revived_disk_stops_after_as_many_power_cuts_as_the_successors_remember() {
    revive_after(10);
}

#[test]
fn a_revived_disk_stops_after_more_power_cuts_than_the_successors_remember() {
    revive_after(40);
}

fn revive_after(power_cuts: usize) {
    let mut group = Group::started();
    group.write(5);
    let backup = group.servers[0].disk.image();
    let successors = [1, 2].map(|seat| {
        group.crash(seat);
        let successor = group.hand_over_by(seat, Position::default());
        group.settle();
        successor
    });
    for _ in 0..power_cuts {
        group.seated().into_iter().for_each(|server| group.start(server));
        group.settle();
    }
    successors.into_iter().for_each(|server| group.crash(server));
    group.wipe(2);
    restore(&mut group, 0, backup);
    (1..3).for_each(|server| group.start(server));
    go_on_apart(&mut group, &[0, 1, 2]);
    successors.into_iter().for_each(|server| group.start(server));
    group.run(5000);
    assert_eq!(group.replica(0).wait(), Some(Wait::Forked), "the fork isn't noticed");
}

#[test]
fn sound_disks_do_not_fork_on_an_era_in_which_nobody_joined() {
    for seed in 0..8 {
        let mut group = Group::started();
        group.random = rand::SeedableRng::seed_from_u64(seed);
        group.write(5);
        // After a power cut, server 2 is empty. It claims last, and dies before a peer has heard.
        group.wipe(2);
        (0..3).for_each(|server| group.start(server));
        group.cuts.extend([(2, 0), (2, 1)]);
        let (mut has_claimed, began) = (false, group.millis);
        while !has_claimed {
            group.run(1);
            assert!(group.millis < began + 5000);
            let have_joined = group.joined(0) && group.joined(1);
            for packet in std::mem::take(&mut group.swallowed) {
                has_claimed |=
                    matches!(packet.2, ReplicaMessage::Linked { body: Body::Claim(_), .. });
                let is_early = !have_joined && matches!(packet.2, ReplicaMessage::Hello { .. });
                if !has_claimed && !is_early {
                    group.deliver(packet);
                }
            }
        }
        group.crash(2);
        group.heal();
        group.run(10_000);
        group.write(1);
        for server in 0..2 {
            group.start(server);
            group.write(1);
        }
        group.start(2);
        group.settle();

        group.hand_over(2);
        group.run(5000);
        let waits = [0, 1].map(|server| group.replica(server).wait());
        assert!(!waits.contains(&Some(Wait::Forked)), "seed {seed}: {waits:?}");
    }
}

#[test]
fn two_old_disks_stop_even_if_the_real_group_has_had_many_power_cuts() {
    let mut unnoticed = Vec::new();
    for power_cuts in (0..9).chain([12, 40]) {
        let mut group = Group::started();
        let backups = group.recover_without_server_2();
        group.start(2);
        group.settle();
        for _ in 0..power_cuts {
            (0..3).for_each(|server| group.start(server));
            group.write(1);
            group.settle();
        }
        group.crash(2);
        backups.into_iter().enumerate().for_each(|(it, image)| restore(&mut group, it, image));
        go_on_apart(&mut group, &[0, 1]);
        group.servers[2].is_unchecked = true;
        group.start(2);
        group.run(5000);
        unnoticed.extend((group.replica(0).wait() != Some(Wait::Forked)).then_some(power_cuts));
    }
    assert_eq!(unnoticed, []);
}

#[test]
fn a_sound_disk_does_not_fork_on_a_claim_that_only_it_has_heard() {
    let mut group = Group::started();
    let lost = group.run_losing(100, (2, 0), |it| matches!(it, ReplicaMessage::Linked { .. }));
    let ReplicaMessage::Linked { token, term, .. } = lost[0].2 else { unreachable!() };
    let mut lineage = Box::<Lineage>::default();
    lineage.eras[0] = Era { count: 10, name: 1, generation: 0 };
    group.deliver((
        2,
        0,
        ReplicaMessage::Linked {
            token,
            term,
            body: Body::Claim(lineage),
            time: None,
            idle_through: None,
        },
    ));
    group.cuts.insert((0, 2));
    group.run(300);
    group.heal();
    group.write(5);
    group.run(300);

    group.crash(0);
    let successor = group.hand_over(2);
    group.wait_until("the successor joins", |group| group.joined(successor));
    group.start(0);
    group.run(3000);
    assert_eq!(group.replica(0).wait(), None);
}

#[test]
fn two_old_disks_that_gave_the_thirds_seat_away_stop_and_do_not_release_it() {
    for later_replacements in 0..2 {
        let mut group = with_two_seeded_backups();
        group.crash(2);
        group.heal();
        go_on_apart(&mut group, &[0, 1]);
        for _ in 0..=later_replacements {
            let former = group.seated()[2];
            group.crash(former);
            let successor = group.hand_over_by(2, Position::default());
            group.servers[successor].is_unchecked = true;
            group.wait_until("the successor serves", |group| group.may_read(successor));
        }
        group.start(2);
        group.run(5000);
        assert!(!group.replica(2).is_released(), "the last sound disk is released");
        assert_eq!(group.seated().map(|it| group.replica(it).wait()), [Some(Wait::Forked); 3]);
    }
}

#[test]
fn two_sound_disks_that_restarted_and_gave_the_thirds_seat_away_release_it() {
    let mut group = Group::started();
    group.crash(2);
    group.run(10_000);
    (0..2).for_each(|server| group.start(server));
    group.hand_over(2);
    group.write(5);
    group.settle();
    group.start(2);
    group.wait_until("it is released", |group| group.replica(2).is_released());
    group.settle();
}

#[test]
fn two_old_disks_do_not_release_a_third_whose_seat_moved_before_they_had_joined() {
    for millis in [0, 10, 150, 700] {
        let mut group = with_two_old_disks();
        group.crash(2);
        group.heal();
        group.run(millis);
        let successor = group.hand_over_by(2, Position::default());
        go_on_apart(&mut group, &[0, 1, successor]);
        group.start(2);
        group.run(5000);
        assert!(!group.replica(2).is_released(), "the last sound disk is released");
        assert_eq!(group.seated().map(|it| group.replica(it).wait()), [Some(Wait::Forked); 3]);
    }
}

#[test]
fn two_old_disks_that_gave_the_thirds_seat_away_stop_though_its_successor_never_came() {
    let mut group = with_two_seeded_backups();
    group.crash(2);
    group.heal();
    go_on_apart(&mut group, &[0, 1]);
    let (successor, seats) = (group.hand_over_by(2, Position::default()), group.seats);
    group.crash(successor);
    (0..2).for_each(|server| group.replica_mut(server).set_seats(seats));
    group.start(2);
    group.run(5000);
    assert!(!group.replica(2).is_released(), "the last sound disk is released");
    assert_eq!([0, 1].map(|it| group.replica(it).wait()), [Some(Wait::Forked); 2]);
}

#[test]
fn a_restarted_pair_serves_though_the_excluded_third_reaches_only_one() {
    let mut group = Group::started();
    group.crash(2);
    group.run(10_000);
    group.write(5);
    group.cut(1, 2);
    (0..3).for_each(|server| group.start(server));
    group.run(30_000);
    assert!(group.leader().is_some() && group.joined(1), "the pair doesn't serve");
}
