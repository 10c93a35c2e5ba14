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

pub mod ask;
pub mod backup;
pub mod bundles;
pub mod census;
pub mod channels;
pub mod codec;
pub mod commit;
pub mod control;
pub mod coordination;
pub mod copies;
pub mod data;
pub mod dump;
mod earlier_map;
pub mod feed;
pub mod flush;
pub mod founding;
pub mod framed;
pub mod generation;
pub mod guard;
mod ids;
pub mod item;
pub mod keys;
pub mod keyspace;
pub mod limits;
mod map;
mod move_budget;
mod move_price;
pub mod moves;
pub mod ordered;
pub mod own_limits;
pub mod panels;
pub mod peer;
pub mod policy;
mod read_limit;
pub mod recovery;
mod redirect;
pub mod redis_cluster;
pub mod replica;
pub mod seating;
pub mod seeding;
pub mod service;
mod sharing;
pub mod signs;
pub mod snapshot;
pub mod step;
pub mod usage;
pub mod version;
pub mod waits;
pub mod word;

pub use earlier_map::EarlierMap;
pub use ids::*;
pub use map::*;
pub use move_budget::MoveBudget;
pub use move_price::MovePrice;
pub use read_limit::ReadLimit;
pub use redirect::Redirect;
