//! What one visit charges its items, and what a copy of each would be worth.
//!
//! A copy is bought when `forecast reads x (rent - writes x their cost)`, both for one read, exceeds its
//! price, and it would save more each second than the holder asks for the space.

use huddle_wire::policy::{
    ClusterPrices, Gain, SeatId, SeatPrices, Standing, Summary, Targets, Terms,
};
use huddle_wire::{CellId, KeyHash};

use super::rents::{Counts, Rent, Rents, Toward};
use super::{COPY_WRITE_VISITS, SPACE_PRICE_SECONDS, forecast};
use crate::first_keys::short_rank_of;
use crate::price::{self, SPILL_ODDS};

/// The items of a loud set have many holders, as shared ones do. But each of those lacks many of them at
/// once. So a gathered query shows an item to be shared only if it lacks at most this many.
const FEW_ITEMS: u16 = 6;
/// What a copy saves a busy server at each read, even if it saves no visit. Derived: 2 KB.
const RELIEF_VISITS: f32 = 0.15;
/// A shared item's copy serves about this many reads for each that its owner saw paid toward that server.
const SHARED_READS_FACTOR: f32 = 4.0;
/// A server above this load gets no more shared items, since each draws in more queries.
const SHARED_LOAD_PERCENT_MAX: u8 = 100;
/// A new rent keeps its place in the table for about this many usual gaps. Guessed.
const GRACE_GAPS: f32 = 4.0;

/// What is the same for all items of one visit.
pub(crate) struct Charge<'a> {
    pub(super) millis: u32,
    pub(super) targets: &'a Targets,
    pub(super) toward: Toward,
    pub(super) prices: &'a ClusterPrices,
    /// Each item's part of this visit, and the mean of that for all that the anchor lacks.
    pub(super) own_part: f32,
    pub(super) mean_part: f32,
    pub(super) items_lacking: u16,
}

/// One copy that a read would have used.
#[derive(Clone, Copy)]
pub(super) struct Wanted {
    pub(super) hash: KeyHash,
    pub(super) counts: Counts,
    pub(super) is_shared: bool,
    pub(super) seat: SeatId,
}

impl<'a> Charge<'a> {
    /// For a visit that read so many `items` at the cell `me`.
    #[inline]
    pub(super) fn new(
        millis: u32,
        (me, items): (CellId, usize),
        (summary, targets): (&Summary, &'a Targets),
        prices: &'a ClusterPrices,
    ) -> Self {
        let toward = match targets.standing {
            Standing::Scattered => Toward::Set(targets.sketch),
            _ => Toward::Seat(targets.anchor),
        };
        let items_at = |cell| summary.cells.iter().find(|it| it.0 == cell).map_or(0, |it| it.1);
        let items_lacking = summary.items.saturating_sub(items_at(targets.anchor.cell())).max(1);
        let own_part = 1.0 / items.max(items_at(me).into()) as f32;
        // A scattered set pays evenly, so that it is bought whole, with the keys that routers find it by.
        let even_part = (f32::from(summary.cell_count) / f32::from(summary.items.max(1))).min(1.0);
        let mean_part = match targets.standing {
            Standing::Gathered => own_part,
            Standing::Scattered => even_part,
            Standing::Spilled => even_part.max(RELIEF_VISITS),
        };
        Self { millis, toward, targets, prices, own_part, mean_part, items_lacking }
    }

    #[inline]
    pub(super) fn open<'r>(
        &self,
        rents: &'r mut Rents,
        wanted: Wanted,
        usual_gap_millis: f32,
    ) -> &'r mut Rent {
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
    pub(super) fn appraise(
        &self,
        wanted: Wanted,
        rent: &Rent,
        usual_gap_millis: f32,
    ) -> Option<(f32, Terms)> {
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
        let worth = net_of_space(worth, per_second, holder);
        (holder.open
            && (!is_shared || holder.load_percent <= SHARED_LOAD_PERCENT_MAX)
            && worth >= 1.0)
            .then_some((worth, terms))
    }
}

/// What is left of the worth of a copy that saves so many visits a second, since what gives way for it would have
/// saved something too.
#[inline]
pub(super) fn net_of_space(worth: f32, per_second: f32, holder: &SeatPrices) -> f32 {
    match holder.space_price {
        Gain(0) => worth,
        price => worth * (1.0 - price.value() / (per_second * SPACE_PRICE_SECONDS)),
    }
}
