//! Gathers the steps of many moves into one log entry, a *round*, and decides when to end it.
//!
//! A log entry costs six messages, three syncs and a dozen wake-ups, whatever is in it. A step that
//! waits for company costs too: its items stay scattered meanwhile. When to stop waiting is the
//! dynamic TCP acknowledgement problem (Dooly, Goldman and Scott), a form of rent-or-buy. A round
//! ends at the first of these:
//!
//! - the visits that its waiting has cost add up to the price of a round;
//! - its most impatient step has waited as long as its [`Pace`] allows;
//! - a client's write is about to be synced, which the round can share;
//! - it is large enough to delay reads while it is applied.
//!
//! Nothing here is durable. A leader that is replaced drops its round, and other cells repeat
//! whatever it had not answered.

use std::time::Duration;

use huddle_wire::Time;
use huddle_wire::policy::Reason;

use crate::state::{Command, Step};

/// What a round costs, with the frames and the feed that follow it. Measured (journal/cheap-moves.md).
const PRICE_VISITS: f32 = 64.0;
/// Steps that queries pay for end a round at most this often, unless they pay its price. Measured.
const INTERVAL: Duration = Duration::from_millis(200);
/// Sharing a write saves the syncs but not the frames, so rounds keep this far apart. Measured.
const SHARING_INTERVAL: Duration = Duration::from_millis(60);
/// Ordered steps wait this long for each step that the last round had, so that an operator who
/// gives one order at a time waits for nobody. Guessed.
const ORDERED_WAIT_PER_STEP: Duration = Duration::from_millis(20);
/// How long a step that only tidies up may wait. Guessed: a third of the time after which another
/// cell asks again.
const TIDYING_WAIT: Duration = Duration::from_millis(700);
/// A round that the log refused is offered again after this long. Guessed.
const REFUSED_WAIT: Duration = Duration::from_millis(5);
/// A round ends at either size. Derived: applying it then takes about as long as two queries.
const BYTES_MAX: usize = 64 << 10;
const ITEMS_MAX: usize = 256;

/// How soon a step is wanted.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Pace {
    /// Clients may be waiting for it, as while slots have no home.
    Now,
    /// An operator or a drain waits for it.
    Ordered,
    /// Queries pay so many visits a second until its move has ended.
    Paying(f32),
    /// It only tidies up.
    Tidying,
}

impl Pace {
    /// The pace of a move of items.
    pub fn of(reason: Reason, rent_per_second: f32) -> Self {
        match reason {
            Reason::Order | Reason::Homing => Self::Ordered,
            Reason::Gather | Reason::Evict => Self::Paying(rent_per_second),
        }
    }
}

/// The steps that wait for the next entry.
#[derive(Debug)]
pub(crate) struct Round {
    steps: Vec<Step>,
    items: usize,
    bytes: usize,
    due: Time,
    /// What waiting costs, in visits a second, and what it had cost by `rent_at`.
    rent_per_second: f32,
    rent_visits: f32,
    rent_at: Time,
    last_ended_at: Time,
    last_steps: u32,
    was_refused: bool,
}

impl Default for Round {
    fn default() -> Self {
        Self::after(Time::ZERO, 0)
    }
}

impl Round {
    fn after(last_ended_at: Time, last_steps: u32) -> Self {
        Self {
            steps: Vec::new(),
            items: 0,
            bytes: 0,
            due: Time::NEVER,
            rent_per_second: 0.0,
            rent_visits: 0.0,
            rent_at: last_ended_at,
            last_ended_at,
            last_steps,
            was_refused: false,
        }
    }

    pub fn add(&mut self, now: Time, step: Step, pace: Pace) {
        self.items += step.items();
        self.bytes += step.rough_bytes();
        self.steps.push(step);
        let due = match pace {
            _ if self.was_refused => self.due,
            _ if self.is_full() => now,
            Pace::Now => now,
            Pace::Ordered => {
                self.last_ended_at + INTERVAL.min(ORDERED_WAIT_PER_STEP * self.last_steps)
            }
            Pace::Paying(rent) => (self.last_ended_at + INTERVAL).min(self.pay_rent(now, rent)),
            Pace::Tidying => now + TIDYING_WAIT,
        };
        self.due = self.due.min(due);
    }

    /// Adds to what waiting costs, and says when that will have reached the price.
    fn pay_rent(&mut self, now: Time, rent_per_second: f32) -> Time {
        self.rent_visits += self.rent_per_second * (now - self.rent_at).as_secs_f32();
        self.rent_at = now;
        // It comes from another cell. `max` also gets rid of what isn't a number.
        self.rent_per_second += rent_per_second.max(0.0);
        let seconds = (PRICE_VISITS - self.rent_visits).max(0.0) / self.rent_per_second;
        now + Duration::try_from_secs_f32(seconds).unwrap_or(INTERVAL).min(INTERVAL)
    }

    pub fn is_full(&self) -> bool {
        self.items >= ITEMS_MAX || self.bytes >= BYTES_MAX
    }

    /// Whether the log has no room for it, so that no new work should begin.
    pub fn was_refused(&self) -> bool {
        self.was_refused
    }

    /// Ends the round if it is due, and if `propose` gets it into the log. `shares_write` says that
    /// a client's write is about to be synced.
    pub fn end_if_due(
        &mut self,
        now: Time,
        shares_write: bool,
        propose: impl FnOnce(&Command) -> bool,
    ) {
        let may_share = shares_write && now >= self.last_ended_at + SHARING_INTERVAL;
        if self.steps.is_empty() || (now < self.due && !may_share) {
            return;
        }
        let count = self.steps.len() as u32;
        let command = Command::Round(std::mem::take(&mut self.steps));
        match (propose(&command), command) {
            (false, Command::Round(steps)) => {
                (self.steps, self.due, self.was_refused) = (steps, now + REFUSED_WAIT, true);
            }
            _ => *self = Self::after(now, count),
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.due
    }
}
