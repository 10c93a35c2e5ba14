//! Writes, checkpoints, the log's bounds, and followers that fall behind it.

use bytes::Bytes;
use huddle_base::Time;
use huddle_replica::ProposeError;
use huddle_wire::replica::{
    Body, EntryRange, Page, Ping, Position, Pull, Pulled, RaftMessage, ReplicaMessage,
};
use rand::Rng;

use crate::group::{Group, LOG_BYTES_MAX};

#[test]
fn an_election_on_slow_disks_needs_one_campaign() {
    for seed in 0..20 {
        let mut group = Group::unstarted(seed);
        (0..3).for_each(|server| group.start(server));
        group.settle();
        // Until the tables' checkpoints are done, each of which would add a sync.
        group.run(6000);
        let (leader, term) = (group.leader().unwrap(), group.replica(0).term());
        group.servers.iter_mut().for_each(|server| server.sync_millis = 350);
        group.crash(leader);
        let millis = group.wait_until("another leads", |group| group.leader().is_some());
        assert_eq!(group.replica(group.leader().unwrap()).term(), term + 1, "seed {seed}");
        assert!(millis < 2000, "seed {seed} took {millis} simulated milliseconds");
    }
}

#[test]
fn a_candidate_that_stood_still_for_long_soon_campaigns_again() {
    let mut group = Group::started();
    // Only server 1 can be elected.
    group.cut(0, 2);
    group.write(3);
    let term = group.replica(1).term();
    group.crash(0);
    group.wait_until("it votes for itself", |group| group.replica(1).term() > term);
    group.servers[1].paused = true;
    group.run(20_000);

    // Its first request for a vote is lost.
    group.cut(1, 2);
    group.servers[1].paused = false;
    group.run(10);
    group.heal();
    let millis = group.wait_until("it leads", |group| group.leader() == Some(1));
    assert!(millis < 3000, "it took {millis} simulated milliseconds");
}

#[test]
fn a_new_group_serves_without_waiting_out_a_lease() {
    for seed in 0..50 {
        let mut group = Group::unstarted(seed);
        for server in [[0, 1, 2], [2, 1, 0], [1, 0, 2]][seed as usize % 3] {
            group.run(seed * 7);
            group.start(server);
        }
        assert!(group.wait_until("it has a leader", |group| group.leader().is_some()) < 100);
        assert_eq!(group.leader(), Some(0));
    }
}

#[test]
fn a_write_waits_for_two_disks() {
    let mut group = Group::started();
    group.servers[1].sync_millis = u64::MAX;
    group.servers[2].sync_millis = u64::MAX;
    let write = group.propose(0).unwrap();
    group.run(5000);
    assert!(!group.checker.is_applied(write));
    assert!(group.may_read(0));

    group.servers[1].sync_millis = 2;
    group.wait_until("it is applied", |group| group.checker.is_applied(write));
}

#[test]
fn proposals_made_together_share_one_write() {
    let mut group = Group::started();
    for _ in 0..20 {
        group.propose(0).unwrap();
    }
    group.wait_until("they are written", |group| group.servers[1].disk.unsynced().log > 0);
    assert_eq!(group.servers[1].disk.unsynced().log, 1);
    // The leader's write reaches its disk along with a later, empty one that asks for the sync.
    group.wait_until("the leader syncs", |group| group.servers[0].disk.unsynced().log > 0);
    assert_eq!(group.servers[0].disk.unsynced().log, 2);
}

#[test]
fn a_leader_syncs_only_with_its_pings_while_both_followers_keep_up() {
    let mut group = Group::unstarted(1);
    // A small log would be trimmed, and its table synced, all the time.
    group.servers.iter_mut().for_each(|server| server.config.log_bytes_max = 16 << 20);
    (0..3).for_each(|server| group.start(server));
    group.settle();
    group.write(50);
    let (began, syncs_before) = (group.millis, group.servers[0].syncs);
    group.write(200);
    assert!(group.servers[0].syncs - syncs_before <= (group.millis - began) / 100 + 1);

    group.run(110);
    assert_eq!(group.servers[0].disk.last_synced_index(), group.checker.applied());
}

