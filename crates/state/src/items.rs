//! Finding an item, and replacing its record while keeping the totals and indexes true.
//!
//! Invariant: every record is written through `replace_known`, which updates the totals, the key
//! counts, the pages and the indexes with it. It doesn't check capacity: its callers do.

use bytes::Bytes;
use huddle_store::Table;
use huddle_wire::data::Redirect;
use huddle_wire::moves::{OfferedItem, Pointer};
use huddle_wire::policy::PlacementTag;
use huddle_wire::{CellId, KeyHash, MoveId};

use super::layout::{Header, Item, ItemHeader, ItemKey, Record, Section, charge_bytes, scan_keys};
use super::slots::{SlotRole, Slots};
use super::{Applier, PageReader, State};

/// A look-up by hash alone gives up after this many keys with that hash. Guessed: only a client
/// that chooses colliding keys makes more than two.
const COLLIDING_KEYS_MAX: usize = 8;

/// What a cell can say about a key that it has no item of its own for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Location<'a> {
    /// It owns the item, as the proof shows, but still holds it as staged by this move.
    Released(MoveId, Item<'a>),
    /// It is the home, and the key doesn't exist.
    Absent,
    Elsewhere(Redirect),
}

impl State {
    /// The encoded record of a key, with its whole item.
    pub fn copy_of_record(table: &dyn Table, key: ItemKey<'_>) -> Option<Bytes> {
        let record = key.within(Section::Records, |name| table.get(name))?;
        Some(PageReader::new(table, key).whole_record(record))
    }

    /// An owned item as it is offered to another cell, where it is to have `tag`.
    pub fn offered(
        &self,
        table: &dyn Table,
        key: &Bytes,
        tag: PlacementTag,
    ) -> Option<OfferedItem> {
        let record = Self::copy_of_record(table, ItemKey::new(key))?;
        let Item { epoch, version, value, .. } = Record::decode(&record).owned()?;
        let (epoch, value) = (self.lifted(epoch) + 1, value.map(|value| record.slice_ref(value)));
        Some(OfferedItem { key: key.clone(), value, version, epoch, tag })
    }

    /// A record without its value, which isn't read.
    pub fn header(table: &dyn Table, key: ItemKey<'_>) -> Option<Header> {
        key.within(Section::Records, |name| table.head(name)).map(Header::decode)
    }

    /// Calls `then` with an owned item that has this hash, if there is one. It may miss one
    /// among many colliding keys, so only placement may use it.
    pub fn with_owned<T>(
        table: &dyn Table,
        hash: KeyHash,
        then: impl Fn(ItemKey<'_>, ItemHeader) -> T,
    ) -> Option<T> {
        let (mut result, mut looked_at) = (None, 0);
        scan_keys(table, Section::Records, hash, |key, head| {
            if key.hash == hash {
                result = Header::decode(head).owned().map(|item| then(key, item));
            }
            looked_at += 1;
            key.hash == hash && result.is_none() && looked_at < COLLIDING_KEYS_MAX
        });
        result
    }

    /// Looks up a key whose item the cell doesn't hold as its own. `proof` is a move that is known
    /// to have released it to this cell.
    #[inline]
    pub fn find_unowned(
        &self,
        table: &dyn Table,
        key: ItemKey<'_>,
        proof: Option<MoveId>,
    ) -> Location<'_> {
        self.find_unowned_with(Self::header(table, key), key, proof)
    }

    /// The same, for a caller that has just looked the key's record up.
    pub fn find_unowned_with(
        &self,
        header: Option<Header>,
        key: ItemKey<'_>,
        proof: Option<MoveId>,
    ) -> Location<'_> {
        let pointer = header.and_then(Header::pointer);
        let staged = |id| self.staged(id, key.bytes);
        Location::of_unowned(self.id, &self.slots, key, pointer, proof, staged)
    }
}

impl<'t> Location<'t> {
    /// For a key under which the cell `id` has this pointer, or else no record. `staged` gives
    /// the item that a move has staged under that key.
    pub fn of_unowned(
        id: CellId,
        slots: &Slots,
        key: ItemKey<'_>,
        pointer: Option<Pointer>,
        proof: Option<MoveId>,
        staged: impl Fn(MoveId) -> Option<Item<'t>>,
    ) -> Self {
        // A new home may have been handed a pointer to itself, for an item that it has only staged.
        let own_proof = pointer.filter(|pointer| pointer.cell == id).and_then(|p| p.proof);
        for id in proof.into_iter().chain(own_proof) {
            if let Some(item) = staged(id) {
                return Self::Released(id, item);
            }
        }
        Self::Elsewhere(match (pointer, slots.role(key.hash.slot())) {
            (Some(pointer), _) => Redirect::Moved { cell: pointer.cell, proof: pointer.proof },
            (None, _) if slots.is_home_of(key) => return Self::Absent,
            (None, Some(SlotRole::GoneTo(cell))) => Redirect::HomeMoved(cell),
            (None, _) => Redirect::AskHome,
        })
    }
}

