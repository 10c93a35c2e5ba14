//! The reasons for which a leader hands its lead to another server.

pub(crate) mod losses;
pub(crate) mod reachability;
pub(crate) mod starvation;