#[test]
fn proposals_are_refused_while_too_many_wait() {
    let mut group = Group::started();
    assert_eq!(group.propose(1), Err(ProposeError::NotLeader));
    let refusal = (0..10_000).find_map(|_| group.propose(0).err());
    assert_eq!(refusal, Some(ProposeError::Busy));

    group.run(1000);
    group.write(1);
}

#[test]
fn an_idle_group_writes_nothing_and_seldom_wakes() {
    let mut group = Group::started();
    group.write(10);
    group.run(10_000);
    group.servers.iter_mut().for_each(|server| (server.syncs, server.wake_ups) = (0, 0));

    group.run(10_000);
    for (id, server) in group.servers.iter().enumerate() {
        assert_eq!((server.syncs, group.replica(id).log_bytes()), (0, 0));
        assert_eq!(server.disk.image().log().entries.len(), 1);
        assert!(server.wake_ups <= if id == 0 { 200 } else { 100 });
    }
}

#[test]
fn the_log_stays_bounded_while_a_follower_is_away() {
    let mut group = Group::started();
    group.isolate(2);
    group.write(1000);
    for server in [0, 1] {
        assert!(group.replica(server).log_bytes() <= LOG_BYTES_MAX);
        assert!(group.servers[server].disk.image().log().entries.len() < 120);
    }
}

#[test]
fn a_large_table_keeps_more_log_so_that_a_restart_needs_no_snapshot() {
    let mut group = Group::started();
    (0..2).for_each(|server| group.replica_mut(server).set_table_bytes(u64::MAX));
    group.crash(2);
    group.write(500);
    assert!(group.replica(0).log_bytes() > LOG_BYTES_MAX);
    huddle_base::probe::take();

    group.start(2);
    group.wait_until("it may read", |group| group.may_read(2));
    group.checker.check_table(group.replica(2));
    assert!(!huddle_base::probe::take().contains_key("replica: it pulls a snapshot"));
    group.wait_until("the log is trimmed", |group| group.replica(0).log_bytes() <= LOG_BYTES_MAX);
}

#[test]
fn a_follower_behind_the_log_pulls_a_snapshot_without_the_third_server() {
    let mut group = Group::started();
    group.isolate(2);
    group.write(500);
    group.crash(1);
    group.heal();

    group.write(1);
    group.wait_until("it may read", |group| group.may_read(2));
    group.checker.check_table(group.replica(2));
}

/// Offers more entries than any log is kept for while one snapshot travels. Returns how many passed.
fn flood(group: &mut Group, millis: u64) -> usize {
    let one_millisecond = |_| {
        group.run(1);
        (0..2).filter(|_| group.propose(0).is_ok()).count()
    };
    (0..millis).map(one_millisecond).sum()
}

#[test]
fn a_flood_of_writes_is_slowed_until_a_rebuilt_follower_has_caught_up() {
    let mut group = Group::started();
    group.write(500);
    group.wipe(2);
    group.delay_millis = 40..=40;
    group.start(2);

    for _ in 0..200 {
        if !group.may_read(2) {
            flood(&mut group, 100);
        }
    }
    assert!(group.may_read(2));
    group.settle();
}

#[test]
fn a_follower_that_dies_while_it_is_rebuilt_never_stops_the_writes() {
    let mut group = Group::started();
    group.write(500);
    group.wipe(2);
    group.delay_millis = 40..=40;
    group.start(2);
    group.run(1500);
    group.crash(2);

    let passed: Vec<_> = (0..40).map(|_| flood(&mut group, 1000)).collect();
    assert!(passed.iter().all(|count| *count > 0), "{passed:?}");
    assert!(passed[2..].iter().all(|count| count * 2 > passed[39]), "it was slowed: {passed:?}");
}

#[test]
fn a_slow_transfer_throttles_no_write_until_very_much_must_be_sent_again() {
    let mut group = Group::started();
    let write_for = |group: &mut Group, millis| {
        for _ in 0..millis / 20 {
            assert!(group.replica_mut(0).propose(vec![7; 900].into()).is_ok(), "it was throttled");
            group.run(20);
        }
    };
    write_for(&mut group, 20_000);
    group.wipe(2);
    group.delay_millis = 40..=40;
    group.start(2);
    write_for(&mut group, 10_000);
    assert!(!group.joined(2));

    // The writes never let up, so in the end they must be throttled.
    for _ in 0..10_000 {
        let _ = group.replica_mut(0).propose(vec![7; 900].into());
        group.run(20);
    }
    assert!(group.joined(2));
    group.settle();
}

