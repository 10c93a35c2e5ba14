//! Who gets the free permits: everyone while there are enough, and otherwise the highest bids.
//!
//! Permits go out at an even pace, through a token bucket. A burst would go to whatever happened to
//! be waiting, and leave a better move that came a moment later to wait a minute. The bucket only
//! spreads the budget: the coordinator's count of permits is what keeps it.

use huddle_wire::CellId;
use huddle_wire::policy::Gain;

use super::{Bid, Supply};
use crate::price::GAIN_OF_EVICTION;

/// The budget is spent over this long. Derived: a spent permit is free again after about 62 s.
const PACE_SECONDS: f32 = 62.0;
/// The bucket holds this many seconds of the budget. Guessed.
const BURST_SECONDS: f32 = 3.0;
/// A small budget may be spent in bursts of a quarter, up to a large set. Guessed.
const SMALL_BURST: (f32, f32) = (0.25, 256.0);
/// While permits are plentiful, a cell gets up to this many more than it asked for, out of one part
/// in this many of the spare ones. Measured: `journal/short-budget.md`.
const ADVANCE_MAX: u64 = 256;
const ADVANCE_PART: u64 = 2;
/// The scarcity price is the cutoff, averaged over about this long. Guessed.
const SCARCITY_SECONDS: f32 = 5.0;

#[derive(Debug, Default)]
pub(super) struct Auction {
    /// Permits that the pace allows now. Orders and drains don't wait for it, and may overdraw it.
    tokens: f32,
    /// By cell, what has been granted against its latest report.
    granted: Vec<u64>,
    /// Rotates, so that ties don't always favour the same cells.
    first: usize,
    /// The visits that a move must lately have been expected to save, to win a permit.
    pub scarcity_price: f32,
}

pub(super) struct Outcome {
    pub grants: Vec<(CellId, u32)>,
    /// Lower bids won nothing.
    pub cutoff: Gain,
    /// How many of the permits went to ledgers.
    pub sold: u64,
}

impl Auction {
    /// Adds tokens for the time that has passed, and for permits that came back unused.
    pub fn refill(&mut self, seconds: f32, returned_permits: u64, move_budget: u64) {
        let budget = move_budget as f32;
        let pace = budget / PACE_SECONDS;
        let burst = (pace * BURST_SECONDS).max((budget * SMALL_BURST.0).clamp(1.0, SMALL_BURST.1));
        let tokens = self.tokens.max(-burst) + pace * seconds + returned_permits as f32;
        self.tokens = tokens.min(burst);
    }

    /// Grants at most `affordable` permits for gathering, besides those for evictions and orders.
    pub fn hold(
        &mut self,
        seconds: f32,
        supply: Supply<'_>,
        affordable: u64,
        bids: &[Bid<'_>],
    ) -> Outcome {
        self.first = (self.first + 1) % bids.len().max(1);
        let (later, first) = bids.split_at(self.first);
        let fresh: Vec<_> = first.iter().chain(later).filter(|bid| bid.fresh).collect();
        let mut free = supply.free_permits;
        let needed = fresh.iter().map(|bid| take(&mut free, bid.permits_needed.into()));
        let needed: Vec<u64> = needed.collect();
        // Otherwise the two together would use up the minute's permits early, and all moves would stop.
        self.tokens -= needed.iter().sum::<u64>() as f32;

        let standing = self.standing_bids(bids);
        let evictions = standing[usize::from(GAIN_OF_EVICTION.0)];
        let on_sale = free.min(self.tokens as u64).min(affordable.max(evictions));
        let (cutoff, mut left_at_cutoff) = clear(&standing, on_sale);
        // A cell that has begun to gather will want more in a moment, and needn't wait for a round.
        let spare = on_sale.saturating_sub(standing.iter().sum());
        let advance = (spare / (ADVANCE_PART * bids.len().max(1) as u64)).min(ADVANCE_MAX);

        let (mut grants, mut left) = (Vec::new(), on_sale);
        for (bid, needed) in fresh.into_iter().zip(needed) {
            let mut won = 0;
            for &(gain, count) in bid.demand.bids.iter().filter(|&&(gain, _)| gain >= cutoff) {
                let count = u64::from(count);
                let count = if gain == cutoff { take(&mut left_at_cutoff, count) } else { count };
                won += take(&mut left, count);
            }
            self.granted[usize::from(bid.cell.0)] = won;
            let grant = needed + won + if won > 0 { take(&mut left, advance) } else { 0 };
            if grant > 0 {
                grants.push((bid.cell, u32::try_from(grant).unwrap_or(u32::MAX)));
            }
        }
        self.tokens -= (on_sale - left) as f32;
        self.average_cutoff(seconds, cutoff);
        Outcome { grants, cutoff, sold: on_sale - left }
    }

    fn average_cutoff(&mut self, seconds: f32, cutoff: Gain) {
        let latest = match cutoff {
            Gain(0) => 0.0,
            GAIN_OF_EVICTION => self.scarcity_price,
            _ => cutoff.value(),
        };
        self.scarcity_price +=
            (latest - self.scarcity_price) * (seconds / SCARCITY_SECONDS).min(1.0);
        if self.scarcity_price < Gain(0).value() {
            self.scarcity_price = 0.0;
        }
    }

    /// How many permits are wanted at each gain. Cells that haven't just reported count too, so
    /// that their share waits for them.
    fn standing_bids(&mut self, bids: &[Bid<'_>]) -> [u64; 256] {
        let mut standing = [0; 256];
        for bid in bids.iter().filter(|bid| bid.open || bid.fresh) {
            let cell = usize::from(bid.cell.0);
            self.granted.resize(self.granted.len().max(cell + 1), 0);
            let mut granted = if bid.fresh { 0 } else { self.granted[cell] };
            for &(gain, count) in &bid.demand.bids {
                standing[usize::from(gain.0)] +=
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

/// The gain at which `permits` run out, going down from the highest, and how many are left for it.
fn clear(standing: &[u64; 256], mut permits: u64) -> (Gain, u64) {
    for (gain, &wanted) in (1..=u8::MAX).zip(&standing[1..]).rev() {
        if wanted > permits {
            return (Gain(gain), permits);
        }
        permits -= wanted;
    }
    (Gain(0), permits)
}
