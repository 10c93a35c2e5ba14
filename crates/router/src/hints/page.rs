//! One page of a table of fingerprints: a few sorted buckets, packed end to end.
//!
//! A page grows in small steps and by itself, so the table never holds much unused room, and never
//! needs a key again in order to grow.

use std::ops::Range;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use huddle_wire::KeyHash;

/// All pages grow at much the same pace, so larger steps leave holes in the heap that none fits.
/// Measured (`journal/hints.md`).
const GROWTH_ENTRIES: usize = 4;

/// It has one bucket fewer than `BOUNDS`. A fingerprint has the bits that the value leaves.
#[derive(Debug)]
pub(super) struct Page<const VALUE_BITS: u32, const BOUNDS: usize> {
    /// Each is a fingerprint, a bit that says "used lately", and a value. They are atomic so that
    /// many threads can look them up at once, and set that bit.
    entries: Vec<AtomicU32>,
    /// Where each bucket starts in `entries`, and where the last ends. The first is always zero,
    /// which spares each look-up a branch that can't be predicted.
    bounds: [u16; BOUNDS],
    /// The CLOCK algorithm's hand: where the search for an entry to evict resumes.
    hand: u16,
}

impl<const VALUE_BITS: u32, const BOUNDS: usize> Default for Page<VALUE_BITS, BOUNDS> {
    fn default() -> Self {
        Self { entries: Vec::new(), bounds: [0; BOUNDS], hand: 0 }
    }
}

impl<const VALUE_BITS: u32, const BOUNDS: usize> Page<VALUE_BITS, BOUNDS> {
    const USED: u32 = 1 << VALUE_BITS;
    const FINGERPRINT_SHIFT: u32 = VALUE_BITS + 1;
    const FINGERPRINT_BITS: u32 = u32::BITS - Self::FINGERPRINT_SHIFT;

    /// The key's bucket and fingerprint.
    #[inline]
    fn locate(hash: KeyHash) -> (usize, u32) {
        let bucket = (hash.0 >> Self::FINGERPRINT_BITS) as usize % (BOUNDS - 1);
        (bucket, hash.0 as u32 % (1 << Self::FINGERPRINT_BITS))
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn heap_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<u32>()
    }

    /// The bucket's bounds, and where in it an even spread would put the fingerprint.
    #[inline]
    fn estimate(&self, hash: KeyHash) -> (usize, usize, usize) {
        let (bucket, fingerprint) = Self::locate(hash);
        let (start, end) = (usize::from(self.bounds[bucket]), usize::from(self.bounds[bucket + 1]));
        let offset = ((end - start) as u64 * u64::from(fingerprint)) >> Self::FINGERPRINT_BITS;
        (start, start + offset as usize, end)
    }

    /// The bit that stands for the key's bucket, in a set of a page's buckets.
    #[inline]
    pub fn bucket_bit(hash: KeyHash) -> u64 {
        const { assert!(BOUNDS <= u64::BITS as usize + 1) };
        1 << Self::locate(hash).0
    }

    /// Whether the key's bucket has any entry.
    pub fn may_have(&self, hash: KeyHash) -> bool {
        let (bucket, _) = Self::locate(hash);
        self.bounds[bucket] != self.bounds[bucket + 1]
    }

    /// The entry that a search would start at, without reading it.
    #[inline]
    pub fn first_entry(&self, hash: KeyHash) -> &AtomicU32 {
        static NONE: AtomicU32 = AtomicU32::new(0);
        // An estimate past the end is common in a sparse page, and mustn't cost a branch.
        let position = self.estimate(hash).1.min(self.len().saturating_sub(1));
        self.entries.get(position).unwrap_or(&NONE)
    }

    /// The positions of the key's entries. If it has none, the range starts where one would go.
    #[inline]
    pub fn search(&self, hash: KeyHash) -> Range<usize> {
        let at = |position: usize| self.entries[position].load(Relaxed) >> Self::FINGERPRINT_SHIFT;
        let ((start, mut first, end), (_, fingerprint)) = (self.estimate(hash), Self::locate(hash));
        while first > start && at(first - 1) >= fingerprint {
            first -= 1;
        }
        while first < end && at(first) < fingerprint {
            first += 1;
        }
        first..(first..end).find(|&position| at(position) != fingerprint).unwrap_or(end)
    }

    pub fn value(&self, position: usize) -> u32 {
        self.entries[position].load(Relaxed) % Self::USED
    }

    /// The value at `position`, which now counts as used.
    #[inline]
    pub fn use_entry(&self, position: usize) -> u32 {
        let entry = self.entries[position].load(Relaxed);
        // Not writing keeps the cache line clean.
        if entry & Self::USED == 0 {
            self.entries[position].store(entry | Self::USED, Relaxed);
        }
        entry % Self::USED
    }

    pub fn replace(&mut self, position: usize, value: u32) {
        let entry = self.entries[position].get_mut();
        *entry = *entry & !(Self::USED - 1) | value;
    }

    pub fn insert(&mut self, hash: KeyHash, value: u32, entries_max: usize) {
        let length = self.len();
        assert!(length < entries_max, "a full page must drop an entry first");
        if length == self.entries.capacity() {
            self.entries.reserve_exact(GROWTH_ENTRIES.min(entries_max - length));
        }
        let (bucket, fingerprint) = Self::locate(hash);
        let entry = fingerprint << Self::FINGERPRINT_SHIFT | value;
        self.entries.insert(self.search(hash).end, entry.into());
        self.bounds[bucket + 1..].iter_mut().for_each(|end| *end += 1);
    }

    pub fn remove(&mut self, position: usize) {
        self.entries.remove(position);
        self.bounds
            .iter_mut()
            .filter(|end| usize::from(**end) > position)
            .for_each(|end| *end -= 1);
        if self.entries.capacity() > self.len() + 3 * GROWTH_ENTRIES {
            self.entries.shrink_to(self.len() + GROWTH_ENTRIES);
        }
    }

    /// Drops an entry that hasn't been used since the hand last passed it.
    pub fn evict(&mut self) {
        let mut position = usize::from(self.hand) % self.len();
        while *self.entries[position].get_mut() & Self::USED != 0 {
            *self.entries[position].get_mut() &= !Self::USED;
            position = (position + 1) % self.len();
        }
        self.hand = position as u16 + 1;
        self.remove(position);
    }
}
