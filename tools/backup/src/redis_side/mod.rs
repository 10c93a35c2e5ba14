//! The Redis, Valkey or Redis Cluster that is imported, compared or exported to.

mod address;
mod heirs;
mod history;
mod identity;
mod kept_alive;
mod layout;
mod memory;
mod nodes;
mod other_huddle;
mod partition;
mod recent_keys;
mod skipped;
mod source;
mod steady;
#[cfg(test)]
mod tests;

pub use address::{Address, FromOptions, ToOptions};
pub use heirs::Heirs;
pub use history::{History, Upheaval};
pub use kept_alive::KeptAlive;
pub use layout::{Layout, Listing, Sources};
pub use memory::Memory;
pub use nodes::{HALF_MOVED, RESHARDED, Share};
pub use other_huddle::OtherHuddle;
pub use partition::Partition;
pub use skipped::Skipped;
pub use source::{Found, Skip, Source};
pub use steady::{Alarm, while_steady};
