//! What a replica takes the time of day to be, and how a leader dates its entries.
//!
//! There are two sources: the clocks of the cell's servers, which the node compares, and the cell's time in
//! its log (`state::time`). The clocks can be behind that, with a new leader or after a step back. The time
//! is then in doubt until they have caught up, just as when they disagree.

use std::time::Duration;

use huddle_base::{Time, TimeSpan, UnixMillis, probe};
use huddle_replica::ProposeError;

use crate::context::Context;
use crate::state::{CellTime, Command, TimeCommand};

/// A cell waits for clocks that were set back by no more than this. Guessed: above what a time service
/// steps on a running machine, and an outage that expiring keys can bear.
const STEP_BACK_MAX: Duration = Duration::from_secs(5);

impl Context {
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

    /// Follows clocks that were set far back, or whose doubt has ended. Only a leader may call it.
    pub fn follow_clocks_back(&mut self, now: Time) {
        let latest = self.clock.at(now).latest;
        if self.time_in_log().is_some_and(|it| it.reached.since(latest) > STEP_BACK_MAX) {
            probe::hit("cell: its time was set back");
            let _it_is_tried_again = self.change_time(TimeCommand::SetBack(latest));
        }
        // Readers take the log's doubt to hold for the entries to come.
        if self.clock.doubt_millis == 0 && self.time_in_log().is_some_and(|it| it.doubt_millis > 0)
        {
            let _it_is_tried_again = self.log_doubt();
        }
    }

    /// Slots are about to arrive, whose keys had expiries up to this one. They may be handed on at once.
    pub fn inherit_expiry(&mut self, now: Time, expiry: UnixMillis) -> Result<(), ProposeError> {
        let earliest = self.clock.at(now).earliest;
        match earliest.since(expiry) < STEP_BACK_MAX {
            true => self.change_time(TimeCommand::Expired(expiry.min(earliest.plus(-1)))),
            false => Ok(()),
        }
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
