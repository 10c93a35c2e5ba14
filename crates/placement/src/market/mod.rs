//! The coordinator's part: who gets the free permits, and what everyone is told of prices,
//! forecasts and loads.

mod auction;
mod balance;
mod noise;
mod sampling;
mod savings;
mod seats;
mod space;
mod survival;

use huddle_base::Time;
use huddle_wire::policy::{BundlePrices, CellPrices, ClusterPrices, Demand, SeatId, ShelfReport};
use huddle_wire::{CellId, Settings};

use self::auction::Auction;
use self::balance::Balance;
use self::noise::Noise;
use self::sampling::Sampling;
use self::savings::Savings;
pub use self::savings::{ALLOWANCE_VISITS, EXPLORATION_SHARE};
use self::seats::Seats;
use self::survival::Survival;
use crate::bundles::forecast::Forecaster;
use crate::price;

/// A longer pause between rounds counts as this long.
const ROUND_SECONDS_MAX: f32 = 2.0;

/// What there is to share out in one round.
#[derive(Clone, Copy, Debug)]
pub struct Supply<'a> {
    /// Permits that may be granted now.
    pub free_permits: u64,
    /// Permits that cells have given back unused, ever.
    pub returned_permits: u64,
    /// What moving one item costs, in visits. It may change from one round to the next.
    pub move_price: f32,
    /// The share of a permit that one copy on a server takes.
    pub copy_price: f32,
    /// The budget and the read limit.
    pub settings: &'a Settings,
}

/// One live cell, as of its latest report.
#[derive(Clone, Copy, Debug)]
pub struct Bid<'a> {
    /// The cell.
    pub cell: CellId,
    /// Whether it is active and has reported lately, so that items may be sent to it.
    pub open: bool,
    /// What its ledger wants, on top of the permits that it held when it reported.
    pub demand: &'a Demand,
    /// Permits that it wants for moves that no ledger chose, likewise. These come first.
    pub permits_needed: u32,
    /// Whether this is the first round since that report. Only then is anything granted for it.
    pub fresh: bool,
}

/// The outcome of one round.
#[derive(Clone, Debug, PartialEq)]
pub struct Round {
    /// New permits for cells. They add up to no more than were free.
    pub grants: Vec<(CellId, u32)>,
    /// Prices, forecasts and loads.
    pub prices: ClusterPrices,
}

/// Shares permits out. A new coordinator leader starts with a new market.
#[derive(Debug, Default)]
pub struct Market {
    /// When the last round was held, and the permits that had been returned by then.
    last_round: Option<(Time, u64)>,
    auction: Auction,
    savings: Savings,
    sampling: Sampling,
    survival: Survival,
    noise: Noise,
    balance: Balance,
    space_prices: Vec<f32>,
    seats: Seats,
    copies: Forecaster,
}

impl Market {
    /// Takes in the counts of a cell's report. Call it once for each report, as it arrives.
    pub fn record(&mut self, demand: &Demand) {
        self.savings.credit(demand.traffic, self.sampling.share());
        self.sampling.record(demand.traffic);
        self.survival.record(&demand.survival);
        self.noise.record(demand.holdout);
        self.copies.record(&demand.reached);
    }

    /// Takes in a server's report on its bundles. Call it once for each report, as it arrives.
    pub fn record_shelf(&mut self, seat: SeatId, report: &ShelfReport) {
        let traffic = report.traffic();
        self.savings.credit(traffic, self.sampling.share());
        self.sampling.record(traffic);
        self.copies.record(&report.reached);
        self.seats.record(seat, report);
    }

    /// Takes the part of its time for which a server that has reported is busy, from 0 to 1.
    pub fn record_utilization(&mut self, seat: SeatId, utilization: f32) {
        self.seats.record_utilization(seat, utilization);
    }

    /// Holds a round. Call it every 100 to 250 ms while any cell wants permits, and at least once a
    /// second.
    pub fn round(&mut self, now: Time, supply: Supply<'_>, bids: &[Bid<'_>]) -> Round {
        let this_round = (now, supply.returned_permits);
        let (then, returned_then) = self.last_round.replace(this_round).unwrap_or(this_round);
        let seconds = (now - then).as_secs_f32().min(ROUND_SECONDS_MAX);
        let returned = supply.returned_permits.saturating_sub(returned_then);
        let move_price = price::bounded(supply.move_price);
        let budget = supply.settings.move_budget.items(bids.len());

        self.savings.debit(-(returned as f64), move_price);
        self.auction.refill(seconds, returned, budget);
        let affordable = self.savings.affordable_permits(seconds, move_price);
        let outcome = self.auction.hold(seconds, supply, affordable, bids);
        self.savings.debit(outcome.sold as f64, move_price);
        self.sampling.debit((outcome.sold as f32 - returned as f32) * move_price);

        self.survival.advance(seconds);
        self.noise.advance(seconds, move_price);
        let mut cells = describe_room(bids);
        let served = self.seats.advance(seconds, supply.settings.read_limit);
        self.balance.describe(seconds, supply.settings, bids, &served, &mut cells);
        self.space_prices.resize(cells.len(), 0.0);
        space::adjust(seconds, move_price, bids, &mut self.space_prices, &mut cells);
        let utilization = bids.iter().map(|bid| bid.demand.load.utilization).sum::<f32>()
            / bids.len().max(1) as f32;
        let bundles = BundlePrices {
            copy_price: supply.copy_price,
            forecast: self.copies.forecast(),
            seats: self.seats.prices(supply.settings.read_limit, utilization, &cells),
        };
        let prices = ClusterPrices {
            seconds: (now.micros / 1_000_000) as u32,
            move_price,
            scarcity_price: self.auction.scarcity_price,
            cutoff: outcome.cutoff,
            forecast: self.survival.forecast().to_vec(),
            noise_factor: self.noise.factor(move_price),
            sample: self.sampling.advance(seconds, bids.len()),
            cells,
            awaits_reports: false,
            bundles,
        };
        Round { grants: outcome.grants, prices }
    }
}

/// Each cell's room, indexed by id. A cell with no bid is closed.
fn describe_room(bids: &[Bid<'_>]) -> Vec<CellPrices> {
    let count = bids.iter().map(|bid| usize::from(bid.cell.0) + 1).max().unwrap_or(0);
    let mut cells = vec![CellPrices::default(); count];
    for &Bid { cell, open, demand, .. } in bids {
        let Demand { held_bytes, room_items, holds_cold_items, .. } = *demand;
        cells[usize::from(cell.0)] =
            CellPrices { open, held_bytes, room_items, holds_cold_items, ..CellPrices::default() };
    }
    cells
}
