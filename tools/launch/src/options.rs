//! The options of `huddle up`.

use std::path::PathBuf;

use clap::value_parser;
use huddle_server::SettingsArgs;

const EXAMPLES: &str = "\
Examples:
  huddle up --servers 9 --dir shop --port 6379
  redis-cli -p 6379 set colour green

The same command resumes the cluster later. DIR/cluster.json lists every process, with the command
that restarts it, and DIR/logs has their logs.";

/// What cluster to run.
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Options {
    /// How many servers; every three make a cell, and the rest are spares
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(3..=5_000))]
    pub servers: u32,
    /// The cluster's folder; a cluster that is already there is resumed
    #[arg(long)]
    pub dir: PathBuf,
    /// The first gateway's port; the others follow it. 0 picks free ones
    #[arg(long, value_name = "P", default_value_t = 6379)]
    pub port: u16,
    /// How many gateways
    #[arg(long, value_name = "G", default_value_t = 1)]
    #[arg(value_parser = value_parser!(u16).range(1..=1_000))]
    pub gateways: u16,
    /// Threads that answer reads in each server [default: its share of the cores, up to 8]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=256))]
    pub threads: Option<u16>,
    /// A file with the password for clients, operator commands, HTTP and the servers' own ports
    #[arg(long, value_name = "FILE")]
    pub password_file: Option<PathBuf>,
    // Gains privacy, and keeps strangers out. Off because it needs certificates, and cost 37 to 41%
    // of the rate of large reads. Turn it on to try TLS, or if the machine has other users. See
    // journal/server-shell.md and journal/handshakes.md.
    /// Use mutual TLS inside the cluster, with the certificates of `huddle certs`
    #[arg(long, value_name = "DIR")]
    pub certs: Option<PathBuf>,
    // Gains privacy for clients' passwords and values. Off because clients must trust the
    // certificate, and it raised a gateway's CPU for a large MGET from 290 to 333 µs, on a noisy
    // machine. Turn it on if clients cross a network that others can read. See
    // journal/gateway-protocol.md.
    /// Use TLS for Redis clients and the dashboard too; they must trust DIR/ca.pem of --certs
    #[arg(long, requires = "certs")]
    pub client_tls: bool,
    /// One more word for every server's command line, such as --server-arg=--replace-after=30
    #[arg(long = "server-arg", value_name = "WORD", allow_hyphen_values = true)]
    pub server_args: Vec<String>,
    /// One more word for every gateway's command line, such as --gateway-arg=--reads=leader
    #[arg(long = "gateway-arg", value_name = "WORD", allow_hyphen_values = true)]
    pub gateway_args: Vec<String>,
    #[command(flatten)]
    #[allow(missing_docs, reason = "a comment here would replace the command's own help")]
    pub settings: SettingsArgs,
    /// The `huddle` program, if it isn't the one that is running.
    #[arg(skip)]
    pub program: Option<PathBuf>,
}

impl Options {
    /// A cluster with one gateway, on free ports.
    pub fn new(servers: u32, dir: impl Into<PathBuf>) -> Self {
        Self {
            servers,
            dir: dir.into(),
            port: 0,
            gateways: 1,
            threads: None,
            password_file: None,
            certs: None,
            client_tls: false,
            server_args: Vec::new(),
            gateway_args: Vec::new(),
            settings: SettingsArgs::default(),
            program: None,
        }
    }
}
