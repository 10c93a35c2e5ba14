//! How the queries of made-up clients are found again in `MONITOR` captures.

use std::collections::BTreeSet;
use std::fmt::Write;

use huddle_wire::redis_cluster::{REDIS_SLOTS, redis_slot};
use huddle_workload::{Capture, Input, InputOptions};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

const PAGE_KEYS: u64 = 40;

/// The commands that each node got: when, from which port, and the key.
struct Nodes(Vec<Vec<(u64, usize, String)>>);

impl Nodes {
    fn new(count: usize) -> Self {
        Self(vec![Vec::new(); count])
    }

    fn node_of(&self, key: &str) -> usize {
        usize::from(redis_slot(key.as_bytes())) * self.0.len() / usize::from(REDIS_SLOTS)
    }

    /// Sends a page's keys to one node after another, as redis-py does. `ports` has one for each node.
    fn pipeline(&mut self, page: u64, at_micros: u64, ports: &[usize]) {
        for (key, number) in keys(page).zip(0..) {
            let node = self.node_of(&key);
            self.0[node].push((at_micros + 100 * node as u64 + number / 2, ports[node], key));
        }
    }

    /// Sends a page's keys one by one, each this long after the last.
    fn one_by_one(&mut self, page: u64, mut at_micros: u64, mut gap_micros: impl FnMut() -> u64) {
        for key in keys(page) {
            at_micros += gap_micros();
            let node = self.node_of(&key);
            self.0[node].push((at_micros, node, key));
        }
    }

    /// Each node's clock is this much ahead of the one before. Gives the share of the queries that are
    /// exactly one page.
    fn read(mut self, skew_micros: u64) -> (f64, Capture) {
        let (folder, mut paths) = (tempfile::tempdir().unwrap(), Vec::new());
        for (commands, node) in self.0.iter_mut().zip(0..) {
            commands.sort();
            let mut text = String::from("OK\n");
            for (micros, port, key) in commands {
                let seconds = (*micros + node * skew_micros) as f64 / 1e6 + 1.7e9;
                writeln!(text, r#"{seconds:.6} [0 10.0.0.1:{port}] "GET" "{key}""#).unwrap();
            }
            paths.push(folder.path().join(node.to_string()));
            std::fs::write(paths.last().unwrap(), text).unwrap();
        }
        let Input { trace, capture, .. } =
            Input::open_all(&paths, &InputOptions::default()).unwrap();
        let page_of = |&item: &u32| trace.catalogue().key(item).split(|&it| it == b':').next();
        let is_page = |items: &&[u32]| {
            items.len() as u64 == PAGE_KEYS
                && BTreeSet::from_iter(items.iter().map(page_of)).len() == 1
        };
        (
            trace.queries().filter(is_page).count() as f64 / trace.query_count() as f64,
            capture.unwrap(),
        )
    }
}

fn keys(page: u64) -> impl Iterator<Item = String> {
    (0..PAGE_KEYS).map(move |number| format!("{page}:{number}"))
}

/// Four processes of one host each read 500 pages, about `gap_micros` apart. With `is_pooled` they take
/// their connections from one pool.
fn busy_host(gap_micros: u64, is_pooled: bool) -> Nodes {
    let (mut nodes, mut random) = (Nodes::new(4), Xoshiro256PlusPlus::seed_from_u64(1));
    for process in 0..4 {
        let mut at_micros = 0;
        for _ in 0..500 {
            at_micros += 2500 + random.random_range(0..2 * gap_micros);
            let mut ports = [0, 1, 2, 3];
            ports.shuffle(&mut random);
            let ports = if is_pooled { ports } else { [process; 4] };
            nodes.pipeline(random.random_range(0..100), at_micros, &ports);
        }
    }
    nodes
}

#[test]
fn fragments_are_joined_though_processes_overlap_and_clocks_differ() {
    for skew_micros in [0, 17_300] {
        let (pages, capture) = busy_host(5000, false).read(skew_micros);
        assert!(pages > 0.99 && capture.doubts.is_empty(), "{pages} {:?}", capture.doubts);
    }
}

#[test]
fn fragments_that_cannot_be_joined_are_doubted() {
    let doubts = |nodes: Nodes, skew_micros| nodes.read(skew_micros).1.doubts.concat();
    assert!(doubts(busy_host(2000, true), 0).contains("could belong to either"));
    assert!(
        doubts(busy_host(5000, false), 600_000_000).contains("Capture all nodes at the same time")
    );
    for captured in [1, 3] {
        let mut nodes = busy_host(5000, false);
        nodes.0.truncate(captured);
        assert!(doubts(nodes, 0).contains(&format!("only {}% of", 25 * captured)));
    }
}

#[test]
fn a_client_that_writes_each_command_by_itself_is_told_from_one_that_waits_for_each_reply() {
    for (node_count, gaps_micros, expected) in
        [(1, 10..150, 1.0), (4, 5..40, 1.0), (1, 100..150, 0.0), (4, 100..150, 0.0)]
    {
        let (mut nodes, mut random) =
            (Nodes::new(node_count), Xoshiro256PlusPlus::seed_from_u64(1));
        for page in 0..200 {
            nodes.one_by_one(page, page * 20_000, || random.random_range(gaps_micros.clone()));
        }
        let (pages, capture) = nodes.read(0);
        assert_eq!(capture.doubts.concat().contains("paused"), gaps_micros == (10..150));
        assert!((pages - expected).abs() < 0.1, "{node_count} nodes, {gaps_micros:?}: {pages}");
    }
}

#[test]
fn pipelines_that_follow_each_other_closely_stay_apart_and_keep_their_times() {
    let mut nodes = Nodes::new(1);
    (0..1000).for_each(|page| nodes.pipeline(page % 50, page * 200, &[0]));
    let (pages, capture) = nodes.read(0);
    assert_eq!((pages, capture.query_micros[999], capture.hosts), (1.0, 199_800, 1));
}
