//! Keeps learning from costing more than it saves, by choosing the share of queries to learn from.
//!
//! Rent is counted for every item of a query, so with few cells and many queries a second the
//! ledgers can cost more than there are visits to save. They are therefore allowed a number of
//! items a second: a fixed one that costs next to nothing, and more for each visit that placement
//! is saving, after the price of its moves. If more are read, routers mark some queries as skipped.
//!
//! The sample is of sets, not of single reads: a query is chosen by its first key in MinHash order
//! (`first_keys.rs`). So a chosen set gathers as fast as ever, its savings pay for a larger sample, and
//! the sample grows until it is everything. It also moves on slowly, so that no set is left out for
//! good.
//!
//! Invariant: the share is never below [`SHARE_MIN`], and is one while traffic is light.

use huddle_base::decay;
use huddle_wire::policy::{QuerySample, Traffic};

/// What each cell may observe whatever is saved. Derived: about 1% of one core of its leader.
const FREE_ITEMS_PER_SECOND: f32 = 10_000.0;
/// What each saved visit pays for. Measured: an item costs about a fortieth of a visit, so this
/// spends about half of the saving at most (`journal/sampling.md`).
const ITEMS_PER_SAVED_VISIT: f32 = 20.0;
/// Derived: observing everything has cost up to a quarter of the rate, so this costs under 2%.
const SHARE_MIN: f32 = 1.0 / 16.0;
/// The share rises at once, but takes this long to halve, which gives new traffic the time to begin
/// saving. Guessed.
const HALVING_SECONDS: f32 = 1.5;
/// Traffic is averaged over about this long. Derived: cells report once a second.
const WINDOW_SECONDS: f32 = 1.5;
/// Every set has been in the sample after this long. Guessed: the smallest sample then keeps a set
/// for four seconds.
const ROTATION_SECONDS: f32 = 64.0;

#[derive(Debug)]
pub(super) struct Sampling {
    /// Sums that fade over [`WINDOW_SECONDS`].
    saved_visits: f32,
    scattered_items: f32,
    share: f32,
    /// Where the sample starts, from 0 to 1.
    start: f32,
}

impl Default for Sampling {
    fn default() -> Self {
        Self { saved_visits: 0.0, scattered_items: 0.0, share: 1.0, start: 0.0 }
    }
}

impl Sampling {
    pub fn share(&self) -> f32 {
        self.share
    }

    pub fn record(&mut self, traffic: Traffic) {
        if (0.0..u32::MAX as f32).contains(&traffic.visits_if_hashed) {
            self.saved_visits += traffic.visits_if_hashed - traffic.visits as f32;
            self.scattered_items += traffic.scattered_items as f32;
        }
    }

    /// Takes what moves cost off what they saved.
    pub fn debit(&mut self, visits: f32) {
        self.saved_visits -= visits;
    }

    /// Lets so many seconds pass in a cluster of that many cells.
    pub fn advance(&mut self, seconds: f32, cells: usize) -> QuerySample {
        let kept = decay(seconds, WINDOW_SECONDS);
        self.saved_visits *= kept;
        self.scattered_items *= kept;

        let free_items = FREE_ITEMS_PER_SECOND * WINDOW_SECONDS * cells.max(1) as f32;
        let earned_items = ITEMS_PER_SAVED_VISIT * self.saved_visits.max(0.0);
        let items = self.scattered_items.max(1.0);
        let affordable = (free_items / items).max(SHARE_MIN) + earned_items / items;
        self.share = affordable.max(self.share * (-seconds / HALVING_SECONDS).exp2()).min(1.0);
        if self.share < 1.0 {
            self.start = (self.start + seconds / ROTATION_SECONDS).fract();
        }
        QuerySample::new(self.start, self.share)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CELLS: usize = 16;

    /// Plays queries of 100 items, of which a part are gathered. Returns each second's sample.
    fn play(
        sampling: &mut Sampling,
        queries: f32,
        gathered: f32,
        seconds: u32,
    ) -> Vec<QuerySample> {
        let traffic = Traffic {
            visits: (queries * (16.0 - 15.0 * gathered)) as u32,
            visits_if_hashed: queries * 16.0,
            scattered_items: (queries * 94.0 * (1.0 - gathered)) as u32,
        };
        let second = |_| {
            sampling.record(traffic);
            sampling.advance(1.0, CELLS)
        };
        (0..seconds).map(second).collect()
    }

    #[test]
    fn light_traffic_is_observed_whole_even_if_nothing_is_saved() {
        let samples = play(&mut Sampling::default(), 1500.0, 0.0, 100);
        assert!(samples.iter().all(|sample| sample.share() == 1.0));
    }

    #[test]
    fn heavy_traffic_that_saves_nothing_is_sampled_and_every_set_has_its_turn() {
        let mut sampling = Sampling::default();
        play(&mut sampling, 50_000.0, 0.0, 10);
        let samples = play(&mut sampling, 50_000.0, 0.0, 64);
        assert!(samples.iter().all(|sample| (0.06..0.07).contains(&sample.share())));
        assert!((0..=u16::MAX).all(|draw| samples.iter().any(|sample| sample.contains(draw))));
    }

    #[test]
    fn the_sample_grows_to_everything_once_its_sets_gather() {
        let mut sampling = Sampling::default();
        let mut share = play(&mut sampling, 50_000.0, 0.0, 20)[19].share();
        for _ in 0..4 {
            share = play(&mut sampling, 50_000.0, share, 1)[0].share();
        }
        assert_eq!(share, 1.0);
    }
}
