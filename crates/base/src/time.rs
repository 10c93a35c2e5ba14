//! Time, as protocol logic sees it: an argument, never a system call.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Leases and permits assume that no clock runs more than this much faster than another. Guessed:
/// far more than working hardware drifts.
pub const CLOCK_DRIFT_PERCENT_MAX: u32 = 2;

/// A reading of one process's monotonic clock. Readings of different processes don't compare.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time {
    /// Microseconds since an arbitrary origin.
    pub micros: u64,
}

impl Time {
    /// Earlier than every reading.
    pub const ZERO: Self = Self { micros: 0 };
    /// Later than every reading.
    pub const NEVER: Self = Self { micros: u64::MAX };
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        let micros = u64::try_from(span.as_micros()).unwrap_or(u64::MAX);
        Self { micros: self.micros.saturating_add(micros) }
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.micros.saturating_sub(earlier.micros))
    }
}

/// A time of day, in milliseconds since 1970 began. Only items' expiries depend on it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct UnixMillis(pub i64);

impl UnixMillis {
    /// Later than every reading.
    pub const NEVER: Self = Self(i64::MAX);

    /// So much later, or earlier if `millis` is negative.
    #[must_use]
    pub fn plus(self, millis: i64) -> Self {
        Self(self.0.saturating_add(millis))
    }

    /// Zero if `earlier` is in fact later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0).max(0) as u64)
    }
}

/// One process's time of day, as an offset from its monotonic clock. The offset changes when
/// somebody sets the time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WallClock {
    /// Microseconds since 1970 began, less the monotonic clock's reading.
    pub offset_micros: i64,
}

impl WallClock {
    /// The time of day when the monotonic clock reads `now`.
    #[inline]
    pub fn at(self, now: Time) -> UnixMillis {
        UnixMillis(self.offset_micros.saturating_add_unsigned(now.micros).div_euclid(1000))
    }

    /// The first reading of the monotonic clock at which the time of day is `time`.
    pub fn when(self, time: UnixMillis) -> Time {
        let micros = i128::from(time.0) * 1000 - i128::from(self.offset_micros);
        Time { micros: micros.clamp(0, i128::from(u64::MAX)) as u64 }
    }
}

/// What a server knows of the time of day, from the clocks of its cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CellClock {
    /// The time is no earlier than this shows.
    pub earliest: WallClock,
    /// It may be so much later. This is zero unless the clocks disagree, and none is known to be right.
    pub doubt_millis: i64,
    /// How far ahead of `earliest` any other server is known to take keys for expired.
    pub lead_millis: i64,
    /// How many times an operator had accepted the clocks, before they were last compared.
    pub clocks_accepted: u64,
}

impl CellClock {
    /// That of a server which has compared no clocks yet.
    pub const UNKNOWN: Self = Self {
        earliest: WallClock { offset_micros: 0 },
        doubt_millis: 1 << 50,
        lead_millis: 0,
        clocks_accepted: 0,
    };

    /// The time is no later than this shows.
    pub fn latest(self) -> WallClock {
        let doubt_micros = self.doubt_millis.saturating_mul(1000);
        WallClock { offset_micros: self.earliest.offset_micros.saturating_add(doubt_micros) }
    }

    /// The possible times of day when the monotonic clock reads `now`.
    #[inline]
    pub fn at(self, now: Time) -> TimeSpan {
        let earliest = self.earliest.at(now);
        TimeSpan { earliest, latest: earliest.plus(self.doubt_millis) }
    }
}

/// The times of day that it may be. Nothing expires by a later one than the first, and nothing counts
/// as alive that may have expired by the last. They are mostly the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeSpan {
    /// The first.
    pub earliest: UnixMillis,
    /// The last.
    pub latest: UnixMillis,
}

impl TimeSpan {
    /// A time that is in no doubt.
    pub fn exactly(time: UnixMillis) -> Self {
        Self { earliest: time, latest: time }
    }

    /// The same, if it may also be as late as `time`.
    #[must_use]
    pub fn through(self, time: UnixMillis) -> Self {
        Self { latest: self.latest.max(time), ..self }
    }

    /// How far its ends are apart.
    pub fn doubt_millis(self) -> i64 {
        self.latest.0.saturating_sub(self.earliest.0)
    }
}

/// How long to wait so that `span` has surely passed on every other clock.
pub fn stretched(span: Duration) -> Duration {
    span + span * CLOCK_DRIFT_PERCENT_MAX / 100
}

/// How long one may count on before `span` can have passed on any other clock.
pub fn shrunk(span: Duration) -> Duration {
    span - span * CLOCK_DRIFT_PERCENT_MAX / 100
}

/// A wait that starts at `first` and doubles with each failure after the first, up to `most`.
pub fn backoff(first: Duration, most: Duration, failures: u32) -> Duration {
    first.saturating_mul(2_u32.saturating_pow(failures.saturating_sub(1))).min(most)
}
