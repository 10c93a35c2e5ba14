//! Tells homes where their items went, for many moves at once.
//!
//! Until an item's home has confirmed, it may still point here, so this cell keeps its own pointer.

use std::collections::BTreeMap;

use bytes::Bytes;
use huddle_wire::moves::{MoveMessage, Pointer};
use huddle_wire::{CellId, KeyHash, Time};
use rustc_hash::FxHashMap;

use super::retry::Retry;
use crate::base::Base;

const POINTERS_PER_MESSAGE_MAX: usize = 2048;

#[derive(Debug, Default)]
pub(super) struct Repointing {
    /// By key and epoch.
    unconfirmed: BTreeMap<(Bytes, u64), News>,
    /// How many of those each move has.
    counts: BTreeMap<u64, usize>,
}

#[derive(Debug)]
struct News {
    move_index: u64,
    pointer: Pointer,
    retry: Retry,
    /// Where a former home said that the slot went. It is tried once, ahead of the map.
    new_home: Option<CellId>,
}

impl Repointing {
    pub fn add(&mut self, base: &Base, move_index: u64) {
        for (key, pointer) in base.state.outgoing[&move_index].released() {
            let news = News { move_index, pointer, retry: Retry::default(), new_home: None };
            self.unconfirmed.insert((key.clone(), pointer.epoch), news);
            *self.counts.entry(move_index).or_default() += 1;
        }
    }

    pub fn is_done(&self, move_index: u64) -> bool {
        !self.counts.contains_key(&move_index)
    }

    pub fn confirmed(&mut self, keys: Vec<(Bytes, u64)>) {
        for key in keys {
            let Some(news) = self.unconfirmed.remove(&key) else { continue };
            let count = self.counts.get_mut(&news.move_index).expect("counted when added");
            *count -= 1;
            if *count == 0 {
                self.counts.remove(&news.move_index);
            }
        }
    }

    pub fn homes_moved(&mut self, homes: &[(KeyHash, CellId)]) {
        let homes: FxHashMap<_, _> = homes.iter().copied().collect();
        for ((key, _), news) in &mut self.unconfirmed {
            if let Some(&home) = homes.get(&KeyHash::of(key)) {
                (news.new_home, news.retry.at) = (Some(home), Time::ZERO);
            }
        }
    }

    pub fn send(&mut self, now: Time, base: &mut Base) {
        let mut own = Vec::new();
        let mut batches: BTreeMap<CellId, (u32, Vec<_>)> = BTreeMap::new();
        for ((key, epoch), news) in &mut self.unconfirmed {
            let hash = KeyHash::of(key);
            if base.state.slots.is_home(hash.slot()) {
                own.push((key.clone(), *epoch));
                continue;
            }
            if now < news.retry.at {
                continue;
            }
            let home = news.new_home.take().unwrap_or_else(|| base.home(hash));
            let (attempt, pointers) = batches.entry(home).or_default();
            if pointers.len() < POINTERS_PER_MESSAGE_MAX {
                pointers.push((key.clone(), news.pointer));
                *attempt = news.retry.sent.max(*attempt);
                news.retry.note_sent(now);
            }
        }
        self.confirmed(own);
        // The map may name this cell as a home before its log does. Then there is only to wait.
        batches.remove(&base.state.id);
        for (home, (attempt, pointers)) in batches {
            if attempt > 0 {
                base.mail.doubt(&base.map, home, attempt);
            }
            base.mail.send_lazily(now, home, MoveMessage::Repoint { pointers });
        }
    }
}
