//! An owner's part: charging rent toward servers, and buying copies. It runs for every read.
//!
//! A copy is bought when `forecast reads x (rent - writes x their cost)`, both for one read, exceeds its
//! price, and it would save more each second than the holder asks for the space.

use huddle_base::{DecayingAverage, Time};
use huddle_wire::policy::{
    Bundling, ClusterPrices, Demand, Gain, SeatId, Standing, Summary, Targets, Terms,
};
use huddle_wire::{CellId, KeyHash};

use super::forecast::{self, Tally};
use super::purse::Purse;
use super::rents::{Counts, Rents};
use super::{COPY_WRITE_VISITS, SPACE_PRICE_SECONDS};
use crate::first_keys::short_rank_of;
use crate::price::{self, GAIN_OF_EVICTION};

/// A copy must be expected to save this many times what it costs to make.
const MARGIN: f32 = 2.0;
/// Reads that come this soon after a purchase may have been sent before routers knew of it. Guessed.
const DELIVERY_MILLIS: u32 = 300;
/// Purchases that may wait to be collected. Guessed: far more than one batch of evidence brings.
const PURCHASES_MAX: usize = 16_384;
/// The usual gap is averaged over about this many items. Guessed.
const GAP_WINDOW_ITEMS: f32 = 256.0;
/// A purse bids for what it lacks in this many lots, each at the price after the one before. Guessed.
const LOTS: u32 = 8;

/// A copy that a ledger has bought. Its share of a permit has been paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Purchase {
    /// The item.
    pub hash: KeyHash,
    /// Its holder.
    pub seat: SeatId,
    /// What to tell that.
    pub terms: Terms,
}

/// What a read has done for an item's copy at the query's anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// It is too soon to tell.
    FirstSight,
    /// One is on its way, so the item needn't move.
    Bought,
    /// None is, so perhaps it should.
    Unbought,
}

/// What is the same for all items of one visit.
pub(crate) struct Charge<'a> {
    millis: u32,
    targets: &'a Targets,
    prices: &'a ClusterPrices,
    /// Each item's part of this visit, and the mean of that for all that the anchor lacks.
    own_part: f32,
    mean_part: f32,
    items_lacking: u16,
}

#[derive(Debug)]
pub(crate) struct Buyer {
    me: CellId,
    rents: Rents,
    purse: Purse,
    tally: Tally,
    /// The logarithm of the time from a first read to a second.
    log_gap_millis: DecayingAverage,
    usual_gap_millis: f32,
    purchases: Vec<Purchase>,
}

impl Buyer {
    pub fn new(me: CellId, now: Time) -> Self {
        Self {
            me,
            rents: Rents::new(0),
            purse: Purse::new(now),
            tally: Tally::default(),
            log_gap_millis: DecayingAverage::new(10.0),
            usual_gap_millis: 1024.0,
            purchases: Vec::new(),
        }
    }

    /// Forgets all rent.
    pub fn resize(&mut self, bytes: usize) {
        self.rents = Rents::new(bytes);
    }

    pub fn written(&mut self, hash: KeyHash) {
        self.rents.written(hash);
    }

