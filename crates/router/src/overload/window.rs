//! How much one cell is sent at once, by the waits that its servers measure.
//!
//! A window is *open* until most replies of two *rounds* in a row report a long wait. Distance, a lock, one stall or
//! one slow follower don't do that. Then each such round narrows it by a part, and each other round widens it.
//!
//! It has a floor, since the servers may be short of CPU for reasons that no router can cure. But the floors of a
//! crowd of routers would add up to too much. So `starvation` paces those as well.

use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};

/// A shorter wait shows no queue. Derived: above the error of the servers' measure.
pub(super) const WAIT_NONE: Duration = Duration::from_millis(5);
/// So long a wait is a *jam*. Derived: servers refuse reads behind such a backlog.
pub(crate) const WAIT_JAM: Duration = Duration::from_millis(100);
/// Guessed: a few replies come in it, even from a busy cell.
const ROUND: Duration = Duration::from_millis(25);
/// A window opens once it has met no queue for this long. Guessed: longer than a lull in a surge.
const OPENS_AFTER: Duration = Duration::from_secs(5);
/// A round with a short queue widens it by this factor, and one without any by the next. Guessed.
const GROWTH: f32 = 1.1;
const GROWTH_WITHOUT_QUEUE: f32 = 1.5;

/// What one kind of operation may make servers wait, and the bounds of its windows.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rule {
    wait_max: Duration,
    size_min: usize,
}

impl Rule {
    /// Sizes are in [the weights of queries](super::admission). Measured (`journal/measured-waits.md`).
    pub const QUERIES: Self = Self { wait_max: Duration::from_millis(10), size_min: 48 };

    /// Sizes are in commits. Guessed: reads give way first, and commits still share their syncs.
    pub const COMMITS: Self = Self { wait_max: Duration::from_millis(50), size_min: 64 };
}

#[derive(Debug, Default)]
pub(super) struct Window {
    /// None while it is open.
    size: Option<usize>,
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
        self.is_open(now) || Some(running) < self.size || planted::is_on(Bug::AdmitEverything)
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
            (self.size, self.was_queued) = (None, false);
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
        self.size = Some(rule.size_min.max((used as f32 * share.clamp(0.5, 0.9)) as usize));
    }

    fn widen(&mut self, wait: Duration, peak: usize) {
        if let Some(size) = self.size.as_mut().filter(|size| peak >= **size) {
            let growth = if wait < WAIT_NONE { GROWTH_WITHOUT_QUEUE } else { GROWTH };
            *size = (*size as f32 * growth).ceil() as usize;
        }
    }
}
