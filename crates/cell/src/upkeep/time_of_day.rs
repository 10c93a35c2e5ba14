//! What a replica takes the time of day to be, and how a leader dates its entries.
//!
//! There are two sources: the clocks of the cell's servers, which the node compares, and the cell's time in
//! its log (`state::time`). The clocks can be behind that, with a new leader or after a step back. The time
//! is then in doubt until they have caught up, just as when they disagree.

use huddle_base::{Time, TimeSpan, UnixMillis, probe};
use huddle_replica::ProposeError;
use huddle_state::{CellTime, Command, TimeCommand};
use huddle_wire::commit::UsedTimes;
use huddle_wire::snapshot::{CELLS_APART_MAX, CLOCK_WAIT_MAX, STEP_BACK_MAX};

use crate::Cell;
use crate::log::context::Context;

impl Cell {
    /// Its last entry, and a time of day before the date of every later one. So a quiet cell's readers
    /// need no entry to see time pass.
    pub fn idle_through(&self, now: Time) -> (u64, UnixMillis) {
        let Context { replica, clock, .. } = &self.context;
        match replica.may_read(now) {
            true => (replica.last_index(), clock.at(now).earliest.plus(-1)),
            false => (replica.applied(), self.context.idle_through(now)),
        }
    }

    /// Takes that from a peer.
    pub fn note_idle_through(&mut self, (index, time): (u64, UnixMillis)) {
        if index <= self.context.replica.applied() {
            self.context.idle_through = time.max(self.context.idle_through);
        } else {
            self.context.idle_after.get_or_insert((index, time));
        }
    }
}

impl Context {
    /// Call it once entries have been applied.
    pub fn advance_idle_through(&mut self, now: Time) {
        let applied = self.replica.applied();
        if let Some((_, time)) = self.idle_after.take_if(|it| it.0 <= applied) {
            self.idle_through = time.max(self.idle_through);
        }
        self.idle_through = self.idle_through(now);
    }

    /// Spares a query the wait for this cell's clocks to pass an expiry. Only a leader may call it.
    pub fn close_through(&mut self, expiry: UnixMillis) {
        if self.time_in_log().is_none_or(|it| it.closed_through() < expiry) {
            probe::hit("cell: a query put off the commits that rely on its expiry");
            let _it_asks_again = self.change_time(TimeCommand::Queried(expiry));
        }
    }

    pub fn idle_through(&self, now: Time) -> UnixMillis {
        let (replica, past) = (&self.replica, self.clock.at(now).earliest.plus(-1));
        let is_idle =
            replica.leads() && replica.may_read(now) && replica.applied() == replica.last_index();
        if is_idle { past } else { self.idle_through.min(past) }
    }

    /// The times of day that it may be.
    pub fn time_of_day(&self, now: Time) -> TimeSpan {
        self.clock.at(now).through(self.state.time_reached())
    }

    /// Call it just before a dated entry is proposed, which it may only be if this succeeds.
    pub fn log_doubt(&mut self) -> Result<(), ProposeError> {
        // Until it has applied the entries of earlier terms, it doesn't know what the log says.
        self.replica.leads().then_some(()).ok_or(ProposeError::NotLeader)?;
        let millis = self.clock.doubt_millis;
        match self.time_in_log().is_some_and(|it| it.doubt_millis == millis) {
            true => Ok(()),
            false => self.change_time(TimeCommand::Doubt { millis }),
        }
    }

    /// Follows clocks that were set far back, that an operator has accepted, or whose doubt has ended. Only a leader may call it.
    pub fn follow_clocks_back(&mut self, now: Time) {
        let latest = self.clock.at(now).latest;
        if self.time_in_log().is_some_and(|it| it.reached.since(latest) > STEP_BACK_MAX) {
            probe::hit("cell: its time was set back");
            let _it_is_tried_again = self.change_time(TimeCommand::SetBack(latest));
        }
        let clocks_accepted = self.clock.clocks_accepted;
        // A step back may still be in doubt, and the order is meant for that too.
        let is_back =
            |it: &CellTime| it.reached.since(self.clock.at(now).earliest) <= STEP_BACK_MAX;
        if self
            .time_in_log()
            .filter(is_back)
            .is_some_and(|it| it.ahead.clocks_accepted < clocks_accepted)
        {
            let none = UsedTimes { clocks_accepted, ..UsedTimes::default() };
            let _it_is_tried_again = self.change_time(TimeCommand::Ahead(none));
        }
        // Readers take the log's doubt to hold for the entries to come.
        if self.clock.doubt_millis == 0 && self.time_in_log().is_some_and(|it| it.doubt_millis > 0)
        {
            let _it_is_tried_again = self.log_doubt();
        }
    }

    /// What to log before keys arrive from a cell that has `used` these times. If this cell's clocks are too far
    /// behind to wait for, that is just as if they had been set back. Otherwise they may yet be.
    pub fn inheritance(&self, now: Time, used: UsedTimes) -> Option<TimeCommand> {
        let (earliest, own) = (self.clock.at(now).earliest, self.time_in_log().unwrap_or_default());
        if used.latest().since(earliest) >= STEP_BACK_MAX {
            let is_given_up = used.clocks_accepted < own.ahead.clocks_accepted;
            return (!is_given_up).then(|| TimeCommand::Ahead(used.since(earliest)));
        }
        let date = earliest.min(used.latest().plus(1));
        (own.shown < used.shown || own.inherited < used.expired)
            .then_some(TimeCommand::Inherited { used, date })
    }

    /// Logs that for slots, which wait for less, and may be handed on at once.
    pub fn inherit_with_slots(&mut self, now: Time, used: UsedTimes) -> Result<(), ProposeError> {
        self.inheritance(now, used).map(|it| self.change_time(it)).transpose()?;
        let (earliest, latest) = (self.clock.at(now).earliest, used.latest());
        // One that is a little ahead puts this cell in doubt, as a step back would.
        if latest.0 > 0 && latest.since(earliest).max(earliest.since(latest)) < STEP_BACK_MAX {
            self.change_time(TimeCommand::Expired(latest))?;
        }
        Ok(())
    }

    /// Keys may arrive that are notes of this expiry.
    pub fn inherit_note(&mut self, now: Time, expiry: UnixMillis) -> Result<(), ProposeError> {
        let earliest = self.clock.at(now).earliest;
        if expiry.since(earliest).max(earliest.since(expiry)) >= CELLS_APART_MAX {
            return Ok(());
        }
        // A step back shows only against the cell's time, so no note may be far ahead of that.
        if expiry.since(self.time_in_log().unwrap_or_default().reached) > CLOCK_WAIT_MAX {
            let used = UsedTimes::default();
            self.change_time(TimeCommand::Inherited { used, date: earliest })?;
        }
        self.change_time(TimeCommand::Noted(expiry))
    }

    /// The cell's time, once this leader's changes to it have been applied.
    fn time_in_log(&self) -> Option<CellTime> {
        let (term, applied) = (self.replica.term(), self.replica.applied());
        let own =
            self.proposed_time.filter(|(entry, _)| entry.term == term && entry.index > applied);
        own.map(|(_, time)| time).or(self.state.time)
    }

    fn change_time(&mut self, command: TimeCommand) -> Result<(), ProposeError> {
        let entry = self.propose_untracked(&Command::Time(command))?;
        self.proposed_time = Some((entry, self.time_in_log().unwrap_or_default().after(command)));
        Ok(())
    }
}
