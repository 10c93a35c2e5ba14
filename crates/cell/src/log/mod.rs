//! What all parts of a cell share: the way into its log, and what is known of the entries there.

pub(crate) mod adopting;
pub(crate) mod context;
pub(crate) mod fetching;
pub(crate) mod last_changes;
pub(crate) mod outbox;
pub(crate) mod pause;
pub(crate) mod pending;
pub(crate) mod proposal;
pub(crate) mod reached;
pub(crate) mod read_locks;
pub(crate) mod reliances;
pub(crate) mod round;
pub(crate) mod space;
mod stamping;
