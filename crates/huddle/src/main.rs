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
    /// Run a whole cluster on this machine.
    Up(huddle_launch::Options),
    /// Run one server.
    Server(huddle_server::Args),
    /// Replay a query log on a modelled cluster, to see what Huddle would save.
    Simulate(huddle_replay::Args),
}

fn run(command: Command) -> anyhow::Result<()> {
    huddle_net::raise_open_file_limit();
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    match command {
        Command::Up(options) => huddle_launch::run(options),
        Command::Server(args) => huddle_server::run(args),
        Command::Simulate(args) => huddle_replay::run(args),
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
