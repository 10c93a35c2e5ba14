//! The copies themselves: all that a query needs to be answered from them.
//!
//! They have a readers-writer lock of their own, so that a gateway's threads read them side by side.
//! Only [`Copies`](super::Copies) changes them, one item or one lease at a time, and they are right
//! after each such step.

use bytes::Bytes;
use huddle_base::{SeededMap, Time};
use huddle_wire::snapshot::{Age, Origin};
use huddle_wire::{CellId, KeyHash};

pub struct Copy {
    pub key: Bytes,
    pub value: Bytes,
    pub cell: CellId,
    pub age: Age,
}

/// What a query needs of a holder's copies.
#[derive(Default)]
pub struct Held {
    pub(super) copies: SeededMap<KeyHash, Copy>,
    /// When each cell's lease ends.
    pub(super) leased_until: SeededMap<CellId, Time>,
}

impl Held {
    /// The item's copy, if it holds. `now` must have been read after the query began.
    #[inline]
    pub fn get(&self, now: Time, hash: KeyHash, key: &Bytes) -> Option<&Copy> {
        let copy = self.copies.get(&hash).filter(|copy| copy.key == key)?;
        self.leased_until.get(&copy.cell).is_some_and(|&until| now < until).then_some(copy)
    }
}

impl Copy {
    /// Its value, and how new that is.
    #[inline]
    pub fn dated(&self) -> (Bytes, Origin) {
        (self.value.clone(), Origin { cell: self.cell, age: self.age })
    }
}
