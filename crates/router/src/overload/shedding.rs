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
