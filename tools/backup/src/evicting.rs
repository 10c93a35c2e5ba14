//! Writing to a cluster that evicts.
//!
//! Invariants: no write is sent for which a cell might have to evict a key that was there before; and
//! a load fails if any cell has evicted during it, or is about to, since the items that go may be its own.

use std::sync::OnceLock;

use anyhow::ensure;

pub const CURE: &str = "Raise the capacity or maxmemory, add a cell, or set maxmemory-policy to \
    noeviction meanwhile";

/// The reply to `HUDDLE.CLUSTER ROOM`.
pub type Rooms = Vec<(u16, i64, bool, u64, u64)>;

#[derive(Default)]
pub struct Evicting {
    /// Before the first write.
    start: OnceLock<Rooms>,
}

impl Evicting {
    pub fn has_no_policy(&self) -> bool {
        self.start.get().is_some_and(Vec::is_empty)
    }

    pub fn has_keys_at_stake(&self) -> bool {
        self.start.get().is_none_or(|cells| cells.iter().any(|it| it.2))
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
        let least = cells.iter().map(|it| it.1.max(0) as u64).min();
        Ok(least.filter(|_| self.has_keys_at_stake()).unwrap_or(u64::MAX))
    }
}
