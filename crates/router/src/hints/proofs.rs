//! The proofs of release that redirects have lately brought.
//!
//! From a move's Release until its Settle, the target serves an item only to a request that shows
//! the proof. A router that kept just the hint would be sent from the target to the home, to the
//! source and back to the target, on every read.
//!
//! Invariant: a proof is only shown for exactly the key that it came with, since the same move may
//! have staged other keys and not released them. It states a past fact, so its age does no harm.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::{SeededMap, Time};
use huddle_wire::{CellId, KeyHash, MoveId};

/// How long a proof is kept. Guessed: several times as long as a busy target takes to settle a
/// move.
const KEPT_FOR: Duration = Duration::from_secs(2);
/// The most proofs kept. Guessed: forty sets of a hundred keys, and at most 2 MB.
const PROOFS_MAX: usize = 4096;

#[derive(Debug, Default)]
pub(crate) struct Proofs {
    by_hash: SeededMap<KeyHash, (Box<[u8]>, MoveId)>,
    /// Each hash once, with the time that it was first kept.
    by_age: VecDeque<(Time, KeyHash)>,
}

impl Proofs {
    pub fn is_empty(&self) -> bool {
        self.by_age.is_empty()
    }

    pub fn keep(&mut self, now: Time, hash: KeyHash, key: &[u8], proof: MoveId) {
        if self.by_hash.get(&hash).is_some_and(|(_, kept)| *kept == proof) {
            return;
        }
        if self.by_hash.insert(hash, (key.into(), proof)).is_none() {
            self.by_age.push_back((now, hash));
        }
        self.forget_old(now);
    }

    /// The proof to show `cell` for `key`, if there is one.
    pub fn get(&self, hash: KeyHash, key: &[u8], cell: CellId) -> Option<MoveId> {
        let (kept_key, proof) = self.by_hash.get(&hash)?;
        (proof.target == cell && **kept_key == *key).then_some(*proof)
    }

    pub fn forget_old(&mut self, now: Time) {
        while let Some(&(kept_at, hash)) = self.by_age.front()
            && (now - kept_at > KEPT_FOR || self.by_age.len() > PROOFS_MAX)
        {
            self.by_age.pop_front();
            self.by_hash.remove(&hash);
        }
    }
}
