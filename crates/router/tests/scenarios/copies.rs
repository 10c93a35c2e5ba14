//! Copies: when one may answer, and every way in which it stops.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_router::{Found, Options, Reads, Want};
use huddle_wire::control::{Control, Notice};
use huddle_wire::copies::{Granted, GrantorSays, HolderSays, Place, Session, ToGrantor, ToHolder};
use huddle_wire::data::CopyOffer;
use huddle_wire::{CellId, KeyHash, ServerId};

use crate::assert_whole;
use crate::fake_cluster::{FakeCluster, keys, millis};

pub const CELL: CellId = CellId(0);
pub const FIRST: Place = Place { term: 1, position: 1 };

/// A router that holds copies of two shared items.
pub fn holding() -> (FakeCluster, Vec<Bytes>) {
    holding_copies(2, 10)
}

pub fn holding_copies(items: usize, copies: usize) -> (FakeCluster, Vec<Bytes>) {
    holding_with(items, Options { copies, reads: Reads::AnyReplica, ..Options::default() })
}

pub fn holding_with(items: usize, options: Options) -> (FakeCluster, Vec<Bytes>) {
    let (mut cluster, shared) = (FakeCluster::warm(1, options), keys("a", items));
    cluster.granting = Some(FIRST);
    cluster.put(&shared, None);
    cluster.items.values_mut().for_each(|item| item.offer = CopyOffer::Advised);
    read_until_copied(&mut cluster, &shared);
    (cluster, shared)
}

fn read_until_copied(cluster: &mut FakeCluster, keys: &[Bytes]) {
    assert!((0..200).any(|_| cluster.read(keys).fanout == 0));
}

/// What the router has said about copies.
pub fn said(cluster: &FakeCluster) -> impl DoubleEndedIterator<Item = &ToGrantor> {
    cluster.controls.iter().filter_map(|(_, control)| match control {
        Control::Copies { message, .. } => Some(message),
        _ => None,
    })
}

pub fn is_fill(message: &ToGrantor) -> bool {
    matches!(message.body, HolderSays::Fill(_))
}

fn session(cluster: &FakeCluster) -> Session {
    said(cluster).next_back().expect("it has asked for a copy").session
}

fn tell(cluster: &mut FakeCluster, position: u64, body: GrantorSays) {
    let (session, place) = (session(cluster), Place { position, ..FIRST });
    cluster.notify(CELL, Notice::Copies(ToHolder { cell: CELL, session, place, body }));
}

/// Later grants follow it.
pub fn revoke(cluster: &mut FakeCluster, keys: &[Bytes], position: u64) {
    cluster.granting = Some(Place { position: position + 1, ..FIRST });
    tell(cluster, position, GrantorSays::Revoke(keys.iter().map(|key| KeyHash::of(key)).collect()));
    assert!(said(cluster).any(|it| it.body == HolderSays::Dropped(Place { position, ..FIRST })));
}

#[test]
fn a_copy_answers_without_any_upkeep() {
    let (mut cluster, shared) = holding();
    cluster.controls.clear();
    for _ in 0..50 {
        cluster.wait(millis(97));
        let answered = cluster.read(&shared);
        assert_whole(&answered);
        assert_eq!(answered.fanout, 0);
    }
    assert_eq!(said(&cluster).count(), 0);
    let ticket = cluster.begin_read(&shared, Want::Presence);
    assert_eq!(cluster.end_read(ticket).fanout, 1);
}

#[test]
fn a_revocation_drops_only_its_item_in_whatever_order_it_comes() {
    let (mut cluster, shared) = holding();
    revoke(&mut cluster, &shared[..1], 5);
    assert_eq!(cluster.router.counters().copies, 1);
    revoke(&mut cluster, &shared[1..], 3);
    assert_eq!(cluster.router.counters().copies, 0);
}

#[test]
fn a_grant_overtaken_by_a_revocation_is_ignored() {
    let (mut cluster, shared) = holding();
    revoke(&mut cluster, &shared[..1], 2);
    revoke(&mut cluster, &["other".into()], 4);
    // From here on, every grant was made before the last revocation.
    cluster.granting = Some(Place { position: 3, ..FIRST });
    assert!((0..100).all(|_| cluster.read(&shared[..1]).fanout == 1));
}

