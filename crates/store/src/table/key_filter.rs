//! A Bloom filter of a file's keys, which spares most writes of a new key their searches of the tree.
//!
//! Invariant: it has every key that the file has held since it was opened. Bits are only ever set, and
//! before the view that needs them is made, so views share them. Whatever hands a view to another
//! thread makes those bits visible there.
//!
//! It grows by adding parts. Once they are all full, it lets ever more absent keys pass.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// Derived: a full part then lets about one absent key in a hundred pass.
const KEYS_PER_WORD: usize = 5;
/// The words of each part. Derived: from 16 KiB, to 53 MiB in all for 35 million keys.
const PART_WORDS: [usize; 8] =
    [1 << 11, 1 << 13, 1 << 15, 1 << 17, 1 << 19, 1 << 21, 1 << 21, 1 << 21];

#[derive(Clone, Default)]
pub(super) struct KeyFilter {
    /// Newest first.
    parts: Arc<[Arc<[AtomicU64]>]>,
    /// How many more keys the newest takes.
    room: usize,
}

impl KeyFilter {
    pub fn may_have(&self, key_hash: u64) -> bool {
        let bits = bits(key_hash);
        self.parts.iter().any(|part| word(part, key_hash).load(Ordering::Relaxed) & bits == bits)
    }

    pub fn add(&mut self, key_hash: u64) {
        if self.may_have(key_hash) {
            return;
        }
        if let (0, Some(&words)) = (self.room, PART_WORDS.get(self.parts.len())) {
            let part = (0..words).map(|_| AtomicU64::new(0)).collect();
            self.parts = std::iter::once(part).chain(self.parts.iter().cloned()).collect();
            self.room = words * KEYS_PER_WORD;
        }
        self.room = self.room.saturating_sub(1);
        word(&self.parts[0], key_hash).fetch_or(bits(key_hash), Ordering::Relaxed);
    }
}

fn word(part: &[AtomicU64], key_hash: u64) -> &AtomicU64 {
    &part[(key_hash >> 32) as usize & (part.len() - 1)]
}

fn bits(key_hash: u64) -> u64 {
    (0..4).fold(0, |bits, number| bits | 1 << (key_hash >> (6 * number) & 63))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_clone_has_all_keys_so_far_and_few_others() {
        let hash = |number: u64| xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes());
        let (mut filter, mut clones) = (KeyFilter::default(), Vec::new());
        for count in 1..=1 << 17 {
            filter.add(hash(count));
            clones.extend(count.is_power_of_two().then(|| (count, filter.clone())));
        }
        for (count, clone) in clones {
            assert!((1..=count).all(|number| clone.may_have(hash(number))));
        }
        assert!(
            (0..10_000).filter(|&number| filter.may_have(hash(u64::MAX - number))).count() < 400
        );
    }
}
