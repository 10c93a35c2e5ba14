//! Tells homes where their items went, for many moves at once.
//!
//! Until an item's home has confirmed, it may still point here, so this cell keeps its own pointer.
//!
//! Invariant: a move is reported as finished only once every home has confirmed each of its keys.
//! Nothing here is durable: a new leader sends every Repoint of its open moves again.

use std::collections::BTreeMap;

use bytes::Bytes;
use huddle_base::{SeededMap, Time};
use huddle_state::{State, settled_pointer};
use huddle_wire::moves::MoveMessage;
use huddle_wire::{CellId, KeyHash, MoveId};

use crate::log::context::Context;
use crate::moves::retry::Retry;

/// The most pointers that one home is sent at a time. Guessed.
const POINTERS_PER_MESSAGE_MAX: usize = 2048;

#[derive(Debug, Default)]
pub(in crate::moves) struct Repointing {
    /// By key and epoch.
    unconfirmed: BTreeMap<(Bytes, u64), PendingRepoint>,
    /// How many of those each move has.
    counts: BTreeMap<MoveId, usize>,
    /// Moves whose homes have all confirmed.
    finished: Vec<MoveId>,
}

#[derive(Debug)]
struct PendingRepoint {
    id: MoveId,
    /// Its key's. Each turn looks at all that are pending, and a drain may have tens of thousands.
    hash: KeyHash,
    retry: Retry,
    /// Where a former home said that the slot went. It is tried once, ahead of the map.
    new_home: Option<CellId>,
}

impl Repointing {
    /// Takes a move that its target has confirmed.
    pub(super) fn add(&mut self, state: &State, id: MoveId) {
        for (key, epoch) in &state.outgoing[&id].released {
            // Where this cell is the home, the Release itself wrote the pointer.
            let hash = KeyHash::of(key);
            if !state.slots.is_home(hash.slot()) {
                let pending = PendingRepoint { id, hash, retry: Retry::default(), new_home: None };
                self.unconfirmed.insert((key.clone(), *epoch), pending);
                *self.counts.entry(id).or_default() += 1;
            }
        }
        if !self.counts.contains_key(&id) {
            self.finished.push(id);
        }
    }

    pub(super) fn take_finished(&mut self) -> Vec<MoveId> {
        std::mem::take(&mut self.finished)
    }

    pub(super) fn is_idle(&self) -> bool {
        self.counts.is_empty() && self.finished.is_empty()
    }

    pub fn confirmed(&mut self, keys: Vec<(Bytes, u64)>) {
        for key in keys {
            let Some(pending) = self.unconfirmed.remove(&key) else { continue };
            let count = self.counts.get_mut(&pending.id).expect("counted when added");
            *count -= 1;
            if *count == 0 {
                self.counts.remove(&pending.id);
                self.finished.push(pending.id);
            }
        }
    }

    pub fn homes_moved(&mut self, homes: &[(KeyHash, CellId)]) {
        let homes: SeededMap<_, _> = homes.iter().copied().collect();
        for pending in self.unconfirmed.values_mut() {
            if let Some(&home) = homes.get(&pending.hash) {
                (pending.new_home, pending.retry.at) = (Some(home), Time::ZERO);
            }
        }
    }

    pub(super) fn send(&mut self, now: Time, context: &mut Context) {
        let mut own = Vec::new();
        let mut batches: BTreeMap<CellId, (u32, Vec<_>)> = BTreeMap::new();
        for ((key, epoch), pending) in &mut self.unconfirmed {
            let hash = pending.hash;
            if context.state.slots.is_home(hash.slot()) {
                own.push((key.clone(), *epoch));
                continue;
            }
            if now < pending.retry.at {
                continue;
            }
            let home = pending.new_home.take().unwrap_or_else(|| context.home(hash));
            let (attempt, pointers) = batches.entry(home).or_default();
            if pointers.len() < POINTERS_PER_MESSAGE_MAX {
                pointers.push((key.clone(), settled_pointer(pending.id.target, *epoch)));
                *attempt = pending.retry.sent.max(*attempt);
                pending.retry.note_sent_lazily(now);
            }
        }
        self.confirmed(own);
        // The map may name this cell as a home before its log does. Such pointers wait until the
        // handover has been applied.
        batches.remove(&context.state.id);
        for (home, (attempt, pointers)) in batches {
            if attempt > 0 {
                context.outbox.try_next_seat(&context.map, home, attempt);
            }
            context.outbox.send(home, MoveMessage::Repoint { pointers });
        }
    }
}
