//! The decisions of `huddle recover`, without I/O.
//!
//! A recovery never mends a running cluster. It stops every server that answers, and begins a new
//! [generation](huddle_wire::generation) from their disks. No two histories are ever merged.
//!
//! 1. **Survey** (`procedure`). It asks every server that any map names. That changes nothing.
//! 2. **Plan.** It picks one history of the cluster (`history`), gives each cell a verdict
//!    (`verdicts`), and fills the seats (`seating`). The operator reads that (`words`), and confirms
//!    its hash.
//! 3. **Lock.** Each server stops for good in its generation, and reports again. The plan is drawn
//!    anew from those reports, and must have the same hash. Locked servers tell the `routers` to withdraw.
//! 4. **Commit,** once all are locked. Each takes the `charter`, and starts again from its seeds.
//!
//! If any cell is salvaged or lost, the new coordinator then leads all cells through a *mend*, which
//! rebuilds their directories. The tool waits until every cell serves (`progress`).
//!
//! Invariants:
//! - A locked server's disks never change again in its generation, so no report of a lock gets old.
//! - Of the runs that share a server, at most one makes it enter a generation. A run that finds a
//!   charter half taken finishes that one.
//! - The tool keeps nothing between runs.

mod charter;
mod history;
mod obstacle;
mod plan;
mod procedure;
mod progress;
mod routers;
mod seating;
mod verdicts;
mod words;

pub use obstacle::Obstacle;
pub use plan::{CellPlan, Plan};
pub use procedure::{Options, Outcome, Recovery, Step};
pub use progress::Progress;
pub use verdicts::Verdict;
