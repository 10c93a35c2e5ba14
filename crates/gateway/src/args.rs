//! The options of `huddle gateway`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use clap::ValueEnum;
use huddle_client::WHERE_TO_FIND_ID;
use huddle_client::{Reads, RouterOptions};
use huddle_redis::cluster_mode::Endpoint;

/// More threads than this are used only if asked for, since each has its own sockets to every server.
/// Measured (journal/gateway-protocol.md): from 4 to 8 threads the rate rose by 27%, and from 8 to
/// 16 by 8%.
const DEFAULT_THREADS_MAX: usize = 8;
/// A larger `--threads` means this many. Guessed: more than any machine has cores.
const THREADS_MAX: usize = 1024;

/// Routers share as much again as `--buffer-bytes` for the values of unfinished queries, but each has
/// at least this part of it, since one query must fit. Guessed.
const ROUTER_SHARES_MAX: usize = 4;

/// Serves a cluster to Redis clients.
#[derive(clap::Args, Clone, Debug)]
#[command(after_help = "Examples:
  huddle gateway --seeds 10.0.0.1:7401,10.0.0.2:7401 --cluster-id 6f1c0a9e2b7d4c35 --http 127.0.0.1:8080
  huddle gateway --seeds db1:7401 --cluster-id any --certs certs --listen 0.0.0.0:6379 --password-file password")]
pub struct Args {
    /// The --peer-listen addresses of one or more of the cluster's servers
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    #[arg(value_parser = huddle_base::parse_address)]
    pub seeds: Vec<String>,
    /// The cluster's name; another cluster is refused [default: whichever answers]
    #[arg(long, value_name = "NAME")]
    pub cluster: Option<String>,
    /// The cluster's id, as `huddle init` printed it. It is required; `any` takes the first cluster found
    #[arg(long, value_name = "ID|any")]
    pub cluster_id: Option<WantedId>,
    /// Where Redis clients connect
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:6379")]
    pub listen: String,
    /// Where to serve the dashboard, /metrics, /health and /ready [default: nowhere]
    #[arg(long, value_name = "HOST:PORT")]
    pub http: Option<String>,

    /// Threads that serve clients; they share one set of hints [default: one a core, at most 8]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Memory for the whole gateway's hints
    #[arg(long, value_name = "BYTES", default_value_t = RouterOptions::default().hint_bytes_max)]
    #[arg(value_parser = huddle_base::bytes_from::<usize, 0>)]
    pub hint_bytes: usize,
    /// Memory for the few keys by which it finds each bundle or gathered read group; with 0 it uses no bundle
    /// [default: 128MiB, or 64MiB for each TiB of all servers' capacity, up to an eighth of the machine's memory]
    #[arg(long, value_name = "BYTES")]
    #[arg(value_parser = huddle_base::bytes_from::<usize, 0>)]
    pub sign_bytes: Option<usize>,
    /// Which servers answer reads [default: any]
    #[arg(long, value_enum)]
    pub reads: Option<ReadsOption>,
    // Gains fewer bytes between zones; how many wasn't measured. Off because only the operator
    // knows the zone. Set it where that traffic is slow or paid for. See
    // journal/choosing-a-replica.md.
    /// The zone that this gateway is in, as the servers' --domain names it; reads prefer its servers
    #[arg(long, value_name = "NAME")]
    pub domain: Option<String>,
    /// How long a read or a write may take, retries included
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(1..=600_000))]
    #[arg(default_value_t = RouterOptions::default().deadline.as_millis() as u64)]
    pub deadline_ms: u64,
    /// The most clients at once; fewer if the system allows too few open files
    #[arg(long, value_name = "N", default_value_t = 10_000)]
    pub max_clients: usize,
    /// Memory for all unfinished commands and unsent replies; beyond it commands wait, and clients that don't read are closed
    #[arg(long, value_name = "BYTES", default_value_t = 256 << 20)]
    #[arg(value_parser = huddle_base::bytes_from::<usize, { 1 << 20 }>)]
    pub buffer_bytes: usize,

    #[arg(long, hide = true)]
    strict_multi: bool,
    #[arg(long, hide = true)]
    loose_tags: bool,
    #[arg(long, hide = true)]
    trust_clocks: bool,
    #[arg(long, hide = true)]
    mirrors: Option<String>,

    // Gains clients of Redis Cluster, which can't connect otherwise; no speed was measured. Off
    // because other clients expect a standalone Redis. Turn it on for such clients. See
    // journal/cluster-mode.md.
    /// Presents the gateway as a Redis Cluster of one node that has every slot
    #[arg(long, help_heading = "Clients of Redis Cluster")]
    pub cluster_mode: bool,
    /// Where those clients are told to find that node [default: the address that they reached]
    #[arg(long, value_name = "HOST:PORT", requires = "cluster_mode")]
    #[arg(help_heading = "Clients of Redis Cluster")]
    pub advertise: Option<Endpoint>,

    /// Holds the password for AUTH, which is also the bearer token for HTTP
    #[arg(long, value_name = "FILE", help_heading = "Security")]
    pub password_file: Option<PathBuf>,
    /// Holds a separate password for operators' commands, such as HUDDLE.ADMIN, CONFIG SET and ACL SETUSER [default: the clients']
    #[arg(long, value_name = "FILE", help_heading = "Security")]
    pub operator_password_file: Option<PathBuf>,
    // Gains privacy, and keeps strangers out. Off because it needs certificates, and raised a
    // gateway's CPU for a large MGET from 167 to 290 µs. Turn it on whenever the servers have it.
    // See journal/gateway-protocol.md.
    /// The cluster's certificates, for mutual TLS with its servers
    #[arg(long, value_name = "DIR", help_heading = "Security")]
    pub certs: Option<PathBuf>,
    // Gains privacy for clients' passwords and values. Off because clients must trust the
    // certificate, and it raised a gateway's CPU for a large MGET from 290 to 333 µs, on a noisy
    // machine. Turn it on if clients cross a network that others can read. See
    // journal/gateway-protocol.md.
    /// Serves Redis clients and HTTP over TLS, showing this PEM certificate
    #[arg(long, value_name = "FILE", requires = "tls_key", help_heading = "Security")]
    pub tls_certificate: Option<PathBuf>,
    /// The private key of that certificate
    #[arg(long, value_name = "FILE", requires = "tls_certificate", help_heading = "Security")]
    pub tls_key: Option<PathBuf>,
    // Gains a start without a password, and no speed that was measured. Off because whoever reaches
    // the port can then read and change anything. Turn it on only behind a network that admits
    // nobody else. It also lifts the check of `Host`: see 'A web page could read the dashboard' in
    // journal/bugs.md.
    /// Allows listening beyond this machine without a password
    #[arg(long, help_heading = "Security")]
    pub insecure: bool,
}

