//! What a placement policy is to the replay, and the list of them.

mod adaptive;
mod rivals;

use std::time::Duration;

use clap::ValueEnum;
use huddle_base::Time;
use huddle_wire::{CellId, KeyHash};
use huddle_workload::Item;
use serde::Serialize;

use self::rivals::{Hashing, Periodic, Rival, SkiRental};
use crate::Config;
use crate::cluster::{Cluster, Ended, Place};

/// The policies that can be replayed. The hidden ones are rivals, which journal/runs/placement.md compares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum PolicyName {
    /// Huddle's own, as the live cluster runs it.
    Adaptive,
    /// Every item stays at home.
    Hash,
    /// An item moves when it has wasted the price of a move.
    #[value(hide = true)]
    SkiRental,
    /// The log of queries is partitioned offline, every --period-seconds.
    #[value(hide = true)]
    Periodic,
}

impl PolicyName {
    pub(crate) fn build(self, config: &Config, cluster: &Cluster) -> Box<dyn Policy> {
        match self {
            Self::Adaptive => Box::new(adaptive::Adaptive::new(config, cluster)),
            Self::Hash => Box::new(Hashing),
            Self::SkiRental => Box::new(Rival::new(SkiRental::new(cluster), cluster)),
            Self::Periodic => {
                let period = Duration::from_secs(config.period_seconds);
                Box::new(Rival::new(Periodic::new(period, cluster), cluster))
            }
        }
    }
}

/// Watches the traffic and begins moves. The cluster enforces capacity and the budget.
pub trait Policy {
    /// A query was answered.
    fn query(&mut self, _now: Time, _query: &Query<'_>) {}

    /// An item was written at its owner.
    fn written(&mut self, _now: Time, _owner: CellId, _hash: KeyHash) {}

    /// A router was granted a copy.
    fn copied(&mut self, _place: Place) {}

    /// Whether an item's owner advises routers to copy it.
    fn is_shared(&self, item: Item, place: Place) -> bool;

    /// How busy each cell is, from 0 to 1, if CPU is modelled.
    fn utilized(&mut self, _utilizations: Vec<f32>) {}

    /// The chance to take permits and begin moves. It comes ten times a second.
    fn tick(&mut self, _now: Time, _cluster: &mut Cluster) {}

    /// One of its moves ended.
    fn ended(&mut self, _now: Time, _ended: &Ended, _cluster: &mut Cluster) {}
}

/// One query, without the items that came from copies.
#[derive(Clone, Copy, Debug)]
pub struct Query<'a> {
    /// The router that ran it.
    pub router: usize,
    /// Its items.
    pub items: &'a [Item],
    /// Each item's hash, and the cell that the router asked first.
    pub asked: &'a [(KeyHash, CellId)],
    /// The cells that it reached.
    pub touched: &'a [CellId],
    /// Its visit to every cell, by id.
    pub visits: &'a [Visit],
}

impl Query<'_> {
    /// The visits that it made.
    pub fn visits(&self) -> impl Iterator<Item = (CellId, &Visit)> {
        self.touched.iter().map(|&cell| (cell, &self.visits[usize::from(cell.0)]))
    }
}

/// One query's dealings with one cell.
#[derive(Clone, Debug, Default)]
pub struct Visit {
    /// Whether there were any.
    pub made: bool,
    /// Whether the query asked for a copy, which only the leader grants.
    pub wants_leader: bool,
    /// How many items the cell served.
    pub served: u64,
    /// Those that it served at the first asking. Only that request carries a summary.
    pub observed: Vec<KeyHash>,
}

impl Visit {
    pub fn clear(&mut self) {
        (self.made, self.wants_leader, self.served) = (false, false, 0);
        self.observed.clear();
    }
}
