//! The ledger's fixed-size table. When a bucket is full, the entry of least priority gives way.

use std::hint::black_box;
use std::ops::Range;

use huddle_base::DecayingAverage;
use huddle_wire::KeyHash;

use super::entry::Entry;

/// Derived: the hashes of a bucket fill one cache line.
const WAYS: usize = 8;
/// Stands for no item. A key with this hash is never placed, which costs only time.
const VACANT: KeyHash = KeyHash(0);
/// An entry was useful if it saw this many gaps, and its rate is believed after this many.
/// Measured, as are the constants below: `journal/rent-or-buy.md`, "A small ledger".
const USEFUL_GAPS: f32 = 2.0;
const BELIEVED_GAPS: f32 = 4.0;
/// The share of useful entries is averaged over about this many that were replaced.
const USEFUL_WINDOW_ENTRIES: f32 = 256.0;
/// Every new item gets an entry while this share is useful, and never fewer than the next share do.
const USEFUL_SHARE_ENOUGH: f32 = 1.0 / 16.0;
const ADMISSION_ODDS_MIN: f32 = 1.0 / 128.0;
/// The part by which each sample moves the estimate of the median gap.
const MEDIAN_STEP: f32 = 0.02;

#[derive(Debug)]
pub(super) struct Table {
    /// Kept apart from the entries, so that looking for an absent item reads one cache line.
    hashes: Vec<[KeyHash; WAYS]>,
    entries: Vec<Entry>,
    /// For each bucket, a bit for each entry that may be ready to move.
    due: Vec<u8>,
    /// The share of recently replaced entries that had been read again.
    useful: DecayingAverage,
    /// The time between the reads of those.
    usual_gap_millis: f32,
    inserted: u64,
}

impl Table {
    /// A table of at most `bytes`, but at least one bucket.
    pub fn new(bytes: usize) -> Self {
        let buckets = (bytes / (WAYS * size_of::<(KeyHash, Entry)>() + 1)).max(1);
        Self {
            hashes: vec![[VACANT; WAYS]; buckets],
            entries: vec![Entry::default(); buckets * WAYS],
            due: vec![0; buckets],
            useful: DecayingAverage::new(1.0),
            usual_gap_millis: 1000.0,
            inserted: 0,
        }
    }

    /// How many times over its new entries would have filled it.
    pub fn fillings(&self) -> f64 {
        self.inserted as f64 / self.entries.len() as f64
    }

    #[inline]
    pub fn is_due(&self, index: usize) -> bool {
        self.due[index / WAYS] & 1 << (index % WAYS) != 0
    }

    #[inline]
    pub fn set_due(&mut self, index: usize, is_due: bool) {
        let (bits, way) = (&mut self.due[index / WAYS], index % WAYS);
        *bits = *bits & !(1 << way) | u8::from(is_due) << way;
    }

    /// The items that may be ready to move, and their indexes.
    pub fn due(&self) -> Vec<(KeyHash, usize)> {
        let buckets = (0..self.due.len()).filter(|&bucket| self.due[bucket] != 0);
        let indexes = buckets
            .flat_map(|bucket| bucket * WAYS..(bucket + 1) * WAYS)
            .filter(|&index| self.is_due(index));
        indexes.map(|index| (self.hashes[index / WAYS][index % WAYS], index)).collect()
    }

    /// The entries in the `part` of so many places.
    pub fn part(
        &self,
        part: impl Fn(usize) -> Range<usize>,
    ) -> impl Iterator<Item = (KeyHash, Entry)> {
        let entry = |index: usize| (self.hashes[index / WAYS][index % WAYS], self.entries[index]);
        part(self.entries.len()).map(entry).filter(|it| it.0 != VACANT)
    }

    /// A cell's items share their hashes' top bits, so the low ones pick the bucket.
    #[inline]
    fn bucket(&self, hash: KeyHash) -> usize {
        (((hash.0 & 0xff_ffff) * self.hashes.len() as u64) >> 24) as usize
    }

