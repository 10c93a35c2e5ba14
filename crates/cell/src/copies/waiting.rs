//! Writes and Releases wait here, outside the log, until the copies of their items are given up. So
//! a holder that is paused or dead delays only changes to the items that it holds.
//!
//! No copy of an item is granted while a change to it waits, so a change waits for one lease at
//! most. Writes to one item leave in the order in which they came.
//!
//! Nothing here has been proposed, so a write that waits can still be refused with certainty.

use huddle_wire::data::{Refusal, Write};
use huddle_wire::{KeyHash, Time, probe};

use super::Counts;
use crate::Cell;
use crate::proposal::Requester;
use crate::round::Pace;
use crate::state::Step;

/// A write that would have to wait is refused while so many changes do. Guessed: those of one lease
/// to a very busy key.
const CHANGES_MAX: usize = 1024;
/// The same, for their size. Guessed.
const BYTES_MAX: usize = 16 << 20;

/// Something that is to enter the log, and that ends copies.
#[derive(Debug)]
pub(crate) enum Change {
    Writes(Requester, Vec<Write>),
    /// Open offers bound these.
    Release(Step, Pace),
}

#[derive(Debug, Default)]
pub(crate) struct Waiting {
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

    pub fn has_write_to(&self, item: KeyHash) -> bool {
        self.written.has_any(&[item])
    }

    fn push(&mut self, items: Vec<KeyHash>, change: Change) {
        if let Change::Writes(_, writes) = &change {
            self.written.add(&items);
            self.bytes +=
                writes.iter().map(|it| it.key.len() + it.edit.size_bytes()).sum::<usize>();
        }
        self.changes.push((items, change));
    }
}

impl Cell {
    /// Revokes the copies of `items`, and proposes the change to them as soon as none is left.
    pub(crate) fn change_after_revoking(&mut self, now: Time, items: Vec<KeyHash>, change: Change) {
        self.copies.revoke(now, &mut self.context, &items);
        if !self.must_wait(&items) {
            return self.propose_change(now, change);
        }
        if let Change::Writes(requester, _) = change
            && (self.waiting.changes.len() >= CHANGES_MAX || self.waiting.bytes >= BYTES_MAX)
        {
            return self.context.refuse(requester, Refusal::Overloaded);
        }
        probe::hit("cell: a change waited for a revocation");
        self.waiting.push(items, change);
    }

    fn must_wait(&self, items: &[KeyHash]) -> bool {
        self.copies.revoking.has_any(items) || self.waiting.written.has_any(items)
    }

    /// Proposes the changes that need wait no longer.
    pub(crate) fn advance_waiting(&mut self, now: Time) {
        self.copies.wait_out(now);
        if !std::mem::take(&mut self.copies.revoking.has_shrunk) {
            return;
        }
        for (items, change) in std::mem::take(&mut self.waiting).changes {
            match self.must_wait(&items) {
                true => self.waiting.push(items, change),
                false => self.propose_change(now, change),
            }
        }
    }

    /// This replica's time as leader has ended. A Release is asked for again, of the next leader.
    pub(crate) fn refuse_waiting(&mut self) {
        self.refuse_turns();
        for (_, change) in std::mem::take(&mut self.waiting).changes {
            if let Change::Writes(requester, _) = change {
                self.context.refuse(requester, Refusal::NotLeader);
            }
        }
    }

    fn propose_change(&mut self, now: Time, change: Change) {
        match change {
            Change::Writes(requester, writes) => self.propose_writes(now, requester, writes),
            Change::Release(step, pace) => self.context.add_step(now, step, pace),
        }
    }
}
