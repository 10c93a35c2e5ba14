//! Makes the forecast: for each class of item, how many more reads a move may count on.
//!
//! The ledgers' counts give each class a *hazard*: ends for each read. Most classes have few counts,
//! so each is pulled toward a simpler model fitted to all of them (empirical Bayes). From the
//! hazards along one row comes the forecast, which solves an optimal stopping problem:
//!
//! Waiting costs rent, and saves the price if the set ends meanwhile. So moving now is better than
//! moving at some later step if the reads expected until then, for each end expected until then, pay
//! the price. The forecast is the least of those ratios over all later steps, and never moving. It
//! doesn't depend on the price, so it serves for any price, and ranks bids when permits are short.

use std::array::from_fn;

use huddle_wire::policy::{Gain, SurvivalCount};

use crate::forecast::{
    self, BINS, GAP_CLASSES, PRIOR_READS_PER_READ, QueryKind, READ_STEPS, start_of,
};

/// Old counts fade by half in this long, and whenever a bin holds more ends than this. Guessed: a
/// change of traffic shows after about 60 sets, with a noise of about 12%.
const HALF_LIFE_SECONDS: f32 = 1800.0;
const ENDS_MAX: f32 = 256.0;
/// How many ends the prior counts for in the simple model, and that model in each bin. Guessed.
const PRIOR_ENDS: f32 = 4.0;
const MODEL_ENDS: f32 = 8.0;
const FIT_ROUNDS: usize = 4;
/// Savings are discounted with this time constant. So among sets that never end, the one read most
/// often goes first. Guessed.
const HORIZON_SECONDS: f32 = 3600.0;
/// From a decision until routers use the new place. Reads in between are not saved. Guessed.
const MOVE_DELAY_SECONDS: f32 = 0.3;
const REFRESH_SECONDS: f32 = 1.0;
/// An age class spans a factor of four, as one gap class and four read steps do.
const AGE_CLASSES: usize = GAP_CLASSES + READ_STEPS / 4;

#[derive(Clone, Copy, Debug, Default)]
struct Count {
    reads: f32,
    ends: f32,
}

#[derive(Debug)]
pub(super) struct Survival {
    counts: Vec<Count>,
    forecast: Vec<Gain>,
    seconds_since_refresh: f32,
    has_news: bool,
}

impl Default for Survival {
    fn default() -> Self {
        let counts = vec![Count::default(); BINS];
        Self { counts, forecast: Vec::new(), seconds_since_refresh: 0.0, has_news: false }
    }
}

impl Survival {
    pub fn record(&mut self, reports: &[SurvivalCount]) {
        for report in reports {
            let Some(count) = self.counts.get_mut(usize::from(report.bin)) else { continue };
            count.reads += report.reads as f32;
            count.ends = (count.ends + f32::from(report.ends)).max(0.0);
            self.has_news = true;
        }
    }

    pub fn advance(&mut self, seconds: f32) {
        self.seconds_since_refresh += seconds;
        if self.has_news && self.seconds_since_refresh >= REFRESH_SECONDS {
            let faded = 0.5f32.powf(self.seconds_since_refresh / HALF_LIFE_SECONDS);
            for count in &mut self.counts {
                let kept = faded.min(ENDS_MAX / count.ends);
                *count = Count { reads: count.reads * kept, ends: count.ends * kept };
            }
            let kinds = self.counts.chunks(GAP_CLASSES * READ_STEPS);
            self.forecast = kinds.flat_map(forecast_of_kind).collect();
            (self.seconds_since_refresh, self.has_news) = (0.0, false);
        }
    }

    /// Empty until anything has been counted.
    pub fn forecast(&self) -> &[Gain] {
        &self.forecast
    }
}

fn forecast_of_kind(counts: &[Count]) -> impl Iterator<Item = Gain> {
    let model = Model::fit(counts);
    (0..GAP_CLASSES).flat_map(move |gap_class| {
        let gap_seconds = forecast::gap_seconds_of(gap_class);
        let hazards = from_fn(|step| {
            let Count { reads, ends } = counts[forecast::bin(QueryKind(0), gap_class, step)];
            let hazard = (ends + MODEL_ENDS) / (reads + MODEL_ENDS / model.hazard(gap_class, step));
            f64::from(hazard) + gap_seconds / f64::from(HORIZON_SECONDS)
        });
        Curve::new(hazards).forecast(f64::from(MOVE_DELAY_SECONDS) / gap_seconds)
    })
}

