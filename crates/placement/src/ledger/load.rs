//! How much load this cell carries, and how much it may take on.
//!
//! Load is counted in item reads a second. Under a limit of so many items, only those count. Under the
//! automatic limit or a multiple of the mean, visits, writes and moves count too, each as the number of
//! item reads that cost as much CPU. The weights need only be rough: the market scales them by the CPU
//! that the cell's servers really use, or compares cells with each other.

use huddle_base::{DecayingAverage, Time, decay};
use huddle_wire::policy::LoadReport;

use crate::load_levels::LoadLevels;
use crate::move_history::MoveHistory;

/// The average reaches back over about this many visits. Derived: its noise is then near 4%.
const WINDOW_VISITS: f32 = 300.0;
/// The least and the most that this may be. A longer least keeps counting sets that have ended, which
/// keeps new ones out. Measured: `journal/busy-cells.md`.
const WINDOW_SECONDS: (f32, f32) = (1.0, 120.0);
/// The window of the plain averages that the market compares between cells. Guessed.
const RECENT_SECONDS: f32 = 5.0;
/// The mean size of a visit is taken over about this many of them. Guessed.
const VISIT_SIZE_WINDOW_VISITS: f32 = 16.0;

/// A server's CPU for each kind of work. Measured on one machine: `journal/move-price.md`.
const VISIT_MICROS: f32 = 15.0;
const ITEM_MICROS: f32 = 1.0;
const BYTE_MICROS: f32 = 0.0005;
/// For all three replicas. Guessed.
const WRITE_MICROS: f32 = 100.0;

/// A cell sheds once its load passes this part of the limit, and down to the next.
/// Measured, as are the four below: `journal/read-limit.md`.
pub(super) const SHED_ABOVE: f32 = 1.02;
pub(super) const SHED_DOWN_TO: f32 = 0.85;
/// The part of the limit up to which a cell takes in what another sheds.
pub(super) const RELIEF_CEILING: f32 = 0.95;
/// The part up to which it gathers, what a straggler adds, and what each recent move takes off.
const GATHER_CEILING: f32 = 0.88;
const STRAGGLER_ALLOWANCE: f32 = 0.2;
const RECENT_MOVE_MARGIN: f32 = 0.03;

/// A limit that is a multiple of the mean is about fairness, not about what a server can bear. So it
/// holds on average: a cell may save up this many seconds of its limit, and spend them on a burst
/// that lasts no longer than the next. Measured: `journal/balance.md`.
const BURST_CREDIT_SECONDS: f32 = 600.0;
const BURST_SECONDS_MAX: f32 = 300.0;
/// A cell invites a burst only with this part of the most credit. Guessed.
const BURST_CREDIT_MIN: f32 = 0.25;
/// A cell whose load of the last few seconds is below this part of the limit sheds nothing: what
/// raised its average has ended. Guessed.
const OVERLOAD_ENDED_BELOW: f32 = 0.7;

/// The part of the limit up to which a cell gathers an item.
///
/// One of the last items of a set that is already there gets in even if something must then be
/// shed: it adds little load and saves a whole visit. Anything else must leave a wide margin, or
/// noise in the load would shed it and gather it again for ever.
pub(super) fn ceiling(history: MoveHistory) -> f32 {
    GATHER_CEILING + STRAGGLER_ALLOWANCE * history.straggling
        - RECENT_MOVE_MARGIN * f32::from(history.recent_moves.saturating_sub(1))
}

/// What the cell has done since the averages were last brought up to date.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Work {
    pub items: u64,
    pub visits: u64,
    pub writes: u64,
    /// Items that came or went.
    pub moves: u64,
}

/// What turns [`Work`] into item reads.
#[derive(Clone, Copy, Debug)]
pub(super) struct Weights {
    pub item_bytes: u64,
    pub move_price_visits: f32,
}

impl Weights {
    fn item_micros(self) -> f32 {
        ITEM_MICROS + self.item_bytes as f32 * BYTE_MICROS
    }
}

impl Work {
    fn item_reads(self, weights: Option<Weights>) -> f32 {
        let others = weights.map_or(0.0, |weights| {
            // The source and the target each bear half of a move.
            let visits = self.visits as f32 + self.moves as f32 * weights.move_price_visits / 2.0;
            (visits * VISIT_MICROS + self.writes as f32 * WRITE_MICROS) / weights.item_micros()
        });
        self.items as f32 + others
    }
}

