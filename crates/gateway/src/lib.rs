//! The gateway.
pub mod resp;
