//! A router's choice of items to keep leased copies of.
//!
//! A cell advises copying an item that no one cell claims, or whose set is too hot for one cell.
//! From there it is rent or buy again: the router asks for a copy after some reads, and a copy that
//! is revoked before it has paid doubles that number. When there are too many, the least read are
//! dropped.

use huddle_wire::{CellId, KeyHash};
use rustc_hash::FxHashMap;

/// A copy pays if it answers this many reads. Derived: the grant and the revocation both fall on the
/// leader, which is a third of its cell, so they cost six ordinary visits and replace one.
const HITS_THAT_PAY: u32 = 5;
/// The reads that a router waits after the first copy that didn't pay. Guessed.
const BACKOFF_READS_MIN: u32 = 2;
/// The most reads that a router waits before it asks again for a copy that didn't pay. Guessed.
const BACKOFF_READS_MAX: u32 = 256;
/// How many are compared when one must be dropped. Guessed.
const SAMPLE: usize = 8;
/// Counts of reads are halved after this many reads for each copy that may be kept. Guessed.
const HALVING_READS_PER_COPY: usize = 32;

#[derive(Clone, Copy, Debug)]
struct Candidate {
    hash: KeyHash,
    /// Who advised it. An item that has moved since may have found its set, and needs new advice.
    cell: CellId,
    is_kept: bool,
    /// Reads, halved now and then.
    frequency: u32,
    /// Reads since it was last granted or revoked.
    reads: u32,
    /// Reads to wait for before asking for a copy.
    backoff_reads: u32,
}

/// Decides which copies a router asks for and which it drops. The router holds the copies.
#[derive(Debug)]
pub struct CopyChooser {
    copies_max: usize,
    kept: usize,
    /// Advised items: at most twice as many as may be kept.
    candidates: Vec<Candidate>,
    positions: FxHashMap<KeyHash, usize>,
    hand: usize,
    reads_since_halving: usize,
}

impl CopyChooser {
    /// A chooser that keeps at most `copies_max` copies.
    pub fn new(copies_max: usize) -> Self {
        let (candidates, positions) = Default::default();
        Self { copies_max, kept: 0, candidates, positions, hand: 0, reads_since_halving: 0 }
    }

    /// Whether to ask for a copy of an item that is about to be read at `cell`.
    #[inline]
    pub fn wants(&mut self, cell: CellId, hash: KeyHash) -> bool {
        let Some(&Candidate { cell: adviser, frequency, reads, backoff_reads, .. }) =
            self.count_read(hash)
        else {
            return false;
        };
        if cell != adviser || reads <= backoff_reads {
            return false;
        }
        // It must be clearly hotter than what it would replace, or copies would only churn.
        self.kept < self.copies_max
            || self
                .coldest(true)
                .is_some_and(|coldest| frequency > 2 * self.candidates[coldest].frequency + 2)
    }

    /// A cell answered a read of this item with the advice to copy it.
    pub fn advised(&mut self, cell: CellId, hash: KeyHash) {
        if let Some(&position) = self.positions.get(&hash) {
            self.candidates[position].cell = cell;
            return;
        }
        let candidate =
            Candidate { hash, cell, is_kept: false, frequency: 1, reads: 0, backoff_reads: 0 };
        if self.candidates.len() < self.copies_max.saturating_mul(2) {
            self.positions.insert(hash, self.candidates.len());
            self.candidates.push(candidate);
        } else if let Some(position) = self.coldest(false) {
            self.positions.remove(&self.candidates[position].hash);
            self.positions.insert(hash, position);
            self.candidates[position] = candidate;
        }
    }

    /// The router now keeps a copy of this item. It must drop the one returned, which may be the
    /// same.
    pub fn granted(&mut self, hash: KeyHash) -> Option<KeyHash> {
        let Some(&position) = self.positions.get(&hash) else { return Some(hash) };
        if self.candidates[position].is_kept {
            return None;
        }
        let mut evicted = None;
        if self.kept >= self.copies_max {
            let Some(coldest) = self.coldest(true) else { return Some(hash) };
            evicted = Some(self.candidates[coldest].hash);
            self.dropped(self.candidates[coldest].hash);
        }
        self.kept += 1;
        (self.candidates[position].is_kept, self.candidates[position].reads) = (true, 0);
        evicted
    }

    /// A read was served from this copy.
    #[inline]
    pub fn hit(&mut self, hash: KeyHash) {
        self.count_read(hash);
    }

    /// A write or a move revoked this copy.
    pub fn revoked(&mut self, hash: KeyHash) {
        let Some(&position) = self.positions.get(&hash) else { return };
        let Candidate { reads, backoff_reads, .. } = &mut self.candidates[position];
        *backoff_reads = if std::mem::take(reads) >= HITS_THAT_PAY {
            *backoff_reads / 2
        } else {
            (*backoff_reads * 2).clamp(BACKOFF_READS_MIN, BACKOFF_READS_MAX)
        };
        self.dropped(hash);
    }

    /// The router dropped this copy for a reason that says nothing of the item, such as the end of
    /// a lease.
    pub fn dropped(&mut self, hash: KeyHash) {
        if let Some(&position) = self.positions.get(&hash) {
            self.kept -= usize::from(std::mem::take(&mut self.candidates[position].is_kept));
        }
    }

    #[inline]
    fn count_read(&mut self, hash: KeyHash) -> Option<&Candidate> {
        let &position = self.positions.get(&hash)?;
        self.reads_since_halving += 1;
        if self.reads_since_halving >= self.copies_max.saturating_mul(HALVING_READS_PER_COPY) {
            self.reads_since_halving = 0;
            self.candidates.iter_mut().for_each(|candidate| candidate.frequency /= 2);
        }
        let candidate = &mut self.candidates[position];
        candidate.frequency = candidate.frequency.saturating_add(1).min(1 << 30);
        candidate.reads = candidate.reads.saturating_add(1);
        Some(candidate)
    }

    /// The position of the least read among the next few that are kept, or that aren't.
    fn coldest(&mut self, is_kept: bool) -> Option<usize> {
        let count = self.candidates.len();
        self.hand = (self.hand + SAMPLE + 1) % count.max(1);
        let next = (self.hand..count).chain(0..self.hand);
        let alike = next.filter(|&position| self.candidates[position].is_kept == is_kept);
        alike.take(SAMPLE).min_by_key(|&position| self.candidates[position].frequency)
    }
}
