//! The vocabulary of Huddle: ids, the cluster map, and every message.
//!
//! A server has two ports. Its *data* port carries only routers' reads and writes ([`data`]), so
//! that a packet capture can count fan-out. Its *peer* port carries everything else: what servers
//! say to each other ([`peer`]), and what routers and operators say to servers ([`control`]).
//!
//! It holds no protocol logic and does no I/O.
//!
//! Two terms recur. A *shell* is the code that does I/O for a state machine that does none. A
//! *visit* is one query's request to one cell, and is the unit in which placement counts costs.

pub mod codec;
mod commit_id;
pub mod control;
pub mod copies;
pub mod data;
mod ids;
pub mod keys;
pub mod limits;
mod map;
pub mod moves;
pub mod peer;
mod read;
pub mod replica;
mod stamp;
pub mod version;
mod write;

pub use control::{channels, coordination, enrolment, founding, rolling, seeding, waits};
pub use copies::{bundles, looks, vouching};
pub use ids::*;
pub use keys::{dump, framed, item, keyspace, redis_cluster};
pub use map::earlier_map::EarlierMap;
pub use map::move_budget::MoveBudget;
pub use map::move_price::MovePrice;
pub use map::read_limit::ReadLimit;
pub use map::*;
pub use moves::{feed, policy, signs, usage};
pub use read::redirect::Redirect;
pub use read::{ask, cutoff, snapshot, stamps, word};
pub use write::{backup, census, commit, flush, guard, step};
