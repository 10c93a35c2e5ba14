//! Gathers the steps of many moves into one log entry, a *round*, and decides when to end it.
//!
//! A log entry costs six messages, three syncs and a dozen wake-ups, whatever is in it. Making a
//! step wait for others to share its entry has a cost too: its items stay scattered meanwhile. When
//! to stop waiting is the dynamic TCP acknowledgement problem (Dooly, Goldman and Scott), a form of
//! rent-or-buy. A round ends at the first of these:
//!
//! - the visits that its waiting has cost add up to the price of a round;
//! - the log has lately been quiet, so that no other step is likely to come (a token bucket);
//! - a client's write is about to be synced, which the round can share;
//! - one of its steps has waited as long as its [`Pace`] allows;
//! - it is large enough to delay reads while it is applied.
//!
//! Nothing here is durable. A leader that is replaced drops its round, and other cells repeat
//! whatever it had not answered.

use std::time::Duration;

use huddle_base::{Time, TokenBucket};
use huddle_copies::Claim;
use huddle_state::{Command, Step};
use huddle_wire::policy::Reason;

/// What a round's waiting may be estimated to cost. A round costs about a dozen visits, but the
/// estimates are low by half or more, since they rest on a set's first few reads. Measured
/// (journal/loud-sets.md). The three intervals below are measured in journal/cheap-moves.md.
const PRICE_VISITS: f32 = 5.0;
/// A busy log takes a round at most this often, unless it pays its price or shares a write.
const INTERVAL: Duration = Duration::from_millis(200);
/// Sharing a write saves the syncs but not the frames, so such rounds keep this far apart.
const SHARING_INTERVAL: Duration = Duration::from_millis(50);
/// Rounds keep this far apart while the log is quiet.
const QUIET_INTERVAL: Duration = Duration::from_millis(20);
/// The log is quiet until it is this far ahead of one sync every [`INTERVAL`]. Derived: 50 syncs,
/// which is about what one set's arrival takes.
const QUIET_CREDIT: Duration = Duration::from_secs(10);
/// Ordered steps wait this long for each step that the last round had, so that an operator who
/// gives one order at a time waits for nobody. Guessed.
const ORDERED_WAIT_PER_STEP: Duration = Duration::from_millis(20);
/// How long a step that only cleans up after a move may wait. Guessed: a third of the time after
/// which another cell asks again.
const CLEANUP_WAIT: Duration = Duration::from_millis(700);
/// A round that the log refused is offered again after this long. Guessed.
const REFUSED_WAIT: Duration = Duration::from_millis(5);
/// A round ends at this size. Derived: applying it then takes about as long as two queries.
const BYTES_MAX: usize = 64 << 10;
/// It also ends at this many items, for the same reason.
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
    /// It only cleans up after a move, so nobody waits for it.
    Cleanup,
}

impl Pace {
    /// The pace of a move of items.
    pub fn of(reason: Reason, rent_per_second: f32) -> Self {
        match reason {
            Reason::Order | Reason::Homing | Reason::GiveBack => Self::Ordered,
            Reason::Gather | Reason::Evict => Self::Paying(rent_per_second),
        }
    }
}

/// The steps that wait for the next entry, and when the last entries were made.
#[derive(Debug, Default)]
pub(crate) struct Round {
    open: Open,
    last_ended_at: Time,
    last_steps: u32,
    /// Each sync costs [`INTERVAL`].
    syncs: TokenBucket,
}

#[derive(Debug)]
struct Open {
    steps: Vec<Step>,
    /// One for each step.
    claims: Vec<Claim>,
    items: usize,
    bytes: usize,
    due: Time,
    /// What waiting costs, in visits a second, and what it had cost by `rent_at`.
    rent_per_second: f32,
    rent_visits: f32,
    rent_at: Time,
    was_refused: bool,
}

impl Default for Open {
    fn default() -> Self {
        Self {
            steps: Vec::new(),
            claims: Vec::new(),
            items: 0,
            bytes: 0,
            due: Time::NEVER,
            rent_per_second: 0.0,
            rent_visits: 0.0,
            rent_at: Time::ZERO,
            was_refused: false,
        }
    }
}

impl Open {
    /// All of the steps, unless the round grew past its size while the log refused it. Several
    /// directories in one entry might not fit in a frame.
    fn steps_in_one_entry(&self) -> usize {
        let mut bytes = 0;
        let fills_entry = |step: &Step| {
            bytes += step.rough_bytes();
            bytes >= BYTES_MAX
        };
        self.steps.iter().position(fills_entry).map_or(self.steps.len(), |last| last + 1)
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
}

impl Round {
    pub fn add(&mut self, now: Time, (step, claim): (Step, Claim), pace: Pace) {
        self.open.items += step.items();
        self.open.bytes += step.rough_bytes();
        self.open.steps.push(step);
        self.open.claims.push(claim);
        let is_quiet = self.syncs.debt(now) < QUIET_CREDIT;
        let after_last = |wait: Duration| self.last_ended_at + wait.min(INTERVAL);
        let due = match pace {
            _ if self.open.was_refused => self.open.due,
            _ if self.is_full() => now,
            Pace::Now => now,
            Pace::Ordered => after_last(ORDERED_WAIT_PER_STEP * self.last_steps),
            Pace::Paying(_) if is_quiet => after_last(QUIET_INTERVAL),
            Pace::Paying(rent) => after_last(INTERVAL).min(self.open.pay_rent(now, rent)),
            Pace::Cleanup => now + CLEANUP_WAIT,
        };
        self.open.due = self.open.due.min(due);
    }

    pub fn is_full(&self) -> bool {
        self.open.items >= ITEMS_MAX || self.open.bytes >= BYTES_MAX
    }

    /// Whether the log has no room for it, so that no new work should begin.
    pub fn was_refused(&self) -> bool {
        self.open.was_refused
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
        let ends = !self.open.steps.is_empty() && (now >= self.open.due || may_share);
        if shares_write || ends {
            self.syncs.spend(now, INTERVAL);
            // So that the log counts as quiet soon after a busy period.
            self.syncs.limit_debt(now, QUIET_CREDIT + 2 * INTERVAL);
        }
        if !ends {
            return;
        }
        let count = self.open.steps_in_one_entry();
        let later = self.open.steps.split_off(count);
        let command = Command::Round(std::mem::take(&mut self.open.steps));
        match (propose(&command), command) {
            (false, Command::Round(mut steps)) => {
                steps.extend(later);
                self.open.steps = steps;
                (self.open.due, self.open.was_refused) = (now + REFUSED_WAIT, true);
            }
            _ => {
                let later = later.into_iter().zip(self.open.claims.split_off(count));
                (self.open, self.last_ended_at) = (Open::default(), now);
                self.last_steps = count as u32;
                later.for_each(|step| self.add(now, step, Pace::Now));
            }
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.open.due
    }
}
