//! Leased copies: when one may answer, and every way in which it stops.

use std::time::Duration;

use bytes::Bytes;
use huddle_router::{Found, Options, Reads, Want};
use huddle_wire::control::{Control, Notice};
use huddle_wire::data::{CopyOffer, CopyStamp};
use huddle_wire::{CellId, KeyHash, ServerId};

use crate::assert_whole;
use crate::fake_cluster::{FakeCluster, LEASE, keys, millis};

pub const CELL: CellId = CellId(0);
pub const FIRST: CopyStamp = CopyStamp { term: 1, lease: 1, revocations: 0 };

/// A router that holds copies of two shared items.
pub fn holding() -> (FakeCluster, Vec<Bytes>) {
    holding_copies(2, 10)
}

pub fn holding_copies(items: usize, copies: usize) -> (FakeCluster, Vec<Bytes>) {
    let options = Options { copies, reads: Reads::AnyReplica, ..Options::default() };
    let (mut cluster, shared) = (FakeCluster::warm(1, options), keys("a", items));
    cluster.stamp = Some(FIRST);
    cluster.put(&shared, None);
    cluster.items.values_mut().for_each(|item| item.offer = CopyOffer::Advised);
    read_until_copied(&mut cluster, &shared);
    (cluster, shared)
}

fn read_until_copied(cluster: &mut FakeCluster, keys: &[Bytes]) {
    assert!((0..200).any(|_| cluster.read(keys).fanout == 0));
}

fn revoke(cluster: &mut FakeCluster, key: &Bytes, revocations: u64) {
    let stamp = CopyStamp { revocations, ..FIRST };
    cluster.stamp = Some(stamp);
    cluster.notify(CELL, Notice::Revoke { cell: CELL, stamp, items: vec![KeyHash::of(key)] });
    let (_, last) = cluster.controls.last().unwrap();
    assert!(matches!(last, Control::Revoked { stamp: obeyed, .. } if *obeyed == stamp));
}

#[test]
fn a_copy_answers_for_as_long_as_its_lease_is_renewed() {
    let (mut cluster, shared) = holding();
    for _ in 0..50 {
        cluster.wait(millis(97));
        let answered = cluster.read(&shared);
        assert_whole(&answered);
        assert_eq!(answered.fanout, 0);
    }
    let ticket = cluster.begin_read(&shared, Want::Presence);
    assert_eq!(cluster.end_read(ticket).fanout, 1);
}

#[test]
fn a_revocation_drops_its_item_and_a_skipped_one_drops_all() {
    let (mut cluster, shared) = holding();
    revoke(&mut cluster, &shared[0], 1);
    assert_eq!(cluster.router.counters().copies, 1);
    revoke(&mut cluster, &shared[0], 3);
    assert_eq!(cluster.router.counters().copies, 0);
}

#[test]
fn a_grant_overtaken_by_a_revocation_is_ignored() {
    let (mut cluster, shared) = holding();
    revoke(&mut cluster, &shared[0], 1);
    revoke(&mut cluster, &"other".into(), 2);
    // From here on, every grant was made before the last revocation.
    cluster.stamp = Some(CopyStamp { revocations: 1, ..FIRST });
    assert!((0..100).all(|_| cluster.read(&shared[..1]).fanout == 1));
}

#[test]
fn a_router_that_was_paused_past_its_lease_uses_no_copy() {
    let (mut cluster, shared) = holding();
    cluster.items.get_mut(&shared[0]).unwrap().value = "newer".into();
    cluster.now = cluster.now + LEASE;
    assert_eq!(cluster.read(&shared[..1]).found, [Found::Value("newer".into())]);
}

#[test]
fn a_lease_counts_from_when_it_was_asked_for() {
    let (mut cluster, shared) = holding();
    let asked_at = cluster.now;
    cluster.stamp = None;
    cluster.wait(LEASE - millis(100));
    cluster.notify(CELL, Notice::CopyLease { cell: CELL, stamp: FIRST, asked_at, span: LEASE });
    cluster.wait(millis(100));
    assert_eq!(cluster.read(&shared).fanout, 1);
}

#[test]
fn a_renewal_under_any_other_stamp_drops_every_copy() {
    let others = [
        CopyStamp { term: 2, ..FIRST },
        CopyStamp { lease: 2, ..FIRST },
        CopyStamp { revocations: 1, ..FIRST },
    ];
    for stamp in others {
        let (mut cluster, shared) = holding();
        cluster.stamp = Some(stamp);
        cluster.notify(
            CELL,
            Notice::CopyLease { cell: CELL, stamp, asked_at: cluster.now, span: LEASE },
        );
        assert_eq!(cluster.router.counters().copies, 0);
        read_until_copied(&mut cluster, &shared);
    }
}

