//! The items that a cell sends away for its own sake: cold ones to make room (`room`), guests whose room writes need
//! (`give_back`), and hot ones to keep the read limit (`shed`, `levelling`). One batch is under way at a time.

use std::collections::BTreeMap;

use huddle_wire::policy::Reason;
use huddle_wire::{CellId, KeyHash};

use super::Plan;
use crate::Holdings;
use crate::move_history::{Motive, MoveHistory};

/// Being shed counts as this many recent moves, so that the item isn't gathered straight back.
/// Measured: `journal/read-limit.md`.
const SHED_MOVES: u8 = 2;

#[derive(Debug, Default)]
pub(super) struct Evictions {
    /// Items chosen and not yet planned: where each goes, and its reads a second.
    chosen: BTreeMap<KeyHash, (CellId, f32)>,
    /// Whether those are guests whose room is given back.
    gives_back: bool,
    /// Items in plans, and their reads a second.
    leaving: BTreeMap<KeyHash, f32>,
}

impl Evictions {
    pub fn choose(&mut self, hash: KeyHash, target: CellId, reads_per_second: f32) {
        self.gives_back = false;
        self.chosen.insert(hash, (target, reads_per_second));
    }

    /// Replaces what was chosen with these guests. If there are none, only earlier guests are dropped.
    pub fn give_back(&mut self, guests: Vec<(KeyHash, CellId)>) {
        if self.gives_back || !guests.is_empty() {
            self.chosen = guests.into_iter().map(|(hash, cell)| (hash, (cell, 0.0))).collect();
            self.gives_back = true;
        }
    }

    pub fn guests_chosen(&self) -> usize {
        if self.gives_back { self.chosen.len() } else { 0 }
    }

    /// How many guests are in moves that haven't ended.
    pub fn guests_leaving(&self) -> usize {
        if self.gives_back { self.leaving.len() } else { 0 }
    }

    pub fn permits_wanted(&self) -> usize {
        self.chosen.len()
    }

    pub fn is_idle(&self) -> bool {
        self.chosen.is_empty() && self.leaving.is_empty()
    }

    /// `seconds` is the coordinator's clock.
    pub fn plan(&mut self, seconds: u32, permits: usize, holdings: &impl Holdings) -> Vec<Plan> {
        let mut plans = BTreeMap::new();
        let reason = if self.gives_back { Reason::GiveBack } else { Reason::Evict };
        let chosen = std::iter::from_fn(|| self.chosen.pop_first()).take(permits);
        for (hash, (target, reads_per_second)) in chosen {
            let Some(held) = holdings.item(hash) else { continue };
            self.leaving.insert(hash, reads_per_second);
            let before = MoveHistory::of(held.tag);
            let added = if reads_per_second > 0.0 { SHED_MOVES } else { 0 };
            let recent_moves = before.recent_moves_at(seconds) + added;
            let history = MoveHistory {
                moved_at_seconds: seconds,
                recent_moves,
                motive: Motive::Unanchored,
                reads_per_second,
                ..before
            };
            let plan = || Plan::new(target, reason);
            plans.entry(target).or_insert_with(plan).items.push((hash, history.pack()));
        }
        plans.into_values().collect()
    }

    /// An item's move is over, one way or the other. Returns its reads a second if it was shed.
    pub fn ended(&mut self, hash: KeyHash) -> f32 {
        self.leaving.remove(&hash).unwrap_or(0.0)
    }
}
