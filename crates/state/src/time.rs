//! A cell's time of day, as its log has it.
//!
//! Each entry that needs the time has a *date*: the earliest that its leader's clocks allowed. The cell's
//! time is the latest date so far. So it is after every expiry for which an item was deleted, on every
//! replica and after any restart.
//!
//! Invariant: only [`TimeCommand::SetBack`] lowers it. The times that answers have relied on then stay
//! [ahead](CellTime::ahead), and whatever could contradict those answers is refused.

use huddle_base::{TimeSpan, UnixMillis};
use huddle_wire::KeyHash;
use huddle_wire::commit::UsedTimes;
use huddle_wire::snapshot::{CELLS_APART_MAX, CLOCK_WAIT_MAX, STEP_BACK_MAX};
use serde::{Deserialize, Serialize};

use super::commits::NOTICE_MILLIS;
use super::layout::{self, Section};
use super::{Applier, State};

/// A cell has this from its first [`TimeCommand`] on. Entries before that do what they did in format 8.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellTime {
    pub reached: UnixMillis,
    /// How much later than its date it may have been when an entry was proposed.
    pub doubt_millis: i64,
    /// The latest that a script has seen with one of its keys.
    pub shown: UnixMillis,
    /// The latest expiry for which one of its keys is absent.
    pub expired: UnixMillis,
    /// The same in the cells from which keys have come.
    pub inherited: UnixMillis,
    /// The latest of a commit in which it had a share, or of a query. Another cell's clock may have given that.
    pub committed: UnixMillis,
    /// The latest expiry in another cell of which one of its keys is a note (`commits::seen_expiries`).
    pub noted: UnixMillis,
    /// The end of the latest notice (`commits::notices`).
    pub noticed: UnixMillis,
    /// What was used before it was set back, or by a cell far ahead whose keys it has taken.
    pub ahead: UsedTimes,
}

/// One log entry about the time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum TimeCommand {
    /// This is the doubt of the entries that follow.
    Doubt { millis: i64 },
    /// The cell's clocks have been set back too far to wait for them.
    SetBack(UnixMillis),
    /// A key is absent for this expiry. Slots may arrive with such keys.
    Expired(UnixMillis),
    /// These times were used too, or an operator has given up the earlier ones.
    Ahead(UsedTimes),
    /// Notes of this expiry are about to arrive.
    Noted(UnixMillis),
    /// A query has seen this expiry in a faster cell, so no later commit on several keys may rely on it.
    Queried(UnixMillis),
    /// Keys are about to arrive from a cell that has used these times, which matter only after a `SetBack`.
    Inherited { used: UsedTimes, date: UnixMillis },
}

impl CellTime {
    #[must_use]
    pub fn after(self, command: TimeCommand) -> Self {
        match command {
            TimeCommand::Doubt { millis } => Self { doubt_millis: millis, ..self },
            TimeCommand::SetBack(reached) => Self {
                reached,
                shown: self.shown.min(reached),
                expired: self.expired.min(reached),
                inherited: self.inherited.min(reached),
                committed: self.committed.min(reached),
                noted: self.noted.min(reached),
                noticed: self.noticed.min(reached.plus(NOTICE_MILLIS)),
                ahead: self.used().since(reached),
                ..self
            },
            TimeCommand::Noted(at) => Self { noted: self.noted.max(at), ..self },
            TimeCommand::Queried(at) => Self { committed: self.committed.max(at.plus(1)), ..self },
            TimeCommand::Inherited { used, date } => Self {
                shown: self.shown.max(used.shown),
                inherited: self.inherited.max(used.expired),
                ..self.reaching(date)
            },
            TimeCommand::Ahead(used) => Self { ahead: self.ahead.and(used), ..self },
            TimeCommand::Expired(at) => {
                Self { expired: self.expired.max(at), ..self.reaching(at.plus(1)) }
            }
        }
    }

    fn used(self) -> UsedTimes {
        let expired = self.expired.max(self.inherited);
        self.ahead.and(UsedTimes { shown: self.shown, expired, ..self.ahead })
    }

    /// The latest expiry for which a key went early, as long as a twin of that may live.
    pub fn expired_early(self) -> Option<UnixMillis> {
        Some(self.ahead.expired).filter(|&it| it.0 > 0 && self.reached.since(it) < STEP_BACK_MAX)
    }