#[test]
fn a_router_that_has_been_fenced_uses_no_copy_until_its_next_session_is_granted_one() {
    let (mut cluster, shared) = holding();
    cluster.items.get_mut(&shared[0]).unwrap().value = "newer".into();
    // Another holder shares its counter, and has been fenced more often.
    let fence = Session { number: 7, ..session(&cluster) }.fence();
    cluster.news.entry(CELL).or_default().fences.push(fence);
    (0..3)
        .for_each(|_| assert_eq!(cluster.read(&shared[..1]).found, [Found::Value("newer".into())]));
    cluster.wait(millis(20));
    assert_eq!((cluster.read(&shared).fanout, session(&cluster).number), (0, 8));
}

#[test]
fn a_copy_is_not_used_once_its_cell_says_that_its_time_is_over() {
    let (mut cluster, shared) = holding();
    cluster.expires_at = UnixMillis(5000);
    revoke(&mut cluster, &shared, 2);
    read_until_copied(&mut cluster, &shared);
    cluster.news.entry(CELL).or_default().wall_time = UnixMillis(5001);
    cluster.items.clear();
    assert_eq!(cluster.read(&shared[..1]).found, [Found::Absent(CELL)]);
}

#[test]
fn copies_that_nobody_uses_are_let_go() {
    let (mut cluster, _) = holding();
    cluster.wait(millis(60_000));
    assert_eq!(said(&cluster).next_back().unwrap().body, HolderSays::Hello);
    assert_eq!(cluster.router.counters().copies, 0);
}

fn report_load(cluster: &mut FakeCluster, load: u32) {
    cluster.loads.extend((0..3).map(|server| (ServerId(server), load)));
    (0..20).for_each(|_| _ = cluster.read(&keys("other", 1)));
}

fn make_busy(cluster: &mut FakeCluster) {
    report_load(cluster, 900);
    cluster.wait(millis(100));
}

/// The router has read the first item so often, in a busy cluster, that its copy has paid and that its
/// readers would crowd the owner. The copy is then revoked.
fn awaiting_a_refill() -> (FakeCluster, Bytes) {
    let (mut cluster, shared) = holding();
    make_busy(&mut cluster);
    (0..100).for_each(|_| _ = cluster.read(&shared[..1]));
    cluster.answers_refills = false;
    revoke(&mut cluster, &shared[..1], 2);
    assert!(said(&cluster).next_back().is_some_and(is_fill));
    (cluster, shared[0].clone())
}

fn refill(cluster: &mut FakeCluster, key: &Bytes, position: u64) {
    let stored = Some(huddle_commands::Stored::string(b"refilled").encode().into());
    let expires_at = UnixMillis::NEVER;
    let copy =
        Granted { stored, age: Default::default(), expires_at, changes: Vec::new(), revision: 0 };
    tell(cluster, position, GrantorSays::Grant(key.clone(), Some(copy)));
}

#[test]
fn a_read_waits_for_the_refill_of_a_copy_that_paid_and_asks_no_server() {
    let (mut cluster, key) = awaiting_a_refill();
    let ticket = cluster.begin_read(std::slice::from_ref(&key), Want::Values);
    cluster.wait(millis(3));
    refill(&mut cluster, &key, 3);
    let answered = cluster.end_read(ticket);
    assert_eq!((answered.found, answered.fanout), (vec![Found::Value("refilled".into())], 0));
}

#[test]
fn a_read_goes_to_the_owner_if_the_refill_does_not_come() {
    let (mut cluster, key) = awaiting_a_refill();
    assert_eq!(cluster.read(&[key]).fanout, 1);
}

/// Sixteen copies that have paid, of which some are then revoked.
fn set_with_revoked(count: usize, loud_at_load: Option<u32>) -> (FakeCluster, Vec<Bytes>) {
    let (mut cluster, set) = holding_copies(16, 100);
    (0..5).for_each(|_| _ = cluster.read(&set));
    if let Some(load) = loud_at_load {
        report_load(&mut cluster, load);
        cluster.wait(millis(100));
        (0..100).for_each(|_| _ = cluster.read(&set));
    }
    cluster.answers_refills = false;
    revoke(&mut cluster, &set[..count], 2);
    (cluster, set)
}

#[test]
fn a_query_waits_for_several_refills_but_not_for_one() {
    for (revoked, fanout) in [(3, 0), (1, 1)] {
        let (mut cluster, set) = set_with_revoked(revoked, Some(900));
        let ticket = cluster.begin_read(&set, Want::Values);
        cluster.wait(millis(50));
        set[..revoked].iter().for_each(|key| refill(&mut cluster, key, 3));
        assert_eq!(cluster.end_read(ticket).fanout, fanout);
    }
}

