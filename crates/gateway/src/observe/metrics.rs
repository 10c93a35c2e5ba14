//! The gateway's Prometheus metrics. Routers count for themselves, and are read at each scrape.

use huddle_client::Counters;
use huddle_redis::failure::WORDS;
use huddle_wire::usage::Accounts;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use super::status::{Cell, Server, Status, Verdict};
use crate::gateway::Gateway;

/// A name, its help, and where a router keeps it.
type RouterMetric = (&'static str, &'static str, fn(&Counters) -> u64);

const ROUTER_COUNTERS: [RouterMetric; 24] = [
    ("queries", "Queries ended, failed ones included", |all| all.queries),
    ("queries_failed", "Queries that left a key unreachable", |all| all.queries_failed),
    ("keys_read", "Keys asked for", |all| all.keys_read),
    ("read_bytes", "Bytes of values that servers have sent", |all| all.read_bytes),
    ("cross_domain_bytes", "Those from other domains", |all| all.read_bytes_from_other_domains),
    ("hashed_fanout", "Servers that hashing would have cost", |all| all.hashed_fanout),
    ("round_trips", "Queries' requests that had to follow one another", |all| all.round_trips),
    ("writes", "Keys set or deleted, failed ones included", |all| all.changes),
    ("writes_unknown", "Writes whose outcome is unknown", |all| all.changes_unknown),
    ("held_by_cutoffs", "Queries and writes that waited for a full server", |all| {
        all.held_by_cutoffs
    }),
    ("redirects", "Keys that a cell sent elsewhere", |all| all.redirects),
    ("retries", "Requests that were refused or lost", |all| all.retries),
    ("hedges", "Reads repeated because a server was slow", |all| all.hedges),
    ("pings", "Reads without keys, which show that answers are the latest", |all| all.pings),
    ("answers_unvouched", "Answers that no second server bore out", |all| all.answers_unvouched),
    ("hedges_withheld", "Hedges put off for want of budget", |all| all.hedges_withheld),
    ("queries_repeated", "Queries that asked again, to be a snapshot", |all| all.queries_repeated),
    ("queries_held", "Queries that made writes wait, to be a snapshot", |all| all.queries_held),
    ("queries_sampled", "Queries that lacked hints, and so sampled", |all| all.queries_sampled),
    ("bundle_visits", "Reads that a holder of bundles answered", |all| all.bundle_visits),
    ("bundle_hits", "Keys of which those holders had copies", |all| all.bundle_hits),
    ("bundle_misses", "Keys that those holders lacked", |all| all.bundle_misses),
    ("feed_items", "Moves heard of through feeds", |all| all.feed_items),
    ("feed_signs", "Signs heard of, or withdrawn, through feeds", |all| all.feed_signs),
];

const ROUTER_GAUGES: [RouterMetric; 7] = [
    ("hints", "Hints held", |all| all.hints),
    ("hint_bytes", "Memory that hints take", |all| all.hint_bytes),
    ("signs", "Signs held", |all| all.signs),
    ("sign_bytes", "Memory that signs take", |all| all.sign_bytes),
    ("keys_in_flight", "Keys in unfinished queries and writes", |all| all.keys_in_flight),
    ("queries_waiting", "Queries that wait for the limit or a server", |all| all.queries_waiting),
    ("in_flight_limit_bytes", "What running queries may ask for", |all| all.in_flight_limit_bytes),
];

/// Every router's counters, at about one moment.
pub struct Routers(Vec<Counters>);

impl Routers {
    pub fn read(gateway: &Gateway) -> Self {
        let clients = gateway.clients.iter().chain([&gateway.first_client]);
        Self(clients.filter_map(|client| Some(client.get()?.counters())).collect())
    }

    pub fn sum(&self, field: fn(&Counters) -> u64) -> u64 {
        self.0.iter().map(field).sum()
    }

    /// What has been refused for overload, by these routers or before it reached them.
    pub fn refusals(&self, gateway: &Gateway) -> u64 {
        self.sum(|all| all.overloaded) + gateway.total(|counters| &counters.reads_shed)
    }
}

