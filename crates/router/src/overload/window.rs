//! How much one cell is sent at once, by the waits that its servers measure.
//!
//! A window is *open* until most replies of two *rounds* in a row report a long wait. Distance, a lock, one stall or
//! one slow follower don't do that. Then each such round narrows it by a part, and each other round widens it.
//!
//! It has a floor, since the servers may be short of CPU for reasons that no router can cure. But the floors of a
//! crowd of routers would add up to too much. So theirs is one query at a time, and below that a pause between them.

use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};

/// A shorter wait shows no queue. Derived: above the error of the servers' measure.
pub(super) const WAIT_NONE: Duration = Duration::from_millis(5);
/// So long a wait is a *jam*. Derived: servers refuse reads behind such a backlog.
pub(crate) const WAIT_JAM: Duration = Duration::from_millis(100);
/// Guessed: a few replies come in it, even from a busy cell.
const ROUND: Duration = Duration::from_millis(25);
/// A window opens once it has met no queue for this long. Guessed: a few of the longest pauses.
const OPENS_AFTER: Duration = Duration::from_secs(5);
/// The bounds of a pause. Derived: a round, and less than a query may wait for its turn.
const PAUSE_MIN: Duration = ROUND;
const PAUSE_MAX: Duration = Duration::from_millis(1500);
/// A round with a short queue widens it by this factor, and one without any by the next. Guessed.
const GROWTH: f32 = 1.1;
const GROWTH_WITHOUT_QUEUE: f32 = 1.5;
/// The latter also divides a pause by this. Guessed: the longest is gone in three rounds.
const PAUSE_DIVISOR: u32 = 4;

/// What one kind of operation may make servers wait, and the bounds of its windows.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rule {
    wait_max: Duration,
    size_min: usize,
    pause_max: Duration,
}

impl Rule {
    /// Sizes are in [the weights of queries](super::admission). Measured (`journal/measured-waits.md`).
    pub fn for_queries(is_in_crowd: bool) -> Self {
        match is_in_crowd {
            true => Self { wait_max: WAIT_JAM / 2, size_min: 1, pause_max: PAUSE_MAX },
            false => Self { wait_max: 2 * WAIT_NONE, size_min: 48, pause_max: Duration::ZERO },
        }
    }

    /// Sizes are in commits. Guessed: reads give way first, and commits still share their syncs.
    pub fn for_commits(is_in_crowd: bool) -> Self {
        let size_min = if is_in_crowd { 4 } else { 64 };
        Self { wait_max: WAIT_JAM / 2, size_min, pause_max: Duration::ZERO }
    }
}

#[derive(Debug, Default)]
pub(super) struct Window {
    /// None while it is open.
    size: Option<usize>,
    pause: Duration,
    /// When an operation last left it.
    left_at: Time,
    /// When a round last met a queue. What was sent before that says nothing new.
    queued_at: Time,
    was_queued: bool,
    round: Round,
}

#[derive(Debug, Default)]
struct Round {
    ends_at: Time,
    replies: u32,
    long_waits: u32,
    waits: Duration,
    peak: usize,
}

impl Window {
    pub fn is_open(&self, now: Time) -> bool {
        self.size.is_none() || now >= self.opens_at()
    }

    pub fn opens_at(&self) -> Time {
        self.queued_at + OPENS_AFTER
    }

    /// Whether another operation may begin beside those that weigh `running`.
    pub fn has_room(&self, now: Time, running: usize) -> bool {
        self.is_open(now)
            || Some(running) < self.size && now >= self.left_at + self.pause
            || planted::is_on(Bug::AdmitEverything)
    }

    pub fn note_left(&mut self, now: Time) {
        self.left_at = now;
    }

    /// The reply to a request of `sent_at` has reported a wait.
    pub fn observe(
        &mut self,
        now: Time,
        sent_at: Time,
        waited: Duration,
        running: usize,
        rule: Rule,
    ) {
        if sent_at < self.queued_at {
            return;
        }
        let round = &mut self.round;
        round.replies += 1;
        round.long_waits += u32::from(waited > rule.wait_max);
        round.waits += waited;
        round.peak = round.peak.max(running);
        if now >= round.ends_at {
            self.end_round(now, rule);
        }
    }

    fn end_round(&mut self, now: Time, rule: Rule) {
        let round =
            std::mem::replace(&mut self.round, Round { ends_at: now + ROUND, ..Round::default() });
        let (is_queued, wait) = (2 * round.long_waits > round.replies, round.waits / round.replies);
        if now >= self.opens_at() {
            (self.size, self.pause, self.was_queued) = (None, Duration::ZERO, false);
        }
        let was_queued = std::mem::replace(&mut self.was_queued, is_queued);
        if !is_queued {
            return self.widen(wait, round.peak);
        }
        self.queued_at = now;
        if was_queued || self.size.is_some() {
            self.narrow(rule.wait_max.div_duration_f32(wait), round.peak, rule);
        }
    }

    /// `share` of the present load would make no queue.
    fn narrow(&mut self, share: f32, peak: usize, rule: Rule) {
        let used = self.size.map_or(peak, |size| size.min(peak));
        if used <= rule.size_min {
            self.pause =
                self.pause.max(PAUSE_MIN).div_f32(share.clamp(0.01, 0.9)).min(rule.pause_max);
        }
        self.size = Some(rule.size_min.max((used as f32 * share.clamp(0.5, 0.9)) as usize));
    }

    fn widen(&mut self, wait: Duration, peak: usize) {
        if !self.pause.is_zero() {
            let pause = if wait < WAIT_NONE {
                self.pause / PAUSE_DIVISOR
            } else {
                self.pause.div_f32(GROWTH)
            };
            self.pause = if pause < PAUSE_MIN { Duration::ZERO } else { pause };
        } else if let Some(size) = self.size.as_mut().filter(|size| peak >= **size) {
            let growth = if wait < WAIT_NONE { GROWTH_WITHOUT_QUEUE } else { GROWTH };
            *size = (*size as f32 * growth).ceil() as usize;
        }
    }
}
