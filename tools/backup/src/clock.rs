//! The time by which the cluster's keys expire. No tool judges an expiry by its own machine's time of day.

use std::time::{Duration, Instant};

use huddle_base::UnixMillis;

/// How far Redis's clock may be from the cluster's. Guessed: a thousand times what NTP leaves.
pub const SKEW_MILLIS_MAX: i64 = 1000;

/// One reading of the cluster's time, carried forward by the monotonic clock.
#[derive(Clone, Copy)]
pub struct Clock {
    /// What it was at some instant between the other two.
    pub time: UnixMillis,
    pub asked: Instant,
    pub answered: Instant,
}

/// Expiries travel as times of day, so they mean something else on the other side.
#[derive(Debug, thiserror::Error)]
#[error(
    "Redis's clock is {:.1} s {} the cluster's, so keys would expire early or late: set the \
     clocks right",
    .0.abs() as f64 / 1000.0,
    if *.0 > 0 { "ahead of" } else { "behind" }
)]
pub struct Skewed(i64);

impl Clock {
    /// The cluster's time is no later than this now.
    pub fn latest(self) -> UnixMillis {
        self.after(self.asked.elapsed())
    }

    /// Nor is it earlier than this.
    pub fn earliest(self) -> UnixMillis {
        self.after(self.answered.elapsed())
    }

    fn after(self, span: Duration) -> UnixMillis {
        self.time.plus(span.as_millis() as i64)
    }

    /// Fails if the time that `ask` gets from Redis is far from the cluster's.
    pub fn check(
        self,
        ask: impl FnOnce() -> anyhow::Result<Option<UnixMillis>>,
    ) -> anyhow::Result<()> {
        let (earliest, theirs, latest) = (self.earliest(), ask()?, self.latest());
        match theirs.map(|it| it.0 - it.clamp(earliest, latest).0) {
            Some(skew) if skew.abs() > SKEW_MILLIS_MAX => Err(Skewed(skew).into()),
            _ => Ok(()),
        }
    }
}
