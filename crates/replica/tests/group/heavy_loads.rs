//! A replica catches up under any load that its group accepts, however short the commands.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::checker::{LARGE_CHANGE, LARGE_VALUE_BYTES};
use crate::group::Group;

/// A group with a server's log, whose servers apply one entry in a millisecond.
fn group_of_slow_appliers() -> Group {
    let mut group = Group::unstarted(1);
    for server in &mut group.servers {
        (server.config.log_bytes_max, server.applies_max) = (16 << 20, 1);
    }
    (0..3).for_each(|server| group.start(server));
    group.settle();
    group
}

/// Keeps the leader applying without a pause, if it lets that be. Returns how many entries passed.
fn keep_leader_busy(group: &mut Group, millis: u64) -> u64 {
    let before = group.replica(0).last_index();
    for _ in 0..millis {
        while group.replica(0).unapplied(0).count() < 16
            && group.replica_mut(0).propose_work(1 << 20, Bytes::from("wide")).is_ok()
        {}
        group.run(1);
    }
    group.replica(0).last_index() - before
}

fn gap(group: &Group, server: usize) -> u64 {
    group.replica(0).applied() - group.replica(server).applied()
}

#[test]
fn a_paused_follower_catches_up_with_a_leader_that_works_flat_out() {
    let mut group = group_of_slow_appliers();
    let usual = keep_leader_busy(&mut group, 1000);
    group.servers[2].paused = true;
    keep_leader_busy(&mut group, 3000);
    group.servers[2].paused = false;

    let passed: Vec<_> = (0..8).map(|_| keep_leader_busy(&mut group, 1000)).collect();
    assert!(gap(&group, 2) < 200, "it is {} entries behind", gap(&group, 2));
    assert!(passed.iter().all(|count| count * 3 > usual), "{usual}, and then {passed:?}");
    assert!(passed[7] * 10 > usual * 9, "the throttle stayed: {passed:?}");
}

/// Server `behind` holds the whole log and a read lease, but has seconds of applying to do.
fn group_with_backlog(behind: usize) -> Group {
    let mut group = group_of_slow_appliers();
    group.servers[behind].applies_max = 0;
    keep_leader_busy(&mut group, 6000);
    group.servers[behind].applies_max = 1;
    group.run(200);
    assert!(group.may_read(behind) && gap(&group, behind) > 4000);
    group
}

#[test]
fn a_follower_is_behind_until_it_has_applied_its_backlog() {
    let mut group = group_with_backlog(2);
    assert!(group.replica(2).is_behind() && !group.replica(1).is_behind());
    group.wait_until("it is level", |group| !group.replica(2).is_behind());
    assert_eq!(gap(&group, 2), 0);
}

#[test]
fn a_follower_with_a_backlog_leaves_the_lead_to_the_other() {
    for (behind, is_killed) in [(1, false), (2, false), (1, true), (2, true)] {
        let mut group = group_with_backlog(behind);
        let now = group.servers[0].now;
        if is_killed {
            group.crash(0)
        } else {
            group.replica_mut(0).resign(now)
        }
        let millis = group.wait_until("another leads", |it| it.leader().is_some_and(|it| it != 0));
        assert!(millis < 1500, "{behind} was behind, and nobody led for {millis} ms");
    }
}

#[test]
fn a_follower_with_a_backlog_leads_if_the_other_cannot() {
    let mut group = group_with_backlog(2);
    group.isolate(1);
    keep_leader_busy(&mut group, 1000);
    group.crash(0);
    group.heal();
    group.wait_until("it leads", |group| group.leader() == Some(2));
}

#[test]
fn a_follower_that_applies_nothing_slows_nobody_for_long() {
    let mut group = group_of_slow_appliers();
    let usual = keep_leader_busy(&mut group, 1000);
    group.servers[2].paused = true;
    keep_leader_busy(&mut group, 3000);
    group.servers[2].paused = false;
    keep_leader_busy(&mut group, 2000);
    group.servers[2].applies_max = 0;

    let passed: Vec<_> = (0..6).map(|_| keep_leader_busy(&mut group, 1000)).collect();
    assert!(passed.iter().all(|count| *count > 0), "{passed:?}");
    assert!(passed[4..].iter().all(|count| count * 10 > usual * 9), "{usual}, and then {passed:?}");
}

