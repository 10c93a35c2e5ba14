//! One server's logic, without I/O. The real server and the fault simulation both drive it.
//!
//! A [`Node`] holds the latest map that it has seen, and runs a replica for each seat that the map
//! gives it: a replica of one cell, a replica of the coordinator, both, or neither.
//!
//! - `node` passes each input to the part that it is for.
//! - `identity` decides which cluster the server belongs to, and [`init`] founds one.
//! - `membership` keeps the map, and the server's contact with the coordinator.
//! - `replicas` opens and closes replicas as seats are gained and lost.
//! - `duplicates` ignores a second machine with a running server's id.
//! - `admission` refuses routers whose maps are too old.
//! - `roll_call` keeps a server that has been off from serving, if a recovery may have given it up.
//! - `rollbacks` remembers how far other cells have got, in case all their disks forget it.
//! - `last_writes` ignores a write whose frame comes twice.
//! - `stamps` issues stamps to cells' leaders, and collects their requests.
//! - `relay` merges all cells' feeds for some of the routers.
//! - `stopping` lets a server stop without failing a request.
//! - [`memory_folder`] is a data folder for tests.
//!
//! Invariants:
//! - A server founds no cluster unless `init` tells it to, and ignores servers of other clusters.
//! - It exchanges no entry, move or map with a server of another generation (`node::generations`).
//! - Serving needs no coordinator. A server finds its map on its disk, or at any server that it
//!   knows or that knows it.
//! - A cell's disk is seeded only if the coordinator's leader has confirmed, during this incarnation of
//!   the server, a map in which the cell is new.
//! - A disk is discarded only when the coordinator says that its group no longer needs it, or if
//!   it is an empty one of a cell that was written off, or a stopped one that never had a command.
//!
//! An *incarnation* is one run of the process, from a start to a stop. The crate leaves out
//! sockets, threads and files (`huddle-server`).

mod agreed_time;
mod callers;
mod config;
mod cutoff;
mod gateways;
mod joining;
mod last_writes;
mod membership;
pub mod memory_folder;
mod node;
mod pubsub;
mod relay;
mod replicas;
mod stamps;
mod stopping;

pub use config::{Config, Storage};
pub use cutoff::{CutoffControl, Transit};
pub use huddle_cell::{
    Arrival, Attempt, BundleConfig, BundleMemory, HeatConfig, Reader, Served, TABLE_CONTENTS,
    WaitCounts,
};
pub use huddle_replica::Timing;
pub use huddle_wire::Group;
pub use huddle_wire::counting::counter_candidates;
pub use huddle_wire::founding::Host;
pub use joining::init;
pub use node::{Node, Turn};
pub use stamps::Crowding;