#[derive(Debug)]
pub(super) struct Load {
    /// What the three servers may carry together; infinite if there is no limit.
    pub limit: f32,
    /// Where the parts of the limit above lie now.
    pub levels: LoadLevels,
    /// None if the limit allows no bursts; else from 0 to 1, the part of the most credit that it has.
    pub burst_credit: Option<f32>,
    /// None if only item reads count.
    pub weights: Option<Weights>,
    pub uncounted: Work,
    /// The load, averaged, and lowered at once when items are shed.
    measured: f32,
    /// What items that have just been admitted will add, and the average doesn't show yet.
    admitted: f32,
    /// Plain averages over [`RECENT_SECONDS`].
    recent_items: DecayingAverage,
    recent_load: DecayingAverage,
    /// The size of the visit in which the average item is read.
    visit_items: DecayingAverage,
    counted_at: Time,
}

impl Load {
    pub fn new(now: Time) -> Self {
        Self {
            limit: f32::INFINITY,
            levels: LoadLevels::default(),
            burst_credit: None,
            weights: None,
            uncounted: Work::default(),
            measured: 0.0,
            admitted: 0.0,
            recent_items: DecayingAverage::default(),
            recent_load: DecayingAverage::default(),
            visit_items: DecayingAverage::new(1.0),
            counted_at: now,
        }
    }

    #[inline]
    pub fn visited(&mut self, items: usize) {
        let items = items as f32;
        let weight = items / (VISIT_SIZE_WINDOW_VISITS * self.visit_items());
        self.visit_items.add_weighted(items, weight);
        self.uncounted.visits += 1;
    }

    /// The load of one visit, apart from its items.
    pub fn of_a_visit(&self) -> f32 {
        self.weights.map_or(0.0, |weights| VISIT_MICROS / weights.item_micros())
    }

    pub fn advance(&mut self, now: Time) {
        let seconds = (now - self.counted_at).as_secs_f32();
        if seconds <= 0.0 {
            return;
        }
        self.counted_at = now;
        let work = std::mem::take(&mut self.uncounted);
        let latest = work.item_reads(self.weights) / seconds;

        let scale = if self.limit.is_finite() { self.limit } else { self.measured.max(1.0) };
        let window = WINDOW_VISITS * self.visit_items() / scale;
        let kept = decay(seconds, window.clamp(WINDOW_SECONDS.0, WINDOW_SECONDS.1));
        self.measured = self.measured * kept + latest * (1.0 - kept);
        self.admitted *= kept;

        self.recent_items.add_for(work.items as f32 / seconds, seconds, RECENT_SECONDS);
        self.recent_load.add_for(latest, seconds, RECENT_SECONDS);

        if let Some(credit) = &mut self.burst_credit {
            let mut change = (1.0 - latest / self.limit) / BURST_CREDIT_SECONDS;
            if self.recent_load.get() > self.limit {
                change = change.min(-1.0 / BURST_SECONDS_MAX);
            }
            *credit = (*credit + change * seconds).clamp(0.0, 1.0);
        }
    }

    /// Whether the cell would gather a new set whatever its load.
    pub fn invites_bursts(&self) -> bool {
        self.burst_credit.is_some_and(|credit| credit >= BURST_CREDIT_MIN)
    }

    /// Whether the load is above this part of the limit, and is neither a burst nor over.
    pub fn must_shed(&self, above: f32) -> bool {
        self.measured > self.level(above)
            && self.recent_load.get() > self.limit * OVERLOAD_ENDED_BELOW
            && self.burst_credit.is_none_or(|credit| credit < 1.0 / BURST_SECONDS_MAX)
    }

    /// The load at a level that is usually this part of the limit.
    pub fn level(&self, usual_part: f32) -> f32 {
        self.limit * self.levels.part(usual_part)
    }

    pub fn visit_items(&self) -> f32 {
        self.visit_items.get()
    }

    pub fn measured(&self) -> f32 {
        self.measured
    }

    /// The load, as far as it has also been there for the last few seconds.
    pub fn lasting(&self) -> f32 {
        self.measured.min(self.recent_load.get())
    }

    pub fn with_admitted(&self) -> f32 {
        self.measured + self.admitted
    }

    pub fn items_per_second(&self) -> f32 {
        self.recent_items.get()
    }

    pub fn report(&self) -> LoadReport {
        LoadReport {
            expected: self.with_admitted(),
            average: self.measured,
            recent: self.recent_load.get(),
            utilization: 0.0,
            invites_bursts: self.invites_bursts(),
        }
    }

    pub fn admit(&mut self, reads_per_second: f32) {
        self.admitted += reads_per_second;
    }

    pub fn relieve(&mut self, reads_per_second: f32) {
        self.measured = (self.measured - reads_per_second).max(0.0);
    }
}
