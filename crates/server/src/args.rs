//! The options of `huddle server`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use huddle_base::{bytes_from, parse_address};
use huddle_node::BundleMemory;
use huddle_node::{Config, Host};
use huddle_wire::own_limits::OwnLimits;
use huddle_wire::{Placement, ServerEntry, ServerId, Settings};

/// Derived: so many threads fill a link of 100 Gbit/s with values of 2 KB.
const DEFAULT_THREADS_MAX: usize = 8;

const EXAMPLES: &str = "\
Examples:
  One of three servers on three machines:
    huddle server --id 0 --dir /var/lib/huddle --certs /etc/huddle/certs \\
        --listen a.example:7400 --peer-listen a.example:7401 \\
        --coordinators 0=a.example:7401,1=b.example:7401,2=c.example:7401
  A new cluster is then founded, once, by `huddle init`.";

/// What an operator is told to do in place of a command that `huddle recover` has replaced.
pub const REPLACED_BY_RECOVER: &str = "With every server running that still has a disk, run `huddle \
    recover --seeds HOST:PEER_PORT`. It prints a plan, and changes nothing until that is confirmed";

/// The options of `huddle server`. Restarts use the same ones.
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// This server's number, different on every server of the cluster
    #[arg(long)]
    pub id: u32,
    /// This server's data folder; it is created if need be
    #[arg(long)]
    pub dir: PathBuf,
    /// The cluster's name; servers of different clusters refuse each other
    #[arg(long, default_value = "huddle", value_parser = parse_name, value_name = "NAME")]
    pub cluster: String,
    /// The three servers on which the coordinator starts, with commas; the same on every server
    #[arg(long, required = true, value_delimiter = ',', value_parser = parse_host)]
    #[arg(value_name = "ID=HOST:PEER_PORT")]
    pub coordinators: Vec<Host>,
    /// How many servers `huddle init` waits for; they form the first cells
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(3..))]
    pub founders: u32,
    // Gains an even spread of keys that all have one tag. Off because a cart then costs several visits
    // until it has gathered. Turn it on if one tag has over a cell's share of the data or the load. See
    // journal/tags.md.
    /// Spread keys that have one {tag} over all cells; it counts only when the cluster is founded
    #[arg(long)]
    pub ignore_tags: bool,
    /// What this server may fail together with, such as a rack; a cell avoids sharing one
    #[arg(long, value_parser = parse_name, value_name = "NAME")]
    pub domain: Option<String>,

    /// Where to listen for gateways' reads and writes
    #[arg(long, default_value = "127.0.0.1:7400", value_parser = parse_address)]
    #[arg(value_name = "HOST:PORT")]
    pub listen: String,
    /// Where to listen for everything else inside the cluster; --seeds and --coordinators name this port
    #[arg(long, default_value = "127.0.0.1:7401", value_parser = parse_address)]
    #[arg(value_name = "HOST:PORT")]
    pub peer_listen: String,
    /// How others reach --listen, if not at that address
    #[arg(long, value_parser = parse_address, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// How others reach --peer-listen, if not at that address
    #[arg(long, value_parser = parse_address, value_name = "HOST:PORT")]
    pub peer_advertise: Option<String>,
    /// Serve /metrics, /health and /ready here
    #[arg(long, value_parser = parse_address, value_name = "HOST:PORT")]
    pub http: Option<String>,
    /// A file with the password for /metrics. Without --certs or --insecure, gateways and other
    /// servers need it too
    #[arg(long, value_name = "FILE")]
    pub password_file: Option<PathBuf>,
    // Gains privacy, and keeps strangers out. Off because it needs certificates, and cost 37 to 41%
    // of the rate of large reads. Turn it on for any cluster that leaves one machine. See
    // journal/server-shell.md and journal/handshakes.md.
    /// Use mutual TLS, with the certificates that `huddle certs` put in this folder
    #[arg(long, value_name = "DIR")]
    pub certs: Option<PathBuf>,
    // Gains a start without certificates, and saves what TLS costs: 37 to 41% of the rate of large
    // reads. Off because whoever reaches the ports can then read and change anything. Turn it on
    // only behind a network that admits nobody else. See journal/server-shell.md.
    /// Listen beyond loopback without TLS: whoever reaches the ports can read and change anything
    #[arg(long)]
    pub insecure: bool,

    /// Threads that answer reads; with 1, the thread that handles writes does [default: the cores, up to 8]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    pub threads: Option<u16>,
    /// The capacity of a cluster that this server founds; unlike --capacity, it is no limit of its own
    #[arg(long, value_parser = huddle_base::parse_capacity, value_name = "BYTES")]
    pub founding_capacity: Option<u64>,
    /// Memory for bundles, which are cached copies of other cells' items; they also count toward the capacity
    /// [default: a sixth of the capacity or 1GiB if that is more, but at most a quarter of the machine's memory]
    #[arg(long, value_parser = bytes_from::<u64, 0>, value_name = "BYTES")]
    pub bundle_memory: Option<u64>,
    /// A spare takes the seat of a server that is silent this long, or slow for a minute; 0 is never
    #[arg(long, default_value_t = Config::REPLACE_AFTER_DEFAULT.as_secs(), value_name = "SECONDS")]
    pub replace_after: u64,
    /// Only so that it can be refused with the reason.
    #[arg(long, hide = true)]
    pub trust_own_disk: bool,

    #[command(flatten)]
    #[allow(missing_docs, reason = "a comment here would replace the command's own help")]
    pub settings: SettingsArgs,
}

