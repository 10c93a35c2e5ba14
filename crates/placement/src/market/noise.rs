//! Learns from the ledgers' holdout tests how much of the rent that reaches the price is chance.

use huddle_wire::policy::HoldoutCount;

use crate::price::NOISE_FACTOR_MAX;

/// Old evidence fades by half in this long, and whenever more than this many prices were predicted.
/// Measured: `journal/rent-or-buy.md`.
const HALF_LIFE_SECONDS: f32 = 300.0;
const PREDICTED_MAX_PRICES: f32 = 128.0;
/// Rent is tested because it is high, so even real rent gains only this part of what it predicts
/// (regression to the mean). Measured on the real traces.
const USUAL_SHARE: f32 = 0.4;
/// How many prices of evidence the usual share counts for. Guessed.
const PRIOR_PRICES: f32 = 8.0;

/// Below this price, the amounts above are counted as if it were the price: rent must also be
/// significant, which takes about this many visits. Guessed.
const UNIT_MIN_VISITS: f32 = 4.0;

#[derive(Debug, Default)]
pub(super) struct Noise {
    predicted_visits: f32,
    gained_visits: f32,
}

impl Noise {
    pub fn record(&mut self, HoldoutCount { predicted_visits, gained_visits }: HoldoutCount) {
        if (0.0..1e9).contains(&predicted_visits) && gained_visits.abs() < 1e9 {
            self.predicted_visits += predicted_visits;
            self.gained_visits += gained_visits;
        }
    }

    pub fn advance(&mut self, seconds: f32, price: f32) {
        let faded = 0.5f32.powf(seconds / HALF_LIFE_SECONDS);
        let predicted_max = PREDICTED_MAX_PRICES * price.max(UNIT_MIN_VISITS);
        let kept = faded.min(predicted_max / self.predicted_visits);
        self.predicted_visits *= kept;
        self.gained_visits *= kept;
    }

    /// How many times the price must be paid. It is below one while rent gains more than usual.
    pub fn factor(&self, price: f32) -> f32 {
        let prior = PRIOR_PRICES * price.max(UNIT_MIN_VISITS);
        let share = (self.gained_visits + prior * USUAL_SHARE) / (self.predicted_visits + prior);
        USUAL_SHARE / share.max(USUAL_SHARE / NOISE_FACTOR_MAX)
    }
}
