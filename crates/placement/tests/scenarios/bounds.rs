//! The worst case, against the exact best that hindsight could do.
//!
//! A run costs its visits beyond one a query, plus the price of each item moved. Hindsight
//! ignores load, so here the policy does too: steering sets away from busy cells costs moves.

use huddle_placement::{
    ALLOWANCE_VISITS, EXPLORATION_SHARE, FORECAST_TRUST, MOVE_PRICE_DEFAULT_VISITS as PRICE_VISITS,
};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::toy::Toy;

/// Whatever the market might say of the reads to come.
const FORECASTS: [f32; 6] = [f32::NAN, 0.0, 3.0, 12.0, 100.0, 1e9];
/// The bound at the default price: one more than the trust, and a little for whole reads.
const RATIO_MAX: f32 = 1.0 + FORECAST_TRUST + 0.3;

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
    for (reads, expected) in [(1, 1.0), (3, 3.0), (4, 4.0), (50, PRICE_VISITS)] {
        assert_eq!(optimum(2, &[0, 0, 1], &vec![vec![0, 1, 2]; reads]), expected);
    }
}

#[test]
fn the_ski_rental_adversary_stops_as_soon_as_the_item_moves() {
    for (price, forecast) in
        [1.0, 4.0, PRICE_VISITS, 64.0].into_iter().flat_map(|price| FORECASTS.map(|it| (price, it)))
    {
        let mut toy = Toy::new(3, [0, 0, 0, 0, 1]);
        (toy.move_price, toy.forecast) = (price, Some(forecast));
        toy.wait(1);
        let mut wasted = 0.0;
        while toy.moves == 0 {
            wasted += (toy.read(0..5) - 1) as f32;
            assert!(wasted < 1000.0, "never bought with a forecast of {forecast}");
        }
        let ratio = (wasted + price) / f32::min(wasted, price);
        println!(
            "price {price}, forecast {forecast}: bought after {wasted} visits, {ratio} times the optimum"
        );
        assert!(ratio <= RATIO_MAX + 1.0 / price, "{ratio}");
    }
}

/// The forecast is held at its most hopeful, and every set is dropped the moment that it has moved.
#[test]
fn no_adversary_makes_it_cost_much_more_than_hashing() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut toy = Toy::new(20, (0..4000).map(|_| random.random_range(0..20)));
    (toy.move_price, toy.forecast) = (64.0, Some(1e9));
    let (mut visits, mut visits_if_hashed) = (0, 0);
    for set in (0..200).map(|set| set * 20..set * 20 + 20) {
        let (moves, hashed) = (toy.moves, toy.fanout(set.clone()));
        for _ in 0..40 {
            if toy.moves < moves + 10 {
                (visits, visits_if_hashed) =
                    (visits + toy.read(set.clone()), visits_if_hashed + hashed);
            }
        }
    }
    let cost = visits as f32 + toy.moves as f32 * toy.move_price;
    let bound = (1.0 + EXPLORATION_SHARE) * visits_if_hashed as f32 + ALLOWANCE_VISITS;
    // The account knows only the mean fan-out of hashing, not that of these very sets.
    assert!(cost <= 1.01 * bound && cost > visits_if_hashed as f32, "{cost} against {bound}");
}

/// Six items on three cells are cut into sets, and each set is read for a random while.
fn lasting_sets(random: &mut SmallRng) -> (Vec<u16>, Vec<Vec<usize>>) {
    let homes = (0..6).map(|_| random.random_range(0..3)).collect();
    let mut items: Vec<usize> = (0..6).collect();
    items.shuffle(random);
    let sets = items.chunks(random.random_range(2..=6));
    let mut queries = Vec::new();
    for set in sets {
        queries.extend(vec![set.to_vec(); 1 << random.random_range(0..9)]);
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
fn ratios(case: fn(&mut SmallRng) -> Case, forecast: Option<f32>) -> (f32, f32) {
    let (mut paid, mut least, mut worst) = (0.0, 0.0, 1.0f32);
    for seed in 0..100 {
        let (homes, queries) = case(&mut SmallRng::seed_from_u64(seed));
        let mut toy = Toy::new(3, homes.iter().copied());
        (toy.forecast, toy.avoids_congestion) = (forecast, false);
        let (cost, optimum) = (cost(&mut toy, &queries), optimum(3, &homes, &queries));
        assert!(cost >= optimum, "seed {seed} beat the optimum");
        (paid, least, worst) = (paid + cost, least + optimum, worst.max(cost / optimum));
    }
    println!("forecast {forecast:?}: {:.2} times the optimum, at worst {worst:.2}", paid / least);
    (paid / least, worst)
}

/// The bound for one item is for the anchor that it is given. When no cell holds most of a set, its
/// anchor may be one that holds few, and up to twice as many items move as hindsight would move.
#[test]
fn lasting_sets_stay_within_twice_the_bound_of_the_exact_optimum() {
    for forecast in [None, Some(0.0), Some(1e9)] {
        assert!(ratios(lasting_sets, forecast).1 <= 2.0 * RATIO_MAX);
    }
}

/// We know of no constant bound when sets overlap, so this only guards the mean.
#[test]
fn changing_sets_stay_within_the_bound_on_average() {
    assert!(ratios(changing_sets, None).0 <= RATIO_MAX);
}
