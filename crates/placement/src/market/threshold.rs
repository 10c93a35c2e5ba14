//! Learns the rent at which to buy, from how the rent of watched items went on.
//!
//! If `S(x)` is the share of items whose rent would reach `x`, buying at `t` costs the area under
//! `S` up to `t`, plus the price times `S(t)`. The market picks the step where that is least. The
//! steps are bounded, so however wrong it is, no bet costs more than five times the best.

use crate::price::STEPS_VISITS;
use crate::{PRICE_VISITS, THRESHOLD_MAX_VISITS};

/// Old evidence fades by half in this long, and whenever there is more than this much of it.
const HALF_LIFE_SECONDS: f32 = 300.0;
const EVIDENCE_MAX: f32 = 1024.0;
/// A step with no evidence is taken to be a toss-up between renting and buying, with this weight.
const PRIOR_ITEMS: f32 = 8.0;

#[derive(Debug, Default)]
pub(super) struct Threshold {
    /// For each step, the items that passed the next, and those that didn't.
    counts: [(f32, f32); STEPS_VISITS.len() - 1],
}

impl Threshold {
    pub fn learn<'a>(&mut self, seconds: f32, reports: impl Iterator<Item = &'a [(u16, u16)]>) {
        for report in reports {
            for (count, &(passed, stopped)) in self.counts.iter_mut().zip(report) {
                *count = (count.0 + f32::from(passed), count.1 + f32::from(stopped));
            }
        }
        let faded = 0.5f32.powf(seconds / HALF_LIFE_SECONDS);
        for (passed, stopped) in &mut self.counts {
            let kept = faded.min(EVIDENCE_MAX / (*passed + *stopped));
            (*passed, *stopped) = (*passed * kept, *stopped * kept);
        }
    }

    /// None while there is too little evidence.
    pub fn visits(&self) -> Option<f32> {
        if self.counts.iter().all(|&(passed, stopped)| passed + stopped < PRIOR_ITEMS) {
            return None;
        }
        // Backward from the last step, where it buys whatever comes.
        let (mut cost, mut threshold) = (PRICE_VISITS, THRESHOLD_MAX_VISITS);
        let steps = STEPS_VISITS.windows(2).zip(&self.counts).rev();
        for (steps, &(passed, stopped)) in
            steps.filter(|(steps, _)| steps[0] < THRESHOLD_MAX_VISITS)
        {
            let width = steps[1] - steps[0];
            let even_odds = (2.0 * PRICE_VISITS - width) / (2.0 * PRICE_VISITS + width);
            let odds = (passed + PRIOR_ITEMS * even_odds) / (passed + stopped + PRIOR_ITEMS);
            let renting = width * (1.0 + odds) / 2.0 + odds * cost;
            // Where the evidence is even, buy at the price: that is best in the worst case.
            let lean = if steps[0] < PRICE_VISITS { -0.02 } else { 0.02 };
            if renting + lean >= PRICE_VISITS {
                threshold = steps[0];
            }
            cost = renting.min(PRICE_VISITS);
        }
        Some(threshold)
    }
}
