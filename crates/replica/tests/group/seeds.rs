//! A group that can't go on is surveyed, and starts again from a seed.

use std::time::Duration;

use huddle_base::{UnixMillis, WallClock};
use huddle_replica::{Judgement, Position, Replica, Wait};
use huddle_store::memory_disk::Image;
use huddle_wire::ServerId;
use huddle_wire::seeding::{Condition, DiskSurvey, Seed};

use crate::forks::{go_on_apart, with_two_seeded_backups};
use crate::group::Group;

impl Group {
    pub fn surveys(&self, servers: &[usize]) -> Vec<(ServerId, DiskSurvey)> {
        servers.iter().map(|&it| (ServerId(it as u32), self.replica(it).survey())).collect()
    }

    pub fn judge(&self, servers: &[usize]) -> Judgement {
        huddle_replica::judge(&self.surveys(servers))
    }

    /// Halts `servers`, which hear no other from then on, and returns their seed. The disks that it
    /// passes over are emptied, and the checker forgets only what the judgement allows to be lost.
    pub fn plan_recovery(&mut self, servers: &[usize]) -> (Seed, Judgement) {
        for &server in servers {
            let now = self.servers[server].now;
            self.replica_mut(server).halt(now);
        }
        self.wait_until("all are at rest", |it| {
            servers.iter().all(|&s| it.replica(s).is_at_rest())
        });
        let (disks, judgement) = (self.surveys(servers), self.judge(servers));
        let chosen = judgement.latest.expect("a disk has data");
        let absent = self.seats.servers.into_iter().find(|it| !servers.contains(&(it.0 as usize)));
        let seed =
            Seed::new(self.seats, absent, disks[chosen].1.last, disks.iter().map(|it| &it.1));
        self.begin_generation(servers, seed.seats);
        if !judgement.is_whole {
            let replica = self.servers[servers[chosen]].replica.as_ref().expect("it runs");
            self.checker.give_up_all_but(replica);
            for &server in servers.iter().filter(|&&it| it != servers[chosen]) {
                self.wipe(server);
                self.start(server);
                let now = self.servers[server].now;
                self.replica_mut(server).halt(now);
            }
        }
        (seed, judgement)
    }

    pub fn seed(&mut self, server: usize, seed: &Seed) {
        let now = self.servers[server].now;
        self.replica_mut(server).seed(now, seed);
        self.replica_mut(server).resume(now);
    }

    /// As `huddle recover` does. Says whether the group was whole.
    pub fn recover(&mut self, servers: &[usize]) -> bool {
        let (seed, judgement) = self.plan_recovery(servers);
        servers.iter().for_each(|&server| self.seed(server, &seed));
        judgement.is_whole
    }

    /// Server 2 is lost with its disk, and the other two start again without it. Returns their disks
    /// as they were before either had joined, which may do without it once more.
    pub fn recover_without_server_2(&mut self) -> [Image; 2] {
        self.wipe(2);
        let (seed, judgement) = self.plan_recovery(&[0, 1]);
        assert!(judgement.is_whole);
        for server in 0..2 {
            let now = self.servers[server].now;
            self.replica_mut(server).seed(now, &seed);
        }
        self.run(100);
        let images = [0, 1].map(|server| self.servers[server].disk.image());
        (0..2).for_each(|server| self.seed(server, &seed));
        images
    }

    /// Starts a server that a recovery has left behind, on an empty disk.
    pub fn start_emptied(&mut self, server: usize) {
        self.wipe(server);
        self.start(server);
    }
}

fn with_writes() -> Group {
    let mut group = Group::started();
    group.write(300);
    group.settle();
    group
}

#[test]
fn a_group_that_serves_is_whole_and_loses_nothing() {
    for servers in [&[0, 1, 2][..], &[0, 1], &[1, 2]] {
        let mut group = with_writes();
        group.isolate(1);
        group.write(5);
        group.heal();
        assert!(group.recover(servers));
        group.write(5);
    }
}

#[test]
fn after_a_power_cut_three_disks_are_whole_and_so_are_two_beside_an_empty_one() {
    for emptied in [None, Some(0), Some(1)] {
        let mut group = with_writes();
        group.isolate(1);
        group.write(5);
        emptied.into_iter().for_each(|it| group.wipe(it));
        (0..3).for_each(|server| group.start(server));
        group.heal();
        assert!(group.recover(&[0, 1, 2]));
        group.write(1);
        group.settle();
    }
}

