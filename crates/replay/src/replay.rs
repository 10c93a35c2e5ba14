//! The loop: operations in order, and between them the ticks in which policies act.

use std::time::Duration;

use anyhow::ensure;
use huddle_trace::{Operation, Trace};
use huddle_wire::Time;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::causes::Blame;
use crate::cluster::Cluster;
use crate::outcome::Tally;
use crate::policies::Policy;
use crate::routers::Routers;
use crate::{Config, Outcome, Sample};

const TICK: Duration = Duration::from_millis(100);

/// Replays a trace. Now and then it calls `progress` with the part done and the latest figures.
pub fn replay(
    trace: &Trace,
    config: &Config,
    mut progress: impl FnMut(f64, Sample),
) -> anyhow::Result<Outcome> {
    config.check()?;
    ensure!(trace.query_count() > 0, "the trace has no queries");
    let passes = config.passes.unwrap_or(1);
    let mut tally = Tally::new(config, trace.query_count() as u64 * u64::from(passes));
    let mut world = World::new(trace, config);
    let mut random = Xoshiro256PlusPlus::seed_from_u64(config.seed);
    let mut order: Vec<usize> = (0..trace.len()).collect();
    for _ in 0..passes {
        if config.passes.is_some() {
            order.shuffle(&mut random);
        }
        for &index in &order {
            let now = tally.now();
            world.advance(now);
            let World { cluster, routers, policy, .. } = &mut world;
            match trace.operation(index) {
                Operation::Query(items) => {
                    if tally.is_at_half() {
                        routers.blame.as_mut().map(Blame::take);
                        (routers.bottleneck, routers.revocations) = (0.0, 0);
                        routers.work_total.fill(0.0);
                    }
                    if index % 2000 == 0 {
                        routers.bottleneck += routers.work.iter().copied().fold(0.0, f64::max);
                        for (total, work) in routers.work_total.iter_mut().zip(&mut routers.work) {
                            *total += std::mem::take(work);
                        }
                    }
                    let router = random.random_range(0..config.routers);
                    let fanout = routers.query(now, router, items, cluster, policy.as_mut());
                    if let Some((done, sample)) =
                        tally.count(items, fanout, cluster, routers.served())
                    {
                        progress(done, sample);
                    }
                }
                Operation::Write(item) => {
                    let place = cluster.place(item);
                    cluster.write(item);
                    routers.revoke(place.hash);
                    policy.written(now, place.owner, place.hash);
                }
            }
        }
    }
    let total = &world.routers.work_total;
    let (most, mean) =
        (total.iter().copied().fold(0.0, f64::max), total.iter().sum::<f64>() / total.len() as f64);
    let queries = trace.query_count() as f64 / 2.0;
    eprintln!(
        "WORK a query: bottleneck {:.2}, mean {:.2}, busiest/mean {:.2}, revocations {:.2}",
        world.routers.bottleneck / queries,
        mean / queries,
        most / mean,
        world.routers.revocations as f64 / queries
    );
    let causes = world.routers.blame.as_mut().map(Blame::take);
    Ok(tally.finish(config, &world.cluster, causes))
}

struct World {
    cluster: Cluster,
    routers: Routers,
    policy: Box<dyn Policy>,
    next_tick: Time,
}

impl World {
    fn new(trace: &Trace, config: &Config) -> Self {
        let cluster = Cluster::new(config, trace);
        let policy = config.policy.build(config, &cluster);
        let routers = Routers::new(config, &cluster);
        Self { cluster, routers, policy, next_tick: Time::ZERO + TICK }
    }

    fn advance(&mut self, until: Time) {
        while self.next_tick <= until {
            let now = self.next_tick;
            self.next_tick = now + TICK;
            self.routers.advance(now);
            while let Some(ended) = self.cluster.poll_ended(now) {
                self.routers.released(now, &ended.released, &self.cluster);
                self.policy.ended(now, &ended, &mut self.cluster);
            }
            self.policy.tick(now, &mut self.cluster);
        }
    }
}
