//! What changes items: commits, flushes and eviction, and the backups that wait for them.

pub mod backup;
pub mod census;
pub mod commit;
pub mod flush;
pub mod guard;
pub mod step;
