//! The loads at which a cell stops gathering, takes relief or sheds, when all cells are busy.
//!
//! Each level is given as a part of the load limit, for a cluster whose mean cell is at most
//! [`USUAL_MEAN`] of it. In a busier cluster every cell would be above such a level, and nothing would
//! gather, although gathering is what lowers the load. So the levels then keep their places between
//! the mean and the limit.
//!
//! Invariant: a cell at the mean load may always gather an item that has not moved lately.

use huddle_wire::policy::ClusterPrices;

/// Derived: the automatic limit is at most 1.25 times the mean.
const USUAL_MEAN: f32 = 0.8;
/// The levels are never squeezed into less than this part of the limit, or noise in the load would
/// cross them. Guessed.
const SPAN_MIN: f32 = 0.1;

/// How the levels lie in one cluster at one time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LoadLevels {
    /// The mean of the cells' loads, each as a part of its limit.
    mean: f32,
}

impl LoadLevels {
    pub fn of(prices: &ClusterPrices) -> Self {
        let open = prices.cells.iter().filter(|cell| cell.open);
        let total: f32 = open.clone().map(|cell| f32::from(cell.load_percent) / 100.0).sum();
        Self { mean: total / open.count().max(1) as f32 }
    }

    pub fn mean(self) -> f32 {
        self.mean
    }

    /// The part of the limit at which a level lies now, given its usual part.
    pub fn part(self, usual_part: f32) -> f32 {
        let base = self.mean.max(USUAL_MEAN);
        let span = (1.0 - base).max(SPAN_MIN);
        base + (usual_part - USUAL_MEAN) * span / (1.0 - USUAL_MEAN)
    }
}
