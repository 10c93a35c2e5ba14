//! The server's HTTP port: `/metrics`, `/health` and `/ready`.
//!
//! Figures are read from the event loop when they are asked for, so they cost a request nothing.
//! A health check is answered by that loop too: a server that is stuck doesn't pass one.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use huddle_net::http::{self, Request, Response};
use huddle_net::{Password, clock};
use huddle_node::WaitCounts;
use huddle_wire::bundles::BundleCounts;
use huddle_wire::control::CellStatus;
use huddle_wire::usage::Usage;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::sync::{mpsc, oneshot};

use crate::event_loop::{Server, Shared};

static SYNC_SECONDS: LazyLock<Histogram> =
    LazyLock::new(|| Histogram::new(exponential_buckets(0.000_125, 2.0, 17)));

/// Each request, with the way to its answer.
pub type HttpRequests = mpsc::Receiver<(Request, oneshot::Sender<Response>)>;

/// Takes the requests of the HTTP port. If there is none, they end at once.
pub fn take_requests(listener: Option<huddle_net::Listener>) -> HttpRequests {
    let (ask, asked) = mpsc::channel(http::CONNECTIONS_MAX);
    let Some(listener) = listener else { return asked };
    huddle_store::observe_syncs(|took| SYNC_SECONDS.observe(took.as_secs_f64()));
    tokio::spawn(http::serve(listener, move |request| {
        let ask = ask.clone();
        async move {
            let (reply, response) = oneshot::channel();
            let _ = ask.send((request, reply)).await;
            response.await.unwrap_or_else(|_| Response::text(503, "stopping"))
        }
    }));
    asked
}

/// Answers them. Only `/metrics` needs the password, if there is one.
pub async fn serve(
    server: Shared,
    mut asked: HttpRequests,
    password: Option<Password>,
    folder: PathBuf,
) {
    while let Some((request, reply)) = asked.recv().await {
        let _ = reply.send(answer(&server.borrow(), &request, password.as_ref(), &folder));
    }
}

fn answer(
    server: &Server,
    request: &Request,
    password: Option<&Password>,
    folder: &Path,
) -> Response {
    let admitted = password.is_none_or(|password| request.bears(password));
    match request.path.as_str() {
        "/health" => Response::text(200, "ok"),
        "/ready" if server.node.is_ready(clock::now()) => Response::text(200, "ready"),
        "/ready" => Response::text(503, "not ready"),
        "/metrics" if admitted => Response::metrics(&measure(server, folder)),
        "/metrics" => Response::unauthorized(),
        _ => Response::text(404, "try /metrics, /health or /ready"),
    }
}

/// A name, a description and a value.
type Figure = (&'static str, &'static str, u64);

#[derive(Default)]
struct Figures {
    gauges: Vec<Figure>,
    counters: Vec<Figure>,
}

fn measure(server: &Server, folder: &Path) -> Registry {
    let (node, now) = (&server.node, clock::now());
    let status = node.status(now);
    let mut figures = Figures::default();
    figures.gauges.extend([
        ("ready", "Whether it is a spare or a caught-up replica", node.is_ready(now).into()),
        ("map_version", "The version of its cluster map", status.map_version),
    ]);
    if let Ok(disk) = rustix::fs::statvfs(folder) {
        let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
        figures.gauges.extend([
            ("disk_bytes", "The size of its data folder's file system", bytes(disk.f_blocks)),
            ("disk_free_bytes", "What it may still use of that", bytes(disk.f_bavail)),
        ]);
    }
    figures.add_connections(server);
    let seat = status.cell.as_ref().map(|it| (it.id, it.clock_skew_millis));
    if let Some((cell, status)) = node.cell().zip(status.cell) {
        figures.add_cell(cell.wait_counts(), &status);
        cell.usage().into_iter().for_each(|usage| figures.add_usage(usage));
    }
    let mut registry = Registry::with_prefix("huddle_server");
    registry.register("sync_duration_seconds", "Time to sync a log", SYNC_SECONDS.clone());
    let [reads, commits] =
        server.inbound.totals.longest_delays().map(|it| ConstGauge::new(it.as_secs_f64()));
    let help = "How long a read of one server must wait in its gateway";
    registry.register("read_cutoff_seconds", help, reads);
    registry.register("write_cutoff_seconds", "The same for a write", commits);
    if let Some((_, skew_millis)) = seat {
        let help = "How far its clock is ahead of the time on which its cell agrees";
        registry.register("clock_skew_seconds", help, ConstGauge::new(skew_millis as f64 / 1e3));
    }
    if let Some(entry) = node.map().and_then(|map| map.server(status.id)) {
        // The library writes a label as it is.
        let domain = entry.domain.replace(['"', '\\', '\n'], "_");
        let cell = seat.map(|(cell, _)| cell.0.to_string()).unwrap_or_default();
        let labels = [("id", entry.id.0.to_string()), ("cell", cell), ("domain", domain)];
        let place = Family::<_, Gauge>::default();
        place.get_or_create(&labels).set(1);
        registry.register("info", "Its id, its cell and its domain", place);
    }
    for (name, help, value) in figures.gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in figures.counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    registry
}

