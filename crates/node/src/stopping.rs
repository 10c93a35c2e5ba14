//! When a server that was told to stop may exit.
//!
//! A write that is on its way when the socket closes has an unknown outcome, and fails. A write
//! that is refused is simply sent to the new leader. So once it has resigned, a server stays and
//! refuses until the writes stop coming.
//!
//! Before all that it serves on while a peer is taking over its bundles, or a follower that lags is still catching up.

use std::time::Duration;

use huddle_base::Time;

/// How long no write must have come. Guessed.
const QUIET_PERIOD: Duration = Duration::from_millis(400);
/// The longest that it waits for such a follower. Derived: the longest log, 256 MiB, at a little over 2 MiB a second.
const RELIEF_WAIT_MAX: Duration = Duration::from_secs(120);
/// The server exits this long after that wait, whatever happens, as if it had crashed. Guessed.
const STOP_MAX: Duration = Duration::from_secs(5);

pub(crate) struct Stopping {
    /// None once it has stopped waiting for a follower, and has begun to resign.
    waits_until: Option<Time>,
    deadline: Time,
    /// None until every replica has resigned.
    quiet_at: Option<Time>,
}

impl Stopping {
    pub fn new(now: Time) -> Self {
        let waits_until = now + RELIEF_WAIT_MAX;
        Self { waits_until: Some(waits_until), deadline: waits_until + STOP_MAX, quiet_at: None }
    }

    pub fn is_waiting(&self) -> bool {
        self.waits_until.is_some()
    }

    /// Says whether the wait has just ended.
    pub fn end_wait_unless(&mut self, now: Time, is_needed: impl FnOnce() -> bool) -> bool {
        let has_ended = self.waits_until.take_if(|until| now >= *until || !is_needed()).is_some();
        if has_ended {
            self.deadline = now + STOP_MAX;
        }
        has_ended
    }

    pub fn note_resigned(&mut self, now: Time) {
        self.quiet_at.get_or_insert(now + QUIET_PERIOD);
    }

    pub fn note_write(&mut self, now: Time) {
        self.quiet_at = self.quiet_at.map(|_| now + QUIET_PERIOD);
    }

    pub fn exit_at(&self) -> Time {
        self.quiet_at.map_or(self.deadline, |quiet_at| quiet_at.min(self.deadline))
    }
}
