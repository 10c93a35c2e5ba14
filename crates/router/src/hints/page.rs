//! One page of the hint table: eight sorted buckets, packed end to end.
//!
//! A page grows in small steps and by itself, so the table never holds much unused room, and never
//! needs a key again in order to grow.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use huddle_wire::CellId;

/// Derived: a full page then has 256 entries in each bucket.
pub(super) const BUCKET_BITS: u32 = 3;
/// Derived: what is left of 32 bits. With 256 entries in a bucket, one key in 8,000 matches
/// falsely.
pub(super) const FINGERPRINT_BITS: u32 = 21;
const BUCKETS: usize = 1 << BUCKET_BITS;
const CELL_BITS: u32 = 10;
const CELL_MASK: u32 = (1 << CELL_BITS) - 1;
const USED: u32 = 1 << CELL_BITS;
const FINGERPRINT_SHIFT: u32 = CELL_BITS + 1;
/// All pages grow at much the same pace, so larger steps leave holes in the heap that none fits.
/// Measured (`journal/hints.md`).
const GROWTH_ENTRIES: usize = 4;

/// Whether an entry has room to name `cell`.
pub(super) fn can_name(cell: CellId) -> bool {
    u32::from(cell.0) <= CELL_MASK
}

/// Where a key belongs within its page.
#[derive(Clone, Copy)]
pub(super) struct Location {
    pub bucket: usize,
    pub fingerprint: u32,
}

#[derive(Debug, Default)]
pub(super) struct Page {
    /// Each is a fingerprint, a bit that says "used lately", and a cell. They are atomic so that
    /// many threads can look them up at once, and set that bit.
    entries: Vec<AtomicU32>,
    /// Where each bucket starts in `entries`, and where the last ends. The first is always zero,
    /// which spares each look-up a branch that can't be predicted.
    bounds: [u16; BUCKETS + 1],
    /// The CLOCK algorithm's hand: where the search for an entry to evict resumes.
    hand: u16,
}

impl Page {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn heap_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<u32>()
    }

    /// The bucket's bounds, and where in it an even spread would put the fingerprint.
    #[inline]
    fn estimate(&self, location: Location) -> (usize, usize, usize) {
        let start = usize::from(self.bounds[location.bucket]);
        let end = usize::from(self.bounds[location.bucket + 1]);
        let offset = ((end - start) as u64 * u64::from(location.fingerprint)) >> FINGERPRINT_BITS;
        (start, start + offset as usize, end)
    }

    /// The entry that a search would start at, without reading it.
    #[inline]
    pub fn first_entry(&self, location: Location) -> &AtomicU32 {
        static NONE: AtomicU32 = AtomicU32::new(0);
        // An estimate past the end is common in a sparse page, and mustn't cost a branch.
        let position = self.estimate(location).1.min(self.len().saturating_sub(1));
        self.entries.get(position).unwrap_or(&NONE)
    }

    /// The entry's position, or else where it would go.
    #[inline]
    pub fn search(&self, location: Location) -> Result<usize, usize> {
        let fingerprint =
            |position: usize| self.entries[position].load(Relaxed) >> FINGERPRINT_SHIFT;
        let (start, mut position, end) = self.estimate(location);
        while position > start && fingerprint(position - 1) >= location.fingerprint {
            position -= 1;
        }
        while position < end && fingerprint(position) < location.fingerprint {
            position += 1;
        }
        let found = position < end && fingerprint(position) == location.fingerprint;
        if found { Ok(position) } else { Err(position) }
    }

    /// The cell at `position`, which now counts as used.
    #[inline]
    pub fn use_entry(&self, position: usize) -> CellId {
        let entry = self.entries[position].load(Relaxed);
        // Not writing keeps the cache line clean.
        if entry & USED == 0 {
            self.entries[position].store(entry | USED, Relaxed);
        }
        CellId((entry & CELL_MASK) as u16)
    }

    pub fn replace(&mut self, position: usize, cell: CellId) {
        let entry = self.entries[position].get_mut();
        *entry = *entry & !CELL_MASK | u32::from(cell.0);
    }

    pub fn insert(
        &mut self,
        position: usize,
        location: Location,
        cell: CellId,
        entries_max: usize,
    ) {
        let length = self.len();
        assert!(length < entries_max, "a full page must drop an entry first");
        if length == self.entries.capacity() {
            self.entries.reserve_exact(GROWTH_ENTRIES.min(entries_max - length));
        }
        let entry = location.fingerprint << FINGERPRINT_SHIFT | u32::from(cell.0);
        self.entries.insert(position, entry.into());
        self.bounds[location.bucket + 1..].iter_mut().for_each(|end| *end += 1);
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
        while *self.entries[position].get_mut() & USED != 0 {
            *self.entries[position].get_mut() &= !USED;
            position = (position + 1) % self.len();
        }
        self.hand = position as u16 + 1;
        self.remove(position);
    }
}
