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
use huddle_wire::policy::Terms;
use huddle_wire::snapshot::Origin;
use huddle_wire::{CellId, KeyHash};

use super::channels::Refill;
use super::{Copies, Copy, Keeper};
use crate::sharing::Signal;

/// A fill waits this long for others to share its message. Guessed: a loud set's next reads.
const FILL_DELAY: Duration = Duration::from_millis(5);
/// A refill that hasn't come after this long is given up. Guessed: longer than a full leader
/// takes, since it stays full until its copies count.
const REFILL_TIMEOUT: Duration = Duration::from_millis(400);

impl<K: Keeper> Copies<K> {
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
            channel.to_fill.push(Wanted {
                key: Bytes::copy_from_slice(key),
                version,
                revoked: None,
            });
            let refill = Refill { until: now + REFILL_TIMEOUT, follows_write: false };
            channel.refilling.insert(hash, refill);
            self.held.read().awaited.set(hash, refill.until);
            channel.useful_at = channel.useful_at.max(Some(now));
            self.due = self.due.min(now + FILL_DELAY);
        }
    }

    /// The item and the version that `cell` last granted, to any session.
    fn earlier_copy(&self, cell: CellId, hash: KeyHash, key: &[u8]) -> Option<(Bytes, u64)> {
        let held = self.held.read();
        let copy =
            held.of_any_session(hash).filter(|it| it.key == key && it.origin.cell == cell)?;
        Some((copy.stored.clone(), copy.origin.age.changed))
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
            let Some(Copy { key, origin, .. }) = self.forget(hash) else { continue };
            self.revoked += 1;
            if !self.keeper.wants_refill(hash, items.len()) || wanted.len() >= REFILL_KEYS_MAX {
                self.keeper.miss_refill(hash);
            } else {
                self.due = self.due.min(refill.until);
                self.channels.entry(cell).or_default().refilling.insert(hash, refill);
                self.held.read().awaited.set(hash, refill.until);
                wanted.push(Wanted { key, version: None, revoked: Some(origin.age.changed) });
            }
        }
        (!wanted.is_empty()).then_some(HolderSays::Fill(wanted))
    }

    /// Without terms, it takes only what it has asked for.
    pub(super) fn take_grant(
        &mut self,
        now: Time,
        (cell, key): (CellId, &[u8]),
        granted: Option<Granted>,
        terms: Option<Terms>,
    ) {
        let hash = KeyHash::of(key);
        let was_asked = self.channels.entry(cell).or_default().refilling.remove(&hash).is_some();
        let granted = granted.filter(|_| was_asked || terms.is_some());
        let copy = granted.and_then(|Granted { stored, age, expires_at, .. }| {
            let stored = stored.or_else(|| {
                probe::hit("holder: a copy was granted again by its version");
                self.earlier_copy(cell, hash, key).filter(|it| it.1 == age.changed).map(|it| it.0)
            })?;
            // Slices would keep the whole frame alive.
            let mut stored = Bytes::from([key, &stored].concat());
            let (key, session) = (stored.split_to(key.len()), self.session.number);
            Some(Copy { key, session, place: 0, stored, origin: Origin { cell, age }, expires_at })
        });
        match copy {
            Some(copy) => self.keep(now, hash, copy, terms),
            None if was_asked && self.forget(hash).is_some() => self.keeper.lose(hash),
            None if was_asked => self.keeper.miss_refill(hash),
            None => {}
        }
        if was_asked {
            self.held.read().awaited.set(hash, Time::ZERO);
        }
        self.wake_waiting_routers();
    }

    pub(super) fn wake_waiting_routers(&mut self) {
        self.waiting_routers.drain(..).for_each(|signal| signal.raise());
    }
}
