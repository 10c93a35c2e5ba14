//! The items in this leader's offers, from the offer to its decision. Each holds one permit.
//!
//! Invariant: no item is in two offers at once. Different keys with one hash may be.

use bytes::Bytes;
use huddle_base::{SeededMap, SeededSet, Time};
use huddle_wire::KeyHash;

/// No move begins while this much is on offer. Derived: every offer may be repeated in one turn,
/// and a link must be able to queue them all.
const BYTES_MAX: u64 = 8 << 20;

#[derive(Debug, Default)]
pub(crate) struct InFlight {
    keys: SeededSet<Bytes>,
    /// How many of the keys have each hash, and until when their writes are refused.
    items: SeededMap<KeyHash, (u32, Time)>,
    bytes: u64,
}

impl InFlight {
    pub(super) fn insert<'a>(
        &mut self,
        keys: impl Iterator<Item = &'a Bytes>,
        bytes: u64,
        frozen_until: Time,
    ) {
        for key in keys {
            assert!(self.keys.insert(key.clone()), "an item is in two moves");
            let (count, until) = self.items.entry(KeyHash::of(key)).or_default();
            (*count, *until) = (*count + 1, frozen_until.max(*until));
        }
        self.bytes += bytes;
    }

    pub(super) fn remove<'a>(&mut self, keys: impl Iterator<Item = &'a Bytes>, bytes: u64) {
        for key in keys {
            assert!(self.keys.remove(key), "an item's move has ended twice");
            let hash = KeyHash::of(key);
            match self.items.get_mut(&hash) {
                Some((count @ 2.., _)) => *count -= 1,
                _ => _ = self.items.remove(&hash),
            }
        }
        self.bytes -= bytes;
    }

    pub(super) fn has_key(&self, key: &[u8]) -> bool {
        self.keys.contains(key)
    }

    /// Whether any key with that hash is on offer.
    pub fn contains(&self, hash: KeyHash) -> bool {
        self.items.contains_key(&hash)
    }

    pub fn count(&self) -> usize {
        self.keys.len()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(super) fn room_bytes(&self) -> u64 {
        BYTES_MAX.saturating_sub(self.bytes)
    }

    /// Whether a write to the item should be refused, so that its move can end.
    pub fn is_any_frozen(&self, now: Time, hashes: &[KeyHash]) -> bool {
        hashes.iter().filter_map(|hash| self.items.get(hash)).any(|&(_, until)| now < until)
    }

    /// Whether its expiry should wait, for the same reason.
    pub fn is_frozen(&self, now: Time, key: &[u8]) -> bool {
        !self.items.is_empty() && self.is_any_frozen(now, &[KeyHash::of(key)])
    }

    /// Whether any was frozen, and is no longer.
    pub(super) fn has_thawed(&self, now: Time, hashes: &[KeyHash]) -> bool {
        let mut ends = hashes.iter().filter_map(|hash| self.items.get(hash));
        ends.any(|&(_, until)| Time::ZERO < until && until <= now)
    }
}
