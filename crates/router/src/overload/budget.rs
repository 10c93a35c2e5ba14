//! A token bucket for extra requests, like gRPC's throttle on retries and hedges.
//!
//! One dead or paused server needs a few extra requests at once, and the full bucket pays for them.
//! When everything is late they would only add to the load, and the bucket runs dry.

use std::time::Duration;

use huddle_base::{Time, TokenBucket};

/// This much time pays for one extra request, so that a router that gets no replies still tries. Guessed.
const TIME_PER_REQUEST: Duration = Duration::from_millis(200);
/// So do this many replies. Guessed.
const REPLIES_PER_REQUEST: u32 = 20;
/// The most extra requests that can be saved up. Guessed: more than one server is ever owed.
const REQUESTS_MAX: u32 = 64;

/// It starts full.
#[derive(Debug, Default)]
pub(crate) struct Budget(TokenBucket);

impl Budget {
    /// A read has been answered.
    pub fn earn(&mut self) {
        self.0.refund(TIME_PER_REQUEST / REPLIES_PER_REQUEST);
    }

    /// Pays for `requests` if one is left, and says whether it did.
    pub fn try_spend(&mut self, now: Time, requests: usize) -> bool {
        let can_pay = self.0.debt(now) <= TIME_PER_REQUEST * (REQUESTS_MAX - 1);
        if can_pay {
            self.0.spend(now, TIME_PER_REQUEST * requests as u32);
        }
        can_pay
    }
}
