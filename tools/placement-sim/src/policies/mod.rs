//! What a placement policy is to the replay, and the list of them.

mod adaptive;
mod rivals;
mod round;

use std::sync::Arc;
use std::time::Duration;

use clap::ValueEnum;
use huddle_base::Time;
use huddle_wire::policy::{ClusterPrices, Purchase, SeatId, ShelfReport, Summary};
use huddle_wire::{CellId, KeyHash};
use serde::Serialize;

pub use self::rivals::Hashing;
use self::rivals::{Periodic, Rival, SkiRental};
pub use self::round::Round;
use crate::Config;
use crate::cluster::{Cluster, Ended};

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
    /// One round of a query was answered. Returns the copies that this has bought.
    fn round(&mut self, _now: Time, _summary: &Summary, _round: &Round) -> Vec<Purchase> {
        Vec::new()
    }

    /// A holder wishes for a copy of an item of `owner`. Returns what that buys.
    fn wished(&mut self, _now: Time, _owner: CellId, _wish: Purchase) -> Vec<Purchase> {
        Vec::new()
    }

    /// What routers have last heard from the market, if there is one.
    fn prices(&self) -> Option<&Arc<ClusterPrices>> {
        None
    }

    /// A server has reported on its bundles.
    fn shelf_reported(&mut self, _seat: SeatId, _report: &ShelfReport) {}

    /// An item was written at its owner.
    fn written(&mut self, _now: Time, _owner: CellId, _hash: KeyHash) {}

    /// How busy each cell is, from 0 to 1, if CPU is modelled.
    fn utilized(&mut self, _utilizations: Vec<f32>) {}

    /// The chance to take permits and begin moves. It comes ten times a second.
    fn tick(&mut self, _now: Time, _cluster: &mut Cluster) {}

    /// One of its moves ended.
    fn ended(&mut self, _now: Time, _ended: &Ended, _cluster: &mut Cluster) {}
}
