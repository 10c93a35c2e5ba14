//! The counter that issues [stamps](huddle_wire::stamps). Every server has one, and leaders choose whose to ask.
//!
//! It needs neither a disk nor a quorum: a restarted process counts under a new name.

use std::num::NonZeroU64;

use huddle_wire::KeyHash;
use huddle_wire::stamps::{AskStamps, Issued, Stamp};

pub(crate) struct Counter {
    next: Stamp,
}

impl Counter {
    /// `seed` must be different in each process.
    pub fn new(seed: u64) -> Self {
        let counter = NonZeroU64::MIN | KeyHash::of(&seed.to_le_bytes()).0;
        Self { next: Stamp { counter, count: 1 } }
    }

    /// It refuses while its server `is_stopping`, so that no write is waiting for it when that exits.
    pub fn issue(&mut self, AskStamps { number, count }: AskStamps, is_stopping: bool) -> Issued {
        let first = self.next;
        self.next = first.plus(count.into());
        Issued { number, first: (!is_stopping).then_some(first) }
    }
}
