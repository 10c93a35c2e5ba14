//! Hints: the router's cache of where displaced items are. A wrong one costs only a redirect.
//!
//! `table` stores them. They come from cells' feeds, from redirects, and from cells' lists (`fetch`).
//! A router whose table overflows gives up the feeds and lists, and keeps only what redirects show.
//!
//! `signs` are a few keys of each set. `gaps` fetches those that no feed has brought, and `doubts` clears out old ones.

pub(crate) mod doubts;
pub(crate) mod fetch;
pub(crate) mod gaps;
mod hot;
mod page;
mod pages;
pub(crate) mod proofs;
mod signs;
mod table;

pub use signs::Signs;
pub use table::Hints;
