//! A table of fingerprints, each with a small value, that grows up to a fixed size.
//!
//! A full page drops an entry that hasn't been used lately. The parameters are those of [`Page`].

use std::hint::black_box;
use std::sync::atomic::Ordering::Relaxed;

use huddle_base::prefetch;
use huddle_wire::KeyHash;
use smallvec::SmallVec;

use super::page::Page;

/// Measured (`journal/hints.md`): 4,096 makes insertions cost more than twice as much, and 1,024
/// wastes memory in small tables.
const PAGE_ENTRIES_MAX: usize = 2048;
/// Looking up so many keys takes no allocation. Guessed: a usual query.
const INLINE_KEYS: usize = 128;

#[derive(Debug)]
pub(super) struct Pages<const VALUE_BITS: u32, const BOUNDS: usize> {
    /// There are none until the first entry.
    pages: Vec<Page<VALUE_BITS, BOUNDS>>,
    /// For each page, the buckets that may have an entry. Until the table is large most have none, and this stays in
    /// the processor's cache where the pages don't.
    occupied: Vec<u64>,
    page_count: usize,
    page_entries_max: usize,
    entries: usize,
    entry_bytes: usize,
    overflowed: bool,
}

impl<const VALUE_BITS: u32, const BOUNDS: usize> Pages<VALUE_BITS, BOUNDS> {
    const EMPTY_PAGE_BYTES: usize = size_of::<Page<VALUE_BITS, BOUNDS>>() + size_of::<u64>();

    pub fn new(bytes_max: usize) -> Self {
        let page_count = bytes_max.div_ceil(PAGE_ENTRIES_MAX * size_of::<u32>()).max(1);
        let page_bytes = (bytes_max / page_count).saturating_sub(Self::EMPTY_PAGE_BYTES);
        let page_entries_max = page_bytes / size_of::<u32>();
        let (pages, occupied, entries, entry_bytes) = Default::default();
        let overflowed = page_entries_max == 0;
        Self { pages, occupied, page_count, page_entries_max, entries, entry_bytes, overflowed }
    }

    pub fn len(&self) -> usize {
        self.entries
    }

    pub fn clear(&mut self) {
        (self.pages, self.occupied, self.entries, self.entry_bytes) = Default::default();
    }

    pub fn bytes(&self) -> usize {
        self.pages.len() * Self::EMPTY_PAGE_BYTES + self.entry_bytes
    }

    /// Whether an entry has ever been lost for lack of room.
    pub fn has_overflowed(&self) -> bool {
        self.overflowed
    }

    /// Whether that has happened, and nine tenths of its room are still taken.
    pub fn is_full(&self) -> bool {
        self.overflowed && self.entries > self.page_count * self.page_entries_max / 10 * 9
    }

    /// Loads the memory that looking these keys up will need. The loads overlap, which those of
    /// one look-up after another can't.
    pub fn prefetch(&self, hashes: impl Iterator<Item = KeyHash> + Clone) {
        if self.entries == 0 {
            return;
        }
        // A processor overlaps only the loads that are a few instructions apart, so each of the two
        // levels is loaded in a loop that does nothing else.
        let pages = hashes.map(|hash| (&self.pages[self.page_of(hash)], hash));
        black_box(pages.clone().fold(0, |sum, (page, _)| sum ^ page.len()));
        let entries: SmallVec<[_; INLINE_KEYS]> =
            pages.map(|(page, hash)| page.first_entry(hash)).collect();
        black_box(entries.iter().fold(0, |sum, entry| sum ^ entry.load(Relaxed)));
    }

    /// The value of a key that has at most one.
    #[inline]
    pub fn get(&self, hash: KeyHash) -> Option<u32> {
        let page = self.pages.get(self.page_of(hash))?;
        page.search(hash).next().map(|position| page.use_entry(position))
    }

    /// Gives `found` every value of the keys, after the key's number.
    pub fn find_all(
        &self,
        hashes: impl Iterator<Item = KeyHash> + Clone,
        mut found: impl FnMut(u32, u32),
    ) {
        if self.entries == 0 {
            return;
        }
        let occupied = |hash| &self.occupied[self.page_of(hash)];
        hashes.clone().map(occupied).for_each(prefetch);
        let may_have = |hash| occupied(hash) & Page::<VALUE_BITS, BOUNDS>::bucket_bit(hash) != 0;
        let mut keys = SmallVec::<[_; INLINE_KEYS]>::new();
        keys.extend((0..).zip(hashes).filter(|key| may_have(key.1)));
        self.prefetch(keys.iter().map(|key| key.1));
        for &(number, hash) in &keys {
            let page = &self.pages[self.page_of(hash)];
            page.search(hash).for_each(|position| found(number, page.use_entry(position)));
        }
    }

    /// Makes `value` the key's only one.
    pub fn put(&mut self, hash: KeyHash, value: u32) {
        match self.position(hash, |_| true) {
            Some(position) if value >> VALUE_BITS == 0 => {
                self.change(hash, |page| page.replace(position, value))
            }
            found => {
                found.into_iter().for_each(|_| self.remove(hash));
                self.add(hash, value);
            }
        }
    }

    pub fn remove(&mut self, hash: KeyHash) {
        if let Some(position) = self.position(hash, |_| true) {
            self.change(hash, |page| page.remove(position));
        }
    }

    /// Adds or removes one of the key's values.
    pub fn set(&mut self, hash: KeyHash, value: u32, is_present: bool) {
        match (self.position(hash, |it| it == value), is_present) {
            (None, true) => self.add(hash, value),
            (Some(position), false) => self.change(hash, |page| page.remove(position)),
            _ => {}
        }
    }

    fn position(&self, hash: KeyHash, is_wanted: impl Fn(u32) -> bool) -> Option<usize> {
        let page = self.pages.get(self.page_of(hash))?;
        page.search(hash).find(|&position| is_wanted(page.value(position)))
    }

    fn add(&mut self, hash: KeyHash, value: u32) {
        let entries_max = self.page_entries_max;
        if entries_max == 0 || value >> VALUE_BITS != 0 {
            return self.overflowed = true;
        }
        self.pages.resize_with(self.page_count, Page::default);
        self.occupied.resize(self.page_count, 0);
        if self.pages[self.page_of(hash)].len() == entries_max {
            self.overflowed = true;
            self.change(hash, Page::evict);
        }
        self.change(hash, |page| page.insert(hash, value, entries_max));
    }

    fn change(&mut self, hash: KeyHash, change: impl FnOnce(&mut Page<VALUE_BITS, BOUNDS>)) {
        let number = self.page_of(hash);
        let page = &mut self.pages[number];
        self.entries -= page.len();
        self.entry_bytes -= page.heap_bytes();
        change(page);
        let (occupied, bit) =
            (&mut self.occupied[number], Page::<VALUE_BITS, BOUNDS>::bucket_bit(hash));
        *occupied = if page.may_have(hash) { *occupied | bit } else { *occupied & !bit };
        self.entries += page.len();
        self.entry_bytes += page.heap_bytes();
    }

    /// The hash's high bits pick the page, so a cell's list of hints, which is sorted, fills pages
    /// in turn.
    #[inline]
    fn page_of(&self, hash: KeyHash) -> usize {
        ((u128::from(hash.0) * self.page_count as u128) >> 64) as usize
    }
}
