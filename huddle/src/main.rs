//! The `huddle` program. Each subcommand lives with its own code; this file only lists them.

mod admin;
mod certs;
mod config;
mod demo;
mod explain;
mod hot_keys;
mod logs;
mod recover;
mod roll;
mod status;

use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

const EXAMPLES: &str = "\
Examples:
  huddle demo
  huddle up --servers 9 --dir shop
  huddle simulate queries.txt --servers 120";

/// A replicated key-value store that moves what is read together onto the same servers.
#[derive(Parser)]
#[command(name = "huddle", version, after_help = EXAMPLES)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logs: logs::Args,
}

#[derive(Subcommand)]
enum Command {
    /// Watch a local cluster learn what a shop reads together, for about a minute.
    Demo(demo::Args),
    /// Run a whole cluster on this machine.
    Up(huddle_launch::Options),
    /// Run one server.
    Server(huddle_server::Args),
    /// Found a new cluster, once, from servers that are running.
    Init(huddle_server::init::Args),
    /// Run one gateway, which serves a cluster to Redis clients.
    Gateway(huddle_gateway::Args),
    /// Show a cluster's cells and servers.
    Status(status::Args),
    /// Say where an item and its copies are, and how close it is to moving.
    Explain(explain::Args),
    /// Name the keys that are read and written most often.
    HotKeys(hot_keys::Args),
    /// Change a running cluster's settings, cells or servers.
    Admin(admin::Args),
    /// Bring a cluster back after servers were lost for good. It shows a plan first.
    Recover(recover::Args),
    /// Save every item of a running cluster to a file.
    Backup(huddle_backup::backup::Args),
    /// Write the items of a backup to a cluster.
    Restore(huddle_backup::restore::Args),
    /// Copy a running Redis to a cluster, and follow its changes if asked.
    Import(huddle_backup::import::Args),
    /// Compare every key of a Redis with a cluster's.
    Verify(huddle_backup::verify::Args),
    /// Copy every item of a cluster to a Redis.
    Export(huddle_backup::export::Args),
    /// Make the certificates for TLS.
    Certs(certs::Args),
    /// Replay a query log on a modelled cluster, to see what Huddle would save.
    Simulate(huddle_placement_sim::Args),
    /// Replay a trace against a running cluster, or against Redis, and check every answer.
    Bench(huddle_bench::Args),
    /// Write one of the reference workloads as a trace, to standard output.
    Workload(huddle_workload::command::Args),
    /// Print completions for a shell.
    #[command(after_help = "Examples:\n  source <(huddle completions bash)")]
    Completions { shell: clap_complete::Shell },
    /// Write the manual pages into a folder, for packaging.
    #[command(hide = true)]
    Manual { folder: PathBuf },
    /// Run a gateway's Lua scripts. The gateway starts this itself.
    #[command(hide = true)]
    ScriptRunner,
}

fn run() -> anyhow::Result<ExitCode> {
    let mut program = config::add_to(CommandLine::command());
    let words = config::splice(&program, std::env::args_os().collect())?;
    let CommandLine { command, logs } =
        CommandLine::from_arg_matches(&program.clone().get_matches_from(words))?;
    logs::start(&logs);
    huddle_net::raise_open_file_limit();
    let done = match command {
        Command::Demo(args) => demo::run(args),
        Command::Up(options) => huddle_launch::run(options),
        Command::Server(args) => huddle_server::run(args),
        Command::Init(args) => huddle_server::init::run(args),
        Command::Gateway(args) => huddle_gateway::run(args),
        Command::ScriptRunner => Ok(huddle_gateway::serve_scripts()?),
        Command::Status(args) => return status::run(args),
        Command::Explain(args) => explain::run(args),
        Command::HotKeys(args) => hot_keys::run(args),
        Command::Admin(args) => admin::run(args),
        Command::Recover(args) => recover::run(args),
        Command::Backup(args) => huddle_backup::backup::run(args),
        Command::Restore(args) => huddle_backup::restore::run(args),
        Command::Import(args) => huddle_backup::import::run(args),
        Command::Verify(args) => huddle_backup::verify::run(args),
        Command::Export(args) => huddle_backup::export::run(args),
        Command::Certs(args) => certs::run(args),
        Command::Simulate(args) => huddle_placement_sim::run(args),
        Command::Bench(args) => huddle_bench::run(args),
        Command::Workload(args) => huddle_workload::command::run(args),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut program, "huddle", &mut script);
            Ok(io::stdout().write_all(&script)?)
        }
        Command::Manual { folder } => {
            std::fs::create_dir_all(&folder)?;
            Ok(clap_mangen::generate_to(program, folder)?)
        }
    };
    done.map(|()| ExitCode::SUCCESS)
}

fn main() -> ExitCode {
    huddle_base::panics::abort_unless_contained();
    match run() {
        Ok(code) => code,
        // As after `huddle status | head`: there is nothing to add.
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::BrokenPipe) => {
            ExitCode::FAILURE
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
