//! A router as a holder: it asks for the copies that placement's [`CopyChooser`] picks.

use std::time::Duration;

use huddle_base::Time;
use huddle_placement::{CopyChooser, Workload};
use huddle_wire::policy::Terms;
use huddle_wire::{CellId, KeyHash, RouterId};

use super::{Copies, Keeper};

/// The most memory that a router's copies take. Guessed.
const HELD_BYTES_MAX: u64 = 64 << 20;

impl Keeper for CopyChooser {
    /// Guessed.
    const IDLE_MAX: Option<Duration> = Some(Duration::from_secs(20));

    fn keep(&mut self, _: Time, item: KeyHash, _: u64, terms: Option<Terms>) -> Vec<KeyHash> {
        Vec::from_iter(if terms.is_some() { Some(item) } else { self.granted(item) })
    }

    fn excess(&mut self, held_bytes: u64) -> Option<KeyHash> {
        (held_bytes > HELD_BYTES_MAX).then(|| self.drop_coldest())?
    }

    fn wants_refill(&mut self, item: KeyHash, revoked_together: usize) -> bool {
        self.revoked(item, revoked_together)
    }

    fn lose(&mut self, item: KeyHash) {
        self.dropped(item);
    }
}

impl Copies {
    /// It will hold at most so many. `holder` must be new for each incarnation of a process.
    pub fn new(holder: RouterId, copies_max: usize) -> Self {
        Self { enabled: copies_max > 0, ..Self::kept_by(holder, CopyChooser::new(copies_max)) }
    }

    /// Takes a query's items. A holder that never calls this finds nothing loud.
    pub fn count_query(
        &mut self,
        workload: Workload,
        items: impl ExactSizeIterator<Item = KeyHash> + Clone,
    ) {
        self.keeper.count_query(workload, items);
    }

    /// A copy from `cell` has answered a read. The chooser may make that its last.
    #[inline]
    pub fn count_hit(&mut self, now: Time, cell: CellId, hash: KeyHash) {
        self.note_used(now, &[hash]);
        match (self.keeper.hit(hash), self.channels.get_mut(&cell)) {
            (Some(_), Some(channel)) => channel.useful_at = channel.useful_at.map(|at| at.max(now)),
            _ => drop(self.forget(hash)),
        }
    }

    /// Whether to ask `cell` for a copy of an item that is about to be read there.
    #[inline]
    pub fn wants(&mut self, now: Time, cell: CellId, hash: KeyHash) -> bool {
        let asks = self.enabled
            && self.keeper.wants(cell, hash).is_some()
            && !self.is_suspended
            && !self.is_refilling(now, cell, hash);
        if asks {
            self.keeper.asked(hash);
        }
        asks
    }

    /// The cell has advised copying this item.
    pub fn advised(&mut self, cell: CellId, hash: KeyHash) {
        if self.enabled {
            self.keeper.advised(cell, hash);
        }
    }

    /// Whether a visit for this one item, from each query that reads it, would crowd its owner.
    pub fn would_crowd_owner(&self, hash: KeyHash, query_keys: usize) -> bool {
        self.keeper.would_crowd_owner(hash, query_keys)
    }

    /// The same, if each asked that cell for all of its keys.
    pub fn set_crowds_owner(&self, hash: KeyHash) -> bool {
        self.keeper.set_crowds_owner(hash)
    }
}
