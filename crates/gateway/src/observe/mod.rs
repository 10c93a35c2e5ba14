//! What an operator sees over HTTP: the cluster's status, metrics and the dashboard.
//!
//! It is done on the gateway's first thread, and servers are asked for their status only while somebody looks.

mod held_back;
mod history;
mod metrics;
pub mod status;
mod web;

pub use metrics::Routers;
pub use status::Status;
pub use web::serve;
