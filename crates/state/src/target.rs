//! The target's steps of a move: Stage and Settle.
//!
//! Staging an offer makes it a move, and gives it a number that is never used again. From then on
//! the target must find out how the move ended. A staged item counts toward capacity, and isn't
//! served until it has been adopted. It is dropped only on the source's decision, never on a
//! timeout: the source may have released it.
//!
//! An offer that arrives twice may be staged twice, as two moves. At most one of them is released,
//! because the Release changes what the other is conditional on.

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::probe;
use huddle_wire::moves::{
    Decision, Handover, OfferId, OfferedItem, Payload, Request, StagedContents,
};
use huddle_wire::{CellId, KeyHash, MoveId};
use serde::{Deserialize, Serialize};

use super::layout::{self, Item, ItemKey, Record, Section, charge_bytes};
use super::{Applied, Applier, Phase, State};

/// A move to this cell that is staged and has not settled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Incoming {
    pub source: CellId,
    pub offer: OfferId,
    pub staged: Staged,
}

/// What a move holds at its target.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Staged {
    /// A decision names items by their positions here. One that a client's proof has adopted early
    /// leaves a gap.
    Items(Vec<Option<OfferedItem>>),
    /// Room for the directory of some slots.
    Slots(Handover),
}

impl Incoming {
    pub fn offered_items(&self) -> impl Iterator<Item = &OfferedItem> {
        let offered_items =
            if let Staged::Items(offered_items) = &self.staged { &offered_items[..] } else { &[] };
        offered_items.iter().flatten()
    }

    /// What it counts toward capacity.
    pub fn bytes(&self) -> u64 {
        match self.staged {
            Staged::Items(_) => self.offered_items().map(offered_bytes).sum(),
            Staged::Slots(handover) => handover.reserve_bytes,
        }
    }
}

pub fn offered_bytes(offered: &OfferedItem) -> u64 {
    charge_bytes(&offered.key, offered.value.as_deref())
}

impl State {
    /// The item that the move `id` has staged here under `key`.
    pub fn staged(&self, id: MoveId, key: &[u8]) -> Option<Item<'_>> {
        let incoming = self.incoming.get(&id.number).filter(|_| id.target == self.id)?;
        incoming
            .offered_items()
            .find(|offered| offered.key == key)
            .map(|offered| as_item(offered, 0))
    }

    /// What to ask of the source of a staged move. Gaps shift the items' positions, but there are
    /// none until the source has decided, and after that it ignores the list.
    pub fn release_request(&self, number: u64) -> (Request, StagedContents) {
        let incoming = &self.incoming[&number];
        let mut same_source = self.incoming.iter().filter(|(_, it)| it.source == incoming.source);
        let oldest_open = same_source.next().map_or(number, |(&oldest, _)| oldest);
        let contents = match incoming.staged {
            Staged::Items(_) => StagedContents::Items(
                incoming.offered_items().map(|it| (it.key.clone(), it.version)).collect(),
            ),
            Staged::Slots(handover) => StagedContents::Slots(handover),
        };
        let id = MoveId { target: self.id, number };
        (Request { id, offer: incoming.offer, oldest_open }, contents)
    }
}

fn as_item(offered: &OfferedItem, version: u64) -> Item<'_> {
    Item { epoch: offered.epoch, version, tag: offered.tag, value: offered.value.as_deref() }
}

