//! Whether an item is better copied than gathered.
//!
//! Gathering a loud set brings its reads, its writes and its revocations to one cell, within a tenth
//! of a second. Copied where it lies, it spreads that work over all cells. So an item that turns *hot*
//! waits for some reads before it may move, and each copy that is granted makes it wait again. If no
//! copy is taken, as of a hash, it is gathered after all.

use huddle_wire::knob;

/// The reads that a hot item waits for. Derived: eight for each of thirty routers, by which they find
/// it loud.
const HOT_WAIT_READS: u8 = 255;
/// The same after a grant. Guessed: more than come to the owner between a revocation and a refill.
const COPIED_WAIT_READS: u8 = 32;

const WAS_HOT: u8 = 1;
const WAS_COPIED: u8 = 2;

/// It is packed, since an entry must fit in a cache line.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Copying {
    flags: u8,
    wait_reads: u8,
}

impl Copying {
    /// `is_hot` says whether this query, at the item's rate, would be a heavy load for any one cell.
    #[inline]
    pub fn read(&mut self, is_hot: bool) {
        self.wait_reads = self.wait_reads.saturating_sub(1);
        if is_hot && self.flags & WAS_HOT == 0 {
            (self.flags, self.wait_reads) = (self.flags | WAS_HOT, HOT_WAIT_READS);
        }
    }

    pub fn granted(&mut self) {
        self.flags |= WAS_COPIED;
        if self.flags & WAS_HOT != 0 {
            self.wait_reads = self.wait_reads.max(COPIED_WAIT_READS);
        }
    }

    pub fn was_copied(self) -> bool {
        self.flags & WAS_COPIED != 0
    }

    #[inline]
    pub fn should_stay(self) -> bool {
        self.wait_reads > 0 && knob("K_STAY", 1.0) > 0.0
    }
}
