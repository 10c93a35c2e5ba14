//! A compact hash table of places in the file, whose look-ups can be begun ahead.
//!
//! A read looks up a hundred keys in memory that no cache holds. The standard map needs two loads for each,
//! one after the other, can't prefetch, and may be under half full. This is *ordered linear probing*: a place is
//! nearly always in the line that its hash names or the next, and takes 20 to 30 bytes.
//!
//! It knows a key only by its *tag*, the high half of its hash.
//!
//! Invariants: a tag has at most one entry; the entries are in the order of their tags; and no free slot lies between
//! an entry and its *home*, the slot that its tag names. A place that would lengthen a long run is left out, so
//! chosen keys can cause misses, but no long search.

use huddle_base::prefetch;

use super::pages::Span;

/// How far from a new entry's home there must be a free slot. Derived: a full table then leaves out about one place
/// in 100,000.
const RUN_SLOTS_MAX: usize = 384;
const HOMES_MIN: usize = 8;
/// A span is kept in one word: its start, and then this many bits for its length.
const LENGTH_BITS: u32 = 18;

/// It grows and shrinks with its entries. Beyond `COUNT_MAX` of them, a new one takes the place of another.
#[derive(Default)]
pub(super) struct PlaceTable<const COUNT_MAX: usize = { usize::MAX }> {
    /// The homes, and a few more for the last run.
    slots: Box<[Slot]>,
    homes: usize,
    count: usize,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    /// Zero if the slot is free, since no frame is empty.
    span: u64,
    tag: u32,
    checksum: u32,
}

impl Slot {
    fn is_free(&self) -> bool {
        self.span == 0
    }
}

/// The bits of a hash that make its tag.
pub(super) const TAG_BITS: u64 = u64::MAX << u32::BITS;

fn tag_of(key_hash: u64) -> u32 {
    (key_hash >> u32::BITS) as u32
}

impl<const COUNT_MAX: usize> PlaceTable<COUNT_MAX> {
    /// Has the processor start to load the first slots that [`Self::get`] will look at.
    #[inline]
    pub fn prefetch(&self, key_hash: u64) {
        if let Some([first, _, _, fourth, ..]) = self.slots.get(self.home(tag_of(key_hash))..) {
            prefetch(&first.span);
            prefetch(&fourth.span);
        }
    }

    /// A frame, and its checksum.
    #[inline]
    pub fn get(&self, key_hash: u64) -> Option<(Span, u32)> {
        let Slot { span, checksum, .. } = self.slots[self.search(tag_of(key_hash)).ok()?];
        Some((Span::at(span >> LENGTH_BITS, span as usize % (1 << LENGTH_BITS)), checksum))
    }

    /// Whatever the hash had before is gone, even if this frame is left out, as one that is too long is.
    pub fn insert(&mut self, key_hash: u64, frame: Span, checksum: u32) {
        if !(1..1 << LENGTH_BITS).contains(&frame.bytes()) {
            return self.remove(key_hash);
        }
        let tag = tag_of(key_hash);
        let slot = Slot { span: frame.start << LENGTH_BITS | frame.bytes() as u64, tag, checksum };
        if let Ok(at) = self.search(tag) {
            self.slots[at] = slot;
            return;
        }
        if self.count >= COUNT_MAX {
            // A value that is read often is cached again after one search.
            let from_home = (self.home(tag)..self.slots.len()).chain(0..self.slots.len());
            if let Some(at) = from_home.into_iter().find(|&at| !self.slots[at].is_free()) {
                self.vacate(at);
            }
        } else if self.count * 5 >= self.homes * 4 {
            self.resize();
        }
        let (Ok(at) | Err(at)) = self.search(tag);
        let end = self.slots.len().min(self.home(tag) + RUN_SLOTS_MAX);
        if let Some(free) = (at..end).find(|&at| self.slots[at].is_free()) {
            self.slots.copy_within(at..free, at + 1);
            self.slots[at] = slot;
            self.count += 1;
        }
    }

    pub fn remove(&mut self, key_hash: u64) {
        if let Ok(at) = self.search(tag_of(key_hash)) {
            self.vacate(at);
            if self.count * 9 < self.homes * 5 && self.homes > 2 * HOMES_MIN {
                self.resize();
            }
        }
    }

