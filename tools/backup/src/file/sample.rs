//! Whether a new backup lacks much of what an earlier one holds, as after a wrong flush.
//!
//! Sizes alone wouldn't show that: new keys may have taken the place of the lost ones, and a small
//! database of orders may stand beside a large cache. So each database's keys are sampled.

use std::collections::BTreeMap;

use huddle_wire::dump::Entry;
use huddle_wire::keyspace::DATABASES;
use xxhash_rust::xxh3::xxh3_64;

/// The keys sampled from each database. Derived: it gives a share to within about a hundredth.
const KEYS_MAX: usize = 4096;
/// The percentage of a database's keys, or of their bytes, that may go between two backups before
/// the earlier is kept. Guessed: above a day's ordinary deletes.
const LOSS_PERCENT_MAX: usize = 20;

/// The keys with the lowest hashes, each with its bytes in the earlier backup and in the new one.
#[derive(Default)]
pub struct Sample([BTreeMap<u64, (usize, usize)>; DATABASES]);

/// What a sample needs of an entry.
pub struct Key {
    database: usize,
    hash: u64,
    bytes: usize,
}

impl Key {
    pub fn of(entry: &Entry) -> Self {
        let mut encoded = Vec::new();
        entry.encode(&mut encoded);
        Self { database: entry.database.number(), hash: xxh3_64(&entry.key), bytes: encoded.len() }
    }
}

impl Sample {
    pub fn add_earlier(&mut self, all: Vec<Key>) {
        for Key { database, hash, bytes } in all {
            let keys = &mut self.0[database];
            if keys.len() < KEYS_MAX || keys.last_key_value().is_some_and(|it| hash < *it.0) {
                keys.insert(hash, (bytes, 0));
            }
            if keys.len() > KEYS_MAX {
                keys.pop_last();
            }
        }
    }

    pub fn add_new(&mut self, all: Vec<Key>) {
        for Key { database, hash, bytes } in all {
            if let Some((_, new)) = self.0[database].get_mut(&hash) {
                *new = bytes;
            }
        }
    }

    pub fn has_lost_much(&self) -> bool {
        let is_much = |lost: usize, all: usize| lost * 100 > all * LOSS_PERCENT_MAX;
        self.0.iter().any(|keys| {
            let gone = keys.values().filter(|(_, new)| *new == 0).count();
            let (earlier, new) = keys.values().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
            is_much(gone, keys.len()) || is_much(usize::saturating_sub(earlier, new), earlier)
        })
    }
}
