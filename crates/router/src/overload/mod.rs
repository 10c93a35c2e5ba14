//! What keeps a router useful when it is asked for more than can be done.
//!
//! Overload feeds itself if late requests cause more requests, or if work is begun that can't be
//! finished. So:
//!
//! - `limit` bounds the bytes that running queries have asked for, by the delay that they see;
//! - `admission` keeps the other queries waiting, in order, at almost no cost;
//! - `turns` bounds the commits that run in each cell, and keeps the others waiting;
//! - `shedding` says when a backlog should be refused rather than worked off;
//! - `starvation` spaces out queries while most of a large cluster is too slow for them;
//! - `budget` keeps hedges and look-ups at homes to a small share of all requests.
//!
//! None of this can change an answer. `journal/overload.md` has the measurements.

mod admission;
mod budget;
mod limit;
mod shedding;
mod starvation;
mod turns;

pub(crate) use admission::{Admission, Sample, WaitingQuery};
pub(crate) use budget::Budget;
pub use shedding::Shedding;
pub(crate) use starvation::{MANY_CELLS, MANY_ROUTERS, Starvation};
pub(crate) use turns::{Turn, Turns};
