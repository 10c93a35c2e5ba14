//! A Bloom filter of a file's keys, which spares most writes of a new key their searches of the tree.
//!
//! Invariant: it has every key that the file has held since it was opened. Bits are only ever set, and
//! before the view that needs them is made, so views share them. Whatever hands a view to another
//! thread makes those bits visible there.
//!
//! It grows by adding parts, and starts with one that has room for all keys of the file.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// Derived: a full part then lets about one absent key in a hundred pass.
const KEYS_PER_WORD: usize = 5;
/// Guessed: 16 KiB.
const PART_WORDS_MIN: usize = 1 << 11;
/// A new part has three times the words of all others up to this many, and else half as many. Guessed: 16 MiB.
const QUICK_WORDS_MAX: usize = 1 << 21;

#[derive(Clone, Default)]
pub(super) struct KeyFilter {
    /// Newest first.
    parts: Arc<[Arc<[AtomicU64]>]>,
    /// How many more keys the newest takes.
    room: usize,
}

impl KeyFilter {
    /// For so many keys, which [`Self::add_expected`] takes, and a quarter more.
    pub fn expecting(keys: usize) -> Self {
        let mut filter = Self::default();
        filter.add_part(keys * 5 / 4 / KEYS_PER_WORD);
        Self { room: filter.room - keys, ..filter }
    }

    /// Any number of threads may call this at once.
    pub fn add_expected(&self, key_hashes: &[u64]) {
        let words = key_hashes.iter().map(|&key_hash| word(&self.parts[0], key_hash));
        // Loads overlap, where each change would wait for its own.
        words.clone().for_each(|word| _ = std::hint::black_box(word.load(Ordering::Relaxed)));
        words
            .zip(key_hashes)
            .for_each(|(word, &it)| _ = word.fetch_or(bits(it), Ordering::Relaxed));
    }

    pub fn may_have(&self, key_hash: u64) -> bool {
        let bits = bits(key_hash);
        self.parts.iter().any(|part| word(part, key_hash).load(Ordering::Relaxed) & bits == bits)
    }

    pub fn add(&mut self, key_hash: u64) {
        if self.may_have(key_hash) {
            return;
        }
        if self.room == 0 {
            let words: usize = self.parts.iter().map(|part| part.len()).sum();
            self.add_part((3 * words).min(QUICK_WORDS_MAX).max(words / 2));
        }
        self.room -= 1;
        self.add_expected(&[key_hash]);
    }

    fn add_part(&mut self, words: usize) {
        let part: Arc<[_]> = (0..words.max(PART_WORDS_MIN)).map(|_| AtomicU64::new(0)).collect();
        self.room = part.len() * KEYS_PER_WORD;
        self.parts = std::iter::once(part).chain(self.parts.iter().cloned()).collect();
    }
}

fn word(part: &[AtomicU64], key_hash: u64) -> &AtomicU64 {
    &part[((key_hash >> 32) as usize * part.len()) >> 32]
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
