//! What a gateway keeps for its operators: counts, its open connections, monitors and the slow log.
//!
//! A query pays three histogram updates and a comparison for it.

mod connections;
mod hot_keys;
mod metrics;
mod monitor;
mod name_counts;
pub mod sharing;
pub mod slow_log;
mod thread_counters;

pub use connections::{Connections, Record};
pub use metrics::Metrics;
pub use monitor::{Monitor, Monitors};
pub use sharing::Sharing;
pub use slow_log::SlowLog;
pub use thread_counters::{CommandCounts, Latencies, ThreadCounters};
