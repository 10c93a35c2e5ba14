//! The price of a move, the bounds on when to pay it, and the scales that bids are sent in.

use huddle_wire::Settings;
use huddle_wire::policy::{Outlook, Worth};

/// What one more item in a move costs, in visits. `journal/move-price.md` has the measurement.
pub const PRICE_VISITS: f32 = 4.0;

/// The rents at which an item may be bought, and then one more to tell long lives from short ones.
pub(crate) const STEPS_VISITS: [f32; 10] = [1.1, 1.6, 2.2, 3.1, 4.0, 5.6, 8.0, 11.3, 16.0, 24.0];

/// However well bets have paid, no item moves before it has wasted this much. So a bet that is lost
/// at once costs less than five times what hindsight would have paid.
pub const THRESHOLD_MIN_VISITS: f32 = STEPS_VISITS[0];

/// However badly bets have paid, an item that has wasted this much moves. So waiting costs about
/// five times what hindsight would have paid, at worst.
pub const THRESHOLD_MAX_VISITS: f32 = STEPS_VISITS[STEPS_VISITS.len() - 2];

const DOUBT_MIN: f32 = 0.4;
pub(crate) const DOUBT_MAX: f32 = THRESHOLD_MAX_VISITS / PRICE_VISITS;

/// What it takes to move, as the market has learned it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bar {
    pub threshold: f32,
    pub doubt: f32,
}

impl Bar {
    /// Plain rent or buy, for when nothing has been learned.
    pub const PLAIN: Self = Self { threshold: PRICE_VISITS, doubt: 1.0 };

    /// The bounds are applied here, by the cell, so they hold whatever it is sent.
    pub fn of(outlook: &Outlook) -> Self {
        let learned = |value: Option<f32>| value.filter(|value| *value > 0.0);
        let threshold = learned(outlook.threshold).unwrap_or(Self::PLAIN.threshold);
        let doubt = learned(Some(outlook.doubt)).unwrap_or(Self::PLAIN.doubt);
        Self {
            threshold: threshold.clamp(THRESHOLD_MIN_VISITS, THRESHOLD_MAX_VISITS),
            doubt: doubt.clamp(DOUBT_MIN, DOUBT_MAX),
        }
    }
}

/// Items a second that a cell's three servers may serve together; infinite if there is no limit.
pub(crate) fn cell_read_limit(settings: &Settings) -> f32 {
    settings.read_limit.map_or(f32::INFINITY, |limit| 3.0 * limit as f32)
}

/// Evictions come first: they make room for other moves, or keep the read limit.
pub(crate) const WORTH_OF_EVICTION: Worth = Worth(u8::MAX);

/// Four steps to each doubling, from 2^-24 visits a second.
pub(crate) fn worth(visits_per_second: f32) -> Worth {
    Worth((((visits_per_second.log2() + 24.0) * 4.0) as u8).min(WORTH_OF_EVICTION.0 - 1))
}

pub(crate) fn visits_per_second(worth: Worth) -> f32 {
    ((f32::from(worth.0) + 0.5) / 4.0 - 24.0).exp2()
}