#[test]
fn two_that_have_restarted_are_not_whole_and_go_on_from_the_later_log() {
    let mut group = with_writes();
    group.isolate(1);
    group.write(5);
    let last = group.replica(0).last();
    group.crash(2);
    (0..2).for_each(|server| group.start(server));
    group.heal();
    assert!(!group.recover(&[1, 0]));
    group.write(1);
    assert!(group.checker.is_applied(last));

    group.start_emptied(2);
    group.settle();
    group.crash(0);
    group.write(1);
}

#[test]
fn a_server_that_was_excluded_or_superseded_makes_no_group_whole() {
    let mut group = with_writes();
    group.servers[2].paused = true;
    group.run(10_000);
    assert!(group.judge(&[0, 1]).is_whole && !group.judge(&[0, 2]).is_whole);

    let mut group = with_writes();
    group.start_stand_in(2);
    group.settle();
    group.swap_machines(2);
    assert!(group.joined(2) && !group.judge(&[1, 2]).is_whole);
}

#[test]
fn a_successor_beside_an_old_disk_is_whole_only_with_the_former_holder() {
    let mut group = Group::started();
    let backup = group.servers[0].disk.image();
    group.isolate(1);
    group.write(5);
    group.crash(0);
    group.servers[0].disk.restore(backup);
    let successor = group.hand_over_by(2, Position::default());
    group.isolate(2);
    group.servers[..2].iter_mut().for_each(|it| it.config.seats = group.seats);
    (0..2).for_each(|server| group.start(server));
    group.run(1000);
    assert!(!group.judge(&[0, 1, successor]).is_whole);
    let with_former = group.judge(&[0, 1, successor, 2]);
    assert_eq!((with_former.is_whole, with_former.latest), (true, Some(3)));
}

#[test]
fn two_histories_are_told_apart_before_and_after_they_meet() {
    let mut group = with_two_seeded_backups();
    go_on_apart(&mut group, &[0, 1]);
    let expected = Judgement { latest: Some(2), is_whole: false, rivals: vec![0, 1] };
    assert_eq!(group.judge(&[0, 1, 2]), expected);
    group.heal();
    group.run(1000);
    assert_eq!(group.replica(0).survey().condition, Condition::Stopped);
    assert_eq!(group.judge(&[0, 1, 2]), expected);
}

#[test]
fn a_halted_replica_is_silent_and_a_power_cut_leaves_what_it_reported() {
    let mut group = with_writes();
    group.servers[1].sync_millis = 50;
    group.propose(0).unwrap();
    group.run(3);
    let now = group.servers[1].now;
    group.replica_mut(1).halt(now);
    assert!(!group.replica(1).is_at_rest() && !group.may_read(1));
    group.cuts.extend([(1, 0), (1, 2)]);
    group.run(3000);
    assert!(group.replica(1).is_at_rest() && group.swallowed.is_empty());

    let reported = group.replica(1).survey();
    group.crash(1);
    let found = huddle_replica::survey(&mut group.servers[1].disk.open());
    assert_eq!(DiskSurvey { has_joined: true, ..found }, reported);
}

#[test]
fn a_power_cut_at_any_moment_of_seeding_is_harmless() {
    for (millis, restarted) in
        (0..120).flat_map(|it| [(it, &[0][..]), (it, &[1]), (it, &[0, 1, 2])])
    {
        let mut group = Group::started();
        group.write(150);
        (1..3).for_each(|server| group.start_emptied(server));
        let (seed, _) = group.plan_recovery(&[0, 1, 2]);
        (0..3).for_each(|server| group.seed(server, &seed));
        group.run(millis);
        for &server in restarted {
            group.start(server);
            group.seed(server, &seed);
        }
        group.write(1);
        group.settle();
        assert!(group.checker.applied() > 150);
    }
}

#[test]
fn a_seed_that_is_given_again_changes_nothing() {
    let mut group = with_writes();
    let (seed, _) = group.plan_recovery(&[0, 1]);
    (0..2).for_each(|server| group.seed(server, &seed));
    group.write(5);
    let before = group.surveys(&[0, 1]);
    (0..2).for_each(|server| group.seed(server, &seed));
    assert_eq!(group.surveys(&[0, 1]), before);
}

#[test]
fn one_backup_of_a_seed_does_not_excuse_a_third_that_has_returned() {
    let mut group = Group::started();
    let [_, backup] = group.recover_without_server_2();
    group.start(2);
    group.settle();
    group.isolate(0);
    group.write(5);

    (1..3).for_each(|server| group.crash(server));
    group.servers[1].disk.restore(backup);
    group.heal();
    (0..2).for_each(|server| group.start(server));
    group.run(20_000);
    assert!(!group.joined(0) && !group.joined(1));
    group.start(2);
    group.settle();
}

