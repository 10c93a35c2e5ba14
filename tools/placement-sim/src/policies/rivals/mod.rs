//! The policies that Huddle's own is measured against. None of them runs in a live cluster.
//!
//! They keep the same capacity and budget. They have no
//! bundles. In all else they are favoured:
//! each decides in one place, knows every item's rate of reads and every cell's load at once, and
//! gets permits without waiting for a round. All keep the read limit the same way, which is
//! simpler than Huddle's.

mod mover;
mod partition;
mod periodic;
mod shape;
mod ski_rental;

use huddle_base::Time;
use huddle_wire::CellId;
use huddle_wire::policy::Purchase;
use huddle_wire::policy::Summary;
use huddle_workload::Item;

use self::mover::Mover;
pub use self::periodic::Periodic;
use self::shape::Shape;
pub use self::ski_rental::SkiRental;
use super::Policy;
use crate::cluster::Cluster;
use crate::policies::Round;

/// Every item stays at home.
pub struct Hashing;

impl Policy for Hashing {}

/// The part in which moving rivals differ: what they ask the [`Mover`] for.
pub trait Rule {
    fn query(&mut self, now: Time, shape: &Shape, mover: &mut Mover);

    fn tick(&mut self, _now: Time, _cluster: &mut Cluster, _mover: &mut Mover) {}

    fn moved(&mut self, _item: Item, _target: CellId) {}
}

/// A rule, with what it takes to be a policy.
pub struct Rival<R> {
    rule: R,
    shape: Shape,
    mover: Mover,
}

impl<R: Rule> Rival<R> {
    pub fn new(rule: R, cluster: &Cluster) -> Self {
        Self { rule, shape: Shape::new(cluster.cell_ids().len()), mover: Mover::new(cluster) }
    }
}

impl<R: Rule> Policy for Rival<R> {
    fn round(&mut self, now: Time, _summary: &Summary, round: &Round) -> Vec<Purchase> {
        self.shape.fill(round);
        self.mover.observe(now, &self.shape);
        self.rule.query(now, &self.shape, &mut self.mover);
        Vec::new()
    }

    fn tick(&mut self, now: Time, cluster: &mut Cluster) {
        self.rule.tick(now, cluster, &mut self.mover);
        self.mover.tick(now, cluster);
    }

    fn ended(&mut self, _now: Time, ended: &crate::cluster::Ended, cluster: &mut Cluster) {
        cluster.budget.give_back(ended.stayed.len() as u64);
        for &(item, _) in &ended.released.items {
            self.rule.moved(item, ended.released.target);
        }
    }
}