#[test]
fn a_follower_whose_disk_hangs_does_not_slow_a_flood_of_writes() {
    let mut group = Group::started();
    let usual = flood(&mut group, 1000);
    group.servers[2].sync_millis = u64::MAX;
    // So much fills its table's memory at once, and it falls behind the leader's log.
    for _ in 0..60 {
        let _ = group.replica_mut(0).propose(Bytes::from(vec![7; 30_000]));
        group.run(20);
    }
    let passed: Vec<_> = (0..10).map(|_| flood(&mut group, 1000)).collect();
    assert!(passed.iter().all(|count| count * 2 > usual), "{usual}, and then {passed:?}");

    group.servers[2].sync_millis = 2;
    group.settle();
}

#[test]
fn large_writes_that_are_slowed_for_a_rebuild_do_not_crowd_out_small_ones() {
    let mut group = Group::started();
    group.write(500);
    group.wipe(2);
    group.delay_millis = 40..=40;
    group.start(2);
    // Until the lease of its former process ends, no write of any size is applied.
    group.run(600);
    let mut refusals = 0;
    for _ in 0..400 {
        refusals += usize::from(group.replica_mut(0).propose(vec![7; 4000].into()).is_err());
        assert!(group.replica_mut(0).propose(Bytes::from("tiny")).is_ok());
        group.run(20);
    }
    assert!(refusals > 10, "nothing was slowed");
}

/// Writes several logs' worth while server 2 takes one copy of the table. Returns the largest log.
fn write_during_a_transfer(taker_stalls: bool) -> usize {
    let mut group = Group::started();
    group.isolate(2);
    group.write(500);
    group.heal();
    group.delay_millis = 20..=20;
    group.servers[2].table_stalled = taker_stalls;
    huddle_base::probe::take();

    let mut log_bytes_peak = 0;
    for _ in 0..800 {
        group.propose(0).unwrap();
        group.run(4);
        log_bytes_peak = log_bytes_peak.max(group.replica(0).log_bytes());
    }
    group.servers[2].table_stalled = false;
    group.settle();
    assert!(group.replica(0).log_bytes() <= LOG_BYTES_MAX);
    let snapshots = huddle_base::probe::take().remove("replica: it pulls a snapshot");
    assert!(snapshots.is_none_or(|count| count == 1));
    log_bytes_peak
}

#[test]
fn the_log_is_kept_for_a_peer_that_is_slow_to_save_its_copy() {
    assert!(write_during_a_transfer(true) > 2 * LOG_BYTES_MAX);
}

/// The log that is kept shows the age of the view, which keeps a real disk from reusing space.
#[test]
fn a_slow_transfer_keeps_no_old_view_of_the_table() {
    let log_bytes_peak = write_during_a_transfer(false);
    assert!(log_bytes_peak <= 2 * LOG_BYTES_MAX, "{log_bytes_peak}");
}

#[test]
fn a_leader_whose_log_stalls_gives_way() {
    let mut group = Group::started();
    group.servers[0].sync_millis = u64::MAX;
    let write = group.propose(0).unwrap();
    let millis = group.wait_until("it is applied", |group| group.checker.is_applied(write));
    assert!(millis < 10, "two disks have it, and it waited {millis} ms for the third");
    let led_by_another = |group: &Group| group.leader().is_some_and(|leader| leader != 0);
    let millis = millis + group.wait_until("another leads", led_by_another);
    assert!(millis < 1700, "{millis}");
    group.write(1);
}

#[test]
fn a_leader_whose_table_stalls_gives_way() {
    let mut group = Group::started();
    group.servers[0].table_stalled = true;
    while group.replica_mut(0).propose(Bytes::from(vec![7; 20_000])).is_ok() {
        group.run(20);
    }
    let led_by_another = |group: &Group| group.leader().is_some_and(|leader| leader != 0);
    assert!(group.wait_until("another leads", led_by_another) < 1700);
    group.write(1);
}

