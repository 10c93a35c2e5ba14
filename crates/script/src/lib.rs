//! What runs beside a gateway: Lua scripts, commands such as `RENAME`, and transactions that have either.
//!
//! They run on records that have been read from the owning cells. What they changed is then committed,
//! if every key that they touched still has the version that was read. If not, they run again, with
//! their keys locked first. One that only reads needs no commit. Servers never run Lua.
//!
//! | module | what it does |
//! |---|---|
//! | `eval`, `cache` | `EVAL` and `SCRIPT` as clients write them, and scripts by their SHA-1 |
//! | `attempt` | the loop of read, run and commit, without I/O |
//! | `habits` | which scripts are likely only to read |
//! | `work`, `performing`, `overlay`, `stand_ins` | one run of all the parts, on given records |
//! | `lua` | the sandbox and its libraries |
//! | `runners`, `runner` | the child processes that run Lua, and one such process |
//! | `scripts`, `queues`, `driving`, `slow_runs` | a gateway's side: scripts on one key share a commit, and the loop's I/O |
//! | `seeking` | keeps a call that waits for an undeclared key from holding up others |
//! | `passing` | leaves the large items of a transaction in their cells, where it can |
//!
//! Invariants: the parts of a call take effect together, at one instant, and at most once. A run may
//! see records that never existed together, but nothing that it gave reaches a client, not even an error.
//! A script that passes a limit of Huddle's own changes nothing. No script runs on a gateway's thread.

mod attempt;
mod cache;
mod driving;
mod eval;
mod habits;
mod lua;
mod overlay;
mod passing;
mod performing;
mod queues;
mod runner;
mod runners;
mod scripts;
mod seeking;
mod slow_runs;
mod slowest_clock;
mod stand_ins;
mod visits;
mod work;

pub use attempt::{Attempt, Circumstances, Lateness, Next};
pub use driving::{Note, Unrun};
pub use eval::{CacheRequest, Eval, Part, key_count};
pub use lua::may_call;
pub use performing::perform;
pub use runner::serve_scripts;
pub use scripts::Scripts;
pub use seeking::{FIRST_PATIENCE, await_key, first_lack};
pub use work::{Ending, Lacks, Ran, Script, Stop, Task, Work};

/// The version of Redis whose commands and scripts Huddle follows.
pub const REDIS_VERSION: &str = "7.2.0";
/// The same, with a byte for each part.
pub const REDIS_VERSION_NUMBER: u32 = 0x07_02_00;

/// Nothing is ever left half done under these locks, so poisoning can be ignored.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
