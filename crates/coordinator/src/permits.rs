//! The move budget: no 60 seconds ever see more moves than it allows.
//!
//! The budget is a number of permits. Each is *free*, *outstanding* (granted to a cell), or
//! *cooling* (reported spent, less than a minute ago). An item moves only while its permit is
//! outstanding, and the minute starts only after the report, so one permit's two moves are always
//! more than a minute apart, however late a paused cell spends or reports it.
//!
//! The minute is measured on a replicated clock. A leader runs it forward from the last committed
//! reading by the time that it has itself led. The time between leaders is lost, so this clock is
//! only ever slow: it needs no agreement on the time of day.
//!
//! A grant can't be taken back. After the budget is lowered, permits that were already outstanding
//! may still be spent, so nothing more is granted, nor is the new budget promised, until the total
//! is under it (`limits`).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, stretched};
use huddle_wire::{CellId, Map};
use serde::{Deserialize, Serialize};

const MINUTE: Duration = Duration::from_secs(60);
/// Cooling time beyond the minute, for observers that learn of a move a little late. Guessed.
const SLACK: Duration = Duration::from_millis(500);
/// Permits spent this close together cool together, which bounds the queue. Guessed.
const BATCH_SPAN: Duration = Duration::from_millis(250);
/// Keeps the sum of all accounts from overflowing. Derived from the most cells that there can be.
const EARLIER_GRANTS_MAX: u64 = 1 << 47;

/// One cell's running totals. They only rise, so a lost or repeated message changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Account {
    pub granted: u64,
    pub moved: u64,
    pub returned: u64,
}

impl Account {
    pub fn outstanding(self) -> u64 {
        self.granted.saturating_sub(self.moved).saturating_sub(self.returned)
    }

    /// Counts as granted whatever the cell says that it was.
    pub fn with_earlier_grants(self, granted: u64) -> Self {
        Self { granted: self.granted.max(granted.min(EARLIER_GRANTS_MAX)), ..self }
    }

    /// The account after a report of these totals, which may be old. No report can account for
    /// more than was granted.
    pub fn reported(mut self, moved: u64, returned: u64) -> Self {
        self.moved += moved.saturating_sub(self.moved).min(self.outstanding());
        self.returned += returned.saturating_sub(self.returned).min(self.outstanding());
        self
    }
}

/// One cycle's changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PermitUpdate {
    /// The replicated clock, read after every report in this update had arrived.
    pub clock: Time,
    /// The accounts that changed.
    pub accounts: BTreeMap<CellId, Account>,
}

/// Where every permit is.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Permits {
    clock: Time,
    accounts: BTreeMap<CellId, Account>,
    /// Batches of spent permits, each with the clock reading at which it is free again.
    cooling: VecDeque<(Time, u64)>,
    /// The one of those batches that no cell reported, if the coordinator began with a recovery.
    presumed: Option<(Time, u64)>,
}

impl Permits {
    /// For a coordinator that can't know what moved in the last minute.
    pub fn all_spent(budget: u64) -> Self {
        let mut permits = Self::default();
        permits.cool(budget);
        permits.presumed = permits.cooling.back().map(|&(free_at, _)| (free_at, budget));
        permits
    }

    /// The last committed reading of the replicated clock.
    pub fn clock(&self) -> Time {
        self.clock
    }

    pub fn account(&self, cell: CellId) -> Account {
        self.accounts.get(&cell).copied().unwrap_or_default()
    }

    pub fn has_account(&self, cell: CellId) -> bool {
        self.accounts.contains_key(&cell)
    }

    /// Whether some cell may hold a lost coordinator's permits, and hasn't said how many.
    pub fn unaccounted(&self, map: &Map) -> bool {
        map.is_rebuilt() && map.live_cells().any(|(cell, _)| !self.has_account(cell))
    }

    pub fn moved_total(&self) -> u64 {
        self.accounts.values().map(|account| account.moved).sum()
    }

    pub fn returned_total(&self) -> u64 {
        self.accounts.values().map(|account| account.returned).sum()
    }

    pub fn outstanding(&self) -> u64 {
        self.accounts.values().map(|account| account.outstanding()).sum()
    }

    pub fn cooling(&self, clock: Time) -> u64 {
        let batches = self.cooling.iter().filter(|&&(free_at, _)| free_at > clock);
        batches.fold(0, |total, &(_, count)| total.saturating_add(count))
    }

    /// The moves that cells have reported in about the last minute.
    pub fn moved_lately(&self, clock: Time) -> u64 {
        let presumed = self.presumed.filter(|&(free_at, _)| free_at > clock);
        self.cooling(clock).saturating_sub(presumed.map_or(0, |(_, count)| count))
    }

    /// How many permits may be granted at the last committed reading of the clock.
    pub fn free(&self, budget: u64) -> u64 {
        let early = if planted::is_on(Bug::ReusePermitEarly) { MINUTE / 2 } else { Duration::ZERO };
        budget.saturating_sub(self.outstanding()).saturating_sub(self.cooling(self.clock + early))
    }

    pub fn apply(&mut self, update: &PermitUpdate) {
        self.clock = self.clock.max(update.clock);
        while self.cooling.front().is_some_and(|&(free_at, _)| free_at <= self.clock) {
            self.cooling.pop_front();
        }
        let mut spent = 0;
        for (&cell, &account) in &update.accounts {
            let before = self.accounts.insert(cell, account).unwrap_or_default();
            spent += account.moved.saturating_sub(before.moved);
        }
        if spent > 0 {
            self.cool(spent);
        }
    }

    fn cool(&mut self, count: u64) {
        let earliest = self.clock + stretched(MINUTE) + SLACK;
        match self.cooling.back_mut() {
            Some((free_at, batch)) if *free_at >= earliest => *batch = batch.saturating_add(count),
            _ => self.cooling.push_back((earliest + BATCH_SPAN, count)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn apply(permits: &mut Permits, seconds: u64, account: Account) {
        let clock = Time::ZERO + Duration::from_secs(seconds);
        permits.apply(&PermitUpdate { clock, accounts: [(CellId(0), account)].into() });
    }

    #[test]
    fn the_minute_starts_at_the_report_not_at_the_grant() {
        let mut permits = Permits::default();
        let granted = Account { granted: 100, ..Account::default() };
        apply(&mut permits, 0, granted);
        apply(&mut permits, 500, granted);
        assert_eq!(permits.free(100), 0);

        let spent = granted.reported(70, 30);
        apply(&mut permits, 500, spent);
        assert_eq!(permits.free(100), 30);
        apply(&mut permits, 561, spent);
        assert_eq!(permits.free(100), 30, "a fast clock may show 61 s within a true minute");
        apply(&mut permits, 562, spent);
        assert_eq!(permits.free(100), 100);
    }

    #[test]
    fn old_and_absurd_reports_free_nothing_extra() {
        let account = Account { granted: 10, moved: 4, returned: 1 };
        assert_eq!(account.reported(2, 0), account);
        let absurd = account.reported(u64::MAX, u64::MAX);
        assert_eq!(absurd, Account { granted: 10, moved: 9, returned: 1 });
    }
}
