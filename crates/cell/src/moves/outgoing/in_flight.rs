//! The items in this leader's offers, from the offer to its decision. Each holds one permit.
//!
//! Invariant: no item is in two offers at once, because callers skip those that are listed here.

use huddle_base::{SeededMap, Time};
use huddle_wire::KeyHash;

/// No move begins while this much is on offer. Derived: every offer may be repeated in one turn,
/// and a link must be able to queue them all.
const BYTES_MAX: u64 = 8 << 20;

#[derive(Debug, Default)]
pub(crate) struct InFlight {
    /// Until when each item's writes are refused.
    items: SeededMap<KeyHash, Time>,
    /// More than `items` holds, if keys share a hash.
    count: usize,
    bytes: u64,
}

impl InFlight {
    pub(super) fn insert(&mut self, hashes: &[KeyHash], bytes: u64, frozen_until: Time) {
        self.items.extend(hashes.iter().map(|&hash| (hash, frozen_until)));
        self.count += hashes.len();
        self.bytes += bytes;
    }

    pub(super) fn remove(&mut self, hashes: &[KeyHash], bytes: u64) {
        hashes.iter().for_each(|hash| _ = self.items.remove(hash));
        self.count -= hashes.len();
        self.bytes -= bytes;
    }

    pub fn contains(&self, hash: KeyHash) -> bool {
        self.items.contains_key(&hash)
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(super) fn room_bytes(&self) -> u64 {
        BYTES_MAX.saturating_sub(self.bytes)
    }

    /// Whether a write to the item should be refused, so that its move can end.
    pub fn is_any_frozen(&self, now: Time, hashes: &[KeyHash]) -> bool {
        hashes.iter().filter_map(|hash| self.items.get(hash)).any(|&until| now < until)
    }

    /// Whether its expiry should wait, for the same reason.
    pub fn is_frozen(&self, now: Time, key: &[u8]) -> bool {
        !self.items.is_empty() && self.is_any_frozen(now, &[KeyHash::of(key)])
    }

    /// Whether any was frozen, and is no longer.
    pub(super) fn has_thawed(&self, now: Time, hashes: &[KeyHash]) -> bool {
        let mut ends = hashes.iter().filter_map(|hash| self.items.get(hash));
        ends.any(|&until| Time::ZERO < until && until <= now)
    }
}
