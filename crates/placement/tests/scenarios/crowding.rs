//! Cells that are full, or busy.

use std::ops::Range;

use huddle_wire::ReadLimit;

use crate::toy::Toy;

fn read_in_turn(toy: &mut Toy, sets: &[Range<usize>], turns: usize) {
    for set in sets.iter().cycle().take(turns * sets.len()) {
        toy.read(set.clone());
    }
}

#[test]
fn a_full_cell_evicts_cold_items_and_keeps_warm_ones() {
    // Cell 0 is full. It holds all of one set, most of another, and cold items.
    let homes = [[0; 100].as_slice(), &[1; 5]].concat();
    let mut toy = Toy::new(3, homes);
    toy.limit_items(100);
    toy.wait(10);
    read_in_turn(&mut toy, &[0..20, 80..105], 100);
    assert!((0..20).chain(80..105).all(|item| toy.owner(item) == 0));
    assert!(toy.moves <= 12, "{} moves", toy.moves);
}

#[test]
fn a_cell_with_nothing_to_evict_asks_for_no_permits() {
    let mut toy = Toy::dealt(3, 300);
    toy.limit_items(99);
    toy.wait(100);
    assert_eq!(toy.moves, 0);
}

#[test]
fn cells_full_of_warm_items_sort_them_out_through_prices() {
    // There is room for two more items in each cell, and every set is spread over all four.
    let mut toy = Toy::dealt(4, 80);
    toy.limit_items(22);
    let sets = [0..20, 20..40, 40..60, 60..80];
    read_in_turn(&mut toy, &sets, 2500);
    assert_eq!(sets.map(|set| toy.fanout(set)), [1; 4]);
}

#[test]
fn a_busy_cell_sheds_a_whole_set() {
    // Each set is read at 100 items a second, and a cell may serve 150.
    let mut toy = Toy::new(3, [0; 40]);
    toy.settings.read_limit = ReadLimit::ItemsPerSecond(50);
    read_in_turn(&mut toy, &[0..20, 20..40], 3000);
    assert_eq!([toy.fanout(0..20), toy.fanout(20..40), toy.fanout(0..40)], [1, 1, 2]);
    assert_eq!(toy.moves, 20);
}

#[test]
fn a_set_too_hot_for_one_cell_is_split_and_stays_split() {
    // Each item is read ten times a second, and a cell may serve 300.
    let mut toy = Toy::dealt(8, 40);
    toy.settings.read_limit = ReadLimit::ItemsPerSecond(100);
    read_in_turn(&mut toy, std::slice::from_ref(&(0..40)), 6000);
    let moves = toy.moves;
    read_in_turn(&mut toy, std::slice::from_ref(&(0..40)), 12_000);
    assert_eq!((toy.fanout(0..40), toy.moves), (2, moves));
    assert!((0..8).all(|cell| (0..40).filter(|&item| toy.owner(item) == cell).count() <= 30));
}

#[test]
fn by_default_only_a_cell_whose_cpu_is_busy_sheds_load() {
    // Each set is read at 100 items a second.
    for (cell_capacity, cells_used) in [(10_000.0, 1), (220.0, 2)] {
        let mut toy = Toy::new(3, [0; 40]);
        toy.cell_capacity = cell_capacity;
        read_in_turn(&mut toy, &[0..20, 20..40], 3000);
        assert_eq!([toy.fanout(0..20), toy.fanout(20..40), toy.fanout(0..40)], [1, 1, cells_used]);
    }
}

#[test]
fn the_part_of_a_hot_set_that_its_anchor_cannot_serve_gathers_at_other_cells() {
    // Each item is read ten times a second, and a cell may serve 300.
    let mut toy = Toy::dealt(60, 60);
    toy.settings.read_limit = ReadLimit::ItemsPerSecond(100);
    read_in_turn(&mut toy, std::slice::from_ref(&(0..60)), 2000);
    assert!(toy.fanout(0..60) <= 4, "{} cells", toy.fanout(0..60));
}

#[test]
fn a_busy_cell_below_its_limit_gives_whole_sets_to_quieter_ones() {
    // Six sets are read at 33 items a second each, which keeps cell 0 half busy.
    let mut toy = Toy::new(3, [0; 120]);
    toy.cell_capacity = 400.0;
    let sets: Vec<_> = (0..6).map(|set| set * 20..set * 20 + 20).collect();
    read_in_turn(&mut toy, &sets, 1000);
    assert!(sets.iter().all(|set| toy.fanout(set.clone()) == 1));
    let left = sets.iter().filter(|set| toy.owner(set.start) == 0).count();
    assert!(left <= 3 && toy.moves == (6 - left) * 20, "{left} sets, {} moves", toy.moves);
}

#[test]
fn a_cell_above_its_share_evicts_cold_items_only_for_items_that_want_to_come() {
    let mut toy = Toy::new(4, [[0; 600].as_slice(), &[1; 5]].concat());
    toy.tell_shares();
    toy.wait(100);
    assert_eq!(toy.moves, 0);

    read_in_turn(&mut toy, std::slice::from_ref(&(580..605)), 3000);
    assert_eq!(toy.fanout(580..605), 1);
}