#[test]
fn a_query_goes_to_the_owner_if_several_refills_do_not_come() {
    let (mut cluster, set) = set_with_revoked(3, Some(900));
    assert_eq!(cluster.read(&set).fanout, 1);
}

#[test]
fn even_a_loud_set_waits_for_no_refill_while_its_cell_has_room() {
    let (mut cluster, set) = set_with_revoked(3, Some(500));
    let ticket = cluster.begin_read(&set, Want::Values);
    cluster.wait(millis(1));
    set[..3].iter().for_each(|key| refill(&mut cluster, key, 3));
    assert_eq!(cluster.end_read(ticket).fanout, 1);
}

#[test]
fn a_loud_set_waits_for_its_refills_if_its_cell_is_slow_for_want_of_anything_but_cpu() {
    let (mut cluster, set) = set_with_revoked(3, Some(500));
    cluster.delays.extend((0..3).map(|server| (ServerId(server), millis(20))));
    (0..2).for_each(|_| _ = cluster.read(&keys("other", 1)));
    let ticket = cluster.begin_read(&set, Want::Values);
    cluster.wait(millis(10));
    set[..3].iter().for_each(|key| refill(&mut cluster, key, 3));
    assert_eq!(cluster.end_read(ticket).fanout, 0);
}

#[test]
fn a_set_that_its_owner_could_serve_waits_only_briefly_for_refills() {
    for (refilled_after_millis, fanout) in [(10, 0), (50, 1)] {
        let (mut cluster, set) = set_with_revoked(3, None);
        report_load(&mut cluster, 900);
        let ticket = cluster.begin_read(&set, Want::Values);
        cluster.wait(millis(refilled_after_millis));
        set[..3].iter().for_each(|key| refill(&mut cluster, key, 3));
        assert_eq!(cluster.end_read(ticket).fanout, fanout);
    }
}

/// A set whose first copies have been asked for, and haven't come.
fn set_being_filled(is_loud: bool, deadline: Duration) -> (FakeCluster, Vec<Bytes>) {
    let options = Options { copies: 100, reads: Reads::AnyReplica, deadline, ..Options::default() };
    let (mut cluster, set) = (FakeCluster::warm(1, options), keys("b", 6));
    (cluster.granting, cluster.answers_refills) = (Some(FIRST), false);
    cluster.put(&set, None);
    match is_loud {
        true => make_busy(&mut cluster),
        false => cluster.items.values_mut().for_each(|item| item.offer = CopyOffer::Advised),
    }
    assert!((0..200).any(|_| {
        cluster.read(&set);
        cluster.wait(millis(10));
        said(&cluster).any(is_fill)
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
    cluster.put(&key, None);
    make_busy(&mut cluster);
    (0..100).for_each(|_| _ = cluster.read(&key));
    cluster.wait(millis(50));
    assert_eq!(cluster.read(&key).fanout, 0);
}

#[test]
fn a_refill_overtaken_by_a_revocation_is_ignored() {
    let (mut cluster, key) = awaiting_a_refill();
    revoke(&mut cluster, std::slice::from_ref(&key), 4);
    refill(&mut cluster, &key, 3);
    assert_ne!(cluster.read(&[key]).found, [Found::Value("refilled".into())]);
}

#[test]
fn a_copy_is_filled_without_a_read_that_asks_for_it() {
    let (mut cluster, _) = holding();
    let key = keys("b", 1);
    cluster.put(&key, None);
    cluster.items.get_mut(&key[0]).unwrap().offer = CopyOffer::Advised;
    (0..2).for_each(|_| _ = cluster.read(&key));
    cluster.wait(millis(20));
    assert!(said(&cluster).next_back().is_some_and(is_fill));
    assert_eq!(cluster.read(&key).fanout, 0);
}

#[test]
fn a_fill_that_is_lost_is_asked_for_again() {
    let (mut cluster, _) = holding();
    let key = keys("b", 1);
    cluster.answers_refills = false;
    cluster.put(&key, None);
    cluster.items.get_mut(&key[0]).unwrap().offer = CopyOffer::Advised;
    assert!((0..200).all(|_| cluster.read(&key).fanout == 1));
    cluster.wait(millis(500));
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

    refill(&mut cluster, &key, 3);
    assert_eq!(cluster.read(&[key]).found, [Found::Unreachable]);
}
