//! Following the cluster into a new generation.
//!
//! Nothing that a router knows outlasts a recovery: logs may have been cut, and cells given up. So it
//! begins again, under another id, and keeps only its tickets and its totals.
//!
//! Invariant: no operation has answers of two generations.

use std::sync::Arc;

use huddle_base::{Time, probe};

use super::Router;
use crate::background::Background;
use crate::shared::Shared;

impl Router {
    /// Moves on, if it or a sibling has heard of a generation that descends from its own. Advancing does so
    /// too, and fails all that is unfinished. So call this before beginning anything.
    pub fn follow_generation(&mut self, now: Time) {
        let Some(common) = self.shared.common.successor() else { return };
        probe::hit("router: followed a new generation");
        self.shared.guard.review(now, &mut self.to_advance);
        for (ticket, mut operation) in std::mem::take(&mut self.operations) {
            if !self.shared.guard.has_passed(now, ticket) {
                operation.withhold(now, &mut self.shared);
            }
            self.end(now, ticket, operation);
        }
        self.shared.closings.forget(&mut self.shared.cluster);
        self.shared.cluster.close_all();
        let next = Shared::new(now, common, Arc::clone(&self.shared.signal));
        let Shared { cluster, in_flight, counters, .. } = std::mem::replace(&mut self.shared, next);
        (self.shared.cluster.outputs, self.shared.counters) = (cluster.outputs, counters);
        // The shell may yet report requests of the closed connections as unsent.
        self.shared.in_flight.skip_to(in_flight.last_id());
        if self.background.is_some() {
            self.background = Some(Background::new(now, &mut self.shared));
        }
    }
}
