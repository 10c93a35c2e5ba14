//! The reference workloads: a shop with a thousandth of the target's items and traffic.
//!
//! At scale 1 there are 2 million items, 600 sets, and two hours of 300 queries a second. A scale
//! shrinks all three together, so that each set is read as often as before. The same mix, scale
//! and seed give the same trace on every machine.

use std::str::FromStr;

use clap::ValueEnum;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::{Catalogue, Item, Operation, Trace};

const ITEMS: f64 = 2_000_000.0;
const SETS: f64 = 600.0;
const BEST_SELLERS: f64 = 1_000.0;
const QUERIES_PER_HOUR: f64 = 1_080_000.0;
const HOURS: usize = 2;
const SET_ITEMS_MAX: usize = 240;
const PIECE_ITEMS: usize = 10;

/// What the shop's customers do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Mix {
    /// Separate sets that last for ever.
    Steady,
    /// Sets that last about an hour, and are partly built from the remains of earlier ones.
    Drift,
    /// Lasting sets, read together with a few items that everyone wants.
    Popular,
    /// Drift and best-sellers, with stray items and writes.
    Tallow,
    /// Queries with nothing in common, so that no move can pay.
    Random,
}

/// A recipe for a trace. As text: `NAME[,scale=X][,seed=N][,hours=N]`.
#[derive(Clone, Copy, Debug, PartialEq, clap::Args)]
pub struct Workload {
    /// The kind of traffic.
    #[arg(value_name = "NAME")]
    pub mix: Mix,
    /// Multiplies the numbers of items, sets and queries (0.001 to 100).
    #[arg(long, default_value_t = 1.0, value_parser = parse_scale)]
    pub scale: f64,
    /// Chooses among traces with the same statistics.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How long the shop is open. A set that drifts lives for about one of these hours.
    #[arg(long, default_value_t = HOURS, value_parser = parse_hours)]
    pub hours: usize,
}

fn parse_scale(text: &str) -> Result<f64, String> {
    let scale = text.parse().ok().filter(|scale| (0.001..=100.0).contains(scale));
    scale.ok_or_else(|| format!("scale `{text}` is not a number from 0.001 to 100"))
}

fn parse_hours(text: &str) -> Result<usize, String> {
    let hours = text.parse().ok().filter(|hours| (1..=24).contains(hours));
    hours.ok_or_else(|| format!("hours `{text}` is not a number from 1 to 24"))
}

impl FromStr for Workload {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut parts = text.split(',');
        let name = parts.next().unwrap_or_default();
        let mix = Mix::from_str(name, false).map_err(|_| {
            format!("no workload `{name}`; there are steady, drift, popular, tallow and random")
        })?;
        let mut workload = Self { mix, scale: 1.0, seed: 1, hours: HOURS };
        for part in parts {
            match part.split_once('=') {
                Some(("scale", scale)) => workload.scale = parse_scale(scale)?,
                Some(("hours", hours)) => workload.hours = parse_hours(hours)?,
                Some(("seed", seed)) => {
                    workload.seed = seed.parse().map_err(|_| format!("bad seed `{seed}`"))?;
                }
                _ => return Err(format!("`{part}` is not scale=X, seed=N or hours=N")),
            }
        }
        Ok(workload)
    }
}

impl Workload {
    /// The size of the catalogue.
    pub fn item_count(&self) -> u32 {
        (ITEMS * self.scale) as u32
    }

    /// The whole trace, in memory.
    pub fn trace(&self) -> Trace {
        let mut trace = Trace::new(Catalogue::numbered(self.item_count()));
        let Ok(()) = self.generate(|operation| {
            trace.push(operation);
            Ok::<(), std::convert::Infallible>(())
        });
        trace
    }

    /// Hands each operation to `sink`, stopping at its first error.
    pub fn generate<E>(
        &self,
        mut sink: impl FnMut(Operation<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut shop = Shop::open(self);
        let queries_per_hour = (QUERIES_PER_HOUR * self.scale) as usize;
        let drifts = matches!(self.mix, Mix::Drift | Mix::Tallow);
        let death_odds =
            if drifts { shop.sets.len() as f64 / queries_per_hour as f64 } else { 0.0 };
        let mut query = Vec::new();
        for _ in 0..self.hours * queries_per_hour {
            if shop.random.random_bool(death_odds) {
                shop.replace_a_set();
            }
            shop.fill_query(self.mix, &mut query);
            sink(Operation::Query(&query))?;
            if self.mix == Mix::Tallow && shop.random.random_bool(0.1) {
                sink(Operation::Write(query[shop.random.random_range(0..query.len())]))?;
            }
        }
        Ok(())
    }
}

/// Draws rank `r` with a weight of `(r + offset) ^ -exponent`.
struct Ranking {
    running_totals: Vec<f64>,
}

impl Ranking {
    fn new(ranks: usize, exponent: f64, offset: usize) -> Self {
        let totals = (0..ranks).scan(0.0, |total, rank| {
            *total += ((rank + offset) as f64).powf(-exponent);
            Some(*total)
        });
        Self { running_totals: totals.collect() }
    }

    fn draw(&self, random: &mut impl Rng) -> usize {
        let last = self.running_totals.len() - 1;
        let point = random.random::<f64>() * self.running_totals[last];
        self.running_totals[..last].partition_point(|&total| total < point)
    }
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
        for index in 0..size {
            let chosen = self.random.random_range(index..query.len());
            query.swap(index, chosen);
        }
        query.truncate(size);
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

fn add_once(query: &mut Vec<Item>, item: Item) {
    if !query.contains(&item) {
        query.push(item);
    }
}
