//! Telling owners which copies are being read, while the cluster evicts the keys that were used least recently.
//!
//! An owner sees no read that a copy answers. So a holder names each such copy to its owner once an interval,
//! however often it was read. A report may be lost, and no answer depends on it.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{SeededSet, Time};
use huddle_wire::copies::{HolderSays, ToGrantor};
use huddle_wire::service::Victim;
use huddle_wire::{KeyHash, Map};

use super::Copies;

/// The time between a holder's reports. Derived: with 400 holders, they take under 1% of a leader's core.
pub(crate) const USE_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// With this many copies to name, it reports at once. Guessed: that takes a few milliseconds.
const REPORTED_COPIES_MAX: usize = 1 << 15;

#[derive(Default)]
pub(super) struct Uses {
    are_wanted: bool,
    items: SeededSet<KeyHash>,
    report_at: Time,
}

impl Uses {
    pub fn follow_map(&mut self, map: &Map) {
        let policy = map.service.removal_rules().policy;
        self.are_wanted = policy.is_some_and(|it| it.first == Victim::LeastRecent)
            && !planted::is_on(Bug::HideUseOfCopies);
    }

    pub fn due(&self) -> Time {
        if self.items.is_empty() { Time::NEVER } else { self.report_at }
    }
}

impl Copies {
    /// These copies have answered a read.
    #[inline]
    pub(crate) fn note_used(&mut self, now: Time, items: &[KeyHash]) {
        let uses = &mut self.uses;
        if uses.are_wanted && !self.is_closed {
            uses.items.extend(items);
            if uses.items.len() >= REPORTED_COPIES_MAX {
                uses.report_at = now;
            }
            self.due = self.due.min(uses.due());
        }
    }

    /// A report for each cell whose copies were read, if it is time.
    pub(super) fn take_use_reports(&mut self, now: Time) -> Vec<ToGrantor> {
        if now < self.uses.due() {
            return Vec::new();
        }
        self.uses.report_at = now + USE_REPORT_INTERVAL;
        let (held, mut by_cell) = (self.held.read(), BTreeMap::<_, Vec<_>>::new());
        for item in self.uses.items.drain().filter(|_| !self.is_closed) {
            if let Some(copy) = held.of_any_session(item) {
                by_cell.entry(copy.origin.cell).or_default().push(item);
            }
        }
        let report = |(cell, mut items): (_, Vec<_>)| {
            items.sort_unstable();
            ToGrantor::new(cell, self.session, HolderSays::Used(items))
        };
        by_cell.into_iter().map(report).collect()
    }
}
