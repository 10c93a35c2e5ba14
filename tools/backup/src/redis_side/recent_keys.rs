//! The keys that a scan of Redis has lately given.
//!
//! When Redis's table shrinks, the scan goes back to the start of a merged bucket, and repeats the keys
//! just before its cursor. Copying one again would undo what clients have written to it since.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};

/// At least so many are remembered, and at most twice that. Guessed: a merged bucket has a few keys,
/// and none of them is further back unless the table has shrunk about this many times at once.
const KEYS_MIN: usize = 400_000;

#[derive(Default)]
pub struct RecentKeys {
    hasher: RandomState,
    newer: HashSet<[u64; 2]>,
    older: HashSet<[u64; 2]>,
}

impl RecentKeys {
    /// Notes a key, and says whether it is new.
    pub fn insert(&mut self, key: &[u8]) -> bool {
        if self.newer.len() >= KEYS_MIN {
            self.older = std::mem::take(&mut self.newer);
        }
        // So wide a hash that no key is skipped for another's sake.
        let hash = [0, 1].map(|half| self.hasher.hash_one((half, key)));
        !self.older.contains(&hash) && self.newer.insert(hash)
    }
}
