//! Judges the twins' lives by the true time, while one server's time of day is hours off, steps or drifts. If cells'
//! clocks only differ by fixed amounts, no life may end later than the fastest allows.
//!
//! A time to live runs from some instant of the transaction that gave it. So whatever a client finds must
//! fit one that was given, and that no other had surely replaced.

use std::collections::BTreeMap;

use huddle_base::{Time, WallClock, probe};
use huddle_commands::Reply;
use huddle_router::{Found, Output, Uncommitted};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::clock_plots::Plot;
use super::{LISTS, Transactions, twins};
use crate::scenario::{Scenario, pick};
use crate::world::{MILLISECOND, Micros, SECOND};

/// The true time of day when a run begins.
const START_UNIX_MILLIS: i64 = 1_800_000_000_000;
/// How far a cell's time may be off. Derived: the tolerance of clocks, 1% of the time between two
/// comparisons, and a usual round trip.
const SLACK_MILLIS: i64 = 100;

pub(super) fn true_millis(now: Micros) -> i64 {
    START_UNIX_MILLIS + (now / MILLISECOND) as i64
}

/// The one server whose time of day goes wrong, and how.
pub(crate) struct WrongClock {
    pub(super) server: usize,
    pub(super) since: Micros,
    pub(super) step_millis: i64,
    pub(super) drift_per_mille: i64,
}

impl WrongClock {
    pub fn new(seed: u64) -> Self {
        let random = &mut SmallRng::seed_from_u64(!seed);
        let errors = [(86_400_000, 0), (3_600_000, 0), (1500, 0), (400, 0), (0, 19), (0, 50)];
        let ((step_millis, drift_per_mille), sign) =
            (pick(random, &errors), pick(random, &[-1, 1]));
        Self {
            server: random.random_range(0..6),
            since: random.random_range(0..5 * SECOND) * pick(random, &[0, 1]),
            step_millis: sign * step_millis,
            drift_per_mille: sign * drift_per_mille,
        }
    }

    /// What a server is told, when its monotonic clock reads `reading`.
    pub fn of(&self, server: usize, now: Micros, reading: Time) -> WallClock {
        let age = now.checked_sub(self.since).filter(|_| server == self.server);
        let error_micros =
            age.map_or(0, |age| self.step_millis * 1000 + age as i64 * self.drift_per_mille / 1000);
        let unix_micros = START_UNIX_MILLIS * 1000 + now as i64 + error_micros;
        WallClock { offset_micros: unix_micros - reading.micros as i64 }
    }
}

/// A time to live that a transaction has given, or may have. All times are true ones, in milliseconds.
struct Given {
    life_millis: i64,
    start: i64,
    /// None unless it is known to have been given.
    end: Option<i64>,
}

/// What a client has found of the twins.
#[derive(Clone, Copy, Debug)]
enum Sight {
    Gone,
    Alive,
    ExpiringAt(i64),
}

#[derive(Default)]
pub(crate) struct Lives {
    pub wrong_clock: Option<WrongClock>,
    pub(super) plot: Option<Plot>,
    /// The true time at which right clocks showed zero.
    epoch_millis: i64,
    /// How much sooner and later than by the true time a life may end.
    early_millis: i64,
    late_millis: i64,
    /// When each call began.
    starts: BTreeMap<usize, i64>,
    given: BTreeMap<usize, Given>,
}

impl Lives {
    pub fn plan(scenario: &mut Scenario, seed: u64) -> Self {
        let (mut wrong_clock, plot) = (WrongClock::new(seed), Plot::of(seed));
        plot.inspect(|it| it.plan(scenario, &mut wrong_clock));
        let (early_millis, late_millis) = (SLACK_MILLIS, SLACK_MILLIS);
        Self { wrong_clock: Some(wrong_clock), plot, early_millis, late_millis, ..Self::default() }
    }

    /// For the clocks of [`twins::wall_clock`].
    pub fn of_steady_clocks(seed: u64) -> Self {
        let late_millis = twins::lead_millis_max(seed);
        let early_millis = late_millis + SLACK_MILLIS;
        Self { epoch_millis: START_UNIX_MILLIS, early_millis, late_millis, ..Self::default() }
    }

