//! The small tools that every layer shares: time, averages, sizes, addresses, prefetching, panics, a token bucket
//! and seeded hash tables, and the probes and planted bugs with which the tests are tested.
//!
//! Nothing here knows of a message or does I/O.

mod addresses;
mod averages;
pub mod panics;
pub mod planted;
mod prefetching;
pub mod probe;
mod seeded;
mod sizes;
mod time;
mod token_bucket;

pub use addresses::parse_address;
pub use averages::{DecayingAverage, RunningMedian, decay};
pub use prefetching::{prefetch, prefetch_all};
pub use seeded::{Seeded, SeededMap, SeededSet};
pub use sizes::{bytes_from, parse_bytes, parse_capacity};
pub use time::*;
pub use token_bucket::TokenBucket;
