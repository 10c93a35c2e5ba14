//! A connection of the Redis protocol, as a state machine without sockets or clocks.
//!
//! Commands go in, and replies come out in the same order. Between the two, a [`Connection`] asks its
//! caller to carry out one [`Batch`] at a time, and is told the [`Outcome`]. A gateway is one such caller,
//! and the fault simulation is another.
//!
//! | module | what it does |
//! |---|---|
//! | [`resp`] | cuts bytes into commands, and encodes replies |
//! | [`pacing`] | says when to wait for the rest of a pipeline |
//! | [`table`] | every command: the rows of `huddle-commands`, and the gateway's own |
//! | `session` | rights, settings, `MULTI` and `WATCH`; it turns each command into a request. A [`Judge`] asks one what it would refuse |
//! | [`users`] | who may run what |
//! | [`tasks`] | reads the words of the commands that the caller carries out |
//! | `request`, `batch`, `values` | what one command needs, what the caller is asked to do for several, and what a query has found |
//! | `connection` | cuts requests into batches, and turns outcomes into replies |
//! | `waves` | says which of a long batch's queries to send next |
//! | [`failure`] | errors that name keys, within a bound |
//! | [`cluster_mode`] | what clients of Redis Cluster are told |
//!
//! Invariants: a batch takes effect at one instant, and the next begins only after it has ended. No command,
//! transaction or script is cut. So commands take effect whole, once and in the order sent.

mod batch;
pub mod cluster_mode;
mod connection;
pub mod failure;
pub mod pacing;
mod request;
pub mod resp;
mod session;
mod settings;
pub mod table;
pub mod tasks;
pub mod users;
mod values;
mod waves;

pub use batch::{Answered, Asked, Batch, DoubtId, Outcome, Refusal, TurnWish, Work};
pub use connection::{Bounds, Connection, INCREMENT_BYTES_MAX, Pushed, Queued, name_if_unknown};
pub use request::Task;
pub use session::{Host, Judge, Logins, Refused, Session};
pub use settings::{Library, Login, Right, Settings};
pub use values::Values;
pub use waves::Waves;
