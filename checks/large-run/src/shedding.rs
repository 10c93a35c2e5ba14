//! Which of a connection's waiting queries a gateway refuses, after `backlog.rs` and `fullness.rs` in `huddle-gateway`.
//!
//! Every connection here is a stream of whole commands, so the rules that spare pipelines are left out.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::Time;
use huddle_router::{Load, Router, Shedding};

/// These three are as there.
const LAGGING_CONNECTIONS_MIN: usize = 4;
const LAGGING_FOR: Duration = Duration::from_secs(1);
const FULL_FOR: Duration = Duration::from_millis(200);

/// One connection's.
#[derive(Default)]
pub(crate) struct Backlog {
    pub latest_at: Time,
    had_room_at: Time,
    batch_began_at: Option<Time>,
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
    /// That connection's next batch begins, with a query that came at `oldest`.
    pub fn note_batch(
        &mut self,
        now: Time,
        backlog: &mut Backlog,
        oldest: Time,
        router: &Router,
    ) -> Load {
        if router.is_full() {
            self.full_until = now + FULL_FOR;
        }
        let load = match now < self.full_until {
            true => Load::Full,
            false if router.meets_queue() => Load::Queued,
            false => Load::Light,
        };
        let began_at = backlog.batch_began_at.replace(now).unwrap_or(now);
        if !backlog.was_refused {
            let since = backlog.had_room_at.max(oldest);
            backlog.had_room_at = load.forgive(since, now - began_at, backlog.latest_at);
        }
        load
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
        let is_refused = self.shedding.sheds(now, lag);
        backlog.was_refused |= is_refused;
        is_refused
    }
}