impl Applier<'_> {
    pub(super) fn stage(
        &mut self,
        source: CellId,
        offer: OfferId,
        payload: Payload,
        room_bytes: u64,
    ) -> Applied {
        let staged = match payload {
            _ if self.state.totals.phase != Phase::Founded || self.state.is_lost(source) => None,
            Payload::Items(_) if self.state.is_stilled() => None,
            Payload::Items(mut offered_items) => {
                offered_items.retain(|offered| !self.state.flushes.hold(&offered.key));
                offered_items.retain(|offered| self.reserve(offered_bytes(offered), room_bytes));
                let any = !offered_items.is_empty();
                any.then(|| Staged::Items(offered_items.into_iter().map(Some).collect()))
            }
            Payload::Slots(handover) => {
                self.reserve(handover.reserve_bytes, room_bytes).then_some(Staged::Slots(handover))
            }
        };
        let number = staged.map(|staged| {
            self.state.totals.moves_staged += 1;
            let number = self.state.totals.moves_staged;
            let incoming = Incoming { source, offer, staged };
            for offered in incoming.offered_items() {
                self.state.changes.note_staged(self.index, KeyHash::of(&offered.key));
            }
            layout::save(self.table, Section::Incoming, number, &incoming);
            self.state.incoming.insert(number, incoming);
            number
        });
        Applied::Staged { source, offer, number }
    }

    fn reserve(&mut self, bytes: u64, room_bytes: u64) -> bool {
        if !self.fits(bytes, room_bytes) && !planted::is_on(Bug::StageBeyondCapacity) {
            probe::hit("cell: payload found no room");
            return false;
        }
        self.state.totals.stage(bytes);
        true
    }

    pub(super) fn unreserve(&mut self, bytes: u64) {
        self.state.totals.bytes -= bytes;
        self.state.totals.staged_bytes -= bytes;
    }

    /// Adopts what the source released, and drops the rest of the move.
    pub(super) fn settle(&mut self, number: u64, decision: Decision) -> Applied {
        let Some(incoming) = self.state.incoming.remove(&number) else { return Applied::Done };
        layout::remove(self.table, Section::Incoming, number);
        self.unreserve(incoming.bytes());
        let border = self.take_border(number);
        if decision != Decision::CANCELLED {
            self.note_adopted(number);
        }
        match (incoming.staged, decision) {
            (Staged::Slots(_), Decision::Slots(directory)) => self.install(directory, None),
            (Staged::Slots(_), Decision::SlotsInParts { directory, .. }) => {
                self.set_side(directory.slots, None);
                self.install(directory, border.and_then(|it| it.last).as_deref());
            }
            (Staged::Items(mut offered_items), Decision::Items(positions)) => {
                let released =
                    positions.iter().filter_map(|&at| offered_items.get_mut(at as usize)?.take());
                released.for_each(|offered| self.own(&offered, incoming.source));
            }
            // Only a source that was lost or salvaged leaves parts behind, so a recovery follows.
            _ => border.iter().for_each(|border| {
                self.give_up_side(border.slots);
                self.sweep_slots(border.slots);
            }),
        }
        Applied::Settled(number)
    }

    pub(super) fn adopt_for_readers(&mut self, items: &[(MoveId, Bytes)]) -> Applied {
        for (id, key) in items {
            if self.state.staged(*id, key).is_some() {
                self.adopt(*id, ItemKey::new(key));
            }
        }
        Applied::Done
    }

    /// Adopts one staged item ahead of its move's Settle, because a client has proof of its
    /// Release.
    pub(super) fn adopt(&mut self, id: MoveId, key: ItemKey<'_>) {
        let incoming = self.state.incoming.get_mut(&id.number).expect("the item is staged");
        let Staged::Items(offered_items) = &mut incoming.staged else {
            unreachable!("it has the item")
        };
        let offered = offered_items.iter_mut().find_map(|it| it.take_if(|it| it.key == key.bytes));
        let offered = offered.expect("the item is staged");
        layout::save(self.table, Section::Incoming, id.number, incoming);
        let source = incoming.source;
        self.note_adopted(id.number);
        self.unreserve(offered_bytes(&offered));
        self.own(&offered, source);
    }

    fn own(&mut self, offered: &OfferedItem, source: CellId) {
        let key = ItemKey::new(&offered.key);
        self.replace(key, Some(Record::Owned(as_item(offered, self.index))));
        self.state.arrivals.note(self.index, key.hash, source, offered.version);
        self.arrived.push((key.hash, offered.tag));
    }
}
