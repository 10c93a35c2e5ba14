//! Sets gather, and what shouldn't move doesn't.

use huddle_placement::Planner;
use huddle_wire::policy::QuerySample;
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

/// Items 0 to 9 are in one cell. Items 10 and 11 are in another, and 10 is written all the time.
fn set_with_a_written_straggler() -> Toy {
    let mut toy = Toy::new(4, [0; 10].into_iter().chain([1, 1]));
    (toy.always_written, toy.forecast) = (Some(10), Some(1000.0));
    toy
}

#[test]
fn a_move_that_a_write_cancelled_is_retried_at_once_and_holds_back_no_other() {
    let mut toy = set_with_a_written_straggler();
    while toy.conflicts == 0 {
        toy.read(0..11);
    }
    toy.read(0..12);
    assert_eq!(toy.conflicts, 2);
    (0..6).for_each(|_| _ = toy.read(0..12));
    assert_eq!(toy.owner(11), 0);
}

#[test]
fn an_item_that_is_written_all_the_time_is_offered_ever_less_often() {
    let mut toy = set_with_a_written_straggler();
    (0..600).for_each(|_| _ = toy.read(0..11));
    assert!((20..30).contains(&toy.conflicts), "{} attempts in a minute", toy.conflicts);

    toy.always_written = None;
    (0..40).for_each(|_| _ = toy.read(0..11));
    assert_eq!(toy.fanout(0..11), 1);
}

#[test]
fn with_a_sample_the_chosen_sets_gather_whole_and_the_others_stay() {
    let mut toy = Toy::dealt(10, 1600);
    toy.sample = Some(QuerySample::new(0.9, 0.25));
    toy.wait(1);
    let sets = (0..40).map(|set| set * 40..set * 40 + 40);
    for set in sets.clone() {
        (0..150).for_each(|_| _ = toy.read(set.clone()));
    }
    let fanouts: Vec<_> = sets.map(|set| toy.fanout(set)).collect();
    let gathered = fanouts.iter().filter(|&&fanout| fanout == 1).count();
    assert!((5..=15).contains(&gathered), "{fanouts:?}");
    assert!(fanouts.iter().all(|&fanout| fanout == 1 || fanout == 10), "{fanouts:?}");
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

/// Reads each of these sets of ten items so many times. Returns the visits of the last, beyond one a
/// query, and how many items moved.
fn read_sets(toy: &mut Toy, sets: std::ops::Range<usize>, reads: usize) -> (usize, usize) {
    let moves = toy.moves;
    let wasted = sets.map(|set| (0..reads).map(|_| toy.read(set * 10..set * 10 + 10) - 1).sum());
    (wasted.fold(0, |_, last| last), toy.moves - moves)
}

#[test]
fn sets_that_last_teach_the_cluster_to_move_early_and_sets_that_end_teach_it_to_wait() {
    let mut toy = Toy::dealt(20, 4000);
    let (wasted_at_first, _) = read_sets(&mut toy, 0..1, 100);
    let (wasted_later, _) = read_sets(&mut toy, 1..20, 100);
    assert!(wasted_later < wasted_at_first && wasted_later <= 3 * 9, "{wasted_later} visits");

    read_sets(&mut toy, 20..300, 6);
    assert_eq!(read_sets(&mut toy, 300..400, 6).1, 0);
}

#[test]
fn the_same_sets_move_at_a_low_price_and_stay_at_a_high_one() {
    let mut toy = Toy::dealt(20, 4000);
    toy.move_price = 64.0;
    read_sets(&mut toy, 0..50, 30);
    assert_eq!(read_sets(&mut toy, 50..70, 30).1, 0);
    toy.move_price = 4.0;
    assert_eq!(read_sets(&mut toy, 70..90, 30).1, 20 * 9);
}

#[test]
fn slow_sets_that_last_move_while_fast_sets_that_end_stay() {
    let mut toy = Toy::dealt(20, 4000);
    toy.move_price = 30.0;
    // After each burst of 20 reads of a new set, every slow set so far is read once.
    for burst in 0..200 {
        read_sets(&mut toy, burst..burst + 1, 20);
        read_sets(&mut toy, 300..301 + burst / 20, 1);
    }
    let fanout = |set: usize| toy.fanout(set * 10..set * 10 + 10);
    assert!((100..200).all(|set| fanout(set) == 10));
    assert!((300..310).all(|set| fanout(set) == 1));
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
fn a_shared_item_stays_though_its_own_cell_holds_most_of_its_sets() {
    // Two sets in three are beside item 60, and vote against the third's rent.
    let mut toy = Toy::new(3, (0..61).map(|item| u16::from((40..60).contains(&item))));
    let with_set = |set: usize| (set * 20..set * 20 + 20).chain([60]);
    for set in [2, 2, 0, 1, 0, 1].repeat(10) {
        toy.read(with_set(set));
    }
    assert_eq!(toy.moves, 0);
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
    (toy.forecast, toy.avoids_congestion) = (Some(1e6), false);
    let reads_to_move = [(); 4].map(|()| {
        let owner = toy.owner(0);
        let others = if owner == 0 { 10..20 } else { 1..10 };
        (1..100).find(|_| toy.read(others.clone().chain([0])) > 0 && toy.owner(0) != owner).unwrap()
    });
    let [_, second, third, fourth] = reads_to_move;
    assert!(second < 10 && third >= 10 && fourth >= 30, "{reads_to_move:?}");
}

#[test]
fn the_fewer_the_cells_the_more_queries_must_agree_on_an_anchor() {
    for (cells, reads) in [(4, 4), (20, 3), (100, 2)] {
        let mut toy = Toy::new(cells, [[0; 10].as_slice(), &[1]].concat());
        (toy.forecast, toy.avoids_congestion) = (Some(1e6), false);
        toy.wait(2);
        assert_eq!((0..10).filter(|_| toy.read(0..11) > 1).count(), reads, "on {cells} cells");
    }
}

#[test]
fn best_sellers_gather_at_one_cell_without_bundles() {
    const BEST_SELLERS: std::ops::Range<usize> = 400..404;
    let mut toy = Toy::new(24, (0..400).map(|item| item / 20).chain(20..24));
    for turn in 0..2000 {
        // Each query has three of the four.
        let best_sellers = BEST_SELLERS.filter(|item| item % 4 != turn % 7 % 4);
        toy.read((turn % 20 * 20..turn % 20 * 20 + 20).chain(best_sellers));
    }
    assert_eq!(toy.fanout(BEST_SELLERS), 1);
}
