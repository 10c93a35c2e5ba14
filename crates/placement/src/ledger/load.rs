//! How many items a second this cell serves, and how many it may take on.

use huddle_wire::Time;

use crate::mark::Terms;

/// The average reaches back over about this many visits, so its noise is near 4%.
const WINDOW_VISITS: f32 = 300.0;
const WINDOW_SECONDS: (f32, f32) = (3.0, 120.0);

/// A cell sheds once its load passes this part of the limit, and down to the next.
pub(super) const SHED_ABOVE: f32 = 1.02;
pub(super) const SHED_DOWN_TO: f32 = 0.85;

/// The part of the limit up to which a cell takes in what another sheds.
pub(super) const RELIEF_CEILING: f32 = 0.95;

/// The part of the limit up to which a cell gathers an item.
///
/// A straggler from a set that is already there gets in even if something must then be shed: it
/// adds little load and saves a whole visit. Anything else must leave a wide margin, or noise in
/// the load would shed it and gather it again for ever. Each strike widens the margin.
pub(super) fn ceiling(terms: Terms) -> f32 {
    let straggling = if terms.steps > 0 { (3.0 * terms.gain_per_read).min(1.0) } else { 0.0 };
    0.88 + 0.2 * straggling - 0.03 * f32::from(terms.strikes.saturating_sub(1))
}

#[derive(Debug)]
pub(super) struct Load {
    /// Items a second that the three servers may serve together; infinite if there is no limit.
    pub limit: f32,
    /// Items a second, averaged.
    measured: f32,
    /// What items that have just been admitted will add, and the average doesn't show yet.
    expected: f32,
    /// The size of the visit in which the average item is read.
    visit_items: f32,
    uncounted_items: u64,
    counted_at: Time,
}

impl Load {
    pub fn new(now: Time) -> Self {
        let (limit, visit_items) = (f32::INFINITY, 1.0);
        Self {
            limit,
            measured: 0.0,
            expected: 0.0,
            visit_items,
            uncounted_items: 0,
            counted_at: now,
        }
    }

    pub fn served(&mut self, items: u64) {
        self.uncounted_items = self.uncounted_items.saturating_add(items);
    }

    #[inline]
    pub fn visited(&mut self, items: usize) {
        let items = items as f32;
        self.visit_items +=
            (items - self.visit_items) * (items / (16.0 * self.visit_items)).min(1.0);
    }

    pub fn advance(&mut self, now: Time) {
        let seconds = (now - self.counted_at).as_secs_f32();
        if seconds > 0.0 {
            let scale = if self.limit.is_finite() { self.limit } else { self.measured.max(1.0) };
            let window = WINDOW_VISITS * self.visit_items / scale;
            let kept = (-seconds / window.clamp(WINDOW_SECONDS.0, WINDOW_SECONDS.1)).exp();
            let latest = std::mem::take(&mut self.uncounted_items) as f32 / seconds;
            self.measured = self.measured * kept + latest * (1.0 - kept);
            self.expected *= kept;
            self.counted_at = now;
        }
    }

    pub fn measured(&self) -> f32 {
        self.measured
    }

    pub fn with_expected(&self) -> f32 {
        self.measured + self.expected
    }

    pub fn admit(&mut self, reads_per_second: f32) {
        self.expected += reads_per_second;
    }

    pub fn relieve(&mut self, reads_per_second: f32) {
        self.measured = (self.measured - reads_per_second).max(0.0);
    }
}
