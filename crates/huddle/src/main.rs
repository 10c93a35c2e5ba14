//! The `huddle` program. Each subcommand lives with its own code; this file only lists them.

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A replicated key-value store that moves what is read together onto the same servers.
#[derive(Parser)]
#[command(name = "huddle", version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Watch a local cluster learn what a shop reads together, for about a minute.
    Demo(huddle_demo::Args),
    /// Run a whole cluster on this machine.
    Up(huddle_launch::Options),
    /// Run one server.
    Server(huddle_server::Args),
    /// Run one gateway, which serves a cluster to Redis clients.
    Gateway(huddle_gateway::Args),
    /// Replay a query log on a modelled cluster, to see what Huddle would save.
    Simulate(huddle_replay::Args),
    /// Replay a trace against a running cluster, or against Redis, and check every answer.
    Bench(huddle_bench::Args),
    /// Write one of the reference workloads as a trace, to standard output.
    Workload(huddle_trace::command::Args),
}

fn run(command: Command) -> anyhow::Result<()> {
    huddle_net::raise_open_file_limit();
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    match command {
        Command::Demo(args) => huddle_demo::run(args),
        Command::Up(options) => huddle_launch::run(options),
        Command::Server(args) => huddle_server::run(args),
        Command::Gateway(args) => huddle_gateway::run(args),
        Command::Simulate(args) => huddle_replay::run(args),
        Command::Bench(args) => huddle_bench::run(args),
        Command::Workload(args) => huddle_trace::command::run(args),
    }
}

fn main() -> ExitCode {
    let arguments = CommandLine::try_parse().unwrap_or_else(|error| error.exit());
    match run(arguments.command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
