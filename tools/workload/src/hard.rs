//! Workloads written to hurt a placement policy. [`Mix`] says what each does.
//!
//! They have the catalogue and the pace of the reference workloads, and are meant for the same
//! cluster: 133 cells at scale 1, and fewer in proportion. Minutes are those of that pace.

use std::ops::RangeInclusive;

use huddle_wire::KeyHash;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::draw::{Ranking, add_once, keep_some};
use crate::{Item, Mix, Operation, Workload};

const BEST_SELLERS: usize = 1000;
/// How many items of each set start on the cell that a storm aims at.
const STORM_ITEMS: usize = 24;
/// How often a doomed set is read: just enough for its items to waste the price of a move, or the
/// least rent at which a policy that has learned to hurry would buy them.
const FLEETING_READS: usize = 6;
const BAIT_READS: usize = 3;
const LASTING_READS: usize = 2000;

pub fn generate<E>(
    workload: &Workload,
    mut sink: impl FnMut(Operation<'_>) -> Result<(), E>,
) -> Result<(), E> {
    let mut crowd = Crowd::new(workload);
    let mut query = Vec::new();
    let queries_per_hour = workload.queries_per_hour();
    for index in 0..workload.query_count() {
        query.clear();
        crowd.fill_query(index * 60 / queries_per_hour, &mut query);
        sink(Operation::Query(&query))?;
        if workload.mix == Mix::Contended && index % 2 == 0 {
            sink(Operation::Write(crowd.ranked_item()))?;
        }
    }
    Ok(())
}

/// How many sets a mix has at scale 1, and their sizes.
fn shape(mix: Mix) -> (usize, RangeInclusive<usize>) {
    match mix {
        Mix::Storm => (600, 50..=50),
        Mix::Fleeting | Mix::Bait => (100, 100..=100),
        Mix::Diurnal => (600, 40..=160),
        Mix::Giant => (14, 6000..=6000),
        Mix::Sparse => (80, 1000..=1000),
        Mix::Overlap => (2000, 20..=60),
        Mix::FlipFlop => (200, 100..=100),
        Mix::Tiny => (10_000, 2..=4),
        Mix::Huge => (40, 2000..=2000),
        Mix::LongTail => (20_000, 100..=100),
        Mix::Merged => (133_333, 15..=15),
        _ => (600, 40..=200),
    }
}

struct Crowd {
    workload: Workload,
    random: Xoshiro256PlusPlus,
    /// The catalogue, shuffled. Sets are cut from its end; the ring and the best-sellers are at
    /// its start.
    items: Vec<Item>,
    cut: usize,
    sets: Vec<Vec<Item>>,
    /// How often each set has been read.
    reads: Vec<usize>,
    set_ranking: Ranking,
    item_ranking: Ranking,
    minute: usize,
}

impl Crowd {
    fn new(workload: &Workload) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(workload.seed);
        let mut items: Vec<Item> = (0..workload.item_count()).collect();
        items.shuffle(&mut random);
        let set_count = workload.scaled(shape(workload.mix).0);
        let item_ranking = match workload.mix {
            Mix::Skewed => Ranking::new(items.len(), 0.9, 100),
            Mix::Unrelated => Ranking::new(items.len(), 1.0, 1),
            _ => Ranking::new(workload.scaled(BEST_SELLERS), 1.0, 1),
        };
        let mut crowd = Self {
            workload: *workload,
            random,
            items,
            cut: 0,
            sets: Vec::new(),
            reads: vec![0; set_count],
            set_ranking: Ranking::new(set_count, 0.8, 10),
            item_ranking,
            minute: 0,
        };
        let aimed =
            if workload.mix == Mix::Storm { crowd.take_first_cell(set_count) } else { vec![] };
        crowd.sets = (0..set_count).map(|_| crowd.new_set()).collect();
        for (set, aimed) in crowd.sets.iter_mut().zip(aimed.chunks(STORM_ITEMS)) {
            set.extend(aimed);
        }
        if workload.mix == Mix::FlipFlop {
            let mut regrouped = crowd.sets.concat();
            regrouped.shuffle(&mut crowd.random);
            let size = regrouped.len() / set_count;
            crowd.sets.extend(regrouped.chunks(size).map(<[Item]>::to_vec));
        }
        crowd
    }

    /// Takes the items with the lowest hashes, which have the first cell for their home.
    fn take_first_cell(&mut self, set_count: usize) -> Vec<Item> {
        self.items.sort_by_cached_key(|item| KeyHash::of(item.to_string().as_bytes()));
        let aimed = self.items.drain(..set_count * STORM_ITEMS).collect();
        self.items.shuffle(&mut self.random);
        aimed
    }

    /// Once the catalogue is used up, it is shuffled and cut again.
    fn new_set(&mut self) -> Vec<Item> {
        let size = self.random.random_range(shape(self.workload.mix).1).min(self.items.len());
        if self.cut + size > self.items.len() {
            self.items.shuffle(&mut self.random);
            self.cut = 0;
        }
        self.cut += size;
        self.items[self.items.len() - self.cut..][..size].to_vec()
    }

    fn ranked_item(&mut self) -> Item {
        self.items[self.item_ranking.draw(&mut self.random)]
    }

    fn fill_query(&mut self, minute: usize, query: &mut Vec<Item>) {
        let is_new_minute = std::mem::replace(&mut self.minute, minute) != minute;
        let set = self.set_ranking.draw(&mut self.random);
        let half = self.sets.len() / 2;
        match self.workload.mix {
            Mix::Fleeting => self.read_doomed(set, FLEETING_READS, query),
            Mix::Bait if minute < self.workload.hours() * 30 => {
                self.read_doomed(set, LASTING_READS, query)
            }
            Mix::Bait => self.read_doomed(set, BAIT_READS, query),
            Mix::Hot if self.random.random_bool(0.3) => self.read_most(0, query),
            Mix::Flash if is_new_minute => {
                self.sets[0] = self.new_set();
                self.read_most(0, query);
            }
            Mix::Flash if self.random.random_bool(0.2) => self.read_most(0, query),
            Mix::Diurnal => self.read_most(set % half + minute / 20 % 2 * half, query),
            Mix::FlipFlop => self.read_most(set + minute / 5 % 2 * half, query),
            Mix::Giant | Mix::Sparse => self.read_some(set, 20..=200, query),
            Mix::Huge if self.random.random_bool(0.05) => self.read_some(set, 1000..=2000, query),
            Mix::Huge => self.read_some(set, 1..=10, query),
            Mix::Tiny => query.extend(&self.sets[set]),
            Mix::Chain => self.read_stretch(query),
            Mix::Overlap => self.read_three_sets(query),
            Mix::Merged => self.read_pages(query),
            Mix::Unrelated => self.add_ranked(100..=100, query),
            Mix::Skewed => self.add_ranked(20..=200, query),
            Mix::Contended => {
                self.read_most(set, query);
                self.add_ranked(0..=6, query);
            }
            Mix::Noisy => {
                self.read_most(set, query);
                for _ in 0..query.len() / 3 {
                    add_once(query, self.random.random_range(0..self.items.len() as Item));
                }
            }
            _ => self.read_most(set, query),
        }
    }

    fn read_most(&mut self, set: usize, query: &mut Vec<Item>) {
        let size = self.sets[set].len();
        self.read_some(set, size / 2..=size, query);
    }

    fn read_some(&mut self, set: usize, sizes: RangeInclusive<usize>, query: &mut Vec<Item>) {
        // A set has no order, so it is shuffled in place: copying a giant would take far longer.
        let size = self.random.random_range(sizes);
        query.extend_from_slice(self.sets[set].partial_shuffle(&mut self.random, size).0);
    }

    /// Reads a whole set, and replaces it once it has had its reads.
    fn read_doomed(&mut self, set: usize, life_reads: usize, query: &mut Vec<Item>) {
        query.extend(&self.sets[set]);
        self.reads[set] += 1;
        if self.reads[set] >= life_reads {
            (self.sets[set], self.reads[set]) = (self.new_set(), 0);
        }
    }

    fn read_stretch(&mut self, query: &mut Vec<Item>) {
        let ring = &self.items[..self.workload.scaled(70_000).max(240)];
        let start = self.random.random_range(0..ring.len());
        let length = self.random.random_range(40..=240);
        query.extend((start..start + length).map(|position| ring[position % ring.len()]));
        keep_some(query, length * 3 / 4, &mut self.random);
    }

    fn read_three_sets(&mut self, query: &mut Vec<Item>) {
        let mut sets = [(); 3].map(|()| self.set_ranking.draw(&mut self.random));
        sets.sort_unstable();
        for same in sets.chunk_by(|a, b| a == b) {
            self.read_most(same[0], query);
        }
    }

    fn read_pages(&mut self, query: &mut Vec<Item>) {
        let count = self.random.random_range(8..=20);
        let mut pages: Vec<_> =
            (0..count).map(|_| self.set_ranking.draw(&mut self.random)).collect();
        pages.sort_unstable();
        pages.dedup();
        pages.into_iter().for_each(|page| query.extend(&self.sets[page]));
    }

    fn add_ranked(&mut self, counts: RangeInclusive<usize>, query: &mut Vec<Item>) {
        for _ in 0..self.random.random_range(counts) {
            add_once(query, self.ranked_item());
        }
    }
}
