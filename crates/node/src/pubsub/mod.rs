//! The hub, through which every published message goes.

pub(crate) mod hub;
pub(crate) mod hub_turns;
pub(crate) mod lost_turns;
