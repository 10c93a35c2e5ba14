//! Keeps the times that scripts see with one key from going back, though clocks do.
//!
//! A script that has read `TIME` holds its keys at that time, which orders it among all others. It also tells each of
//! their cells, so that none lets a script see an earlier time after a long step back, or after the key has moved.
//!
//! In entries of format 10 and earlier the time has passed. It raises the cell's own, and the cell keeps the latest time that
//! was seen with each *group* of keys, for scripts that came to a key late.

use huddle_base::{UnixMillis, probe};
use huddle_commands::{Showing, ShownTime};
use huddle_wire::KeyHash;
use huddle_wire::commit::shares::Outcome;
use huddle_wire::commit::{Commit, Rank};
use huddle_wire::step::Limit;

use crate::Applier;
use crate::layout::{self, Section};

/// Guessed: many more than the keys that scripts touch while one of them runs, in about 100 kB.
const GROUPS: u64 = 4096;

impl Applier<'_> {
    /// It counts even if the share has no effect, which can only make another script run again.
    pub(super) fn note_script_times(&mut self, commit: &Commit) -> Result<(), Outcome> {
        for (position, step) in (0..).zip(&commit.steps) {
            let Some(ShownTime { time, showing }) = ShownTime::of(step) else { continue };
            if time < self.state.time.unwrap_or_default().ahead.shown {
                probe::hit("cell: a script was refused, since clocks were set back");
                return Err(Outcome::Limit { position, limit: Limit::ClocksSetBack });
            }
            if showing == Showing::Ahead {
                self.note_shown_time(time);
                continue;
            }
            let group = KeyHash::of(&step.key).0 % GROUPS;
            let latest: Option<(UnixMillis, Option<Rank>)> =
                layout::load(self.table, Section::ScriptTimes, group);
            // A later one is from before the cell's time was set back.
            let latest = latest.filter(|&(latest, _)| latest < self.state.time_reached());
            let own = (time, commit.rank);
            if latest.is_none_or(|(latest, _)| latest < time) {
                layout::save(self.table, Section::ScriptTimes, group, &own);
            } else if showing == Showing::BeforeKey && latest != Some(own) {
                probe::hit("cell: a script had seen too early a time for its key");
                return Err(Outcome::Conflict);
            }
            self.pass_shown_time(time);
        }
        Ok(())
    }
}
