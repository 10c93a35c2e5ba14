//! What each reply to a read says of fences.
//!
//! Another replica may have applied a fence that this one only holds, and a write may have followed it. So
//! those are shown too. One that is never committed only costs its holder a new session.

use std::sync::Arc;

use huddle_base::UnixMillis;
use huddle_base::planted::{self, Bug};
use huddle_copies::Fences;
use huddle_state::State;
use huddle_wire::copies::{Fence, FenceNews};

use crate::log::pending::Pending;

/// A replica's fences at one instant.
pub(super) struct LoggedFences {
    applied: Arc<Fences>,
    unapplied: Vec<Fence>,
}

impl LoggedFences {
    pub fn of(state: &State, pending: &Pending) -> Self {
        let unapplied = pending.fences().filter(|_| !planted::is_on(Bug::HideUnappliedFence));
        Self { applied: Arc::clone(&state.roster.fences), unapplied: unapplied.collect() }
    }

    /// For a router that knows those up to the entry `after`.
    pub fn news(&self, after: u64, wall_time: UnixMillis) -> FenceNews {
        let mut fences = self.applied.after(after);
        fences.extend(&self.unapplied);
        FenceNews { fences, through: self.applied.last_index(), wall_time }
    }
}