/// [`Reads`], as the command line spells it.
#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum ReadsOption {
    /// Each cell's leader
    #[value(alias = "quorum")]
    Leader,
    /// The least busy of each cell's servers
    Any,
}

/// The value of `--cluster-id`. None stands for any.
#[derive(Clone, Copy, Debug)]
pub struct WantedId(pub Option<huddle_client::ClusterId>);

impl std::str::FromStr for WantedId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let id = (text != "any").then(|| text.parse()).transpose();
        id.map(Self)
            .map_err(|_| format!("it must be 16 hexadecimal digits, or any: {WHERE_TO_FIND_ID}"))
    }
}

impl Args {
    pub(crate) fn thread_count(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        self.threads.map_or(cores.min(DEFAULT_THREADS_MAX), |it| it.get().min(THREADS_MAX))
    }

    /// What each of so many routers may hold of values that are on their way.
    pub(crate) fn router_value_bytes(&self, threads: usize) -> usize {
        self.buffer_bytes / threads.min(ROUTER_SHARES_MAX)
    }

    /// Refuses an option that no longer has a meaning.
    pub(crate) fn check(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            !self.strict_multi,
            "remove --strict-multi: every MULTI is atomic, on any keys"
        );
        anyhow::ensure!(
            self.mirrors.is_none(),
            "remove --mirrors: servers now hold bundles of what is read together, and need no option"
        );
        anyhow::ensure!(
            !self.trust_clocks,
            "remove --trust-clocks: reads are nearly as fast without it, and rely on no clock"
        );
        anyhow::ensure!(
            !self.loose_tags,
            "remove --loose-tags: MSET and MULTI are atomic, whatever their keys' tags"
        );
        Ok(())
    }

    pub(crate) fn router_options(&self) -> RouterOptions {
        let defaults = RouterOptions::default();
        RouterOptions {
            deadline: Duration::from_millis(self.deadline_ms),
            reads: self.reads.map_or(defaults.reads, |reads| match reads {
                ReadsOption::Leader => Reads::Leader,
                ReadsOption::Any => Reads::AnyReplica,
            }),
            domain: self.domain.clone(),
            hint_bytes_max: self.hint_bytes,
            sign_bytes_max: self.sign_bytes.unwrap_or(defaults.sign_bytes_max),
            large_cluster_sign_bytes_max: self
                .sign_bytes
                .unwrap_or_else(|| (huddle_net::machine_memory_bytes() / 8) as usize),
            value_bytes_max: self.router_value_bytes(self.thread_count()),
            // Each connection waits for its batch, and the budget bounds what batches ask for.
            sheds_backlog: false,
            keys_in_flight_max: usize::MAX,
            write_bytes_max: usize::MAX,
        }
    }
}
