//! The log and what is saved beside it: in memory, on its way to the disk, and read back at a start.
//! Checkpoints of the table belong here, because they decide how much of the log is still needed.

pub(crate) mod blank_disks;
pub(crate) mod checkpoints;
pub(crate) mod memory_log;
pub(crate) mod recovery;
pub(crate) mod writer;
