//! An owner tells heralds of the sessions that it wants fenced, until they are, or have answered after all.
//!
//! All owners turn to the same few cells, so that many fences share their frames and links. Two *standing* heralds
//! hear each report. Since those may be down, each repeat also goes to the next two of the other cells.

use std::collections::BTreeSet;

use huddle_wire::copies::{Ending, FenceMessage, Silence};
use huddle_wire::{CellId, KeyHash, Map};

use super::actions::Outbox;

/// Derived: a herald has by then asked all four cells of a panel that was silent at first.
const FIRST_REPEAT_TICKS: u32 = 6;
/// The gap doubles up to this. Guessed.
pub(super) const REPEAT_TICKS_MAX: u32 = 24;

#[derive(Debug, Default)]
pub(super) struct Reports {
    open: BTreeSet<(Ending, Silence)>,
    /// For how long some have been.
    ticks: u32,
}

impl Reports {
    /// Takes all that hold at this tick.
    pub fn renew(&mut self, open: BTreeSet<(Ending, Silence)>, map: &Map, outbox: &mut Outbox) {
        let earlier = std::mem::replace(&mut self.open, open);
        self.ticks = if earlier.is_disjoint(&self.open) { 0 } else { self.ticks.wrapping_add(1) };
        if self.open.is_empty() {
            return;
        }
        let is_repeat = [FIRST_REPEAT_TICKS, 2 * FIRST_REPEAT_TICKS].contains(&self.ticks)
            || self.ticks > 0 && self.ticks.is_multiple_of(REPEAT_TICKS_MAX);
        let mut heralds = heralds_of(map, &BTreeSet::new(), 0);
        if is_repeat {
            let earlier_repeats =
                u32::from(self.ticks > FIRST_REPEAT_TICKS) + self.ticks / REPEAT_TICKS_MAX;
            heralds.extend(heralds_of(map, &heralds, earlier_repeats));
        }
        let misses = if is_repeat { self.ticks / FIRST_REPEAT_TICKS } else { 0 };
        for &(ending, silence) in self.open.iter().filter(|it| is_repeat || !earlier.contains(it)) {
            for &herald in &heralds {
                outbox.send(herald, misses, FenceMessage::Spread(ending, silence));
            }
        }
    }
}

/// Two cells that are far apart, since the silent holder may have led one. Each turn moves both on by one.
fn heralds_of(map: &Map, except: &BTreeSet<CellId>, turn: u32) -> BTreeSet<CellId> {
    let cells =
        Vec::from_iter(map.live_cells().map(|(cell, _)| cell).filter(|it| !except.contains(it)));
    let first = KeyHash::of(&[0; 8]).0 as u32 as usize + turn as usize;
    let places = [first, first + cells.len() / 2].map(|it| it.checked_rem(cells.len()));
    places.into_iter().flatten().map(|place| cells[place]).collect()
}
