//! Learns how much of the rent that reaches the price is luck, from the ledgers' trials.

use crate::price::DOUBT_MAX;

/// Old evidence fades by half in this long, and whenever more than this was promised.
const HALF_LIFE_SECONDS: f32 = 300.0;
const PROMISED_MAX_VISITS: f32 = 512.0;
/// Rent is chosen for being high, so even true rent keeps only part of its promise.
const FAIR_SHARE: f32 = 0.4;
const PRIOR_VISITS: f32 = 32.0;

#[derive(Debug, Default)]
pub(super) struct Doubt {
    promised: f32,
    gained: f32,
}

impl Doubt {
    pub fn learn(&mut self, seconds: f32, trials: impl Iterator<Item = (f32, f32)>) {
        for (promised, gained) in
            trials.filter(|trial| (0.0..1e9).contains(&(trial.0 + trial.1.abs())))
        {
            self.promised += promised.max(0.0);
            self.gained += gained;
        }
        let kept =
            0.5f32.powf(seconds / HALF_LIFE_SECONDS).min(PROMISED_MAX_VISITS / self.promised);
        (self.promised, self.gained) = (self.promised * kept, self.gained * kept);
    }

    /// How many times over rent must be paid. It is below one while rent more than keeps its word.
    pub fn factor(&self) -> f32 {
        let share = (self.gained + PRIOR_VISITS * FAIR_SHARE) / (self.promised + PRIOR_VISITS);
        FAIR_SHARE / share.max(FAIR_SHARE / DOUBT_MAX)
    }
}
