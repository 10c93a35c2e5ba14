//! The price of a move, and the bounds on how early and how late it is paid.

use huddle_wire::policy::{ClusterPrices, Gain};

/// What moving one item costs, in visits, until a cluster has measured its own price.
///
/// Measured: it is 8 to 15 when all servers share one machine, and 1 to 3 over a network.
pub const MOVE_PRICE_DEFAULT_VISITS: f32 = 10.0;
/// The least and the most that a cell accepts as a price. Guessed: far outside what has been seen.
pub const MOVE_PRICE_RANGE_VISITS: (f32, f32) = (0.25, 1024.0);

/// Whatever the forecast says, an item moves no earlier than at the price divided by this, and no
/// later than at the price times this. So a bet costs at most one more than this many times what
/// hindsight would have paid. Measured: `journal/remaining-gain.md`.
pub const FORECAST_TRUST: f32 = 8.0;
/// Derived: one read pays at most one visit, and one read must never move an item.
const RENT_MIN_VISITS: f32 = 1.1;

/// The bounds on [`MoveThreshold::noise_factor`]. Measured: `journal/rent-or-buy.md`.
const NOISE_FACTOR_MIN: f32 = 0.4;
pub(crate) const NOISE_FACTOR_MAX: f32 = 4.0;

/// While permits are short, an item bids only from this part of the scarcity price, which keeps the
/// list of waiting items short. Guessed.
const BID_MIN_OF_SCARCITY_PRICE: f32 = 0.25;
/// Rent above this many times the price in force is halved, so that the latest reads count most.
/// Derived: half of it must still buy a move, whatever the forecast.
const RENT_MAX_PRICES: f32 = 2.0 * FORECAST_TRUST;
/// A lower price counts as this there, or rent would be halved before it is significant. Guessed.
const RENT_MAX_PRICE_FLOOR_VISITS: f32 = 4.0;

/// The odds that a query passes a busy holder by, so that its owners see it and buy a second bundle.
/// Measured: `journal/bundle-policy.md`.
pub(crate) const SPILL_ODDS: f32 = 1.0 / 128.0;

/// Evictions get permits first: they make room for other moves, or keep the read limit.
pub(crate) const GAIN_OF_EVICTION: Gain = Gain(u8::MAX);

/// A price from outside, made safe to use.
pub(crate) fn bounded(price_visits: f32) -> f32 {
    let (least, most) = MOVE_PRICE_RANGE_VISITS;
    if price_visits > 0.0 { price_visits.clamp(least, most) } else { MOVE_PRICE_DEFAULT_VISITS }
}

/// What it takes for an item to move. All amounts are in visits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MoveThreshold {
    /// The least that the move must be expected to save.
    pub price: f32,
    /// The least rent that the item must have paid.
    pub rent_min: f32,
    /// The rent at which an item's counters are halved.
    pub rent_max: f32,
    /// The least bid that may win a permit soon.
    pub bid_min: f32,
    /// How many times the price an item must pay if its queries don't agree on an anchor.
    pub noise_factor: f32,
}

impl MoveThreshold {
    /// The bounds are applied here, by the cell, so they hold whatever it is sent.
    pub fn of(prices: &ClusterPrices) -> Self {
        let price = bounded(prices.move_price);
        let scarcity_price = prices.scarcity_price.max(0.0);
        let noise_factor = if prices.noise_factor > 0.0 { prices.noise_factor } else { 1.0 };
        Self {
            price,
            rent_min: (price / FORECAST_TRUST).max(RENT_MIN_VISITS),
            rent_max: RENT_MAX_PRICES * price.max(scarcity_price).max(RENT_MAX_PRICE_FLOOR_VISITS),
            bid_min: BID_MIN_OF_SCARCITY_PRICE * scarcity_price,
            noise_factor: noise_factor.clamp(NOISE_FACTOR_MIN, NOISE_FACTOR_MAX),
        }
    }
}
