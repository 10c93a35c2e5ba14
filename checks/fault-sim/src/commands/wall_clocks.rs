//! The servers' times of day. They differ, and are set forward and back at any moment.

use huddle_base::{Time, WallClock, probe};
use huddle_history::commands::Span;
use huddle_wire::snapshot::CLOCK_WAIT_MAX;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::scenario::pick;
use crate::world::{MILLISECOND, Micros};

/// The true time of day when a run begins.
const START_UNIX_MILLIS: i64 = 1_800_000_000_000;
/// A server's time of day runs on its drifting monotonic clock from one step to the next. Derived:
/// 1% of the longest pause, with some to spare.
const DRIFT_MILLIS_MAX: i64 = 60;

pub(crate) struct WallClocks {
    /// How far each server's is ahead of the true time.
    errors_millis: Vec<i64>,
    /// The most that a clock is set wrong by.
    error_millis_max: i64,
    /// The least and the most that any error has been.
    errors_seen: Span,
}

impl WallClocks {
    pub fn new(random: &mut SmallRng, servers: usize) -> Self {
        let error_millis_max = pick(random, &[0, 30, 500, 500, 3000, 86_400_000]);
        let mut clocks =
            Self { errors_millis: vec![0; servers], error_millis_max, errors_seen: Span(0, 0) };
        (0..servers / 2).for_each(|_| clocks.set_one(random));
        clocks
    }

    pub fn set_one(&mut self, random: &mut SmallRng) {
        let server = random.random_range(0..self.errors_millis.len());
        let error = random.random_range(-self.error_millis_max..=self.error_millis_max);
        if std::mem::replace(&mut self.errors_millis[server], error) > error {
            probe::hit("sim: a clock was set back");
        }
        self.errors_seen = Span(self.errors_seen.0.min(error), self.errors_seen.1.max(error));
    }

    /// Whether a read may rightly fail, because its key expires between them.
    pub fn may_be_far_apart(&self) -> bool {
        2 * self.error_millis_max > CLOCK_WAIT_MAX.as_millis() as i64
    }

    pub fn leave_one_far_off(&mut self, random: &mut SmallRng) {
        self.errors_millis.fill(0);
        self.set_one(random);
    }

    pub fn true_time(now: Micros) -> i64 {
        START_UNIX_MILLIS + (now / MILLISECOND) as i64
    }

    /// What a server is told, when its monotonic clock reads `reading`.
    pub fn of(&self, server: usize, now: Micros, reading: Time) -> WallClock {
        let unix_micros = (START_UNIX_MILLIS + self.errors_millis[server]) * 1000 + now as i64;
        WallClock { offset_micros: unix_micros - reading.micros as i64 }
    }

    /// Bounds on what any clock read from `start` to `now`.
    pub fn between(&self, start: Micros, now: Micros) -> Span {
        Span(
            Self::true_time(start) + self.errors_seen.0 - DRIFT_MILLIS_MAX,
            Self::true_time(now) + self.errors_seen.1 + DRIFT_MILLIS_MAX,
        )
    }
}
