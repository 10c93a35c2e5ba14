//! Hashing onto random triples: an item's three replicas are any three servers, not a cell.
//!
//! Nothing moves, but a query can choose among replicas. It covers its items greedily, always
//! taking the server that holds most of what is left. The fill reported is that of plain hashing.

use huddle_wire::KeyHash;
use huddle_workload::Item;

use crate::cluster::Place;
use crate::policies::{Policy, Query};

pub struct Triples {
    /// For each server, the positions in the query of the items that it holds.
    held: Vec<Vec<usize>>,
    /// How many of those are still to be read.
    left: Vec<usize>,
}

impl Triples {
    pub fn new(servers: usize) -> Self {
        Self { held: vec![Vec::new(); servers], left: vec![0; servers] }
    }

    fn replicas(&self, hash: KeyHash) -> [usize; 3] {
        let servers = self.held.len();
        let draw = |shift: u32, among: usize| (hash.0 >> shift & 0x1f_ffff) as usize % among;
        let first = draw(0, servers);
        let second = 1 + draw(21, servers - 1);
        let third = 1 + draw(42, servers - 2);
        let third = third + usize::from(third >= second);
        [first, (first + second) % servers, (first + third) % servers]
    }
}

impl Policy for Triples {
    fn is_shared(&self, _item: Item, _place: Place) -> bool {
        true
    }

    fn route(&mut self, query: &Query<'_>, served: &mut [u64]) -> Option<usize> {
        let mut unread: Vec<_> =
            query.asked.iter().map(|read| Some(self.replicas(read.0))).collect();
        let mut servers = Vec::new();
        for (position, replicas) in unread.iter().flatten().enumerate() {
            for &server in replicas {
                servers.extend((self.left[server] == 0).then_some(server));
                self.held[server].push(position);
                self.left[server] += 1;
            }
        }
        let mut fanout = 0;
        for most in (1..=servers.iter().map(|&server| self.left[server]).max().unwrap_or(0)).rev() {
            for &server in &servers {
                if self.left[server] == most {
                    fanout += 1;
                    served[server] += most as u64;
                    let read = self.held[server].iter().filter_map(|&at| unread[at].take());
                    read.flatten().for_each(|replica| self.left[replica] -= 1);
                }
            }
        }
        servers.iter().for_each(|&server| self.held[server].clear());
        Some(fanout)
    }
}