#[test]
fn a_rebuild_ends_beside_short_commands_that_change_large_values() {
    let mut group = Group::started();
    let change_for = |group: &mut Group, millis| {
        for _ in 0..millis / 10 {
            let _ = group.replica_mut(0).propose_work(LARGE_VALUE_BYTES, LARGE_CHANGE.into());
            group.run(10);
        }
    };
    change_for(&mut group, 10_000);
    group.wipe(2);
    group.delay_millis = 40..=40;
    group.start(2);
    change_for(&mut group, 60_000);
    assert!(group.joined(2));
    group.settle();
}

#[test]
fn such_a_rebuild_ends_too_if_it_began_while_nobody_led() {
    for seed in 0..4 {
        let mut group = Group::unstarted(seed);
        (0..3).for_each(|server| group.start(server));
        group.settle();
        let change_for = |group: &mut Group, millis| {
            for _ in 0..millis / 10 {
                if let Some(leader) = group.leader() {
                    let replica = group.replica_mut(leader);
                    let _ = replica.propose_work(LARGE_VALUE_BYTES, LARGE_CHANGE.into());
                }
                group.run(10);
            }
        };
        change_for(&mut group, 10_000);
        group.settle();
        group.wipe(2);
        group.delay_millis = 40..=40;
        group.cut(0, 1);
        group.run(2000);
        group.start(2);
        group.run(1000);
        group.heal();
        change_for(&mut group, 60_000);
        assert!(group.joined(2), "seed {seed}");
        group.settle();
    }
}

#[test]
fn a_leader_that_heavy_writes_keep_busy_takes_breaks_from_them_during_a_transfer() {
    let mut group = Group::started();
    group.write(500);
    group.wipe(2);
    group.delay_millis = 40..=40;
    group.start(2);
    let is_break = |group: &Group| group.replica(0).is_too_busy_for(LARGE_VALUE_BYTES);
    let mut was_break = false;
    for _ in 0..100 {
        let now = group.servers[0].now;
        group.replica_mut(0).set_backed_up(now, true);
        let _ = group.replica_mut(0).propose_work(LARGE_VALUE_BYTES, "short".into());
        was_break |= is_break(&group);
        assert!(!group.replica(0).is_too_busy_for(1), "small writes were held back");
        group.run(10);
    }
    assert!(was_break && !group.joined(2));
    let now = group.servers[0].now;
    group.replica_mut(0).set_backed_up(now, false);
    group.run(800);
    assert!(!is_break(&group));
    group.settle();
}

#[test]
fn a_follower_with_a_slow_link_is_never_long_without_a_lease_in_a_flood() {
    let mut group = group_of_slow_appliers();
    let (command, mut leased_at) = (Bytes::from(vec![7; 200_000]), 0);
    for millis in 0..10_000 {
        group.servers[2].reads_max = usize::from(millis % 10 == 0);
        if millis % 15 == 0 {
            let _ = group.replica_mut(0).propose(command.clone());
        }
        group.run(1);
        leased_at = if group.may_read(2) { millis } else { leased_at };
        assert!(millis - leased_at < 3000, "it has had no lease since {leased_at} ms");
    }
}

/// Bug 62. The leader's links would be idle meanwhile, and the burst that followed would leave a follower behind again.
#[test]
fn the_throttle_ends_as_soon_as_such_a_follower_has_its_lease() {
    let mut group = group_of_slow_appliers();
    let command = Bytes::from(vec![7; 200_000]);
    let is_refused = |group: &mut Group| group.replica_mut(0).propose(command.clone()).is_err();
    let throttled_at = (0..5000).find(|millis| {
        group.servers[2].reads_max = usize::from(millis % 10 == 0);
        group.run(1);
        millis % 15 == 0 && is_refused(&mut group) && group.replica(0).unapplied(0).count() == 0
    });
    assert!(throttled_at.is_some() && !group.may_read(2));
    group.servers[2].reads_max = usize::MAX;
    group.wait_until("it has a lease", |group| group.may_read(2));
    assert!(!(0..10).any(|_| is_refused(&mut group)), "the throttle stayed");
}

