//! The items that entries in this replica's log are about to change.
//!
//! Another replica may already have applied such an entry and told a client. So a follower sends
//! readers of these items to the leader, and a leader grants no copies of them.
//!
//! The leader applies nothing before a follower with a lease has vouched for it. So an entry counts
//! at a follower only from then on, and not while it is being synced.

use std::collections::VecDeque;

use huddle_replica::Replica;
use huddle_wire::KeyHash;
use rustc_hash::FxHashMap;

use crate::state::{Command, Touched};

#[derive(Debug, Default)]
pub(crate) struct Pending {
    tracked_through: u64,
    /// The last unapplied entry that touches each item.
    last_index: FxHashMap<KeyHash, u64>,
    /// The same, in the order of the log, for forgetting.
    in_order: VecDeque<(u64, KeyHash)>,
    /// The last unapplied entry that gives slots away.
    slots_index: Option<u64>,
}

impl Pending {
    /// Takes note of the log's new entries, and returns what they touch.
    pub fn track(&mut self, replica: &Replica) -> Vec<(u64, Touched)> {
        let mut news = Vec::new();
        let unapplied = replica.unapplied(self.tracked_through);
        for entry in unapplied.take_while(|entry| entry.index <= replica.vouched_index()) {
            self.tracked_through = entry.index;
            let Some(touched) = Command::decode(&entry.command).and_then(|new| new.touched())
            else {
                continue;
            };
            match &touched {
                Touched::Slots => self.slots_index = Some(entry.index),
                Touched::Items(items) => {
                    self.last_index.extend(items.iter().map(|&hash| (hash, entry.index)));
                    self.in_order.extend(items.iter().map(|&hash| (entry.index, hash)));
                }
            }
            news.push((entry.index, touched));
        }
        news
    }

    /// No entry beyond this one may be applied yet: copies of its items haven't been revoked.
    pub fn tracked_through(&self) -> u64 {
        self.tracked_through
    }

    pub fn applied(&mut self, index: u64) {
        while let Some((at, hash)) = self.in_order.pop_front_if(|(at, _)| *at <= index) {
            if self.last_index.get(&hash) == Some(&at) {
                self.last_index.remove(&hash);
            }
        }
        self.slots_index = self.slots_index.filter(|&at| at > index);
    }

    pub fn is_empty(&self) -> bool {
        self.in_order.is_empty() && self.slots_index.is_none()
    }

    /// The entry that must be applied before this replica's answer for an item is the latest.
    pub fn index_for(&self, hash: KeyHash) -> Option<u64> {
        self.last_index.get(&hash).copied().max(self.slots_index)
    }
}
