//! Writing to a cluster that evicts.
//!
//! Invariants: no write is sent for which a cell might have to evict; and a load fails if any cell has
//! evicted during it, as for clients' writes, since the items that went may be its own.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use anyhow::{Context, ensure};
use huddle_wire::dump::Entry;
use huddle_wire::limits::RECORD_OVERHEAD_BYTES;

use crate::headroom::{Headroom, Reservation};

const CURE: &str = "Raise the capacity or maxmemory, add a cell, or set maxmemory-policy to \
    noeviction meanwhile";

/// The reply to `HUDDLE.CLUSTER ROOM`.
pub type Rooms = Vec<(u16, u64, u64, u64)>;

#[derive(Default)]
pub struct Evicting {
    headroom: Headroom,
    /// Each cell's log index before the first write. It is empty if the cluster didn't evict.
    start: OnceLock<BTreeMap<u16, u64>>,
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

    /// Fails if a cell has evicted since the first call. It gives the least room that any has.
    pub fn check(&self, cells: &Rooms) -> anyhow::Result<u64> {
        let start = self.start.get_or_init(|| cells.iter().map(|it| (it.0, it.2)).collect());
        for (cell, _, _, last_eviction) in cells {
            ensure!(
                last_eviction <= start.get(cell).unwrap_or(&0),
                "cell {cell} has evicted keys meanwhile, so some may be missing. {CURE}"
            );
        }
        Ok(cells.iter().map(|it| it.1).min().unwrap_or(u64::MAX))
    }
}
