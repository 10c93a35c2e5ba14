//! The source's steps of a move: Release and Close.
//!
//! Applying a Release is the instant at which ownership changes. It is the move's first entry in
//! the source's log, and is conditional on each item's version: an item that was written since it
//! was offered stays, so a write never waits for a move.
//!
//! Invariant: a move gets one decision. The target drops what was not released, so a late or
//! repeated Release must never release more. [`Decided`] remembers which moves have had theirs.

use std::collections::BTreeSet;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::probe;
use huddle_wire::moves::{Decision, OfferedItem, Pointer, Request};
use huddle_wire::{CellId, MoveId};
use serde::{Deserialize, Serialize};

use super::layout::{self, Header, ItemKey, Record, Section};
use super::{Applied, Applier, State};

/// A move that has released something from this cell. It is kept until the target and the items'
/// homes have confirmed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outgoing {
    pub decision: Decision,
    /// The released keys, each with the epoch that it has at the target.
    pub released: Vec<(Bytes, u64)>,
}

impl Outgoing {
    /// The result of a move that released nothing. It is stored only after a salvage.
    pub(super) const CANCELLED: Self = Self { decision: Decision::CANCELLED, released: Vec::new() };

    pub fn is_handover(&self) -> bool {
        matches!(self.decision, Decision::Slots(_) | Decision::SlotsInParts { .. })
    }
}

/// The numbers of one target's moves that have their decision here.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Decided {
    all_below: u64,
    others: BTreeSet<u64>,
    /// The target has been written off, and is never released anything again.
    is_lost: bool,
}

impl Decided {
    fn contains(&self, number: u64) -> bool {
        self.is_lost || number < self.all_below || self.others.contains(&number)
    }

    fn insert(&mut self, number: u64, oldest_open: u64) {
        self.all_below = self.all_below.max(oldest_open);
        self.others.insert(number);
        self.others.retain(|&other| other >= self.all_below);
    }
}

impl State {
    /// Whether `cell` has been written off. Its servers may yet come back and send messages.
    pub fn is_lost(&self, cell: CellId) -> bool {
        self.decided.get(&cell).is_some_and(|decided| decided.is_lost)
    }

    /// What to tell the target of a move, if it has been decided. A move that has closed reads as
    /// cancelled, which is harmless: its target has confirmed the true decision and forgotten it.
    pub fn decision(&self, id: MoveId) -> Option<Decision> {
        let is_decided = self.decided.get(&id.target).is_some_and(|it| it.contains(id.number));
        let released = self.outgoing.get(&id).map(|outgoing| outgoing.decision.clone());
        released.or(is_decided.then_some(Decision::CANCELLED))
    }
}

