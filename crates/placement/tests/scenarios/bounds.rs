//! The worst case, against the exact best that hindsight could do.
//!
//! A run costs its visits beyond one a query, plus the price of each item moved. Hindsight
//! ignores load, so here the policy does too: steering sets away from busy cells costs moves.

use huddle_placement::{PRICE_VISITS, THRESHOLD_MAX_VISITS, THRESHOLD_MIN_VISITS};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::toy::Toy;

/// Whatever the market might say: nonsense, both bounds, and beyond them.
const THRESHOLDS: [f32; 9] = [
    f32::NAN,
    -1.0,
    0.001,
    THRESHOLD_MIN_VISITS,
    2.2,
    PRICE_VISITS,
    8.0,
    THRESHOLD_MAX_VISITS,
    1e9,
];
/// A rent of 16 is passed on the 17th read, and `(17 + 4) / 4` is the worst that can be had.
const RATIO_MAX: f32 = 5.25;

/// The least that any sequence of moves could cost, by dynamic programming over every placement.
fn optimum(cells: usize, homes: &[u16], queries: &[Vec<usize>]) -> f32 {
    let cell_of = |placement: usize, item: usize| placement / cells.pow(item as u32) % cells;
    let placements = cells.pow(homes.len() as u32);
    let start =
        homes.iter().rev().fold(0, |placement, &home| placement * cells + usize::from(home));
    let mut costs = vec![f32::INFINITY; placements];
    costs[start] = 0.0;
    for query in queries {
        // Each item moves at its own price, so one item at a time covers every set of moves.
        for (item, from) in
            (0..homes.len()).flat_map(|item| (0..placements).map(move |from| (item, from)))
        {
            let stride = cells.pow(item as u32);
            for to in (0..cells).map(|cell| from - cell_of(from, item) * stride + cell * stride) {
                costs[to] = costs[to].min(costs[from] + PRICE_VISITS);
            }
        }
        for (placement, cost) in costs.iter_mut().enumerate() {
            let touched =
                query.iter().fold(0u32, |bits, &item| bits | 1 << cell_of(placement, item));
            *cost += (touched.count_ones() - 1) as f32;
        }
    }
    costs.into_iter().fold(f32::INFINITY, f32::min)
}

fn cost(toy: &mut Toy, queries: &[Vec<usize>]) -> f32 {
    let wasted: usize = queries.iter().map(|query| toy.read(query.iter().copied()) - 1).sum();
    wasted as f32 + toy.moves as f32 * PRICE_VISITS
}

#[test]
fn the_optimum_is_plain_ski_rental_for_one_stray() {
    for (reads, expected) in [(1, 1.0), (3, 3.0), (4, 4.0), (50, 4.0)] {
        assert_eq!(optimum(2, &[0, 0, 1], &vec![vec![0, 1, 2]; reads]), expected);
    }
}

#[test]
fn the_ski_rental_adversary_stops_as_soon_as_the_item_moves() {
    for threshold in THRESHOLDS {
        let mut toy = Toy::new(3, [0, 0, 0, 0, 1]);
        toy.threshold = Some(threshold);
        let mut wasted = 0.0;
        while toy.moves == 0 {
            wasted += (toy.read(0..5) - 1) as f32;
            assert!(wasted < 100.0, "never bought at {threshold}");
        }
        let ratio = (wasted + PRICE_VISITS) / f32::min(wasted, PRICE_VISITS);
        println!("threshold {threshold}: bought after {wasted} visits, {ratio} times the optimum");
        assert!(ratio <= RATIO_MAX, "{ratio} at {threshold}");
    }
}

#[test]
fn an_adversary_that_always_stops_teaches_the_market_to_wait() {
    let mut toy = Toy::new(3, (0..1000).map(|item| u16::from(item % 5 == 4)));
    let mut reads_to_move = Vec::new();
    for set in 0..200 {
        let moves = toy.moves;
        let reads = (1..100).find(|_| toy.read(set * 5..set * 5 + 5) > 0 && toy.moves > moves);
        reads_to_move.push(reads.unwrap());
    }
    assert!(reads_to_move[0] <= 5, "{reads_to_move:?}");
    assert!(reads_to_move.contains(&17), "{reads_to_move:?}");
    assert!(reads_to_move.iter().all(|&reads| reads <= 17), "{reads_to_move:?}");
}

/// Six items on three cells are cut into sets, and each set is read for a random while.
fn lasting_sets(random: &mut SmallRng) -> (Vec<u16>, Vec<Vec<usize>>) {
    let homes = (0..6).map(|_| random.random_range(0..3)).collect();
    let mut items: Vec<usize> = (0..6).collect();
    items.shuffle(random);
    let sets = items.chunks(random.random_range(2..=6));
    let mut queries = Vec::new();
    for set in sets {
        queries.extend(vec![set.to_vec(); 1 << random.random_range(0..7)]);
    }
    queries.shuffle(random);
    (homes, queries)
}

/// The same, but cut anew several times. The optimum may pile everything on one cell in advance.
fn changing_sets(random: &mut SmallRng) -> (Vec<u16>, Vec<Vec<usize>>) {
    let (homes, mut queries) = lasting_sets(random);
    for _ in 0..3 {
        queries.extend(lasting_sets(random).1);
    }
    (homes, queries)
}

type Case = (Vec<u16>, Vec<Vec<usize>>);

/// The mean and the worst ratio to the optimum over many small cases.
fn ratios(case: fn(&mut SmallRng) -> Case, threshold: Option<f32>) -> (f32, f32) {
    let (mut paid, mut least, mut worst) = (0.0, 0.0, 1.0f32);
    for seed in 0..100 {
        let (homes, queries) = case(&mut SmallRng::seed_from_u64(seed));
        let mut toy = Toy::new(3, homes.iter().copied());
        (toy.threshold, toy.minds_heat) = (threshold, false);
        let (cost, optimum) = (cost(&mut toy, &queries), optimum(3, &homes, &queries));
        assert!(cost >= optimum, "seed {seed} beat the optimum");
        (paid, least, worst) = (paid + cost, least + optimum, worst.max(cost / optimum));
    }
    println!("threshold {threshold:?}: {:.2} times the optimum, at worst {worst:.2}", paid / least);
    (paid / least, worst)
}

/// The bound for one item is for the anchor that it is given. When no cell holds most of a set, its
/// anchor may be one that holds few, and up to twice as many items move as hindsight would move.
#[test]
fn lasting_sets_stay_within_twice_the_bound_of_the_exact_optimum() {
    for threshold in [None, Some(THRESHOLD_MIN_VISITS), Some(THRESHOLD_MAX_VISITS)] {
        assert!(ratios(lasting_sets, threshold).1 <= 2.0 * RATIO_MAX);
    }
}

/// We know of no constant bound when sets overlap, so this only guards the mean.
#[test]
fn changing_sets_stay_within_the_bound_on_average() {
    assert!(ratios(changing_sets, None).0 <= RATIO_MAX);
}
