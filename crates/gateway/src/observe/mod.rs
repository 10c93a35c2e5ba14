//! What an operator sees: the cluster's status, metrics, the dashboard, and clients' commands.
//!
//! Watching costs a query three histogram updates and a comparison. The rest is done on the
//! gateway's first thread, and servers are asked for their status only while somebody looks.

mod activity;
mod connections;
mod held_back;
mod history;
mod metrics;
mod monitor;
mod name_counts;
mod sharing;
pub mod status;
mod thread_counters;
mod web;

pub use activity::{Activity, CommandCounts};
pub use connections::{Connections, Library, Record};
pub use metrics::{Metrics, Routers};
pub use monitor::{Monitor, Monitors};
pub use sharing::Sharing;
pub use status::Status;
pub use thread_counters::ThreadCounters;
pub use web::serve;
