//! Traces of queries and writes, from a file or from a seeded generator.
//!
//! The format is text, plain or compressed with xz. A line of keys separated by spaces is a query,
//! `!set KEY` is a write, and a word starting with `#` starts a comment. An optional first line
//! `# items=N` says that the catalogue is the keys `0` to `N-1`, whether or not they are read.
//!
//! Invariants: items are numbered densely from 0; a query is never empty and never names an item
//! twice. A trace has no clock: whoever replays it chooses the rate.

pub mod command;
mod draw;
mod drawn;
mod hard;
mod parse;
mod shop;
mod trace;
mod workload;

pub use parse::{LineError, TraceError};
pub use trace::{Catalogue, Item, Operation, Trace};
pub use workload::{Mix, Workload};
