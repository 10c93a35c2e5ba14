//! Watches a few items to learn how rent goes on once it has begun: whether bets pay.
//!
//! An item is watched while its queries share an anchor: at the source until it moves, and at the
//! target afterwards, where the rent that it no longer pays is what the move has saved. Each step
//! of rent is either passed, or is where the queries stopped. A watch that is cut short counts for
//! the steps that it saw, as in survival analysis, so sampling biases nothing.

use huddle_wire::{CellId, KeyHash};

use super::entry::{Entry, Slot};
use super::visit::Visit;
use crate::mark::Terms;
use crate::price::STEPS_VISITS;

const WATCHES: usize = 16;
/// Queries have stopped once this many of them have been missed, and this much time has passed.
const PATIENCE_READS: f32 = 8.0;
const PATIENCE_MILLIS: u32 = 5000;

#[derive(Clone, Copy, Debug)]
struct Watch {
    hash: KeyHash,
    anchor: CellId,
    /// How many steps the rent has passed: at least one.
    steps: u8,
    rent: f32,
    gain_per_read: f32,
    gap_millis: f32,
    last_millis: u32,
}

#[derive(Debug, Default)]
pub(super) struct Fates {
    watches: [Option<Watch>; WATCHES],
    /// For each step, the items that passed the next, and those that didn't.
    counts: [(u16, u16); STEPS_VISITS.len() - 1],
}

pub(super) fn steps_passed(rent: f32) -> u8 {
    STEPS_VISITS.iter().take_while(|&&step| rent >= step).count() as u8
}

impl Fates {
    #[inline]
    fn place(&mut self, hash: KeyHash) -> &mut Option<Watch> {
        &mut self.watches[(hash.0 >> 24) as usize % WATCHES]
    }

    /// Starts to watch an item whose rent toward its anchor has just passed the first step.
    #[inline]
    pub fn consider(&mut self, hash: KeyHash, entry: &Entry, visit: &Visit<'_>) {
        let paid_before_agreeing = if visit.is_wary { 2.0 * visit.cost } else { 0.0 };
        let first_step = STEPS_VISITS[0]..STEPS_VISITS[0].max(paid_before_agreeing) + visit.cost;
        let is_new = |slot: &&Slot| first_step.contains(&slot.rent) && entry.is_anchored(slot);
        if let Some(slot) = entry.slots.iter().find(is_new) {
            let reads_per_second = entry.rhythm.reads_per_second(visit.millis, 1.0);
            let pace = Pace { gain_per_read: slot.gain_per_read(), reads_per_second };
            self.watch(hash, slot.cell, slot.rent, pace, visit.millis);
        }
    }

    /// Goes on watching an item that has followed its anchor to this cell, `me`.
    pub fn arrived(&mut self, hash: KeyHash, me: CellId, terms: Terms, millis: u32) {
        let Terms { steps, gain_per_read, reads_per_second, .. } = terms;
        if let Some(&rent) = STEPS_VISITS.get(usize::from(steps).wrapping_sub(1)) {
            self.watch(hash, me, rent, Pace { gain_per_read, reads_per_second }, millis);
        }
    }

    /// Starts to watch an item, if there is a place for it.
    fn watch(&mut self, hash: KeyHash, anchor: CellId, rent: f32, pace: Pace, millis: u32) {
        let steps = steps_passed(rent);
        if (1..STEPS_VISITS.len()).contains(&steps.into()) {
            let Pace { gain_per_read, reads_per_second } = pace;
            let gap_millis = 1000.0 / reads_per_second;
            let watch =
                Watch { hash, anchor, steps, rent, gain_per_read, gap_millis, last_millis: millis };
            self.place(hash).get_or_insert(watch);
        }
    }

    #[inline]
    pub fn read(&mut self, hash: KeyHash, anchor: Option<CellId>, millis: u32) {
        let place = &mut self.watches[(hash.0 >> 24) as usize % WATCHES];
        let Some(watch) = place.as_mut().filter(|it| it.hash == hash && Some(it.anchor) == anchor)
        else {
            return;
        };
        watch.gap_millis +=
            (millis.wrapping_sub(watch.last_millis) as f32 - watch.gap_millis) / 4.0;
        watch.last_millis = millis;
        watch.rent += watch.gain_per_read;
        while STEPS_VISITS.get(usize::from(watch.steps)).is_some_and(|&step| watch.rent >= step) {
            let (passed, _) = &mut self.counts[usize::from(watch.steps) - 1];
            *passed = passed.saturating_add(1);
            watch.steps += 1;
        }
        if usize::from(watch.steps) == STEPS_VISITS.len() {
            *place = None;
        }
    }

    pub fn forget(&mut self, hash: KeyHash) {
        self.place(hash).take_if(|watch| watch.hash == hash);
    }

    /// What has been seen since the last report.
    pub fn report(&mut self, millis: u32) -> Vec<(u16, u16)> {
        let has_stopped = |watch: &mut Watch| {
            let idle_millis = millis.wrapping_sub(watch.last_millis);
            idle_millis > PATIENCE_MILLIS && idle_millis as f32 > PATIENCE_READS * watch.gap_millis
        };
        for watch in self.watches.iter_mut().filter_map(|place| place.take_if(has_stopped)) {
            let (_, stopped) = &mut self.counts[usize::from(watch.steps) - 1];
            *stopped = stopped.saturating_add(1);
        }
        let counts = std::mem::take(&mut self.counts);
        if counts.iter().all(|&count| count == (0, 0)) { Vec::new() } else { counts.to_vec() }
    }
}

/// How fast an item's rent grows.
#[derive(Clone, Copy, Debug)]
struct Pace {
    gain_per_read: f32,
    reads_per_second: f32,
}
