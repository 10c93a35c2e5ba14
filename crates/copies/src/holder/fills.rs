//! Copies whose values come in the background, and not in a query's reply.
//!
//! A *fill* fetches an item's first copy. A *refill* replaces one that had paid and was revoked: the
//! leader sends the new value after the write. Queries may wait for either.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_wire::control;
use huddle_wire::limits::REFILL_KEYS_MAX;
use huddle_wire::snapshot::Origin;
use huddle_wire::{CellId, KeyHash};

use super::Copies;
use crate::sharing::Signal;

/// A fill waits this long for others to share its message. Guessed: a loud set's next reads.
const FILL_DELAY: Duration = Duration::from_millis(5);
/// A refill that hasn't come after this long is given up. Guessed: longer than a full leader
/// takes, since it stays full until its copies count.
const REFILL_TIMEOUT: Duration = Duration::from_millis(400);

#[derive(Clone, Copy)]
pub(super) struct Refill {
    pub until: Time,
    /// Whether it replaces a copy that a write has revoked. Otherwise it is the item's first.
    follows_write: bool,
}

impl Copies {
    /// Whether a fill or a refill of the item is on the way.
    pub fn is_refilling(&self, now: Time, cell: CellId, hash: KeyHash) -> bool {
        self.refill(now, cell, hash).is_some()
    }

    /// The same, if a write has revoked the copy: this is no first fill.
    pub fn is_being_written(&self, now: Time, cell: CellId, hash: KeyHash) -> bool {
        self.refill(now, cell, hash).is_some_and(|refill| refill.follows_write)
    }

    fn refill(&self, now: Time, cell: CellId, hash: KeyHash) -> Option<Refill> {
        self.leases.get(&cell)?.refilling.get(&hash).copied().filter(|refill| now < refill.until)
    }

    /// Whether the router is waiting for a lease or a copy from this cell's leader.
    pub fn awaits_leader(&self, now: Time, cell: CellId) -> bool {
        self.leases.get(&cell).is_some_and(|lease| {
            lease.is_overdue(now) || lease.refilling.values().any(|refill| now < refill.until)
        })
    }

    /// Whether a visit for this one item, from each query that reads it, would crowd its owner.
    pub fn would_crowd_owner(&self, hash: KeyHash, query_keys: usize) -> bool {
        self.chooser.would_crowd_owner(hash, query_keys)
    }

    /// The same, if each asked that cell for all of its keys.
    pub fn set_crowds_owner(&self, hash: KeyHash) -> bool {
        self.chooser.set_crowds_owner(hash)
    }

    /// Has `signal` raised at the next refill or renewal.
    pub fn raise_at_next_news(&mut self, signal: &Arc<Signal>) {
        if !self.waiting_routers.iter().any(|it| Arc::ptr_eq(it, signal)) {
            self.waiting_routers.push(Arc::clone(signal));
        }
    }

    /// Has a copy that is wanted fetched in the background, so that the query needn't go to the
    /// leader for it. It doesn't if that has been refused, since a leader fills only from memory.
    pub fn fill_later(&mut self, now: Time, cell: CellId, hash: KeyHash, key: &[u8]) -> bool {
        let lease = self.leases.entry(cell).or_default();
        if self.chooser.was_refused(hash) || lease.to_fill.len() >= REFILL_KEYS_MAX {
            return lease.to_fill.len() >= REFILL_KEYS_MAX;
        }
        self.fill(now, cell, hash, key);
        true
    }

    /// Adds a key to the next request to `cell`, if that has room.
    pub fn fill(&mut self, now: Time, cell: CellId, hash: KeyHash, key: &[u8]) {
        let lease = self.leases.entry(cell).or_default();
        if lease.to_fill.len() < REFILL_KEYS_MAX {
            lease.to_fill.push(Bytes::copy_from_slice(key));
            lease
                .refilling
                .insert(hash, Refill { until: now + REFILL_TIMEOUT, follows_write: false });
            self.due = self.due.min(now + FILL_DELAY);
        }
    }

    /// The keys to ask each cell for.
    pub fn take_fills(&mut self) -> Vec<(CellId, Vec<Bytes>)> {
        let waiting = self.leases.iter_mut().filter(|(_, lease)| !lease.to_fill.is_empty());
        waiting.map(|(&cell, lease)| (cell, std::mem::take(&mut lease.to_fill))).collect()
    }

    /// The caller is asking `cell` for refills of these keys.
    pub fn await_refills(&mut self, now: Time, cell: CellId, keys: &[Bytes]) {
        let refill = Refill { until: now + REFILL_TIMEOUT, follows_write: true };
        let awaited = keys.iter().map(|key| (KeyHash::of(key), refill));
        self.leases.entry(cell).or_default().refilling.extend(awaited);
    }

    /// Takes the answer to a request for a refill.
    pub fn refilled(&mut self, now: Time, cell: CellId, key: &[u8], copy: Option<control::Refill>) {
        let hash = KeyHash::of(key);
        let was_asked = self.leases.get_mut(&cell).and_then(|lease| lease.refilling.remove(&hash));
        if copy.is_none() {
            self.chooser.refused(hash);
        }
        if let Some(control::Refill { stamp, value, age }) = copy
            && was_asked.is_some()
            && self.accepts(now, cell, stamp)
        {
            self.keep(Origin { cell, age }, hash, key, &value);
        }
        self.wake_waiting_routers();
    }

    pub(super) fn wake_waiting_routers(&mut self) {
        self.waiting_routers.drain(..).for_each(|signal| signal.raise());
    }
}
