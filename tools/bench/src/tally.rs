//! Counts what happened in one phase. Each client keeps its own, and they are added at the end.
//!
//! Work belongs to the second in which it was due. Whatever was due and wasn't answered correctly
//! is an error, without anybody having to say so, and is given a wait of [`PATIENCE`].

use std::time::Duration;

use hdrhistogram::Histogram;

use crate::costs::Costs;

/// How long a phase waits for its last answers, and the wait that is charged for a failure.
pub const PATIENCE: Duration = Duration::from_secs(5);

const FIRST_BUCKET_MICROS: u64 = 256;
const BUCKET_RATIO: f64 = 1.06;

/// The waits of one kind of work.
#[derive(Clone)]
pub struct Waits {
    pub due: u64,
    microseconds: Histogram<u32>,
}

impl Waits {
    fn new(digits: u8) -> Self {
        Self { due: 0, microseconds: Histogram::new(digits).expect("the precision is valid") }
    }

    pub fn record(&mut self, wait: Duration) {
        self.microseconds.record(wait.as_micros() as u64).expect("the histogram grows");
    }

    pub fn answered(&self) -> u64 {
        self.microseconds.len()
    }

    pub fn failed(&self) -> u64 {
        self.due - self.answered()
    }

    /// Counts failures as the slowest of all.
    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        let rank = (quantile * self.due as f64).ceil();
        let microseconds = if rank > self.answered() as f64 {
            self.microseconds.max().max(PATIENCE.as_micros() as u64)
        } else {
            self.microseconds.value_at_quantile(rank / self.answered().max(1) as f64)
        };
        microseconds as f64 / 1000.0
    }

    /// The answered work, as pairs of a wait in microseconds and a count. A wait is rounded up,
    /// by at most [`BUCKET_RATIO`].
    pub fn buckets(&self) -> Vec<(u64, u64)> {
        let buckets = self.microseconds.iter_log(FIRST_BUCKET_MICROS, BUCKET_RATIO);
        let buckets = buckets.map(|it| (it.value_iterated_to(), it.count_since_last_iteration()));
        buckets.filter(|&(_, count)| count > 0).collect()
    }

    fn add(&mut self, other: &Self) {
        self.due += other.due;
        self.microseconds.add(&other.microseconds).expect("the histogram grows");
    }
}

/// A stretch of time.
#[derive(Clone)]
pub struct Span {
    pub queries: Waits,
    pub writes: Waits,
    /// Summed over the answered queries, like `keys`.
    pub fanout: u64,
    pub keys: u64,
    pub costs: Costs,
}

impl Span {
    fn new(digits: u8) -> Self {
        let (queries, writes) = (Waits::new(digits), Waits::new(digits));
        Self { queries, writes, fanout: 0, keys: 0, costs: Costs::default() }
    }

    pub fn mean_fanout(&self) -> f64 {
        self.fanout as f64 / self.queries.answered().max(1) as f64
    }

    fn add(&mut self, other: &Self) {
        self.queries.add(&other.queries);
        self.writes.add(&other.writes);
        self.fanout += other.fanout;
        self.keys += other.keys;
        self.costs += other.costs;
    }
}

/// One phase. Times are counted from its start.
#[derive(Clone)]
pub struct Tally {
    pub warmup: Duration,
    /// Everything after the warm-up.
    pub measured: Span,
    /// Every second, the warm-up's too.
    pub seconds: Vec<Span>,
    pub last_answer: Duration,
}

impl Tally {
    pub fn new(warmup: Duration) -> Self {
        Self { warmup, measured: Span::new(3), seconds: Vec::new(), last_answer: Duration::ZERO }
    }

    /// Applies `change` to each span that holds work due at `due`.
    pub fn update(&mut self, due: Duration, change: impl Fn(&mut Span)) {
        change(self.second(due.as_secs() as usize));
        if due >= self.warmup {
            change(&mut self.measured);
        }
    }

    /// Adds what was spent from `from` on, in the last second if no work was due so late.
    pub fn add_costs(&mut self, from: Duration, costs: Costs) {
        let index = (from.as_secs() as usize).min(self.seconds.len().saturating_sub(1));
        self.seconds.get_mut(index).into_iter().for_each(|span| span.costs += costs);
        if from >= self.warmup {
            self.measured.costs += costs;
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.measured.add(&other.measured);
        self.last_answer = self.last_answer.max(other.last_answer);
        for (index, span) in other.seconds.iter().enumerate() {
            self.second(index).add(span);
        }
    }

    fn second(&mut self, index: usize) -> &mut Span {
        if index >= self.seconds.len() {
            self.seconds.resize_with(index + 1, || Span::new(2));
        }
        &mut self.seconds[index]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unanswered_work_is_the_slowest() {
        let mut waits = Waits::new(3);
        waits.due = 100;
        (0..98).for_each(|_| waits.record(Duration::from_millis(1)));
        assert_eq!(waits.failed(), 2);
        assert_eq!((waits.quantile_ms(0.98), waits.quantile_ms(0.99)), (1.0, 5000.0));
    }
}
