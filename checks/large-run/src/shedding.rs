//! Which of a connection's waiting queries a gateway refuses, after `backlog.rs` and `fullness.rs` in `huddle-gateway`.
//!
//! Every connection here is a stream of whole commands, so the rules that spare pipelines are left out.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::Time;
use huddle_router::Shedding;

/// These three are as there.
const LAGGING_CONNECTIONS_MIN: usize = 4;
const LAGGING_FOR: Duration = Duration::from_secs(1);
const FULL_FOR: Duration = Duration::from_millis(200);

/// One connection's.
#[derive(Default)]
pub(crate) struct Backlog {
    pub latest_at: Time,
    had_room_at: Time,
    /// Since it last had every reply.
    pub was_refused: bool,
}

/// One gateway's.
#[derive(Default)]
pub(crate) struct Overload {
    full_until: Time,
    lagging: VecDeque<(usize, Time)>,
    shedding: Shedding,
}

impl Overload {
    /// A batch of that connection has ended.
    pub fn note_batch(&mut self, now: Time, backlog: &mut Backlog, is_full: bool) {
        if is_full {
            self.full_until = now + FULL_FOR;
        }
        if now >= self.full_until && !backlog.was_refused {
            backlog.had_room_at = backlog.latest_at;
        }
    }

    /// Whether to refuse a query that came at `arrived_at`.
    pub fn refuses(
        &mut self,
        now: Time,
        (connection, backlog): (usize, &mut Backlog),
        arrived_at: Time,
    ) -> bool {
        let now = if backlog.was_refused { now } else { backlog.latest_at };
        let lag = now - arrived_at.max(backlog.had_room_at);
        if Shedding::shows_overload(lag) {
            self.lagging.retain(|&(other, at)| other != connection && now - at < LAGGING_FOR);
            self.lagging.push_back((connection, now));
            if self.lagging.len() == LAGGING_CONNECTIONS_MIN {
                self.lagging.pop_front();
                self.shedding.begin(now);
            }
        }
        let is_refused = self.shedding.is_in_spell(now) && Shedding::is_too_old(lag);
        backlog.was_refused |= is_refused;
        is_refused
    }
}
