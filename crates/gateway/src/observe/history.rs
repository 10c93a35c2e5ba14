//! The last ten minutes, a point a second, for the dashboard's charts.

use std::collections::VecDeque;
use std::time::{SystemTime, UNIX_EPOCH};

use hdrhistogram::Histogram;
use serde::Serialize;

use super::metrics::Routers;
use crate::gateway::Gateway;
use crate::records::Latencies;
use huddle_redis::failure::Failure;

/// Derived: ten minutes, at one point a second.
const POINTS_MAX: usize = 600;

/// Running totals at one moment. The page takes differences.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Point {
    unix_millis: u64,
    queries: u64,
    fanout: u64,
    hashed_fanout: u64,
    bundle_visits: u64,
    tries: u64,
    answers: u64,
    requests: u64,
    servers_waited_for: u64,
    writes: u64,
    /// Error replies of every kind, and those that start with each of three words.
    errors: u64,
    unknown: u64,
    unavailable: u64,
    full: u64,
    /// Queries and writes refused for overload, and reads repeated because a server was slow.
    refusals: u64,
    hedges: u64,
    /// As they are now, summed over the threads.
    queries_waiting: u64,
    in_flight_limit_bytes: u64,
    /// Not totals, but over the time since the point before; none if there was nothing to time.
    query_latency: Option<Percentiles>,
    write_latency: Option<Percentiles>,
    /// As the coordinator last said; none if it didn't answer.
    moves_last_minute: Option<u64>,
    move_budget: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize)]
struct Percentiles {
    p50_micros: u64,
    p99_micros: u64,
}

impl Percentiles {
    fn of(micros: &Histogram<u64>) -> Option<Self> {
        let [p50_micros, p99_micros] = [0.5, 0.99].map(|share| micros.value_at_quantile(share));
        (!micros.is_empty()).then_some(Self { p50_micros, p99_micros })
    }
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
        let failures =
            |failure: Failure| gateway.total(|counters| &counters.failures[failure as usize]);
        let mut latencies = Latencies::default();
        gateway
            .thread_counters
            .iter()
            .for_each(|counters| counters.drain_latencies(&mut latencies));
        if self.0.len() == POINTS_MAX {
            self.0.pop_front();
        }
        self.0.push_back(Point {
            unix_millis: since_epoch.as_millis() as u64,
            queries,
            fanout: routers.sum(|all| all.fanout),
            hashed_fanout: routers.sum(|all| all.hashed_fanout),
            bundle_visits: routers.sum(|all| all.bundle_visits),
            tries: gateway.total(|counters| &counters.tries),
            answers: gateway.total(|counters| &counters.answers),
            requests: gateway.total(|counters| &counters.requests),
            servers_waited_for: gateway.total(|counters| &counters.servers_waited_for),
            errors: gateway.total(|counters| &counters.errors),
            unknown: failures(Failure::Unknown),
            unavailable: failures(Failure::Unavailable),
            full: failures(Failure::Full),
            refusals: routers.refusals(gateway),
            hedges: routers.sum(|all| all.hedges),
            queries_waiting: routers.sum(|all| all.queries_waiting),
            in_flight_limit_bytes: routers.sum(|all| all.in_flight_limit_bytes),
            query_latency: Percentiles::of(&latencies.queries),
            write_latency: Percentiles::of(&latencies.writes),
            writes: routers.sum(|all| all.changes),
            moves_last_minute,
            move_budget: gateway.clients[0].get().map(|client| client.map().promised.move_budget),
        });
        new_queries
    }
}
