//! Holders that keep writes waiting get no copies for a while.
//!
//! One pause counts once, however many revocations it delays. So a leader that was itself paused
//! doesn't turn all its holders away, and have their reads come back to it. Nor does a leader
//! to which most holders are late again and again: it is then the leader that is full.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::RouterId;

/// A confirmation is late after this long. Guessed: far more than a busy gateway needs.
const LATE_AFTER: Duration = Duration::from_millis(150);
/// Late confirmations belong to one pause if they end this close together. Derived: longer than a fence takes.
const ONE_PAUSE: Duration = Duration::from_millis(600);
/// A holder is barred after this many pauses. Guessed.
const PAUSES_MAX: u32 = 3;
/// Up to this many may be barred, however few the others are. Guessed.
const FEW_HOLDERS: usize = 3;
/// Its pauses are forgotten, and so a bar ends, this long after the last. Guessed.
const MEMORY: Duration = Duration::from_secs(20);

/// Only holders that were on the roster are listed, and only for [`MEMORY`].
#[derive(Debug, Default)]
pub(super) struct Lateness(BTreeMap<RouterId, Pauses>);

#[derive(Debug)]
struct Pauses {
    count: u32,
    last_at: Time,
}

impl Lateness {
    /// A revocation has ended after `waited`.
    pub fn note(&mut self, now: Time, router: RouterId, waited: Duration) {
        if waited < LATE_AFTER {
            return;
        }
        self.0.retain(|_, pauses| now - pauses.last_at < MEMORY);
        let pauses = self.0.entry(router).or_insert(Pauses { count: 1, last_at: now });
        if now - pauses.last_at >= ONE_PAUSE {
            *pauses = Pauses { count: pauses.count + 1, last_at: now };
        }
    }

    pub fn is_barred(&self, now: Time, router: RouterId, holders: usize) -> bool {
        let has_paused = |it: &Pauses, count| it.count >= count && now - it.last_at < MEMORY;
        let often_late = self.0.values().filter(|it| has_paused(it, PAUSES_MAX - 1));
        self.0.get(&router).is_some_and(|it| has_paused(it, PAUSES_MAX))
            && often_late.count() <= FEW_HOLDERS.max(holders / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_barred_beside(late_routers: u64) -> bool {
        let mut lateness = Lateness::default();
        let at = |pause| Time::ZERO + ONE_PAUSE * pause;
        for pause in 1..=PAUSES_MAX {
            (0..late_routers).for_each(|id| lateness.note(at(pause), RouterId(id), LATE_AFTER));
        }
        lateness.is_barred(at(PAUSES_MAX), RouterId(0), 20)
    }

    #[test]
    fn nobody_is_barred_while_most_holders_are_late() {
        assert_eq!([1, 10, 11].map(is_barred_beside), [true, true, false]);
    }
}
