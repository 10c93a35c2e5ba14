//! Moving at once: every query pulls its items to its anchor, whether or not it will come again.

use huddle_wire::Time;

use super::{Mover, Rule, Shape};

pub struct AtOnce;

impl Rule for AtOnce {
    fn query(&mut self, _now: Time, shape: &Shape, mover: &mut Mover) {
        let Some(anchor) = mover.anchor(shape) else { return };
        let is_settled = |cell| shape.clear_cells().contains(&cell) && !mover.is_open(cell);
        let away = shape.reads.iter().filter(|read| read.cell != anchor && !is_settled(read.cell));
        for read in away.copied().collect::<Vec<_>>() {
            mover.wish(read.item, anchor);
        }
    }
}
