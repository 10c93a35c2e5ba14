//! Whether a new backup lacks much of what an earlier one holds, as after a wrong flush.
//!
//! Sizes alone wouldn't show that: new keys may have taken the place of the lost ones, and a small
//! database of orders may stand beside a large cache. So each database's keys are sampled twice: all
//! alike, and in proportion to their bytes. Both are *priority samples* (Duffield, Lund and Thorup), so
//! a key that weighs more than a sampled one stands for is always among them.

use std::collections::{BinaryHeap, HashMap};

use huddle_wire::dump::Entry;
use huddle_wire::keyspace::DATABASES;
use xxhash_rust::xxh3::xxh3_64;

/// The keys in one sample. Derived: the standard error of a share is at most 0.16 in a hundred.
const KEYS_MAX: usize = 1 << 16;
/// What a sample's share is raised by, so that its error only keeps a file. Derived: six times that.
const MARGIN_PERCENT: f64 = 1.0;
/// The percentage of a database's keys, or of their bytes, that may go between two backups before
/// the earlier is kept. Guessed: above a day's ordinary deletes.
const LOSS_PERCENT_MAX: f64 = 20.0;
/// A key with less of its bytes left counts as gone. Guessed.
const REMNANT_MAX: f64 = 0.1;

#[derive(Default)]
pub struct Sample {
    keys: [Weighed; DATABASES],
    bytes: [Weighed; DATABASES],
}

/// The keys whose hashes, divided by their weights, are the lowest.
#[derive(Default)]
struct Weighed {
    /// That quotient, and the hash.
    ranks: BinaryHeap<(u64, u64)>,
    /// The lowest quotient that was left out.
    border: Option<u64>,
    /// By the hash: the key's weight in the earlier backup, and in the new one.
    weights: HashMap<u64, (u64, u64)>,
}

/// What a sample needs of an entry.
pub struct Key {
    database: usize,
    hash: u64,
    bytes: u64,
}

impl Key {
    pub fn of(entry: &Entry) -> Self {
        let mut encoded = Vec::new();
        entry.encode(&mut encoded);
        let bytes = encoded.len() as u64;
        Self { database: entry.database.number(), hash: xxh3_64(&entry.key), bytes }
    }
}

impl Sample {
    pub fn add_earlier(&mut self, all: Vec<Key>) {
        for Key { database, hash, bytes } in all {
            self.keys[database].add_earlier(hash, 1);
            self.bytes[database].add_earlier(hash, bytes);
        }
    }

    pub fn add_new(&mut self, all: Vec<Key>) {
        for Key { database, hash, bytes } in all {
            self.keys[database].weights.entry(hash).and_modify(|it| it.1 = 1);
            self.bytes[database].weights.entry(hash).and_modify(|it| it.1 = bytes);
        }
    }

    pub fn has_lost_much(&self) -> bool {
        self.keys.iter().chain(&self.bytes).any(Weighed::has_lost_much)
    }
}

impl Weighed {
    fn add_earlier(&mut self, hash: u64, weight: u64) {
        if self.border.is_none_or(|border| hash / weight < border) {
            self.ranks.push((hash / weight, hash));
            self.weights.insert(hash, (weight, 0));
        }
        if self.ranks.len() > KEYS_MAX
            && let Some((rank, hash)) = self.ranks.pop()
        {
            self.weights.remove(&hash);
            self.border = Some(rank);
        }
    }

    /// Keys that have grown make up for those that have shrunk, but not for those that are all but gone.
    fn has_lost_much(&self) -> bool {
        let least_weight = self.border.map_or(0.0, |it| u64::MAX as f64 / it.max(1) as f64);
        let (mut gone, mut shrunk, mut all) = (0.0, 0.0, 0.0);
        for &(earlier, new) in self.weights.values() {
            let (stands_for, left) =
                (least_weight.max(earlier as f64), new as f64 / earlier as f64);
            *(if left < REMNANT_MAX { &mut gone } else { &mut shrunk }) +=
                stands_for * (1.0 - left);
            all += stands_for;
        }
        let lost = gone + f64::max(shrunk, 0.0);
        lost * 100.0 > all * (LOSS_PERCENT_MAX - self.border.map_or(0.0, |_| MARGIN_PERCENT))
    }
}
