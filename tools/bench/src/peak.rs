//! Searches for the highest open-loop rate that is served within a p99 limit and with no error.
//!
//! It widens from a first guess until it has one rate that passed and one that failed, and then
//! halves the gap. No rate is tried twice, so noise can only lower the result or let one short
//! probe pass: repeat the search to see the spread.

/// The search ends when the failing rate is within this factor of the passing one.
const PRECISION: f64 = 1.05;
const STEP_UP: f64 = 1.25;
const STEP_DOWN: f64 = 0.6;
const PROBES_MAX: usize = 12;

/// What the probes so far have shown.
pub struct Search {
    first_guess: f64,
    passed: Option<f64>,
    failed: Option<f64>,
    probes: usize,
}

impl Search {
    pub fn new(first_guess: f64) -> Self {
        Self { first_guess, passed: None, failed: None, probes: 0 }
    }

    /// The rate to try next; none when the search is over.
    pub fn next_rate(&self) -> Option<f64> {
        let rate = match (self.passed, self.failed) {
            _ if self.probes == PROBES_MAX => return None,
            (None, None) => self.first_guess,
            (Some(passed), None) => passed * STEP_UP,
            (None, Some(failed)) => failed * STEP_DOWN,
            (Some(passed), Some(failed)) if failed <= passed * PRECISION + 1.0 => return None,
            (Some(passed), Some(failed)) => (passed * failed).sqrt(),
        };
        Some(rate.ceil().max(1.0))
    }

    pub fn record(&mut self, rate: f64, has_passed: bool) {
        self.probes += 1;
        *(if has_passed { &mut self.passed } else { &mut self.failed }) = Some(rate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_ends_just_under_the_truth() {
        for truth in [900.0, 7_000.0, 10_000.0, 31_000.0] {
            let mut search = Search::new(10_000.0);
            while let Some(rate) = search.next_rate() {
                search.record(rate, rate <= truth);
            }
            assert!((truth / 1.06..=truth).contains(&search.passed.unwrap()));
        }
    }
}
