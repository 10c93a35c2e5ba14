//! An attempt that is likely only to read goes *as a query*.
//!
//! All its keys are then read by one query, which any replica or copy may answer. That query is a snapshot, so a run on
//! it counts without a commit. If the run wants more keys, all are read again with those.
//!
//! Such records have neither versions nor their leaders' time. So a run that writes, or depends on the time, counts for
//! nothing, and the attempt begins again at the leaders.

use huddle_base::planted::{self, Bug};
use huddle_base::probe;
use huddle_commands::TimeUse;

use super::{Attempt, Guessing, Next, ended};
use crate::work::Ending;

/// After so many runs that wanted more keys, it reads only those that it lacks, and so needs a commit. Guessed: a list of
/// lists, and one change meanwhile.
const WANTING_RUNS_MAX: u32 = 3;

impl Attempt {
    /// Whether the keys of a [`Next::Read`] are to be asked for as [items](huddle_wire::ask::Ask::Item).
    pub fn is_query(&self) -> bool {
        self.is_query
    }

    /// Whether it went as a query, or could have. None if no run has shown that.
    pub(crate) fn suits_query(&self) -> Option<bool> {
        self.suits_query
    }

    /// Begins again, with the keys that its tasks declare.
    pub(crate) fn turn_to_leaders(&mut self) -> Next {
        probe::hit("script: one that was expected only to read began again");
        (self.is_query, self.suits_query, self.guessing) =
            (false, Some(false), Guessing::default());
        self.keep_only(Vec::new());
        self.start_again()
    }

    pub(super) fn judge_for_query(&mut self, ending: &Ending) {
        self.wanting_runs += u32::from(matches!(ending, Ending::Wants { .. }));
        let (writes, uses_time) = match ending {
            Ending::Done { steps, time_use, .. } => (!steps.is_empty(), *time_use != TimeUse::None),
            Ending::Wants { has_read_clock, .. } => (false, *has_read_clock),
            Ending::Stopped(_) => (false, false),
        };
        let suits = !writes
            && (!uses_time || planted::is_on(Bug::ShowScriptOwnClock))
            && self.wanting_runs <= WANTING_RUNS_MAX;
        self.suits_query = Some(suits && self.suits_query != Some(false));
    }

    pub(super) fn ran_as_query(&mut self, ending: Ending) -> Next {
        match ending {
            _ if self.suits_query == Some(false) => self.turn_to_leaders(),
            Ending::Wants { keys, .. } => {
                self.want(keys);
                match planted::is_on(Bug::MixScriptsQueries) {
                    true => self.fetch(),
                    false => self.start_again(),
                }
            }
            Ending::Stopped(stop) => ended(Err(stop)),
            Ending::Done { replies, .. } => {
                probe::hit("script: one ended as a query");
                ended(Ok(replies))
            }
        }
    }
}
