//! Data in and out: `huddle backup`, `restore`, `import`, `verify` and `export`.
//!
//! All need only a gateway's port, and carry whole items through it in the format of
//! [`huddle_wire::dump`]. Each is safe to interrupt, and to run again.
//!
//! | module | what it does |
//! |---|---|
//! | [`backup`], [`export`] | each reads a `snapshot` of all cells, into a `file` or into Redis |
//! | [`restore`], [`import`] | each gives the `loader` entries, from a file or from Redis |
//! | `follow` | an import that goes on copying Redis's changes |
//! | [`verify`] | compares both sides |
//! | `redis_side` | finds Redis's nodes, and reads their keys |
//! | `link`, `items` | a connection to a gateway that outlasts failures, and the calls on it |
//! | `clock`, `headroom`, `evicting`, `announcing` | tell whether a key that was written will stay |

mod announcing;
pub mod backup;
mod clock;
mod evicting;
pub mod export;
mod file;
mod follow;
mod headroom;
pub mod import;
mod items;
mod link;
mod loader;
mod named;
mod notes;
mod progress;
mod redis_side;
pub mod restore;
mod shard;
mod shard_command;
mod shared_import;
mod shared_restore;
mod snapshot;
pub mod verify;
