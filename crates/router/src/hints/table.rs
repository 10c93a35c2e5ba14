//! The hint table: which cell each displaced item was last heard to be in, at about four bytes
//! each.
//!
//! The table keeps fingerprints, not keys, so about one key in 8,000 matches another's entry when
//! the table is full, and fewer in proportion before that. A match that proves false is overruled
//! by an exact *exception*, so that the two keys don't keep overwriting one entry. A full table
//! drops the entries that haven't been used lately. Nothing here is trusted: a wrong hint costs a
//! redirect.

use std::collections::VecDeque;
use std::hint::black_box;
use std::sync::atomic::Ordering::Relaxed;

use huddle_base::SeededMap;
use huddle_wire::{CellId, KeyHash};

use super::page::{self, BUCKET_BITS, FINGERPRINT_BITS, Location, Page};

/// Measured (`journal/hints.md`): 4,096 makes insertions cost more than twice as much, and 1,024
/// wastes memory in small tables.
const PAGE_ENTRIES_MAX: usize = 2048;
/// There is room for one exception for each this many entries. Guessed: many times the rate of
/// false matches.
const ENTRIES_PER_EXCEPTION: usize = 512;
/// A small table has this many exceptions all the same, memory permitting. Guessed.
const EXCEPTIONS_MIN: usize = 256;
/// What an exception takes at worst, with the unused room of its two containers. Derived from their
/// layout.
const EXCEPTION_BYTES: usize = 64;

/// A table of hints that grows up to a fixed size.
#[derive(Debug)]
pub struct Hints {
    pages: Vec<Page>,
    page_entries_max: usize,
    entries: usize,
    entry_bytes: usize,
    /// Exact answers that overrule the pages. None means "at home".
    exceptions: SeededMap<KeyHash, Option<CellId>>,
    exceptions_by_age: VecDeque<KeyHash>,
    exceptions_max: usize,
    overflowed: bool,
}

impl Hints {
    /// An empty table that will never take more than `bytes_max`.
    pub fn new(bytes_max: usize) -> Self {
        let exceptions_max = bytes_max / size_of::<u32>() / ENTRIES_PER_EXCEPTION;
        let bytes = bytes_max - exceptions_max * EXCEPTION_BYTES;
        let pages = bytes.div_ceil(PAGE_ENTRIES_MAX * size_of::<u32>()).max(1);
        Self {
            pages: std::iter::repeat_with(Page::default).take(pages).collect(),
            page_entries_max: (bytes / pages).saturating_sub(size_of::<Page>()) / size_of::<u32>(),
            entries: 0,
            entry_bytes: 0,
            exceptions: SeededMap::default(),
            exceptions_by_age: VecDeque::new(),
            exceptions_max,
            overflowed: false,
        }
    }

    /// How many hints it holds.
    pub fn len(&self) -> usize {
        self.entries
    }

    /// How many hints it can take before its fullest pages begin to overflow.
    pub fn capacity(&self) -> usize {
        self.pages.len() * self.page_entries_max * 9 / 10
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.entries == 0
    }

    /// The memory that it takes now.
    pub fn bytes(&self) -> usize {
        let exception_bytes = self.exceptions_by_age.len() * EXCEPTION_BYTES;
        self.pages.len() * size_of::<Page>() + self.entry_bytes + exception_bytes
    }

    /// Whether a hint has ever been lost for lack of room. If so, no hint doesn't mean "at home".
    pub fn has_overflowed(&self) -> bool {
        self.overflowed || self.page_entries_max == 0
    }

    /// Loads the memory that looking these keys up will need. The loads overlap, which those of
    /// one [`Self::get`] after another can't.
    pub fn prefetch(&self, hashes: impl Iterator<Item = KeyHash> + Clone) {
        // A processor overlaps only the loads that are a few instructions apart, so each of the two
        // levels is loaded in a loop that does nothing else.
        let locations = hashes.map(|hash| self.locate(hash));
        black_box(locations.clone().fold(0, |sum, (page, _)| sum ^ self.pages[page].len()));
        let entries: Vec<_> =
            locations.map(|(page, location)| self.pages[page].first_entry(location)).collect();
        black_box(entries.into_iter().fold(0, |sum, entry| sum ^ entry.load(Relaxed)));
    }

