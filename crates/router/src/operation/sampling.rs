//! Finds items that have no hint, when the hint table is still filling, too small, or off.
//!
//! Asking each key's home would contact as many servers as hashing does. But keys that are read
//! together have probably been moved to one cell. So a query works in steps. It asks one home for
//! its keys (a *sample*), and then tries all its unlocated keys at the cell where most of its other
//! keys have turned out to be (a *guess*). Keys that are left after a few steps are asked of their
//! homes.
//!
//! The sampled home would have been asked anyway, so a sample costs time but no fan-out. The router
//! doesn't learn to stop sampling where it never helps. The journal calls a sample a *pilot*.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::CellId;

use super::key_search::{KeySearch, Reason, Stage};
use crate::cluster::Cluster;

/// With fewer unlocated keys than this, their homes are asked at once. Guessed.
const UNLOCATED_MIN: usize = 6;
/// The most samples for one query. Guessed.
const SAMPLES_MAX: u8 = 3;
/// The most guesses before the first sample, and again after it. They are counted apart because the
/// first ones follow hints, which may all be for popular items outside the set. Guessed.
const GUESSES_MAX: usize = 3;
/// A step that takes longer is waiting for a cell that is down, which mustn't hold up other keys.
/// Guessed: twice the longest delay before a hedge.
const STEP_TIMEOUT: Duration = Duration::from_millis(250);
/// No step begins after this long, or slow round trips would add up to a slow query. Guessed: the
/// longest delay before a hedge.
const EXPLORING_MAX: Duration = Duration::from_millis(120);

#[derive(Debug, Default)]
pub(super) struct Sampling {
    samples: u8,
    guessed: Vec<CellId>,
    guesses_before_samples: usize,
    step_ends_at: Time,
    began_at: Option<Time>,
}

impl Sampling {
    /// Holds back the keys without hints, if there are enough to be worth it.
    pub fn begin(per_key: &mut [KeySearch]) -> Option<Self> {
        let unhinted = |key_search: &KeySearch| {
            key_search.reason == Reason::Home && key_search.stage == Stage::NOW
        };
        if per_key.iter().filter(|key_search| unhinted(key_search)).count() < UNLOCATED_MIN {
            return None;
        }
        let held = per_key.iter_mut().filter(|key_search| unhinted(key_search));
        held.for_each(|key_search| key_search.stage = Stage::Unlocated);
        Some(Self::default())
    }

    /// Starts the next step if the last has ended.
    pub fn advance(&mut self, now: Time, per_key: &mut [KeySearch], cluster: &Cluster) {
        let is_exploring = |key_search: &KeySearch| {
            matches!(key_search.reason, Reason::Sample | Reason::Guess) && key_search.is_under_way()
        };
        if now < self.step_ends_at && per_key.iter().any(is_exploring) {
            return;
        }
        for key_search in per_key.iter_mut().filter(|key_search| is_exploring(key_search)) {
            let home = cluster.home(key_search.hash);
            if key_search.cell != home {
                key_search.direct_to(home, Reason::Home);
                key_search.stage = Stage::Unlocated;
            }
            key_search.reason = Reason::Home;
        }
        self.step_ends_at = now + STEP_TIMEOUT;

        let worthwhile = unlocated(per_key).count() >= UNLOCATED_MIN
            && now - *self.began_at.get_or_insert(now) < EXPLORING_MAX;
        let may_guess = self.guessed.len() - self.guesses_before_samples < GUESSES_MAX;
        if worthwhile
            && may_guess
            && let Some(cell) = self.best_guess(per_key, cluster)
        {
            self.guessed.push(cell);
            unlocated(per_key).for_each(|key_search| key_search.direct_to(cell, Reason::Guess));
        } else if worthwhile && (self.samples == 0 || may_guess && self.samples < SAMPLES_MAX) {
            if self.samples == 0 {
                self.guesses_before_samples = self.guessed.len();
            }
            self.samples += 1;
            let home = commonest(unlocated(per_key).map(|key_search| key_search.cell));
            let samples = unlocated(per_key).filter(|key_search| Some(key_search.cell) == home);
            samples.for_each(|key_search| key_search.direct_to(key_search.cell, Reason::Sample));
        } else {
            unlocated(per_key)
                .for_each(|key_search| key_search.direct_to(key_search.cell, Reason::Home));
        }
    }

    /// The cell, not yet tried, to which most of the query's keys are known to have moved.
    fn best_guess(&self, per_key: &[KeySearch], cluster: &Cluster) -> Option<CellId> {
        let displaced =
            per_key.iter().filter(|key_search| key_search.cell != cluster.home(key_search.hash));
        commonest(
            displaced.map(|key_search| key_search.cell).filter(|cell| !self.guessed.contains(cell)),
        )
    }
}

fn unlocated(per_key: &mut [KeySearch]) -> impl Iterator<Item = &mut KeySearch> {
    per_key.iter_mut().filter(|key_search| key_search.stage == Stage::Unlocated)
}

fn commonest(cells: impl Iterator<Item = CellId>) -> Option<CellId> {
    let mut counts = BTreeMap::<CellId, u32>::new();
    cells.for_each(|cell| *counts.entry(cell).or_default() += 1);
    counts.into_iter().max_by_key(|&(_, count)| count).map(|(cell, _)| cell)
}