/// Whenever the other two saved those writes, the disks that are left can't show it.
#[test]
fn a_disk_that_was_cut_off_and_a_backup_or_an_empty_one_are_not_whole() {
    for (is_empty, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut group = with_writes();
        let backup = if is_empty { Image::default() } else { group.servers[1].disk.image() };
        group.isolate(0);
        group.run(1000);
        group.write(5);
        (1..3).for_each(|server| group.crash(server));
        group.servers[1].disk.restore(backup);
        group.heal();
        (usize::from(!restarts)..2).for_each(|server| group.start(server));
        group.run(10_000);
        assert!(!group.recover(&[0, 1]));
        group.write(1);
    }
}

#[test]
fn nobody_joins_without_the_log_that_was_chosen() {
    let mut group = with_writes();
    (1..3).for_each(|server| group.start_emptied(server));
    let (seed, _) = group.plan_recovery(&[0, 1, 2]);
    group.start_emptied(0);
    (1..3).for_each(|server| group.seed(server, &seed));
    group.run(20_000);
    assert!((0..3).all(|it| group.replica(it).wait() == Some(Wait::SoundDisk)));
}

#[test]
fn a_group_that_starts_from_a_table_outlasts_a_power_cut_at_any_moment() {
    for millis in 0..30 {
        let mut group = Group::unstarted(millis);
        (0..3).for_each(|server| group.wipe(server));
        let seed = Seed::new(group.seats, None, Position { term: 7, index: 7 }, []);
        for round in 0..2 {
            for server in &mut group.servers {
                server.crash();
                server.is_unchecked = true;
                server.config.seed = u64::from(server.config.me.0) * 2 + round;
                let (config, disk) = (server.config.clone(), server.disk.open());
                let replica = Replica::from_seeded_table(config, disk, &seed, server.now, |it| {
                    it.put(b"first", b"value".to_vec());
                });
                server.replica = Some(replica);
            }
            group.run(millis);
        }
        group.wait_until("all serve", |group| (0..3).all(|it| group.may_read(it)));
        assert!((0..3).all(|it| group.replica(it).table().get(b"first").is_some()));
    }
}

#[test]
fn a_disk_names_a_time_before_every_write_that_it_lacks_though_its_machine_was_frozen() {
    let mut group = Group::started();
    group.replica_mut(2).set_wall_clock(WallClock::default());
    for _ in 0..50 {
        group.write(1);
        group.run(100);
    }
    // It thaws an hour later, with its lease and an entry that was on its way.
    let frozen_at = WallClock::default().at(group.servers[2].now);
    group.cuts.insert((2, 0));
    let offset_micros = Duration::from_secs(3600).as_micros() as i64;
    group.replica_mut(2).set_wall_clock(WallClock { offset_micros });
    group.write(5);
    group.run(3000);
    group.crash(2);

    let complete_at = huddle_replica::survey(&mut group.servers[2].disk.open()).complete_at;
    let lately = UnixMillis(frozen_at.0 - 2000)..=frozen_at;
    assert!(complete_at.is_some_and(|it| lately.contains(&it)), "{complete_at:?}, {frozen_at:?}");
}

#[test]
fn a_replica_that_was_vacating_its_seat_takes_a_full_part_after_a_seed() {
    let mut group = with_writes();
    let now = group.servers[2].now;
    group.replica_mut(2).resign(now);
    assert!(group.recover(&[0, 1, 2]));
    group.wait_until("it may read", |it| it.replica(2).may_read(it.servers[2].now));
    assert!(!group.replica(2).has_resigned());
}

#[test]
fn a_disk_from_before_its_seed_does_not_stop_a_successor() {
    for number in 0..8 {
        let mut group = Group::unstarted(number);
        group.wipe(2);
        (0..3).for_each(|server| group.start(server));
        // It saves the claim of server 1, but can't join.
        group.cut(0, 2);
        group.run(500);
        group.heal();
        let backup = group.servers[2].disk.image();
        (0..2).for_each(|server| group.wipe(server));
        group.begin_generation(&[2], group.seats);
        group.checker = Default::default();
        for server in 0..3 {
            group.start(server);
            let (now, seed) = (group.servers[server].now, Seed::of_new_group(group.seats));
            group.replica_mut(server).seed(now, &seed);
        }
        group.settle();
        group.write(5);

        group.crash(2);
        group.servers[2].disk.restore(backup);
        group.isolate(1);
        group.start(2);
        group.run(2000);
        group.hand_over(1);
        group.run(2000);
        group.heal();
        group.settle();
    }
}
