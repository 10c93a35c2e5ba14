//! Sends a holder the new value of an item whose copy was revoked, as soon as the write is applied.
//!
//! The holder asks for this along with its confirmation, if the copy was worth having. A refill is a
//! grant like any other, under the same conditions, so a lost or late one costs only time.

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::control::{Notice, Refill};
use huddle_wire::data::{Answer, Lookup, Read, ReadMode};
use huddle_wire::limits::COPY_BYTES_MAX;
use huddle_wire::{KeyHash, RouterId};

use super::{Reading, answers};

impl Reading<'_> {
    /// Sends the items that have stopped changing.
    pub fn advance_refills(&mut self, now: Time) {
        if self.copies.items_to_refill().all(|hash| self.is_changing(hash)) {
            return;
        }
        for (hash, key, holders) in self.copies.take_refills() {
            match self.is_changing(hash) || self.context.state.shares.locks().has(&key) {
                true => self.copies.postpone_refill(hash, &key, &holders),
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
            asks: Vec::new(),
            reply_bytes_max: u32::MAX,
            summary: None,
            repeat: None,
        };
        // What was just written is in memory. Nothing else is worth a wait for the disk.
        let is_in_memory = answers::missing(self.context.replica.table(), &read).is_none();
        let answer = is_in_memory.then(|| self.answer_as_leader(now, &read));
        let value = match answer.flatten() {
            Some((Answer::Value { value, .. }, age)) if value.len() <= COPY_BYTES_MAX => {
                Some((value, age))
            }
            _ => None,
        };
        for &router in holders {
            let Some(connection) = self.copies.connection_of(router) else {
                continue;
            };
            let copy = value.clone().and_then(|(value, age)| {
                let stamp = self.grant_copy(now, router, KeyHash::of(&key), &key)?;
                probe::hit("cell: a copy was refilled");
                if planted::is_on(Bug::ForgetRefill) {
                    self.copies.forget_copy(router, KeyHash::of(&key));
                }
                Some(Refill { stamp, value, age })
            });
            let cell = self.context.state.id;
            self.context.notify(connection, Notice::Refilled { cell, key: key.clone(), copy });
        }
    }
}
