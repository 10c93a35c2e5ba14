//! The target's entries of a move: Stage and Settle.
//!
//! A staged item counts toward capacity and isn't served without proof of its Release. It is
//! dropped only on a committed verdict, never on a timeout: the source may have let go of it.

use std::collections::BTreeSet;

use bytes::Bytes;
use huddle_wire::moves::{Cargo, Parcel, Verdict};
use huddle_wire::planted::{self, Bug};
use huddle_wire::{MoveId, probe};
use serde::{Deserialize, Serialize};

use super::layout::{self, Item, ItemKey, Record, Section, charge_bytes};
use super::{Applied, Applier, Life, State};

/// A move to this cell.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Incoming {
    /// The keys that were staged, with their positions in the move.
    pub items: Vec<(u32, Bytes)>,
    /// Room kept for the directory of some slots.
    pub reserve_bytes: u64,
}

impl Incoming {
    pub fn positions(&self) -> Vec<u32> {
        self.items.iter().map(|&(position, _)| position).collect()
    }
}

/// The moves from one source that have settled here. A late offer must not stage them again,
/// because no verdict would ever follow.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Finished {
    all_below: u64,
    others: BTreeSet<u64>,
}

impl State {
    pub fn has_settled(&self, id: MoveId) -> bool {
        let finished = self.finished.get(&id.source);
        finished.is_some_and(|moves| id.index < moves.all_below || moves.others.contains(&id.index))
    }
}

impl Applier<'_> {
    pub(super) fn stage(&mut self, id: MoveId, cargo: Cargo, room_bytes: u64) -> Applied {
        if let Some(incoming) = self.state.incoming.get(&id) {
            return Applied::Staged(incoming.positions());
        }
        if self.state.has_settled(id) || self.state.totals.life != Life::Founded {
            probe::hit("cell: a late offer was refused");
            return Applied::Done;
        }
        let mut incoming = Incoming::default();
        match cargo {
            Cargo::Items(parcels) => {
                let mut keys = BTreeSet::new();
                for parcel in &parcels {
                    if !keys.contains(&parcel.key) && self.stage_item(id, parcel, room_bytes) {
                        keys.insert(&parcel.key);
                        incoming.items.push((parcel.position, parcel.key.clone()));
                    }
                }
            }
            Cargo::Slots { reserve_bytes } => {
                if self.reserve(reserve_bytes, room_bytes) {
                    incoming.reserve_bytes = reserve_bytes;
                }
            }
        }
        if incoming.items.is_empty() && incoming.reserve_bytes == 0 {
            return Applied::Done;
        }
        let positions = incoming.positions();
        layout::save(self.table, Section::Incoming, id, &incoming);
        self.state.incoming.insert(id, incoming);
        Applied::Staged(positions)
    }

    fn stage_item(&mut self, id: MoveId, parcel: &Parcel, room_bytes: u64) -> bool {
        let (key, value) = (ItemKey::new(&parcel.key), parcel.value.as_deref());
        if !self.reserve(charge_bytes(key.bytes, value), room_bytes) {
            return false;
        }
        let item = Item { epoch: parcel.epoch, version: 0, mark: parcel.mark, value };
        key.staged_by(id, |name| self.table.put(name, Record::Owned(item).encode()));
        true
    }

    fn reserve(&mut self, bytes: u64, room_bytes: u64) -> bool {
        if !self.fits(bytes, room_bytes) && !planted::is_on(Bug::StageBeyondCapacity) {
            probe::hit("cell: cargo found no room");
            return false;
        }
        self.state.totals.bytes += bytes;
        self.state.totals.staged_bytes += bytes;
        true
    }

    fn unreserve(&mut self, bytes: u64) {
        self.state.totals.bytes -= bytes;
        self.state.totals.staged_bytes -= bytes;
    }

    pub(super) fn settle(&mut self, id: MoveId, verdict: Verdict, oldest_open: u64) {
        let finished = self.state.finished.entry(id.source).or_default();
        finished.all_below = finished.all_below.max(oldest_open);
        finished.others.insert(id.index);
        finished.others = finished.others.split_off(&finished.all_below);
        layout::save(self.table, Section::Finished, id.source, finished);

        let Some(incoming) = self.state.incoming.remove(&id) else { return };
        layout::remove(self.table, Section::Incoming, id);
        self.unreserve(incoming.reserve_bytes);
        let released = match verdict {
            Verdict::Items(positions) => BTreeSet::from_iter(positions),
            Verdict::Slots(directory) => return self.install(directory),
        };
        for (position, key) in &incoming.items {
            if released.contains(position) {
                self.adopt(id, ItemKey::new(key));
            } else {
                self.unstage(id, ItemKey::new(key));
            }
        }
    }

    /// Makes a staged item an owned one, unless a writer's proof has done so already.
    pub(super) fn adopt(&mut self, id: MoveId, key: ItemKey<'_>) {
        let Some(stored) = self.unstage(id, key) else { return };
        let staged = Record::decode(&stored).owned().expect("only items are staged");
        self.replace(key, Some(Record::Owned(Item { version: self.index, ..staged })));
        self.arrived.push((key.hash, staged.mark));
    }

    fn unstage(&mut self, id: MoveId, key: ItemKey<'_>) -> Option<Vec<u8>> {
        let stored = key.staged_by(id, |name| self.table.get(name))?.to_vec();
        key.staged_by(id, |name| self.table.delete(name));
        self.unreserve(charge_bytes(key.bytes, Record::decode(&stored).value()));
        Some(stored)
    }
}
