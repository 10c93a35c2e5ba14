//! The options of `huddle audit`.

use std::path::PathBuf;

use clap::value_parser;

use crate::lab::Fault;

const EXAMPLES: &str = "\
Examples:
  huddle audit --seconds 120
  huddle audit --move-budget 100 --faults kill,wipe,roll-back --json
  huddle audit --gateway a.example:6400,b.example:6400 --seconds 300

It exits with a failure if any promise was broken, and then keeps the cluster's folder.";

/// The options of `huddle audit`.
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// How long the load runs
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// Clients that share keys, each with one command at a time
    #[arg(long, default_value_t = 24, value_parser = value_parser!(u32).range(1..=64))]
    pub clients: u32,
    /// Chooses the commands and the faults, but not their timing [default: a new one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Print one JSON object
    #[arg(long)]
    pub json: bool,

    /// Load and check a cluster that is already running, and cause no faults
    #[arg(
        long = "gateway",
        value_delimiter = ',',
        value_name = "HOST:PORT",
        conflicts_with = "LabArgs"
    )]
    pub gateways: Vec<String>,
    /// A file with that cluster's password, which must allow operator commands
    #[arg(long, value_name = "FILE", requires = "gateways")]
    pub password_file: Option<PathBuf>,

    #[command(flatten)]
    #[allow(missing_docs, reason = "a comment here would replace the command's own help")]
    pub lab: LabArgs,
}

/// The cluster that the audit starts, and what it does to it.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "The audit's own cluster", about = None, long_about = None)]
pub struct LabArgs {
    /// How many servers; every three make a cell, and the rest are spares
    #[arg(long, default_value_t = 13, value_parser = value_parser!(u32).range(6..=200))]
    pub servers: u32,
    /// Bytes that one server may hold; the load fills them now and then
    #[arg(long, default_value_t = 1 << 20, value_name = "BYTES")]
    pub capacity: u64,
    /// Items that may move in any 60 seconds
    #[arg(long, default_value_t = 20_000, value_name = "N")]
    pub move_budget: u64,
    /// Leased copies that one gateway may keep; 0 is off
    #[arg(long, default_value_t = 200, value_name = "N")]
    pub copies: u64,
    /// Memory for one gateway's hints; with 0, every read of a moved item is redirected [default: a gateway's own]
    #[arg(long, value_name = "BYTES")]
    pub hint_bytes: Option<usize>,
    /// One gateway runs for each of these ways of reading: leader, any or quorum
    #[arg(long, value_delimiter = ',', default_value = "any,any,leader,quorum")]
    pub reads: Vec<String>,
    /// Cause only these faults [default: all but stale-hints]
    #[arg(long, value_delimiter = ',')]
    pub faults: Vec<Fault>,
    /// Fail if recovery or an error comes later than promised, as it may on a busy machine
    #[arg(long)]
    pub assert_speed: bool,
    /// Run the cluster in this new folder, and keep it [default: a temporary one]
    #[arg(long)]
    pub dir: Option<PathBuf>,
}
