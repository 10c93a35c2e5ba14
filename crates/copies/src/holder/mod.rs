//! A holder's copies of shared items.
//!
//! Invariants:
//!
//! - Each copy that a query can find was granted to the present session.
//! - A copy has left `held` before its revocation is answered.
//!
//! Which items are worth copying is decided by placement's [`CopyChooser`]. `channels` speaks with the
//! cells, and `fills` fetches values. Queries read `held`, and note what they read in `uncounted`.

mod channels;
mod fills;
mod held;
#[cfg(test)]
mod tests;
mod uncounted;

use std::collections::BTreeMap;
use std::sync::Arc;

use huddle_base::Time;
use huddle_placement::{CopyChooser, Loudness, Workload};
use huddle_wire::copies::Session;
use huddle_wire::{CellId, KeyHash, RouterId};

use crate::sharing::{Lock, Signal};
use channels::Channel;
pub use held::{Copy, Held};
pub use uncounted::Uncounted;

/// The most memory that copies take. Guessed.
const HELD_BYTES_MAX: u64 = 64 << 20;

/// One holder's session, its copies, and its choice of what to copy next.
pub struct Copies {
    enabled: bool,
    /// Whether it asks for no more, because the cluster is starved.
    pub is_suspended: bool,
    session: Session,
    chooser: CopyChooser,
    held: Arc<Lock<Held>>,
    held_bytes: u64,
    revoked: u64,
    channels: BTreeMap<CellId, Channel>,
    /// The siblings with a query that waits for a refill.
    waiting_routers: Vec<Arc<Signal>>,
    due: Time,
}

impl Copies {
    /// It will hold at most so many. `holder` must be new for each incarnation of a process.
    pub fn new(holder: RouterId, copies_max: usize) -> Self {
        let session = Session { holder, number: 1, panels: 0 };
        Self {
            enabled: copies_max > 0,
            is_suspended: false,
            session,
            chooser: CopyChooser::new(copies_max),
            held: Arc::new(Lock::new(Held { session, ..Held::default() })),
            held_bytes: 0,
            revoked: 0,
            channels: BTreeMap::new(),
            waiting_routers: Vec::new(),
            due: Time::NEVER,
        }
    }

    /// How many of its copies have been revoked.
    pub fn revoked(&self) -> u64 {
        self.revoked
    }

    /// How many it holds.
    #[allow(clippy::len_without_is_empty, reason = "only statistics count them")]
    pub fn len(&self) -> usize {
        self.held.read().copies.len()
    }

    /// What queries may read without this.
    pub fn held(&self) -> Arc<Lock<Held>> {
        Arc::clone(&self.held)
    }

    /// The bytes of the keys and values that it holds.
    pub fn bytes(&self) -> u64 {
        self.held_bytes
    }

    /// Gives up every copy.
    pub fn drop_all(&mut self) {
        let cells: Vec<_> = self.channels.keys().copied().collect();
        cells.into_iter().for_each(|cell| self.flush(cell));
    }

    /// When [`Self::take_messages`] next has work.
    pub fn due(&self) -> Time {
        self.due
    }

    /// Takes a query's items. A holder that never calls this finds nothing loud.
    pub fn count_query(
        &mut self,
        workload: Workload,
        items: impl ExactSizeIterator<Item = KeyHash> + Clone,
    ) {
        self.chooser.count_query(workload, items);
    }

    /// A mirror calls this instead, for each read that it answers.
    pub fn count_visit(&mut self) {
        self.chooser.count_visit();
    }

    /// How loud each item has lately been.
    pub fn loudness(&self) -> &Loudness {
        self.chooser.loudness()
    }

    /// A copy from `cell` has answered a read. The chooser may make that its last.
    #[inline]
    pub fn count_hit(&mut self, now: Time, cell: CellId, hash: KeyHash) {
        match (self.chooser.hit(hash), self.channels.get_mut(&cell)) {
            (Some(_), Some(channel)) => channel.useful_at = channel.useful_at.map(|at| at.max(now)),
            _ => drop(self.forget(hash)),
        }
    }

    /// Whether to ask `cell` for a copy of an item that is about to be read there.
    #[inline]
    pub fn wants(&mut self, now: Time, cell: CellId, hash: KeyHash) -> bool {
        let asks = self.enabled
            && self.chooser.wants(cell, hash).is_some()
            && !self.is_suspended
            && !self.is_refilling(now, cell, hash);
        if asks {
            self.chooser.asked(hash);
        }
        asks
    }

    /// The cell has advised copying this item.
    pub fn advised(&mut self, cell: CellId, hash: KeyHash) {
        if self.enabled {
            self.chooser.advised(cell, hash);
        }
    }

    fn keep(&mut self, hash: KeyHash, copy: Copy) {
        self.forget(hash);
        self.held_bytes += (copy.key.len() + copy.value.len()) as u64;
        self.channels.entry(copy.origin.cell).or_default().items.insert(hash);
        self.held.write().copies.insert(hash, copy);
        if let Some(unwanted) = self.chooser.granted(hash) {
            self.forget(unwanted);
        }
        while self.held_bytes > HELD_BYTES_MAX
            && let Some(unwanted) = self.chooser.drop_coldest()
        {
            self.forget(unwanted);
        }
    }

    /// Drops every copy from `cell`.
    fn flush(&mut self, cell: CellId) {
        for hash in std::mem::take(&mut self.channels.entry(cell).or_default().items) {
            self.forget(hash);
            self.chooser.dropped(hash);
        }
    }

    fn forget(&mut self, hash: KeyHash) -> Option<Copy> {
        // Readers are held up only if there is something to remove.
        self.held.read().copies.get(&hash)?;
        let copy = self.held.write().copies.remove(&hash)?;
        self.held_bytes -= (copy.key.len() + copy.value.len()) as u64;
        self.channels.entry(copy.origin.cell).or_default().items.remove(&hash);
        Some(copy)
    }
}
