//! Sends a holder the new value of an item whose copy was revoked, as soon as the write is applied.
//!
//! The holder asks for this along with its confirmation, if the copy was worth having. A refill is a
//! grant like any other, under the same conditions, so a lost or late one costs only time.

use bytes::Bytes;
use huddle_wire::control::Notice;
use huddle_wire::data::{Answer, Lookup, Read, ReadMode};
use huddle_wire::limits::{COPY_BYTES_MAX, REFILL_KEYS_MAX};
use huddle_wire::planted::{self, Bug};
use huddle_wire::{KeyHash, RouterId, Time, keyspace, probe};
use rustc_hash::FxHashMap;

use crate::Cell;

/// Further requests are dropped while this many wait. Guessed: ten writes to keys that 400 hold.
const REQUESTS_MAX: usize = 4096;

#[derive(Debug, Default)]
pub(crate) struct Refills {
    /// Each key, with the holders that want it. In the order of their first requests.
    wanted: Vec<(KeyHash, Bytes, Vec<RouterId>)>,
    positions: FxHashMap<KeyHash, usize>,
    requests: usize,
}

impl Refills {
    pub fn add(&mut self, router: RouterId, keys: Vec<Bytes>) {
        for key in keys.iter().take(REFILL_KEYS_MAX).filter(|key| keyspace::is_within_limit(key)) {
            self.add_holders(KeyHash::of(key), key, &[router]);
        }
    }

    fn add_holders(&mut self, hash: KeyHash, key: &[u8], holders: &[RouterId]) {
        if self.requests >= REQUESTS_MAX {
            return;
        }
        self.requests += holders.len();
        let position = *self.positions.entry(hash).or_insert(self.wanted.len());
        if position == self.wanted.len() {
            self.wanted.push((hash, Bytes::copy_from_slice(key), Vec::new()));
        }
        self.wanted[position].2.extend(holders);
    }
}

impl Cell {
    /// Sends the items that have stopped changing.
    pub(crate) fn advance_refills(&mut self, now: Time) {
        if self.refills.wanted.iter().all(|&(hash, ..)| self.is_changing(hash)) {
            return;
        }
        for (hash, key, holders) in std::mem::take(&mut self.refills).wanted {
            match self.is_changing(hash) {
                true => self.refills.add_holders(hash, &key, &holders),
                false => self.refill(now, key, &holders),
            }
        }
    }

    fn refill(&mut self, now: Time, key: Bytes, holders: &[RouterId]) {
        let read = Read {
            router: holders[0],
            mode: ReadMode::Lease,
            wants_values: true,
            lookups: vec![Lookup { key: key.clone(), proof: None, wants_copy: true }],
            projections: Vec::new(),
            summary: None,
        };
        // What was just written is in memory. Nothing else is worth a wait for the disk.
        let answer = self.missing(&read).is_none().then(|| self.answer_as_leader(now, &read));
        let value = match answer.flatten() {
            Some(Answer::Value { value, .. }) if value.len() <= COPY_BYTES_MAX => Some(value),
            _ => None,
        };
        for &router in holders {
            let Some(connection) = self.copies.leases.get(&router).map(|it| it.connection) else {
                continue;
            };
            let copy = value.clone().and_then(|value| {
                let stamp = self.grant_copy(now, router, KeyHash::of(&key), &key)?;
                probe::hit("cell: a copy was refilled");
                if planted::is_on(Bug::ForgetRefill) {
                    self.copies.leases.get_mut(&router)?.items.remove(&KeyHash::of(&key));
                }
                Some((stamp, value))
            });
            let cell = self.context.state.id;
            self.context.notify(connection, Notice::Refilled { cell, key: key.clone(), copy });
        }
    }
}
