//! The random choices that workloads are made of.

use rand::Rng;

use crate::Item;

/// Draws rank `r` with a weight of `(r + offset) ^ -exponent`.
pub struct Ranking {
    running_totals: Vec<f64>,
}

impl Ranking {
    pub fn new(ranks: usize, exponent: f64, offset: usize) -> Self {
        let totals = (0..ranks).scan(0.0, |total, rank| {
            *total += ((rank + offset) as f64).powf(-exponent);
            Some(*total)
        });
        Self { running_totals: totals.collect() }
    }

    pub fn draw(&self, random: &mut impl Rng) -> usize {
        let last = self.running_totals.len() - 1;
        let point = random.random::<f64>() * self.running_totals[last];
        self.running_totals[..last].partition_point(|&total| total < point)
    }
}

/// Cuts a query down to `size` of its items, chosen at random.
pub fn keep_some(query: &mut Vec<Item>, size: usize, random: &mut impl Rng) {
    for index in 0..size {
        let chosen = random.random_range(index..query.len());
        query.swap(index, chosen);
    }
    query.truncate(size);
}

/// Adds an item to a query that doesn't name it yet.
pub fn add_once(query: &mut Vec<Item>, item: Item) {
    if !query.contains(&item) {
        query.push(item);
    }
}

/// A number whose natural logarithm is normally distributed, by the Box-Muller transform.
pub fn log_normal(mean: f64, deviation: f64, rng: &mut impl Rng) -> f64 {
    let radius = (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt();
    let normal = radius * (std::f64::consts::TAU * rng.random::<f64>()).cos();
    (mean + deviation * normal).exp()
}
