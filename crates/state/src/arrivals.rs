//! The versions that the latest items to arrive had in the cells that they came from.
//!
//! A move gives an item a new version, as a write does. With this, a restore that has lost a reply can
//! tell the two apart. It is kept in memory only, so a replica may not know.

use std::collections::VecDeque;

use huddle_wire::{CellId, KeyHash};

/// Guessed: minutes of a cell's usual moves, in 2 MiB.
const ARRIVALS_MAX: usize = 1 << 16;

/// In the order of the log.
#[derive(Debug, Default)]
pub struct Arrivals(VecDeque<Arrival>);

#[derive(Debug)]
struct Arrival {
    index: u64,
    key: KeyHash,
    source: Option<CellId>,
    version: u64,
}

impl Arrivals {
    pub(super) fn note(&mut self, index: u64, key: KeyHash, source: CellId, version: u64) {
        self.push(Arrival { index, key, source: Some(source), version });
    }

    /// The entry that gave the key its version has changed it again, which that version won't show.
    pub(super) fn note_changed(&mut self, index: u64, key: KeyHash) {
        if self.0.back().is_some_and(|it| it.index == index) {
            self.push(Arrival { index, key, source: None, version: 0 });
        }
    }

    /// The key's cell and version before the entry at `index`, if that is known only to have moved it.
    pub fn origin(&self, index: u64, key: KeyHash) -> Option<(CellId, u64)> {
        let entry = self.0.range(self.0.partition_point(|it| it.index < index)..);
        let mut own = entry.take_while(|it| it.index == index).filter(|it| it.key == key);
        // A second is a change, or another key with this hash.
        let only = own.next().filter(|_| own.next().is_none())?;
        Some((only.source?, only.version))
    }

    fn push(&mut self, arrival: Arrival) {
        if self.0.len() == ARRIVALS_MAX {
            self.0.pop_front();
        }
        self.0.push_back(arrival);
    }
}