#[test]
fn a_lease_that_nobody_uses_is_let_go() {
    let (mut cluster, _) = holding();
    cluster.wait(millis(60_000));
    cluster.controls.clear();
    cluster.wait(millis(2000));
    assert!(!cluster.controls.iter().any(|(_, sent)| matches!(sent, Control::RenewCopies { .. })));
    assert_eq!(cluster.router.counters().copies, 0);
}

fn make_busy(cluster: &mut FakeCluster) {
    cluster.loads.extend((0..3).map(|server| (ServerId(server), 900)));
    (0..20).for_each(|_| _ = cluster.read(&keys("other", 1)));
    cluster.wait(millis(100));
}

/// The router has read the first item so often, in a busy cluster, that its copy has paid and that its
/// readers would crowd the owner. The copy is then revoked.
fn awaiting_a_refill() -> (FakeCluster, Bytes) {
    let (mut cluster, shared) = holding();
    make_busy(&mut cluster);
    (0..100).for_each(|_| _ = cluster.read(&shared[..1]));
    let stamp = CopyStamp { revocations: 1, ..FIRST };
    (cluster.stamp, cluster.answers_refills) = (Some(stamp), false);
    let items = vec![KeyHash::of(&shared[0])];
    cluster.notify(CELL, Notice::Revoke { cell: CELL, stamp, items });
    assert!(matches!(cluster.controls.last(), Some((_, Control::Refill { .. }))));
    (cluster, shared[0].clone())
}

fn refill(cluster: &mut FakeCluster, key: &Bytes, revocations: u64) {
    let copy = Some(huddle_wire::control::Refill {
        stamp: CopyStamp { revocations, ..FIRST },
        value: "refilled".into(),
        age: Default::default(),
    });
    cluster.notify(CELL, Notice::Refilled { cell: CELL, key: key.clone(), copy });
}

#[test]
fn a_read_waits_for_the_refill_of_a_copy_that_paid_and_asks_no_server() {
    let (mut cluster, key) = awaiting_a_refill();
    let ticket = cluster.begin_read(std::slice::from_ref(&key), Want::Values);
    cluster.wait(millis(3));
    refill(&mut cluster, &key, 1);
    let answered = cluster.end_read(ticket);
    assert_eq!((answered.found, answered.fanout), (vec![Found::Value("refilled".into())], 0));
}

#[test]
fn a_read_goes_to_the_owner_if_the_refill_does_not_come() {
    let (mut cluster, key) = awaiting_a_refill();
    assert_eq!(cluster.read(&[key]).fanout, 1);
}

/// Sixteen copies that have paid, of which some are then revoked.
fn set_with_revoked(count: usize, crowds_owner: bool) -> (FakeCluster, Vec<Bytes>) {
    let (mut cluster, set) = holding_copies(16, 100);
    (0..5).for_each(|_| _ = cluster.read(&set));
    if crowds_owner {
        make_busy(&mut cluster);
        (0..100).for_each(|_| _ = cluster.read(&set));
    }
    let stamp = CopyStamp { revocations: 1, ..FIRST };
    (cluster.stamp, cluster.answers_refills) = (Some(stamp), false);
    let items = set[..count].iter().map(|key| KeyHash::of(key)).collect();
    cluster.notify(CELL, Notice::Revoke { cell: CELL, stamp, items });
    (cluster, set)
}

#[test]
fn a_query_waits_for_several_refills_but_not_for_one() {
    for (revoked, fanout) in [(3, 0), (1, 1)] {
        let (mut cluster, set) = set_with_revoked(revoked, true);
        let ticket = cluster.begin_read(&set, Want::Values);
        cluster.wait(millis(50));
        set[..revoked].iter().for_each(|key| refill(&mut cluster, key, 1));
        assert_eq!(cluster.end_read(ticket).fanout, fanout);
    }
}

#[test]
fn a_query_goes_to_the_owner_if_several_refills_do_not_come() {
    let (mut cluster, set) = set_with_revoked(3, true);
    assert_eq!(cluster.read(&set).fanout, 1);
}

#[test]
fn a_set_that_its_owner_could_serve_waits_only_briefly_for_refills() {
    for (refilled_after_millis, fanout) in [(10, 0), (50, 1)] {
        let (mut cluster, set) = set_with_revoked(3, false);
        let ticket = cluster.begin_read(&set, Want::Values);
        cluster.wait(millis(refilled_after_millis));
        set[..3].iter().for_each(|key| refill(&mut cluster, key, 1));
        assert_eq!(cluster.end_read(ticket).fanout, fanout);
    }
}

