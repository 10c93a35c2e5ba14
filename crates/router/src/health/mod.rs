//! What a router knows of each server, and which one it therefore asks.

pub(crate) mod cluster;
pub(crate) mod holders;
pub(crate) mod in_flight;
pub(crate) mod outages;
pub(crate) mod server;
pub(crate) mod silence;
pub(crate) mod slowness;
pub(crate) mod usual_replica;
