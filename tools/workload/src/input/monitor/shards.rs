//! Whether captures are of the shards of one store, and whether whole queries can be had from them.

use huddle_wire::redis_cluster::REDIS_SLOTS;

use super::recording::Connection;
use crate::Item;

/// With keys of fewer slots, nothing is concluded from the slots that are missing. Guessed.
const SLOTS_SEEN_MIN: usize = 100;
/// A stretch of unused slots is no chance if it is this many times the mean. Derived: e^-20.
const EMPTY_STRETCH_TIMES_MEAN: usize = 20;
/// Captures are of shards if fewer than this part of the keys are in several of them. Guessed.
const SHARED_KEYS_SHARE_MAX: f64 = 0.05;
/// A query that reached so few nodes by chance, this seldom, has lost fragments. Guessed.
const CHANCE_MAX: f64 = 0.001;

/// The part of Redis Cluster's slots that these come from, leaving out long stretches without any.
pub fn slot_coverage(slots: impl Iterator<Item = u16>) -> f64 {
    let (all, mut seen) = (usize::from(REDIS_SLOTS), vec![false; usize::from(REDIS_SLOTS)]);
    slots.for_each(|slot| seen[usize::from(slot)] = true);
    let count = seen.iter().filter(|&&is_seen| is_seen).count();
    if count < SLOTS_SEEN_MIN {
        return 1.0;
    }
    let stretches = seen.split(|&is_seen| is_seen).map(<[bool]>::len);
    let empty: usize =
        stretches.filter(|&length| length > EMPTY_STRETCH_TIMES_MEAN * all / count).sum();
    1.0 - empty as f64 / all as f64
}

/// Whether the nodes hold different keys. Those of one Redis and its replicas, or of gateways, don't.
pub fn have_different_keys(connections: &[Connection], item_count: usize) -> bool {
    let (mut first_nodes, mut is_shared) = (vec![None; item_count], vec![false; item_count]);
    for Connection { node, items, .. } in connections {
        for &item in items {
            is_shared[item as usize] |= *first_nodes[item as usize].get_or_insert(node) != node;
        }
    }
    let shared = is_shared.into_iter().filter(|&is_shared| is_shared).count();
    (shared as f64) < SHARED_KEYS_SHARE_MAX * item_count as f64
}

/// Whether a query's keys are on too few of the `nodes` for it to be whole.
pub fn is_stranded(items: &[Item], slots: &[u16], fragments: usize, nodes: usize) -> bool {
    let mut own: Vec<_> = items.iter().map(|&item| slots[item as usize]).collect();
    own.sort_unstable();
    own.dedup();
    let ways: f64 =
        (0..fragments).map(|taken| (nodes - taken) as f64 / (taken + 1) as f64).product();
    ways * (fragments as f64 / nodes as f64).powf(own.len() as f64) < CHANCE_MAX
}