    /// Where the item was last heard to be, if not at home.
    #[inline]
    pub fn get(&self, hash: KeyHash) -> Option<CellId> {
        if let Some(&exception) = self.exceptions.get(&hash) {
            return exception;
        }
        let (page, location) = self.locate(hash);
        let page = &self.pages[page];
        page.search(location).ok().map(|position| page.use_entry(position))
    }

    /// The item is in `cell`, which isn't its home. Another hint may be dropped to make room.
    pub fn insert(&mut self, hash: KeyHash, cell: CellId) {
        self.put(hash, cell, true);
    }

    /// Like [`Self::insert`], for an item that is being read elsewhere: the hint counts as used.
    pub fn renew(&mut self, hash: KeyHash, cell: CellId) {
        self.insert(hash, cell);
        self.get(hash);
    }

    /// Like [`Self::insert`], but only if there is room.
    pub fn offer(&mut self, hash: KeyHash, cell: CellId) {
        self.put(hash, cell, false);
    }

    /// The item has gone home.
    pub fn remove(&mut self, hash: KeyHash) {
        if let Some(exception) = self.exceptions.get_mut(&hash) {
            *exception = None;
            return;
        }
        let (page, location) = self.locate(hash);
        if let Ok(position) = self.pages[page].search(location) {
            self.change(page, |page| page.remove(position));
        }
    }

    /// The hinted cell knew nothing of this key, so the entry may be another key's. The item is
    /// really in `cell`, or at home if that is none.
    pub fn overrule(&mut self, hash: KeyHash, cell: Option<CellId>) {
        if self.exceptions.insert(hash, cell).is_none() {
            self.exceptions_by_age.push_back(hash);
        }
        let allowed =
            (self.entries / ENTRIES_PER_EXCEPTION).max(EXCEPTIONS_MIN).min(self.exceptions_max);
        if self.exceptions_by_age.len() > allowed
            && let Some(oldest) = self.exceptions_by_age.pop_front()
        {
            // Most exceptions overrule an entry that is merely old, so writing it into the table
            // usually corrects that entry.
            match self.exceptions.remove(&oldest).flatten() {
                Some(cell) => self.insert(oldest, cell),
                None => self.remove(oldest),
            }
        }
    }

    fn put(&mut self, hash: KeyHash, cell: CellId, may_evict: bool) {
        if let Some(exception) = self.exceptions.get_mut(&hash) {
            *exception = Some(cell);
            return;
        }
        if !page::can_name(cell) {
            self.overflowed = true;
            return self.remove(hash);
        }
        let (page, location) = self.locate(hash);
        let mut position = match self.pages[page].search(location) {
            Ok(position) => return self.pages[page].replace(position, cell),
            Err(position) => position,
        };
        let entries_max = self.page_entries_max;
        if self.pages[page].len() == entries_max {
            self.overflowed = true;
            if !may_evict || entries_max == 0 {
                return;
            }
            self.change(page, Page::evict);
            position = self.pages[page].search(location).unwrap_or_else(|position| position);
        }
        self.change(page, |page| page.insert(position, location, cell, entries_max));
    }

    fn change(&mut self, page: usize, change: impl FnOnce(&mut Page)) {
        let page = &mut self.pages[page];
        self.entries -= page.len();
        self.entry_bytes -= page.heap_bytes();
        change(page);
        self.entries += page.len();
        self.entry_bytes += page.heap_bytes();
    }

    /// The hash's high bits pick the page, so a cell's list of hints, which is sorted, fills pages
    /// in turn.
    #[inline]
    fn locate(&self, hash: KeyHash) -> (usize, Location) {
        let page = (u128::from(hash.0) * self.pages.len() as u128) >> 64;
        let bucket = (hash.0 >> FINGERPRINT_BITS) as usize % (1 << BUCKET_BITS);
        (page as usize, Location { bucket, fingerprint: hash.0 as u32 % (1 << FINGERPRINT_BITS) })
    }
}
