//! The router splits queries and writes by cell, and finds each item. It does no I/O.
//!
//! A shell gives it any number of inputs, calls [`Router::advance`], and then carries out every
//! [`Output`] before it gives the next input. Requests that it couldn't write are the first thing
//! that it reports, so that a query's fan-out counts exactly what reached a socket.
//!
//! A router holds nothing that can't be recomputed, and only its leased copies can affect an
//! answer. Its map, its hints and its idea of who leads may all be wrong: a server then refuses or
//! redirects, and the router tries again until the deadline.
//!
//! | module | what it does |
//! |---|---|
//! | `router` | inputs, timers and bounds |
//! | `operation` | one query, write or page of a scan: following each key, pilots, and the results |
//! | `cluster`, `server`, `flights`, `slowness` | choosing a replica, and noticing a slow one |
//! | `hints`, `proofs`, `copies` | where displaced items are, and leased copies of shared ones |
//! | `background`, `watches`, `snapshots`, `renewals` | keeping all that fresh, over peer ports |

mod background;
mod cluster;
mod copies;
mod flights;
mod hints;
mod operation;
mod options;
mod proofs;
mod renewals;
mod router;
mod server;
mod shared;
mod silence;
mod slowness;
mod snapshots;
mod types;
mod watches;

pub use hints::Hints;
pub use huddle_wire::Port;
pub use options::{Options, Reads};
pub use router::Router;
pub use types::*;
