//! Crashes real code at every file operation. Only tests use it.
//!
//! - `intercept` has the kernel hold each system call that can change a file, until a test has said
//!   what becomes of it. That reaches C libraries and child processes too, and needs no privilege.
//! - `files` models what a disk may hold after a power loss, given what was written and synced.
//! - `record` joins the two: it runs code on real files, and keeps the model in step with them.
//!
//! The method is that of ALICE (Pillai et al., OSDI 2014), with one difference: the model learns what a
//! call did by reading the files, and not from its arguments. So a change that no intercepted call
//! explains is noticed, and fails the test.
//!
//! It needs Linux 5.8 or later. It leaves out failed reads, and disks that lie about a sync.

#![cfg(target_os = "linux")]

mod files;
mod intercept;
mod record;

pub use files::Files;
pub use intercept::{Call, Kind, Reply, intercept, note_syncs};
pub use record::{Fate, Operation, Recording, record, run_unrecorded};
