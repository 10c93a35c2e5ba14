//! The pace at which a message to another cell is repeated.
//!
//! Waits grow exponentially up to a bound. The caller decides when to give up.

use std::time::Duration;

use huddle_base::{Time, backoff};

/// The first and the longest wait for an answer that comes with the other cell's next round.
/// Derived: twice the longest that such a round waits.
const PROMPT: (Duration, Duration) = (Duration::from_millis(400), Duration::from_millis(1600));
/// The same for an answer that only lets a finished move be cleaned up. Derived: it may wait for a
/// round, and for a frame.
const LAZY: (Duration, Duration) = (Duration::from_millis(1900), Duration::from_millis(1900));

/// When to send a message again, and how often it has been sent.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Retry {
    pub sent: u32,
    pub at: Time,
    /// Whether the sender has put it off, so that nobody has failed to answer.
    pub is_put_off: bool,
}

impl Retry {
    pub fn note_sent(&mut self, now: Time) {
        self.wait(now, PROMPT);
    }

    /// The message was sent, and the receiver may delay its answer.
    pub fn note_sent_lazily(&mut self, now: Time) {
        self.wait(now, LAZY);
    }

    pub fn put_off(&mut self, until: Time) {
        (self.at, self.is_put_off) = (until, true);
    }

    fn wait(&mut self, now: Time, (first, longest): (Duration, Duration)) {
        self.sent = self.sent.saturating_add(1);
        (self.at, self.is_put_off) = (now + backoff(first, longest, self.sent), false);
    }
}

/// When to look through many [`Retry`]s next. Most are answered long before they are due.
#[derive(Clone, Copy, Debug)]
pub(super) struct RetryTimer(Time);

impl RetryTimer {
    /// Those that fall due within this of each other are repeated together. Guessed.
    const SPACING: Duration = Duration::from_millis(100);
    pub const OFF: Self = Self(Time::NEVER);

    pub fn fire_by(&mut self, at: Time) {
        self.0 = self.0.min(at);
    }

    /// Sets it for the first of `retries`, which have just been looked through.
    pub fn reset(&mut self, now: Time, retries: impl Iterator<Item = Retry>) {
        self.0 = retries.map(|it| it.at).min().unwrap_or(Time::NEVER).max(now + Self::SPACING);
    }

    pub fn at(self) -> Time {
        self.0
    }
}
