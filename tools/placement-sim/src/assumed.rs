//! What a replay took for granted, since no log of queries says it. The report lists all of it.
//!
//! Nothing here depends on the log's format. A capture adds only two facts: when each query came, and which keys
//! are read in ways that no copy can answer.

use bytesize::ByteSize;
use serde::Serialize;

use crate::{Config, Outcome};

/// The modelled cluster, with each default worked out. The fields are named after the options.
#[derive(Debug, Serialize)]
pub struct Assumed {
    servers: u32,
    routers: usize,
    zones: u16,
    rate: f64,
    /// Whether the queries came by a capture's own clock, and not evenly.
    own_clock: bool,
    value_bytes: u64,
    /// How many of the keys are never copied.
    uncopied_keys: usize,
    capacity_bytes: u64,
    slack: f64,
    move_budget: u64,
    move_price: f32,
    read_limit: String,
    evidence_bytes: u64,
    bundle_memory: u64,
    sign_bytes: u64,
    hint_bytes: u64,
    /// If there is such a number, the limits on memory are those of a cluster with so many items.
    stands_for_items: Option<u64>,
}

impl Assumed {
    pub fn new(config: &Config, outcome: &Outcome) -> Self {
        let memory = &config.memory;
        Self {
            servers: config.servers,
            routers: config.routers,
            zones: config.zones,
            rate: config.rate(),
            own_clock: config.query_micros.is_some(),
            value_bytes: config.value_bytes,
            uncopied_keys: config.uncopied.len(),
            capacity_bytes: outcome.capacity_bytes,
            slack: outcome.slack,
            move_budget: config.move_budget_items(),
            move_price: config.move_price(),
            read_limit: config.modelled_read_limit().to_string(),
            evidence_bytes: memory.evidence_bytes,
            bundle_memory: memory.bundle_memory(outcome.capacity_bytes),
            sign_bytes: memory.sign_bytes(config.cells(), outcome.capacity_bytes),
            hint_bytes: memory.hint_bytes,
            stands_for_items: memory.stands_for_items,
        }
    }

    /// A line for each assumption, beside the option that changes it. A capture shows its clients' `hosts`.
    pub fn describe(&self, hosts: usize) -> String {
        let Self { servers, routers, rate, move_budget, move_price, read_limit, .. } = self;
        let clock = if self.own_clock { "by the capture's own clock" } else { "evenly" };
        let mut gateways = format!("{routers} gateway{}", if *routers == 1 { "" } else { "s" });
        if hosts > *routers {
            gateways += &format!(", though the clients ran on {hosts} hosts");
        }
        let kinds = match self.uncopied_keys {
            0 => "every key may be copied".to_owned(),
            count => format!("{count} keys are never copied"),
        };
        let (capacity, percent) = (ByteSize(self.capacity_bytes), 100.0 / (1.0 + self.slack));
        let catalogue =
            self.stands_for_items.map_or("the cluster has only these keys".into(), |items| {
                format!("these keys stand for {items}, and get their share of the memory below")
            });
        let lines = [
            ("--stands-for-items", catalogue),
            ("--servers", format!("{servers} servers")),
            ("--routers", gateways),
            ("--zones", format!("{} zone{}", self.zones, if self.zones == 1 { "" } else { "s" })),
            ("--rate", format!("{rate:.1} queries a second, {clock}")),
            ("--value-bytes", format!("every value has {}", ByteSize(self.value_bytes))),
            ("--no-copies", kinds),
            (
                "--slack",
                format!("a server may hold {capacity}, and the keys fill {percent:.1}% of that"),
            ),
            ("--move-budget", format!("{move_budget} items a minute")),
            ("--move-price", format!("{move_price} visits for each item")),
            ("--read-limit", read_limit.clone()),
            ("--evidence-bytes", format!("up to {} in each cell", ByteSize(self.evidence_bytes))),
            ("--bundle-memory", format!("{} on each server", ByteSize(self.bundle_memory))),
            ("--sign-bytes", format!("{} in each gateway", ByteSize(self.sign_bytes))),
            ("--hint-bytes", format!("{} in each gateway", ByteSize(self.hint_bytes))),
        ];
        let lines = lines.map(|(option, text)| format!("\n  {option:19} {text}"));
        format!("Assumed, with the option that changes it{}", lines.concat())
    }
}
