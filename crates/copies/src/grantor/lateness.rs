//! Holders that keep writes waiting get no copies for a while.
//!
//! One pause counts once, however many revocations it delays. So a leader that was itself paused
//! doesn't turn all its holders away, and have their reads come back to it. Nor does a leader
//! to which most holders are late again and again: it is then the leader that is full.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::RouterId;

/// A confirmation is late after this long. Guessed: far more than a busy server needs.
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
pub(super) struct Lateness {
    pauses: BTreeMap<RouterId, Pauses>,
    are_most_late: bool,
}

#[derive(Debug)]
struct Pauses {
    count: u32,
    last_at: Time,
}

impl Lateness {
    /// A revocation has ended after `waited`.
    pub fn note(&mut self, now: Time, holder: RouterId, waited: Duration) {
        if waited < LATE_AFTER {
            return;
        }
        let pauses = self.pauses.entry(holder).or_insert(Pauses { count: 1, last_at: now });
        if now - pauses.last_at >= MEMORY {
            *pauses = Pauses { count: 1, last_at: now };
        } else if now - pauses.last_at >= ONE_PAUSE {
            *pauses = Pauses { count: pauses.count + 1, last_at: now };
        }
    }

    /// Call it at each tick, with the length of the roster.
    pub fn review(&mut self, now: Time, holders: usize) {
        self.pauses.retain(|_, pauses| now - pauses.last_at < MEMORY);
        let often_late = self.pauses.values().filter(|it| it.count >= PAUSES_MAX - 1);
        self.are_most_late = often_late.count() > FEW_HOLDERS.max(holders / 2);
    }

    pub fn is_barred(&self, now: Time, holder: RouterId) -> bool {
        let is_often_late = |it: &Pauses| it.count >= PAUSES_MAX && now - it.last_at < MEMORY;
        !self.are_most_late && self.pauses.get(&holder).is_some_and(is_often_late)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_barred_beside(late_holders: u64) -> bool {
        let mut lateness = Lateness::default();
        let at = |pause| Time::ZERO + ONE_PAUSE * pause;
        for pause in 1..=PAUSES_MAX {
            (0..late_holders).for_each(|id| lateness.note(at(pause), RouterId(id), LATE_AFTER));
        }
        lateness.review(at(PAUSES_MAX), 20);
        lateness.is_barred(at(PAUSES_MAX), RouterId(0))
    }

    #[test]
    fn nobody_is_barred_while_most_holders_are_late() {
        assert_eq!([1, 10, 11].map(is_barred_beside), [true, true, false]);
    }
}
