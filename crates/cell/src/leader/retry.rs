//! The pace at which a message to another cell is repeated.

use std::time::Duration;

use huddle_wire::{Time, backoff};

const RETRY_FIRST: Duration = Duration::from_millis(2500);
const RETRY_MAX: Duration = Duration::from_millis(5000);

/// When to say something again, and how often it has been said.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Retry {
    pub sent: u32,
    pub at: Time,
}

impl Retry {
    pub fn note_sent(&mut self, now: Time) {
        self.sent += 1;
        self.at = now + backoff(RETRY_FIRST, RETRY_MAX, self.sent);
    }
}
