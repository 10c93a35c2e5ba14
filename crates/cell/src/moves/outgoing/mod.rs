//! The source's side of moves, in the order in which a move passes through it:
//!
//! - `begin` cuts the items that are to leave into offers, and records how each one ended;
//! - `offers` sends them until the target asks for a Release, or declines;
//! - `releases` answers that request through the log;
//! - `closing` repeats the decision until the target confirms it, has `repoint` tell the items'
//!   homes, and then forgets the move.
//!
//! The log knows nothing of a move before its Release. So when a leader is replaced its offers are
//! lost: the next one cancels them as their targets ask. What was released is in the state, and the
//! next leader finishes it.

mod begin;
mod closing;
mod in_flight;
mod offers;
mod releases;
mod repoint;

pub(super) use begin::{MOVE_ITEMS_MAX, Route, may_begin};
pub(super) use closing::Closing;
pub(crate) use in_flight::InFlight;
pub(super) use offers::Offers;
pub(crate) use releases::Deciding;
