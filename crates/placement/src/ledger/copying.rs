//! Whether an item is better copied than gathered.
//!
//! Gathering a loud set brings its reads, its writes and its revocations to one cell, within a tenth
//! of a second. Copied where it lies, it spreads that work over all cells. So an item that turns *hot*
//! waits for some reads before it may move, and again after each write.
//! If no copy has cooled it by then, it is gathered after all.
//!
//! An item that many sets share doesn't move at all. No one cell is right for it, and such items would all gather at
//! one, whose leader would then revoke all their copies. Measured: `journal/real-proportions.md`.

use serde::{Deserialize, Serialize};

/// A wait is counted in reads, but in no more than one for this long. Many routers need many reads.
const COUNTED_GAP_MILLIS: f32 = 8.0;
/// The reads that a hot item waits for. Guessed: that is two seconds or more, in which it costs what
/// it would under hashing.
const HOT_WAIT_READS: u8 = 255;

const WAS_HOT: u8 = 1;
const IS_HOT: u8 = 2;
const IS_SHARED: u8 = 8;

/// It is packed, since an entry must fit in a cache line.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Copying {
    flags: u8,
    wait_reads: u8,
}

impl Copying {
    /// `is_hot` says whether this query, at the item's rate, would be a heavy load for any one cell.
    #[inline]
    pub fn read(&mut self, is_hot: bool, gap_millis: f32, random: f32) {
        let counts = random * COUNTED_GAP_MILLIS < gap_millis;
        self.wait_reads = self.wait_reads.saturating_sub(counts.into());
        if is_hot && self.flags & WAS_HOT == 0 {
            (self.flags, self.wait_reads) = (self.flags | WAS_HOT, HOT_WAIT_READS);
        }
        self.flags = if is_hot { self.flags | IS_HOT } else { self.flags & !IS_HOT };
    }

    #[inline]
    pub fn set_shared(&mut self, is_shared: bool) {
        self.flags = if is_shared { self.flags | IS_SHARED } else { self.flags & !IS_SHARED };
    }

    /// A hot set's writes would all fall on one leader.
    pub fn written(&mut self) {
        if self.flags & IS_HOT != 0 {
            self.wait_reads = HOT_WAIT_READS;
        }
    }

    #[inline]
    pub fn should_stay(self) -> bool {
        // Followers' reads arrive in batches, so an item may seem hot only for a moment.
        self.wait_reads > 0 && self.flags & IS_HOT != 0 || self.flags & IS_SHARED != 0
    }
}
