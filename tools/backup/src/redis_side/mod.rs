//! The Redis, Valkey or Redis Cluster that is imported, compared or exported to.

mod address;
mod identity;
mod kept_alive;
mod layout;
mod nodes;
mod recent_keys;
mod skipped;
mod source;
#[cfg(test)]
mod tests;

pub use address::{Address, FromOptions, ToOptions};
pub use layout::{Layout, Listing, Sources};
pub use nodes::RESHARDED;
pub use skipped::Skipped;
pub use source::{Found, Skip, Source};