impl Figures {
    fn add_connections(&mut self, server: &Server) {
        let (totals, outbound) = (&server.inbound.totals, &server.outbound);
        let count = |it: &AtomicU64| it.load(Relaxed);
        let size = |it: &AtomicUsize| it.load(Relaxed) as u64;
        self.gauges.extend([
            ("connections", "Connections that others have opened to it", size(&totals.connections)),
            (
                "outbound_connections",
                "Connections that it keeps to other servers",
                outbound.count() as u64,
            ),
            (
                "buffered_bytes",
                "Memory held for inbound connections' frames",
                size(&totals.held_bytes),
            ),
        ]);
        self.counters.extend([
            ("requests", "Reads and writes received from gateways", count(&totals.requests)),
            (
                "requests_old",
                "Those that had waited long or found no room to wait: the reads were refused",
                count(&totals.requests_old),
            ),
            (
                "requests_over_cutoff",
                "Reads that were refused for being over the cutoff",
                count(&totals.requests_over_cutoff),
            ),
            (
                "fetches",
                "Times that a read was set aside to wait for the disk",
                count(&totals.fetches),
            ),
            ("controls", "Other messages received from gateways and operators", server.controls),
            ("peer_messages_sent", "Messages for other servers", outbound.sent),
            (
                "peer_messages_dropped",
                "Messages for other servers that found no room",
                outbound.dropped,
            ),
            (
                "connections_cut_off",
                "Connections closed for holding too much memory",
                count(&totals.cut_off),
            ),
        ]);
    }

    fn add_bundles(&mut self, bundles: BundleCounts) {
        self.gauges.extend([
            ("bundle_copies", "Copies of other cells' items that it holds", bundles.copies),
            (
                "bundle_bytes",
                "What those take of the capacity that its own items leave",
                bundles.bytes,
            ),
        ]);
        self.counters.extend([
            ("bundle_visits", "Reads that it has answered with any copy", bundles.visits),
            ("bundle_hits", "Keys that it has answered from copies", bundles.hits),
            ("bundle_pushed", "New copies that it has been sent", bundles.pushed),
            (
                "bundle_revoked",
                "Copies that a write, a move or an expiry has revoked",
                bundles.revoked,
            ),
            ("bundle_refilled", "New values that it has then been sent", bundles.refilled),
            ("bundle_fences", "Its sessions that have been fenced", bundles.fences),
        ]);
    }

    fn add_cell(&mut self, waits: WaitCounts, cell: &CellStatus) {
        self.add_bundles(cell.bundles);
        self.counters.extend([
            ("evicted_keys", "Keys that its cell has evicted", cell.removed.evicted),
            ("expired_keys", "Keys of its cell that have expired", cell.removed.expired),
            ("reads_vouched", "Reads for which a peer vouched", waits.vouched),
            ("reads_met_write", "Reads of a key with a pending write", waits.met_write),
            (
                "reads_sent_to_leader",
                "Those that waited in vain, or not at all",
                waits.sent_to_leader,
            ),
        ]);
        self.gauges.extend([
            ("cell", "The cell in which it has a seat", cell.id.0.into()),
            ("leads", "Whether it leads its cell", cell.leads.into()),
            ("term", "Its Raft term", cell.term),
            ("applied_index", "The last log index that it has applied", cell.applied),
            ("held_bytes", "What counts toward capacity", cell.bytes),
            ("staged_bytes", "The part of that which is on its way in", cell.staged_bytes),
            ("capacity_bytes", "The capacity in force", cell.capacity_bytes),
            ("items", "Items that its cell owns", cell.items),
            ("open_moves", "Moves that have begun here and not ended", cell.open_moves.into()),
        ]);
        self.counters.extend([
            ("items_served", "Items that it has served", cell.items_served),
            ("pings", "Gateways' questions without keys that it has answered", cell.pings),
            (
                "looks",
                "Other servers' shared reads of its hot keys that it has answered",
                cell.looks,
            ),
            (
                "check_messages",
                "Messages that it has sent to vouch for reads, or to ask for that",
                cell.check_messages,
            ),
            ("items_moved", "Items that have left its cell", cell.moved),
        ]);
    }

    fn add_usage(&mut self, Usage { cpu, work, .. }: Usage) {
        self.counters.extend([
            ("cpu_micros", "CPU time of all its threads", cpu.process_micros),
            ("busy_micros", "Time for which it was fully busy", cpu.busy_micros),
            ("visits", "Reads that it has answered", work.visits),
            ("visit_items", "Items in those answers", work.items_served),
            ("visit_bytes", "Bytes of values in those answers", work.bytes_served),
            ("items_observed", "Items that its cell served while it led", work.items_observed),
            ("write_entries", "Log entries of writes that it has applied", work.write_entries),
            ("writes", "Writes in those entries", work.writes),
            ("move_entries", "Log entries of moves that it has applied", work.move_entries),
            ("move_steps", "Steps in those entries, one for each item", work.move_steps),
            ("items_arrived", "Items that have moved to its cell", work.items_arrived),
        ]);
    }
}
