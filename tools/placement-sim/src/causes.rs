//! Why queries touch more than one server: every visit past a query's fullest server gets one cause.
//!
//! It looks only at where items are and were, so it judges any policy on any trace.

use huddle_wire::CellId;
use huddle_wire::policy::SeatId;
use huddle_workload::Item;
use serde::Serialize;

use crate::cluster::Cluster;

/// Visits for each query, by cause. With the first visit, they add up to the fan-out. A visit with
/// items of several kinds counts as the first of them here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Causes {
    /// Queries with under a third of their items on any one server.
    pub scattered: f64,
    /// Items that were never read before, which no online policy could have placed.
    pub new: f64,
    /// Items last read with another server's: shared ones, strays, and those that have just drifted.
    pub shared: f64,
    /// Items read with the same server's as last time: too soon to join them, or kept out.
    pub waiting: f64,
    /// Wrong hints, and holders that had nothing.
    pub redirects: f64,
}

/// In order of how little placement could do about it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Waiting,
    Shared,
    New,
}

pub(crate) struct Blame {
    /// For each item, the cell of the fullest server of the query that last read it.
    company: Vec<Option<CellId>>,
    /// For each server, the current query's items there. All zero between queries.
    counts: Vec<usize>,
    causes: Vec<Option<Cause>>,
    totals: Causes,
    queries: u64,
}

impl Blame {
    pub fn new(cluster: &Cluster) -> Self {
        let servers = 3 * cluster.cell_ids().len();
        Self {
            company: vec![None; cluster.item_count()],
            counts: vec![0; servers],
            causes: vec![None; servers],
            totals: Causes::default(),
            queries: 0,
        }
    }

    /// Counts a query, given the server that served each item, and all those that it `touched`.
    pub fn count(&mut self, items: &[(Item, SeatId)], touched: &[SeatId]) {
        self.queries += 1;
        items.iter().for_each(|&(_, seat)| self.counts[usize::from(seat.0)] += 1);
        let count_at = |server: &&SeatId| (self.counts[usize::from(server.0)], server.0);
        let Some(&fullest) = touched.iter().max_by_key(count_at) else { return };
        let is_scattered = self.counts[usize::from(fullest.0)] * 3 < items.len();
        for &(item, seat) in items {
            let cause = match self.company[item as usize].replace(fullest.cell()) {
                None => Cause::New,
                Some(cell) if cell == fullest.cell() => Cause::Waiting,
                Some(_) => Cause::Shared,
            };
            let worst = &mut self.causes[usize::from(seat.0)];
            *worst = (*worst).max(Some(cause));
        }
        for &server in touched {
            self.counts[usize::from(server.0)] = 0;
            *match self.causes[usize::from(server.0)].take() {
                _ if server == fullest => continue,
                None => &mut self.totals.redirects,
                Some(_) if is_scattered => &mut self.totals.scattered,
                Some(Cause::New) => &mut self.totals.new,
                Some(Cause::Shared) => &mut self.totals.shared,
                Some(Cause::Waiting) => &mut self.totals.waiting,
            } += 1.0;
        }
    }

    /// The means since this was last called.
    pub fn take(&mut self) -> Causes {
        let Causes { scattered, new, shared, waiting, redirects } =
            std::mem::take(&mut self.totals);
        let queries = std::mem::take(&mut self.queries).max(1) as f64;
        let [scattered, new, shared, waiting, redirects] =
            [scattered, new, shared, waiting, redirects].map(|visits| visits / queries);
        Causes { scattered, new, shared, waiting, redirects }
    }
}