/// A set whose first copies have been asked for, and haven't come.
fn set_being_filled(is_loud: bool, deadline: Duration) -> (FakeCluster, Vec<Bytes>) {
    let options = Options { copies: 100, reads: Reads::AnyReplica, deadline, ..Options::default() };
    let (mut cluster, set) = (FakeCluster::warm(1, options), keys("b", 6));
    (cluster.stamp, cluster.refills, cluster.answers_refills) = (Some(FIRST), true, false);
    cluster.put(&set, None);
    match is_loud {
        true => make_busy(&mut cluster),
        false => cluster.items.values_mut().for_each(|item| item.offer = CopyOffer::Advised),
    }
    let is_fill = |(_, control): &(ServerId, Control)| matches!(control, Control::Refill { .. });
    assert!((0..200).any(|_| {
        cluster.read(&set);
        cluster.wait(millis(10));
        cluster.controls.iter().any(is_fill)
    }));
    (cluster, set)
}

#[test]
fn only_a_loud_set_waits_for_its_first_fills() {
    for (is_loud, fanout) in [(true, 0), (false, 1)] {
        let (mut cluster, set) = set_being_filled(is_loud, millis(3000));
        let ticket = cluster.begin_read(&set, Want::Values);
        cluster.wait(millis(if is_loud { 50 } else { 5 }));
        set.iter().for_each(|key| refill(&mut cluster, key, 0));
        assert_eq!(cluster.end_read(ticket).fanout, fanout);
    }
}

#[test]
fn a_query_stops_waiting_for_fills_in_time_to_meet_a_short_deadline() {
    let (mut cluster, set) = set_being_filled(true, millis(100));
    assert_whole(&cluster.read(&set));
}

#[test]
fn a_slow_leader_is_still_asked_for_fills() {
    let (mut cluster, _) = holding();
    cluster.delays.insert(cluster.leader(CELL), millis(20));
    for _ in 0..40 {
        (0..10).for_each(|_| _ = cluster.read(&keys("other", 1)));
        cluster.wait(millis(100));
    }
    let key = keys("b", 1);
    cluster.refills = true;
    cluster.put(&key, None);
    make_busy(&mut cluster);
    (0..100).for_each(|_| _ = cluster.read(&key));
    cluster.wait(millis(50));
    assert_eq!(cluster.read(&key).fanout, 0);
}

#[test]
fn a_refill_overtaken_by_a_revocation_is_ignored() {
    let (mut cluster, key) = awaiting_a_refill();
    revoke(&mut cluster, &key, 2);
    refill(&mut cluster, &key, 1);
    assert_ne!(cluster.read(&[key]).found, [Found::Value("refilled".into())]);
}

#[test]
fn a_copy_is_filled_without_a_read_that_asks_for_it() {
    let (mut cluster, _) = holding();
    let key = keys("b", 1);
    cluster.refills = true;
    cluster.put(&key, None);
    cluster.items.get_mut(&key[0]).unwrap().offer = CopyOffer::Advised;
    (0..2).for_each(|_| _ = cluster.read(&key));
    cluster.wait(millis(20));
    assert!(matches!(cluster.controls.last(), Some((_, Control::Refill { .. }))));
    assert_eq!(cluster.read(&key).fanout, 0);
}

#[test]
fn a_fill_that_is_lost_is_asked_for_again() {
    let (mut cluster, _) = holding();
    let key = keys("b", 1);
    (cluster.refills, cluster.answers_refills) = (true, false);
    cluster.put(&key, None);
    cluster.items.get_mut(&key[0]).unwrap().offer = CopyOffer::Advised;
    assert!((0..200).all(|_| cluster.read(&key).fanout == 1));
    cluster.wait(LEASE);
    cluster.answers_refills = true;
    (0..2).for_each(|_| _ = cluster.read(&key));
    cluster.wait(millis(20));
    assert_eq!(cluster.read(&key).fanout, 0);
}

#[test]
fn a_leader_that_an_override_has_left_behind_confirms_no_copy() {
    let (mut cluster, key) = awaiting_a_refill();
    assert_eq!(cluster.router.counters().copies, 1);
    cluster.map.version += 1;
    cluster.map.losses.cells.push(huddle_wire::recovery::Losses::history_of(CELL));
    cluster.notify(CELL, Notice::Map(cluster.map.clone().into()));
    assert_eq!(cluster.router.counters().copies, 0);

    let (stamp, asked_at) = (cluster.stamp.unwrap(), cluster.now);
    cluster.notify(CELL, Notice::CopyLease { cell: CELL, stamp, asked_at, span: LEASE });
    refill(&mut cluster, &key, 1);
    assert_eq!(cluster.read(&[key]).found, [Found::Unreachable]);
}
