//! Keeps a replica that is told to stop at work until a follower that lags can relieve it.
//!
//! Without it the group would commit nothing until that follower had the whole log. So it is *needed* while the follower
//! is far behind and moving. From when it begins to wait until it has gone, the throttle is shut and has no openings, so
//! that the follower catches up and stays level. A follower that has stopped moving is waited for no more than a dead one.

use huddle_base::Time;

use crate::{Seat, Timing};

/// A follower counts as moving for this many times `disk_stall`. Guessed: it may be syncing a copied table.
const STALLS_WITHOUT_PROGRESS_MAX: u32 = 5;

#[derive(Default)]
pub(crate) struct Relief {
    /// As a leader.
    pub backlogs: [Backlog; 3],
    /// As a leader: until when a follower is taken to be waiting.
    pub follower_waits_until: Time,
    /// As a follower: until when the leader's word holds that it is needed.
    pub needed_until: Time,
    /// Whether this replica has put off its stop.
    pub has_waited: bool,
    /// The follower that it didn't wait for. It gets the lead, even if the slow one was the last to acknowledge.
    pub sound_follower: Option<Seat>,
}

impl Relief {
    pub fn is_catching_up(&self, now: Time, peer: Seat) -> bool {
        now < self.backlogs[peer].moving_until
    }

    pub fn is_needed(&self, now: Time) -> bool {
        now < self.needed_until || (0..3).any(|peer| self.is_catching_up(now, peer))
    }

    pub fn shuts_throttle(&self, now: Time) -> bool {
        self.has_waited || now < self.follower_waits_until
    }
}

/// A leader's view of what one follower lacks.
#[derive(Clone, Copy, Default)]
pub(crate) struct Backlog {
    since: Option<Time>,
    held_index: u64,
    moving_until: Time,
}

impl Backlog {
    /// A backlog counts only once it has lasted, since a burst leaves a sound follower with a short one.
    pub fn note(&mut self, now: Time, timing: Timing, held_index: u64, is_copying: bool) {
        let has_moved = std::mem::replace(&mut self.held_index, held_index) < held_index;
        if now - *self.since.get_or_insert(now) >= timing.disk_stall && (has_moved || is_copying) {
            self.moving_until = now + timing.disk_stall * STALLS_WITHOUT_PROGRESS_MAX;
        }
    }
}
