//! What keeps a router useful when it is asked for more than can be done.
//!
//! Overload feeds itself if late requests cause more requests, or if work is begun that can't be
//! finished. Servers say what they have room for, and what one says limits only the requests to it.
//!
//! - `cutoffs` remembers what they have said, and ranks operations;
//! - `unsent` keeps those whose first step is over a cutoff;
//! - `limit` bounds the bytes that running queries have asked for, by the delay that no server accounts for;
//! - `admission` keeps the other queries waiting, in order, at almost no cost;
//! - `shedding` says when a backlog should be refused rather than worked off;
//! - `turns` bounds the commits that run in one cell, and `write_windows` the bytes of large ones;
//! - `budget` keeps hedges and look-ups at homes to a small share of all requests.
//!
//! None of this can change an answer. `journal/cutoffs.md` and `journal/overload.md` have the measurements.

mod admission;
mod budget;
mod cutoffs;
mod limit;
mod shedding;
mod turns;
mod unsent;
pub(crate) mod write_windows;

pub(crate) use admission::{Admission, Sample, WaitingQuery};
pub(crate) use budget::Budget;
pub(crate) use cutoffs::{HeardCutoffs, Ranking};
pub use shedding::{Load, Shedding};
pub(crate) use turns::{Turn, Turns};
pub(crate) use unsent::{Held, Unsent};
