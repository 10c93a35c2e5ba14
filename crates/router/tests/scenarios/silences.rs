//! Servers that fall silent under a steady stream of queries, as dead machines do.

use std::time::Duration;

use bytes::Bytes;
use huddle_router::{Options, Reads, Want};
use huddle_wire::control::Notice;
use huddle_wire::signs::SignKind;
use huddle_wire::{CellId, ServerId};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::fake_cluster::{FakeCluster, keys, millis, seats};
use crate::{assert_whole, reading};

struct Stream {
    cluster: FakeCluster,
    sets: Vec<Vec<Bytes>>,
    /// The milliseconds between two queries.
    gap: u64,
    random: SmallRng,
}

impl Stream {
    /// Each server has one set, as a bundle or among its cell's items. The router is one of 400.
    fn new(cells: u16, gap: u64, is_bundled: bool, domain: Option<&str>) -> Self {
        let options = Options { domain: domain.map(str::to_owned), ..reading(Reads::AnyReplica) };
        let (mut cluster, mut sets) = (FakeCluster::warm(cells, options), Vec::new());
        cluster.notify(CellId(0), Notice::Subscribers(400));
        for cell in (0..cells).map(CellId) {
            for server in seats(cell) {
                let set = keys(&format!("{}:", server.0), 30);
                cluster.put(&set, (!is_bundled).then_some(cell));
                if is_bundled {
                    cluster.copy(server, &set);
                    cluster.announce(server, &set[..6], SignKind::Set);
                } else {
                    cluster.feed(cell, 0, &set);
                }
                sets.push(set);
            }
        }
        Self { cluster, sets, gap, random: SmallRng::seed_from_u64(1) }
    }

    /// Gives what each query took, in the order in which they began.
    fn run(&mut self, seconds: u64) -> Vec<Duration> {
        let (cluster, mut running, mut took) = (&mut self.cluster, Vec::new(), Vec::new());
        for now in 0.. {
            if now < 1000 * seconds && now % self.gap == 0 {
                let set = self.sets.choose(&mut self.random).unwrap();
                running.push((cluster.begin_read(set, Want::Values), took.len()));
                took.push(Duration::ZERO);
            } else if now >= 1000 * seconds && running.is_empty() {
                break;
            }
            cluster.wait(millis(1));
            running.iter().for_each(|&(_, at)| took[at] += millis(1));
            let ended = Vec::from_iter(running.extract_if(.., |it| cluster.has_answered(it.0)));
            ended.into_iter().for_each(|it| assert_whole(&cluster.end_read(it.0)));
            assert!(cluster.refused.is_empty());
        }
        took
    }
}

fn zone(cells: u16) -> impl Iterator<Item = ServerId> {
    (0..cells).map(|cell| seats(CellId(cell))[0])
}

fn delayed(took: &[Duration]) -> usize {
    took.iter().filter(|&&it| it > millis(10)).count()
}

#[test]
fn a_silent_server_delays_only_the_first_reads_and_is_used_again_once_it_answers() {
    for is_bundled in [false, true] {
        let mut stream = Stream::new(8, 1, is_bundled, Some("zone-0"));
        stream.run(2);
        stream.cluster.paused.insert(ServerId(0));
        let took = stream.run(2);
        assert!(delayed(&took) > 0);
        assert_eq!(delayed(&took[500..]), 0);

        stream.cluster.paused.clear();
        stream.cluster.requests.clear();
        assert_eq!(delayed(&stream.run(2)), 0);
        assert!(stream.cluster.servers_asked().contains(&ServerId(0)));
    }
}

#[test]
fn a_silent_zone_of_a_large_cluster_delays_few_reads_and_fails_none() {
    for (is_bundled, domain) in [(false, None), (false, Some("zone-0")), (true, None)] {
        let mut stream = Stream::new(133, 2, is_bundled, domain);
        stream.run(10);
        stream.cluster.paused.extend(zone(133));
        let took = stream.run(8);
        assert!(delayed(&took) < took.len() / 100, "{} were delayed", delayed(&took));
        assert!(took.iter().all(|&it| it < millis(100)), "{:?}", took.iter().max());
    }
}

#[test]
fn servers_that_are_late_in_all_domains_bring_no_rush_of_connections() {
    let mut stream = Stream::new(133, 20, false, None);
    stream.run(20);
    let before = stream.cluster.data_connections();
    stream.cluster.delays.extend((0..399).map(|it| (ServerId(it), millis(200))));
    stream.run(2);
    assert!(stream.cluster.data_connections() < before + 40);
}