    pub fn has_had_notice(self) -> bool {
        self.noticed.0 > 0
    }

    /// No later commit on several keys relies on an item that expires by then.
    pub fn closed_through(self) -> UnixMillis {
        self.reached.plus(self.doubt_millis).max(self.committed).plus(-1).max(UnixMillis(0))
    }

    #[must_use]
    pub fn reaching(self, date: UnixMillis) -> Self {
        Self { reached: self.reached.max(date), ..self }
    }
}

impl State {
    pub fn used_times(&self) -> UsedTimes {
        self.time.unwrap_or_default().used()
    }

    pub fn has_expiring_keys(&self) -> bool {
        self.totals.key_counts.iter().any(|count| count.expiring > 0)
    }

    /// The cell's time.
    pub fn time_reached(&self) -> UnixMillis {
        self.time.unwrap_or_default().reached
    }
}

impl Applier<'_> {
    pub(super) fn change_time(&mut self, command: TimeCommand) {
        let before = self.state.time.unwrap_or_default();
        match command {
            TimeCommand::Doubt { .. } | TimeCommand::Queried(_) | TimeCommand::Inherited { .. } => {
            }
            TimeCommand::SetBack(_) => {
                let earlier = before.ahead.expired.max(before.inherited);
                self.state.changes.note_set_back(earlier, before.after(command))
            }
            TimeCommand::Noted(at) => self.state.changes.note_all_noted(at),
            TimeCommand::Ahead(used) => self.state.changes.note_all_expired_early(used.expired),
            TimeCommand::Expired(at) => self.state.changes.note_all_expired(at),
        }
        self.set_time(before.after(command));
    }

    /// The entry has this date.
    pub(super) fn reach(&mut self, date: UnixMillis) {
        if let Some(time) = self.state.time {
            self.set_time(time.reaching(date));
        }
    }

    /// An item with this expiry has been deleted.
    pub(super) fn pass_expiry(&mut self, item: KeyHash, expires_at: Option<UnixMillis>) {
        if let Some((time, at)) = self.state.time.zip(expires_at) {
            self.state.changes.note_expired(at, item, time.expired);
            self.set_time(time.after(TimeCommand::Expired(at)));
        }
    }

    /// A commit with this time has taken effect. A cell that is far ahead gets no further say here.
    pub(super) fn note_commit_time(&mut self, at: UnixMillis, expiry_seen: UnixMillis) {
        if let Some(time) = self.state.time {
            let near = at.min(time.reached.plus(CLOCK_WAIT_MAX.as_millis() as i64));
            let is_near = expiry_seen.since(time.reached) < CELLS_APART_MAX;
            let noted = if is_near { time.noted.max(expiry_seen) } else { time.noted };
            self.set_time(CellTime { committed: time.committed.max(near), noted, ..time });
        }
    }

    /// Followers get notice of these items, from the cell's time on.
    pub(super) fn note_notices(&mut self, items: impl Iterator<Item = KeyHash>) {
        if let Some(time) = self.state.time {
            let end = time.reached.plus(NOTICE_MILLIS);
            self.state.changes.note_notices(end, items);
            self.set_time(CellTime { noticed: time.noticed.max(end), ..time });
        }
    }

    /// A script sees this time with one of the cell's keys. Its commit won't wait for one that is far ahead.
    pub(super) fn note_shown_time(&mut self, shown: UnixMillis) {
        if let Some(time) = self.state.time {
            let near = shown.min(time.reached.plus(CELLS_APART_MAX.as_millis() as i64));
            self.set_time(CellTime { shown: time.shown.max(near), ..time });
        }
    }

    /// The same for a time that has passed.
    pub(super) fn pass_shown_time(&mut self, shown: UnixMillis) {
        if let Some(time) = self.state.time {
            self.set_time(CellTime {
                shown: time.shown.max(shown),
                ..time.reaching(shown.plus(1))
            });
        }
    }

    /// The times at which an entry with this date must do the same, if it is to count.
    pub(super) fn span_of(&self, date: UnixMillis) -> TimeSpan {
        let span = TimeSpan::exactly(date);
        self.state.time.map_or(span, |it| span.through(date.plus(it.doubt_millis).max(it.reached)))
    }

    fn set_time(&mut self, time: CellTime) {
        if self.state.time.replace(time) != Some(time) {
            layout::save(self.table, Section::Time, (), &time);
        }
    }
}