impl Applier<'_> {
    /// Gives up those of `items` that still have the offered version, while permits last.
    pub(super) fn release(
        &mut self,
        request: Request,
        items: Vec<(Bytes, u64)>,
        granted_total: u64,
    ) -> Applied {
        self.decide(request, |applier| {
            let permits = &mut applier.state.totals.permits;
            permits.granted_total = permits.granted_total.max(granted_total);
            let (mut positions, mut released, mut kept) = (Vec::new(), Vec::new(), Vec::new());
            for (position, (key, version)) in (0..).zip(items) {
                let copy = applier.copy_if_doubted(&key);
                if let Some(epoch) = applier.release_item(request.id, ItemKey::new(&key), version) {
                    positions.push(position);
                    released.push((key, epoch));
                    kept.extend(copy);
                }
            }
            (Outgoing { decision: Decision::Items(positions), released }, kept)
        })
    }

    fn copy_if_doubted(&self, key: &Bytes) -> Option<OfferedItem> {
        if !self.state.doubts.is_in_tail || planted::is_on(Bug::DropSalvagedRelease) {
            return None;
        }
        let item = State::header(self.table, ItemKey::new(key))?.owned()?;
        self.state.offered(self.table, key, item.tag)
    }

    /// Returns the item's epoch at the target, if it was released.
    fn release_item(&mut self, id: MoveId, key: ItemKey<'_>, version: u64) -> Option<u64> {
        let item = State::header(self.table, key).and_then(Header::owned);
        let Some(item) =
            item.filter(|item| item.version == version || planted::is_on(Bug::ReleaseChangedItem))
        else {
            probe::hit("cell: a changed item stayed");
            return None;
        };
        if self.state.shares.locks().has(key.bytes) && !planted::is_on(Bug::ReleaseLockedItem) {
            probe::hit("cell: a locked item stayed");
            return None;
        }
        if self.state.flushes.hold(key.bytes) || self.state.flushes.doom(key.bytes, item) {
            return None;
        }
        let (is_cut, permits) = (self.state.awaits_confirmation(), &mut self.state.totals.permits);
        // A target that is salvaged may install that key's part again, and would then have no pointer to it.
        if is_cut || self.state.slots.is_arriving(key) || permits.free(0) == 0 {
            return None;
        }
        permits.moved_total += 1;
        let epoch = self.state.lifted(item.epoch) + 1;
        let pointer = Pointer { cell: id.target, epoch, proof: Some(id) };
        self.replace_known(key, Some(Header::Owned(item)), Some(Record::Pointer(pointer)));
        Some(pointer.epoch)
    }

    /// Gives a move the decision that `judge` reaches, unless it already has one. That also gives the items to
    /// keep if the decision is doubted.
    pub(super) fn decide(
        &mut self,
        request: Request,
        judge: impl FnOnce(&mut Self) -> (Outgoing, Vec<OfferedItem>),
    ) -> Applied {
        let Request { id, oldest_open, .. } = request;
        assert_ne!(id.target, self.state.id, "a move goes to another cell");
        let decided = self.state.decided.entry(id.target).or_default();
        if decided.contains(id.number) {
            probe::hit("cell: a second decision was ignored");
            return Applied::Decided(id);
        }
        decided.insert(id.number, oldest_open);
        layout::save(self.table, Section::Decided, id.target, decided);
        // A recovery rebuilds the directories from the owners' announcements, so no owner may
        // change.
        let (outgoing, kept) = if self.state.totals.recovery.is_under_way() {
            (Outgoing::CANCELLED, Vec::new())
        } else {
            judge(self)
        };
        if outgoing.decision == Decision::CANCELLED {
            self.state.totals.moves_cancelled += 1;
        } else {
            layout::save(self.table, Section::Outgoing, id, &outgoing);
            self.state.outgoing.insert(id, outgoing);
            if self.state.doubts.is_in_tail {
                self.doubt(id, kept);
            }
        }
        Applied::Decided(id)
    }

    /// Cancels every move between this cell and a lost one that has not been released, for ever.
    pub(super) fn write_off(&mut self, lost: CellId) {
        let decided = Decided { is_lost: true, ..Decided::default() };
        layout::save(self.table, Section::Decided, lost, &decided);
        self.state.decided.insert(lost, decided);
        // A staged value may have been overwritten at its source, so it can't be kept.
        let staged = self.state.incoming.iter().filter(|(_, incoming)| incoming.source == lost);
        for number in Vec::from_iter(staged.map(|(&number, _)| number)) {
            self.settle(number, Decision::CANCELLED);
        }
    }

    /// Forgets a move, and drops its pointers except where they are this home's directory.
    pub(super) fn close(&mut self, id: MoveId) {
        self.end_parts(id);
        self.end_doubt(id);
        let Some(outgoing) = self.state.outgoing.remove(&id) else { return };
        layout::remove(self.table, Section::Outgoing, id);
        for (key, epoch) in &outgoing.released {
            let key = ItemKey::new(key);
            if !self.state.keeps_directory(key)
                && let old @ Some(Header::Pointer(pointer)) = State::header(self.table, key)
                && pointer.epoch == *epoch
            {
                self.replace_known(key, old, None);
            }
        }
    }
}

/// What a home is told of an item that is at `cell` with this epoch.
pub fn settled_pointer(cell: CellId, epoch: u64) -> Pointer {
    Pointer { cell, epoch, proof: None }
}
