//! Which items have been read lately: two generations of a one-hash Bloom filter.
//!
//! It may call a cold item warm, which only spares that item from eviction.

use std::time::Duration;

use huddle_wire::{KeyHash, Time};

/// A generation ends after this long, or sooner if a quarter of its bits are set.
const GENERATION: Duration = Duration::from_secs(300);

#[derive(Debug)]
pub(super) struct Warmth {
    /// The current generation and the one before, word by word.
    words: Vec<[u32; 2]>,
    bits_set: usize,
    began: Time,
}

impl Warmth {
    pub fn new(bytes: usize, now: Time) -> Self {
        Self { words: vec![[0; 2]; (bytes / 8).max(1)], bits_set: 0, began: now }
    }

    /// Forgets everything.
    pub fn resize(&mut self, bytes: usize) {
        *self = Self::new(bytes, self.began);
    }

    #[inline]
    fn bit(&self, hash: KeyHash) -> (usize, u32) {
        let word = ((hash.0 >> 5 & 0xffff_ffff) * self.words.len() as u64) >> 32;
        (word as usize, 1 << (hash.0 & 31))
    }

    /// Returns whether it was warm already.
    #[inline]
    pub fn touch(&mut self, hash: KeyHash) -> bool {
        let (word, bit) = self.bit(hash);
        let was_warm = !self.is_cold(hash);
        self.bits_set += usize::from(self.words[word][0] & bit == 0);
        self.words[word][0] |= bit;
        was_warm
    }

    pub fn is_cold(&self, hash: KeyHash) -> bool {
        let (word, bit) = self.bit(hash);
        (self.words[word][0] | self.words[word][1]) & bit == 0
    }

    pub fn age(&mut self, now: Time) {
        if now - self.began >= GENERATION || self.bits_set > self.words.len() * 8 {
            self.words.iter_mut().for_each(|word| *word = [0, word[0]]);
            (self.bits_set, self.began) = (0, now);
        }
    }
}
