//! What a replay took for granted, since no log of queries says it. The report lists all of it.
//!
//! Nothing here depends on the log's format. A capture adds only two facts: when each query came, and which keys
//! hold collections.

use bytesize::ByteSize;
use serde::Serialize;

use crate::{Config, Outcome};

/// The modelled cluster, with each default worked out. The fields are named after the options.
#[derive(Debug, Serialize)]
pub struct Assumed {
    servers: u32,
    routers: usize,
    rate: f64,
    /// Whether the queries came by a capture's own clock, and not evenly.
    own_clock: bool,
    value_bytes: u64,
    /// How many of the keys hold collections, and so are never copied.
    collections: usize,
    capacity_bytes: u64,
    slack: f64,
    move_budget: u64,
    move_price: f32,
    read_limit: String,
    copies: usize,
    evidence_bytes: u64,
}

impl Assumed {
    pub fn new(config: &Config, outcome: &Outcome) -> Self {
        Self {
            servers: config.servers,
            routers: config.routers,
            rate: config.rate(),
            own_clock: config.query_micros.is_some(),
            value_bytes: config.value_bytes,
            collections: config.uncopied.len(),
            capacity_bytes: outcome.capacity_bytes,
            slack: outcome.slack,
            move_budget: config.move_budget_items(),
            move_price: config.move_price(),
            read_limit: config.modelled_read_limit().to_string(),
            copies: outcome.router_copies,
            evidence_bytes: config.evidence_bytes,
        }
    }

    /// A line for each assumption, beside the option that changes it. A capture shows its clients' `hosts`.
    pub fn describe(&self, hosts: usize) -> String {
        let Self { servers, routers, rate, move_budget, move_price, read_limit, copies, .. } = self;
        let clock = if self.own_clock { "by the capture's own clock" } else { "evenly" };
        let mut gateways = format!("{routers} gateway{}", if *routers == 1 { "" } else { "s" });
        if hosts > *routers {
            gateways += &format!(", though the clients ran on {hosts} hosts");
        }
        let kinds = match self.collections {
            0 => "every key holds a string".to_owned(),
            count => format!("{count} keys hold collections, which are never copied"),
        };
        let (capacity, percent) = (ByteSize(self.capacity_bytes), 100.0 / (1.0 + self.slack));
        let lines = [
            ("--servers", format!("{servers} servers")),
            ("--routers", gateways),
            ("--rate", format!("{rate:.1} queries a second, {clock}")),
            ("--value-bytes", format!("every value has {}", ByteSize(self.value_bytes))),
            ("--collections", kinds),
            (
                "--slack",
                format!("a server may hold {capacity}, and these keys fill {percent:.1}% of that"),
            ),
            ("--move-budget", format!("{move_budget} items a minute")),
            ("--move-price", format!("{move_price} visits for each item")),
            ("--read-limit", read_limit.clone()),
            ("--copies", format!("{copies} in each gateway")),
            ("--evidence-bytes", format!("{} in each cell", ByteSize(self.evidence_bytes))),
        ];
        let lines = lines.map(|(option, text)| format!("\n  {option:19} {text}"));
        format!("Assumed, with the option that changes it{}", lines.concat())
    }
}
