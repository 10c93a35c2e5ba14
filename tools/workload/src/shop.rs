//! The five reference workloads: sets of 40 to 240 items, some more popular than others.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::draw::{Ranking, add_once, keep_some};
use crate::{Item, Mix, Operation, Workload};

const SETS: f64 = 600.0;
const BEST_SELLERS: f64 = 1_000.0;
const SET_ITEMS_MAX: usize = 240;
const PIECE_ITEMS: usize = 10;

pub fn generate<E>(
    workload: &Workload,
    mut sink: impl FnMut(Operation<'_>) -> Result<(), E>,
) -> Result<(), E> {
    let mut shop = Shop::open(workload);
    let queries_per_hour = workload.queries_per_hour();
    let drifts = matches!(workload.mix, Mix::Drift | Mix::Tallow);
    let death_odds = if drifts { shop.sets.len() as f64 / queries_per_hour as f64 } else { 0.0 };
    let mut query = Vec::new();
    for _ in 0..workload.query_count() {
        if shop.random.random_bool(death_odds) {
            shop.replace_a_set();
        }
        shop.fill_query(workload.mix, &mut query);
        sink(Operation::Query(&query))?;
        if workload.mix == Mix::Tallow && shop.random.random_bool(0.1) {
            sink(Operation::Write(query[shop.random.random_range(0..query.len())]))?;
        }
    }
    Ok(())
}

/// No item is in two living sets, or in a set and among the best-sellers.
struct Shop {
    random: Xoshiro256PlusPlus,
    item_count: u32,
    never_sold: Vec<Item>,
    remains: Vec<Vec<Item>>,
    sets: Vec<Vec<Item>>,
    set_ranking: Ranking,
    best_sellers: Vec<Item>,
    best_seller_ranking: Ranking,
}

impl Shop {
    fn open(workload: &Workload) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(workload.seed);
        let mut never_sold: Vec<Item> = (0..workload.item_count()).collect();
        never_sold.shuffle(&mut random);
        let best_seller_count = ((BEST_SELLERS * workload.scale) as usize).max(20);
        let set_count = ((SETS * workload.scale) as usize).max(2);
        let mut shop = Self {
            random,
            item_count: workload.item_count(),
            best_sellers: never_sold.split_off(never_sold.len() - best_seller_count),
            best_seller_ranking: Ranking::new(best_seller_count, 1.0, 1),
            never_sold,
            remains: Vec::new(),
            sets: Vec::new(),
            set_ranking: Ranking::new(set_count, 0.8, 10),
        };
        shop.sets = (0..set_count).map(|_| shop.new_set()).collect();
        shop
    }

    /// Up to about half comes from the remains of dead sets.
    fn new_set(&mut self) -> Vec<Item> {
        let size = self.random.random_range(40..=SET_ITEMS_MAX);
        let mut set = Vec::with_capacity(size);
        while !self.remains.is_empty() && set.len() + PIECE_ITEMS < size / 2 {
            set.extend(self.remains.swap_remove(self.random.random_range(0..self.remains.len())));
        }
        let fresh_from = self.never_sold.len() - (size - set.len());
        set.extend(self.never_sold.drain(fresh_from..));
        set
    }

    fn replace_a_set(&mut self) {
        // Only the tiniest shops can run out of fresh items; they then stop drifting.
        if self.never_sold.len() < SET_ITEMS_MAX {
            return;
        }
        let index = self.random.random_range(0..self.sets.len());
        let successor = self.new_set();
        let dead = std::mem::replace(&mut self.sets[index], successor);
        let pieces = dead.len() / PIECE_ITEMS;
        let edge = |piece: usize| piece * dead.len() / pieces;
        self.remains.extend((0..pieces).map(|piece| dead[edge(piece)..edge(piece + 1)].to_vec()));
    }

    fn fill_query(&mut self, mix: Mix, query: &mut Vec<Item>) {
        query.clear();
        if mix == Mix::Random {
            for _ in 0..self.random.random_range(20..=200) {
                add_once(query, self.random.random_range(0..self.item_count));
            }
            return;
        }
        query.extend_from_slice(&self.sets[self.set_ranking.draw(&mut self.random)]);
        let size = ((query.len() as f64 * self.random.random_range(0.5..1.0)) as usize).min(190);
        keep_some(query, size, &mut self.random);
        if matches!(mix, Mix::Popular | Mix::Tallow) {
            for _ in 0..self.random.random_range(0..=6) {
                add_once(query, self.best_sellers[self.best_seller_ranking.draw(&mut self.random)]);
            }
        }
        if mix == Mix::Tallow && self.random.random_bool(0.3) {
            add_once(query, self.random.random_range(0..self.item_count));
        }
    }
}
