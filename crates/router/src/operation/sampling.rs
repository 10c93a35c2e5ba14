//! Finds items that have no hint, when the hint table is still filling, too small, or off.
//!
//! Asking each key's home would contact as many servers as hashing does. But keys that are read together have
//! probably been moved to one cell. So a query tries them all at the cells that its signs name (a *guess*).
//!
//! With no sign, it first asks one home about a few keys (a *sample*), and guesses only if those turn out to be
//! together. That home would have been asked anyway, so a sample costs time but no fan-out.
//!
//! Whatever is left goes to its home. So a key nearly always reaches its owner after two round trips at most.
//! `journal/signs.md` has the exceptions.

use std::cmp::Reverse;
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::CellId;
use huddle_wire::signs::SET_KEYS_MIN;

use super::key_search::{KeySearch, Reason, Stage};
use crate::health::cluster::Cluster;

/// A sample has at least this many keys, since one can't show whether they are together.
const SAMPLE_KEYS_MIN: usize = 2;
/// The most cells that are tried at once. Guessed.
const GUESSES_MAX: usize = 4;
/// Hints that differ from a guess are believed if they are for no more than one key in this many. Otherwise they
/// are from before the set gathered. Guessed.
const STRAYS_DIVISOR: usize = 4;
/// A step that takes longer is waiting for a cell that is down, which mustn't hold up other keys.
/// Guessed: twice the longest delay before a hedge.
const STEP_TIMEOUT: Duration = Duration::from_millis(250);

/// What a query's signs say of its keys, by their positions.
#[derive(Debug, Default)]
pub(super) struct Clues {
    /// Those that are signs of a set, with its cell.
    pub owned: Vec<(u32, CellId)>,
    /// Those that many sets share, in order. They are no likelier to be with this one.
    pub shared: Vec<u32>,
    /// Whether a sample could pay, if there is no sign.
    pub may_sample: bool,
}

#[derive(Debug, Default)]
pub(super) struct Sampling {
    /// The keys of the sample that is under way.
    sample: Vec<usize>,
    pub samples: u8,
    /// The cells that signs have named, until they are asked.
    signed_cells: Vec<CellId>,
    step_ends_at: Time,
}

impl Sampling {
    /// Takes the first step, if any is worth it.
    pub fn begin(now: Time, per_key: &mut [KeySearch], mut clues: Clues) -> Option<Self> {
        clues.owned.retain(|&(position, _)| per_key[position as usize].stage == Stage::NOW);
        let mut sampling = Self { step_ends_at: now + STEP_TIMEOUT, ..Self::default() };
        sampling
            .signed_cells
            .extend(commonest(clues.owned.iter().map(|it| it.1)).map(|it| it.0).take(GUESSES_MAX));
        let guess = sampling.signed_cells.first().copied();
        let is_astray = |it: &&KeySearch| {
            it.reason == Reason::Hint && guess.is_some_and(|cell| cell != it.cell)
        };
        let doubts_hints =
            per_key.iter().filter(is_astray).count() * STRAYS_DIVISOR > per_key.len();
        for (position, key_search) in (0..).zip(&mut *per_key) {
            let is_unknown =
                key_search.reason == Reason::Home || doubts_hints && is_astray(&&*key_search);
            if is_unknown
                && key_search.stage == Stage::NOW
                && clues.shared.binary_search(&position).is_err()
            {
                key_search.stage = Stage::Unlocated;
            }
        }
        if let Some(cell) = guess {
            probe::hit("router: followed the signs of a gathered set");
            clues.owned.iter().for_each(|&(at, cell)| per_key[at as usize].guess(cell));
            unlocated(per_key).for_each(|key_search| key_search.guess(cell));
        } else if !clues.may_sample || !sampling.take_sample(per_key) {
            unlocated(per_key).for_each(|key_search| key_search.stage = Stage::NOW);
            return None;
        }
        Some(sampling)
    }

    /// Takes the next step if the last has ended.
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
            }
            key_search.reason = Reason::Home;
        }
        self.step_ends_at = now + STEP_TIMEOUT;
        let sample = std::mem::take(&mut self.sample);
        let displaced =
            sample.iter().map(|&at| &per_key[at]).filter(|it| it.cell != cluster.home(it.hash));
        match commonest(displaced.map(|it| it.cell)).next() {
            Some((cell, count)) if 2 * count > sample.len() => {
                unlocated(per_key).for_each(|key_search| key_search.guess(cell));
            }
            // The set may have gathered at that very home.
            None if !sample.is_empty() && self.samples == 1 && self.take_sample(per_key) => {}
            _ => unlocated(per_key).for_each(|key_search| key_search.stage = Stage::NOW),
        }
    }

    /// Adds to the keys that are `ready`, which are sorted. Each cell that signs have named is also asked for the
    /// keys that go elsewhere on a guess or a hint, since that costs little, and they may be wrong.
    pub fn add_guesses(&mut self, per_key: &[KeySearch], ready: &mut Vec<(CellId, u32)>) {
        let count = ready.len();
        for cell in std::mem::take(&mut self.signed_cells) {
            let is_unsure = |it: &KeySearch| {
                matches!(it.reason, Reason::Guess | Reason::Hint) && it.stage == Stage::NOW
            };
            let others = (0..).zip(per_key).filter(|(_, it)| it.cell != cell && is_unsure(it));
            ready.extend(others.map(|(position, _)| (cell, position)));
        }
        if ready.len() > count {
            ready.sort_unstable();
        }
    }

    /// Chooses the keys of as few homes as will do. Says whether enough are unlocated to be worth it.
    fn take_sample(&mut self, per_key: &mut [KeySearch]) -> bool {
        if unlocated(per_key).count() < SET_KEYS_MIN {
            return false;
        }
        self.samples += 1;
        let mut homes = commonest(unlocated(per_key).map(|key_search| key_search.cell));
        while self.sample.len() < SAMPLE_KEYS_MIN
            && let Some((home, _)) = homes.next()
        {
            for (position, key_search) in per_key.iter_mut().enumerate() {
                if key_search.stage == Stage::Unlocated && key_search.cell == home {
                    key_search.direct_to(home, Reason::Sample);
                    self.sample.push(position);
                }
            }
        }
        true
    }
}

fn unlocated(per_key: &mut [KeySearch]) -> impl Iterator<Item = &mut KeySearch> {
    per_key.iter_mut().filter(|key_search| key_search.stage == Stage::Unlocated)
}

/// Each cell with its count, the highest first.
fn commonest(cells: impl Iterator<Item = CellId>) -> std::vec::IntoIter<(CellId, usize)> {
    let mut cells = Vec::from_iter(cells);
    cells.sort_unstable();
    let mut counts = Vec::from_iter(cells.chunk_by(PartialEq::eq).map(|it| (it[0], it.len())));
    counts.sort_by_key(|&(_, count)| Reverse(count));
    counts.into_iter()
}
