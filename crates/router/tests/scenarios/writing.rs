//! Writes: each is applied at most once, and "not applied" is certain.

use bytes::Bytes;
use huddle_base::Time;
use huddle_commands::changes::{Change, Written, commit_of};
use huddle_router::{Output, Rejected, Resolution, Terms, Ticket, Uncommitted};
use huddle_wire::commit::ONE_KEY_BYTES_MAX;
use huddle_wire::commit::shares::CommitRequest;
use huddle_wire::control::Control;
use huddle_wire::data::Condition;
use huddle_wire::limits::VALUE_BYTES_MAX;
use huddle_wire::{CellId, ServerId};

use crate::fake_cluster::{FakeCluster, keys, millis, seats};
use crate::plain;

const LARGE_BYTES: usize = 1 << 20;

const CELL: CellId = CellId(0);
const CREATED: Written = Written::Applied { existed: false };
const REPLACED: Written = Written::Applied { existed: true };

fn connected() -> FakeCluster {
    let mut cluster = FakeCluster::warm(1, plain());
    assert_eq!(cluster.write(vec![Change::set("a", "0")]), [CREATED]);
    cluster
}

#[test]
fn changes_follow_redirects_and_those_to_one_key_keep_their_order() {
    let (mut cluster, key) = (FakeCluster::warm(2, plain()), keys("a", 1));
    cluster.put(&key, Some(CellId(1 - cluster.home(&key[0]).0)));
    let written = cluster.write(vec![
        Change::set_if("a0", "1", Condition::Absent),
        Change::delete("a0"),
        Change::set("b", "1"),
        Change::set("a0", "2"),
        Change::set("a0", "3"),
    ]);
    assert_eq!(written, [Written::ConditionFailed, REPLACED, CREATED, CREATED, REPLACED]);
    assert_eq!(cluster.items[&key[0]].value, "3");
}

#[test]
fn a_write_lost_with_its_connection_is_sent_again_under_the_same_id() {
    let mut cluster = connected();
    let ticket = cluster.begin_write(vec![Change::set("a", "1"), Change::set("a", "2")]);
    cluster.kill(cluster.leader(CELL));
    cluster.elect(CELL, Some(ServerId(0)));
    assert_eq!(cluster.end_write(ticket), [REPLACED, REPLACED]);
    let ids = Vec::from_iter(cluster.decides().map(|(id, _)| id));
    assert!(ids.len() > 1 && ids.iter().all(|&id| id == ids[0]), "{ids:?}");
}

#[test]
fn a_write_to_a_paused_leader_goes_to_the_new_one_as_soon_as_that_is_known() {
    let mut cluster = connected();
    cluster.paused.insert(cluster.leader(CELL));
    let stuck = cluster.begin_write(vec![Change::set("a", "1")]);
    cluster.wait(millis(850));
    assert_eq!(cluster.requests.len(), 1);
    cluster.elect(CELL, Some(ServerId(0)));
    assert_eq!(cluster.write(vec![Change::set("b", "1")]), [CREATED]);
    let found = cluster.now;
    assert_eq!(cluster.end_write(stuck), [REPLACED]);
    assert!(cluster.now - found < millis(20));
}

#[test]
fn a_write_to_a_cell_that_stays_paused_is_unknown_until_it_wakes() {
    let mut cluster = connected();
    cluster.paused.extend(seats(CELL));
    let stuck = cluster.begin_write(vec![Change::set("a", "1")]);
    assert_eq!(cluster.end_write(stuck), [Written::Unknown]);
    assert_eq!(cluster.write(vec![Change::set("b", "1")]), [Written::NotApplied]);
    cluster.wait(millis(5000));
    assert!(cluster.resolved.is_empty());
    cluster.paused.clear();
    cluster.wait(millis(5000));
    let is_applied = cluster.items[&b"a"[..]].value == "1";
    assert_eq!(
        cluster.resolved[&stuck],
        [Resolution::NotCommitted, Resolution::Committed][usize::from(is_applied)]
    );
}

