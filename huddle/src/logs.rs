//! Logs go to standard error, one event a line, as text or as JSON.

use std::io::{self, IsTerminal};

use tracing::Level;

/// How every command logs.
#[derive(clap::Args)]
#[command(next_help_heading = "Logging", about = None, long_about = None)]
pub struct Args {
    /// The least serious events to log: error, warn, info or debug
    #[arg(long, global = true, env = "HUDDLE_LOG_LEVEL", default_value = "info")]
    #[arg(value_name = "LEVEL")]
    log_level: Level,
    /// How each event is written
    #[arg(long, global = true, env = "HUDDLE_LOG_FORMAT", default_value = "text")]
    #[arg(value_name = "FORMAT")]
    log_format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

/// Starts logging.
pub fn start(args: &Args) {
    let logger = tracing_subscriber::fmt()
        .with_writer(io::stderr)
        .with_max_level(args.log_level)
        .with_ansi(io::stderr().is_terminal())
        // Otherwise a full disk under the log would make the logger itself panic.
        .log_internal_errors(false);
    match args.log_format {
        Format::Text => logger.with_target(false).init(),
        Format::Json => logger.json().flatten_event(true).init(),
    }
}
