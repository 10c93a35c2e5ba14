//! Traces of queries and writes, from a file or from a seeded generator.
//!
//! The format is text, plain or compressed with xz or gzip. A line of keys separated by spaces is a query,
//! `!set KEY` is a write, and a word starting with `#` starts a comment. An optional first line
//! `# items=N` says that the catalogue is the keys `0` to `N-1`, whether or not they are read.
//! The output of Redis's `MONITOR`, and CSV, are read too: see [`Input`].
//!
//! Invariants: items are numbered densely from 0; a query is never empty and never names an item
//! twice. A trace has no clock: whoever replays it chooses the rate, or follows a [`Capture`].

mod bazaar;
pub mod command;
mod draw;
mod drawn;
mod hard;
mod input;
mod services;
mod shop;
mod trace;
mod workload;

pub use input::{Capture, Format, Input, InputOptions, LineError, TraceError};
pub use trace::{Catalogue, Item, Operation, Trace};
pub use workload::{Mix, Workload, parse_scale};
