//! The rent that one item has paid toward one other cell.

use huddle_wire::CellId;
use serde::{Deserialize, Serialize};

/// Counts from when the rent was last zero. It is free for another cell while its rent is zero.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct RentCounter {
    pub cell: CellId,
    pub reads: u16,
    /// In visits. A read that would have cost more at that cell lowers it, but not below zero.
    pub rent: f32,
    /// The sum of the squares of its gains and losses, which estimates its variance.
    squares: f32,
}

impl RentCounter {
    pub fn new(cell: CellId, gain: f32) -> Self {
        Self { cell, reads: 1, rent: gain, squares: gain * gain }
    }

    #[inline]
    pub fn gain_per_read(&self) -> f32 {
        self.rent / f32::from(self.reads.max(1))
    }

    #[inline]
    pub fn add(&mut self, gain: f32) {
        if self.reads == u16::MAX {
            self.halve();
        }
        self.rent = (self.rent + gain).max(0.0);
        self.squares += gain * gain;
        self.reads += 1;
    }

    /// Makes everything so far count half.
    pub fn halve(&mut self) {
        (self.rent, self.squares) = (self.rent / 2.0, self.squares / 2.0);
        self.reads = self.reads.div_ceil(2);
    }

    /// Whether the rent is at least this many standard errors above zero.
    #[inline]
    pub fn is_significant(&self, sigmas: f32) -> bool {
        self.rent * self.rent >= sigmas * sigmas * self.squares
    }
}
