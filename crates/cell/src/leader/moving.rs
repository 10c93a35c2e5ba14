//! The items in this cell's moves that have no verdict yet.

use huddle_wire::{KeyHash, Time};
use rustc_hash::FxHashMap;

use crate::base::Base;
use crate::state::{ItemKey, State, charge_bytes};

/// No move begins while this much is on offer. Every offer may be repeated in one turn, and a link
/// must be able to queue them all.
const BYTES_MAX: u64 = 8 << 20;

#[derive(Debug, Default)]
pub(crate) struct Moving {
    items: FxHashMap<KeyHash, Transit>,
    bytes: u64,
}

#[derive(Debug, Default)]
struct Transit {
    bytes: u64,
    frozen_until: Time,
}

impl Moving {
    /// What a new leader inherits.
    pub(super) fn resume(base: &Base) -> Self {
        let mut moving = Self::default();
        let undecided = base.state.outgoing.values().filter(|open| open.verdict.is_none());
        for item in undecided.flat_map(|open| open.items()) {
            moving.insert(KeyHash::of(&item.key), stored_bytes(base, &item.key), Time::ZERO);
        }
        moving
    }

    pub(super) fn insert(&mut self, hash: KeyHash, bytes: u64, frozen_until: Time) {
        let transit = self.items.entry(hash).or_default();
        *transit = Transit { bytes: transit.bytes + bytes, frozen_until };
        self.bytes += bytes;
    }

    pub(super) fn remove(&mut self, hash: KeyHash) {
        self.bytes -= self.items.remove(&hash).map_or(0, |transit| transit.bytes);
    }

    pub(super) fn contains(&self, hash: KeyHash) -> bool {
        self.items.contains_key(&hash)
    }

    pub(super) fn count(&self) -> usize {
        self.items.len()
    }

    pub(super) fn room_bytes(&self) -> u64 {
        BYTES_MAX.saturating_sub(self.bytes)
    }

    /// Whether a write to the item should be turned away, so that its move can end.
    pub fn is_frozen(&self, now: Time, hash: KeyHash) -> bool {
        self.items.get(&hash).is_some_and(|transit| now < transit.frozen_until)
    }
}

pub(super) fn stored_bytes(base: &Base, key: &[u8]) -> u64 {
    let header = State::header(base.replica.table(), ItemKey::new(key));
    header.map_or(charge_bytes(key, None), |header| header.charge_bytes(key))
}
