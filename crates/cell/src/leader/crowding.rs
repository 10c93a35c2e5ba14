//! Notices when reads queue up at the leader, so that moves can give way to them.
//!
//! Moves slow to a trickle rather than stop, because gathering is what ends most overloads.

use std::time::Duration;

use huddle_wire::{Time, probe};

/// So many reads in one batch of inputs mean that they had been waiting.
const CROWD_READS: u32 = 64;
const CROWDED_FOR: Duration = Duration::from_millis(200);
/// The items that may set out together meanwhile.
const TRICKLE_ITEMS: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct Crowding {
    reads_in_batch: u32,
    until: Time,
}

impl Crowding {
    pub fn note_read(&mut self, now: Time) {
        self.reads_in_batch += 1;
        if self.reads_in_batch == CROWD_READS {
            probe::hit("cell: moves gave way to reads");
            self.until = now + CROWDED_FOR;
        }
    }

    /// Ends a batch of inputs, and says how many items may set out now.
    pub(super) fn end_batch(&mut self, now: Time) -> usize {
        self.reads_in_batch = 0;
        if now < self.until { TRICKLE_ITEMS } else { usize::MAX }
    }
}
