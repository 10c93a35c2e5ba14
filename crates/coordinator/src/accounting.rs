//! Turns servers' CPU readings and cells' reports into the price of a move, each cell's
//! utilization, and the visits that placement has saved.
//!
//! None of it is replicated, and none of it affects an answer, the capacity or the budget.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::{DecayingAverage, Time};
use huddle_placement::{Costs, Sample};
use huddle_wire::policy::{ClusterPrices, Traffic};
use huddle_wire::usage::{Accounts, Usage, Visits};
use huddle_wire::{Seats, ServerId, Settings};

use crate::SILENCE;

/// A sample covers at least this long, so that work and the CPU time that follows it fall into the
/// same one. Guessed: a little under the time between heartbeats.
const SAMPLE_SPAN_MIN: Duration = Duration::from_millis(750);
/// Utilization is averaged over this long. Derived: so is the load that it is compared with.
const UTILIZATION_SECONDS: f32 = 5.0;
/// A holder's is averaged over this long. Derived: so is its load, in a busy cluster.
const RECENT_SECONDS: f32 = 1.5;
/// The savings that operators see are averaged over this long. Guessed.
const RATE_SECONDS: f64 = 10.0;

struct Server {
    incarnation: u64,
    usage: Usage,
    heard_at: Time,
    utilization: DecayingAverage,
    recent_utilization: DecayingAverage,
}

#[derive(Default)]
pub(crate) struct Accounting {
    servers: BTreeMap<ServerId, Server>,
    costs: Costs,
    /// When `advance` was last called, and the items that had been moved by then.
    advanced: Option<(Time, u64)>,
    /// Since then.
    latest: Visits,
    total: Visits,
    per_second: Visits,
}

impl Accounting {
    /// Takes the reading in a heartbeat of a server that is in the map.
    pub fn record_usage(&mut self, now: Time, id: ServerId, incarnation: u64, usage: Usage) {
        let (utilization, recent_utilization) = Default::default();
        let new = Server { incarnation, usage, heard_at: now, utilization, recent_utilization };
        let Some(server) =
            self.servers.get_mut(&id).filter(|server| server.incarnation == incarnation)
        else {
            self.servers.insert(id, new);
            return;
        };
        let (earlier, span) = (server.usage, usage.at - server.usage.at);
        if span < SAMPLE_SPAN_MIN {
            return;
        }
        let busy_micros = usage.cpu.busy_micros.saturating_sub(earlier.cpu.busy_micros);
        let busy_share = (busy_micros as f32 / span.as_micros() as f32).min(1.0);
        server.utilization.add_for(busy_share, span.as_secs_f32(), UTILIZATION_SECONDS);
        server.recent_utilization.add_for(busy_share, span.as_secs_f32(), RECENT_SECONDS);
        (server.usage, server.heard_at) = (usage, now);

        if let Some(work) = usage.work.since(&earlier.work)
            && let Some(cpu_micros) =
                usage.cpu.process_micros.checked_sub(earlier.cpu.process_micros)
            && usage.leads == earlier.leads
        {
            let (seconds, leads) = (span.as_secs_f64(), usage.leads);
            self.costs.record(&Sample { seconds, cpu_micros, work, leads });
        }
    }

    /// Takes the visits in a cell's report.
    pub fn record_traffic(&mut self, traffic: Traffic) {
        if traffic.visits_if_hashed.is_finite() && traffic.visits_if_hashed >= 0.0 {
            self.latest.made += f64::from(traffic.visits);
            self.latest.if_hashed += f64::from(traffic.visits_if_hashed);
        }
    }

    /// How busy a cell is, from 0 to 1: as its busiest running server. Routers can steer reads away
    /// from a busy leader, but not writes, moves or copies, so a mean would hide a full one.
    pub fn utilization(&self, now: Time, seats: Seats) -> f32 {
        let servers = seats.servers.iter().filter_map(|id| self.servers.get(id));
        let running = servers.filter(|server| now - server.heard_at < SILENCE);
        running.map(|server| server.utilization.get()).fold(0.0, f32::max)
    }

    /// How busy a server has lately been, from 0 to 1.
    pub fn recent_utilization(&self, id: ServerId) -> f32 {
        self.servers.get(&id).map_or(0.0, |server| server.recent_utilization.get())
    }

    /// Brings the price and the savings up to date. `moved_total` counts every item ever moved.
    pub fn advance(&mut self, now: Time, moved_total: u64) {
        let (then, moved_then) =
            self.advanced.replace((now, moved_total)).unwrap_or((now, moved_total));
        let seconds = (now - then).as_secs_f64();
        self.costs.advance(seconds as f32);
        let moved = moved_total.saturating_sub(moved_then);
        self.latest.spent_on_moves = moved as f64 * f64::from(self.costs.price_visits());

        let latest = std::mem::take(&mut self.latest);
        self.total = add(self.total, 1.0, latest, 1.0);
        let kept = (-seconds / RATE_SECONDS).exp();
        self.per_second = add(self.per_second, kept, latest, (1.0 - kept) / seconds.max(1e-6));
    }

    /// The price at which to buy moves, in visits.
    pub fn move_price(&self, settings: &Settings) -> f32 {
        settings.move_price.visits().unwrap_or(self.costs.price_visits())
    }

    pub fn accounts(&self, settings: &Settings, prices: &ClusterPrices) -> Accounts {
        Accounts {
            move_price: self.move_price(settings),
            scarcity_price: prices.scarcity_price,
            observed_share: prices.sample.share(),
            measured: self.costs.measured(),
            total: self.total,
            per_second: self.per_second,
        }
    }
}

/// A weighted sum.
fn add(first: Visits, first_weight: f64, second: Visits, second_weight: f64) -> Visits {
    let sum = |first: f64, second: f64| first * first_weight + second * second_weight;
    Visits {
        made: sum(first.made, second.made),
        if_hashed: sum(first.if_hashed, second.if_hashed),
        spent_on_moves: sum(first.spent_on_moves, second.spent_on_moves),
    }
}
