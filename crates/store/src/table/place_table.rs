//! A lossy hash table of places in the file, whose look-ups can be begun ahead.
//!
//! A read looks up a hundred keys in memory that no cache holds. The standard map needs two loads for each,
//! one after the other, and can't prefetch. Here a place is nearly always in the line that its hash names.
//!
//! Invariant: a hash has at most one entry, which is in the *window* of slots that begins at its own. A full
//! window evicts, so chosen keys can cause misses, but no long search.

use huddle_base::prefetch;

use super::pages::Span;

/// Derived: while half of the slots are free, under one place in 1,000 is evicted.
const WINDOW_SLOTS: usize = 16;
const SLOTS_MIN: usize = 16;
/// A span is kept in one word: its start, and then this many bits for its length.
const LENGTH_BITS: u32 = 18;

/// It grows to `SLOTS_MAX`, which must be a power of two.
#[derive(Default)]
pub(super) struct PlaceTable<const SLOTS_MAX: usize> {
    /// The last window's tail follows the slots that hashes name.
    slots: Box<[Slot]>,
    count: usize,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    key_hash: u64,
    /// Zero if the slot is free, since no frame is empty.
    span: u64,
    checksum: u64,
}

impl Slot {
    fn is_free(&self) -> bool {
        self.span == 0
    }

    fn is_of(&self, key_hash: u64) -> bool {
        self.key_hash == key_hash && !self.is_free()
    }
}

impl<const SLOTS_MAX: usize> PlaceTable<SLOTS_MAX> {
    /// Has the processor start to load the first two slots that [`Self::get`] will look at.
    #[inline]
    pub fn prefetch(&self, key_hash: u64) {
        if let Some([first, second, ..]) = self.slots.get(self.window(key_hash)) {
            prefetch(&first.key_hash);
            prefetch(&second.checksum);
        }
    }

    /// A frame, and its checksum.
    #[inline]
    pub fn get(&self, key_hash: u64) -> Option<(Span, u64)> {
        let window = self.slots.get(self.window(key_hash))?;
        let &Slot { span, checksum, .. } = window.iter().find(|it| it.is_of(key_hash))?;
        Some((Span::at(span >> LENGTH_BITS, span as usize % (1 << LENGTH_BITS)), checksum))
    }

    /// Ignores a frame that is too long.
    pub fn insert(&mut self, key_hash: u64, frame: Span, checksum: u64) {
        if !(1..1 << LENGTH_BITS).contains(&frame.bytes()) {
            return;
        }
        if self.count >= self.named_slots() / 2 && self.named_slots() < SLOTS_MAX {
            let named_slots = SLOTS_MIN.max(2 * self.named_slots());
            let slots = vec![Slot::default(); named_slots + WINDOW_SLOTS].into();
            let smaller = std::mem::replace(self, Self { slots, count: 0 });
            smaller.slots.iter().filter(|it| !it.is_free()).for_each(|&slot| self.put(slot));
        }
        let span = frame.start << LENGTH_BITS | frame.bytes() as u64;
        self.put(Slot { key_hash, span, checksum });
    }

    /// Says whether there was an entry.
    pub fn remove(&mut self, key_hash: u64) -> bool {
        let window = self.window(key_hash);
        let window = self.slots.get_mut(window).unwrap_or_default();
        let removed = window.iter_mut().find(|it| it.is_of(key_hash)).map(std::mem::take);
        self.count -= usize::from(removed.is_some());
        removed.is_some()
    }

    /// Removes each place for whose start `is_gone` holds.
    pub fn remove_all(&mut self, is_gone: impl Fn(u64) -> bool) {
        for slot in
            self.slots.iter_mut().filter(|it| !it.is_free() && is_gone(it.span >> LENGTH_BITS))
        {
            *slot = Slot::default();
            self.count -= 1;
        }
    }

    fn put(&mut self, slot: Slot) {
        self.remove(slot.key_hash);
        let window = self.window(slot.key_hash);
        let window = &mut self.slots[window];
        let free = window.iter().position(Slot::is_free);
        // A value that is read often is cached again after one search.
        window[free.unwrap_or(slot.checksum as usize % WINDOW_SLOTS)] = slot;
        self.count += usize::from(free.is_some());
    }

    fn named_slots(&self) -> usize {
        self.slots.len().saturating_sub(WINDOW_SLOTS)
    }

    /// The hash's low bits have chosen the shard.
    #[inline]
    fn window(&self, key_hash: u64) -> std::ops::Range<usize> {
        let first = (key_hash >> u32::BITS) as usize & self.named_slots().saturating_sub(1);
        first..first + WINDOW_SLOTS
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn a_crowded_table_may_forget_a_place_but_never_gives_an_old_one() {
        let (mut table, mut model) = (PlaceTable::<64>::default(), BTreeMap::new());
        let mut random = SmallRng::seed_from_u64(1);
        let hashes = Vec::from_iter((0..60_u64).flat_map(|it| [it, xxh3_64(&it.to_le_bytes())]));
        for step in 0..20_000 {
            let (hash, frame) = (hashes[random.random_range(0..hashes.len())], Span::at(step, 9));
            if random.random_bool(0.8) {
                table.insert(hash, frame, step);
                model.insert(hash, (frame, step));
                assert!(table.get(hash).is_some());
            } else {
                assert_eq!(table.get(hash).is_some(), table.remove(hash));
                model.remove(&hash);
            }
            let kept = hashes.iter().filter_map(|hash| Some((model.get(hash), table.get(*hash)?)));
            assert!(kept.clone().all(|(expected, found)| expected == Some(&found)));
            assert_eq!(kept.count(), table.count);
        }
        assert_eq!(table.named_slots(), 64);
    }

    #[test]
    fn a_table_that_can_grow_forgets_next_to_nothing() {
        let mut table = PlaceTable::<{ 1 << 17 }>::default();
        for number in 0..1_u64 << 16 {
            table.insert(xxh3_64(&number.to_le_bytes()), Span::at(number, 9), number);
        }
        assert!(table.count > (1 << 16) - 64, "{}", table.count);
    }
}
