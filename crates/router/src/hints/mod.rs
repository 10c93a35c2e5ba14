//! Hints: the router's cache of where displaced items are. A wrong one costs only a redirect.
//!
//! `table` and `page` store them. They come from cells' feeds, from redirects, and from cells' lists:
//! `fetch` reads those once, and `refresh` keeps reading them if the table has overflowed.

pub(crate) mod fetch;
mod page;
pub(crate) mod refresh;
mod table;

pub use table::Hints;
