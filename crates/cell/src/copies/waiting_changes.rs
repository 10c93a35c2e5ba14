//! Writes and Releases wait here, outside the log, until the copies of their items are given up. So
//! a holder that is paused or dead delays only changes to the items that it holds.
//!
//! No copy of an item is granted once a change has revoked it, so a change waits for one fence at
//! most. Writes to one item leave in the order in which they came.
//!
//! Nothing here has been proposed, so a write that waits can still be refused with certainty.

use huddle_base::{Time, probe};
use huddle_copies::{Claim, Counts, Grantor};
use huddle_state::Step;
use huddle_wire::KeyHash;
use huddle_wire::data::Refusal;

use super::Copies;
use crate::log::context::Context;
use crate::log::proposal::{Requester, ShareWrite};
use crate::log::round::Pace;

/// A write that would have to wait is refused while so many changes do. Guessed: those of half a second
/// to a very busy key.
const CHANGES_MAX: usize = 1024;
/// The same, for their size. Guessed.
const BYTES_MAX: usize = 16 << 20;

/// Something that is to enter the log, and that ends copies.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "nearly all are writes")]
pub(crate) enum Change {
    Writes(Requester, ShareWrite),
    /// Open offers bound these.
    Release(Step, Pace, Claim),
}

impl Change {
    pub(super) fn claim(&mut self) -> &mut Claim {
        match self {
            Self::Writes(_, ShareWrite { claim, .. }) | Self::Release(.., claim) => claim,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Waiting {
    /// Oldest first, each with its items.
    changes: Vec<(Vec<KeyHash>, Change)>,
    /// The items of the writes among them.
    written: Counts,
    bytes: usize,
}

impl Waiting {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn has_write_to_any(&self, items: &[KeyHash]) -> bool {
        self.written.has_any(items)
    }

    pub fn take(&mut self) -> Vec<(Vec<KeyHash>, Change)> {
        std::mem::take(self).changes
    }

    pub fn push(&mut self, items: Vec<KeyHash>, change: Change) {
        if let Change::Writes(_, writes) = &change {
            self.written.add(&items);
            self.bytes += writes.share.commit.size_bytes();
        }
        self.changes.push((items, change));
    }
}

impl Copies {
    /// Revokes the copies of `items`. Returns the change to them if it may be proposed now.
    /// Otherwise the change waits here, or is refused because too many do.
    #[must_use]
    pub fn revoke_for(
        &mut self,
        now: Time,
        context: &mut Context,
        items: Vec<KeyHash>,
        mut change: Change,
    ) -> Option<Change> {
        let joins_batch = matches!(change, Change::Writes(..)) && self.must_join_batch(now, &items);
        if let Change::Writes(requester, _) = change
            && self.are_too_many_waiting()
            && (joins_batch || self.must_wait(&items) || items.iter().any(|&it| self.is_held(it)))
        {
            context.refuse(requester, Refusal::Blocked);
            return None;
        }
        if !joins_batch {
            *change.claim() = self.claim(&items);
            self.revoke(now, context, [&*change.claim()]);
            if !self.must_wait(&items) {
                return Some(change);
            }
        }
        probe::hit("cell: a change waited for a revocation");
        let queue = if joins_batch { &mut self.batch.writes } else { &mut self.waiting };
        queue.push(items, change);
        None
    }

    fn are_too_many_waiting(&self) -> bool {
        let (batch, waiting) = (&self.batch.writes, &self.waiting);
        batch.changes.len() + waiting.changes.len() >= CHANGES_MAX
            || batch.bytes + waiting.bytes >= BYTES_MAX
    }

    /// Takes all waiting changes, oldest first, if a revocation has ended since the last call. The
    /// caller must hand each to [`Self::recheck`], in that order.
    #[must_use]
    pub fn take_changes_to_recheck(
        &mut self,
        now: Time,
        context: &mut Context,
    ) -> Vec<(Vec<KeyHash>, Change)> {
        // Some of a batch may have had no copy left to revoke.
        if !(self.revoke_batch(now, context)
            | self.grantor.as_mut().is_some_and(Grantor::take_has_freed))
        {
            return Vec::new();
        }
        self.waiting.take()
    }

    /// Returns the change if it may be proposed now. Otherwise it goes on waiting.
    #[must_use]
    pub fn recheck(&mut self, items: Vec<KeyHash>, change: Change) -> Option<Change> {
        if !self.must_wait(&items) {
            return Some(change);
        }
        self.waiting.push(items, change);
        None
    }

    /// This replica's time as leader has ended. A Release is asked for again, of the next leader.
    pub fn stop_leading(&mut self, context: &mut Context) {
        self.grantor = None;
        self.fetching.clear();
        self.deletes = Default::default();
        for (_, change) in self.waiting.take().into_iter().chain(self.batch.writes.take()) {
            if let Change::Writes(requester, _) = change {
                context.refuse(requester, Refusal::NotLeader);
            }
        }
    }

    pub fn has_waiting_changes(&self) -> bool {
        !self.waiting.is_empty() || !self.batch.writes.is_empty()
    }

    fn must_wait(&self, items: &[KeyHash]) -> bool {
        self.is_revoking(items) || self.waiting.written.has_any(items)
    }
}
