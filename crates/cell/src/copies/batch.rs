//! A leader that sends many revocations sends them in batches.
//!
//! A write to a copied item costs three messages for each holder, and so does a whole batch of
//! writes. While revocations are few, each goes out at once. Beyond a set pace, writes to copied items
//! wait here for the next batch. Their copies stay valid meanwhile, so reads lose nothing by it.
//!
//! A new leader must revoke every item at every holder, until they have sent their lists. So its batches are further apart.
//!
//! Invariants: writes to one item leave in the order in which they came, and none waits here for more
//! than [`INTERVAL_MAX`] once the lists have come. No answer depends on the rest.

use std::time::Duration;

use huddle_base::{Time, TokenBucket, probe};
use huddle_wire::KeyHash;

use super::Copies;
use super::waiting_changes::Waiting;
use crate::log::context::Context;

/// The usual pace, for each holder that is sent a revocation. Measured: `journal/written-loud-sets.md`.
pub const REVOCATION_INTERVAL_DEFAULT: Duration = Duration::from_millis(1);
/// A quiet leader may be this far ahead of that pace. Guessed: a few writes to items that all hold.
const BURST: Duration = Duration::from_millis(200);
/// The longest time between two batches. Derived: a write must take under 10 ms, with its disks.
const INTERVAL_MAX: Duration = Duration::from_millis(2);
/// It is longer by this for each holder that has sent no list. Derived: they then cost 4,000 messages a second.
const INTERVAL_PER_UNLISTED: Duration = Duration::from_micros(500);

#[derive(Debug, Default)]
pub(super) struct Batch {
    pub writes: Waiting,
    revocation_interval: Duration,
    pace: TokenBucket,
    /// When the pace allows more revocations. It stays as it is while writes wait for it.
    due: Time,
}

impl Batch {
    pub fn new(revocation_interval: Duration) -> Self {
        Self { revocation_interval, ..Self::default() }
    }

    /// So many holders have been sent a revocation, while so many have sent no list.
    pub fn count_notices(&mut self, now: Time, holders: usize, unlisted: usize) {
        if holders == 0 {
            return;
        }
        self.pace.spend(now, self.revocation_interval * holders as u32);
        self.pace.limit_debt(now, BURST + INTERVAL_MAX + INTERVAL_PER_UNLISTED * unlisted as u32);
        if self.writes.is_empty() {
            self.due = now + self.pace.debt(now).saturating_sub(BURST);
        }
    }

    /// Whether writes to copied items must wait. A batch that is due stays open until it goes out.
    fn is_open(&self, now: Time) -> bool {
        now < self.due || !self.writes.is_empty()
    }

    pub fn poll_timeout(&self) -> Time {
        if self.writes.is_empty() { Time::NEVER } else { self.due }
    }
}

impl Copies {
    /// Whether a write to these items belongs in the next batch.
    pub(super) fn must_join_batch(&self, now: Time, items: &[KeyHash]) -> bool {
        // An item that is between two copies counts too, or its writes would keep it so.
        let is_copied = |item: &KeyHash| {
            self.grantor.as_ref().is_some_and(|it| it.is_wanted(*item)) || self.is_held(*item)
        };
        self.batch.writes.has_write_to_any(items)
            || self.batch.is_open(now) && (self.is_revoking(items) || items.iter().any(is_copied))
    }

    /// Revokes the copies that the batch's writes end, if it is due. They then wait like any others. Says whether it was.
    pub(super) fn revoke_batch(&mut self, now: Time, context: &mut Context) -> bool {
        if now < self.batch.poll_timeout() {
            return false;
        }
        probe::hit("cell: revocations went out in a batch");
        let mut writes = self.batch.writes.take();
        writes.iter_mut().for_each(|(items, change)| *change.claim() = self.claim(items));
        self.revoke(now, context, writes.iter_mut().map(|(_, change)| &*change.claim()));
        writes.into_iter().for_each(|(items, change)| self.waiting.push(items, change));
        true
    }
}