impl Applier<'_> {
    /// Replaces whatever the cell holds under `key`. The caller has checked that it fits.
    pub(super) fn replace(&mut self, key: ItemKey<'_>, new: Option<Record<'_>>) {
        self.replace_known(key, State::header(self.table, key), new);
    }

    /// The same, for a caller that has just looked up the `old` record.
    pub(super) fn replace_known(
        &mut self,
        key: ItemKey<'_>,
        old: Option<Header>,
        new: Option<Record<'_>>,
    ) {
        self.keep_old_value(key, old);
        self.note_written(key, old, new);
        if old.and_then(Header::owned).is_some_and(|item| item.version == self.index) {
            self.state.arrivals.note_changed(self.index, key.hash);
        }
        let head = self.replace_pages(key, old, new.and_then(Record::value));
        let new = match (new, &head) {
            (Some(Record::Owned(item)), Some(head)) => {
                Some(Record::Owned(Item { value: Some(head), ..item }))
            }
            _ => new,
        };
        let at_home = self.state.keeps_directory(key);
        // A tombstone stops a home's pointer from dangling, or keeps a key here for a share that is yet to write it.
        let is_needed =
            || !at_home || self.state.is_leaving(key) && self.state.shares.claims.has(key.bytes);
        let dropped =
            new.and_then(Record::owned).filter(|item| item.value.is_none() && !is_needed());
        let totals = &mut self.state.totals;
        if let Some(item) = dropped {
            totals.epoch_floor = totals.epoch_floor.max(item.epoch);
        }
        let new = new.filter(|_| dropped.is_none());
        if at_home && new.is_none() {
            self.state.changes.note_deleted(self.index, key.hash);
        }

        let old_bytes = old.map_or(0, |header| header.charge_bytes(key.bytes));
        let new_bytes = new.map_or(0, |record| charge_bytes(key.bytes, record.value()));
        totals.bytes = totals.bytes - old_bytes + new_bytes;
        self.state.shares.claims.note_record(totals, key.bytes, new_bytes);
        let was_live = old.and_then(Header::owned).map(|item| item.value_bytes.is_some());
        let now_live = new.and_then(Record::owned).map(|item| item.value.is_some());
        totals.items = totals.items - u64::from(was_live.is_some()) + u64::from(now_live.is_some());
        self.recount(key, old, new.map(Header::from));

        key.within(Section::Records, |name| match new {
            Some(record) => self.table.put(name, record.encode()),
            None => self.table.delete(name),
        });
        if at_home || was_live == now_live {
            return;
        }
        if (was_live, now_live) == (None, Some(true)) {
            // Only owned items are listed. Checking the indexes would be the most expensive part of
            // an arrival.
            let is_listed = |index| key.within(index, |name| self.table.get(name).is_some());
            debug_assert!(!is_listed(Section::Displaced) && !is_listed(Section::Homing));
            return key.within(Section::Displaced, |name| self.table.put(name, Vec::new()));
        }
        self.set_displaced(key, now_live.is_some());
        self.set_homing(key, now_live == Some(false));
    }

    pub(super) fn set_displaced(&mut self, key: ItemKey<'_>, listed: bool) {
        self.set_listed(Section::Displaced, key, listed);
    }

    pub(super) fn set_homing(&mut self, key: ItemKey<'_>, listed: bool) {
        let was_listed = self.set_listed(Section::Homing, key, listed);
        let homing = &mut self.state.totals.homing;
        *homing = *homing - u64::from(was_listed) + u64::from(listed);
    }

    /// Returns whether the key was listed before.
    fn set_listed(&mut self, index: Section, key: ItemKey<'_>, listed: bool) -> bool {
        key.within(index, |name| {
            let was_listed = self.table.get(name).is_some();
            match (was_listed, listed) {
                (false, true) => self.table.put(name, Vec::new()),
                (true, false) => self.table.delete(name),
                _ => {}
            }
            was_listed
        })
    }
}
