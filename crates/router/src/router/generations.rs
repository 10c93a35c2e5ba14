//! Following the cluster into a new generation.
//!
//! Nothing that a router knows outlasts a recovery: logs may have been cut, and cells given up. So it
//! begins again, under another id, and keeps only its tickets and its totals. Its queries begin again too.
//! Commits fail instead, since a salvaged disk may have an attempt that the router was told had failed.
//!
//! Invariant: no operation has answers of two generations.

use std::sync::Arc;

use huddle_base::{Time, probe};

use super::Router;
use crate::background::Background;
use crate::operation::{Operation, Query};
use crate::shared::Shared;

impl Router {
    /// Moves on, if it or a sibling has heard of a generation that descends from its own. Advancing does so
    /// too, and fails all but queries. So call this before beginning anything.
    pub fn follow_generation(&mut self, now: Time) {
        let Some(common) = self.shared.common.successor() else { return };
        probe::hit("router: followed a new generation");
        self.shared.guard.review(now, &mut self.to_advance);
        let mut queries = Vec::new();
        for (ticket, mut operation) in std::mem::take(&mut self.operations) {
            let (deadline, _) = operation.patience();
            if let Operation::Query(mut query) = operation {
                let counted = (query.take_servers(), query.take_trail());
                queries.push((ticket, deadline, counted, query.into_request()));
                continue;
            }
            if !self.shared.guard.has_passed(now, ticket) {
                operation.withhold(now, &mut self.shared);
            }
            self.end(now, ticket, operation);
        }
        while let Some(turn) =
            self.turns.take_any().or_else(|| self.unsent.take_oldest_if(|_| true))
        {
            self.end(now, turn.ticket, turn.operation);
        }
        self.held = Default::default();
        self.shared.closings.forget(&mut self.shared.cluster);
        self.shared.cluster.close_all();
        let next = Shared::new(common, Arc::clone(&self.shared.signal));
        let Shared { cluster, in_flight, counters, .. } = std::mem::replace(&mut self.shared, next);
        (self.shared.cluster.outputs, self.shared.counters) = (cluster.outputs, counters);
        // The shell may yet report requests of the closed connections as unsent.
        self.shared.in_flight.skip_to(in_flight.last_id());
        if self.background.is_some() {
            self.background = Some(Background::new(now, &mut self.shared));
        }
        for (ticket, deadline, ((servers, requests), trail), request) in queries {
            let mut query = Query::new(now, ticket, request, &mut self.shared);
            query.inherit(trail);
            query.cost.add_requests(requests - servers.len() as u32);
            let mut operation = Operation::Query(query.into());
            servers.into_iter().for_each(|server| operation.set_counted(server, true));
            self.begin(now, ticket, operation);
            self.end_by(ticket, deadline);
        }
    }
}
