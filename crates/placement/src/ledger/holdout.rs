//! Holdout validation: tests a few items' rent on reads that played no part in choosing it.
//!
//! Among thousands of items and cells, some rent reaches the price by chance. So now and then an
//! item that could move, other than to its anchor, is held back for as long again as its rent took
//! to grow. What it then gains, compared with what its rent predicted, shows how far such rent can
//! be trusted.

use huddle_wire::policy::HoldoutCount;
use huddle_wire::{CellId, KeyHash};

use super::entry::{Entry, Stage};
use super::rent_counter::RentCounter;
use super::visit::Visit;
use crate::price::MoveThreshold;

/// How many items are held back at once. Guessed.
const TESTS: usize = 4;

#[derive(Clone, Copy, Debug)]
struct Test {
    hash: KeyHash,
    cell: CellId,
    predicted_visits_per_second: f32,
    /// The test ends once this many more visits have been predicted.
    visits_left: f32,
    read_millis: u32,
    counted_millis: u32,
}

#[derive(Debug, Default)]
pub(super) struct Holdout {
    tests: [Option<Test>; TESTS],
    count: HoldoutCount,
}

#[inline]
fn place(hash: KeyHash) -> usize {
    (hash.0 >> 32) as usize % TESTS
}

impl Holdout {
    /// Gives an item its one chance to be tested, when it first has enough rent to move, or would
    /// have with a noise factor of one. So tests go on while a high factor stops every move, and
    /// show when it may fall.
    #[inline]
    pub fn consider(
        &mut self,
        hash: KeyHash,
        entry: &mut Entry,
        threshold: MoveThreshold,
        millis: u32,
    ) {
        if entry.stage != Stage::New {
            return;
        }
        let threshold =
            MoveThreshold { noise_factor: threshold.noise_factor.min(1.0), ..threshold };
        let is_ready =
            |it: &&RentCounter| entry.has_enough_rent(it, &threshold) && !entry.is_anchored(it);
        let Some(&counter) = entry.counters.iter().find(is_ready) else { return };
        entry.stage = Stage::Considered;
        self.tests[place(hash)].get_or_insert(Test {
            hash,
            cell: counter.cell,
            predicted_visits_per_second: counter.gain_per_read() * entry.rate.reads_per_second(0.0),
            visits_left: counter.rent,
            read_millis: millis,
            counted_millis: millis,
        });
    }

    pub fn holds(&self, hash: KeyHash) -> bool {
        self.tests[place(hash)].is_some_and(|test| test.hash == hash)
    }

    #[inline]
    pub fn read(&mut self, hash: KeyHash, visit: &Visit<'_>) {
        if let Some(test) = self.tests[place(hash)].as_mut().filter(|test| test.hash == hash) {
            let seconds = visit.millis.wrapping_sub(test.read_millis) as f32 / 1000.0;
            test.read_millis = visit.millis;
            self.count.gained_visits += visit.gain(test.cell, seconds);
        }
    }

    pub fn forget(&mut self, hash: KeyHash) {
        self.tests[place(hash)].take_if(|test| test.hash == hash);
    }

    /// The visits predicted and gained since the last report. The prediction grows with time, so an
    /// item that is no longer read counts against it.
    pub fn report(&mut self, millis: u32) -> HoldoutCount {
        for place in &mut self.tests {
            let Some(test) = place else { continue };
            let seconds = millis.wrapping_sub(test.counted_millis) as f32 / 1000.0;
            let predicted = test.predicted_visits_per_second * seconds;
            (test.visits_left, test.counted_millis) = (test.visits_left - predicted, millis);
            self.count.predicted_visits += predicted;
            place.take_if(|test| test.visits_left <= 0.0);
        }
        std::mem::take(&mut self.count)
    }
}