#[test]
fn a_router_does_not_report_its_own_pause_as_its_leaders_silence() {
    let mut cluster = connected();
    cluster.paused.insert(cluster.leader(CELL));
    let ticket = cluster.begin_write(vec![Change::set("a", "1")]);
    cluster.wait(millis(10));
    cluster.now = cluster.now + millis(2200);
    cluster.wait(millis(200));
    cluster.paused.clear();
    assert_eq!(cluster.end_write(ticket), [REPLACED]);
    let is_report = |(_, it): &(_, Control)| matches!(it, Control::LeaderUnreachable { .. });
    assert!(!cluster.controls.iter().any(is_report));
}

#[test]
fn a_refused_write_waits_out_an_election() {
    let mut cluster = connected();
    cluster.kill(cluster.leader(CELL));
    let ticket = cluster.begin_write(vec![Change::set("a", "1")]);
    cluster.wait(millis(850));
    cluster.elect(CELL, Some(ServerId(0)));
    let elected = cluster.now;
    assert_eq!(cluster.end_write(ticket), [REPLACED]);
    assert!(cluster.now - elected < millis(100));
}

#[test]
fn a_write_that_was_only_refused_or_never_left_is_not_applied() {
    let mut cluster = connected();
    cluster.clogged.extend(seats(CELL));
    assert_eq!(cluster.write(vec![Change::set("a", "1")]), [Written::NotApplied]);
    cluster.clogged.clear();
    cluster.elect(CELL, None);
    assert_eq!(cluster.write(vec![Change::set("a", "1")]), [Written::NotApplied]);
}

#[test]
fn large_values_go_in_separate_requests_and_too_large_ones_nowhere() {
    let mut cluster = connected();
    let value = Bytes::from(vec![0; VALUE_BYTES_MAX + 1]);
    let changes = keys("b", 3).into_iter().map(|key| Change::set(key, value.slice(1..)));
    assert_eq!(cluster.write(changes.collect()), [CREATED; 3]);
    assert_eq!(
        cluster
            .commit_requests()
            .filter(|it| !matches!(it.1, CommitRequest::Settle { .. }))
            .count(),
        3
    );
    let commit = commit_of(&[Change::set("c", vec![0; ONE_KEY_BYTES_MAX])]);
    assert_eq!(
        cluster.router.commit(cluster.now, commit, Time::NEVER),
        Err(Rejected::ValueTooLong)
    );
}

#[test]
fn what_a_slow_cell_has_not_come_to_by_the_deadline_is_not_applied_rather_than_unknown() {
    let mut cluster = connected();
    cluster.delays.insert(cluster.leader(CELL), millis(210));
    cluster.busy.insert(cluster.leader(CELL));
    let written =
        cluster.write(keys("b", 30).into_iter().map(|key| Change::set(key, "1")).collect());
    assert_eq!(written, vec![Written::NotApplied; 30]);
}

fn large_change(key: Bytes) -> Vec<Change> {
    vec![Change::set(key, vec![0; LARGE_BYTES])]
}

#[test]
fn writes_that_a_busy_leader_refuses_go_to_no_follower_and_large_ones_seldom_to_the_leader() {
    let mut cluster = connected();
    let leader = cluster.leader(CELL);
    cluster.busy.insert(leader);
    let mut tickets: Vec<_> =
        keys("b", 16).into_iter().map(|key| cluster.begin_write(large_change(key))).collect();
    cluster.wait(millis(1000));
    assert!(cluster.decides().count() <= 20, "{} large requests", cluster.decides().count());
    tickets.push(cluster.begin_write(vec![Change::set("small", "1")]));
    cluster.wait(millis(500));
    assert_eq!(cluster.servers_asked(), [leader].into());

    cluster.busy.clear();
    tickets.into_iter().for_each(|ticket| assert_eq!(cluster.end_write(ticket), [CREATED]));
}

