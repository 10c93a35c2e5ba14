//! What a router makes of signs.

use std::ops::Range;

use huddle_placement::{Planner, Route, SignAt};
use huddle_wire::policy::SeatId;
use huddle_wire::{CellId, KeyHash};

/// Each key is at the cell with its number.
fn keys(count: u16) -> Vec<(KeyHash, CellId)> {
    (0..count).map(|key| (KeyHash::of(&key.to_le_bytes()), CellId(key))).collect()
}

fn signs(is_set: bool, seats: &[(u16, Range<u32>)]) -> Vec<SignAt> {
    let of_seat = |(seat, items): (u16, Range<u32>)| {
        items.map(move |item| SignAt { item, seat: SeatId(seat), is_set })
    };
    let mut signs: Vec<_> = seats.iter().cloned().flat_map(of_seat).collect();
    signs.sort_by_key(|sign| sign.item);
    signs
}

fn probe(random: u64, keys: &[(KeyHash, CellId)], seats: &[(u16, Range<u32>)]) -> Option<u16> {
    let (mut route, queue) = (Route::new(random), |seat: SeatId| seat.0.into());
    Planner::new(100).probe(&mut route, keys, &signs(true, seats), queue).map(|seat| seat.0)
}

fn cover(count: u16, seats: &[(u16, Range<u32>)]) -> Vec<(SeatId, Vec<u32>)> {
    Planner::new(100).cover(&mut Route::new(0), &keys(count), &signs(false, seats))
}

#[test]
fn the_holder_with_most_signs_is_probed_but_none_for_one_stray_sign() {
    assert_eq!(probe(0, &keys(40), &[(200, 0..2), (210, 2..8)]), Some(210));
    assert_eq!(probe(0, &keys(40), &[(200, 0..1), (210, 2..3)]), None);
}

#[test]
fn a_quiet_owner_of_the_whole_query_needs_no_holder() {
    assert_eq!(probe(0, &keys(1), &[(200, 0..1)]), None);
}

#[test]
fn of_two_holders_the_one_with_the_shorter_queue_is_asked_most() {
    let asked = (0..400).map(|random| probe(random, &keys(40), &[(200, 0..6), (210, 0..6)]));
    assert!((270..330).contains(&asked.filter(|&seat| seat == Some(200)).count()));
}

#[test]
fn a_cover_drops_a_holder_that_later_ones_make_needless() {
    let expected = [(SeatId(210), vec![0, 1, 2, 3, 4]), (SeatId(220), vec![5, 6, 7, 8, 9])];
    let mut found = cover(10, &[(200, 2..8), (210, 0..5), (220, 5..10)]);
    found.sort();
    assert_eq!(found, expected);
}

#[test]
fn one_copy_is_used_only_at_a_server_that_is_visited_anyway() {
    assert_eq!(cover(10, &[(200, 5..6)]), []);
    assert_eq!(cover(10, &[(4, 5..6)]), [(SeatId(4), vec![1, 5])]);
}

#[test]
fn a_lone_item_with_many_holders_is_read_at_any_of_them_and_now_and_then_at_its_owner() {
    let asked = |holders: u16| {
        let signs = signs(false, &Vec::from_iter((200..200 + holders).map(|seat| (seat, 5..6))));
        let cover = |random| Planner::new(100).cover(&mut Route::new(random), &keys(10), &signs);
        Vec::from_iter((0..1000).flat_map(cover).map(|(seat, _)| seat))
    };
    assert_eq!(asked(15), []);
    let mut seats = asked(16);
    assert!((900..975).contains(&seats.len()), "{}", seats.len());
    seats.sort();
    seats.dedup();
    assert_eq!(seats.len(), 16);
}
