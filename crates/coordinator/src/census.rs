//! The coordinator's side of the census (`huddle_wire::census`). It lasts for one leader's term.
//!
//! Invariant: the cells are asked to evict no more than the cluster held beyond its limit at some instant.
//! A cell that doesn't answer counts as empty.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::CellId;
use huddle_wire::census::{Call, Round, Tally};

use crate::SILENCE;

/// The shortest round. Guessed: a cluster passes its limit by what is written in two or three.
pub(crate) const ROUND_MIN: Duration = Duration::from_millis(500);
/// Its multiples spread evenly over all numbers of 64 bits.
const GOLDEN_RATIO: u64 = 0x9E37_79B9_7F4A_7C15;

#[derive(Default)]
pub(crate) struct Census {
    round: Round,
    began_at: Time,
    /// Zero while nothing is counted.
    memory_bytes: u64,
    /// For the cells that answered the last round. Only their answers to this one are known to span its start.
    calls: BTreeMap<CellId, Call>,
    tallies: BTreeMap<CellId, Tally>,
}

impl Census {
    pub fn new(term: u64) -> Self {
        Self { round: (term, 0), ..Self::default() }
    }

    pub fn record(&mut self, cell: CellId, tally: Option<Tally>) {
        if let Some(tally) = tally.filter(|it| it.round == self.round) {
            let key_bytes = if self.calls.contains_key(&cell) { tally.key_bytes } else { 0 };
            let evictable_bytes = tally.evictable_bytes.min(key_bytes);
            self.tallies.insert(cell, Tally { key_bytes, evictable_bytes, ..tally });
        }
    }

    pub fn call(&self, cell: CellId) -> Option<Call> {
        let Self { round, memory_bytes, .. } = *self;
        let first =
            Call { round, memory_bytes, counted_bytes: 0, excess_bytes: 0, rounds_up: false };
        (memory_bytes > 0).then(|| self.calls.get(&cell).copied().unwrap_or(first))
    }

    /// Begins the next round once the `awaited` cells have answered, and says whether it did.
    pub fn advance(
        &mut self,
        now: Time,
        memory_bytes: u64,
        mut awaited: impl Iterator<Item = CellId>,
    ) -> bool {
        let has_all = awaited.all(|cell| self.tallies.contains_key(&cell));
        let has_ended = now - self.began_at >= if has_all { ROUND_MIN } else { SILENCE };
        if memory_bytes == self.memory_bytes && (memory_bytes == 0 || !has_ended) {
            return false;
        }
        self.round.1 += 1;
        // The tallies are of a time at which the former limit held.
        let limit_bytes = if memory_bytes == self.memory_bytes { memory_bytes } else { u64::MAX };
        (self.began_at, self.memory_bytes) = (now, memory_bytes);
        let tallies = std::mem::take(&mut self.tallies);
        let sum = |of: fn(&Tally) -> u64| tallies.values().map(of).map(u128::from).sum::<u128>();
        let evictable = sum(|it| it.evictable_bytes);
        let excess = sum(|it| it.key_bytes).saturating_sub(limit_bytes.into()).min(evictable);
        // Each cell has its turn as often as it has bytes to evict.
        let pick = (evictable * u128::from(self.round.1.wrapping_mul(GOLDEN_RATIO) >> 32)) >> 32;
        let mut passed = 0;
        let call = |(cell, tally): (CellId, Tally)| {
            let part = (excess * u128::from(tally.evictable_bytes)).div_ceil(evictable.max(1));
            let own = passed..passed + u128::from(tally.evictable_bytes);
            let rounds_up = own.contains(&pick);
            passed = own.end;
            let (counted_bytes, excess_bytes) = (tally.key_bytes, part as u64);
            (cell, Call { round: self.round, memory_bytes, counted_bytes, excess_bytes, rounds_up })
        };
        self.calls = tallies.into_iter().map(call).collect();
        true
    }
}
