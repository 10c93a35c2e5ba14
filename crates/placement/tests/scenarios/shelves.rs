//! A holder's decisions.

use huddle_base::Time;
use huddle_placement::Shelf;
use huddle_wire::KeyHash;
use huddle_wire::policy::{Bundling, Summary, Terms};
use huddle_wire::signs::SignKind;

const BYTES: u64 = 100;
const TERMS: Terms = Terms {
    class: 0,
    reads: 2,
    gap_millis: 1000,
    rent: 255,
    is_shared: false,
    is_announced: false,
};

fn at(seconds: u64) -> Time {
    Time { micros: seconds * 1_000_000 }
}

fn set(number: u32) -> Vec<KeyHash> {
    (0..20).map(|item| KeyHash::of(format!("{number}:{item}").as_bytes())).collect()
}

/// A shelf that so many sets have just filled.
fn shelf_with(sets: u32) -> Shelf {
    let mut shelf = Shelf::default();
    shelf.set_room(at(0), 20 * BYTES * u64::from(sets));
    assert!((0..sets).flat_map(set).all(|hash| shelf.admit(at(0), hash, BYTES, TERMS)));
    shelf
}

/// Answers a probe for 20 keys with these, and returns what is announced.
fn probe(shelf: &mut Shelf, now: Time, lent: &[KeyHash]) -> Vec<SignKind> {
    let summary = Summary { items: 20, bundling: Bundling::Probe(None), ..Summary::default() };
    shelf.read(now, Some(&summary), 0, lent);
    shelf.take_news().iter().map(|sign| sign.kind).collect()
}

#[test]
fn six_keys_of_a_bundle_are_announced_once_and_withdrawn_with_it() {
    let mut shelf = shelf_with(1);
    assert_eq!(probe(&mut shelf, at(1), &set(0)), [SignKind::Set; 6]);
    assert_eq!(probe(&mut shelf, at(2), &set(0)), []);
    shelf.set_room(at(3), 0);
    assert_eq!((shelf.bytes(), shelf.take_dropped().len()), (0, 20));
    assert_eq!(probe(&mut shelf, at(4), &[]), [SignKind::Gone; 6]);
}

#[test]
fn a_key_that_draws_probes_for_other_sets_is_announced_as_shared() {
    let (mut shelf, key) = (shelf_with(1), set(0)[0]);
    shelf.admit(at(0), key, BYTES, Terms { is_announced: true, ..TERMS });
    let news: Vec<_> = (1..10).flat_map(|second| probe(&mut shelf, at(second), &[key])).collect();
    assert_eq!(news, [SignKind::Set, SignKind::Item]);
}

#[test]
fn a_copy_outlives_writes_only_while_reads_pay_for_them() {
    let (mut shelf, key) = (shelf_with(1), set(0)[0]);
    for second in 0..100 {
        probe(&mut shelf, at(second), &set(0));
        assert!(second % 2 == 0 || shelf.written(key));
    }
    let survived = (0..100).take_while(|_| shelf.written(key)).count();
    assert!((1..=8).contains(&survived) && !shelf.has(key));
}

#[test]
fn a_set_that_has_ended_gives_way_before_one_that_is_read() {
    let mut shelf = shelf_with(4);
    (0..100).for_each(|second| drop(probe(&mut shelf, at(second), &set(0))));
    assert!(set(9).into_iter().all(|hash| shelf.admit(at(100), hash, BYTES, TERMS)));
    assert!(set(0).into_iter().chain(set(9)).all(|hash| shelf.has(hash)));
    assert_eq!((shelf.bytes(), shelf.take_dropped().len()), (80 * BYTES, 20));
}

#[test]
fn a_full_shelf_asks_a_price_and_refuses_what_is_far_worse() {
    let mut shelf = shelf_with(1);
    assert!(shelf.report(at(0)).space_price > 0.0);
    assert!(!shelf.admit(at(0), set(1)[0], BYTES, Terms { gap_millis: 100_000, ..TERMS }));
    assert!(!shelf.admit(at(0), set(1)[0], 21 * BYTES, TERMS));
    assert_eq!(shelf.take_dropped(), []);
}

#[test]
fn copies_that_nobody_reads_are_dropped_though_there_is_room() {
    let mut shelf = shelf_with(1);
    shelf.set_room(at(0), u64::MAX);
    (0..3600).for_each(|second| drop(shelf.report(at(second))));
    assert_eq!(shelf.bytes(), 20 * BYTES);
    (3600..3700).for_each(|second| drop(shelf.report(at(second))));
    assert_eq!(shelf.bytes(), 0);
}

#[test]
fn a_bundle_keeps_its_signs_though_an_overlapping_set_draws_some_probes() {
    let (mut shelf, keys) = (shelf_with(1), set(0));
    assert_eq!(probe(&mut shelf, at(1), &keys), [SignKind::Set; 6]);
    for second in 2..100 {
        let lent = if second / 3 % 2 == 0 { &keys[..9] } else { &keys[..] };
        assert_eq!(probe(&mut shelf, at(second), lent), []);
    }
}

#[test]
fn a_key_that_misleads_beside_shared_ones_is_shared_at_once() {
    let (mut shelf, keys) = (shelf_with(1), set(0));
    shelf.admit(at(0), keys[0], BYTES, Terms { is_announced: true, ..TERMS });
    shelf.admit(at(0), keys[1], BYTES, Terms { is_announced: true, is_shared: true, ..TERMS });
    shelf.take_news();
    assert_eq!(probe(&mut shelf, at(1), &keys[..2]), [SignKind::Item]);
}
