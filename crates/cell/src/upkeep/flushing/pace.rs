//! Makes a long run of flushes pause, since holds that follow each other closely would keep commits out for good.

use std::time::Duration;

use huddle_base::Time;

/// A run ends once no flush has held for this long. Derived: over twice the longest between two attempts at a commit.
const PAUSE: Duration = Duration::from_millis(100);
/// No flush joins a run that is older. Guessed: a sixth of a commit's deadline.
const RUN_MAX: Duration = Duration::from_millis(500);
/// They wait for its end for no longer than this, since one hold may be stuck. Guessed: a third of a flush's deadline.
const WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Pace {
    run_began_at: Time,
    held_at: Time,
}

impl Pace {
    pub fn note_hold(&mut self, now: Time) {
        self.held_at = now;
    }

    /// Whether another flush may begin now.
    pub fn admit(&mut self, now: Time) -> bool {
        if now - self.held_at >= PAUSE || now - self.run_began_at >= RUN_MAX + WAIT_MAX {
            self.run_began_at = now;
        }
        let is_admitted = now - self.run_began_at < RUN_MAX;
        if is_admitted {
            self.note_hold(now);
        }
        is_admitted
    }
}
