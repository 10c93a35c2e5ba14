//! Periodic offline repartitioning: log every query, partition the log, and move toward the result.
//!
//! Half of a period's queries are partitioned, starting from where items are. The other half then
//! judge each move, so that luck buys none, and the best moves go first. The computing is free and
//! takes no time.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::CellId;
use huddle_wire::policy::Reason;
use huddle_workload::Item;

use super::partition::{Bounds, partition};
use super::{Mover, Rule, Shape};
use crate::cluster::Cluster;

/// A move must be expected to pay for itself within this long.
const HORIZON_SECONDS: f32 = 3600.0;
/// And its gain must be this many standard errors above none.
const SIGMAS: f32 = 2.0;
/// Bounds the table of queries by cells that partitioning needs. Later queries aren't logged.
const TABLE_ENTRIES_MAX: usize = 1 << 26;

pub struct Periodic {
    period: Duration,
    started_at: Time,
    log: Vec<Vec<Item>>,
    log_queries_max: usize,
    queries: usize,
    /// The moves still to make, best last.
    plan: Vec<(Item, CellId)>,
}

impl Periodic {
    pub fn new(period: Duration, cluster: &Cluster) -> Self {
        let log_queries_max = TABLE_ENTRIES_MAX / cluster.cell_ids().len();
        let (log, plan) = Default::default();
        Self { period, started_at: Time::ZERO, log, log_queries_max, queries: 0, plan }
    }

    fn replan(&mut self, cluster: &Cluster, mover: &Mover) {
        let log = std::mem::take(&mut self.log);
        let logged_part = log.len() as f32 / std::mem::take(&mut self.queries).max(1) as f32;
        let half_seconds = self.period.as_secs_f32() * logged_part / 2.0;
        let [taught, tested] = [0, 1]
            .map(|first| log.iter().skip(first).step_by(2).map(Vec::as_slice).collect::<Vec<_>>());
        let items = 0..cluster.item_count() as Item;
        let before: Vec<_> = items.map(|item| cluster.place(item).owner).collect();
        let room = cluster.room_bytes(Reason::Gather);
        let bounds = Bounds {
            cells: cluster.cell_ids().len(),
            items: (room / cluster.item_bytes(0)) as usize,
            reads: (0.95 * mover.limit() * half_seconds) as usize,
        };
        let after = partition(&taught, before.clone(), bounds);
        let gains = gains(&tested, &before, &after, bounds.cells);
        let pays = |&item: &usize| {
            let (gain, squares) = gains[item];
            gain * HORIZON_SECONDS / half_seconds >= cluster.move_price
                && gain >= SIGMAS * squares.sqrt()
        };
        let mut moved: Vec<_> = (0..after.len()).filter(pays).collect();
        moved.sort_by(|&a, &b| gains[a].0.total_cmp(&gains[b].0));
        self.plan = moved.into_iter().map(|item| (item as Item, after[item])).collect();
    }
}

/// For each item that would move: the visits saved on these queries, and the sum of their squares.
fn gains(
    queries: &[&[Item]],
    before: &[CellId],
    after: &[CellId],
    cells: usize,
) -> Vec<(f32, f32)> {
    let mut gains = vec![(0.0, 0.0); before.len()];
    let mut counts = vec![[0.0f32; 2]; cells];
    for query in queries {
        let cells_of =
            |item: Item| [before, after].map(|cells| usize::from(cells[item as usize].0));
        for [old, new] in query.iter().map(|&item| cells_of(item)) {
            counts[old][0] += 1.0;
            counts[new][1] += 1.0;
        }
        for &item in *query {
            let [old, new] = cells_of(item);
            if old != new {
                let gain = 1.0 / counts[old][0] - 1.0 / counts[new][1];
                let (sum, squares) = &mut gains[item as usize];
                (*sum, *squares) = (*sum + gain, *squares + gain * gain);
            }
        }
        counts.fill([0.0; 2]);
    }
    gains
}

impl Rule for Periodic {
    fn query(&mut self, _now: Time, shape: &Shape, _mover: &mut Mover) {
        self.queries += 1;
        if self.log.len() < self.log_queries_max {
            self.log.push(shape.reads.iter().map(|read| read.item).collect());
        }
    }

    fn tick(&mut self, now: Time, cluster: &mut Cluster, mover: &mut Mover) {
        if now - self.started_at >= self.period {
            self.started_at = now;
            self.replan(cluster, mover);
        }
        let mut waiting = Vec::new();
        while cluster.budget.free(now) > 0
            && let Some((item, target)) = self.plan.pop()
        {
            if cluster.place(item).owner != target && mover.gather(now, item, target, cluster) {
                waiting.push((item, target));
            }
        }
        self.plan.extend(waiting.into_iter().rev());
    }
}
