//! A backup's pause, for its cut. No commit enters the log, no item is swept or gathered, and prepared shares give way.

use std::time::Duration;

use huddle_base::Time;

/// How often shares are made to give way. Guessed: half of the time for which one may be in the way.
const REVIEW_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Debug, Default)]
pub(crate) struct Pause {
    until: Option<Time>,
    review_at: Time,
}

impl Pause {
    pub fn is_on(&self) -> bool {
        self.until.is_some()
    }

    /// It lasts until the first [`Self::review`] from `until` on.
    pub fn set(&mut self, now: Time, until: Time) {
        self.until = Some(until);
        self.review_at = self.review_at.min(until).min(now + REVIEW_INTERVAL);
    }

    /// Ends it if it has run out. Says whether it was time to look.
    pub fn review(&mut self, now: Time) -> bool {
        let is_due = self.poll_timeout() <= now;
        if is_due {
            self.review_at = now + REVIEW_INTERVAL;
            self.until.take_if(|until| *until <= now);
        }
        is_due
    }

    pub fn poll_timeout(&self) -> Time {
        if self.is_on() { self.review_at } else { Time::NEVER }
    }
}
