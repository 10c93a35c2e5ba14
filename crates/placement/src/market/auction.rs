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
/// While permits are plentiful, a cell gets up to this many more than it asked for.
const ADVANCE_MAX: u64 = 256;

#[derive(Debug, Default)]
pub(super) struct Auction {
    /// Permits that the pace allows now.
    allowance: f32,
    /// By cell, what has been granted against its latest report.
    granted: Vec<u64>,
    /// Turns, so that ties don't always favour the same cells.
    first: usize,
}

impl Auction {
    /// Returns the grants, and the worth below which nothing was granted.
    pub fn hold(
        &mut self,
        seconds: f32,
        supply: Supply<'_>,
        bids: &[Bid<'_>],
    ) -> (Vec<(CellId, u32)>, Worth) {
        self.first = (self.first + 1) % bids.len().max(1);
        let (later, first) = bids.split_at(self.first);
        let fresh: Vec<_> = first.iter().chain(later).filter(|bid| bid.fresh).collect();
        let mut free = supply.free_permits;
        let needed = fresh.iter().map(|bid| take(&mut free, bid.permits_needed.into()));
        let needed: Vec<u64> = needed.collect();

        let standing = self.standing_bids(bids);
        let pace = supply.settings.move_budget as f32 / PACE_SECONDS;
        self.allowance = (self.allowance + pace * seconds).min((pace * BURST_SECONDS).max(1.0));
        let spare = free.checked_sub(standing.iter().sum());
        let mut left = if spare.is_some() { free } else { free.min(self.allowance as u64) };
        let (cutoff, mut left_at_cutoff) = clear(&standing, left);
        // A cell that has begun to gather will want more in a moment, and needn't wait for a round.
        let advance = (spare.unwrap_or(0) / (8 * bids.len().max(1) as u64)).min(ADVANCE_MAX);

        let mut grants = Vec::new();
        for (bid, needed) in fresh.into_iter().zip(needed) {
            let mut won = 0;
            for &(worth, count) in bid.demand.bids.iter().filter(|&&(worth, _)| worth >= cutoff) {
                let count = u64::from(count);
                let count = if worth == cutoff { take(&mut left_at_cutoff, count) } else { count };
                won += take(&mut left, count);
            }
            self.granted[usize::from(bid.cell.0)] = won;
            self.allowance = (self.allowance - won as f32).max(0.0);
            let grant = needed + won + if won > 0 { advance } else { 0 };
            if grant > 0 {
                grants.push((bid.cell, u32::try_from(grant).unwrap_or(u32::MAX)));
            }
        }
        (grants, cutoff)
    }

    /// How many permits are wanted at each worth. Cells that haven't just reported count too, so
    /// that their share waits for them.
    fn standing_bids(&mut self, bids: &[Bid<'_>]) -> [u64; 256] {
        let mut standing = [0; 256];
        for bid in bids.iter().filter(|bid| bid.open || bid.fresh) {
            let cell = usize::from(bid.cell.0);
            self.granted.resize(self.granted.len().max(cell + 1), 0);
            let mut granted = if bid.fresh { 0 } else { self.granted[cell] };
            for &(worth, count) in &bid.demand.bids {
                standing[usize::from(worth.0)] +=
                    u64::from(count) - take(&mut granted, count.into());
            }
        }
        standing
    }
}

/// Takes up to `wanted` from `pool`, and returns how many it took.
fn take(pool: &mut u64, wanted: u64) -> u64 {
    let taken = wanted.min(*pool);
    *pool -= taken;
    taken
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
