//! Data in and out: `huddle backup`, `huddle restore` and `huddle import`.
//!
//! All three need only a gateway's port, and carry whole items through it in the format of
//! [`huddle_wire::dump`]. None keeps any state between runs, so one that was interrupted is simply
//! run again.
//!
//! | module | what it does |
//! |---|---|
//! | [`backup`] | reads all cells as they were at one instant, into a file |
//! | [`restore`], [`import`] | each gives the `loader` entries, from a file or from Redis |
//! | `loader` | writes entries in batches, side by side |
//! | `file` | the format of a backup, and how one replaces another |
//! | `link` | a connection to a gateway that outlasts failures |

pub mod backup;
mod file;
pub mod import;
mod link;
mod loader;
mod progress;
pub mod restore;
mod shard;
mod snapshot;
