//! Items that have moved twice or more in a row, and must stay a while before they move again.
//!
//! Recent moves raise the price of the next, but a hot item pays any rent in milliseconds, and
//! would move faster than a busy router can follow it. So this is the one rule kept in seconds.
//! It holds only the last few seconds' arrivals, which the move budget bounds.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::KeyHash;

/// The wait after a second move in a row, and after any later one. Guessed.
const SECOND_MOVE_WAIT: Duration = Duration::from_secs(1);
const LATER_MOVE_WAIT: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct Cooldowns {
    until: BTreeMap<KeyHash, Time>,
}

impl Cooldowns {
    /// A first move may have followed a poor guess at the anchor, so it can be put right at once.
    pub fn begin(&mut self, now: Time, hash: KeyHash, recent_moves: u8) {
        let wait = match recent_moves {
            0 | 1 => return,
            2 => SECOND_MOVE_WAIT,
            _ => LATER_MOVE_WAIT,
        };
        self.until.insert(hash, now + wait);
    }

    pub fn holds(&self, now: Time, hash: KeyHash) -> bool {
        self.until.get(&hash).is_some_and(|&until| now < until)
    }

    pub fn forget_ended(&mut self, now: Time) {
        self.until.retain(|_, until| now < *until);
    }
}
