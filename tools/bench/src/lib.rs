//! `huddle bench`: replays a trace from many independent clients, and checks every answer.
//!
//! A [`Fleet`] is the clients, one thread each. It plays a [`Script`] against a [`Target`] in
//! [`Phase`]s, and each phase ends in a [`Report`]. Huddle, Redis and a bare socket differ only in
//! the target: pacing, checks and counting are the same code.
//!
//! Invariants: an open-loop wait is counted from the moment that the query was due, and a query
//! that fails, is never sent or is never answered counts as an error and as a very slow query.
//! It injects no faults, and it is no linearizability checker: the audit does both.

mod args;
mod checker;
mod command;
mod control;
mod costs;
mod cpu;
mod drive;
mod fleet;
mod foreign_keys;
mod meter;
mod mover;
mod peak;
mod report;
mod script;
mod sets;
mod tally;
mod target;
mod timer;
mod work;

pub use args::Args;
pub use command::{measure, run};
pub use control::{Endpoint, Usage};
pub use drive::{Interval, Pace, Phase};
pub use fleet::Fleet;
pub use report::Report;
pub use script::{Part, Script};
pub use target::Target;
