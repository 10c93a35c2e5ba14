//! Tells a ping that has been on its way for longer than a lease, as over a link that loses packets.
//!
//! Its sender has long stepped down, or has been answered by the other follower. A promise would only delay an
//! election, so the pong makes none, and says so. A wrong guess therefore costs no more than a lost ping does.

use std::time::Duration;

use huddle_base::{Time, stretched};

/// The quickest ping of a term.
#[derive(Default)]
pub(crate) struct LatePings {
    term: u64,
    /// On the leader's clock.
    sent: Time,
    arrived: Time,
}

impl LatePings {
    /// How much longer than the quickest this ping has taken, at least.
    pub fn delay_of(&mut self, now: Time, term: u64, sent: Time) -> Duration {
        let delay = (now - self.arrived).saturating_sub(stretched(sent - self.sent));
        if term != self.term || delay.is_zero() {
            *self = Self { term, sent, arrived: now };
            return Duration::ZERO;
        }
        delay
    }
}
