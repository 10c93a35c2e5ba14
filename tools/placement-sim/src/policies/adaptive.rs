//! Huddle's own policy: the production ledgers and market, talking at the live pace.

use std::sync::Arc;
use std::time::Duration;

use huddle_base::Time;
use huddle_placement::{Bid, Ledger, Market, Plan, Supply};
use huddle_wire::policy::{ClusterPrices, Demand, Purchase, SeatId, ShelfReport, Summary};
use huddle_wire::{CellId, KeyHash};

use super::Policy;
use crate::Config;
use crate::cluster::{Cluster, Ended, Move};
use crate::policies::Round;

/// How often a cell reports unprompted, and a router fetches the prices.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const ROUND_INTERVAL: Duration = Duration::from_millis(200);
/// A cell gives back permits that it has held for this long.
const PERMIT_IDLE: Duration = Duration::from_secs(2);

struct Leader {
    ledger: Ledger,
    permits: u32,
    granted_at: Time,
    demand: Demand,

    reported_at: Time,
    /// Whether no round has been held since it reported.
    fresh: bool,
}

pub struct Adaptive {
    copy_price: f32,
    leaders: Vec<Leader>,
    market: Market,
    /// By cell. Empty unless CPU is modelled.
    utilizations: Vec<f32>,
    prices: Arc<ClusterPrices>,
    round_at: Time,
    /// The prices that routers have, and since when.
    fetched: Arc<ClusterPrices>,
    fetched_at: Time,
}

impl Adaptive {
    pub fn new(config: &Config, cluster: &Cluster) -> Self {
        let leader = |cell: CellId| Leader {
            ledger: Ledger::new(cell, &cluster.settings, Time::ZERO),
            permits: 0,
            granted_at: Time::ZERO,
            demand: Demand::default(),

            // Live cells don't report in step.
            reported_at: Time::ZERO + REPORT_INTERVAL * u32::from(cell.0 % 10) / 10,
            fresh: false,
        };
        Self {
            copy_price: config.copy_price,
            fetched: Arc::default(),
            leaders: cluster.cell_ids().map(leader).collect(),
            market: Market::default(),
            utilizations: Vec::new(),
            prices: Arc::default(),
            round_at: Time::ZERO,
            fetched_at: Time::ZERO,
        }
    }

    fn leader(&mut self, cell: CellId) -> &mut Leader {
        &mut self.leaders[usize::from(cell.0)]
    }

    fn spend_permits(&mut self, now: Time, cell: CellId, cluster: &mut Cluster) {
        let leader = self.leader(cell);
        if leader.permits == 0 {
            return;
        }
        if now - leader.granted_at >= PERMIT_IDLE {
            return cluster.budget.give_back(std::mem::take(&mut leader.permits).into());
        }
        let prepaid = leader.ledger.share_for_copies(leader.permits);
        leader.ledger.prepay(prepaid);
        leader.permits -= prepaid;
        (0..prepaid).for_each(|_| cluster.budget.spend(now));
        for plan in leader.ledger.plan(now, leader.permits, &cluster.holdings(cell)) {
            let declined = self.offer(now, cell, &plan, cluster);
            let leader = self.leader(cell);
            let begun = (plan.items.len() - declined.len()) as u32;
            leader.permits = leader.permits.checked_sub(begun).expect("plans stay within permits");
            if !declined.is_empty() {
                leader.ledger.move_failed(now, plan.target, &declined);
            }
        }
    }

    /// Offers a plan's items to its target, and returns those that it declines.
    fn offer(
        &mut self,
        now: Time,
        source: CellId,
        plan: &Plan,
        cluster: &mut Cluster,
    ) -> Vec<KeyHash> {
        let Plan { target, reason, .. } = *plan;
        let item = |hash| cluster.item_of(hash).expect("a ledger plans only items that it holds");
        let items: Vec<_> = plan.items.iter().map(|&(hash, tag)| (item(hash), tag)).collect();
        let tags: Vec<_> = items.iter().map(|&(_, tag)| tag).collect();
        if !self.leader(target).ledger.admits(now, reason, &tags) {
            return plan.items.iter().map(|&(hash, _)| hash).collect();
        }
        let declined = cluster.begin(now, Move { source, target, reason, items });
        declined.into_iter().map(|item| cluster.place(item).hash).collect()
    }

