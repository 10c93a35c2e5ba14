//! The coordinator's part: who gets the free permits, and what everyone is told of prices and loads.

use huddle_wire::policy::{CellOutlook, Demand, Outlook};
use huddle_wire::{CellId, Settings, Time};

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
    /// Bytes that count toward its capacity.
    pub bytes: u64,
    /// Its capacity.
    pub capacity_bytes: u64,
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
    rounds: u64,
}

impl Market {
    /// Holds a round. Call it every 100 to 250 ms while any cell wants permits, and at least once a
    /// second.
    pub fn round(&mut self, _now: Time, supply: Supply<'_>, bids: &[Bid<'_>]) -> Round {
        self.rounds += 1;
        let mut free = supply.free_permits;
        let mut granted = vec![0; bids.len()];
        let first = self.rounds as usize % bids.len().max(1);
        for wanted in [|bid: &Bid| bid.permits_needed, |bid: &Bid| bid.demand.permits] {
            for index in (first..bids.len()).chain(0..first).filter(|&index| bids[index].fresh) {
                let grant = u64::from(wanted(&bids[index])).min(free);
                free -= grant;
                granted[index] = u32::saturating_add(granted[index], grant as u32);
            }
        }
        let grants = bids.iter().map(|bid| bid.cell).zip(granted).filter(|&(_, count)| count > 0);
        let count = bids.iter().map(|bid| usize::from(bid.cell.0) + 1).max().unwrap_or(0);
        let mut cells = vec![CellOutlook::default(); count];
        for bid in bids {
            let limit = supply.settings.read_limit.map_or(f32::INFINITY, |limit| limit as f32);
            cells[usize::from(bid.cell.0)] = CellOutlook {
                open: bid.open,
                fill_percent: (100.0 * bid.bytes as f32 / bid.capacity_bytes.max(1) as f32) as u8,
                load_percent: (100.0 * bid.demand.reads_per_second / (3.0 * limit)) as u8,
            };
        }
        let outlook = Outlook { round: self.rounds, scarcity: 0.0, cells };
        Round { grants: grants.collect(), outlook }
    }
}