    /// What a visit that read these items here charges each, if it could use copies of them.
    #[inline]
    pub fn visit<'a>(
        &self,
        millis: u32,
        summary: &'a Summary,
        items: &[KeyHash],
        prices: &'a ClusterPrices,
    ) -> Option<Charge<'a>> {
        let Bundling::Toward(targets) = &summary.bundling else { return None };
        if targets.anchor.cell() == self.me || prices.bundles.seats.is_empty() {
            return None;
        }
        self.rents.prefetch(items, targets.anchor);
        let items_at = |cell| summary.cells.iter().find(|it| it.0 == cell).map_or(0, |it| it.1);
        let items_lacking = summary.items.saturating_sub(items_at(targets.anchor.cell())).max(1);
        let own_part = 1.0 / items.len().max(items_at(self.me).into()) as f32;
        let mean_part = match targets.standing {
            Standing::Gathered => own_part,
            _ => (f32::from(summary.cell_count) / f32::from(summary.items.max(1))).min(1.0),
        };
        Some(Charge { millis, targets, prices, own_part, mean_part, items_lacking })
    }

    /// Charges one item of a visit. One that many sets share pays toward the query's next servers too.
    #[inline]
    pub fn read(&mut self, hash: KeyHash, charge: &Charge<'_>) -> Verdict {
        let (counts, anchor) = (self.rents.counts(hash), charge.targets.anchor);
        if !counts.is_shared() || charge.targets.standing == Standing::Spilled {
            return self.pay_rent((hash, counts), false, anchor, charge.mean_part, charge);
        }
        for &(seat, items) in charge.targets.others.iter().flatten() {
            let visits = charge.own_part - 1.0 / (f32::from(items) + 1.0);
            if visits > 0.0 && seat.cell() != self.me {
                self.pay_rent((hash, counts), true, seat, visits, charge);
            }
        }
        self.pay_rent((hash, counts), true, anchor, charge.own_part, charge);
        Verdict::Unbought
    }

    #[inline]
    fn pay_rent(
        &mut self,
        (hash, counts): (KeyHash, Counts),
        is_shared: bool,
        seat: SeatId,
        visits: f32,
        charge: &Charge<'_>,
    ) -> Verdict {
        let &Charge { millis, targets, prices, items_lacking, .. } = charge;
        let rent = self.rents.open(hash, seat, millis, 4.0 * self.usual_gap_millis);
        if rent.is_bought && millis.wrapping_sub(rent.since_millis) < DELIVERY_MILLIS {
            return Verdict::Bought;
        }
        if rent.is_bought || rent.reads == 0 {
            (rent.reads, rent.visits, rent.is_bought) = (0, 0.0, false);
            (rent.since_millis, rent.writes_before) = (millis, counts.writes);
            rent.class = forecast::class_of(targets.standing, is_shared, items_lacking);
        }
        rent.reads = rent.reads.wrapping_add(1);
        rent.visits += visits;
        self.tally.count(rent.class, rent.reads);

        let reads = f32::from(rent.reads);
        let age_millis = millis.wrapping_sub(rent.since_millis).max(1) as f32;
        if rent.reads == 2 && !is_shared {
            self.log_gap_millis.add_one(age_millis.log2(), GAP_WINDOW_ITEMS);
            self.usual_gap_millis = self.log_gap_millis.get().exp2();
        }
        let (unbought, gap_millis) = match rent.reads {
            0 | 1 => (Verdict::FirstSight, self.usual_gap_millis),
            _ => (Verdict::Unbought, age_millis / (reads - 1.0)),
        };
        let bundles = &prices.bundles;
        if !is_shared && !bundles.copies_sets {
            return Verdict::Unbought;
        }
        let writes = f32::from(counts.writes.wrapping_sub(rent.writes_before));
        let saved = rent.visits / reads - COPY_WRITE_VISITS * writes / (reads + 2.0);
        let gain = saved * forecast::reads_to_come(&bundles.forecast, rent.class, rent.reads);
        let worth = gain / (bundles.copy_price * least_permit_price(prices));
        let has_space = bundles.seats.get(usize::from(seat.0)).is_some_and(|holder| {
            let per_second = saved * 1000.0 / gap_millis;
            holder.open && per_second * SPACE_PRICE_SECONDS >= holder.space_price.value()
        });
        let are_permits_short = prices.scarcity_price > 0.0;
        let is_wanted = worth >= 1.0 && has_space && self.purchases.len() < PURCHASES_MAX;
        if !is_wanted || !self.purse.pay(bundles.copy_price, worth, are_permits_short) {
            return unbought;
        }
        let is_first_key = short_rank_of(hash) <= targets.first_rank_max;
        let terms = Terms {
            class: rent.class,
            reads: rent.reads,
            gap_millis: gap_millis as u32,
            rent: (rent.visits / reads * 255.0).ceil() as u8,
            is_shared,
            is_announced: is_shared || is_first_key,
        };
        (rent.is_bought, rent.since_millis, rent.visits) = (true, millis, visits);
        self.purchases.push(Purchase { hash, seat, terms });
        Verdict::Bought
    }

    pub fn has_purchases(&self) -> bool {
        !self.purchases.is_empty()
    }

    pub fn take_purchases(&mut self) -> Vec<Purchase> {
        std::mem::take(&mut self.purchases)
    }

    pub fn wants_permits(&self) -> bool {
        self.purse.is_low()
    }

    /// Takes as many of these permits as the purse has room for, and says how many.
    pub fn prepay(&mut self, permits: u32) -> u32 {
        let taken = permits.min(self.purse.lacking());
        self.purse.add(taken as f32);
        taken
    }

    /// What it would bid for the next permit.
    pub fn bid(&self, prices: &ClusterPrices) -> Gain {
        bid_of(self.purse.dearness(), prices)
    }

    /// Adds its bids and counts to a report. The cell's share of the budget is in permits a second.
    pub fn demand(&mut self, now: Time, share: f32, prices: &ClusterPrices, demand: &mut Demand) {
        self.purse.resize(now, share);
        let lacking = self.purse.lacking();
        let lot = lacking.div_ceil(LOTS).max(1);
        let bid =
            |bought| (bid_of(self.purse.dearness_with(bought), prices), lot.min(lacking - bought));
        demand.bids.extend((0..lacking).step_by(lot as usize).map(bid));
        demand.reached = self.tally.take();
    }
}

/// What the copies that one permit buys must save, however many permits there are.
#[inline]
fn least_permit_price(prices: &ClusterPrices) -> f32 {
    MARGIN * price::bounded(prices.move_price)
}

fn bid_of(dearness: f32, prices: &ClusterPrices) -> Gain {
    Gain::of(dearness * least_permit_price(prices)).min(Gain(GAIN_OF_EVICTION.0 - 1))
}
