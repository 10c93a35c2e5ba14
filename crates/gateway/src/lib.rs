//! The gateway: Huddle's router behind the Redis protocol, with metrics and a dashboard.
//!
//! A command passes through these modules:
//!
//! 1. `serve` accepts a connection and gives it to a thread, which has a router of its own. Those
//!    share their hints and copies, so the cluster sees them as one.
//! 2. `connection` reads bytes, and [`resp`] cuts them into commands.
//! 3. `session` checks the client's rights, and `command` turns each command into a `step`.
//! 4. The steps wait in a `queue` until `pacing` takes the client's pipeline to be complete.
//!    Under overload, reads that have waited too long are refused instead (`connection::backlog`).
//! 5. Once `work` has found memory for them, `chunk` sends their reads to the cluster as one query, and their writes as one batch.
//! 6. Each command's `reply_format` turns its share of the results into its reply, in order.
//!
//! A `script` or a `watch` takes its own turns with the cluster, between two chunks.
//! After a write whose outcome is unknown, `setbacks` keeps the rest of the pipeline from overtaking it.
//!
//! The gateway holds nothing that can't be recomputed, so it may be killed at any time.

mod allocator;
mod args;
mod chunk;
mod cluster_mode;
mod command;
mod config;
mod connection;
mod dump;
mod failure;
mod flush;
#[cfg(test)]
mod fuzz;
mod gateway;
mod handshake;
mod info;
mod memory_budget;
mod observe;
mod one_key;
mod outlet;
mod queue;
mod reply_format;
mod scan_cursor;
mod script;
mod serve;
mod session;
mod setbacks;
mod silence;
mod slow_log;
mod step;
mod task;
mod watch;
mod work;

pub use args::Args;
use huddle_redis::{pacing, resp};
pub use observe::status;
pub use script::serve_scripts;
pub use serve::run;
