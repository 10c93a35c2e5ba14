//! Items whose moves were cancelled by a write, and when each may be offered again.
//!
//! A move takes a tenth of a second or so, and fails if its item is written meanwhile. The sets that
//! are read most are also written most, so a first conflict is retried at once. An item that is
//! written all the time would never get through, so the wait doubles with each further conflict
//! (exponential backoff). Other items that are bound for the same cell don't wait.
//!
//! It holds only the last few seconds' conflicts, and an item has one move at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::{Time, backoff};
use huddle_wire::KeyHash;

/// The wait after a second conflict in a row. Derived: about as long as one attempt.
const WAIT_MIN: Duration = Duration::from_millis(100);
/// The longest wait. Guessed: failed attempts then cost less than a write a second does.
const WAIT_MAX: Duration = Duration::from_secs(3);
/// Conflicts are no longer counted this long after the wait. Derived: longer than an attempt.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Conflicts {
    by_item: BTreeMap<KeyHash, Conflict>,
}

#[derive(Clone, Copy, Debug)]
struct Conflict {
    retries: u32,
    retry_at: Time,
}

impl Conflicts {
    pub fn record(&mut self, now: Time, hash: KeyHash) {
        let again = |conflict: &mut Conflict| {
            conflict.retries = conflict.retries.saturating_add(1);
            conflict.retry_at = now + backoff(WAIT_MIN, WAIT_MAX, conflict.retries);
        };
        let first = Conflict { retries: 0, retry_at: now };
        self.by_item.entry(hash).and_modify(again).or_insert(first);
    }

    pub fn has(&self, hash: KeyHash) -> bool {
        self.by_item.contains_key(&hash)
    }

    pub fn holds(&self, now: Time, hash: KeyHash) -> bool {
        self.by_item.get(&hash).is_some_and(|conflict| now < conflict.retry_at)
    }

    pub fn forget_old(&mut self, now: Time) {
        self.by_item.retain(|_, conflict| now < conflict.retry_at + FORGOTTEN_AFTER);
    }
}
