//! Sets gather, and what shouldn't move doesn't.

use huddle_placement::{PRICE_VISITS, Planner, THRESHOLD_MIN_VISITS};
use huddle_wire::{CellId, KeyHash, Placement};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::index::sample;

use crate::toy::Toy;

#[test]
fn a_set_read_in_parts_gathers_with_one_move_for_each_item() {
    let mut toy = Toy::dealt(10, 100);
    let mut random = SmallRng::seed_from_u64(1);
    for _ in 0..200 {
        toy.read(sample(&mut random, 100, 70));
    }
    assert_eq!(toy.fanout(0..100), 1);
    assert!(toy.moves <= 100, "{} moves", toy.moves);
}

#[test]
fn hash_placement_moves_nothing() {
    let mut toy = Toy::dealt(10, 20);
    toy.settings.placement = Placement::Hash;
    toy.wait(1);
    (0..100).for_each(|_| assert_eq!(toy.read(0..20), 10));
}

#[test]
fn queries_with_nothing_in_common_move_next_to_nothing() {
    let mut toy = Toy::dealt(20, 4000);
    let mut random = SmallRng::seed_from_u64(1);
    for _ in 0..4000 {
        toy.read(sample(&mut random, 4000, 20));
    }
    assert!(toy.moves < 40, "{} moves", toy.moves);
}

#[test]
fn bets_that_pay_lower_the_threshold_and_bets_that_fail_raise_it() {
    let mut toy = Toy::dealt(20, 4000);
    let mut sets = (0..400).map(|set| set * 10..set * 10 + 10);
    for set in sets.by_ref().take(20) {
        (0..40).for_each(|_| _ = toy.read(set.clone()));
    }
    assert!(toy.outlook.threshold.is_some_and(|visits| visits < PRICE_VISITS / 2.0));

    for set in sets.by_ref().take(300) {
        (0..3).for_each(|_| _ = toy.read(set.clone()));
    }
    assert!(toy.outlook.threshold >= Some(0.75 * PRICE_VISITS), "{:?}", toy.outlook.threshold);
    let moves = toy.moves;
    for set in sets {
        (0..3).for_each(|_| _ = toy.read(set.clone()));
    }
    assert_eq!(toy.moves, moves);
}

#[test]
fn an_item_torn_between_two_sets_soon_stops_moving() {
    // Item 40 is read with each set in turn, for just long enough to tempt it.
    let mut toy = Toy::new(4, (0..41).map(|item| item / 20));
    toy.limit_items(25);
    for turn in 0..100 {
        let first = turn % 2 * 20;
        (0..10).for_each(|_| _ = toy.read((first..first + 20).chain([40])));
    }
    assert!((1..=3).contains(&toy.moves), "{} moves", toy.moves);
}

#[test]
fn an_item_that_every_set_reads_is_shared_until_it_is_written_often() {
    let mut toy = Toy::new(9, (0..161).map(|item| item / 20));
    toy.limit_items(25);
    let with_set = |turn: usize| (turn % 8 * 20..turn % 8 * 20 + 20).chain([160]);
    (0..24).for_each(|turn| _ = toy.read(with_set(turn)));
    assert!(toy.is_shared(160));
    assert!(!(0..160).any(|item| toy.is_shared(item)));

    for turn in 0..24 {
        toy.read(with_set(turn));
        toy.write(160);
    }
    assert!(!toy.is_shared(160));
}

#[test]
fn an_item_is_shared_though_its_own_cell_holds_most_of_its_sets() {
    // Two sets in three are beside item 60, and vote against the third's rent.
    let mut toy = Toy::new(3, (0..61).map(|item| u16::from((40..60).contains(&item))));
    let with_set = |set: usize| (set * 20..set * 20 + 20).chain([60]);
    for set in [2, 2, 0, 1, 0, 1].repeat(10) {
        toy.read(with_set(set));
    }
    assert!(toy.is_shared(60) && toy.moves == 0);
    assert!(!(0..60).any(|item| toy.is_shared(item)));
}

#[test]
fn a_summary_stays_small_and_does_not_depend_on_the_order_of_keys() {
    let item = |number: u16| (KeyHash::of(&number.to_le_bytes()), CellId(number % 300));
    let mut items: Vec<_> = (0..1000).map(item).collect();
    let summary = Planner::new(300).summarize(&items).unwrap();
    items.reverse();
    assert_eq!(Planner::new(300).summarize(&items).unwrap().anchor, summary.anchor);
    assert!(summary.anchor.is_some() && summary.cells.len() <= 16);
    assert_eq!(Planner::new(300).summarize(&[]), None);
}

#[test]
fn an_item_that_keeps_moving_must_rest_however_fast_it_pays() {
    // Item 0 is always read with the set that it has just left, ten times a second.
    let mut toy = Toy::new(2, [[0; 10], [1; 10]].concat());
    (toy.threshold, toy.minds_heat) = (Some(THRESHOLD_MIN_VISITS), false);
    let reads_to_move = [(); 4].map(|()| {
        let owner = toy.owner(0);
        let others = if owner == 0 { 10..20 } else { 1..10 };
        (1..100).find(|_| toy.read(others.clone().chain([0])) > 0 && toy.owner(0) != owner).unwrap()
    });
    let [_, second, third, fourth] = reads_to_move;
    assert!(second < 10 && third >= 10 && fourth >= 30, "{reads_to_move:?}");
}

#[test]
fn a_stray_must_be_read_with_a_set_three_times_among_few_cells_and_twice_among_many() {
    for (cells, reads) in [(4, 3), (100, 2)] {
        let mut toy = Toy::new(cells, [[0; 10].as_slice(), &[1]].concat());
        (toy.threshold, toy.minds_heat) = (Some(THRESHOLD_MIN_VISITS), false);
        toy.wait(2);
        assert_eq!((0..10).filter(|_| toy.read(0..11) > 1).count(), reads, "on {cells} cells");
    }
}
