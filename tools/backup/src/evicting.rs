//! Writing to a cluster that evicts.
//!
//! Invariants: no write is sent for which a cell might have to evict a key that was there before; and
//! a load fails if any cell has evicted during it, or is about to, since the items that go may be its own.

use std::sync::OnceLock;

use anyhow::{Context, ensure};
use huddle_wire::dump::Entry;
use huddle_wire::limits::RECORD_OVERHEAD_BYTES;

use crate::headroom::{Headroom, Reservation};

const CURE: &str = "Raise the capacity or maxmemory, add a cell, or set maxmemory-policy to \
    noeviction meanwhile";

/// The reply to `HUDDLE.CLUSTER ROOM`.
pub type Rooms = Vec<(u16, i64, bool, u64, u64)>;

#[derive(Default)]
pub struct Evicting {
    headroom: Headroom,
    /// Before the first write.
    start: OnceLock<Rooms>,
}

impl Evicting {
    /// Room for these encoded entries, whichever cell they go to.
    pub fn reserve(
        &self,
        entries: &[u8],
        mut ask: impl FnMut() -> anyhow::Result<Rooms>,
    ) -> anyhow::Result<Reservation<'_>> {
        let charge = |entry: Entry| {
            let bytes = entry.key.len() + huddle_commands::dump::stored_of(&entry.item).len();
            bytes as u64 + 2 * RECORD_OVERHEAD_BYTES
        };
        let bytes = match self.start.get() {
            Some(cells) if cells.is_empty() => 0,
            _ => huddle_wire::dump::entries(entries.to_vec().into()).flatten().map(charge).sum(),
        };
        (self.headroom.reserve(bytes, || self.check(&ask()?))?)
            .with_context(|| format!("a cell is FULL, and would evict keys to take more. {CURE}"))
    }

    /// Fails if a cell has evicted since the first call. It says how much more may be written.
    pub fn check(&self, cells: &Rooms) -> anyhow::Result<u64> {
        let start = self.start.get_or_init(|| cells.clone());
        for &(cell, room_bytes, may_evict, _, last_eviction) in cells {
            let first_index = start.iter().find(|it| it.0 == cell).map_or(0, |it| it.3);
            ensure!(
                last_eviction <= first_index && !(may_evict && room_bytes < 0),
                "cell {cell} is FULL, and evicts keys, so some may be missing. {CURE}"
            );
        }
        let has_keys_at_stake = start.iter().any(|it| it.2);
        let least = cells.iter().map(|it| it.1.max(0) as u64).min();
        Ok(least.filter(|_| has_keys_at_stake).unwrap_or(u64::MAX))
    }
}
