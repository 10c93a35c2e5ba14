//! An owner's part: charging rent toward servers, and buying copies. It runs for every read.
//!
//! A copy is bought when `forecast reads x (rent - writes x their cost)`, both for one read, exceeds its
//! price, and it would save more each second than the holder asks for the space.
//!
//! If reads still come afterwards, the copy has failed: the item can't be copied, or writes keep revoking
//! it. The next then waits for four times as many reads, and the item is free to move instead.

use huddle_base::{DecayingAverage, Time};
use huddle_wire::policy::{
    Bundling, ClusterPrices, Demand, Gain, SeatId, Standing, Summary, Targets, Terms,
};
use huddle_wire::{CellId, KeyHash};

use super::forecast::{self, Tally};
use super::purse::Purse;
use super::rents::{Counts, Rent, Rents, Toward};
use super::{COPY_WRITE_VISITS, SPACE_PRICE_SECONDS};
use crate::first_keys::short_rank_of;
use crate::price::{self, GAIN_OF_EVICTION, SPILL_ODDS};

/// Reads that come this soon after a purchase may have been sent before routers knew of it. Guessed.
const DELIVERY_MILLIS: u32 = 300;
/// Purchases that may wait to be collected. Guessed: far more than one batch of evidence brings.
const PURCHASES_MAX: usize = 16_384;
/// The usual gap is averaged over about this many items. Guessed.
const GAP_WINDOW_ITEMS: f32 = 256.0;
/// A purse bids for what it lacks in this many lots, each at the price after the one before. Guessed.
const LOTS: u32 = 8;
/// The items of a loud set have many holders, as shared ones do. But each of those lacks many of them at
/// once. So a gathered query shows an item to be shared only if it lacks at most this many.
const FEW_ITEMS: u16 = 6;
/// A shared item's copy serves about this many reads for each that its owner saw paid toward that server.
const SHARED_READS_FACTOR: f32 = 3.0;
/// What a copy saves a busy server at each read, even if it saves no visit. Derived: 2 KB.
const RELIEF_VISITS: f32 = 0.15;
/// A new rent keeps its place in the table for about this many usual gaps. Guessed.
const GRACE_GAPS: f32 = 4.0;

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
    /// It is too soon to tell whether a copy or a move would pay.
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
    toward: Toward,
    prices: &'a ClusterPrices,
    /// Each item's part of this visit, and the mean of that for all that the anchor lacks.
    own_part: f32,
    mean_part: f32,
    items_lacking: u16,
}

/// One copy that a read would have used.
#[derive(Clone, Copy)]
struct Wanted {
    hash: KeyHash,
    counts: Counts,
    is_shared: bool,
    seat: SeatId,
}

