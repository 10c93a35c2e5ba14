//! Sets each cell's load limit, and says how busy it is against that.
//!
//! The automatic limit is a share of the CPU of the cell's servers. It is a little above the mean of
//! all cells, so that no one cell sets the cluster's peak. But it is never below what a server
//! carries with ease, so that a cluster with time to spare splits no sets.
//!
//! A multiple of the mean holds both for a cell's work and for its items read. By work alone, a cell with one loud set
//! could serve twice that multiple of the items, since it has far fewer visits than the others.

use huddle_wire::policy::{CellPrices, LoadReport};
use huddle_wire::{ReadLimit, Settings};

use super::Bid;
use super::seats::Served;
use crate::SERVERS_PER_CELL;

/// The automatic limit is at least this utilization. Work comes in bursts, so queues form well before
/// the mean is high. Measured: `journal/loud-copies.md`.
const COMFORTABLE_UTILIZATION: f32 = 0.45;
/// While every cell is below this utilization, the automatic limit is all of a cell's CPU. That holds
/// back only a set that no cell could carry. Guessed.
const QUIET_UTILIZATION: f32 = 0.3;
/// Below this, there is none. Much of so little CPU goes to heartbeats and wake-ups, so it would
/// understate the capacity several times. Guessed.
const IDLE_UTILIZATION: f32 = 0.15;
/// Above the comfortable utilization, the limit is this many times the mean.
/// Measured: `journal/balance.md`.
const BUSY_TIMES_MEAN: f32 = 1.25;
/// A cell's own load and utilization show its capacity only if it is doing something. So the
/// cluster's capacity counts too, as much as this utilization of its own would. Guessed.
const PRIOR_UTILIZATION: f32 = 0.1;
/// The mean load is averaged over about this long. Guessed.
const MEAN_SECONDS: f32 = 5.0;
/// A new set's own load isn't known yet, so it is steered toward cells that are below both of
/// these. Measured: `journal/read-limit.md`.
const QUIET_PART_OF_LIMIT: f32 = 0.7;
const QUIET_TIMES_MEAN: f32 = 1.5;
/// A cell's congestion rises by one for each such part of the quiet load that it is above it.
const CONGESTION_STEP: f32 = 0.25;
/// In a busy cluster the quiet load is the mean, since every cell may be above the usual one, and the
/// steps are these. Measured: `journal/busy-cells.md`.
const BUSY_CONGESTION_STEP: f32 = 0.05;
/// It changes only once it is wrong by this much, since each change may give a scattered set a new
/// anchor, toward which its rent starts again. Measured: `journal/balance.md`.
const CONGESTION_HYSTERESIS_STEPS: f32 = 1.0;

#[derive(Debug, Default)]
pub(super) struct Balance {
    mean_load: f32,
    mean_items: f32,
    /// By cell.
    congestion: Vec<u8>,
}

/// Reports come from the network, so anything absurd is taken as zero.
fn sane(value: f32) -> f32 {
    if (0.0..1e12).contains(&value) { value } else { 0.0 }
}

fn items_of(bid: &Bid<'_>) -> f32 {
    sane(bid.demand.reads_per_second)
}

/// The part of the cell's average load that isn't items read.
fn other_work_of(bid: &Bid<'_>) -> f32 {
    let load = load_of(bid);
    load.average * (1.0 - items_of(bid) / load.recent).max(0.0)
}

fn load_of(bid: &Bid<'_>) -> LoadReport {
    let LoadReport { expected, average, recent, utilization, .. } = bid.demand.load;
    LoadReport {
        expected: sane(expected),
        average: sane(average),
        recent: sane(recent),
        utilization: sane(utilization).min(1.0),
        ..bid.demand.load
    }
}

