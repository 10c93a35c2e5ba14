//! Promise 4, against the limits in the latest map that any server has had.
//!
//! No server has ever held more than the capacity: an old disk could bring back any earlier state.
//! And in no 60 seconds of true time do more items change owner than the budget allows at their
//! end. Each copy that is sent to a server's bundles counts as its part of a move.

use std::collections::{BTreeMap, VecDeque};

use huddle_wire::bundles::COPIES_PER_PERMIT;
use huddle_wire::control::CellStatus;
use huddle_wire::{CellId, Map, Promised};

use super::{Checked, Promise, ensure};
use crate::world::{Micros, SECOND};

pub(super) struct Limits {
    /// The operator has never asked for more than this.
    founding: Promised,
    promised: Promised,
    map_version: u64,
    peak_bytes: BTreeMap<CellId, u64>,
    moved_total: BTreeMap<CellId, u64>,
    /// When each of the last minute's items was released.
    released_at: VecDeque<Micros>,
    /// When each of its copies was sent.
    pub pushed_at: VecDeque<Micros>,
}

impl Limits {
    pub fn new(founding: Promised) -> Self {
        let (moved_total, released_at) = Default::default();
        Self {
            founding,
            promised: founding,
            map_version: 0,
            peak_bytes: BTreeMap::new(),
            moved_total,
            released_at,
            pushed_at: VecDeque::new(),
        }
    }

    /// The operator is about to ask for this capacity, which may be more than ever before.
    pub fn allow_capacity(&mut self, bytes: u64) {
        self.founding.capacity_bytes = self.founding.capacity_bytes.max(bytes);
    }

    pub fn note_map(&mut self, now: Micros, map: &Map) -> Checked {
        if map.version <= self.map_version {
            return Ok(());
        }
        (self.map_version, self.promised) = (map.version, map.promised);
        self.check(now)
    }

    /// Takes what a replica holds and what has left its cell, and returns how many moves are new.
    /// A salvaged cell releases nothing new: its disk's last Releases have been counted, or else are taken back.
    pub fn note_replica(
        &mut self,
        now: Micros,
        status: &CellStatus,
        is_salvaged: bool,
    ) -> Checked<u64> {
        let peak = self.peak_bytes.entry(status.id).or_default();
        *peak = status.bytes.max(*peak);
        let known = self.moved_total.entry(status.id).or_default();
        let new = status.moved.saturating_sub(*known);
        *known += new;
        let new = if is_salvaged { 0 } else { new };
        self.released_at.extend((0..new).map(|_| now));
        self.check(now).map(|()| new)
    }

    /// A recovery has given up the cell's history. What its salvaged disk holds is noted anew.
    pub fn forget(&mut self, cell: CellId) {
        self.peak_bytes.remove(&cell);
        self.moved_total.remove(&cell);
    }

    /// Takes the bytes of a server's bundles. They are only in memory, so no old disk can
    /// bring them back.
    pub fn note_bundles(&self, status: &CellStatus) -> Checked {
        let capacity_bytes = status.capacity_bytes.min(self.promised.capacity_bytes);
        let fits =
            status.bundles.bytes == 0 || status.bytes + status.bundles.bytes <= capacity_bytes;
        ensure(fits, Promise::Capacity, || format!("its bundles pass {capacity_bytes}: {status:?}"))
    }

    fn check(&mut self, now: Micros) -> Checked {
        let capacity_bytes = self.promised.capacity_bytes.min(self.founding.capacity_bytes);
        let peak = self.peak_bytes.values().copied().max().unwrap_or(0);
        ensure(peak <= capacity_bytes, Promise::Capacity, || {
            format!("a server has held {peak} bytes, of {capacity_bytes}")
        })?;
        while self.released_at.pop_front_if(|at| *at + 60 * SECOND < now).is_some() {}
        while self.pushed_at.pop_front_if(|at| *at + 60 * SECOND < now).is_some() {}
        let copied = self.pushed_at.len().div_ceil(COPIES_PER_PERMIT as usize);
        let moved = (self.released_at.len() + copied) as u64;
        let budget = self.promised.move_budget.min(self.founding.move_budget);
        ensure(moved <= budget, Promise::Budget, || {
            format!("{moved} moves in a minute, of {budget}")
        })
    }
}
