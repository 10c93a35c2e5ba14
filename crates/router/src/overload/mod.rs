//! What keeps a router useful when it is asked for more than can be done.
//!
//! Overload feeds itself if late requests cause more requests, or if work is begun that can't be
//! finished. So:
//!
//! - `window` says how much each cell is sent at once, by the waits that its servers measure;
//! - `turns` keeps queries and commits within those windows, and the others waiting, unsent;
//! - `limit` bounds the bytes that running queries have asked for, by the delay that no server accounts for;
//! - `admission` keeps the other queries waiting, in order, at almost no cost;
//! - `shedding` says when a backlog should be refused rather than worked off;
//! - `usual_wait` says how patient to be while most servers have a queue;
//! - `starvation` spaces out queries while most of a large cluster is too slow for a crowd of routers;
//! - `budget` keeps hedges and look-ups at homes to a small share of all requests.
//!
//! If servers report cutoffs, these two take the place of `window`, `turns`, `usual_wait` and `starvation`:
//!
//! - `cutoffs` remembers them, and ranks the steps of queries;
//! - `unsent` keeps the operations whose first step is over one (`journal/cutoffs.md`).
//!
//! None of this can change an answer. `journal/overload.md` and `journal/measured-waits.md` have the measurements.

mod admission;
mod budget;
mod cutoffs;
mod limit;
mod shedding;
mod starvation;
mod turns;
mod unsent;
mod usual_wait;
mod window;
pub(crate) mod write_windows;

pub(crate) use admission::{Admission, Sample, WaitingQuery};
pub(crate) use budget::Budget;
pub(crate) use cutoffs::{HeardCutoffs, Ranking};
pub use shedding::Shedding;
pub(crate) use starvation::{MANY_CELLS, MANY_ROUTERS, Starvation};
pub(crate) use turns::{Turn, Turns};
pub(crate) use unsent::{Held, Unsent};
pub(crate) use usual_wait::UsualWait;
pub(crate) use window::{Rule, WAIT_JAM};