/// A proportional hazards model: one factor for the number of reads so far, and one for the age. It
/// fits sets that end after some number of reads as well as sets that end after some time.
#[derive(Clone, Copy)]
struct Model {
    by_reads: [f32; READ_STEPS],
    by_age: [f32; AGE_CLASSES],
}

fn age_class(gap_class: usize, step: usize) -> usize {
    gap_class + step / 4
}

impl Model {
    /// Fits each set of factors in turn, given the other (iterative proportional fitting).
    fn fit(counts: &[Count]) -> Self {
        let mut model = Self { by_reads: [1.0; READ_STEPS], by_age: [1.0; AGE_CLASSES] };
        for _ in 0..FIT_ROUNDS {
            model.by_age = Self { by_age: [1.0; AGE_CLASSES], ..model }.factors(counts, age_class);
            model.by_reads =
                Self { by_reads: [1.0; READ_STEPS], ..model }.factors(counts, |_, step| step);
        }
        model
    }

    /// For each group of bins, the ends seen over those that this model expects.
    fn factors<const GROUPS: usize>(
        &self,
        counts: &[Count],
        group_of: impl Fn(usize, usize) -> usize,
    ) -> [f32; GROUPS] {
        let mut totals = [(PRIOR_ENDS, PRIOR_ENDS); GROUPS];
        for (bin, count) in counts.iter().enumerate() {
            let (gap_class, step) = (bin / READ_STEPS, bin % READ_STEPS);
            let (seen, expected) = &mut totals[group_of(gap_class, step)];
            *seen += count.ends;
            *expected += count.reads * self.hazard(gap_class, step);
        }
        totals.map(|(seen, expected)| seen / expected)
    }

    fn hazard(&self, gap_class: usize, step: usize) -> f32 {
        let prior = 1.0 / (PRIOR_READS_PER_READ * f32::from(start_of(step)));
        prior * self.by_reads[step] * self.by_age[age_class(gap_class, step)]
    }
}

/// The survival curve of one row. The last step goes on for ever.
struct Curve {
    /// Ends for each read.
    hazards: [f64; READ_STEPS],
    /// The logarithm of the odds of reaching each step.
    log_survival: [f64; READ_STEPS],
    /// The mean number of reads to come, at the start of each step.
    remaining: [f64; READ_STEPS],
}

impl Curve {
    fn new(hazards: [f64; READ_STEPS]) -> Self {
        let width = |step: usize| f64::from(start_of(step + 1) - start_of(step));
        let log_odds_of_passing = |step: usize| -width(step) * hazards[step].ln_1p();
        let mut log_survival = [0.0; READ_STEPS];
        for step in 1..READ_STEPS {
            log_survival[step] = log_survival[step - 1] + log_odds_of_passing(step - 1);
        }
        let mut remaining = hazards.map(f64::recip);
        for step in (0..READ_STEPS - 1).rev() {
            let passing = log_odds_of_passing(step).exp();
            remaining[step] = (1.0 - passing) / hazards[step] + passing * remaining[step + 1];
        }
        Self { hazards, log_survival, remaining }
    }

    /// The reads that a move saves if it is decided at the start of `step`.
    fn saved_reads(&self, step: usize, delay_reads: f64) -> f64 {
        let reads = f64::from(start_of(step)) + delay_reads;
        let later = forecast::step_of(reads as u16);
        let log_odds_per_read = -self.hazards[later].ln_1p();
        let log_odds_of_lasting = self.log_survival[later] - self.log_survival[step]
            + log_odds_per_read * (reads - f64::from(start_of(later)));
        let passing = (log_odds_per_read * (f64::from(start_of(later + 1)) - reads).max(0.0)).exp();
        let afterwards = self.remaining[(later + 1).min(READ_STEPS - 1)];
        log_odds_of_lasting.exp() * ((1.0 - passing) / self.hazards[later] + passing * afterwards)
    }

    fn forecast(&self, delay_reads: f64) -> [Gain; READ_STEPS] {
        let saved: [f64; READ_STEPS] = from_fn(|step| self.saved_reads(step, delay_reads));
        let passing: [f64; READ_STEPS - 1] =
            from_fn(|step| (self.log_survival[step + 1] - self.log_survival[step]).exp());
        from_fn(|now| {
            let (mut least, mut lasting) = (saved[now], 1.0);
            for later in now + 1..READ_STEPS {
                lasting *= passing[later - 1];
                least = least.min((saved[now] - lasting * saved[later]) / (1.0 - lasting));
            }
            Gain::of(least as f32)
        })
    }
}
