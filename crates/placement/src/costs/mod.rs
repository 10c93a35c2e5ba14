//! Measures what a visit and a move cost, and so the price of a move in visits.
//!
//! Each sample is about a second of one server: the CPU time of its whole process, and its counts
//! of each kind of work. A `regression` gives the CPU time of each kind. So a move is charged for
//! all that follows it on every replica, on any thread and in the kernel, and a visit only for what
//! doesn't depend on its items and bytes.
//!
//! Invariants: the price stays within [`MEASURED_PRICE_RANGE_VISITS`], and changes gradually. Few
//! moves never make it high, so a high price can't keep itself high. Disk time, the network's
//! capacity and latency are left out. `journal/move-price.md` has the reasons.

mod regression;

use huddle_base::decay;
use huddle_wire::usage::{MeasuredCosts, Work};

use self::regression::Regression;
use crate::{MOVE_PRICE_DEFAULT_VISITS, SERVERS_PER_CELL};

/// The least and the most that a measured price may be. Guessed: we have seen 1 to 12.
pub const MEASURED_PRICE_RANGE_VISITS: (f32, f32) = (1.0, 64.0);
/// A visit costs its router too, so it counts as this many times the server's CPU. Measured.
const VISIT_WITH_ROUTER_FACTOR: f64 = 1.5;
/// Samples fade over this long. Measured: 10 s is twice as noisy.
const WINDOW_SECONDS: f32 = 30.0;
/// The price follows the fit over this long. Guessed.
const SMOOTHING_SECONDS: f32 = 3.0;
/// With fewer visits than this in the window, the price stays as it is. Guessed.
const WINDOW_VISITS_MIN: f64 = 10_000.0;
/// The cost of moves' log entries is spread over at least this many items a second in each cell.
///
/// Rare moves have an entry each, which makes them dear, which would make them rarer. But a cell
/// writes only about five such entries a second unless they pay for themselves, so more items would
/// cost no more entries. Guessed: at this rate those five entries add about 4 to the price.
const CELL_ITEMS_PER_SECOND_MIN: f64 = 20.0;
/// The steps of one item on all replicas, until moves have been seen. Measured.
const STEPS_PER_ITEM: f64 = 10.0;

/// The usual CPU time of each kind of work, in visits, in the order of [`Sample::counts`]. Measured
/// on one machine.
const PRIOR_VISITS: [f64; 11] = [200.0, 1.0, 0.03, 0.005, 0.012, 4.0, 5.0, 0.25, 2.0, 12.0, 0.5];
/// The positions in that order of the kinds that the price depends on.
const SECOND: usize = 0;
const VISIT: usize = 1;
const MOVE_ENTRY: usize = 8;
const LEADERS_MOVE_ENTRY: usize = 9;
const MOVE_STEP: usize = 10;

/// What one server did between two readings of its CPU time.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Sample {
    pub seconds: f64,
    pub cpu_micros: u64,
    pub work: Work,
    /// Whether it led its cell meanwhile.
    pub leads: bool,
}

impl Sample {
    /// Each kind of work. A leader's entries count twice: as entries, and as a leader's.
    fn counts(&self) -> [f64; PRIOR_VISITS.len()] {
        let Self { seconds, work, leads, .. } = *self;
        let if_leading = |count: u64| if leads { count as f64 } else { 0.0 };
        [
            seconds,
            work.visits as f64,
            work.items_served as f64,
            work.bytes_served as f64 / 1024.0,
            work.items_observed as f64,
            work.write_entries as f64,
            if_leading(work.write_entries),
            work.writes as f64,
            work.move_entries as f64,
            if_leading(work.move_entries),
            work.move_steps as f64,
        ]
    }
}

/// The estimate. A new coordinator leader starts with a new one, at the default price.
#[derive(Debug, Default)]
pub struct Costs {
    regression: Regression<{ PRIOR_VISITS.len() }>,
    /// Over the same window.
    items_moved: f64,
    measured: Option<MeasuredCosts>,
}

impl Costs {
    /// Takes in a sample.
    pub fn record(&mut self, sample: &Sample) {
        let counts = sample.counts();
        let inputs = std::array::from_fn(|kind| counts[kind] * PRIOR_VISITS[kind]);
        self.regression.add(inputs, sample.cpu_micros as f64);
        self.items_moved += sample.work.items_arrived as f64 / f64::from(SERVERS_PER_CELL);
    }

    /// Lets so many seconds pass, and brings the estimate up to date.
    pub fn advance(&mut self, seconds: f32) {
        if let Some((visit_micros, move_micros)) = self.fit() {
            let (least, most) = MEASURED_PRICE_RANGE_VISITS;
            let fitted = move_micros / (VISIT_WITH_ROUTER_FACTOR * visit_micros).max(1e-3);
            let ratio = (fitted as f32).clamp(least, most) / self.price_visits();
            let smoothed =
                self.price_visits() * ratio.powf(1.0 - decay(seconds, SMOOTHING_SECONDS));
            self.measured = Some(MeasuredCosts {
                visit_micros: visit_micros as f32,
                move_micros: move_micros as f32,
                price_visits: smoothed.clamp(least, most),
            });
        }
        let kept = f64::from(decay(seconds, WINDOW_SECONDS));
        self.regression.fade(kept);
        self.items_moved *= kept;
    }

    /// The latest estimate; none until the cluster has been busy enough to make one.
    pub fn measured(&self) -> Option<MeasuredCosts> {
        self.measured
    }

    /// What moving one item costs, in visits.
    pub fn price_visits(&self) -> f32 {
        self.measured.map_or(MOVE_PRICE_DEFAULT_VISITS, |costs| costs.price_visits)
    }

    /// The servers' CPU time for one visit and for one moved item, in microseconds.
    fn fit(&mut self) -> Option<(f64, f64)> {
        let totals = *self.regression.input_totals();
        let count = |kind: usize| totals[kind] / PRIOR_VISITS[kind];
        if count(VISIT) < WINDOW_VISITS_MIN {
            return None;
        }
        let coefficients = self.regression.fit()?;
        let micros = |kind: usize| coefficients[kind] * PRIOR_VISITS[kind];

        let items_min = CELL_ITEMS_PER_SECOND_MIN * count(SECOND) / f64::from(SERVERS_PER_CELL);
        let items = self.items_moved.max(items_min);
        let steps = count(MOVE_STEP) + STEPS_PER_ITEM * (items - self.items_moved);
        let all_moves_micros = steps * micros(MOVE_STEP)
            + count(MOVE_ENTRY) * micros(MOVE_ENTRY)
            + count(LEADERS_MOVE_ENTRY) * micros(LEADERS_MOVE_ENTRY);
        Some((micros(VISIT), all_moves_micros / items.max(1.0)))
    }
}
