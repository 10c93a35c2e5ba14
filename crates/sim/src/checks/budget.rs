//! Promise 4: in no 60 seconds of true time do more items change owner than the budget allows.

use std::collections::{BTreeMap, VecDeque};

use huddle_wire::CellId;

use super::{Checked, Promise, ensure};
use crate::world::{Micros, SECOND};

pub(super) struct Budget {
    limit: u64,
    moved_total: BTreeMap<CellId, u64>,
    /// When each of the last minute's items was released.
    released_at: VecDeque<Micros>,
}

impl Budget {
    pub fn new(limit: u64) -> Self {
        Self { limit, moved_total: BTreeMap::new(), released_at: VecDeque::new() }
    }

    /// Takes a replica's count of the items that have left its cell, and returns how many are new.
    pub fn note(&mut self, now: Micros, cell: CellId, moved_total: u64) -> Checked<u64> {
        let known = self.moved_total.entry(cell).or_default();
        let new = moved_total.saturating_sub(*known);
        *known += new;
        self.released_at.extend((0..new).map(|_| now));
        while self.released_at.pop_front_if(|at| *at + 60 * SECOND < now).is_some() {}
        let (moved, limit) = (self.released_at.len() as u64, self.limit);
        ensure(moved <= limit, Promise::Budget, || {
            format!("{moved} moves in a minute, of {limit}")
        })?;
        Ok(new)
    }
}
