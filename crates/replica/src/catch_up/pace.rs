//! Tells a follower that is merely behind from one that is too slow to be waited for.
//!
//! A replica remembers when it applied its entries. A follower is *outpaced* while it takes over
//! twice as long for the same entries. That holds whatever they cost, and whatever the load is now.
//! A sound follower never is for long, since its group can't work faster than a server like it.

use std::time::Duration;

use huddle_wire::Time;

use crate::Timing;

/// A full timeline forgets every other mark. Guessed: minutes of them, in 64 KiB.
const MARKS_MAX: usize = 4096;
/// A follower may take this many times as long. Guessed: a cold or busy server needs some slack.
const SLOWNESS_MAX: u32 = 2;

/// How far a replica had applied, at about every ping.
#[derive(Default)]
pub(crate) struct Timeline {
    marks: Vec<(u64, Time)>,
}

impl Timeline {
    pub fn note_applied(&mut self, now: Time, timing: Timing, index: u64) {
        if self.marks.last().is_some_and(|&(_, at)| now - at < timing.renew) {
            return;
        }
        if self.marks.len() == MARKS_MAX {
            self.marks = self.marks.iter().copied().step_by(2).collect();
        }
        self.marks.push((index, now));
    }

    /// About when it went past an entry, unless that was before the first mark.
    fn passed_at(&self, now: Time, index: u64) -> Option<Time> {
        let later = self.marks.partition_point(|&(marked, _)| marked <= index);
        let (from, from_at) = self.marks[later.checked_sub(1)?];
        let Some(&(to, to_at)) = self.marks.get(later) else { return Some(now) };
        Some(from_at + (to_at - from_at).mul_f64((index - from) as f64 / (to - from) as f64))
    }
}

/// A follower's pace at receiving entries, or at applying them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pace {
    noted_at: Time,
    /// When this replica went past the entry that it had got to then.
    passed_at: Option<Time>,
    /// How much it has lately lost to the slowest follower that would be waited for.
    lost: Duration,
}

impl Pace {
    /// For one that has just fallen behind. It is outpaced as soon as it loses any more.
    pub fn in_doubt(now: Time, timing: Timing, timeline: &Timeline, index: u64) -> Self {
        Self { noted_at: now, passed_at: timeline.passed_at(now, index), lost: slack(timing) }
    }

    pub fn note_index(&mut self, now: Time, timing: Timing, timeline: &Timeline, index: u64) {
        let passed_at = timeline.passed_at(now, index);
        let due = (now - self.noted_at) / SLOWNESS_MAX;
        let made = passed_at.zip(self.passed_at).map(|(to, from)| to.max(from) - from);
        let lost = made.map_or(Duration::ZERO, |made| (self.lost + due).saturating_sub(made));
        *self = Self { noted_at: now, passed_at, lost: lost.min(lost_max(timing)) };
    }

    pub fn is_outpaced(&self, timing: Timing) -> bool {
        self.lost > slack(timing)
    }

    /// Whether it has been for seconds.
    pub fn is_long_outpaced(&self, timing: Timing) -> bool {
        self.lost == lost_max(timing)
    }
}

/// Derived: a very slow follower uses this up long before the writes that wait for it fail.
fn slack(timing: Timing) -> Duration {
    timing.disk_stall / 4
}

/// Derived: a mended follower makes this up within 3 s, and a slow one not in an idle moment.
fn lost_max(timing: Timing) -> Duration {
    timing.disk_stall * 3 / 2
}
