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
/// Guessed: several times as long as it takes overload to begin the next spell.
const SPELL: Duration = Duration::from_secs(5);
/// A spell of shedding ends early once nothing has been shed for this long, or any stumble just after
/// a surge would cost queries. Guessed: lasting overload sheds many times a second.
const SPELL_ENDS_AFTER: Duration = Duration::from_millis(500);

/// Whether overload is being shed. See the module's text.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shedding {
    spell_ends_at: Time,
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
    }

    /// Whether old work is to be refused now.
    pub fn is_in_spell(&self, now: Time) -> bool {
        now < self.spell_ends_at
    }
}

/// Sheds the oldest of the queries that wait for room under a router's limit.
#[derive(Clone, Copy, Debug)]
pub(super) struct Shedder {
    /// None if the router's caller sheds its own backlog.
    shedding: Option<Shedding>,
    /// Whether a query has been shed since the queue was empty.
    pub has_shed: bool,
    shed_at: Time,
}

impl Shedder {
    pub fn new(is_on: bool) -> Self {
        Self { shedding: is_on.then(Shedding::default), has_shed: false, shed_at: Time::ZERO }
    }

    /// Whether to refuse the oldest query, which came at `arrived_at`.
    pub fn sheds(&mut self, now: Time, arrived_at: Time, latest_arrival: Time) -> bool {
        // Callers who have been refused are known not to wait for their answers.
        let lag = if self.has_shed { now } else { latest_arrival } - arrived_at;
        let is_shed = self.shedding.as_mut().is_some_and(|shedding| {
            if Shedding::shows_overload(lag) {
                shedding.begin(now);
            } else if now - self.shed_at > SPELL_ENDS_AFTER {
                *shedding = Shedding::default();
            }
            shedding.is_in_spell(now) && Shedding::is_too_old(lag)
        });
        if is_shed {
            (self.has_shed, self.shed_at) = (true, now);
        }
        is_shed
    }
}
