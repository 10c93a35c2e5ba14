//! Holders that keep writes waiting get no lease for a while.
//!
//! One pause counts once, however many revocations it delays. So a leader that was itself paused
//! doesn't turn all its holders away, and have their reads come back to it.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_wire::{RouterId, Time};

/// A confirmation is late after this long. Guessed: far more than a busy gateway needs.
const LATE_AFTER: Duration = Duration::from_millis(150);
/// Late confirmations belong to one pause if they end this close together. Derived: a lease.
const ONE_PAUSE: Duration = Duration::from_millis(600);
/// A holder is barred after this many pauses. Guessed.
const PAUSES_MAX: u32 = 300;
/// Its pauses are forgotten, and so a bar ends, this long after the last. Guessed.
const MEMORY: Duration = Duration::from_secs(20);

/// Only holders of a lease are listed, and only for [`MEMORY`].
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

    pub fn is_barred(&self, now: Time, router: RouterId) -> bool {
        self.0.get(&router).is_some_and(|it| it.count >= PAUSES_MAX && now - it.last_at < MEMORY)
    }
}
