//! The gateway: Huddle's router behind the Redis protocol, with metrics and a dashboard.
//!
//! A command's way through it:
//!
//! 1. `serve` accepts a connection and gives it to a thread, which has a router of its own.
//! 2. `connection` reads bytes, and [`resp`] cuts them into commands.
//! 3. `session` checks the client's rights, and `command` turns each command into a step.
//! 4. `round` carries out together the steps that don't depend on each other, and replies in order.
//!
//! The gateway holds nothing that can't be recomputed, so it may be killed at any time.

mod args;
mod command;
mod connection;
mod failure;
#[cfg(test)]
mod fuzz;
mod gateway;
mod handshake;
mod memory;
mod observe;
mod operate;
pub mod resp;
mod round;
mod serve;
mod session;

pub use args::Args;
pub use serve::run;
