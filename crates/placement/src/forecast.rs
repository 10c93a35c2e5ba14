//! The table that says how much longer a set will be read, and how an item finds its row in it.
//!
//! Items are classed by three things that a ledger knows: the [`QueryKind`], the time between their
//! reads, and how many reads they have had. Ledgers count what happens to each class
//! (`ledger::survival`), the market makes the table from those counts (`market::survival`), and the
//! prices carry it back.

use huddle_wire::policy::{Gain, Summary};
use serde::{Deserialize, Serialize};

/// Each class of gaps is four times as long as the last, from 1 ms to 17 minutes.
pub(crate) const GAP_CLASSES: usize = 11;
/// The steps start at 2, 3, 4, 6, 8, 12 ... 6,144 reads.
pub(crate) const READ_STEPS: usize = 24;
/// How many classes a forecast has.
pub const BINS: usize = QueryKind::COUNT * GAP_CLASSES * READ_STEPS;

/// With no evidence, a set is expected to be read this many times more for each read so far.
/// Guessed: at the default price it buys at a rent of 4, so a first trial gathers soon.
pub(crate) const PRIOR_READS_PER_READ: f32 = 2.5;

/// The most items in a small query, and in a medium one. Guessed.
const SIZE_CLASS_ITEMS: [u16; 2] = [12, 48];

/// The sort of query that an item is read in. Each has its own forecasts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct QueryKind(pub u8);

impl QueryKind {
    pub const COUNT: usize = 6;

    /// An item that joins a gathered set lasts as long as that set, which has already lasted. And
    /// queries of very different sizes mostly come from different parts of an application.
    #[inline]
    pub fn of(summary: &Summary) -> Self {
        let is_gathered = 2 * u32::from(summary.items_at_anchor()) > u32::from(summary.items);
        let size_class = SIZE_CLASS_ITEMS.iter().filter(|&&most| summary.items > most).count();
        Self(2 * size_class as u8 + u8::from(is_gathered))
    }
}

/// The step that holds this number of reads.
#[inline]
pub(crate) fn step_of(reads: u16) -> usize {
    let reads = usize::from(reads.max(2));
    let doublings = reads.ilog2() as usize - 1;
    (2 * doublings + (reads >> doublings & 1)).min(READ_STEPS - 1)
}

/// The number of reads at which a step starts.
pub(crate) fn start_of(step: usize) -> u16 {
    (2 + step as u16 % 2) << (step / 2)
}

/// Where a gap lies among the classes: a whole number at the middle of each.
#[inline]
fn gap_position(gap_millis: f32) -> f32 {
    (gap_millis.max(1.0).log2() / 2.0).min((GAP_CLASSES - 1) as f32)
}

pub(crate) fn gap_class_of(gap_millis: f32) -> usize {
    gap_position(gap_millis).round() as usize
}

/// The gap at the middle of a class.
pub(crate) fn gap_seconds_of(gap_class: usize) -> f64 {
    4f64.powi(gap_class as i32) / 1000.0
}

#[inline]
pub(crate) fn bin(kind: QueryKind, gap_class: usize, step: usize) -> usize {
    (usize::from(kind.0) * GAP_CLASSES + gap_class) * READ_STEPS + step
}

/// How many more reads a move may count on, for an item that has had `reads`.
#[inline]
pub(crate) fn reads_to_come(table: &[Gain], kind: QueryKind, gap_millis: f32, reads: u16) -> f32 {
    if table.len() != BINS {
        return PRIOR_READS_PER_READ * f32::from(reads);
    }
    let position = gap_position(gap_millis);
    let shorter = (position as usize).min(GAP_CLASSES - 2);
    let at = |gap_class| table[bin(kind, gap_class, step_of(reads))];
    Gain::between(at(shorter), at(shorter + 1), position - shorter as f32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_step_runs_from_its_start_to_the_next() {
        for step in 0..READ_STEPS {
            assert_eq!(step_of(start_of(step)), step);
            assert_eq!(step_of(start_of(step + 1) - 1), step);
        }
        assert_eq!([step_of(0), step_of(u16::MAX)], [0, READ_STEPS - 1]);
    }
}
