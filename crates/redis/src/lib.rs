//! The Redis protocol as a gateway speaks it, without sockets or clocks.

pub mod pacing;
pub mod resp;
