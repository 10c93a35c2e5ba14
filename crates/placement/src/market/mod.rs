//! The coordinator's part: who gets the free permits, and what everyone is told of prices and
//! loads.

mod auction;
mod doubt;
mod space;
mod threshold;

use huddle_wire::policy::{CellOutlook, Demand, Outlook};
use huddle_wire::{CellId, Settings, Time};

use self::auction::Auction;
use self::doubt::Doubt;
use self::threshold::Threshold;
use crate::price::cell_read_limit;

/// A new set's own load isn't known yet, so it is steered toward cells that are below both of
/// these.
const QUIET_PART_OF_LIMIT: f32 = 0.7;
const QUIET_TIMES_MEAN: f32 = 1.5;

/// What there is to share out in one round.
#[derive(Clone, Copy, Debug)]
pub struct Supply<'a> {
    /// Permits that may be granted now.
    pub free_permits: u64,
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
    /// Prices and loads.
    pub outlook: Outlook,
}

/// Shares permits out. A new coordinator leader starts with a new market.
#[derive(Debug, Default)]
pub struct Market {
    last_round: Option<Time>,
    auction: Auction,
    threshold: Threshold,
    doubt: Doubt,
    space_prices: Vec<f32>,
}

impl Market {
    /// Holds a round. Call it every 100 to 250 ms while any cell wants permits, and at least once a
    /// second.
    pub fn round(&mut self, now: Time, supply: Supply<'_>, bids: &[Bid<'_>]) -> Round {
        let seconds = (now - self.last_round.replace(now).unwrap_or(now)).as_secs_f32().min(2.0);
        let (grants, cutoff) = self.auction.hold(seconds, supply, bids);
        let fresh = bids.iter().filter(|bid| bid.fresh).map(|bid| bid.demand);
        self.threshold.learn(seconds, fresh.clone().map(|demand| &demand.fates[..]));
        self.doubt.learn(seconds, fresh.map(|demand| demand.trials));
        let mut cells = describe_cells(supply.settings, bids);
        self.space_prices.resize(cells.len(), 0.0);
        space::adjust(seconds, bids, &mut self.space_prices, &mut cells);
        let outlook = Outlook {
            seconds: (now.micros / 1_000_000) as u32,
            threshold: self.threshold.visits(),
            doubt: self.doubt.factor(),
            cutoff,
            cells,
        };
        Round { grants, outlook }
    }
}

/// Each cell's room and load, indexed by id. A cell with no bid is closed.
fn describe_cells(settings: &Settings, bids: &[Bid<'_>]) -> Vec<CellOutlook> {
    let count = bids.iter().map(|bid| usize::from(bid.cell.0) + 1).max().unwrap_or(0);
    let mut cells = vec![CellOutlook::default(); count];
    let limit = cell_read_limit(settings);
    let mean = bids.iter().map(|bid| bid.demand.reads_per_second).sum::<f32>() / bids.len() as f32;
    let quiet = (QUIET_PART_OF_LIMIT * limit).min(QUIET_TIMES_MEAN * mean);
    for &Bid { cell, open, demand, .. } in bids {
        cells[usize::from(cell.0)] = CellOutlook {
            open,
            room_items: demand.room_items,
            holds_cold_items: demand.holds_cold_items,
            load_percent: (100.0 * demand.reads_per_second / limit) as u8,
            heat: ((demand.reads_per_second / quiet - 1.0) * 4.0).ceil() as u8,
            ..CellOutlook::default()
        };
    }
    cells
}
