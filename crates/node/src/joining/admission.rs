//! Which routers a server answers. Their guard rests on this alone.
//!
//! It answers none of another generation. Nor does it answer one whose map lacks a cell that was added,
//! since that router would ask too few cells. Such a router first has some seconds to hear of the cell.
//! The same goes for one that doesn't know that there are users.

use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_wire::Map;

/// Derived: routers ask for a newer map every second, and so do the servers that they ask.
const GRACE: Duration = Duration::from_secs(5);

/// Derived: a second less than the time in which a change of users binds every gateway.
const USERS_GRACE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Admission {
    /// The least [`Map::history`] that is answered.
    least: Option<u64>,
    /// When that rises to the map's own.
    rises_at: Option<Time>,
    /// From when a router must know that there are users, if there are any.
    users_known_at: Option<Time>,
}

impl Admission {
    /// It needs no timer, since a server advances for every heartbeat.
    pub fn advance(&mut self, now: Time, map: &Map) {
        let known_at = if self.least.is_some() { now + USERS_GRACE } else { now };
        self.users_known_at =
            self.users_known_at.or(Some(known_at)).filter(|_| !map.service.users.is_empty());
        let own = map.history();
        if *self.least.get_or_insert(own) != own && now >= *self.rises_at.get_or_insert(now + GRACE)
        {
            (self.least, self.rises_at) = (Some(own), None);
        }
    }

    pub fn misses_users(&self, now: Time, history: u64) -> bool {
        history & Map::KNOWS_OF_USERS == 0 && self.users_known_at.is_some_and(|at| at <= now)
    }

    pub fn admits(&self, map: &Map, history: u64) -> bool {
        let history = history & !Map::KNOWS_OF_USERS;
        let has_cells = history >= self.least.unwrap_or(u64::MAX).min(map.history());
        (map.has_losses_of(history) && has_cells) || planted::is_on(Bug::AnswerAnyHistory)
    }
}
