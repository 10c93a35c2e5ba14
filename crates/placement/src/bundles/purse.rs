//! The permits that a ledger has set aside for copies.
//!
//! A set may end before the market's next round, so a copy can't wait for a permit. The ledger buys
//! permits ahead. The emptier the purse, the more it bids for the next
//! permit, and the more a copy must save. So the market keeps all purses about as full, and their price
//! settles where copies use the permits that moves don't outbid them for.

use std::time::Duration;

use huddle_base::{DecayingAverage, Time};

/// A purse holds the permits that are wanted in this long, and at least the next number. Guessed.
const PURSE_SECONDS: f32 = 2.0;
const PURSE_PERMITS_MIN: f32 = 8.0;
/// It goes out of use once no copy has been wanted for this long. Guessed.
const IDLE_MAX: Duration = Duration::from_secs(10);
/// An empty purse values a permit at this many times what a full one does.
const PRICE_RANGE: f32 = 64.0;

#[derive(Debug)]
pub(crate) struct Purse {
    permits: f32,
    size: f32,
    /// What a permit is worth now, in multiples of its least.
    dearness: f32,
    /// Permits that copies would have taken at the least price: since `counted_at`, and each second.
    wanted: f32,
    wanted_per_second: DecayingAverage,
    counted_at: Time,
    /// The last count that found a copy wanted.
    wanted_at: Time,
    /// No permit is bought unless a copy has lately been wanted.
    pub is_in_use: bool,
}

impl Purse {
    pub fn new(now: Time) -> Self {
        Self {
            permits: 0.0,
            size: PURSE_PERMITS_MIN,
            dearness: PRICE_RANGE,
            wanted: 0.0,
            wanted_per_second: DecayingAverage::default(),
            counted_at: now,
            wanted_at: now,
            is_in_use: false,
        }
    }

    pub fn dearness(&self) -> f32 {
        self.dearness
    }

    /// Takes `permits` for a copy that is worth this many times its least price, if that is enough.
    #[inline]
    pub fn pay(&mut self, permits: f32, worth: f32, are_permits_short: bool) -> bool {
        (self.wanted, self.is_in_use) = (self.wanted + permits, true);
        let pays = self.permits >= permits && (!are_permits_short || worth >= self.dearness);
        if pays {
            self.add(-permits);
        }
        pays
    }

    /// The whole permits that it has room for.
    pub fn lacking(&self) -> u32 {
        if self.is_in_use { (self.size - self.permits) as u32 } else { 0 }
    }

    /// The permits that it hasn't used up.
    pub fn unspent(&self) -> u32 {
        self.permits.ceil() as u32
    }

    /// Gives back its whole permits, and buys no more until a copy is wanted again.
    pub fn empty(&mut self) -> u32 {
        (self.is_in_use, self.dearness) = (false, PRICE_RANGE);
        std::mem::take(&mut self.permits) as u32
    }

    pub fn is_low(&self) -> bool {
        self.is_in_use && 2.0 * self.permits < self.size
    }

    pub fn add(&mut self, permits: f32) {
        self.permits += permits;
        self.dearness = self.dearness_with(0);
    }

    /// What a permit would be worth after it had been given that many more.
    pub fn dearness_with(&self, more: u32) -> f32 {
        PRICE_RANGE.powf((1.0 - (self.permits + more as f32) / self.size).max(0.0))
    }

    /// Fits its size to what is wanted, up to what the cell's share of the budget would supply.
    pub fn resize(&mut self, now: Time, share_per_second: f32) {
        let seconds = (now - self.counted_at).as_secs_f32();
        if seconds > 0.0 {
            let latest = std::mem::take(&mut self.wanted) / seconds;
            self.wanted_per_second.add_for(latest, seconds, 1.0);
            self.counted_at = now;
            self.wanted_at = if latest > 0.0 { now } else { self.wanted_at };
            self.is_in_use &= now - self.wanted_at < IDLE_MAX;
        }
        let per_second = self.wanted_per_second.get().min(share_per_second);
        self.size = (PURSE_SECONDS * per_second).max(PURSE_PERMITS_MIN);
        self.add(0.0);
    }
}
