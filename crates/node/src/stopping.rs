//! When a server that was told to stop may exit.
//!
//! A write that is on its way when the socket closes has an unknown outcome, and fails. A write
//! that is refused is simply sent to the new leader. So once it has resigned, a server stays and
//! refuses until the writes stop coming.

use std::time::Duration;

use huddle_base::Time;

/// How long no write must have come. Guessed.
const QUIET_PERIOD: Duration = Duration::from_millis(400);
/// The server exits after this long whatever happens, as if it had crashed. Guessed.
const STOP_MAX: Duration = Duration::from_secs(5);

pub(crate) struct Stopping {
    deadline: Time,
    /// None until every replica has resigned.
    quiet_at: Option<Time>,
}

impl Stopping {
    pub fn new(now: Time) -> Self {
        Self { deadline: now + STOP_MAX, quiet_at: None }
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