impl Charge<'_> {
    #[inline]
    fn open<'a>(
        &self,
        rents: &'a mut Rents,
        wanted: Wanted,
        usual_gap_millis: f32,
    ) -> &'a mut Rent {
        let toward = if wanted.is_shared { Toward::Seat(wanted.seat) } else { self.toward };
        let is_company = match self.targets.standing {
            Standing::Scattered => true,
            Standing::Gathered => self.items_lacking <= FEW_ITEMS,
            Standing::Spilled => false,
        };
        rents.open(wanted.hash, toward, is_company, (self.millis, GRACE_GAPS * usual_gap_millis))
    }

    /// If the copy is worth its price and its space: how many times its price, and its terms.
    #[inline]
    fn appraise(&self, wanted: Wanted, rent: &Rent, usual_gap_millis: f32) -> Option<(f32, Terms)> {
        let (bundles, Wanted { is_shared, .. }) = (&self.prices.bundles, wanted);
        let reads = f32::from(rent.reads);
        let writes = f32::from(wanted.counts.writes.wrapping_sub(rent.writes_before));
        let saved = rent.visits_per_read() - COPY_WRITE_VISITS * writes / (reads + 2.0);
        let reads_to_come = match self.targets.standing {
            Standing::Spilled if !is_shared => 1.0 / SPILL_ODDS,
            _ => forecast::reads_to_come(&bundles.forecast, rent.class, rent.reads),
        };
        let price = bundles.copy_price * price::bounded(self.prices.move_price);
        let is_patient = rent.reads >= 1 << (2 * rent.failures());
        let worth =
            Some(saved * reads_to_come / price).filter(|&worth| worth >= 1.0 && is_patient)?;

        let age_millis = rent.age_millis(self.millis) as f32 + 1.0;
        let gaps = reads - 1.0;
        let gap_millis = if gaps > 0.0 { age_millis / gaps } else { usual_gap_millis };
        let per_second = match is_shared {
            true => SHARED_READS_FACTOR * saved * 1000.0 * gaps / age_millis,
            false => saved * 1000.0 / gap_millis,
        };
        let holder = bundles.seats.get(usize::from(wanted.seat.0))?;
        let terms = Terms {
            class: rent.class,
            reads: rent.reads,
            gap_millis: gap_millis as u32,
            rent: rent.part,
            is_shared,
            is_announced: is_shared || short_rank_of(wanted.hash) <= self.targets.first_rank_max,
        };
        (holder.open && Gain::of(per_second * SPACE_PRICE_SECONDS) >= holder.space_price)
            .then_some((worth, terms))
    }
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

    /// An item has arrived that its last owner found in no one set.
    pub fn take_for_shared(&mut self, hash: KeyHash) {
        self.rents.take_for_shared(hash);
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
        let toward = match targets.standing {
            Standing::Scattered => Toward::Set(targets.sketch),
            _ => Toward::Seat(targets.anchor),
        };
        self.rents.prefetch(items, toward);
        let items_at = |cell| summary.cells.iter().find(|it| it.0 == cell).map_or(0, |it| it.1);
        let items_lacking = summary.items.saturating_sub(items_at(targets.anchor.cell())).max(1);
        let own_part = 1.0 / items.len().max(items_at(self.me).into()) as f32;
        // A scattered set pays evenly, so that it is bought whole, with the keys that routers find it by.
        let even_part = (f32::from(summary.cell_count) / f32::from(summary.items.max(1))).min(1.0);
        let mean_part = match targets.standing {
            Standing::Gathered => own_part,
            Standing::Scattered => even_part,
            Standing::Spilled => even_part.max(RELIEF_VISITS),
        };
        Some(Charge { millis, toward, targets, prices, own_part, mean_part, items_lacking })
    }

    /// Charges one item of a visit. One that many sets share pays toward the query's next servers too.
    #[inline]
    pub fn read(&mut self, hash: KeyHash, charge: &Charge<'_>) -> Verdict {
        let (counts, targets) = (self.rents.counts(hash), charge.targets);
        let is_spilled = targets.standing == Standing::Spilled;
        let is_shared = counts.is_shared() && !is_spilled;
        let wanted = Wanted { hash, counts, is_shared, seat: targets.anchor };
        if !is_shared {
            return match charge.prices.bundles.copies_sets || is_spilled {
                true => self.pay_rent(wanted, charge.mean_part, charge),
                false => self.note(wanted, charge),
            };
        }
        for &(seat, items) in targets.others.iter().flatten() {
            let visits = charge.own_part - 1.0 / (f32::from(items) + 1.0);
            if visits > 0.0 && seat.cell() != self.me {
                self.pay_rent(Wanted { seat, ..wanted }, visits, charge);
            }
        }
        self.pay_rent(wanted, charge.own_part, charge);
        Verdict::Unbought
    }

    /// Only finds out whether the item is shared.
    #[inline]
    fn note(&mut self, wanted: Wanted, charge: &Charge<'_>) -> Verdict {
        let rent = charge.open(&mut self.rents, wanted, self.usual_gap_millis);
        rent.restart(charge.millis, 0, wanted.counts);
        rent.pay(charge.mean_part);
        Verdict::Unbought
    }

    #[inline]
    fn pay_rent(&mut self, wanted: Wanted, visits: f32, charge: &Charge<'_>) -> Verdict {
        let &Charge { millis, targets, prices, items_lacking, .. } = charge;
        let Wanted { hash, counts, is_shared, seat } = wanted;
        let rent = charge.open(&mut self.rents, wanted, self.usual_gap_millis);
        let bought =
            |rent: &Rent| if rent.failures() == 0 { Verdict::Bought } else { Verdict::Unbought };
        if rent.is_bought() && rent.age_millis(millis) < DELIVERY_MILLIS {
            return bought(rent);
        }
        if rent.is_bought() || rent.reads == 0 {
            rent.restart(
                millis,
                forecast::class_of(targets.standing, is_shared, items_lacking),
                counts,
            );
        }
        rent.pay(visits);
        if rent.failures() == 0 || is_shared {
            self.tally.count(rent.class, rent.reads);
        }
        if rent.reads == 2 && !is_shared {
            self.log_gap_millis
                .add_one((rent.age_millis(millis) as f32 + 1.0).log2(), GAP_WINDOW_ITEMS);
            self.usual_gap_millis = self.log_gap_millis.get().exp2();
        }
        let are_permits_short = prices.scarcity_price > 0.0;
        if let Some((worth, terms)) = charge.appraise(wanted, rent, self.usual_gap_millis)
            && self.purchases.len() < PURCHASES_MAX
            && self.purse.pay(prices.bundles.copy_price, worth, are_permits_short)
        {
            rent.buy(millis);
            self.purchases.push(Purchase { hash, seat, terms });
            return bought(rent);
        }
        if rent.reads == 1 { Verdict::FirstSight } else { Verdict::Unbought }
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

fn bid_of(dearness: f32, prices: &ClusterPrices) -> Gain {
    Gain::of(dearness * price::bounded(prices.move_price)).min(Gain(GAIN_OF_EVICTION.0 - 1))
}
