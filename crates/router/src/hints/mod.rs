//! Hints: the router's cache of where displaced items are. A wrong one costs only a redirect.
//!
//! `table` stores them. They come from cells' feeds, from redirects, and from cells' lists:
//! `fetch` reads those once, and `refresh` keeps reading them if the table has overflowed.
//!
//! `signs` are a few keys of each set, and `gaps` fetches those that no feed has brought.

pub(crate) mod fetch;
pub(crate) mod gaps;
mod page;
mod pages;
pub(crate) mod refresh;
mod signs;
mod table;

pub use signs::Signs;
pub use table::Hints;
