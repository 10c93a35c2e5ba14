//! A family of workloads whose every habit is drawn from the seed, so that each seed is a new test.
//!
//! Sets overlap, have a core and a fringe, and change in five ways: they die, swap an item, split,
//! merge, or trade popularity. Some are gone after a few reads. Each trouble is absent from about half of the seeds.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::draw::{Ranking, add_once};
use crate::{Item, Operation, Workload};

const SET_ITEMS: (f64, f64) = (20.0, 200.0);

pub fn generate<E>(
    workload: &Workload,
    mut sink: impl FnMut(Operation<'_>) -> Result<(), E>,
) -> Result<(), E> {
    let mut town = Town::new(workload);
    let mut query = Vec::new();
    for _ in 0..workload.query_count() {
        town.change();
        town.fill_query(&mut query);
        sink(Operation::Query(&query))?;
        if town.random.random_bool(town.habits.write_odds) {
            sink(Operation::Write(query[town.random.random_range(0..query.len())]))?;
        }
    }
    Ok(())
}

/// What one seed's traffic is like. Odds are for each query.
#[derive(Debug)]
struct Habits {
    /// The odds that a query reads the first item of its set, and the last.
    read_odds: (f64, f64),
    /// The part of a new set that it shares with a living one.
    overlap: f64,
    /// The odds that an item of a new set is any at all, and so perhaps in some other set.
    reuse_odds: f64,
    second_set_odds: f64,
    /// The most items that a query takes from the favourites, and from the whole catalogue.
    favourites_max: usize,
    strays_max: usize,
    write_odds: f64,
    death_odds: f64,
    swap_odds: f64,
    regroup_odds: f64,
    trade_odds: f64,
    /// Queries for a passing fancy: a set of any items at all, read about so many times.
    fancy_odds: f64,
    fancy_reads: f64,
}

impl Habits {
    fn draw(random: &mut impl Rng) -> Self {
        let core_odds = random.random_range(0.4..1.0);
        Self {
            read_odds: (core_odds, core_odds * between(random, (0.1, 1.0))),
            overlap: maybe(random, (0.02, 0.3)),
            reuse_odds: maybe(random, (0.1, 1.0)),
            second_set_odds: maybe(random, (0.02, 0.3)),
            favourites_max: maybe(random, (2.0, 12.0)) as usize,
            strays_max: maybe(random, (1.0, 4.0)) as usize,
            write_odds: maybe(random, (0.02, 0.5)),
            death_odds: between(random, (0.000_05, 0.001_5)),
            swap_odds: maybe(random, (0.005, 0.08)),
            regroup_odds: maybe(random, (0.000_1, 0.001)),
            trade_odds: maybe(random, (0.000_1, 0.003)),
            fancy_odds: maybe(random, (0.002, 0.05)),
            fancy_reads: between(random, (0.5, 8.0)).max(1.0),
        }
    }
}

/// A number whose logarithm is uniform.
fn between(random: &mut impl Rng, (low, high): (f64, f64)) -> f64 {
    low * (high / low).powf(random.random())
}

/// Such a number, or as often zero.
fn maybe(random: &mut impl Rng, range: (f64, f64)) -> f64 {
    if random.random() { between(random, range) } else { 0.0 }
}

struct Town {
    random: Xoshiro256PlusPlus,
    habits: Habits,
    item_count: Item,
    /// The first item that no set has had yet.
    unused: Item,
    /// In order of popularity.
    sets: Vec<Vec<Item>>,
    set_ranking: Ranking,
    fancy: Vec<Item>,
    favourites: Vec<Item>,
    favourite_ranking: Ranking,
}

impl Town {
    fn new(workload: &Workload) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(workload.seed);
        let item_count = workload.item_count();
        let set_count = workload.scaled(between(&mut random, (400.0, 4000.0)) as usize);
        let favourite_count = between(&mut random, (20.0, 2000.0)) as usize;
        let (set_skew, offset) = (random.random_range(0.0..1.2), random.random_range(2..20));
        let mut town = Self {
            habits: Habits::draw(&mut random),
            item_count,
            unused: 0,
            fancy: Vec::new(),
            sets: Vec::new(),
            set_ranking: Ranking::new(set_count, set_skew, offset),
            favourites: (0..favourite_count).map(|_| random.random_range(0..item_count)).collect(),
            favourite_ranking: Ranking::new(favourite_count, random.random_range(0.6..1.3), 1),
            random,
        };
        for _ in 0..set_count {
            let set = town.new_set();
            town.sets.push(set);
        }
        town
    }

    fn any_item(&mut self) -> Item {
        self.random.random_range(0..self.item_count)
    }

    fn new_member(&mut self) -> Item {
        if self.random.random_bool(self.habits.reuse_odds) {
            return self.any_item();
        }
        self.unused = (self.unused + 1) % self.item_count;
        self.unused
    }

    fn any_set(&mut self) -> usize {
        self.random.random_range(0..self.sets.len())
    }

    fn new_set(&mut self) -> Vec<Item> {
        let size = between(&mut self.random, SET_ITEMS) as usize;
        let mut set = Vec::new();
        if !self.sets.is_empty() {
            let other = self.any_set();
            set.extend(self.sets[other].iter().take((size as f64 * self.habits.overlap) as usize));
        }
        while set.len() < size {
            add_once(&mut set, self.new_member());
        }
        set.shuffle(&mut self.random);
        set
    }

    fn change(&mut self) {
        let (one, other) = (self.any_set(), self.any_set());
        if self.random.random_bool(self.habits.death_odds) {
            self.sets[one] = self.new_set();
        }
        if self.random.random_bool(self.habits.swap_odds) {
            let (item, size) = (self.new_member(), self.sets[one].len());
            if !self.sets[one].contains(&item) {
                self.sets[one][self.random.random_range(0..size)] = item;
            }
        }
        if self.random.random_bool(self.habits.regroup_odds) && one != other {
            self.regroup(one, other);
        }
        if self.random.random_bool(self.habits.trade_odds) {
            self.sets.swap(one, other);
        }
    }

    /// Two sets merge if they are small enough. Otherwise the larger splits, and the other dies.
    fn regroup(&mut self, one: usize, other: usize) {
        let mut pair = [one, other].map(|index| std::mem::take(&mut self.sets[index]));
        pair.sort_by_key(Vec::len);
        let [smaller, mut larger] = pair;
        if smaller.len() + larger.len() <= SET_ITEMS.1 as usize {
            smaller.into_iter().for_each(|item| add_once(&mut larger, item));
            larger.shuffle(&mut self.random);
            self.sets[one] = larger;
            self.sets[other] = self.new_set();
        } else {
            self.sets[other] = larger.split_off(larger.len() / 2);
            self.sets[one] = larger;
        }
    }

    fn fill_query(&mut self, query: &mut Vec<Item>) {
        query.clear();
        if self.random.random_bool(self.habits.fancy_odds) {
            return self.read_the_fancy(query);
        }
        while query.is_empty() {
            self.read_a_set(|item| query.push(item));
        }
        if self.random.random_bool(self.habits.second_set_odds) {
            self.read_a_set(|item| add_once(query, item));
        }
        for _ in 0..self.random.random_range(0..=self.habits.favourites_max) {
            add_once(query, self.favourites[self.favourite_ranking.draw(&mut self.random)]);
        }
        for _ in 0..self.random.random_range(0..=self.habits.strays_max) {
            add_once(query, self.any_item());
        }
    }

    fn read_the_fancy(&mut self, query: &mut Vec<Item>) {
        if self.fancy.is_empty() || self.random.random_bool(1.0 / self.habits.fancy_reads) {
            self.fancy.clear();
            for _ in 0..between(&mut self.random, SET_ITEMS) as usize {
                let item = self.any_item();
                add_once(&mut self.fancy, item);
            }
        }
        query.extend(&self.fancy);
    }

    fn read_a_set(&mut self, mut read: impl FnMut(Item)) {
        let set = &self.sets[self.set_ranking.draw(&mut self.random)];
        let (first, last) = self.habits.read_odds;
        for (position, &item) in set.iter().enumerate() {
            if self.random.random_bool(first + (last - first) * position as f64 / set.len() as f64)
            {
                read(item);
            }
        }
    }
}