/// Runs 32 writers that each wait until their command is taken, oldest first, and then for 0.1 s.
/// `slow_down` is called every millisecond. No writer may wait as long as a cell lets a write wait.
fn write_in_turns(
    group: &mut Group,
    (work_bytes, command): (usize, Bytes),
    millis: u64,
    mut slow_down: impl FnMut(&mut Group, u64),
) {
    let mut writers_due = VecDeque::from([0; 32]);
    for now in 0..millis {
        slow_down(group, now);
        if let Some(waited) = now.checked_sub(writers_due[0]) {
            assert!(waited < 1500, "a writer starved, at {now} ms");
            if group.replica_mut(0).propose_work(work_bytes, command.clone()).is_ok() {
                writers_due.pop_front();
                writers_due.push_back(now + 100);
            }
        }
        group.run(1);
    }
}

/// These writers send more than the follower can take.
#[test]
fn a_follower_that_applies_slowly_starves_no_writer() {
    let mut group = group_of_slow_appliers();
    let wide = (1 << 20, Bytes::from("wide"));
    write_in_turns(&mut group, wide.clone(), 20_000, |group, now| {
        group.servers[2].applies_max = usize::from(now % 100 == 0);
    });
    group.servers[2].applies_max = 1;
    write_in_turns(&mut group, wide, 10_000, |_, _| {});
    assert!(gap(&group, 2) < 32, "it is sound again, but {} entries behind", gap(&group, 2));
}

#[test]
fn nor_does_one_that_receives_slowly() {
    let mut group = Group::started();
    write_in_turns(&mut group, (1000, vec![7; 40].into()), 60_000, |group, now| {
        group.servers[2].reads_max = usize::from(now % 40 == 0);
    });
    group.servers[2].reads_max = usize::MAX;
    group.settle();
}

#[test]
fn nor_does_one_that_is_rebuilt_over_a_slow_link() {
    let mut group = Group::started();
    let change = (1000, Bytes::from(vec![7; 60]));
    write_in_turns(&mut group, change.clone(), 5000, |_, _| {});
    group.wipe(2);
    group.start(2);
    write_in_turns(&mut group, change, 60_000, |group, now| {
        group.servers[2].reads_max = usize::from(now % 40 == 0);
    });
    group.servers[2].reads_max = usize::MAX;
    group.settle();
}

#[test]
fn nor_does_one_that_copies_the_table_far_more_slowly_than_it_changes() {
    let mut group = Group::started();
    let change = (LARGE_VALUE_BYTES, Bytes::from(LARGE_CHANGE));
    write_in_turns(&mut group, change.clone(), 10_000, |_, _| {});
    group.wipe(2);
    group.delay_millis = 40..=40;
    group.start(2);
    write_in_turns(&mut group, change, 60_000, |_, _| {});
    assert!(group.joined(2), "the copy never ends");
}

#[test]
fn nor_does_one_beside_hundreds_of_writers() {
    let mut group = group_of_slow_appliers();
    let mut writers_due = VecDeque::from_iter((0..1000).step_by(2));
    for now in 0..20_000_u64 {
        group.servers[2].applies_max = usize::from(now % 100 == 0);
        if let Some(waited) = now.checked_sub(writers_due[0]) {
            assert!(waited < 1500, "a writer starved, at {now} ms");
            if group.replica_mut(0).propose_work(1 << 20, "wide".into()).is_ok() {
                writers_due.pop_front();
                writers_due.push_back(now + 500);
            }
        }
        group.run(1);
    }
}

/// What is left of bug 161. The two sound servers could take this load, but it is more than openings let through.
#[test]
#[should_panic(expected = "a writer starved")]
fn nor_does_one_under_half_the_load_that_the_others_can_take() {
    let mut group = group_of_slow_appliers();
    let mut due = 0;
    for now in 0..20_000_u64 {
        group.servers[2].applies_max = usize::from(now % 100 == 0);
        if let Some(waited) = now.checked_sub(due) {
            assert!(waited < 1500, "a writer starved, at {now} ms");
            if group.replica_mut(0).propose_work(1 << 20, "wide".into()).is_ok() {
                due += 2;
            }
        }
        group.run(1);
    }
}
