//! A token bucket whose tokens are spans of time: the generic cell rate algorithm.
//!
//! Each piece of work costs the time that it takes at the allowed rate, and the bucket refills as
//! time passes. Only the instant at which it will be full again is kept. The caller decides how large
//! a debt may be, which is the size of a burst.

use std::time::Duration;

use crate::Time;

/// It starts full.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    full_at: Time,
}

impl TokenBucket {
    /// How long it will take to be full again.
    pub fn debt(&self, now: Time) -> Duration {
        self.full_at - now
    }

    /// Pays for some work, whatever the debt.
    pub fn spend(&mut self, now: Time, cost: Duration) {
        self.full_at = self.full_at.max(now) + cost;
    }

    /// Pays off some of the debt at once.
    pub fn refund(&mut self, amount: Duration) {
        self.full_at = Time::ZERO + (self.full_at - Time::ZERO).saturating_sub(amount);
    }

    /// Forgives any debt above `debt_max`.
    pub fn limit_debt(&mut self, now: Time, debt_max: Duration) {
        self.full_at = self.full_at.min(now + debt_max);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_pays_a_debt_off_and_saves_nothing_up() {
        let seconds = Duration::from_secs;
        let at = |time| Time::ZERO + seconds(time);
        let mut bucket = TokenBucket::default();
        bucket.spend(at(100), seconds(2));
        bucket.spend(at(101), seconds(5));
        assert_eq!(bucket.debt(at(101)), seconds(6));
        bucket.limit_debt(at(101), seconds(4));
        assert_eq!([102, 200].map(|time| bucket.debt(at(time))), [seconds(3), Duration::ZERO]);
    }
}
