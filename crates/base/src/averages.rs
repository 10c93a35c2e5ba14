//! Estimates that follow recent samples in a few bytes: an average, and a median.

use std::time::Duration;

/// The share of an exponentially decaying sum that is left after `seconds`.
pub fn decay(seconds: f32, window_seconds: f32) -> f32 {
    (-seconds / window_seconds).exp()
}

/// An exponentially weighted moving average. By default it starts at zero.
#[derive(Clone, Copy, Debug, Default)]
pub struct DecayingAverage(f32);

impl DecayingAverage {
    /// Starts at `first`.
    pub fn new(first: f32) -> Self {
        Self(first)
    }

    /// The average.
    #[inline]
    pub fn get(self) -> f32 {
        self.0
    }

    /// Takes a sample that covers `seconds`, into an average over about `window_seconds`.
    pub fn add_for(&mut self, sample: f32, seconds: f32, window_seconds: f32) {
        self.add_weighted(sample, 1.0 - decay(seconds, window_seconds));
    }

    /// Takes a sample into an average over about `window_samples` of them.
    #[inline]
    pub fn add_one(&mut self, sample: f32, window_samples: f32) {
        self.0 += (sample - self.0) / window_samples;
    }

    /// Moves this share of the way to a sample. It never goes past the sample.
    #[inline]
    pub fn add_weighted(&mut self, sample: f32, weight: f32) {
        self.0 += (sample - self.0) * weight.min(1.0);
    }
}

/// A running estimate of a median, which a few long samples don't distort. Each sample moves it by
/// at most one part in `STEPS`.
#[derive(Clone, Copy, Debug, Default)]
pub struct RunningMedian<const STEPS: u32>(Option<Duration>);

impl<const STEPS: u32> RunningMedian<STEPS> {
    /// Zero before the first sample.
    pub fn get(self) -> Duration {
        self.0.unwrap_or_default()
    }

    /// Takes a sample.
    pub fn add(&mut self, sample: Duration) {
        let median = self.0.get_or_insert(sample);
        let step = *median / STEPS + Duration::from_micros(1);
        *median = sample.clamp(median.saturating_sub(step), *median + step);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_average_over_time_is_the_same_however_often_it_is_sampled() {
        let (mut once, mut often) = (DecayingAverage::default(), DecayingAverage::default());
        once.add_for(1.0, 5.0, 5.0);
        (0..50).for_each(|_| often.add_for(1.0, 0.1, 5.0));
        assert!((once.get() - 0.632).abs() < 0.001 && (often.get() - 0.632).abs() < 0.001);
    }

    #[test]
    fn a_few_long_samples_hardly_move_a_median() {
        let mut median = RunningMedian::<32>::default();
        for millis in [10, 10, 10, 5000].repeat(100) {
            median.add(Duration::from_millis(millis));
        }
        assert_eq!(median.get().as_millis(), 10);
    }
}
