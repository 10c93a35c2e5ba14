//! Who gets the free permits: everyone while there are enough, and otherwise the highest bids.
//!
//! A permit can't be saved up, so a short budget should all be spent. But it is spent at an even
//! pace, because a burst would go to whatever happened to be waiting, and leave a better move that
//! came a moment later to wait a minute.

use huddle_wire::CellId;
use huddle_wire::policy::Worth;

use super::{Bid, Supply};

/// A short budget is spent over this long: a little under a minute, so that none is left idle.
const PACE_SECONDS: f32 = 55.0;
const BURST_SECONDS: f32 = 4.0;
const ADVANCE_MAX: u64 = 256;

#[derive(Debug, Default)]
pub(super) struct Auction {
    /// Permits that the pace allows now.
    allowance: f32,
    /// By cell, what has been granted against its latest report.
    granted: Vec<u32>,
    /// Turns, so that ties don't always favour the same cells.
    first: usize,
}

impl Auction {
    /// Returns the grants, and the least worth that got any.
    pub fn hold(
        &mut self,
        seconds: f32,
        supply: Supply<'_>,
        bids: &[Bid<'_>],
    ) -> (Vec<(CellId, u32)>, Worth) {
        self.first = (self.first + 1) % bids.len().max(1);
        let in_turn =
            || (self.first..bids.len()).chain(0..self.first).filter(|&index| bids[index].fresh);
        let mut grants = vec![0u32; bids.len()];
        let mut free = supply.free_permits;
        for index in in_turn() {
            grants[index] = u64::from(bids[index].permits_needed).min(free) as u32;
            free -= u64::from(grants[index]);
        }

        let mut standing = [0u64; 256];
        for bid in bids {
            let cell = usize::from(bid.cell.0);
            self.granted.resize(self.granted.len().max(cell + 1), 0);
            if bid.fresh {
                self.granted[cell] = 0;
            }
            let mut granted = self.granted[cell];
            for &(worth, count) in bid.demand.bids.iter().filter(|_| bid.open || bid.fresh) {
                standing[usize::from(worth.0)] += u64::from(count.saturating_sub(granted));
                granted = granted.saturating_sub(count);
            }
        }
        let pace = supply.settings.move_budget as f32 / knob!("PACE", PACE_SECONDS);
        self.allowance = (self.allowance + pace * seconds).min((pace * BURST_SECONDS).max(1.0));
        let is_short = standing.iter().sum::<u64>() > free;
        let spare = free.saturating_sub(standing.iter().sum()) / (8 * bids.len().max(1) as u64);
        let mut left = if is_short { free.min(self.allowance as u64) } else { free };
        let (cutoff, mut left_at_cutoff) = clear(&standing, left);

        for index in in_turn() {
            let mut won = 0;
            for &(worth, count) in bids[index].demand.bids.iter().filter(|bid| bid.0 >= cutoff) {
                let mut count = u64::from(count).min(left);
                if worth == cutoff {
                    count = count.min(left_at_cutoff);
                    left_at_cutoff -= count;
                }
                left -= count;
                won = u32::saturating_add(won, count as u32);
            }
            self.granted[usize::from(bids[index].cell.0)] = won;
            self.allowance = (self.allowance - won as f32).max(0.0);
            // A cell that has begun to gather will want more in a moment, and needn't wait for a round.
            let advance = if won > 0 {
                spare.min(knob!("ADVANCE", ADVANCE_MAX as f32) as u64) as u32
            } else {
                0
            };
            grants[index] = grants[index].saturating_add(won).saturating_add(advance);
        }
        let grants = bids.iter().map(|bid| bid.cell).zip(grants).filter(|&(_, count)| count > 0);
        (grants.collect(), cutoff)
    }
}

/// The worth at which `permits` run out, going down from the best, and how many are left for it.
fn clear(standing: &[u64; 256], mut permits: u64) -> (Worth, u64) {
    for (worth, &wanted) in (1..=u8::MAX).zip(&standing[1..]).rev() {
        if wanted > permits {
            return (Worth(worth), permits);
        }
        permits -= wanted;
    }
    (Worth(0), permits)
}
