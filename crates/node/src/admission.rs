//! Which routers a server answers. Their guard rests on this alone.
//!
//! It answers none of another generation. Nor does it answer one whose map lacks a cell that was added,
//! since that router would ask too few cells. Such a router first has some seconds to hear of the cell.

use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_wire::Map;

/// Derived: routers ask for a newer map every second, and so do the servers that they ask.
const GRACE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Admission {
    /// The least [`Map::history`] that is answered.
    least: Option<u64>,
    /// When that rises to the map's own.
    rises_at: Option<Time>,
}

impl Admission {
    /// It needs no timer, since a server advances for every heartbeat.
    pub fn advance(&mut self, now: Time, map: &Map) {
        let own = map.history();
        if *self.least.get_or_insert(own) != own && now >= *self.rises_at.get_or_insert(now + GRACE)
        {
            (self.least, self.rises_at) = (Some(own), None);
        }
    }

    pub fn admits(&self, map: &Map, history: u64) -> bool {
        let has_cells = history >= self.least.unwrap_or(u64::MAX).min(map.history());
        (map.has_losses_of(history) && has_cells) || planted::is_on(Bug::AnswerAnyHistory)
    }
}
