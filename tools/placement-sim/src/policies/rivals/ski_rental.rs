//! Plain ski rental: an item moves once its rent toward one cell reaches the price of a move.
//!
//! Every item has its own counters, so memory is no limit. It never learns whether its bets pay.

use huddle_base::Time;
use huddle_wire::CellId;
use huddle_workload::Item;

use super::{Mover, Rule, Shape};
use crate::cluster::Cluster;

/// The part of a read's cost that rent toward any cell but the anchor loses.
const LEAK: f32 = 0.1;

pub struct SkiRental {
    rents: Vec<[(CellId, f32); 4]>,
    price: f32,
}

impl SkiRental {
    pub fn new(cluster: &Cluster) -> Self {
        Self { rents: vec![Default::default(); cluster.item_count()], price: cluster.move_price }
    }
}

impl Rule for SkiRental {
    fn query(&mut self, _now: Time, shape: &Shape, mover: &mut Mover) {
        let anchor = mover.anchor(shape);
        for read in &shape.reads {
            let cost = 1.0 / shape.count(read.cell) as f32;
            let rents = &mut self.rents[read.item as usize];
            let anchor = anchor.filter(|&anchor| anchor != read.cell);
            for (cell, rent) in rents.iter_mut().filter(|slot| Some(slot.0) != anchor) {
                // Before a query has a clear cell, its other cells hold it only by chance.
                let gain = shape.gain(read, *cell);
                let gain = if shape.clear_cells().contains(cell) { gain } else { gain.min(0.0) };
                *rent = (*rent + gain - LEAK * cost).max(0.0);
            }
            if let Some(anchor) = anchor {
                let is_scattered = !shape.clear_cells().contains(&read.cell);
                pay(rents, anchor, if is_scattered { cost } else { shape.gain(read, anchor) });
            }
            let due = rents.iter().filter(|slot| slot.1 >= self.price && mover.is_open(slot.0));
            if let Some(&(target, _)) = due.max_by(|a, b| a.1.total_cmp(&b.1)) {
                mover.wish(read.item, target);
            }
        }
    }

    fn moved(&mut self, item: Item, _target: CellId) {
        self.rents[item as usize] = Default::default();
    }
}

/// Adds to a cell's rent. With no slot free, all lose alike, as in Misra-Gries.
fn pay(rents: &mut [(CellId, f32); 4], cell: CellId, mut visits: f32) {
    if let Some((_, rent)) = rents.iter_mut().find(|slot| slot.0 == cell) {
        *rent = (*rent + visits).max(0.0);
        return;
    }
    let lost = rents.iter().fold(visits.max(0.0), |least, slot| least.min(slot.1));
    rents.iter_mut().for_each(|slot| slot.1 -= lost);
    visits -= lost;
    if let Some(free) = rents.iter_mut().find(|slot| slot.1 == 0.0 && visits > 0.0) {
        *free = (cell, visits);
    }
}
