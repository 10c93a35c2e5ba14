//! What a leader knows of its followers' slow checkpoints.
//!
//! A flood of large writes can outrun every table of a group. A leader whose table filled would take
//! that for its own fault, and a follower whose table filled would fall behind the log. So large
//! commands are throttled while any table is *crowded*, which is half full. A leader with a crowded
//! table hands over only if no follower's is slow too, and one with a full table unless both
//! followers' have stalled.

use std::time::Duration;

use huddle_base::Time;

use crate::{Seat, Timing};

#[derive(Clone, Copy, Default)]
pub(crate) struct SlowTables {
    slow_until: Time,
    crowded_until: Time,
    stalled_at: [Option<Time>; 3],
}

impl SlowTables {
    pub fn note_report(
        &mut self,
        now: Time,
        timing: Timing,
        peer: Seat,
        delay: Duration,
        is_crowded: bool,
    ) {
        self.slow_until = now + timing.disk_stall;
        // A disk that hangs must slow nobody for long.
        if delay >= timing.disk_stall {
            self.stalled_at[peer] = Some(now);
        } else if is_crowded {
            // The next report comes with the next pong, which may be a little late.
            self.crowded_until = now + timing.renew * 2;
        }
    }

    /// Whether a follower has lately had a slow checkpoint of many changes.
    pub fn was_any_slow(&self, now: Time) -> bool {
        now < self.slow_until
    }

    /// Whether both have reported a stalled checkpoint within `span`. An election would then only add
    /// to the wait.
    pub fn have_both_stalled(&self, now: Time, span: Duration) -> bool {
        self.stalled_at.iter().flatten().filter(|&&at| now - at < span).count() == 2
    }

    pub fn is_any_crowded(&self, now: Time) -> bool {
        now < self.crowded_until
    }
}
