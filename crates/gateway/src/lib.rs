//! The gateway: Huddle's router behind the Redis protocol, with metrics and a dashboard.
//!
//! This is the shell around `huddle-redis`, which has a connection's logic. A command passes through these modules:
//!
//! 1. `serve` accepts a connection and gives it to a thread, which has a router of its own. Those
//!    share their hints, so the cluster sees them as one.
//! 2. `connection` reads bytes, and gives their commands to the state machine. Under overload, `backlog`
//!    refuses the reads that have waited too long.
//! 3. The state machine asks for one batch. `budget` reserves its memory, and `connection` carries it out with
//!    the router, the scripts' runners or `tasks`.
//! 4. The state machine turns the outcome into replies, which `connection` writes.
//!
//! `gateway` is what the threads share. `records` keeps what operators may ask about, and `observe` serves it.
//! `known` and `service` follow the cluster's users, and `channels` has the subscribers.
//! `turns` commits the transactions that publish.
//! The gateway holds nothing that can't be recomputed, so it may be killed at any time.

mod args;
mod backlog;
mod budget;
mod channels;
mod connection;
mod fullness;
#[cfg(test)]
mod fuzz;
mod gateway;
mod join_lanes;
mod known;
mod observe;
mod passwords;
mod records;
mod serve;
mod service;
mod spool;
mod standbys;
mod tasks;
mod turns;
mod vouching;

pub use args::Args;
pub use huddle_script::serve_scripts;
pub use observe::status;
pub use serve::run;
