//! MinHash order: an order of all keys that every process shares.

use huddle_wire::KeyHash;
use huddle_wire::policy::Sketch;

/// Routers hear of this many keys of a query that a bundle serves: its first in MinHash order.
pub(crate) const FIRST_KEYS: usize = 6;

/// A key's place in that order. The hash's top bits pick the home, so they can't also rank keys.
#[inline]
pub fn rank_of(hash: KeyHash) -> u64 {
    hash.0.rotate_left(32)
}

/// The same, coarsely.
#[inline]
pub(crate) fn short_rank_of(hash: KeyHash) -> u16 {
    (rank_of(hash) >> 48) as u16
}

/// The first key in each quarter of all keys (one-permutation hashing).
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sketcher([u64; 4]);

impl Default for Sketcher {
    fn default() -> Self {
        Self([u64::MAX; 4])
    }
}

impl Sketcher {
    #[inline]
    pub fn offer(&mut self, rank: u64) {
        let first = &mut self.0[rank as usize % 4];
        *first = rank.min(*first);
    }

    pub fn sketch(&self) -> Sketch {
        Sketch(self.0.map(|rank| if rank == u64::MAX { 0 } else { ((rank >> 2) as u8).max(1) }))
    }
}

/// The first few of the keys offered, each as its rank and a number of the caller's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FirstKeys([(u64, usize); FIRST_KEYS]);

impl Default for FirstKeys {
    fn default() -> Self {
        Self([(u64::MAX, 0); FIRST_KEYS])
    }
}

impl FirstKeys {
    #[inline]
    pub fn offer(&mut self, rank: u64, number: usize) {
        if rank < self.0[FIRST_KEYS - 1].0 {
            let place = self.0.iter().filter(|first| first.0 <= rank).count();
            self.0.copy_within(place..FIRST_KEYS - 1, place + 1);
            self.0[place] = (rank, number);
        }
    }

    /// In order.
    pub fn iter(&self) -> impl Iterator<Item = (u64, usize)> {
        self.0.iter().copied().take_while(|first| first.0 < u64::MAX)
    }

    /// Any key with a higher short rank isn't among them.
    pub fn short_rank_max(&self) -> u16 {
        (self.0[FIRST_KEYS - 1].0 >> 48) as u16
    }
}
