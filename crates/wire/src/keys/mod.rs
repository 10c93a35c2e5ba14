//! Keys, and the items that they name.

pub mod dump;
mod flat;
pub mod framed;
pub mod item;
pub mod keyspace;
pub mod redis_cluster;

pub use flat::*;
