//! Bringing a replica up to date without Raft's help: after a start, or when it lacks entries that
//! the leader has trimmed.
//!
//! The replica that is behind asks, one request at a time (`receiver`), and any peer answers
//! (`sender`). `rejoin` decides how far a replica that has just started must get. A leader slows its
//! proposals (`throttle`) for a transfer that loses ground, or a follower that does (`lag`), and
//! before any table fills (`slow_tables`). `openings` keep that from starving any writer.
//! `relief` puts off a replica's stop until such a follower has caught up.

pub(crate) mod lag;
pub(crate) mod openings;
pub(crate) mod receiver;
pub(crate) mod rejoin;
pub(crate) mod relief;
pub(crate) mod sender;
pub(crate) mod slow_tables;
pub(crate) mod throttle;
mod transfer;