/// Everything, as it is now. `cluster` is its moves and its accounts, if those are known.
pub fn registry(gateway: &Gateway, cluster: Option<(u64, Accounts)>) -> Registry {
    let mut registry = Registry::with_prefix("huddle");
    let Gateway { metrics, budget, .. } = gateway;
    for (name, help, histogram) in [
        ("query_fanout", "Servers contacted for one query", &metrics.query_fanout),
        ("query_duration_seconds", "Time to answer one query", &metrics.query_seconds),
        ("write_duration_seconds", "Time to save one batch of writes", &metrics.write_seconds),
    ] {
        registry.register(name, help, histogram.clone());
    }

    let routers = Routers::read(gateway);
    let summed = |(name, help, field): RouterMetric| (name, help, routers.sum(field));
    let own_counters = [
        ("commands", "Commands answered", gateway.total(|counters| &counters.commands)),
        (
            "error_replies",
            "Error replies of every kind",
            gateway.total(|counters| &counters.errors),
        ),
        ("query_tries", "Clients' queries begun, each time", gateway.total(|it| &it.tries)),
        ("query_answers", "Clients' queries that didn't fail", gateway.total(|it| &it.answers)),
        (
            "query_requests",
            "Requests that all tries sent to servers, repeats and pings included",
            gateway.total(|it| &it.requests),
        ),
        (
            "query_servers_waited_for",
            "Servers that each try waited for, those without keys included",
            gateway.total(|it| &it.servers_waited_for),
        ),
        ("overloads", "Queries and writes refused for overload", routers.refusals(gateway)),
        (
            "script_conflicts",
            "Batches of scripts run again because their item had changed",
            metrics.script_conflicts.get(),
        ),
        ("protocol_errors", "Clients closed for a malformed frame", metrics.protocol_errors.get()),
        ("connections_refused", "Clients closed for overload", metrics.connections_refused.get()),
    ];
    let moves =
        cluster.map(|(moves, _)| ("cluster_moves", "Items moved in the whole cluster", moves));
    for (name, help, count) in
        ROUTER_COUNTERS.map(summed).into_iter().chain(own_counters).chain(moves)
    {
        registry.register(name, help, ConstCounter::new(count));
    }

    let failures = Family::<[(&str, &str); 1], Counter>::default();
    for (failure, word) in WORDS {
        let count = gateway.total(|counters| &counters.failures[failure as usize]);
        failures.get_or_create(&[("word", word)]).inc_by(count);
    }
    registry.register("failures", "Errors that name keys, by their first word", failures);

    let unsupported = Family::<[(&str, String); 1], Counter>::default();
    for (name, count) in metrics.unsupported_commands.all() {
        unsupported.get_or_create(&[("command", name)]).inc_by(count);
    }
    registry.register("unsupported_commands", "Commands that Huddle lacks, by name", unsupported);

    let own_gauges = [
        ("ready", "Whether the gateway has reached its cluster", gateway.is_ready().into()),
        ("connections", "Clients connected", gateway.connection_count() as u64),
        ("buffer_bytes", "Memory in clients' buffers", budget.held_bytes() as u64),
    ];
    for (name, help, level) in ROUTER_GAUGES.map(summed).into_iter().chain(own_gauges) {
        registry.register(name, help, ConstGauge::new(level as i64));
    }
    if let Some((_, accounts)) = cluster {
        register_accounts(registry.sub_registry_with_prefix("cluster"), accounts);
    }
    registry
}

/// The cluster's health, as `huddle status` would show it through this gateway.
pub fn register_health(registry: &mut Registry, status: &Status) {
    // A cell that is being added is down until it starts, and holds nothing.
    let cells = |verdict| {
        let counts = |cell: &&Cell| cell.stage != "new" || verdict <= status.verdict;
        status.cells.iter().filter(counts).filter(|cell| cell.verdict() == verdict).count()
    };
    let servers = |test: fn(&&Server) -> bool| status.servers.iter().filter(test).count();
    let registry = registry.sub_registry_with_prefix("cluster");
    for (name, help, level) in [
        ("cells", "Cells of the cluster", status.cells.len()),
        (
            "cells_down",
            "Cells with fewer than two ready servers; at least one while a lost cell's keys fail",
            cells(Verdict::Down).max((status.verdict == Verdict::Down).into()),
        ),
        (
            "cells_at_risk",
            "Cells that lack a server, or have two in one domain",
            cells(Verdict::AtRisk),
        ),
        (
            "cells_nearly_full",
            "Cells beyond 80% of their capacity, or 95% if they evict",
            status.cells.iter().filter(|cell| cell.nearly_full).count(),
        ),
        ("servers_down", "Servers that don't answer", servers(|it| !it.up)),
        (
            "spares",
            "Servers that answer and have no seat",
            servers(|it| it.up && it.cell.is_none()),
        ),
        ("coordinator_up", "Whether the coordinator answers", status.coordinator.up.into()),
    ] {
        registry.register(name, help, ConstGauge::new(level as i64));
    }
}

/// The counters start again when the coordinator changes its leader.
fn register_accounts(registry: &mut Registry, accounts: Accounts) {
    let Accounts { move_price, scarcity_price, observed_share, measured, total, per_second } =
        accounts;
    for (name, help, count) in [
        ("visits", "Visits that queries of several items made", total.made),
        ("visits_if_hashed", "Visits that they would have made with hashing", total.if_hashed),
        ("visits_spent_on_moves", "Items moved, times their measured price", total.spent_on_moves),
    ] {
        registry.register(name, help, ConstCounter::new(count));
    }
    let mut gauges = vec![
        ("move_price_visits", "The price at which moves are bought", move_price.into()),
        (
            "scarcity_price_visits",
            "What a move must save to fit in the move budget",
            scarcity_price.into(),
        ),
        (
            "observed_share",
            "The share of queries that placement learns from",
            observed_share.into(),
        ),
        ("net_visits_saved_per_second", "Visits saved, less moves' cost", per_second.net_saved()),
    ];
    if let Some(costs) = measured {
        let seconds = |micros: f32| f64::from(micros) / 1e6;
        gauges.extend([
            ("visit_cpu_seconds", "Servers' CPU time for a visit", seconds(costs.visit_micros)),
            ("move_cpu_seconds", "Servers' CPU time to move an item", seconds(costs.move_micros)),
        ]);
    }
    for (name, help, level) in gauges {
        registry.register(name, help, ConstGauge::<f64>::new(level));
    }
}