    fn report(&mut self, now: Time, cell: CellId, cluster: &Cluster) {
        let leader = &mut self.leaders[usize::from(cell.0)];
        let prompted = !leader.fresh && leader.permits == 0 && leader.ledger.is_urgent();
        if prompted || now - leader.reported_at >= REPORT_INTERVAL {
            let holdings = cluster.holdings(cell);
            leader.ledger.set_share(cluster.share_items() as u64);
            leader.demand = leader.ledger.demand(now, &holdings);
            leader.demand.load.utilization =
                self.utilizations.get(usize::from(cell.0)).copied().unwrap_or(0.0);
            self.market.record(&leader.demand);
            (leader.reported_at, leader.fresh) = (now, true);
            leader.ledger.set_prices(self.prices.clone());
        }
    }

    fn hold_round(&mut self, now: Time, cluster: &mut Cluster) {
        let bids = cluster.cell_ids().zip(&self.leaders).map(|(cell, leader)| Bid {
            cell,
            open: true,
            demand: &leader.demand,
            permits_needed: 0,
            fresh: leader.fresh,
        });
        let bids: Vec<_> = bids.collect();
        let supply = Supply {
            free_permits: cluster.budget.free(now),
            returned_permits: cluster.budget.returned,
            move_price: cluster.move_price,
            copy_price: self.copy_price,
            settings: &cluster.settings,
        };
        let round = self.market.round(now, supply, &bids);
        self.prices = Arc::new(round.prices);
        self.leaders.iter_mut().for_each(|leader| leader.fresh = false);
        for (cell, permits) in round.grants {
            cluster.budget.take(permits.into());
            let leader = &mut self.leaders[usize::from(cell.0)];
            (leader.permits, leader.granted_at) = (leader.permits + permits, now);
            leader.ledger.set_prices(self.prices.clone());
        }
    }
}

impl Policy for Adaptive {
    fn round(&mut self, now: Time, summary: &Summary, round: &Round) -> Vec<Purchase> {
        let mut purchases = Vec::new();
        for (seat, visit) in round.visits() {
            let ledger = &mut self.leader(seat.cell()).ledger;
            ledger.served(visit.served);
            ledger.observe(now, summary, &visit.observed);
            purchases.extend(ledger.purchases());
        }
        purchases
    }

    fn wished(&mut self, now: Time, owner: CellId, wish: Purchase) -> Vec<Purchase> {
        let ledger = &mut self.leader(owner).ledger;
        ledger.wished(now, wish);
        ledger.purchases()
    }

    fn prices(&self) -> Option<&Arc<ClusterPrices>> {
        Some(&self.fetched)
    }

    fn shelf_reported(&mut self, seat: SeatId, report: &ShelfReport) {
        self.market.record_shelf(seat, report);
    }

    fn written(&mut self, _now: Time, owner: CellId, hash: KeyHash) {
        self.leader(owner).ledger.written(hash);
    }

    fn utilized(&mut self, utilizations: Vec<f32>) {
        self.utilizations = utilizations;
    }

    fn tick(&mut self, now: Time, cluster: &mut Cluster) {
        for cell in cluster.cell_ids() {
            self.spend_permits(now, cell, cluster);
            self.report(now, cell, cluster);
        }
        if now - self.round_at >= ROUND_INTERVAL {
            self.round_at = now;
            self.hold_round(now, cluster);
        }
        if now - self.fetched_at >= REPORT_INTERVAL {
            self.fetched_at = now;
            self.fetched = self.prices.clone();
        }
    }

    fn ended(&mut self, now: Time, ended: &Ended, cluster: &mut Cluster) {
        let Move { source, target, ref items, .. } = ended.released;
        for &(item, tag) in items {
            let hash = cluster.place(item).hash;
            self.leader(source).ledger.departed(hash);
            self.leader(target).ledger.arrived(now, hash, tag);
        }
        if !ended.stayed.is_empty() {
            let stayed: Vec<_> =
                ended.stayed.iter().map(|&item| cluster.place(item).hash).collect();
            self.leader(source).permits += stayed.len() as u32;
            self.leader(source).ledger.move_conflicted(now, &stayed);
        }
    }
}
