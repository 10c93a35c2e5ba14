//! When to refuse the oldest work in a queue, after CoDel.
//!
//! Work *lags* by the time from its own arrival to the queue's latest arrival. A batch that came at
//! once never lags, however long it takes: its sender is waiting for it, and is slowed by that. Only
//! a sender that keeps sending, faster than it is served, makes the lag grow.
//!
//! A long lag begins a spell in which only a short one is allowed. So a burst is worked off, and
//! lasting overload leaves almost no backlog behind. A spell ends by itself, so that senders who
//! come straight back when refused can't keep it going.

use std::time::Duration;

use huddle_base::Time;

/// Derived: at 70% of capacity, a backlog of 0.6 s takes 2 s to work off.
const LAG_MAX: Duration = Duration::from_millis(600);
/// Guessed: a few times what a query takes under the limit on bytes in flight.
const LAG_MAX_IN_SPELL: Duration = Duration::from_millis(100);
/// A longer batch has met more than short queues. Measured (`journal/cutoffs.md`): three rounds on full cores.
const QUEUED_BATCH_MAX: Duration = Duration::from_millis(150);
/// Guessed: several times as long as it takes overload to begin the next spell.
const SPELL: Duration = Duration::from_secs(5);
/// A spell of shedding ends early once nothing has been shed for this long, or any stumble just after
/// a surge would cost queries. Guessed: lasting overload sheds many times a second.
const SPELL_ENDS_AFTER: Duration = Duration::from_millis(500);

/// How much room there was while a stream's batch ran, which says how much of the stream's lag is overload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Load {
    /// Nothing is full, so the stream has waited for an election, a lock or a distant server. Refusing it would help nobody.
    Light,
    /// Most queries meet a short queue. That explains a batch's time, unless it was long.
    Queued,
    /// Something is used up.
    Full,
}

impl Load {
    /// The time from which a stream's lag counts after a batch that `took` so long, if it counted `since` before.
    pub fn forgive(self, since: Time, took: Duration, latest_arrival: Time) -> Time {
        match self {
            Self::Light => latest_arrival,
            Self::Queued => latest_arrival.min(since + took.saturating_sub(QUEUED_BATCH_MAX)),
            Self::Full => since,
        }
    }
}

/// Whether overload is being shed. See the module's text.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shedding {
    spell_ends_at: Time,
    shed_at: Time,
}

impl Shedding {
    /// Whether this lag is long enough to begin a spell.
    pub fn shows_overload(lag: Duration) -> bool {
        lag > LAG_MAX
    }

    /// Whether work that lags this much is refused during a spell.
    pub fn is_too_old(lag: Duration) -> bool {
        lag > LAG_MAX_IN_SPELL
    }

    /// Begins a spell, unless one is under way.
    pub fn begin(&mut self, now: Time) {
        if !self.is_in_spell(now) {
            self.spell_ends_at = now + SPELL;
        }
        self.shed_at = self.shed_at.max(now);
    }

    /// Says whether to refuse work that lags this much.
    pub fn sheds(&mut self, now: Time, lag: Duration) -> bool {
        let is_shed = self.is_in_spell(now) && Self::is_too_old(lag);
        if is_shed {
            self.shed_at = self.shed_at.max(now);
        }
        is_shed
    }

    fn is_in_spell(&self, now: Time) -> bool {
        now < self.spell_ends_at && now - self.shed_at <= SPELL_ENDS_AFTER
    }
}

/// Sheds the oldest of the queries that wait for room under a router's limit.
#[derive(Clone, Copy, Debug)]
pub(super) struct Shedder {
    /// None if the router's caller sheds its own backlog.
    shedding: Option<Shedding>,
    /// Whether a query has been shed since the queue was empty.
    pub has_shed: bool,
}

impl Shedder {
    pub fn new(is_on: bool) -> Self {
        Self { shedding: is_on.then(Shedding::default), has_shed: false }
    }

    /// Whether to refuse the oldest query, which came at `arrived_at`.
    pub fn sheds(&mut self, now: Time, arrived_at: Time, latest_arrival: Time) -> bool {
        // Callers who have been refused are known not to wait for their answers.
        let lag = if self.has_shed { now } else { latest_arrival } - arrived_at;
        let is_shed = self.shedding.as_mut().is_some_and(|shedding| {
            if Shedding::shows_overload(lag) {
                shedding.begin(now);
            }
            shedding.sheds(now, lag)
        });
        self.has_shed |= is_shed;
        is_shed
    }
}
