//! `INFO`, in Redis's format and with Redis's names.
//!
//! Every field is true of Huddle, and one that would mean nothing here is left out. Clients, commands
//! and traffic are this gateway's own. Keys and memory are the whole cluster's. Many clients send `INFO`
//! as they connect, so it never fails and never waits long: what the cluster doesn't say in time is
//! left out.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{OptionFuture, join};
use huddle_client::{DATABASES, KeyCount};
use huddle_commands::Reply;
use huddle_commands::words::is;
use huddle_redis::table::specs;
use huddle_redis::{cluster_mode, resp};
use huddle_script::REDIS_VERSION;
use huddle_wire::channels::TopicKind;
use tokio::time::{Instant, timeout};

use crate::gateway::{Gateway, LastAnswer, Totals, Worker};
use crate::records::CommandCounts;

/// How long the cluster has to answer. Guessed: well within clients' usual timeouts for connecting.
const CLUSTER_STATS_TIMEOUT: Duration = Duration::from_millis(400);

/// Each is none if it wasn't asked for, or if the cluster didn't say it in time.
struct ClusterStats {
    key_counts: Option<[KeyCount; DATABASES]>,
    totals: Option<Totals>,
}

/// The fields of one section.
type Fields = Vec<(String, String)>;

macro_rules! fields {
    ($($name:ident: $value:expr),* $(,)?) => {
        vec![$((stringify!($name).to_owned(), $value.to_string())),*]
    };
}

pub async fn run(worker: &Worker, asked: &[Bytes]) -> Reply {
    let names = |name: &str| asked.iter().any(|word| is(word, name));
    let wants_all = names("all") || names("everything");
    let wants_usual = asked.is_empty() || names("default");
    let wants =
        |section: &str| wants_all || names(section) || wants_usual && section != "Commandstats";
    let needs_key_counts = ["keyspace", "huddle"].into_iter().any(wants);
    let needs_totals = ["memory", "stats", "huddle"].into_iter().any(wants);
    let (key_counts, totals) = join(
        OptionFuture::from(needs_key_counts.then(|| fetch_key_counts(worker))),
        OptionFuture::from(needs_totals.then(|| fetch_totals(worker))),
    )
    .await;
    let cluster_stats = ClusterStats { key_counts: key_counts.flatten(), totals: totals.flatten() };
    let gateway = &worker.gateway;
    let sections = [
        ("Server", server(gateway)),
        ("Clients", clients(gateway)),
        ("Memory", memory(gateway, &cluster_stats)),
        (
            "Persistence",
            fields![loading: 0, async_loading: 0, rdb_bgsave_in_progress: 0, aof_rewrite_in_progress: 0],
        ),
        ("Stats", stats(gateway, &cluster_stats)),
        ("Replication", fields![role: "master", connected_slaves: 0]),
        ("Commandstats", if wants("Commandstats") { commands(gateway) } else { Vec::new() }),
        ("Errorstats", errors(gateway)),
        ("Cluster", fields![cluster_enabled: u8::from(gateway.args.cluster_mode)]),
        ("Huddle", huddle(gateway, &cluster_stats)),
        ("Queries", queries(gateway)),
        ("Keyspace", keyspace(&cluster_stats)),
    ];
    let mut text = String::new();
    for (section, fields) in sections.iter().filter(|(section, _)| wants(section)) {
        let separator = if text.is_empty() { "" } else { "\r\n" };
        let _a_string_takes_all = write!(text, "{separator}# {section}\r\n");
        text.extend(fields.iter().flat_map(|(name, value)| [name, ":", value, "\r\n"]));
    }
    resp::text(text)
}

/// Needs every cell.
async fn fetch_key_counts(worker: &Worker) -> Option<[KeyCount; DATABASES]> {
    let client = worker.gateway.clients[worker.index].get()?;
    share(&worker.gateway.last_key_counts, async { client.key_counts().await.ok() }).await
}

/// Needs only the coordinator.
async fn fetch_totals(worker: &Worker) -> Option<Totals> {
    let client = worker.gateway.clients[worker.index].get()?;
    let asking = async {
        let (overview, map) = (huddle_admin::overview(client).await?, client.map());
        let cells = map.live_cells().count() as u64;
        Some(Totals {
            held_bytes: overview.reports.iter().map(|it| it.bytes).sum(),
            capacity_bytes: map.promised.capacity_bytes.saturating_mul(cells),
            moves: overview.moved_total,
            removed: overview.removed,
        })
    };
    share(&worker.gateway.last_totals, asking).await
}

/// Asks in its turn, unless another request has begun to ask since this one came.
async fn share<T: Copy>(
    last: &LastAnswer<T>,
    asking: impl Future<Output = Option<T>>,
) -> Option<T> {
    let came_at = Instant::now();
    let mut last = last.lock().await;
    if let Some((_, answer)) = last.filter(|&(began_at, _)| began_at > came_at) {
        return answer;
    }
    let began_at = Instant::now();
    let answer = timeout(CLUSTER_STATS_TIMEOUT, asking).await.ok().flatten();
    last.insert((began_at, answer)).1
}

fn server(gateway: &Gateway) -> Fields {
    let uptime_seconds = gateway.started_at.elapsed().as_secs();
    let client = gateway.clients.iter().find_map(|it| it.get());
    fields![
        redis_version: REDIS_VERSION,
        huddle_version: env!("CARGO_PKG_VERSION"),
        huddle_cluster_id: client.map(|it| it.cluster_id().to_string()).unwrap_or_default(),
        redis_mode: cluster_mode::redis_mode(gateway.args.cluster_mode),
        os: std::env::consts::OS,
        arch_bits: usize::BITS,
        process_id: std::process::id(),
        tcp_port: gateway.args.listen.rsplit(':').next().unwrap_or_default(),
        uptime_in_seconds: uptime_seconds,
        uptime_in_days: uptime_seconds / 86_400,
    ]
}

