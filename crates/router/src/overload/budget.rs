//! A token bucket for extra requests, like gRPC's throttle on retries and hedges.
//!
//! One dead or paused server needs a few extra requests at once, and the full bucket pays for them.
//! When everything is late they would only add to the load, and the bucket runs dry.
//!
//! Replies refill it as well as time, so it isn't a `huddle_base::TokenBucket`.

use std::time::Duration;

use huddle_base::Time;

/// This many replies pay for one extra request. Guessed.
const REPLIES_PER_REQUEST: i64 = 20;
/// So does this much time, so that a router that gets no replies still tries. Guessed.
const TIME_PER_REQUEST: Duration = Duration::from_millis(200);
/// The most extra requests that can be saved up. Guessed: more than one server is ever owed.
const REQUESTS_MAX: i64 = 64;
const CREDIT_MAX: i64 = REQUESTS_MAX * REPLIES_PER_REQUEST;

#[derive(Debug)]
pub(crate) struct Budget {
    /// In replies. It is negative after spending more than there was.
    credit: i64,
    /// The time up to which credit has been given.
    credited_until: Time,
}

impl Budget {
    pub fn full(now: Time) -> Self {
        Self { credit: CREDIT_MAX, credited_until: now }
    }

    /// A read has been answered.
    pub fn earn(&mut self) {
        self.credit = CREDIT_MAX.min(self.credit + 1);
    }

    /// Pays for `requests` if anything is left, and says whether it did.
    pub fn try_spend(&mut self, now: Time, requests: usize) -> bool {
        let periods = (now - self.credited_until).as_micros() / TIME_PER_REQUEST.as_micros();
        if periods > 0 {
            self.credit = CREDIT_MAX.min(self.credit + periods as i64 * REPLIES_PER_REQUEST);
            self.credited_until = now;
        }
        let can_pay = self.credit > 0;
        if can_pay {
            self.credit -= requests as i64 * REPLIES_PER_REQUEST;
        }
        can_pay
    }
}
