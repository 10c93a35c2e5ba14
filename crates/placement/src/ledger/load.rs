//! How many items a second this cell serves, and how many it may take on.

use huddle_wire::Time;

/// The average reaches back over about this many visits at the limit, so its noise is near 4%.
const WINDOW_VISITS: f32 = 300.0;
const WINDOW_SECONDS: (f32, f32) = (3.0, 120.0);

/// A cell sheds once its load passes this part of the limit, and down to the next.
pub(super) const SHED_ABOVE: f32 = 1.02;
pub(super) const SHED_DOWN_TO: f32 = 0.85;

/// The part of the limit up to which a cell gathers an item. One that saves a whole visit on each
/// read gets in even when others must then be shed, and the rest leave it room.
pub(super) fn ceiling(gain_per_read: f32) -> f32 {
    0.88 + 0.2 * gain_per_read.min(1.0)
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
            let window = knob!("WINDOW", WINDOW_VISITS) * self.visit_items / self.limit;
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
