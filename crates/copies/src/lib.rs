//! Read-only copies of items, at those who hold them. It does no I/O.
//!
//! A cell's leader grants and revokes copies. [`Copies`] keeps them for one holder, and says which
//! may answer a query. A router is one such holder. A [`Mirror`] is another: a server that holds
//! copies for all routers.

mod holder;
mod mirror;
mod sharing;

pub use holder::{Copies, Held, Mark, Uncounted};
pub use mirror::{Mirror, MirrorCounters};
pub use sharing::{Lock, POISONED, Signal};
