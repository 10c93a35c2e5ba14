//! Finding items that have no hint, when the hints are cold, small or off.
//!
//! Asking each key's home would touch as many servers as hashing does. But keys that are read
//! together have probably gathered, so a query asks one home first (a *pilot*), and then tries all
//! its unplaced keys wherever its other keys have turned out to be (a *guess*). What is left after
//! a few rounds goes home. A pilot's home would have been asked anyway, so it costs only time.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_wire::{CellId, Time};

use super::trail::{Basis, Stage, Trail};
use crate::cluster::Cluster;

/// Fewer keys than this just go home.
const UNPLACED_MIN: usize = 6;
const PILOTS_MAX: u8 = 3;
/// So many guesses may follow hints, which may all be of best-sellers, and as many may follow pilots.
const GUESSES_MAX: usize = 3;
/// A round that takes longer is waiting for a cell that is down, which mustn't hold up other keys.
const ROUND_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(super) struct Pilots {
    pilots: u8,
    guessed: Vec<CellId>,
    guesses_before_pilots: usize,
    round_ends_at: Time,
}

impl Pilots {
    /// Holds back the keys without hints, if there are enough to be worth it.
    pub fn begin(trails: &mut [Trail]) -> Option<Self> {
        let unhinted = |trail: &Trail| trail.basis == Basis::Home && trail.stage == Stage::NOW;
        if trails.iter().filter(|trail| unhinted(trail)).count() < UNPLACED_MIN {
            return None;
        }
        let held = trails.iter_mut().filter(|trail| unhinted(trail));
        held.for_each(|trail| trail.stage = Stage::Unplaced);
        Some(Self::default())
    }

    /// Starts the next round if the last has ended.
    pub fn advance(&mut self, now: Time, trails: &mut [Trail], cluster: &Cluster) {
        let scouting = |trail: &Trail| {
            matches!(trail.basis, Basis::Pilot | Basis::Guess) && trail.is_under_way()
        };
        if now < self.round_ends_at && trails.iter().any(scouting) {
            return;
        }
        for trail in trails.iter_mut().filter(|trail| scouting(trail)) {
            let home = cluster.home(trail.hash);
            if trail.cell != home {
                trail.aim(home, Basis::Home);
                trail.stage = Stage::Unplaced;
            }
            trail.basis = Basis::Home;
        }
        self.round_ends_at = now + ROUND_TIMEOUT;

        let worthwhile = unplaced(trails).count() >= UNPLACED_MIN;
        let may_guess = self.guessed.len() - self.guesses_before_pilots < GUESSES_MAX;
        if worthwhile
            && may_guess
            && let Some(cell) = self.best_guess(trails, cluster)
        {
            self.guessed.push(cell);
            unplaced(trails).for_each(|trail| trail.aim(cell, Basis::Guess));
        } else if worthwhile && (self.pilots == 0 || may_guess && self.pilots < PILOTS_MAX) {
            if self.pilots == 0 {
                self.guesses_before_pilots = self.guessed.len();
            }
            self.pilots += 1;
            let home = commonest(unplaced(trails).map(|trail| trail.cell));
            let pilots = unplaced(trails).filter(|trail| Some(trail.cell) == home);
            pilots.for_each(|trail| trail.aim(trail.cell, Basis::Pilot));
        } else {
            unplaced(trails).for_each(|trail| trail.aim(trail.cell, Basis::Home));
        }
    }

    /// The cell, not yet tried, to which most of the query's keys are known to have moved.
    fn best_guess(&self, trails: &[Trail], cluster: &Cluster) -> Option<CellId> {
        let displaced = trails.iter().filter(|trail| trail.cell != cluster.home(trail.hash));
        commonest(displaced.map(|trail| trail.cell).filter(|cell| !self.guessed.contains(cell)))
    }
}

fn unplaced(trails: &mut [Trail]) -> impl Iterator<Item = &mut Trail> {
    trails.iter_mut().filter(|trail| trail.stage == Stage::Unplaced)
}

fn commonest(cells: impl Iterator<Item = CellId>) -> Option<CellId> {
    let mut counts = BTreeMap::<CellId, u32>::new();
    cells.for_each(|cell| *counts.entry(cell).or_default() += 1);
    counts.into_iter().max_by_key(|&(_, count)| count).map(|(cell, _)| cell)
}