/// The settings that a cluster is founded with. `huddle admin` changes them later.
#[derive(Clone, Debug, Default, PartialEq, clap::Args, serde::Serialize, serde::Deserialize)]
#[command(next_help_heading = "Settings of a new cluster", about = None, long_about = None)]
pub struct SettingsArgs {
    /// Whether items that are read together are gathered [default: adaptive]
    #[arg(long, value_parser = parse_placement, value_name = "adaptive|hash")]
    pub placement: Option<Placement>,
    /// The most data that one server may hold, such as 20GB; its disk needs three times that or more [default: 4GiB]
    #[arg(long, value_parser = huddle_base::parse_capacity, value_name = "BYTES")]
    pub capacity: Option<u64>,
    /// Items that the whole cluster may move in any 60 seconds: auto (7500 for each server in a
    /// cell, and at least 60000) or a number [default: auto]
    #[arg(long, value_name = "auto|N")]
    pub move_budget: Option<huddle_wire::MoveBudget>,
    /// What moving one item costs, in visits to a server: auto (the cluster measures it) or a
    /// number [default: auto]
    #[arg(long, value_name = "auto|VISITS")]
    pub move_price: Option<huddle_wire::MovePrice>,
    /// The load that gathering may put on one server: auto (busy servers shed load to quiet
    /// ones), off, N items a second, or a multiple of the mean such as 1.5x [default: auto]
    #[arg(long, value_name = "auto|off|N|Nx")]
    pub read_limit: Option<huddle_wire::ReadLimit>,
    /// The most memory in which one cell counts what is read together; no more than the default is used [default: 64MiB]
    #[arg(long, value_parser = bytes_from::<u64, 1>, value_name = "BYTES")]
    pub evidence_bytes: Option<u64>,
    /// Bytes a second that one cell takes in by moves; a quarter of it while it serves reads [default: 16MiB]
    #[arg(long, value_parser = bytes_from::<u64, 1>, value_name = "BYTES")]
    pub inbound_rate: Option<u64>,
}

impl SettingsArgs {
    /// The settings, with defaults for those not given.
    pub fn settings(&self) -> Settings {
        let usual = Settings::default();
        Settings {
            placement: self.placement.unwrap_or(usual.placement),
            capacity_bytes: self.capacity.unwrap_or(usual.capacity_bytes),
            move_budget: self.move_budget.unwrap_or(usual.move_budget),
            move_price: self.move_price.unwrap_or(usual.move_price),
            read_limit: self.read_limit.unwrap_or(usual.read_limit),
            evidence_bytes: self.evidence_bytes.unwrap_or(usual.evidence_bytes),
            inbound_bytes_per_second: self.inbound_rate.unwrap_or(usual.inbound_bytes_per_second),
            ..usual
        }
    }

