//! How many more reads a copy may count on, given its class and its reads so far.
//!
//! Owners count the reads that want a copy until they buy it, and its holder counts the rest. Both tell
//! the market how many copies have *reached* each of a few numbers of reads. Those that reach one number
//! and not the next have ended, whether because their set did, or through a write, or for lack of room.
//!
//! Waiting costs rent, and saves the price if the copy would have ended meanwhile. So the forecast is the
//! reads for each end from now until some later number, for the number where that is least.

use huddle_wire::policy::{Gain, Reached, Standing};

/// The numbers of reads at which copies are counted.
pub(super) const STEPS: [u16; 16] = [1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128, 192, 256];
/// The most items that a query lacks at its anchor in each class of size but the last. Guessed.
const SIZE_CLASS_ITEMS: [u16; 3] = [2, 12, 48];
pub(super) const SIZE_CLASSES: usize = SIZE_CLASS_ITEMS.len() + 1;
/// Each [`Standing`], and items that many sets share.
const KINDS: usize = 4;
const BINS: usize = KINDS * SIZE_CLASSES * STEPS.len();

/// The class of a copy that sees only part of its set's reads, and so isn't counted.
pub(super) const UNCOUNTED: u8 = u8::MAX;

/// With no evidence, this share of items is read a second time, and the next share goes on from each
/// later step. Guessed.
const PRIOR_SHARES: (f32, f32) = (0.2, 0.85);
/// How many copies the prior counts for. Guessed: a few sets.
const PRIOR_COPIES: f32 = 200.0;
/// A step's counts fade so that they stand for at most this many copies. Guessed: hundreds of sets.
const COPIES_MAX: f32 = 50_000.0;

/// The class of a copy that a query begins to want, when it lacks that many items at its anchor.
#[inline]
pub(super) fn class_of(standing: Standing, is_shared: bool, items_lacking: u16) -> u8 {
    let kind = if is_shared { KINDS - 1 } else { standing as usize };
    (kind * SIZE_CLASSES + size_class_of(items_lacking)) as u8
}

#[inline]
pub(super) fn size_class_of(items: u16) -> usize {
    SIZE_CLASS_ITEMS.iter().filter(|&&most| items > most).count()
}

/// The class of a copy of an item that isn't shared.
pub(super) fn class_of_size(standing: Standing, size_class: usize) -> u8 {
    (standing as usize * SIZE_CLASSES + size_class) as u8
}

/// Whether copies of this class were bought for a second holder.
#[inline]
pub(super) fn is_spilled(class: u8) -> bool {
    usize::from(class) / SIZE_CLASSES == Standing::Spilled as usize
}

/// The step that holds this number of reads.
#[inline]
fn step_of(reads: u16) -> usize {
    if reads < 2 { 0 } else { (1 + crate::forecast::step_of(reads)).min(STEPS.len() - 1) }
}

/// How many more reads a copy may count on.
#[inline]
pub(super) fn reads_to_come(table: &[Gain], class: u8, reads: u16) -> f32 {
    table.get(usize::from(class) * STEPS.len() + step_of(reads)).map_or(0.0, |gain| gain.value())
}

/// One process's counts since its last report.
#[derive(Debug)]
pub(super) struct Tally(Box<[u32; BINS]>);

impl Default for Tally {
    fn default() -> Self {
        Self(Box::new([0; BINS]))
    }
}

impl Tally {
    /// A copy of this class has just had its read with this number.
    #[inline]
    pub fn count(&mut self, class: u8, reads: u16) {
        let step = step_of(reads);
        if STEPS[step] == reads
            && let Some(count) = self.0.get_mut(usize::from(class) * STEPS.len() + step)
        {
            *count = count.saturating_add(1);
        }
    }

    pub fn take(&mut self) -> Vec<Reached> {
        let counted = (0..).zip(self.0.iter_mut()).filter(|(_, count)| **count > 0);
        counted.map(|(bin, count)| Reached { bin, count: std::mem::take(count) }).collect()
    }
}

/// The market's counts.
#[derive(Debug)]
pub(crate) struct Forecaster {
    /// For each bin, how many copies have reached it, and how many the next.
    counts: Vec<(f32, f32)>,
}

impl Default for Forecaster {
    fn default() -> Self {
        Self { counts: vec![(0.0, 0.0); BINS] }
    }
}

impl Forecaster {
    pub fn record(&mut self, reached: &[Reached]) {
        for &Reached { bin, count } in reached.iter().filter(|it| usize::from(it.bin) < BINS) {
            let bin = usize::from(bin);
            let (here, next) = &mut self.counts[bin];
            *here += count as f32;
            let kept = (COPIES_MAX / *here).min(1.0);
            (*here, *next) = (*here * kept, *next * kept);
            if bin % STEPS.len() > 0 {
                self.counts[bin - 1].1 += count as f32;
            }
        }
    }

    pub fn forecast(&self) -> Vec<Gain> {
        let rows = self.counts.chunks(STEPS.len());
        rows.flat_map(|row| (0..STEPS.len()).map(|step| Gain::of(forecast_at(row, step)))).collect()
    }
}

fn forecast_at(row: &[(f32, f32)], first: usize) -> f32 {
    let (mut least, mut lasting, mut reads) = (f32::INFINITY, 1.0, 0.0);
    for step in first.min(STEPS.len() - 2)..STEPS.len() - 1 {
        let (here, next) = row[step];
        let prior = if step == 0 { PRIOR_SHARES.0 } else { PRIOR_SHARES.1 };
        let share = (next.min(here) + prior * PRIOR_COPIES) / (here + PRIOR_COPIES);
        // One that ends within a step is taken to get half way.
        let width = f32::from(STEPS[step + 1] - STEPS[step]);
        reads += lasting * (share * width + (1.0 - share) * (width - 1.0) / 2.0);
        lasting *= share;
        least = least.min(reads / (1.0 - lasting));
    }
    least
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The forecast after many copies with each of these lives.
    fn learned(lives: &[u16]) -> Vec<Gain> {
        let (mut tally, mut forecaster) = (Tally::default(), Forecaster::default());
        for &life in lives.iter().cycle().take(20_000) {
            (1..=life).for_each(|reads| tally.count(0, reads));
        }
        forecaster.record(&tally.take());
        forecaster.forecast()
    }

    #[test]
    fn each_step_begins_at_its_number() {
        assert!((0..).zip(STEPS).all(|(step, reads)| step_of(reads) == step));
    }

    #[test]
    fn among_one_off_reads_only_a_second_promises_more() {
        let table = learned(&[1, 1, 1, 64]);
        assert!(reads_to_come(&table, 0, 1) < 0.5);
        assert!(reads_to_come(&table, 0, 2) > 50.0);
    }

    #[test]
    fn sets_that_always_end_at_their_third_read_promise_one_more_at_the_second() {
        assert!((0.9..1.2).contains(&reads_to_come(&learned(&[3]), 0, 2)));
    }
}
