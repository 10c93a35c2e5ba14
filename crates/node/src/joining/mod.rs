//! How a server comes to belong to a cluster, and when it may serve after a start.

pub(crate) mod admission;
pub(crate) mod duplicates;
pub(crate) mod identity;
pub mod init;
pub(crate) mod roll_call;
pub(crate) mod rollbacks;
pub(crate) mod witnesses;
