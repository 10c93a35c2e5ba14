//! Tests a few items' rent on reads that played no part in choosing it.
//!
//! Among thousands of items and cells, some rent reaches the price by luck. So now and then an item
//! that could move, other than to its anchor, is held back for as long again as its rent took to
//! gather. What it then gains, beside what its rent promised, shows how far such rent can be
//! trusted.

use huddle_wire::{CellId, KeyHash};

use super::entry::{Entry, Slot};
use super::visit::Visit;

use crate::PRICE_VISITS;
use crate::price::Bar;

const TRIALS: usize = 4;

#[derive(Clone, Copy, Debug)]
struct Trial {
    hash: KeyHash,
    cell: CellId,
    visits_per_second: f32,
    /// What is still promised.
    left: f32,
    read_millis: u32,
    counted_millis: u32,
}

#[derive(Debug, Default)]
pub(super) struct Trials {
    trials: [Option<Trial>; TRIALS],
    promised: f32,
    gained: f32,
}

#[inline]
fn place(hash: KeyHash) -> usize {
    (hash.0 >> 32) as usize % TRIALS
}

impl Trials {
    /// Gives an item its one chance of a trial, when it could first move, or could if there were no
    /// doubt. So trials go on while doubt stops every move, and show when it may lift.
    #[inline]
    pub fn consider(&mut self, hash: KeyHash, entry: &mut Entry, bar: Bar, millis: u32) {
        if entry.was_tried {
            return;
        }

        let bar = Bar { threshold: bar.threshold.min(PRICE_VISITS), doubt: bar.doubt.min(1.0) };
        let is_ready = |slot: &&Slot| entry.can_afford(slot, bar) && !entry.is_anchored(slot);
        let Some(&slot) = entry.slots.iter().find(is_ready) else { return };
        entry.was_tried = true;
        self.trials[place(hash)].get_or_insert(Trial {
            hash,
            cell: slot.cell,
            visits_per_second: slot.gain_per_read() * entry.rhythm.reads_per_second(millis, 0.0),
            left: slot.rent,
            read_millis: millis,
            counted_millis: millis,
        });
    }

    pub fn holds(&self, hash: KeyHash) -> bool {
        self.trials[place(hash)].is_some_and(|trial| trial.hash == hash)
    }

    #[inline]
    pub fn read(&mut self, hash: KeyHash, visit: &Visit<'_>) {
        if let Some(trial) = self.trials[place(hash)].as_mut().filter(|trial| trial.hash == hash) {
            let seconds = visit.millis.wrapping_sub(trial.read_millis) as f32 / 1000.0;
            trial.read_millis = visit.millis;
            self.gained += visit.gain(trial.cell, seconds);
        }
    }

    pub fn forget(&mut self, hash: KeyHash) {
        self.trials[place(hash)].take_if(|trial| trial.hash == hash);
    }

    /// The visits promised and gained since the last report. An item that isn't read still
    /// promises.
    pub fn report(&mut self, millis: u32) -> (f32, f32) {
        for place in &mut self.trials {
            let Some(trial) = place else { continue };
            let seconds = millis.wrapping_sub(trial.counted_millis) as f32 / 1000.0;
            let promised = trial.visits_per_second * seconds;
            (trial.left, trial.counted_millis) = (trial.left - promised, millis);
            self.promised += promised;
            place.take_if(|trial| trial.left <= 0.0);
        }
        (std::mem::take(&mut self.promised), std::mem::take(&mut self.gained))
    }
}
