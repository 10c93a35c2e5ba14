//! A router's choice of items to keep copies of.
//!
//! An item is a *candidate* if its cell has advised that, since no one cell claims it, or if the
//! router finds it loud (`loudness`). From there it is rent or buy again. Each read that a copy
//! answers saves some part of a visit, and each write costs [`WRITE_VISITS`]. A copy that has paid for
//! a write is wanted again at once. One that hasn't doubles the reads that the router waits before it
//! asks for the next. When there are too many, those that save least are dropped. Advice
//! may be wrong, so an item that seems to belong to one set is given up for `review`.

use huddle_base::SeededMap;
use huddle_wire::{CellId, KeyHash};

use crate::first_keys::rank_of;
use crate::loudness::{Loudness, Workload};
use crate::review::Review;

/// What a write to a copied item costs. Derived: three messages, all at the leader, which is a third
/// of its cell. Measured: `journal/loud-copies.md`.
const WRITE_VISITS: f32 = 2.0;
/// The part of that for the item itself. Loud items that are revoked together share the rest. Derived: twice
/// [`ITEM_VISITS`].
const WRITE_ITEM_VISITS: f32 = 0.25;
/// A copy can save up for this many writes, since they come at random. Guessed.
const SAVED_WRITES_MAX: f32 = 3.0;
/// What a copy saves beside its share of a visit: finding and sending the item. Measured for values
/// of 2 KB: `journal/move-price.md`.
const ITEM_VISITS: f32 = 0.125;
/// Loud items are copied until their copies together have lost this much. Derived: the move of one
/// large set, which revokes all its copies, must not end them.
const LOUD_CREDIT_VISITS_MAX: f32 = 500.0;
/// After that, this part of what they would have saved pays for another try. Guessed.
const LOUD_RETRY_SHARE: f32 = 0.05;
/// The reads that a router waits after the first copy that didn't pay. Guessed.
const BACKOFF_READS_MIN: u32 = 2;
/// The most reads that a router waits before it asks again for a copy that didn't pay. Guessed.
const BACKOFF_READS_MAX: u32 = 256;
/// Guessed: several queries may ask for a copy before the first is answered.
const REQUESTS_BEFORE_BACKOFF: u8 = 6;
/// Guessed: above it, the visits hurt more than a wait for a write does. `journal/loud-copies.md` has
/// what waiting costs.
const CROWDING_CELL_TIME_SHARE: f32 = 0.3;
/// A loud item's set crowds its owner if its longest recent gap is below this. Guessed: one query in ten reads it.
const CROWDING_GAP_QUERIES: u64 = 32;
/// How many are compared when one must be dropped. Guessed.
const SAMPLE: usize = 8;
/// Counts of reads are halved after this many reads for each copy that may be kept. Guessed.
const HALVING_READS_PER_COPY: usize = 32;
/// An item's reads have stopped after this many times its longest recent gap. Derived: if they come at
/// random, that is hardly ever by chance.
const ENDED_AFTER_GAPS: u64 = 8;

#[derive(Clone, Copy, Debug)]
struct Candidate {
    hash: KeyHash,
    /// Who advised it. An item that has moved since may have found its set, and needs new advice.
    adviser: Option<CellId>,
    /// The last query in which it was loud.
    loud_in: Option<u64>,
    is_kept: bool,
    /// What a copy saves at each read.
    read_visits: f32,
    /// Reads, halved now and then.
    frequency: u32,
    /// The last query that read it, and the longest recent gap between two that did.
    read_in: u64,
    gap_queries: u64,
    /// What its copies have saved, less the cost of writes.
    credit_visits: f32,
    /// Reads since it was last revoked.
    reads: u32,
    /// Requests for a copy since the last was granted.
    requests: u8,
    /// Reads to wait for before asking for a copy.
    backoff_reads: u32,
    review: Review,
}

impl Candidate {
    /// What a copy has lately saved, or would have.
    /// Nothing if its reads have stopped, as those of a set do that was loud.
    fn recent_visits(&self, query: u64) -> f32 {
        let has_ended = query - self.read_in > ENDED_AFTER_GAPS * (self.gap_queries + 1);
        if has_ended { 0.0 } else { self.frequency as f32 * self.read_visits }
    }

    /// Sibling threads may have counted a few more queries since the one that asks.
    fn is_loud(&self, query: u64) -> bool {
        self.loud_in.is_some_and(|loud_in| query - loud_in < 64)
    }

    fn back_off(&mut self) {
        self.reads = 0;
        self.backoff_reads = (self.backoff_reads * 2).clamp(BACKOFF_READS_MIN, BACKOFF_READS_MAX);
    }
}

/// Decides which copies a router asks for and which it drops. The router holds the copies.
#[derive(Debug)]
pub struct CopyChooser {
    copies_max: usize,
    kept: usize,
    /// At most twice as many as may be kept.
    candidates: Vec<Candidate>,
    positions: SeededMap<KeyHash, usize>,
    hand: usize,
    reads_since_halving: usize,
    loudness: Loudness,
    queries: u64,
    /// The rank of the latest query's first key, for reviews. None while those are deferred.
    first_rank: Option<u64>,
    /// What copies of loud items have lately saved, less the cost of writes. With many routers, a set
    /// is written between any two of one router's reads, and each item would have to learn that alone.
    loud_credit_visits: f32,
}

