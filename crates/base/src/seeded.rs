//! Hash tables for whatever clients choose: keys, and the keys' hashes, whose function is public.
//!
//! Each table has a secret seed, so nobody can make its entries collide. Its order therefore differs
//! from run to run. Logic must not depend on that order, or the simulation could not be replayed.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};

/// A map whose keys a client may choose.
pub type SeededMap<K, V> = HashMap<K, V, Seeded>;
/// A set whose members a client may choose.
pub type SeededSet<T> = HashSet<T, Seeded>;

/// A keyed hash function that is quick on short keys. Each default one has a new seed.
#[derive(Clone, Debug)]
pub struct Seeded(ahash::RandomState);

impl Default for Seeded {
    fn default() -> Self {
        let random = RandomState::new();
        let seed = |number: u8| random.hash_one(number);
        Self(ahash::RandomState::with_seeds(seed(0), seed(1), seed(2), seed(3)))
    }
}

impl BuildHasher for Seeded {
    type Hasher = ahash::AHasher;

    #[inline]
    fn build_hasher(&self) -> Self::Hasher {
        self.0.build_hasher()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_tables_hash_alike() {
        assert_ne!(Seeded::default().hash_one(b"key"), Seeded::default().hash_one(b"key"));
    }
}
