//! What a cell does beside reads and writes: expiry, eviction, flushes, backups, their events, and packing.

pub(crate) mod announced_loads;
pub(crate) mod announcing;
pub(crate) mod backing_up;
pub(crate) mod eviction;
pub(crate) mod expiry;
pub(crate) mod flushing;
pub(crate) mod packing;
pub(crate) mod time_of_day;