impl CopyChooser {
    /// A chooser that keeps at most `copies_max` copies.
    pub fn new(copies_max: usize) -> Self {
        let (candidates, positions, loudness) = Default::default();
        let (kept, hand, reads_since_halving, queries) = Default::default();
        Self {
            copies_max,
            kept,
            candidates,
            positions,
            hand,
            reads_since_halving,
            loudness,
            queries,
            first_rank: None,
            loud_credit_visits: 0.0,
        }
    }

    /// Takes a query's items, and makes candidates of the loud ones.
    pub fn count_query(
        &mut self,
        workload: Workload,
        items: impl ExactSizeIterator<Item = KeyHash> + Clone,
    ) {
        self.first_rank = items.clone().map(rank_of).min().filter(|_| !workload.defers_reviews);
        let read_visits = (ITEM_VISITS + 1.0 / items.len() as f32).min(1.0);
        let mut loudness = std::mem::take(&mut self.loudness);
        self.queries += 1;
        loudness.set_workload(workload);
        loudness.count(items, |hash| {
            let query = self.queries;
            if let Some(candidate) = self.nominate(hash, read_visits) {
                candidate.loud_in = Some(query);
            }
        });
        self.loudness = loudness;
    }

    /// Whether a visit for this one item, from each query that reads it, would crowd its owner.
    pub fn would_crowd_owner(&self, hash: KeyHash, query_items: usize) -> bool {
        crowds_owner(self.loudness.cell_time_share(hash), query_items)
    }

    /// Whether that could be so for any item, in a query of this size.
    pub fn could_crowd_owner(query_items: usize) -> bool {
        crowds_owner(Loudness::CELL_TIME_SHARE_MAX, query_items)
    }

    /// Whether the queries that read this item would crowd its owner, if it had all their keys.
    pub fn set_crowds_owner(&self, hash: KeyHash) -> bool {
        let candidate = self.positions.get(&hash).map(|&position| &self.candidates[position]);
        // The counts take dozens of reads to show a set that has just turned loud. The gaps don't.
        candidate
            .is_some_and(|it| it.is_loud(self.queries) && it.gap_queries < CROWDING_GAP_QUERIES)
            || self.loudness.cell_time_share(hash) >= CROWDING_CELL_TIME_SHARE
    }

    /// What a copy would save at each read, if it should be asked for. The item is about to be read
    /// at `cell`.
    #[inline]
    pub fn wants(&mut self, cell: CellId, hash: KeyHash) -> Option<f32> {
        let candidate = *self.count_read(hash)?;
        let is_loud = candidate.is_loud(self.queries);
        if is_loud && self.loud_credit_visits < -LOUD_CREDIT_VISITS_MAX {
            self.loud_credit_visits += candidate.read_visits * LOUD_RETRY_SHARE;
        }
        let is_loud = is_loud && self.loud_credit_visits >= -LOUD_CREDIT_VISITS_MAX;
        if !is_loud && candidate.adviser != Some(cell) || candidate.reads <= candidate.backoff_reads
        {
            return None;
        }
        // It must clearly save more than what it would replace, or copies would only churn.
        let has_room = self.kept < self.copies_max
            || self.coldest(true).is_some_and(|coldest| {
                candidate.recent_visits(self.queries)
                    > 2.0
                        * (self.candidates[coldest].recent_visits(self.queries)
                            + candidate.read_visits)
            });
        has_room.then_some(candidate.read_visits)
    }

    /// The router has asked for a copy. Only a leader can grant one, so an item that never gets one,
    /// such as an absent key, must not keep sending its readers there.
    pub fn asked(&mut self, hash: KeyHash) {
        let Some(&position) = self.positions.get(&hash) else { return };
        let candidate = &mut self.candidates[position];
        candidate.requests = candidate.requests.saturating_add(1);
        if candidate.requests >= REQUESTS_BEFORE_BACKOFF {
            candidate.back_off();
        }
    }

    /// A cell answered a read of this item with the advice to copy it.
    pub fn advised(&mut self, cell: CellId, hash: KeyHash) {
        if let Some(candidate) = self.nominate(hash, 1.0).filter(|it| !it.review.is_under_way()) {
            (candidate.adviser, candidate.read_visits) = (Some(cell), 1.0);
        }
    }

