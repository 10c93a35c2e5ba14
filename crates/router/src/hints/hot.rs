//! The keys that servers have lately announced as *hot*. Any server answers for those, by a look at their owner.
//!
//! A hot key has no copies. So once it is no longer announced, its reads go back to the owner only little by little,
//! and that has time to buy some.

use std::time::Duration;

use huddle_base::{SeededMap, Time};
use huddle_wire::KeyHash;

/// A key counts for this long after its announcement. Derived: owners repeat it each second, and one may be missed.
const HOT_FOR: Duration = Duration::from_millis(2500);
/// It then counts for ever fewer queries, and after this much longer for none. Guessed: several rounds of the market.
const COOLING: Duration = Duration::from_secs(8);
/// Further ones are ignored. Guessed: dozens of groups.
const KEYS_MAX: usize = 8192;

/// Each with the time of its last announcement.
#[derive(Debug, Default)]
pub struct HotKeys {
    announced: SeededMap<KeyHash, Time>,
    latest: Option<Time>,
    swept_at: Time,
}

impl HotKeys {
    /// A server has announced the key.
    pub fn hear(&mut self, now: Time, hash: KeyHash) {
        if now - self.swept_at >= HOT_FOR {
            self.swept_at = now;
            self.announced.retain(|_, at| now - *at < HOT_FOR + COOLING);
        }
        if self.announced.len() < KEYS_MAX || self.announced.contains_key(&hash) {
            self.announced.insert(hash, now);
            self.latest = Some(now);
        }
    }

    /// A look couldn't give it.
    pub fn forget(&mut self, hash: KeyHash) {
        self.announced.remove(&hash);
    }

    /// Whether any key may count.
    #[inline]
    pub fn has_any(&self, now: Time) -> bool {
        self.latest.is_some_and(|at| now - at < HOT_FOR + COOLING)
    }

    /// Whether the key counts for a query that has drawn this number, from zero to one.
    #[inline]
    pub fn has(&self, now: Time, hash: KeyHash, draw: f32) -> bool {
        self.announced.get(&hash).is_some_and(|&at| now - at < HOT_FOR + COOLING.mul_f32(draw))
    }
}