impl Balance {
    /// Writes each cell's limit, load and congestion into the prices. A cell's load is that of its own
    /// items. But the mean and the capacity rest on all that it has `served`, copies too.
    pub fn describe(
        &mut self,
        seconds: f32,
        settings: &Settings,
        bids: &[Bid<'_>],
        served: &[Served],
        cells: &mut [CellPrices],
    ) {
        let served =
            |bid: &Bid<'_>| served.get(usize::from(bid.cell.0)).copied().unwrap_or_default();
        let load_of = |bid: &Bid<'_>| {
            let load = load_of(bid);
            LoadReport { recent: served(bid).work.max(load.recent), ..load }
        };
        let open = bids.iter().filter(|bid| bid.open).map(load_of);
        let count = open.clone().count().max(1) as f32;
        let mean = |of: fn(LoadReport) -> f32| open.clone().map(of).sum::<f32>() / count;
        // They follow a rise at once: a limit that lagged would shed load from every cell.
        let follow =
            |mean: f32, latest: f32| latest.max(mean + (latest - mean) * seconds / MEAN_SECONDS);
        self.mean_load = follow(self.mean_load, mean(|load| load.recent));
        let items =
            bids.iter().filter(|bid| bid.open).map(|bid| served(bid).items.max(items_of(bid)));
        self.mean_items = follow(self.mean_items, items.sum::<f32>() / count);
        let utilization_limit =
            (BUSY_TIMES_MEAN * mean(|load| load.utilization)).max(COMFORTABLE_UTILIZATION);
        let is_idle = open.clone().all(|load| load.utilization < IDLE_UTILIZATION);
        let is_quiet = open.clone().all(|load| load.utilization < QUIET_UTILIZATION);
        // The load at full utilization, by least squares, so that the busiest cells count most.
        let usual_capacity =
            mean(|load| load.recent * load.utilization) / mean(|load| load.utilization.powi(2));

        for bid in bids {
            let load = load_of(bid);
            let capacity = (load.recent + PRIOR_UTILIZATION * usual_capacity)
                / (load.utilization + PRIOR_UTILIZATION);
            let limit = match settings.read_limit {
                ReadLimit::Auto if is_idle => f32::INFINITY,
                ReadLimit::Auto if is_quiet => capacity,
                ReadLimit::Auto => utilization_limit * capacity,
                ReadLimit::Off => f32::INFINITY,
                ReadLimit::ItemsPerSecond(limit) => SERVERS_PER_CELL * limit as f32,
                ReadLimit::PercentOfMean(percent) => {
                    let times = f32::from(percent) / 100.0;
                    (times * self.mean_load).min(times * self.mean_items + other_work_of(bid))
                }
            };
            let limit = if limit > 0.0 { limit } else { f32::INFINITY };
            let cell = &mut cells[usize::from(bid.cell.0)];
            cell.load_limit = if limit.is_finite() { limit } else { 0.0 };
            cell.invites_bursts = load.invites_bursts;
            cell.load_percent = (100.0 * load.expected / limit) as u8;
        }
        let is_busy = settings.read_limit == ReadLimit::Auto && !is_quiet;
        self.rate_congestion(is_busy, bids, cells);
    }

    /// Says how much new sets should avoid each cell, given its limit.
    fn rate_congestion(&mut self, is_busy: bool, bids: &[Bid<'_>], cells: &mut [CellPrices]) {
        let limit_of = |cell: &CellPrices| {
            if cell.load_limit > 0.0 { cell.load_limit } else { f32::INFINITY }
        };
        let open = bids.iter().filter(|bid| bid.open);
        let count = open.clone().count().max(1) as f32;
        let loads = open.map(|it| (load_of(it).average, limit_of(&cells[usize::from(it.cell.0)])));
        let mean_load = loads.clone().map(|(load, _)| load).sum::<f32>() / count;
        let mean_part = loads.map(|(load, limit)| load / limit).sum::<f32>() / count;

        self.congestion.resize(cells.len(), 0);
        for bid in bids {
            let cell = &mut cells[usize::from(bid.cell.0)];
            let (quiet, step) = match is_busy {
                true => (mean_part * limit_of(cell), BUSY_CONGESTION_STEP),
                false => {
                    let by_mean = QUIET_TIMES_MEAN * mean_load;
                    (by_mean.min(QUIET_PART_OF_LIMIT * limit_of(cell)), CONGESTION_STEP)
                }
            };
            let steps = (load_of(bid).average / quiet - 1.0) / step;
            let before = &mut self.congestion[usize::from(bid.cell.0)];
            if (steps + 0.5 - f32::from(*before)).abs() > 0.5 + CONGESTION_HYSTERESIS_STEPS {
                *before = steps.ceil() as u8;
            }
            cell.congestion = *before;
        }
    }
}

#[cfg(test)]
mod tests {
    use huddle_wire::CellId;
    use huddle_wire::policy::Demand;

    use super::*;

    fn automatic_limit(utilization: f32) -> f32 {
        let load = LoadReport { recent: 1000.0, utilization, ..LoadReport::default() };
        let demand = &Demand { load, ..Demand::default() };
        let bid = Bid { cell: CellId(0), open: true, demand, permits_needed: 0, fresh: true };
        let mut cells = [CellPrices::default()];
        Balance::default().describe(1.0, &Settings::default(), &[bid], &[], &mut cells);
        cells[0].load_limit
    }

    #[test]
    fn an_idle_cluster_has_no_limit_and_so_takes_no_set_for_too_hot_to_gather() {
        assert_eq!(automatic_limit(0.05), 0.0);
        assert!(automatic_limit(0.5) > 1000.0);
    }
}
