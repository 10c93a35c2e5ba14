//! The last ten minutes, a point a second, for the dashboard's charts.

use std::collections::VecDeque;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::Serialize;

use super::metrics::Routers;
use crate::gateway::Gateway;

const POINTS_MAX: usize = 600;

/// Running totals at one moment. The page takes differences.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Point {
    unix_millis: u64,
    queries: u64,
    queries_failed: u64,
    fanout: u64,
    hashed_fanout: u64,
    query_micros: u64,
    writes: u64,
    /// As the coordinator last said; none if it didn't answer.
    moves_last_minute: Option<u64>,
    move_budget: Option<u64>,
}

/// Points, the oldest first.
#[derive(Debug, Default, Serialize)]
pub struct History(VecDeque<Point>);

impl History {
    /// Adds a point for now, and returns the number of queries since the last.
    pub fn record(&mut self, gateway: &Gateway, moves_last_minute: Option<u64>) -> u64 {
        let routers = Routers::read(gateway);
        let since_epoch = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let queries = routers.sum(|all| all.queries);
        let new_queries = queries - self.0.back().map_or(0, |last| last.queries);
        if self.0.len() == POINTS_MAX {
            self.0.pop_front();
        }
        self.0.push_back(Point {
            unix_millis: since_epoch.as_millis() as u64,
            queries,
            queries_failed: routers.sum(|all| all.queries_failed),
            fanout: routers.sum(|all| all.fanout),
            hashed_fanout: routers.sum(|all| all.hashed_fanout),
            query_micros: gateway.metrics.query_micros.get(),
            writes: routers.sum(|all| all.changes),
            moves_last_minute,
            move_budget: gateway.clients[0].get().map(|client| client.map().promised.move_budget),
        });
        new_queries
    }
}