#[test]
fn large_writes_go_a_few_at_a_time_and_oldest_first_while_small_ones_pass() {
    let (mut cluster, keys) = (connected(), keys("b", 16));
    cluster.delays.insert(cluster.leader(CELL), millis(100));
    let tickets: Vec<_> =
        keys.iter().map(|key| cluster.begin_write(large_change(key.clone()))).collect();
    let small = cluster.begin_write(vec![Change::set("small", "1")]);
    assert_eq!(cluster.requests.len(), 1);
    tickets.into_iter().for_each(|ticket| assert_eq!(cluster.end_write(ticket), [CREATED]));
    assert_eq!(cluster.end_write(small), [CREATED]);

    let later = cluster.decides().skip(1).map(|(_, share)| share.commit.key(0));
    assert!(later.eq(&keys[8..]));
}

/// A driver advances again, at the same time, for as long as some request is unsent.
#[test]
fn a_cancellation_that_never_left_is_not_sent_again_at_the_same_instant() {
    let mut cluster = connected();
    cluster.paused.extend(seats(CELL));
    cluster.begin_write(vec![Change::set("a", "1")]);
    let (router, now) = (&mut cluster.router, cluster.now + plain().deadline);
    for _ in 0..100 {
        router.advance(now);
        let outputs = Vec::from_iter(std::iter::from_fn(|| router.poll_output()));
        let mut has_failed = false;
        for output in outputs {
            if let Output::Request(_, request) = output {
                router.handle_unsent(now, request.id);
                has_failed = true;
            }
        }
        if !has_failed {
            return;
        }
    }
    panic!("the router's turn never ends");
}

#[test]
fn a_write_with_little_time_is_tried() {
    let mut cluster = connected();
    for span in [10, 250, 300] {
        let usual = Terms::new(cluster.now, cluster.now + millis(span));
        let ticket = cluster
            .submit_on(vec![Change::set("a", "1")], Terms { span: Some(millis(span)), ..usual });
        assert_eq!(cluster.end_write(ticket), [REPLACED]);
    }
}

fn burst(cluster: &mut FakeCluster, keys: &[Bytes], count: usize) -> Vec<Ticket> {
    let changes = Vec::from_iter(keys.iter().map(|key| Change::set(key.clone(), "1")));
    (0..count).map(|_| cluster.submit(changes.clone(), Time::NEVER)).collect()
}

#[test]
fn a_burst_of_writes_takes_turns_and_what_comes_too_late_is_never_sent() {
    for (delay, is_whole) in [(10, true), (400, false)] {
        let mut cluster = connected();
        cluster.delays.insert(cluster.leader(CELL), millis(delay));
        cluster.requests.clear();
        let tickets = burst(&mut cluster, &["a".into()], 10_000);
        cluster.wait(millis(5));
        assert!(cluster.decides().count() < 2000, "{} at once", cluster.decides().count());
        let ends = Vec::from_iter(tickets.into_iter().flat_map(|it| cluster.end_write(it)));
        assert!(ends.iter().all(|it| [REPLACED, Written::NotApplied].contains(it)));
        assert_eq!(cluster.decides().count(), ends.iter().filter(|&it| *it == REPLACED).count());
        assert_eq!(!ends.contains(&Written::NotApplied), is_whole);
    }
}

#[test]
fn a_burst_that_needs_a_silent_cell_keeps_no_other_write_waiting() {
    let (mut cluster, all) = (FakeCluster::warm(2, plain()), keys("a", 20));
    let both = [0, 1].map(|cell| all.iter().find(|it| cluster.home(it).0 == cell).unwrap().clone());
    cluster.paused.extend(seats(CellId(1)));
    burst(&mut cluster, &both, 5000);
    let began = cluster.now;
    assert_eq!(cluster.write(vec![Change::set(both[0].clone(), "1")]), [CREATED]);
    assert!(cluster.now - began < millis(400), "{:?}", cluster.now - began);
}

#[test]
fn a_write_that_has_spent_most_of_its_time_before_it_reached_the_router_is_not_sent() {
    let mut cluster = connected();
    let terms = Terms::new(cluster.now, Time::NEVER);
    cluster.wait(millis(2500));
    cluster.router.commit_on(cluster.now, commit_of(&[Change::set("a", "1")]), terms).unwrap();
    let ended = cluster.router.poll_output();
    assert!(matches!(ended, Some(Output::Committed(_, Err(Uncommitted::Unreachable { .. }), _))));
}
