//! A slow disk must slow only what needs it. Times are simulated: 1 ms a message, and 2 ms a sync.

use huddle_base::probe;

use crate::group::Group;

/// Writes once, and returns how many milliseconds that took.
fn time_a_write(group: &mut Group) -> u64 {
    let write = group.propose(0).unwrap();
    group.wait_until("it is applied", |group| group.checker.is_applied(write))
}

/// Offers a write every millisecond, and returns how many were applied meanwhile.
fn write_steadily(group: &mut Group, millis: u64) -> u64 {
    let applied_before = group.checker.applied();
    for _ in 0..millis {
        let _ = group.propose(0);
        group.run(1);
    }
    group.checker.applied() - applied_before
}

#[test]
fn a_write_does_not_wait_for_the_slower_followers_sync() {
    let mut group = Group::started();
    group.write(50);
    group.servers[2].sync_millis = 80;
    for _ in 0..20 {
        group.run(130);
        let millis = time_a_write(&mut group);
        assert!(millis <= 20, "{millis}");
        assert!(group.may_read(2), "it has the write in memory, and keeps its lease");
    }
}

#[test]
fn followers_that_sync_promptly_are_asked_nothing() {
    let mut group = Group::started();
    group.write(50);
    probe::take();
    group.write(200);
    assert!(!probe::take().contains_key("replica: a late follower is asked what it holds"));
}

#[test]
fn a_follower_with_a_slow_disk_keeps_up_with_steady_writes() {
    let mut group = Group::started();
    group.servers[2].sync_millis = 150;
    probe::take();
    assert!(write_steadily(&mut group, 10_000) >= 9_900);
    assert!(!probe::take().contains_key("replica: it pulls a snapshot"));
    group.settle();
}

#[test]
fn a_follower_whose_log_hangs_holds_a_bounded_amount() {
    let mut group = Group::started();
    group.servers[2].sync_millis = u64::MAX;
    for _ in 0..600 {
        let _ = group.replica_mut(0).propose(vec![7; 10_000].into());
        group.run(5);
    }
    assert!(group.replica(2).log_bytes() < 2 << 20);
}

#[test]
fn a_leader_stays_when_its_followers_disks_are_nearly_as_slow() {
    let mut group = Group::started();
    for (server, sync_millis) in [1200, 400, 400].into_iter().enumerate() {
        group.servers[server].sync_millis = sync_millis;
    }
    for _ in 0..100 {
        write_steadily(&mut group, 1);
        group.run(99);
        assert_eq!(group.leader(), Some(0));
    }
}

/// Writes keep coming, so that neither survivor's disk is ever idle.
#[test]
fn a_dead_server_is_excluded_within_ten_seconds_on_slow_disks() {
    for sync_millis in [[250, 250], [250, 2], [2, 250]] {
        let mut group = Group::started();
        [group.servers[0].sync_millis, group.servers[1].sync_millis] = sync_millis;
        write_steadily(&mut group, 1000);
        group.crash(2);
        write_steadily(&mut group, 10_000);
        group.start(1);
        group.wait_until("the survivor rejoins", |group| group.joined(1));
    }
}

#[test]
fn a_dead_server_is_excluded_at_last_on_very_slow_disks() {
    for sync_millis in [[1500, 1500], [300, 2000], [2000, 300]] {
        let mut group = Group::started();
        [group.servers[0].sync_millis, group.servers[1].sync_millis] = sync_millis;
        group.crash(2);
        write_steadily(&mut group, 40_000);
        group.start(1);
        group.wait_until("the survivor rejoins", |group| group.joined(1));
    }
}

#[test]
fn a_replica_whose_checkpoint_hangs_is_not_caught_up() {
    let mut group = Group::started();
    let is_caught_up = |group: &Group| group.replica(2).is_caught_up(group.servers[2].now);
    group.servers[2].table_stalled = true;
    group.write(1);
    assert!(is_caught_up(&group));
    group.run(6100);
    assert!(!is_caught_up(&group));
    group.servers[2].table_stalled = false;
    group.run(100);
    assert!(is_caught_up(&group));
}

/// With no writer at all, so no throttle could shorten it.
#[test]
fn catching_up_takes_five_syncs_in_turn_however_slow_they_are() {
    for sync_millis in [1000, 3000, 13_000] {
        let mut group = Group::started();
        group.write(500);
        group.wipe(2);
        group.servers.iter_mut().for_each(|it| it.sync_millis = sync_millis);
        group.start(2);
        let syncs = (1..=60).find(|_| {
            group.run(sync_millis);
            group.joined(2)
        });
        assert_eq!(syncs, Some(5));
    }
}

/// What is left of bug 62. A flood on a shared disk made every sync take this long.
#[test]
#[should_panic(expected = "it isn't back after a minute")]
fn an_emptied_replica_returns_within_a_minute_though_each_sync_takes_13_s() {
    let mut group = Group::started();
    group.write(500);
    group.wipe(2);
    group.servers.iter_mut().for_each(|it| it.sync_millis = 13_000);
    group.start(2);
    for _ in 0..600 {
        let _ = group.leader().map(|leader| group.propose(leader));
        group.run(100);
    }
    assert!(group.joined(2), "it isn't back after a minute");
}

/// Also left of bug 62. The writes come as often as a link of 200 Mbit/s can take one to both followers. Each batch of
/// them begins a new log file, which takes four syncs of 75 ms.
#[test]
#[should_panic(expected = "the link is idle while earlier writes are synced")]
fn large_writes_keep_a_link_busy_on_slow_disks() {
    let mut group = Group::unstarted(1);
    group.servers.iter_mut().for_each(|server| server.config.log_bytes_max = 16 << 20);
    (0..3).for_each(|server| group.start(server));
    group.settle();
    group.servers.iter_mut().for_each(|server| server.sync_millis = 300);
    for _ in 0..100 {
        let proposed = group.replica_mut(0).propose(vec![7; 1_000_000].into());
        assert!(proposed.is_ok(), "the link is idle while earlier writes are synced");
        group.run(80);
    }
}