#[test]
fn a_leader_whose_checkpoint_alone_crawls_stops_writes_for_less_than_two_seconds() {
    // The handover waits for the last grant, so it matters when between two pings the table fills.
    for delay in (0..100).step_by(5) {
        let mut group = Group::started();
        group.run(delay);
        group.servers[0].table_stalled = true;
        let (mut applied, mut applied_at) = (group.replica(0).applied(), group.millis);
        while group.leader().is_none_or(|leader| leader == 0) {
            _ = group.replica_mut(0).propose(Bytes::from(vec![7; 20_000]));
            group.servers[0].disk.make_stride();
            let began = group.millis;
            group.run(20);
            if std::mem::replace(&mut applied, group.replica(0).applied()) != applied {
                applied_at = began;
            }
            assert!(group.millis - applied_at < 2000, "one slow table stops its cell");
        }
        group.write(1);
        assert!(group.millis - applied_at < 2000, "one slow table stops its cell");
    }
}

#[test]
fn a_leader_stays_when_every_disk_is_slow() {
    let mut group = Group::started();
    group.servers.iter_mut().for_each(|server| server.sync_millis = 3000);
    group.write(3);
    assert_eq!((group.leader(), group.replica(0).term()), (Some(0), 1));

    group.crash(0);
    group.servers.iter_mut().for_each(|server| server.sync_millis = 1000);
    group.write(1);
}

#[test]
fn nonsense_from_a_peer_panics_nobody() {
    for seed in 0..300 {
        let mut group = Group::started();
        group.write(3);
        group.random = rand::SeedableRng::seed_from_u64(seed);
        let (from, to) = [(0, 1), (1, 0)][seed as usize % 2];
        group.cuts.insert((from, to));
        group.run(101);
        let Some((_, _, ReplicaMessage::Linked { token, .. })) = group.swallowed.pop() else {
            panic!("a ping or a pong was swallowed");
        };
        let (from, mut now) = (group.seats.servers[from], group.servers[to].now);
        for _ in 0..300 {
            let (term, body) = (number(&mut group), nonsense(&mut group));
            now.micros += 30_000;
            group.servers[to].disk.sync_all();
            let replica = group.replica_mut(to);
            replica.handle_message(
                now,
                from,
                ReplicaMessage::Linked { token, term, body, time: None, idle_through: None },
            );
            replica.advance(now);
            while replica.next_to_apply(now, u64::MAX).is_some() {}
        }
    }
}

fn number(group: &mut Group) -> u64 {
    [0, 1, 1, 1, 2, 2, 3, 4, 5, 6, u64::MAX][group.random.random_range(0..11)]
}

fn nonsense(group: &mut Group) -> Body {
    let [first, second, third, fourth] = [0; 4].map(|_| number(group));
    let (position, other) =
        (Position { term: first, index: second }, Position { term: third, index: fourth });
    let range = EntryRange {
        after: position,
        entries: vec![(third, Bytes::new()), (fourth, Bytes::new())],
    };
    let (pre_vote, granted, sent) = (first % 2 == 0, second % 2 == 0, Time { micros: third });
    let key = Bytes::from(vec![third as u8; fourth as usize % 600]);
    let changes = vec![(key, granted.then(Bytes::new))];
    match group.random.random_range(0..12) {
        0 => Body::Raft(RaftMessage::Append { range, committed: number(group) }),
        1 => Body::Raft(RaftMessage::Accepted { index: first }),
        2 => Body::Raft(RaftMessage::Rejected { index: third, hint: position }),
        3 => Body::Raft(RaftMessage::RequestVote { pre_vote, last: other }),
        4 => Body::Raft(RaftMessage::Vote { pre_vote, granted }),
        5 => Body::Ping(Ping {
            next_in: None,
            sent,
            committed: third,
            applied: position,
            trimmed: other,
            grant: None,
            misses_third: pre_vote,
        }),
        6 => Body::Pong { sent, last: position, asked: Some(sent), promises: true },
        7 => Body::Applied(position, None),
        8 => Body::Resigned { successor: pre_vote },
        9 => Body::Pull(Pull::Entries(position)),
        10 => Body::Pull(Pull::Page { transfer: first, number: second }),
        _ => Body::Pulled(Pulled::Page(Page {
            transfer: 1,
            number: 0,
            applied: position,
            changes,
            packed: Vec::new(),
            is_last: true,
        })),
    }
}
