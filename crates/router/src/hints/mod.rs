//! Hints: the router's cache of where displaced items are. A wrong one costs only a redirect.
//!
//! `table` and `page` store them. They come from cells' feeds (`news`), from redirects, and from cells' lists:
//! `fetch` reads those once, and `refresh` keeps reading them if the table has overflowed.

pub(crate) mod fetch;
pub(crate) mod news;
mod page;
pub(crate) mod refresh;
mod table;

pub use table::Hints;

/// The most hints that are changed under one hold of their lock. Guessed: a query then waits about
/// as long as its own look-ups take.
pub(crate) const HINTS_PER_LOCK: usize = 128;