    /// Removes each place for whose start `is_gone` holds.
    pub fn remove_all(&mut self, is_gone: impl Fn(u64) -> bool) {
        let mut next = 0;
        for at in 0..self.slots.len() {
            let slot = std::mem::take(&mut self.slots[at]);
            if !slot.is_free() {
                self.count -= 1;
                if !is_gone(slot.span >> LENGTH_BITS) {
                    self.append(slot, &mut next);
                }
            }
        }
    }

    /// Where the tag's entry is, or else where it belongs.
    #[inline]
    fn search(&self, tag: u32) -> Result<usize, usize> {
        let mut at = self.home(tag);
        while let Some(slot) = self.slots.get(at).filter(|it| !it.is_free() && it.tag <= tag) {
            if slot.tag == tag {
                return Ok(at);
            }
            at += 1;
        }
        Err(at)
    }

    /// The entries that follow move toward their homes.
    fn vacate(&mut self, mut at: usize) {
        while let Some(&next) =
            self.slots.get(at + 1).filter(|it| !it.is_free() && self.home(it.tag) <= at)
        {
            self.slots[at] = next;
            at += 1;
        }
        self.slots[at] = Slot::default();
        self.count -= 1;
    }

    /// Leaves five eighths of the homes in use.
    fn resize(&mut self) {
        let homes = HOMES_MIN.max(self.count * 8 / 5);
        let slots = vec![Slot::default(); homes + HOMES_MIN + (homes / 32).min(64)].into();
        let (former, mut next) = (std::mem::replace(self, Self { slots, homes, count: 0 }), 0);
        former.slots.iter().filter(|it| !it.is_free()).for_each(|&it| self.append(it, &mut next));
    }

    /// Adds an entry with the highest tag so far. `next` follows the last entry.
    fn append(&mut self, slot: Slot, next: &mut usize) {
        let (home, at) = (self.home(slot.tag), self.home(slot.tag).max(*next));
        if at < self.slots.len().min(home + RUN_SLOTS_MAX) {
            (self.slots[at], *next) = (slot, at + 1);
            self.count += 1;
        }
    }

    #[inline]
    fn home(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.homes as u64) >> u32::BITS) as usize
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
        let crowded = |it: u64| [it << 32, !it << 32, xxh3_64(&it.to_le_bytes())];
        let hashes = Vec::from_iter((0..40).flat_map(crowded));
        for step in 0..20_000 {
            let hash = hashes[random.random_range(0..hashes.len())];
            let frame = Span::at(step, [9, 9, 9, 1 << LENGTH_BITS][random.random_range(0..4)]);
            if random.random_ratio(1, 200) {
                table.remove_all(|start| start % 3 == 0);
                model.retain(|_, (frame, _): &mut (Span, u32)| frame.start % 3 != 0);
            } else if random.random_bool([0.9, 0.1][step as usize / 1000 % 2]) {
                table.insert(hash, frame, step as u32);
                model.insert(hash, (frame, step as u32));
            } else {
                table.remove(hash);
                model.remove(&hash);
            }
            let kept = hashes.iter().filter_map(|hash| Some((model.get(hash), table.get(*hash)?)));
            assert!(kept.clone().all(|(expected, found)| expected == Some(&found)));
            assert_eq!(kept.count(), table.count);
            assert!(table.count <= 64);
        }
    }

    #[test]
    fn a_table_forgets_next_to_nothing_and_takes_at_most_32_bytes_a_place_as_it_grows_and_shrinks()
    {
        let mut table = <PlaceTable>::default();
        let hash = |number: u64| xxh3_64(&number.to_le_bytes());
        for number in 0..100_000 {
            table.insert(hash(number), Span::at(number, 9), 0);
            assert!(size_of_val(&*table.slots) <= 32 * table.count + 400);
        }
        assert!(table.count > 100_000 - 20, "{}", table.count);
        for number in 0..100_000 {
            table.remove(hash(number));
            assert!(size_of_val(&*table.slots) <= 32 * table.count + 400);
        }
        assert_eq!(table.count, 0);
    }
}
