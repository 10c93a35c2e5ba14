//! The counts and histograms that all of a gateway's threads share.

use std::net::SocketAddr;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

use super::name_counts::NameCounts;

const FANOUT_BUCKETS: [u8; 15] = [0, 1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128];

/// What the gateway itself counts.
#[derive(Debug)]
pub struct Metrics {
    pub query_fanout: Histogram,
    pub query_seconds: Histogram,
    pub write_seconds: Histogram,
    pub protocol_errors: Counter,
    pub script_conflicts: Counter,
    pub connections_accepted: Counter,
    pub connections_refused: Counter,
    pub unsupported_commands: NameCounts,
}

impl Default for Metrics {
    fn default() -> Self {
        let seconds = || Histogram::new(exponential_buckets(0.000_125, 2.0, 16));
        Self {
            query_fanout: Histogram::new(FANOUT_BUCKETS.map(f64::from)),
            query_seconds: seconds(),
            write_seconds: seconds(),
            protocol_errors: Counter::default(),
            script_conflicts: Counter::default(),
            connections_accepted: Counter::default(),
            connections_refused: Counter::default(),
            unsupported_commands: NameCounts::default(),
        }
    }
}

impl Metrics {
    pub fn observe_query(&self, fanout: u32, took: Duration) {
        self.query_fanout.observe(fanout.into());
        self.query_seconds.observe(took.as_secs_f64());
    }

    /// Many libraries swallow the error, so each name is also logged once.
    pub fn count_unsupported(&self, name: &str, client: SocketAddr) {
        if let Some(command) = self.unsupported_commands.add(name, 1) {
            tracing::warn!(command, %client, "a client sent a command that Huddle doesn't have");
        }
    }

    /// The same for what a script asked for.
    pub fn count_unsupported_in_script(&self, name: &str, digest: &str) {
        if let Some(command) = self.unsupported_commands.add(name, 1) {
            tracing::warn!(command, script = digest, "a script needs what Huddle doesn't have");
        }
    }

    pub fn observe_write(&self, took: Duration) {
        self.write_seconds.observe(took.as_secs_f64());
    }
}
