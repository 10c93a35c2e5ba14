//! Finds a trace's sets with hindsight, as somebody who places data by hand would know them.
//!
//! Each query joins the set that holds a good part of its items, or else founds one, and takes all
//! its items there. That is exact for sets that don't overlap. An item of several sets ends up in
//! the last one to read it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use huddle_wire::KeyHash;
use huddle_workload::{Item, Trace};

/// Items that are read together.
#[derive(Clone, Default)]
pub struct Set {
    pub items: Vec<Item>,
    reads: u64,
}

/// The sets, most read first.
pub fn find(trace: &Trace) -> Vec<Set> {
    // Label 0 is for items that no query has read yet.
    let mut labels = vec![(0u32, 0u32); trace.catalogue().len()];
    let mut label_count = 1;
    for query in trace.queries() {
        let known = query.iter().map(|&item| labels[item as usize].0).filter(|&label| label != 0);
        let label = majority(known).filter(|&(_, votes)| votes * 4 >= query.len());
        let label = label.map_or(label_count, |(label, _)| label);
        label_count = label_count.max(label + 1);
        for &item in query {
            labels[item as usize] = (label, labels[item as usize].1 + 1);
        }
    }
    let mut sets = vec![Set::default(); label_count as usize];
    for (item, &(label, reads)) in labels.iter().enumerate().filter(|(_, entry)| entry.0 != 0) {
        sets[label as usize].items.push(item as Item);
        sets[label as usize].reads += u64::from(reads);
    }
    sets.retain(|set| !set.items.is_empty());
    sets.sort_by_key(|set| Reverse(set.reads));
    sets
}

/// Boyer and Moore's vote: the label that more than half have, if any, and how many have it.
fn majority(labels: impl Iterator<Item = u32> + Clone) -> Option<(u32, usize)> {
    let (candidate, _) = labels.clone().fold((None, 0), |(candidate, lead), label| match lead {
        0 => (Some(label), 1),
        _ if candidate == Some(label) => (candidate, lead + 1),
        _ => (candidate, lead - 1),
    });
    candidate.map(|candidate| (candidate, labels.filter(|&label| label == candidate).count()))
}

/// Each item's server, by its hash.
pub fn hashed(trace: &Trace, server_count: usize) -> Vec<u16> {
    trace.catalogue().keys().map(|key| (KeyHash::of(key).0 % server_count as u64) as u16).collect()
}

/// Each item's server, with every set whole on one, and reads spread as evenly as that allows.
pub fn by_hand(trace: &Trace, server_count: usize) -> Vec<u16> {
    let mut servers = hashed(trace, server_count);
    let mut loads: BinaryHeap<_> = (0..server_count as u16).map(|id| Reverse((0, id))).collect();
    for set in find(trace) {
        let mut idlest = loads.peek_mut().expect("there is a server");
        let Reverse((reads, server)) = &mut *idlest;
        *reads += set.reads;
        set.items.iter().for_each(|&item| servers[item as usize] = *server);
    }
    servers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_steady_query_is_placed_on_one_server() {
        let trace = Trace::open("builtin:steady,scale=0.02").unwrap();
        assert_eq!(find(&trace).len(), 12);
        let servers = by_hand(&trace, 5);
        for query in trace.queries() {
            assert!(query.iter().all(|&item| servers[item as usize] == servers[query[0] as usize]));
        }
    }
}
