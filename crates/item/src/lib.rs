//! What the bytes of an item mean: a string, a hash or a set, and perhaps an expiry.
//!
//! A cell stores and moves these bytes without looking inside. Everything here is a
//! pure function of the bytes and the time of day, so any thread may call it.
//!
//! | module | what it does |
//! |---|---|
//! | `stored` | the disk format |
//! | `draft` | an item in a form that is cheap to query and change, and each projection of it |
//! | `operations`, `collections` | each operation on a draft |
//! | `fields` | a hash's fields, or a set's members |
//! | `scratch` | an item that is changed outside its cell, and then swapped in |
//! | `numbers`, `decimal` | counters' arithmetic, and reading a float exactly |
//!
//! Nothing here decides that an item has expired: only a delete in the log does (see the cell's `expiry`).

mod collections;
mod decimal;
mod draft;
mod fields;
mod numbers;
mod operations;
mod scratch;
mod stored;
#[cfg(test)]
mod tests;

pub use draft::Draft;
pub use operations::work_bytes_max;
pub use scratch::{Scratch, TimeUse};
pub use stored::{
    HEAD_BYTES_MAX, HEAD_BYTES_MIN, Stored, is_placeholder, is_watched_placeholder, placeholder,
    watched_placeholder,
};
