//! How far ahead the time is that a script sees, if it reads `TIME`.
//!
//! Its commit must have locked its keys by then, and keeps them until then. So a *lead* that is too short costs another
//! try, and one that is too long costs a wait. No answer depends on this guess.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use huddle_base::{UnixMillis, probe};

use super::{Attempt, Next, Sent};

/// Derived: clocks are read in whole milliseconds.
const LEAD_MIN: Duration = Duration::from_millis(1);
/// A miss raises an attempt's lead to no more than this, or else by [`GROWTH_MAX`]. Guessed: an election may have caused
/// it, and then says nothing of the next try.
const FIRST_GROWTH_MAX: Duration = Duration::from_millis(100);
const GROWTH_MAX: u32 = 4;
/// The usual lead stays below this. Derived: half of the longest that a commit waits for a clock.
const USUAL_LEAD_MAX: Duration = Duration::from_millis(500);
/// It falls by one part in this many for each commit that is in time, and a miss raises it by what was lacking, and not by a
/// factor. So waits for other scripts can't feed it. Measured: `journal/bugs/638-scripts-with-time-collapse.md`.
const DECAY_DIVISOR: u64 = 16;

/// What a gateway has learned of that, in microseconds beyond [`LEAD_MIN`].
#[derive(Default)]
pub(crate) struct UsualLead(AtomicU64);

impl UsualLead {
    pub fn get(&self) -> Duration {
        LEAD_MIN + Duration::from_micros(self.0.load(Relaxed))
    }

    pub fn note_hit(&self) {
        _ = self.0.fetch_update(Relaxed, Relaxed, |it| Some(it - it / DECAY_DIVISOR));
    }

    /// An attempt has this lead after a miss.
    pub fn note_miss(&self, lead: Duration) {
        let raised = lead.min(self.get() * GROWTH_MAX).min(USUAL_LEAD_MAX) - LEAD_MIN;
        self.0.fetch_max(raised.as_micros() as u64, Relaxed);
    }
}

impl Attempt {
    /// The time for a run, if that was `read` with the keys, and so many `runs` come between that and the commit.
    pub(super) fn ahead_of(&self, read: UnixMillis, runs: u32) -> UnixMillis {
        let lead = self.lead() + self.longest_run * runs + self.longest_run / 4;
        read.plus(lead.as_micros().div_ceil(1000) as i64)
    }

    pub(crate) fn lead(&self) -> Duration {
        self.given.lead.max(LEAD_MIN)
    }

    /// The commit was [late](huddle_wire::commit::Uncommitted::Late). From now on it locks its keys, and so keeps its rank.
    ///
    /// Without locks it may only have waited for another script's lead. Raising its own for that would raise everybody's.
    pub fn missed_instant(&mut self, by: Duration) -> Next {
        probe::hit("script: its time had passed before its keys were locked");
        let most = FIRST_GROWTH_MAX.max(self.lead() * GROWTH_MAX);
        if self.rank.is_some() {
            self.given.lead = (self.lead() + (by + LEAD_MIN) * 3 / 2).min(most);
        }
        (self.sent, self.conflicts) = (Sent::Nothing, self.conflicts + 1);
        self.start_again()
    }
}
