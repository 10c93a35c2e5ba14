//! The cell's own deletes, for an expiry, an eviction or a flush, try again until the item's copies are gone.
//!
//! A holder takes a revocation for a write, and asks for the item again. If it got it, no try might ever find it without
//! a copy. So the item is claimed from the first try to the last, and its holders are told that there is no copy.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{SeededMap, Time, probe};
use huddle_copies::Claim;
use huddle_wire::KeyHash;

use super::Copies;
use crate::log::context::Context;

/// A delete that isn't tried again for this long has been abandoned. Derived: longer than a holder waits for a copy.
const ABANDONED_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Deletes {
    /// Each with its last try.
    waiting: SeededMap<KeyHash, (Claim, Time)>,
    review_at: Time,
}

impl Deletes {
    pub fn forget_abandoned(&mut self, now: Time) {
        if now >= self.poll_timeout() {
            self.waiting.retain(|_, (_, tried_at)| now - *tried_at < ABANDONED_AFTER);
            self.review_at = now + ABANDONED_AFTER / 4;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn poll_timeout(&self) -> Time {
        if self.is_empty() { Time::NEVER } else { self.review_at }
    }
}

impl Copies {
    /// Whether the item's delete may be proposed in this turn. If not, its copies are revoked, for the next try.
    pub fn clear_for_delete(&mut self, now: Time, context: &mut Context, key: &[u8]) -> bool {
        let item = KeyHash::of(key);
        if planted::is_on(Bug::ExpireWithoutRevoking) {
            return true;
        }
        let is_revoking = self.is_revoking(&[item]);
        if !is_revoking && !self.is_held(item) {
            self.deletes.waiting.remove(&item);
            return true;
        }
        let claim = self.claim(&[item]);
        if !is_revoking {
            probe::hit("cell: an expired item still had copies");
            self.revoke(now, context, [&claim]);
        }
        if !planted::is_on(Bug::RefillVictims) {
            self.deletes.waiting.insert(item, (claim, now));
        }
        false
    }

    pub fn is_to_be_deleted(&self, item: KeyHash) -> bool {
        self.deletes.waiting.contains_key(&item)
    }
}
