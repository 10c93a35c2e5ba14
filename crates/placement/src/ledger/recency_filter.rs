//! Which items have been read lately: two generations of a one-hash Bloom filter.
//!
//! It may call a cold item warm, which only spares that item from eviction.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::KeyHash;

/// A generation ends between these ages, as soon as a quarter of its bits are set. If it could end
/// sooner, a busy cell would take items that are read every few seconds for cold.
/// Measured: `journal/space-prices.md`.
const GENERATION_MIN: Duration = Duration::from_secs(60);
const GENERATION_MAX: Duration = Duration::from_secs(300);

#[derive(Debug)]
pub(super) struct RecencyFilter {
    /// The current generation and the one before, word by word.
    words: Vec<[u32; 2]>,
    bits_set: usize,
    began: Time,
    began_before: Time,
}

impl RecencyFilter {
    pub fn new(bytes: usize, now: Time) -> Self {
        Self { words: vec![[0; 2]; (bytes / 8).max(1)], bits_set: 0, began: now, began_before: now }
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

    /// How long a cold item has gone unread, at least.
    pub fn memory(&self, now: Time) -> Duration {
        now - self.began_before
    }

    pub fn age(&mut self, now: Time) {
        let is_crowded = self.bits_set > self.words.len() * 8;
        if now - self.began >= if is_crowded { GENERATION_MIN } else { GENERATION_MAX } {
            self.words.iter_mut().for_each(|word| *word = [0, word[0]]);
            (self.bits_set, self.began_before, self.began) = (0, self.began, now);
        }
    }
}