    #[inline]
    pub fn find(&self, hash: KeyHash) -> Option<usize> {
        let bucket = self.bucket(hash);
        let way = self.hashes[bucket].iter().position(|&held| held == hash)?;
        (hash != VACANT).then_some(bucket * WAYS + way)
    }

    /// Loads the buckets of these items, and then their entries, so that the cache misses overlap.
    #[inline]
    pub fn prefetch(&self, items: &[KeyHash]) {
        let buckets = items.iter().map(|&hash| &self.hashes[self.bucket(hash)]);
        black_box(buckets.fold(0, |sum, bucket| sum ^ bucket[0].0 ^ bucket[WAYS - 1].0));
        // With no branch on what is found: an absent item loads the table's first entry.
        let index_of = |&hash: &KeyHash| {
            let bucket = self.bucket(hash);
            let ways = self.hashes[bucket].iter().enumerate();
            ways.map(|(way, &held)| usize::from(held == hash) * (bucket * WAYS + way)).max()
        };
        let entries = items.iter().filter_map(index_of).map(|index| &self.entries[index]);
        black_box(entries.fold(0, |sum, entry| sum ^ entry.stage as u8));
    }

    pub fn get(&self, hash: KeyHash) -> Option<&Entry> {
        self.find(hash).map(|index| &self.entries[index])
    }

    #[inline]
    pub fn get_mut(&mut self, hash: KeyHash) -> Option<&mut Entry> {
        self.find(hash).map(|index| &mut self.entries[index])
    }

    #[inline]
    pub fn at(&mut self, index: usize) -> &mut Entry {
        &mut self.entries[index]
    }

    /// The share of unknown items that should be given entries. When hardly any is read twice, few
    /// are: then entries last long enough to be read again, and a flood of one-off reads costs little
    /// time.
    pub fn admission_odds(&self) -> f32 {
        (self.useful.get() / USEFUL_SHARE_ENOUGH).clamp(ADMISSION_ODDS_MIN, 1.0)
    }

    fn retire(&mut self, index: usize) {
        let rate = self.entries[index].rate;
        let was_useful = f32::from(u8::from(rate.gaps() >= USEFUL_GAPS));
        self.useful.add_one(was_useful, USEFUL_WINDOW_ENTRIES);
        // In a crowded table an entry is read twice only if its first gap happens to be short.
        if rate.gaps() >= BELIEVED_GAPS {
            // Small steps up and down converge on the median, which a few long gaps don't distort.
            let step = MEDIAN_STEP.copysign(rate.gap_millis() - self.usual_gap_millis);
            self.usual_gap_millis = (self.usual_gap_millis * (1.0 + step)).max(1.0);
        }
        self.set_due(index, false);
    }

    /// Starts an entry for an item that has none, and returns its index.
    #[inline]
    pub fn insert(&mut self, hash: KeyHash, millis: u32) -> usize {
        let bucket = self.bucket(hash);
        let vacant = self.hashes[bucket].iter().position(|&held| held == VACANT);
        let way = vacant.unwrap_or_else(|| self.make_way(bucket, millis));
        self.inserted += 1;
        self.hashes[bucket][way] = hash;
        self.entries[bucket * WAYS + way] = Entry::new(millis);
        bucket * WAYS + way
    }

    /// Retires a full bucket's entry of least priority, and returns its way.
    fn make_way(&mut self, bucket: usize, millis: u32) -> usize {
        let entries = self.entries[bucket * WAYS..][..WAYS].iter();
        let priorities =
            entries.map(|entry| entry.priority(millis, self.usual_gap_millis)).enumerate();
        let way = priorities.min_by(|a, b| a.1.total_cmp(&b.1)).map_or(0, |(way, _)| way);
        self.retire(bucket * WAYS + way);
        way
    }

    pub fn remove(&mut self, hash: KeyHash) {
        if let Some(index) = self.find(hash) {
            self.retire(index);
            self.hashes[index / WAYS][index % WAYS] = VACANT;
        }
    }
}
