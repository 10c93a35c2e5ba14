//! Rent-or-buy for a *twin*: the same bundle on another server of its holder's cell, and so in another zone.
//!
//! Owners don't see the reads that a holder answers, and a holder knows no prices. So each of three has a part.
//!
//! 1. A router names the twin that it lacks, and the reads after which one pays ([`Thresholds`]).
//! 2. The holder *wishes* for a copy there of each item that it lends, once its bundle has had those ([`Pacing`]).
//! 3. Each owner buys those copies out of its purse, if they are [`worth`] it, as it would any other. If the twin
//!    has no room for one, the item may move to that cell instead.
//!
//! A twin is in its holder's cell so that what that cell owns, or gains by moves, serves all of them.

use huddle_wire::policy::{ClusterPrices, SeatId, Standing, Twin};

use super::forecast::{self, SIZE_CLASSES, STEPS};
use crate::price;

/// What it costs to read an item across zones, as a multiple of what it costs to read it scattered. By clouds' bills that
/// would be 50 or more, but twins that outbid first copies scatter other sets. Measured, as are the next three:
/// `journal/zones.md`, `journal/second-holders-first.md`.
const CROSSING_PRICE: f32 = 0.7;
/// The same for an item whose holders would all die with one zone.
const EXPOSURE_PRICE: f32 = 0.06;
/// The same where one twin would end both. That is over their sum, so two holders of many bundles come before three of few.
const SECOND_HOLDER_PRICE: f32 = 1.5;
/// While permits cost some multiple of their least, a twin must be worth this power of that, so first copies come first.
const YIELDING_POWER: i32 = 3;
/// A query's keys in each class of size.
const USUAL_KEYS: [usize; SIZE_CLASSES] = [2, 8, 30, 80];
/// The first wish is repeated after this many more reads, and each later one after four times as many. Guessed.
const FIRST_WAIT_READS: u16 = 4;
const WAIT_READS_MAX: u16 = 4096;
/// But never before routers can have heard of the twin. Guessed.
const DELIVERY_MILLIS: f32 = 500.0;

/// Why a bundle should have a twin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lack {
    /// Its bytes cross into the router's zone.
    Crossing,
    /// All its holders are in one zone, whose death would scatter it.
    Exposed,
    /// Both, and a twin in the router's zone is the one that all routers want first.
    Both,
}

/// How many times its price a twin's copy should save. Whatever the forecast, a bundle counts on as many reads as
/// it has had, which is the classic rule of ski rental.
pub(super) fn worth(prices: &ClusterPrices, class: u8, reads: u16, rent: u8) -> f32 {
    let forecast = forecast::reads_to_come(&prices.bundles.forecast, class, reads);
    let price = prices.bundles.copy_price * price::bounded(prices.move_price);
    f32::from(rent) / 255.0 * forecast.max(reads.into()) / price
}

/// The least worth of a twin, or of a move in its place.
pub(super) fn worth_min(prices: &ClusterPrices) -> f32 {
    let dearness = 1.0 + prices.scarcity_price / price::bounded(prices.move_price);
    dearness.powi(YIELDING_POWER)
}

/// A router's terms for twins, for each [`Lack`] and class of size. They change only with the prices.
#[derive(Debug, Default)]
pub(crate) struct Thresholds([[Twin; SIZE_CLASSES]; 3]);

impl Thresholds {
    /// `visits_if_hashed` says what a scattered query of so many keys costs.
    pub fn of(
        prices: &ClusterPrices,
        zones: usize,
        visits_if_hashed: impl Fn(usize) -> f32,
    ) -> Self {
        let worth_min = worth_min(prices);
        let terms = |lack: Lack, size_class: usize| {
            let class = forecast::class_of_size(Standing::Scattered, size_class);
            let keys = USUAL_KEYS[size_class];
            let price = match lack {
                Lack::Crossing => CROSSING_PRICE,
                Lack::Exposed => EXPOSURE_PRICE,
                Lack::Both => SECOND_HOLDER_PRICE,
            };
            // Each zone has its part of the bundle's reads.
            let rent = price * visits_if_hashed(keys) / (keys * zones.max(1)) as f32;
            let rent = ((255.0 * rent).round() as u8).max(1);
            let reads = STEPS.into_iter().chain((9..16).map(|power| 1 << power));
            let mut paying = reads.filter(|&reads| worth(prices, class, reads, rent) >= worth_min);
            Twin { seat: SeatId(0), reads_min: paying.next().unwrap_or(u16::MAX), class, rent }
        };
        Self(
            [Lack::Crossing, Lack::Exposed, Lack::Both]
                .map(|it| std::array::from_fn(|size| terms(it, size))),
        )
    }

    /// For a query of so many keys.
    pub fn twin(&self, seat: SeatId, lack: Lack, keys: usize) -> Twin {
        let size_class = forecast::size_class_of(keys.try_into().unwrap_or(u16::MAX));
        Twin { seat, ..self.0[lack as usize][size_class] }
    }
}

/// Spaces out one copy's wishes for one twin. A wish gets no answer, and routers that go on lacking the twin may
/// only have lost its signs.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Pacing {
    wait_reads: u16,
    wishes: u8,
}

impl Pacing {
    /// Counts a read that lacked the twin, and says whether to wish now.
    #[inline]
    pub fn is_due(&mut self, gap_millis: f32) -> bool {
        if self.wait_reads > 0 {
            self.wait_reads -= 1;
            return false;
        }
        let wait_reads = FIRST_WAIT_READS << (2 * self.wishes);
        self.wishes += u8::from(wait_reads < WAIT_READS_MAX);
        self.wait_reads = wait_reads.max((DELIVERY_MILLIS / (gap_millis + 0.1)) as u16);
        true
    }
}
