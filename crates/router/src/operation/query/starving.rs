//! A query's part in `overload::starvation`: it asks to begin, and says which of its cells were slow.

use std::collections::BTreeSet;

use huddle_base::Time;
use rand::Rng;

use super::{Query, count_cells};
use crate::operation::key_search::{KeySearch, Stage};
use crate::operation::search::Search;
use crate::overload::SLOW_AFTER;
use crate::shared::Shared;

/// A query that has received this much may be slow for its size alone. Guessed.
const RECEIVED_BYTES_MAX: usize = 1 << 20;

/// How many cells the query is to report on. None if it must be refused.
pub(super) fn admit(now: Time, search: &Search, shared: &mut Shared) -> Option<usize> {
    if !shared.cluster.is_in_crowd() {
        return Some(0);
    }
    let cells = count_cells(&search.per_key, shared.cluster.map().cells.len()) as usize;
    let chance = shared.cluster.random.random();
    shared.common.starvation.write().admits(now, cells, chance).then_some(cells)
}

impl Query {
    /// Reports once, when it is answered or old enough. Call it before taking a reply, which may be late.
    pub fn report_slow_cells(&mut self, now: Time, shared: &Shared) {
        let began_at = self.search.began_at;
        if self.unreported_cells == 0 || (self.unanswered > 0 && now - began_at < SLOW_AFTER) {
            return;
        }
        let cells = std::mem::take(&mut self.unreported_cells);
        if self.unanswered == 0 || self.value_bytes < RECEIVED_BYTES_MAX {
            let is_open =
                |it: &&KeySearch| !matches!(it.stage, Stage::Done | Stage::DuplicateOf(_));
            let slow =
                BTreeSet::from_iter(self.search.per_key.iter().filter(is_open).map(|it| it.cell));
            let all_cells = shared.cluster.live_cells;
            shared.common.starvation.write().observe(now, began_at, cells, slow, all_cells);
        }
    }
}