fn clients(gateway: &Gateway) -> Fields {
    fields![
        connected_clients: gateway.connection_count(),
        maxclients: gateway.args.max_clients,
        blocked_clients: 0,
    ]
}

fn memory(gateway: &Gateway, cluster_stats: &ClusterStats) -> Fields {
    let service = gateway.passwords.known.service().unwrap_or_default();
    let mut fields = cluster_stats.totals.map_or_else(Vec::new, |totals| {
        let Totals { held_bytes: used_bytes, capacity_bytes, .. } = totals;
        let limit_bytes =
            if service.memory_bytes > 0 { service.memory_bytes } else { capacity_bytes };
        fields![
            used_memory: used_bytes,
            used_memory_human: human_readable(used_bytes),
            maxmemory: limit_bytes,
            maxmemory_human: human_readable(limit_bytes),
        ]
    });
    fields.extend(fields![
        maxmemory_policy: huddle_wire::service::names::policy_name(service.policy),
        mem_allocator: "libc",
        mem_clients_normal: gateway.budget.held_bytes(),
    ]);
    fields
}

fn stats(gateway: &Gateway, cluster_stats: &ClusterStats) -> Fields {
    let mut fields = fields![
        total_connections_received: gateway.metrics.connections_accepted.get(),
        total_commands_processed: gateway.total(|counters| &counters.commands),
        total_net_input_bytes: gateway.total(|counters| &counters.input_bytes),
        total_net_output_bytes: gateway.total(|counters| &counters.output_bytes),
        rejected_connections: gateway.metrics.connections_refused.get(),
        keyspace_hits: gateway.total(|counters| &counters.hits),
        keyspace_misses: gateway.total(|counters| &counters.misses),
        pubsub_channels: gateway.channels.count(TopicKind::Channel),
        pubsub_patterns: gateway.channels.count(TopicKind::Pattern),
        total_error_replies: gateway.total(|counters| &counters.errors),
    ];
    let removed = cluster_stats.totals.iter().map(|it| it.removed);
    fields
        .extend(removed.flat_map(|it| fields![expired_keys: it.expired, evicted_keys: it.evicted]));
    fields
}

/// A command's time is from its arrival to its reply, shared with those that were sent with it.
fn commands(gateway: &Gateway) -> Fields {
    let line = |(row, name): (usize, &str)| {
        let total = |count: fn(&CommandCounts) -> &AtomicU64| {
            gateway.total(|counters| count(&counters.by_command[row]))
        };
        let (calls, rejected) = (total(|it| &it.calls), total(|it| &it.rejected));
        let micros = total(|it| &it.nanos) / 1000;
        let each = micros as f64 / calls.max(1) as f64;
        let counts = format!(
            "calls={calls},usec={micros},usec_per_call={each:.2},rejected_calls={rejected}"
        );
        (calls + rejected > 0).then(|| (format!("cmdstat_{name}"), counts))
    };
    specs().iter().map(|spec| spec.name).enumerate().filter_map(line).collect()
}

fn errors(gateway: &Gateway) -> Fields {
    let mut totals = BTreeMap::<String, u64>::new();
    for (word, count) in gateway.thread_counters.iter().flat_map(|it| it.errors_by_word.all()) {
        *totals.entry(word).or_default() += count;
    }
    let line = |(word, count)| (format!("errorstat_{word}"), format!("count={count}"));
    totals.into_iter().map(line).collect()
}

fn huddle(gateway: &Gateway, cluster_stats: &ClusterStats) -> Fields {
    let routers = crate::observe::Routers::read(gateway);
    let mut fields = fields![
        huddle_queries: routers.sum(|all| all.queries),
        huddle_fanout: routers.sum(|all| all.fanout),
        huddle_hashed_fanout: routers.sum(|all| all.hashed_fanout),
        huddle_keyspace_known: u8::from(cluster_stats.key_counts.is_some()),
    ];
    fields.extend(cluster_stats.totals.iter().flat_map(|it| fields![huddle_moves: it.moves]));
    fields
}

/// `huddle bench` reads these every second, so they need nothing from the cluster.
fn queries(gateway: &Gateway) -> Fields {
    fields![
        queries_tried: gateway.total(|counters| &counters.tries),
        queries_answered: gateway.total(|counters| &counters.answers),
        requests_sent: gateway.total(|counters| &counters.requests),
        servers_waited_for: gateway.total(|counters| &counters.servers_waited_for),
    ]
}

/// Tools need `avg_ttl` to be there. Redis too shows 0 when it has no estimate.
fn keyspace(cluster_stats: &ClusterStats) -> Fields {
    let counts = cluster_stats.key_counts.iter().flatten().enumerate();
    let line = |(number, KeyCount { keys, expiring }): (usize, &KeyCount)| {
        (format!("db{number}"), format!("keys={keys},expires={expiring},avg_ttl=0"))
    };
    counts.filter(|(_, count)| count.keys > 0).map(line).collect()
}

/// Bytes as Redis shows them: `512B`, `1.50K`.
fn human_readable(bytes: u64) -> String {
    match (bytes.max(1).ilog2() / 10).min(4) {
        0 => format!("{bytes}B"),
        power => {
            let unit = ["K", "M", "G", "T"][power as usize - 1];
            format!("{:.2}{unit}", bytes as f64 / f64::from(1024).powi(power as i32))
        }
    }
}
