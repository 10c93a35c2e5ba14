//! The source's entries of a move: Begin, Release and Close.
//!
//! Applying a Release is the instant at which ownership changes. An item written since its Begin
//! stays, so a write needn't wait for a move.

use bytes::Bytes;
use huddle_store::Table;
use huddle_wire::moves::{Cargo, Parcel, Pointer, Verdict};
use huddle_wire::planted::{self, Bug};
use huddle_wire::policy::{Mark, Reason};
use huddle_wire::{CellId, KeyHash, MoveId, SlotRange, probe};
use serde::{Deserialize, Serialize};

use super::layout::{self, Header, ItemKey, Record, Section};
use super::{Applied, Applier, State};

/// A move from this cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Outgoing {
    pub target: CellId,
    pub reason: Reason,
    pub shipment: Shipment,
    /// Set once, and kept until the target and the homes have confirmed it.
    pub verdict: Option<Verdict>,
}

/// What a move set out to carry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Shipment {
    Items(Vec<Leaving>),
    Slots { slots: SlotRange, reserve_bytes: u64 },
}

/// An item as it was at Begin. Each holds a permit until the verdict.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Leaving {
    pub key: Bytes,
    version: u64,
    /// The epoch and the mark that it will have at the target.
    epoch: u64,
    mark: Mark,
}

impl Outgoing {
    pub fn items(&self) -> &[Leaving] {
        match &self.shipment {
            Shipment::Items(items) => items,
            Shipment::Slots { .. } => &[],
        }
    }

    /// What to offer the target: the items that are still as they were at Begin.
    pub fn cargo(&self, table: &dyn Table) -> Cargo {
        if let Shipment::Slots { reserve_bytes, .. } = self.shipment {
            return Cargo::Slots { reserve_bytes };
        }
        let parcels = (0..).zip(self.items()).filter_map(|(position, leaving)| {
            let item = State::record(table, ItemKey::new(&leaving.key))?.owned()?;
            (item.version == leaving.version).then(|| Parcel {
                position,
                key: leaving.key.clone(),
                value: item.value.map(Bytes::copy_from_slice),
                epoch: leaving.epoch,
                mark: leaving.mark,
            })
        });
        Cargo::Items(parcels.collect())
    }

    /// The items that the verdict released, each with a pointer to its new owner.
    pub fn released(&self) -> impl Iterator<Item = (&Bytes, Pointer)> {
        let positions = match &self.verdict {
            Some(Verdict::Items(positions)) => positions.as_slice(),
            _ => &[],
        };
        positions.iter().map(|&position| {
            let leaving = &self.items()[position as usize];
            (&leaving.key, Pointer { cell: self.target, epoch: leaving.epoch, proof: None })
        })
    }
}

impl State {
    /// The index of the oldest open move to `target`. It need no longer remember earlier ones.
    pub fn oldest_open_to(&self, target: CellId) -> Option<u64> {
        self.outgoing.iter().find(|(_, open)| open.target == target).map(|(&index, _)| index)
    }
}

impl Applier<'_> {
    pub(super) fn begin(
        &mut self,
        target: CellId,
        reason: Reason,
        items: Vec<(Bytes, Mark)>,
        granted_total: u64,
    ) -> Applied {
        let permits = &mut self.state.totals.permits;
        permits.granted_total = permits.granted_total.max(granted_total);
        let owned = items.into_iter().filter_map(|(key, mark)| {
            let item = State::header(self.table, ItemKey::new(&key))?.owned()?;
            Some(Leaving { version: item.version, epoch: item.epoch + 1, key, mark })
        });
        let leaving: Vec<_> = owned.take(permits.free(granted_total) as usize).collect();
        if leaving.is_empty() {
            return Applied::Done;
        }
        permits.in_use += leaving.len() as u64;
        self.open(Outgoing { target, reason, shipment: Shipment::Items(leaving), verdict: None })
    }

    pub(super) fn open(&mut self, outgoing: Outgoing) -> Applied {
        assert_ne!(outgoing.target, self.state.id, "a move goes to another cell");
        self.state.totals.moves_begun += 1;
        let index = self.state.totals.moves_begun;
        layout::save(self.table, Section::Outgoing, index, &outgoing);
        self.state.outgoing.insert(index, outgoing);
        Applied::Begun(index)
    }

    pub(super) fn release(&mut self, index: u64, staged: &[(u32, KeyHash)]) -> Applied {
        self.decide(index, |applier, outgoing| {
            let proof = Some(MoveId { source: applier.state.id, index });
            let mut released = Vec::new();
            for &(position, _) in staged {
                let leaving = &outgoing.items()[position as usize];
                let key = ItemKey::new(&leaving.key);
                let item = State::header(applier.table, key).and_then(Header::owned);
                let unchanged = item.is_some_and(|item| {
                    item.version == leaving.version || planted::is_on(Bug::ReleaseChangedItem)
                });
                if !unchanged {
                    probe::hit("cell: a changed item stayed");
                    continue;
                }
                let pointer = Pointer { cell: outgoing.target, epoch: leaving.epoch, proof };
                applier.replace(key, Some(Record::Pointer(pointer)));
                released.push(position);
            }
            let permits = &mut applier.state.totals.permits;
            permits.in_use -= outgoing.items().len() as u64;
            permits.moved_total += released.len() as u64;
            Verdict::Items(released)
        })
    }

    /// Gives a move the verdict that `judge` reaches, unless it already has one or has closed.
    pub(super) fn decide(
        &mut self,
        index: u64,
        judge: impl FnOnce(&mut Self, &Outgoing) -> Verdict,
    ) -> Applied {
        if self.state.outgoing.get(&index).is_none_or(|outgoing| outgoing.verdict.is_some()) {
            probe::hit("cell: a second verdict was ignored");
            return Applied::Done;
        }
        let mut outgoing = self.state.outgoing.remove(&index).expect("checked just above");
        outgoing.verdict = Some(judge(self, &outgoing));
        layout::save(self.table, Section::Outgoing, index, &outgoing);
        self.state.outgoing.insert(index, outgoing);
        Applied::Decided(index)
    }

    /// Forgets a move, and drops its pointers except where they are this home's directory.
    pub(super) fn close(&mut self, index: u64) {
        let Some(outgoing) = self.state.outgoing.remove(&index) else { return };
        assert!(outgoing.verdict.is_some(), "a move closes only after its verdict");
        layout::remove(self.table, Section::Outgoing, index);
        for (key, released) in outgoing.released() {
            let key = ItemKey::new(key);
            let still_ours = matches!(State::header(self.table, key),
                Some(Header::Pointer(pointer)) if pointer.epoch == released.epoch);
            if still_ours && !self.state.slots.is_home(key.hash.slot()) {
                self.replace(key, None);
            }
        }
    }
}
