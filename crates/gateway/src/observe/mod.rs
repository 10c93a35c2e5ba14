//! What an operator sees: the cluster's status, metrics, and the dashboard.
//!
//! Watching costs a query two histogram updates and a comparison. The rest is done on the
//! gateway's first thread, and servers are asked for their status only while somebody looks.

mod history;
mod metrics;
mod sharing;
mod status;
mod web;

pub use metrics::Metrics;
pub use sharing::Sharing;
pub use status::Status;
pub use web::serve;
