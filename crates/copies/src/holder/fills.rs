//! Asking for copies, whose values come in the background.
//!
//! A *fill* fetches an item's first copy. A *refill* replaces one that had paid and was revoked: the
//! leader sends the new value after the write. Queries may wait for either.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_wire::copies::{Granted, HolderSays, Wanted};
use huddle_wire::limits::REFILL_KEYS_MAX;
use huddle_wire::snapshot::Origin;
use huddle_wire::{CellId, KeyHash};

use super::channels::Refill;
use super::{Copies, Copy};
use crate::sharing::Signal;

/// A fill waits this long for others to share its message. Guessed: a loud set's next reads.
const FILL_DELAY: Duration = Duration::from_millis(5);
/// A refill that hasn't come after this long is given up. Guessed: longer than a full leader
/// takes, since it stays full until its copies count.
const REFILL_TIMEOUT: Duration = Duration::from_millis(400);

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
        self.channels.get(&cell)?.refilling.get(&hash).copied().filter(|refill| now < refill.until)
    }

    /// Whether the holder is waiting for a copy from this cell's leader.
    pub fn awaits_leader(&self, now: Time, cell: CellId) -> bool {
        let channel = self.channels.get(&cell);
        channel.is_some_and(|it| it.refilling.values().any(|refill| now < refill.until))
    }

    /// Whether a visit for this one item, from each query that reads it, would crowd its owner.
    pub fn would_crowd_owner(&self, hash: KeyHash, query_keys: usize) -> bool {
        self.chooser.would_crowd_owner(hash, query_keys)
    }

    /// The same, if each asked that cell for all of its keys.
    pub fn set_crowds_owner(&self, hash: KeyHash) -> bool {
        self.chooser.set_crowds_owner(hash)
    }

    /// Has `signal` raised at the next refill.
    pub fn raise_at_next_news(&mut self, signal: &Arc<Signal>) {
        if !self.waiting_routers.iter().any(|it| Arc::ptr_eq(it, signal)) {
            self.waiting_routers.push(Arc::clone(signal));
        }
    }

    /// Adds a key to the next request to `cell`, if that has room.
    pub fn fill(&mut self, now: Time, cell: CellId, hash: KeyHash, key: &[u8]) {
        let version = self.earlier_copy(cell, hash, key).map(|(_, version)| version);
        let channel = self.channels.entry(cell).or_default();
        if channel.to_fill.len() < REFILL_KEYS_MAX {
            channel.to_fill.push(Wanted { key: Bytes::copy_from_slice(key), version });
            let refill = Refill { until: now + REFILL_TIMEOUT, follows_write: false };
            channel.refilling.insert(hash, refill);
            self.held.read().awaited.set(hash, refill.until);
            channel.useful_at = channel.useful_at.max(Some(now));
            self.due = self.due.min(now + FILL_DELAY);
        }
    }

    /// The value and the version that `cell` last granted, to any session.
    fn earlier_copy(&self, cell: CellId, hash: KeyHash, key: &[u8]) -> Option<(Bytes, u64)> {
        let held = self.held.read();
        let copy = held.copies.get(&hash).filter(|it| it.key == key && it.origin.cell == cell)?;
        Some((copy.value.clone(), copy.origin.age.changed))
    }

    /// Drops the copies, and asks for refills of those that had paid.
    pub(super) fn revoke(
        &mut self,
        now: Time,
        cell: CellId,
        items: &[KeyHash],
    ) -> Option<HolderSays> {
        let refill = Refill { until: now + REFILL_TIMEOUT, follows_write: true };
        let mut wanted = Vec::new();
        for &hash in items {
            let Some(Copy { key, .. }) = self.forget(hash) else { continue };
            self.revoked += 1;
            if self.chooser.revoked(hash, items.len()) && wanted.len() < REFILL_KEYS_MAX {
                self.channels.entry(cell).or_default().refilling.insert(hash, refill);
                self.held.read().awaited.set(hash, refill.until);
                wanted.push(Wanted { key, version: None });
            }
        }
        (!wanted.is_empty()).then_some(HolderSays::Fill(wanted))
    }

    pub(super) fn take_grant(&mut self, cell: CellId, key: &[u8], granted: Option<Granted>) {
        let hash = KeyHash::of(key);
        let was_asked = self.channels.entry(cell).or_default().refilling.remove(&hash).is_some();
        self.held.read().awaited.set(hash, Time::ZERO);
        let copy = granted.filter(|_| was_asked).and_then(|Granted { value, age, expires_at }| {
            // Slices would keep the whole frame alive.
            let value = value.map(|it| Bytes::copy_from_slice(&it)).or_else(|| {
                probe::hit("holder: a copy was granted again by its version");
                self.earlier_copy(cell, hash, key).filter(|it| it.1 == age.changed).map(|it| it.0)
            })?;
            let (key, session) = (Bytes::copy_from_slice(key), self.session.number);
            Some(Copy { key, session, value, origin: Origin { cell, age }, expires_at })
        });
        match copy {
            Some(copy) => self.keep(hash, copy),
            None if was_asked && self.forget(hash).is_some() => self.chooser.dropped(hash),
            None => {}
        }
        self.wake_waiting_routers();
    }

    pub(super) fn wake_waiting_routers(&mut self) {
        self.waiting_routers.drain(..).for_each(|signal| signal.raise());
    }
}