    fn nominate(&mut self, hash: KeyHash, read_visits: f32) -> Option<&mut Candidate> {
        if let Some(&position) = self.positions.get(&hash) {
            return Some(&mut self.candidates[position]);
        }
        let candidate = Candidate {
            hash,
            adviser: None,
            loud_in: None,
            read_in: self.queries,
            gap_queries: 0,
            is_kept: false,
            read_visits,
            frequency: 1,
            credit_visits: 0.0,
            reads: 0,
            requests: 0,
            backoff_reads: 0,
            review: Review::default(),
        };
        let mut position = self.candidates.len();
        if position < self.copies_max.saturating_mul(2) {
            self.candidates.push(candidate);
        } else {
            position = self.coldest(false)?;
            self.positions
                .remove(&std::mem::replace(&mut self.candidates[position], candidate).hash);
        }
        self.positions.insert(hash, position);
        Some(&mut self.candidates[position])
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
        let candidate = &mut self.candidates[position];
        (candidate.is_kept, candidate.requests) = (true, 0);
        evicted
    }

    /// Chooses a copy for the router to drop.
    pub fn drop_coldest(&mut self) -> Option<KeyHash> {
        let hash = self.coldest(true).map(|position| self.candidates[position].hash)?;
        self.dropped(hash);
        Some(hash)
    }

    /// This copy can answer a read. Returns the visits that this saves, or None if the router must
    /// drop the copy, so that the cell is asked again.
    #[inline]
    pub fn hit(&mut self, hash: KeyHash) -> Option<f32> {
        let (query, first_rank) = (self.queries, self.first_rank);
        let Some(candidate) = self.count_read(hash) else { return Some(0.0) };
        let rests_on_advice = candidate.adviser.is_some() && !candidate.is_loud(query);
        if rests_on_advice && first_rank.is_some_and(|rank| candidate.review.begins(rank)) {
            candidate.adviser = None;
            self.dropped(hash);
            return None;
        }
        candidate.credit_visits += candidate.read_visits;
        let Candidate { read_visits, adviser, .. } = *candidate;
        if adviser.is_none() {
            self.loud_credit_visits =
                (self.loud_credit_visits + read_visits).min(LOUD_CREDIT_VISITS_MAX);
        }
        Some(read_visits)
    }

    /// A write or a move revoked this copy, in a message that named `together` items. Returns
    /// whether it had paid for that.
    pub fn revoked(&mut self, hash: KeyHash, together: usize) -> bool {
        self.dropped(hash);
        let Some(&position) = self.positions.get(&hash) else { return false };
        let candidate = &mut self.candidates[position];
        let mut cost_visits = WRITE_VISITS;
        // An advised copy is credited with whole visits, so it pays for whole messages.
        if candidate.adviser.is_none() {
            cost_visits = WRITE_ITEM_VISITS + (WRITE_VISITS - WRITE_ITEM_VISITS) / together as f32;
            self.loud_credit_visits -= cost_visits;
        }
        let left_visits = candidate.credit_visits - cost_visits;
        candidate.credit_visits = left_visits.clamp(0.0, SAVED_WRITES_MAX * WRITE_VISITS);
        match left_visits >= 0.0 {
            true => (candidate.reads, candidate.backoff_reads) = (0, candidate.backoff_reads / 2),
            false => candidate.back_off(),
        }
        left_visits >= 0.0
    }

    /// The router dropped this copy for a reason that says nothing of the item, such as a lack of
    /// room.
    pub fn dropped(&mut self, hash: KeyHash) {
        if let Some(&position) = self.positions.get(&hash) {
            self.kept -= usize::from(std::mem::take(&mut self.candidates[position].is_kept));
        }
    }

    #[inline]
    fn count_read(&mut self, hash: KeyHash) -> Option<&mut Candidate> {
        let &position = self.positions.get(&hash)?;
        self.reads_since_halving += 1;
        if self.reads_since_halving >= self.copies_max.saturating_mul(HALVING_READS_PER_COPY) {
            self.reads_since_halving = 0;
            self.candidates.iter_mut().for_each(|candidate| candidate.frequency /= 2);
        }
        let candidate = &mut self.candidates[position];
        let gap_queries = self.queries - std::mem::replace(&mut candidate.read_in, self.queries);
        candidate.gap_queries = gap_queries.max(candidate.gap_queries * 7 / 8);
        candidate.frequency = candidate.frequency.saturating_add(1);
        candidate.reads = candidate.reads.saturating_add(1);
        candidate.review.read();
        Some(candidate)
    }

    /// The position of the one that saves least, among the next few that are kept, or that aren't.
    fn coldest(&mut self, is_kept: bool) -> Option<usize> {
        let count = self.candidates.len();
        self.hand = (self.hand + SAMPLE + 1) % count.max(1);
        let next = (self.hand..count).chain(0..self.hand);
        let alike = next.filter(|&position| self.candidates[position].is_kept == is_kept);
        let visits = |&position: &usize| self.candidates[position].recent_visits(self.queries);
        alike.take(SAMPLE).min_by(|left, right| visits(left).total_cmp(&visits(right)))
    }
}

/// Whether one item's part crowds a cell, if the queries that read it take that share of its time.
fn crowds_owner(cell_time_share: f32, query_items: usize) -> bool {
    let query_visits = 1.0 + query_items as f32 * ITEM_VISITS;
    cell_time_share / query_visits >= CROWDING_CELL_TIME_SHARE
}
