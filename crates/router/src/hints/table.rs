//! The hint table: which cell each displaced item was last heard to be in, at about four bytes
//! each.
//!
//! The table keeps fingerprints, not keys, so about one key in 8,000 matches another's entry when
//! the table is full, and fewer in proportion before that. A match that proves false is overruled
//! by an exact *exception*, so that the two keys don't keep overwriting one entry. A full table
//! drops the entries that haven't been used lately. Nothing here is trusted: a wrong hint costs a
//! redirect.

use std::collections::VecDeque;

use huddle_base::SeededMap;
use huddle_wire::{CellId, KeyHash};

use super::pages::Pages;

/// Derived: a hint can name 1,024 cells.
const CELL_BITS: u32 = 10;
/// Derived: a full bucket then has 256 entries, and one key in 8,000 matches falsely.
const BUCKETS: usize = 8;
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
    pages: Pages<CELL_BITS, { BUCKETS + 1 }>,
    /// Exact answers that overrule the pages. None means "at home".
    exceptions: SeededMap<KeyHash, Option<CellId>>,
    exceptions_by_age: VecDeque<KeyHash>,
    exceptions_max: usize,
}

impl Hints {
    /// An empty table that will never take more than `bytes_max`.
    pub fn new(bytes_max: usize) -> Self {
        let exceptions_max = bytes_max / size_of::<u32>() / ENTRIES_PER_EXCEPTION;
        Self {
            pages: Pages::new(bytes_max - exceptions_max * EXCEPTION_BYTES),
            exceptions: SeededMap::default(),
            exceptions_by_age: VecDeque::new(),
            exceptions_max,
        }
    }

    /// How many hints it holds.
    pub fn len(&self) -> usize {
        self.pages.len()
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The memory that it takes now.
    pub fn bytes(&self) -> usize {
        let exception_bytes = self.exceptions_by_age.len() * EXCEPTION_BYTES;
        self.pages.bytes() + exception_bytes
    }

    /// Whether a hint has ever been lost for lack of room. If so, no hint doesn't mean "at home".
    pub fn has_overflowed(&self) -> bool {
        self.pages.has_overflowed()
    }

    /// Loads the memory that looking these keys up will need. The loads overlap, which those of
    /// one [`Self::get`] after another can't.
    pub fn prefetch(&self, hashes: impl Iterator<Item = KeyHash> + Clone) {
        self.pages.prefetch(hashes);
    }

    /// Where the item was last heard to be, if not at home.
    #[inline]
    pub fn get(&self, hash: KeyHash) -> Option<CellId> {
        if let Some(&exception) = self.exceptions.get(&hash) {
            return exception;
        }
        self.pages.get(hash).map(|cell| CellId(cell as u16))
    }

    /// The same for many keys, whose cache misses then overlap.
    pub fn get_all(
        &self,
        hashes: impl ExactSizeIterator<Item = KeyHash> + Clone,
    ) -> Vec<Option<CellId>> {
        let mut cells = vec![None; hashes.len()];
        self.pages
            .find_all(hashes.clone(), |at, cell| cells[at as usize] = Some(CellId(cell as u16)));
        for (cell, hash) in cells.iter_mut().zip(hashes) {
            *cell = self.exceptions.get(&hash).copied().unwrap_or(*cell);
        }
        cells
    }

    /// The item is in `cell`, which isn't its home. Another hint may be dropped to make room.
    pub fn insert(&mut self, hash: KeyHash, cell: CellId) {
        match self.exceptions.get_mut(&hash) {
            Some(exception) => *exception = Some(cell),
            None => self.pages.put(hash, cell.0.into()),
        }
    }

    /// Drops every hint.
    pub fn clear(&mut self) {
        self.pages.clear();
        (self.exceptions, self.exceptions_by_age) = Default::default();
    }

    /// The item has gone home.
    pub fn remove(&mut self, hash: KeyHash) {
        if let Some(exception) = self.exceptions.get_mut(&hash) {
            *exception = None;
            return;
        }
        self.pages.remove(hash);
    }

    /// The hinted cell knew nothing of this key, so the entry may be another key's. The item is
    /// really in `cell`, or at home if that is none.
    pub fn overrule(&mut self, hash: KeyHash, cell: Option<CellId>) {
        if self.exceptions.insert(hash, cell).is_none() {
            self.exceptions_by_age.push_back(hash);
        }
        let allowed =
            (self.len() / ENTRIES_PER_EXCEPTION).max(EXCEPTIONS_MIN).min(self.exceptions_max);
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
}
