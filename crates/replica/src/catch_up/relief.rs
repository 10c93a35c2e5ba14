//! Keeps a replica that is told to stop at work until a follower that lags can relieve it.
//!
//! Without it the group would commit nothing until that follower had the whole log. So it is *needed* while the follower
//! is far behind and moving. A follower that has stopped moving is waited for no more than a dead one.
//!
//! From when it begins to wait until it is back, the leader goes at that follower's *pace*. What the follower may lack
//! shrinks steadily, and writers get the rest of what it can take. In the end it may lack only a page more than
//! it takes between two pings. More would fill the link on which the leader's lease now depends, and bring elections.
//! For a follower that turns out to be fast, that bound grows with each ping, and so holds nobody back.

use std::time::Duration;

use huddle_base::Time;

use crate::log::memory_log::MemoryLog;
use crate::{Config, Seat, Timing};

/// A follower counts as moving for this many times `disk_stall`. Guessed: it may be syncing a copied table.
const STALLS_WITHOUT_PROGRESS_MAX: u32 = 5;
/// A backlog is worked off within this time. Derived: a server waits a third longer.
const DRAIN_MAX: Duration = Duration::from_secs(90);
/// It shrinks by at least so many pages a second: 1 MiB on a server. Measured (`journal/bugs`, 437).
const DRAINED_PAGES_MIN: usize = 4;

#[derive(Default)]
pub(crate) struct Relief {
    /// As a leader.
    pub backlogs: [Backlog; 3],
    /// Whether each follower was last told that it is needed.
    pub was_needed: [bool; 3],
    pace: Option<Pace>,
    /// As a follower: until when the leader's word holds that it is needed.
    needed_until: Time,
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

    /// The leader's word outlasts a hiccup or an election, since a wait that has ended never begins again.
    pub fn note_needed(&mut self, now: Time, timing: Timing, is_needed: bool) {
        self.needed_until = if is_needed { now + patience(timing) } else { now };
    }

    /// A replica waits for `slow`, or has done so and isn't back. `lacked_bytes` is none if that one needs the table.
    pub fn keep_pace(
        &mut self,
        now: Time,
        config: &Config,
        slow: Seat,
        lacked_bytes: Option<usize>,
    ) {
        let backlog_bytes = lacked_bytes.unwrap_or(0);
        let mut pace = self.pace(now).filter(|it| it.slow == slow).unwrap_or(Pace {
            slow,
            backlog_bytes,
            drained_per_second: (backlog_bytes / DRAIN_MAX.as_secs() as usize)
                .max(DRAINED_PAGES_MIN * config.page_bytes()),
            held_index: u64::MAX,
            taken_bytes: 0,
            kept_at: now,
            ends_at: now,
        });
        let drained = pace.drained_per_second as f64 * (now - pace.kept_at).as_secs_f64();
        pace.backlog_bytes = pace.backlog_bytes.saturating_sub(drained as usize).min(backlog_bytes);
        self.pace = Some(Pace { kept_at: now, ends_at: now + patience(config.timing), ..pace });
    }

    pub fn pace(&self, now: Time) -> Option<Pace> {
        self.pace.filter(|it| now < it.ends_at)
    }

    /// Call it at each ping, with how far each follower's log matches.
    pub fn measure_pace(&mut self, log: &MemoryLog, held_index: impl Fn(Seat) -> u64) {
        if let Some(pace) = &mut self.pace {
            let before = std::mem::replace(&mut pace.held_index, held_index(pace.slow));
            pace.taken_bytes =
                log.bytes_after(before).saturating_sub(log.bytes_after(pace.held_index));
        }
    }

    pub fn note_elected(&mut self) {
        (self.backlogs, self.pace) = Default::default();
    }
}

/// How far a slow follower may be behind, while the group depends on it or soon will.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    pub slow: Seat,
    /// What it may still lack of its backlog.
    backlog_bytes: usize,
    drained_per_second: usize,
    /// What it held at the last ping, and what it had taken since the one before.
    held_index: u64,
    taken_bytes: usize,
    kept_at: Time,
    ends_at: Time,
}

impl Pace {
    pub fn has_room(&self, config: &Config, lacked_bytes: Option<usize>) -> bool {
        let bytes_max = self.backlog_bytes + self.taken_bytes + config.page_bytes();
        lacked_bytes.is_some_and(|it| it < bytes_max)
    }

    /// Meanwhile it takes the place of the throttle for that follower.
    pub fn has_backlog(&self) -> bool {
        self.backlog_bytes > 0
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
            self.moving_until = now + patience(timing);
        }
    }
}

fn patience(timing: Timing) -> Duration {
    timing.disk_stall * STALLS_WITHOUT_PROGRESS_MAX
}