    /// The words of a command line that gives these settings.
    pub fn to_words(&self) -> Vec<String> {
        let placement = self.placement.map(|placement| match placement {
            Placement::Adaptive => "adaptive".to_owned(),
            Placement::Hash => "hash".to_owned(),
        });
        let text = |number: Option<u64>| number.map(|number| number.to_string());
        let options = [
            ("--placement", placement),
            ("--capacity", self.capacity.map(|bytes| format!("{bytes}B"))),
            ("--move-budget", self.move_budget.map(|budget| budget.to_string())),
            ("--move-price", self.move_price.map(|price| price.to_string())),
            ("--read-limit", self.read_limit.map(|limit| limit.to_string())),
            ("--evidence-bytes", text(self.evidence_bytes)),
            ("--inbound-rate", text(self.inbound_rate)),
        ];
        let given = options.into_iter().filter_map(|(name, value)| Some([name.to_owned(), value?]));
        given.flatten().collect()
    }
}

/// The threads for each of `servers` that share this machine's cores.
pub fn default_threads(servers: usize) -> u16 {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    (cores / servers.max(1)).clamp(1, DEFAULT_THREADS_MAX) as u16
}

impl Args {
    /// How many threads answer reads.
    pub fn threads(&self) -> usize {
        self.threads.unwrap_or_else(|| default_threads(1)).into()
    }

    pub(crate) fn own_limits(&self) -> OwnLimits {
        let SettingsArgs { capacity, move_budget, .. } = self.settings;
        OwnLimits { server: ServerId(self.id), capacity_bytes: capacity, move_budget }
    }

    /// Checks the options against each other, and says how the node is to start.
    pub(crate) fn config(&self, seed: u64) -> anyhow::Result<Config> {
        anyhow::ensure!(
            !self.trust_own_disk,
            "--trust-own-disk is gone. Start this server without it. {REPLACED_BY_RECOVER}"
        );
        for address in [&self.listen, &self.peer_listen] {
            ensure!(
                huddle_net::is_loopback(address)? || self.certs.is_some() || self.insecure,
                "other machines could reach {address}: give --certs, or --insecure if every one \
                 of them is trusted"
            );
        }
        if let Some(address) = &self.http {
            ensure!(
                huddle_net::is_loopback(address)? || self.password_file.is_some() || self.insecure,
                "other machines could reach {address}: give --password-file, or --insecure"
            );
        }
        let coordinators = <[Host; 3]>::try_from(self.coordinators.clone())
            .ok()
            .filter(|[a, b, c]| a.id != b.id && b.id != c.id && a.id != c.id)
            .context("--coordinators must name three different servers")?;
        let server = ServerEntry {
            id: ServerId(self.id),
            address: advertised(&self.advertise, &self.listen, "--advertise")?,
            peer_address: advertised(&self.peer_advertise, &self.peer_listen, "--peer-advertise")?,
            domain: self.domain.clone().unwrap_or_default(),
        };
        let mut config = Config::new(server, coordinators, self.founders as usize, seed);
        config.calls_data_ports = true;
        config.bundles.memory = match self.bundle_memory {
            Some(bytes) => BundleMemory::Bytes(bytes),
            None => BundleMemory::ByCapacity { machine_bytes: huddle_net::machine_memory_bytes() },
        };
        config.places_by_tag = !self.ignore_tags;
        let capacity = self.settings.capacity.or(self.founding_capacity);
        config.settings = SettingsArgs { capacity, ..self.settings.clone() }.settings();
        config.replace_after =
            (self.replace_after > 0).then(|| Duration::from_secs(self.replace_after));
        Ok(config)
    }
}

fn advertised(given: &Option<String>, listen: &str, option: &str) -> anyhow::Result<String> {
    let address = given.as_deref().unwrap_or(listen);
    let everywhere = address.parse().is_ok_and(|at: std::net::SocketAddr| at.ip().is_unspecified());
    ensure!(!everywhere, "others can't call {address}: give this machine's name with {option}");
    Ok(address.to_owned())
}

fn parse_name(text: &str) -> Result<String, &'static str> {
    let plain = text.bytes().all(|byte| byte.is_ascii_graphic()) && (1..=64).contains(&text.len());
    plain.then(|| text.to_owned()).ok_or("expected 1 to 64 ASCII characters, without spaces")
}

fn parse_host(text: &str) -> Result<Host, &'static str> {
    let host = text.split_once('=').and_then(|(id, address)| {
        Some(Host { id: ServerId(id.parse().ok()?), peer_address: parse_address(address).ok()? })
    });
    host.ok_or("expected ID=HOST:PORT")
}

fn parse_placement(text: &str) -> Result<Placement, &'static str> {
    match text {
        "adaptive" => Ok(Placement::Adaptive),
        "hash" => Ok(Placement::Hash),
        _ => Err("expected adaptive or hash"),
    }
}