    pub(super) fn begin(&mut self, call: usize, start: i64, life_millis: Option<i64>) {
        self.starts.insert(call, start);
        // A call that its router didn't take leaves its number to the next.
        self.given.remove(&call);
        self.given
            .extend(life_millis.map(|it| (call, Given { life_millis: it, start, end: None })));
    }

    /// Takes one twin's replies: to `PEXPIRETIME`, and then to what may have changed it.
    fn committed(&mut self, call: usize, end: i64, replies: [Reply; 2]) -> Result<(), String> {
        let sight = match replies[0] {
            Reply::Integer(at @ 0..) => Sight::ExpiringAt(self.epoch_millis + at),
            _ => Sight::Gone,
        };
        let given = self.given.remove(&call);
        self.judge(call, end, sight)?;
        match (given, sight, &replies[1]) {
            (Some(_), _, Reply::Null | Reply::Integer(0)) => {}
            (Some(given), ..) => _ = self.given.insert(call, Given { end: Some(end), ..given }),
            (None, Sight::ExpiringAt(at), Reply::Integer(left))
                if !(self.starts[&call] - self.early_millis..=end + self.late_millis)
                    .contains(&(at - left)) =>
            {
                return Err(format!(
                    "by the true time {end}, an expiry at {at} isn't {left} ms away"
                ));
            }
            _ => {}
        }
        Ok(())
    }

    fn judge(&self, call: usize, end: i64, sight: Sight) -> Result<(), String> {
        let start = self.starts[&call];
        let earlier = self.given.values().filter(|it| it.end.is_some_and(|it| it < start));
        let last_start = earlier.map(|it| it.start).max();
        let expiries =
            self.given.values().filter(|it| it.end.is_none() || it.end >= last_start).map(|it| {
                it.start + it.life_millis - self.early_millis
                    ..=it.end.unwrap_or(end) + it.life_millis + self.late_millis
            });
        let fits = expiries.clone().any(|expiries| match sight {
            Sight::Gone => *expiries.start() <= end,
            Sight::Alive => start <= *expiries.end(),
            Sight::ExpiringAt(at) => expiries.contains(&at) && start - SLACK_MILLIS <= at,
        });
        probe::hit("sim: a life was judged by the true time");
        match fits || last_start.is_none() && matches!(sight, Sight::Gone) {
            true => Ok(()),
            false => Err(format!(
                "by the true time {start} to {end}, {sight:?} fits none of {:?}",
                Vec::from_iter(expiries)
            )),
        }
    }
}

impl Transactions {
    /// Takes the end of a query or of a commit, at this true time.
    pub(super) fn judge_lives(
        &mut self,
        router: usize,
        output: &Output,
        end: i64,
    ) -> Result<(), String> {
        let Some(lives) = &mut self.lives else { return Ok(()) };
        match output {
            Output::Answered(ticket, answered) => {
                let (call, keys) = &self.queries[&(router, *ticket)];
                let mut twins = keys.iter().zip(&answered.found).filter(|it| *it.0 >= LISTS.end);
                twins.try_for_each(|(_, found)| match found {
                    Found::Value(_) => lives.judge(*call, end, Sight::Alive),
                    Found::Absent(_) => lives.judge(*call, end, Sight::Gone),
                    _ => Ok(()),
                })
            }
            Output::Committed(_, Err(Uncommitted::Unknown { .. }), _) => Ok(()),
            Output::Committed(ticket, ended, _) => {
                let call = self.commits[&(router, *ticket)].call;
                let Ok(committed) = ended else {
                    lives.given.remove(&call);
                    return Ok(());
                };
                let reply = |back: usize| {
                    Reply::decode(committed.replies[committed.replies.len() - back].clone())
                };
                lives.committed(call, end, [twins::COUNT + 1, 1].map(reply))
            }
            _ => Ok(()),
        }
    }
}
