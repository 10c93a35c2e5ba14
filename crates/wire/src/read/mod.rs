//! What a query asks, and what shows that its answers are current.

pub mod ask;
pub mod cutoff;
pub(crate) mod redirect;
pub mod snapshot;
pub mod stamps;
pub mod word;
