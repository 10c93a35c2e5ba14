//! An operator's calls to a cluster. They are apart from the client library, so that no application
//! makes one by mistake.
//!
//! All but a recovery go through a [`Client`](huddle_client::Client), which knows the cluster. A
//! recovery needs only the address of a server.

mod moves;
mod orders;
mod recovering;
mod routers;
mod status;

pub use huddle_wire::coordination::{Effect, Order};
pub use moves::{Explanation, copy_to, explain, move_to};
pub use orders::order;
pub use recovering::Recoverer;
pub use routers::confirm_off;
pub use status::{ClusterStatus, MoveCounts, ServerState, overview, status};
