//! Asking for copies, whose values come in the background.
//!
//! A *fill* asks again for a copy that an earlier session or a peer had. A *refill* replaces one that had paid and was revoked: the
//! leader sends the new value after the write. Reads may wait for that.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_wire::copies::{Granted, Wanted};
use huddle_wire::limits::REFILL_KEYS_MAX;
use huddle_wire::policy::Terms;
use huddle_wire::snapshot::Origin;
use huddle_wire::{CellId, KeyHash};

use super::channels::Refill;
use super::{Copies, Copy};

/// A fill waits this long for others to share its message. Guessed: a loud set's next reads.
const FILL_DELAY: Duration = Duration::from_millis(5);
/// A refill that hasn't come after this long is given up. Guessed: longer than a full leader
/// takes, since it stays full until its copies count.
const REFILL_TIMEOUT: Duration = Duration::from_millis(400);

impl Copies {
    /// Whether a fill or a refill of the item is on the way.
    pub fn is_refilling(&self, now: Time, cell: CellId, hash: KeyHash) -> bool {
        let refill = self.channels.get(&cell).and_then(|it| it.refilling.get(&hash));
        refill.is_some_and(|it| now < it.until)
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
    pub(super) fn revoke(&mut self, now: Time, cell: CellId, items: &[KeyHash]) -> Vec<Wanted> {
        let refill = Refill { until: now + REFILL_TIMEOUT, follows_write: true };
        let mut wanted = Vec::new();
        for &hash in items {
            let Some(Copy { key, origin, .. }) = self.forget(hash) else { continue };
            self.revoked += 1;
            if !self.keeper.wants_refill(hash) || wanted.len() >= REFILL_KEYS_MAX {
                self.keeper.miss_refill(hash);
            } else {
                self.due = self.due.min(refill.until);
                self.channels.entry(cell).or_default().refilling.insert(hash, refill);
                self.held.read().awaited.set(hash, refill.until);
                wanted.push(Wanted { key, version: None, revoked: Some(origin.age.changed) });
            }
        }
        wanted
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
        let copy = granted.and_then(|Granted { stored, age, expires_at, changes, .. }| {
            let stored = stored.or_else(|| {
                probe::hit("holder: a copy was granted again by its version");
                self.earlier_copy(cell, hash, key).filter(|it| it.1 == age.changed).map(|it| it.0)
            })?;
            // Slices would keep the whole frame alive.
            let mut stored = Bytes::from([key, &stored].concat());
            let (key, session) = (stored.split_to(key.len()), self.session.number);
            let effect =
                changes.last().filter(|it| it.index == age.changed).and_then(|it| it.effect);
            let (origin, stamp) = (Origin { cell, age }, effect.map(|it| (it.stamp, now)));
            Some(Copy { key, session, place: 0, stored, origin, expires_at, stamp })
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
    }
}
