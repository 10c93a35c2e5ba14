//! When a router gives up a copy that it took on advice, so that the item's cell can think again.
//!
//! A copy hides its item's reads from the ledger. So advice that was wrong would never be put right,
//! and the item would never join its set. But the router still sees those reads. If most of them
//! have the same first key in MinHash order, they are probably of one set. The router then *reviews*
//! the advice: it drops the copy, and takes no new advice until the ledger has seen a few reads.
//!
//! Invariant: the ledger has the last word. Each review of an item needs four times the reads of the one
//! before, so those of an item that really is shared cost only the logarithm of its reads.

/// By how many reads one first key must lead all others before the first review. Measured:
/// `journal/copy-choice.md`.
const LEAD_READS: u64 = 256;
/// Advice is ignored for this many reads. Derived: half as many again as the longest streak that a ledger waits for.
const REVIEW_READS: u8 = 24;

/// One item's state, at one router.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Review {
    /// The rank of the commonest first key, and its lead (Boyer and Moore's majority vote).
    first_rank: u64,
    lead_reads: u64,
    reviews: u8,
    reads_left: u8,
}

impl Review {
    /// The copy is about to answer a query with this first key. Returns whether a review begins instead.
    #[inline]
    pub fn begins(&mut self, first_rank: u64) -> bool {
        if self.lead_reads == 0 || first_rank == self.first_rank {
            (self.first_rank, self.lead_reads) = (first_rank, self.lead_reads + 1);
        } else {
            self.lead_reads -= 1;
        }
        let begins = self.lead_reads >= LEAD_READS << (2 * self.reviews);
        if begins {
            *self = Self { reviews: self.reviews + 1, reads_left: REVIEW_READS, ..Self::default() };
        }
        begins
    }

    /// The item is read.
    #[inline]
    pub fn read(&mut self) {
        self.reads_left = self.reads_left.saturating_sub(1);
    }

    pub fn is_under_way(self) -> bool {
        self.reads_left > 0
    }
}
