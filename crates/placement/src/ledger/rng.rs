//! Repeatable random numbers, cheap enough to draw on every read.

use huddle_wire::CellId;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

#[derive(Debug)]
pub(super) struct Rng(SmallRng);

impl Rng {
    pub fn new(cell: CellId) -> Self {
        Self(SmallRng::seed_from_u64(cell.0.into()))
    }

    pub fn draw_bits(&mut self) -> u64 {
        self.0.next_u64()
    }

    /// Four numbers from zero to just below one.
    #[inline]
    pub fn draw_four(&mut self) -> [f32; 4] {
        let bits = self.0.next_u64();
        [0, 16, 32, 48].map(|shift| f32::from((bits >> shift) as u16) / 65_536.0)
    }

    /// A number from zero to just below one.
    pub fn draw(&mut self) -> f32 {
        self.draw_four()[0]
    }
}
