//! A home's entries: keeping its pointers up to date, and handing slots to another cell.
//!
//! A handover carries only the slots' directory. Their items stay where they are, and those that
//! the old home owned follow by ordinary moves, within the budget. Between the old home's Release
//! and the new home's Settle the slots have no home, so nobody says "absent" for them.
//!
//! Nothing here reads a value, and each handover covers a bounded number of keys, or else one
//! crowded slot, whose directory travels in `parts`.

use std::collections::BTreeSet;

use bytes::Bytes;
use huddle_base::probe;
use huddle_store::Table;
use huddle_wire::limits::FRAME_BYTES_MAX;
use huddle_wire::moves::{Decision, Directory, Handover, Pointer, Request};
use huddle_wire::{CellId, KeyHash, Slot, SlotRange};

use super::layout::{
    self, Header, ItemKey, Record, Section, charge_bytes, scan_keys, scan_keys_after,
};
use super::slots::SlotRole;
use super::{Applied, Applier, Outgoing, State};

/// A handover ends with the slot in which it reaches this many keys. Guessed, so that applying one
/// of its entries takes milliseconds, and reads at most a few hundred pages from a cold disk.
const HANDOVER_KEYS_MAX: usize = 1024;
/// Room for keys that are created while a handover is offered. If more are, it is cancelled.
/// Guessed.
const HANDOVER_SLACK_BYTES: u64 = 256;
/// A directory travels in one frame, and its slots have no home until it has arrived. A slot whose
/// keys count for more than this is *crowded*. Logs depend on it. The frame needs room for the
/// reserve's slack, and for pointers that encode to nearly twice their charge.
const DIRECTORY_BYTES_MAX: u64 = 7 << 20;
const _: () = assert!(DIRECTORY_BYTES_MAX <= FRAME_BYTES_MAX as u64 / 16 * 7);
/// So is a slot with more keys than this. Derived: twice what a handover is meant to have.
const SLOT_KEYS_MAX: usize = 2 * HANDOVER_KEYS_MAX;
/// A handover that reserves more than this goes in parts.
pub(super) const WHOLE_RESERVE_BYTES_MAX: u64 =
    reserve_bytes(DIRECTORY_BYTES_MAX, HANDOVER_SLACK_BYTES);
/// A leader measures this many keys of a crowded slot in one turn. Guessed: a few milliseconds.
const MEASURED_KEYS_MAX: usize = 4096;

/// Why none of some slots can be handed over.
pub enum NoHandover {
    NotHeld,
    /// The first of them is crowded, and can only go alone.
    Crowded(Slot),
}

/// A crowded slot that is being measured for its handover.
#[derive(Debug)]
pub struct CrowdedSlot {
    pub slot: Slot,
    after: Option<Bytes>,
    bytes: u64,
}

impl CrowdedSlot {
    pub fn new(slot: Slot) -> Self {
        Self { slot, after: None, bytes: 0 }
    }

    /// Measures some more keys. After the last, it gives the slot's handover.
    pub fn measure(&mut self, table: &dyn Table) -> Option<Handover> {
        let (after, mut keys) = (self.after.take(), 0);
        let from = first_hash(self.slot);
        scan_keys_after(table, Section::Records, from, after.as_deref(), |key, _| {
            if key.hash.slot() != self.slot {
                return false;
            }
            (keys, self.bytes) = (keys + 1, self.bytes + charge_bytes(key.bytes, None));
            self.after = (keys == MEASURED_KEYS_MAX).then(|| Bytes::copy_from_slice(key.bytes));
            self.after.is_none()
        });
        let slots = SlotRange { first: self.slot, last: self.slot };
        let reserve_bytes = reserve_bytes(self.bytes, HANDOVER_SLACK_BYTES);
        self.after.is_none().then_some(Handover { slots, reserve_bytes })
    }
}

const fn reserve_bytes(directory_bytes: u64, slack_bytes: u64) -> u64 {
    directory_bytes + directory_bytes / 8 + slack_bytes
}

/// The first of `wanted` that one handover can carry, and the room that their directory needs.
/// Each of the `failures` before it makes it smaller, in case the target had too little room.
pub fn plan_handover(
    state: &State,
    table: &dyn Table,
    wanted: SlotRange,
    failures: u32,
) -> Result<Handover, NoHandover> {
    let overlaps = |run: &SlotRange| run.first <= wanted.last && wanted.first <= run.last;
    let run = state.slots.held().map(|(run, _)| run).find(overlaps).ok_or(NoHandover::NotHeld)?;
    let slots = SlotRange { first: run.first.max(wanted.first), last: run.last.min(wanted.last) };
    let keys_max = (HANDOVER_KEYS_MAX / 8_usize.saturating_pow(failures)).max(1);
    let (slots, bytes) = match measure_directory(table, slots, keys_max) {
        Err(oversized) if oversized > slots.first => {
            measure_directory(table, SlotRange { last: Slot(oversized.0 - 1), ..slots }, keys_max)
        }
        measured => measured,
    }
    .map_err(NoHandover::Crowded)?;
    let slack_bytes = HANDOVER_SLACK_BYTES.min(state.totals.capacity_bytes / 16 + 1);
    Ok(Handover { slots, reserve_bytes: reserve_bytes(bytes, slack_bytes) })
}

/// Cuts `slots` short after enough keys, and returns what their directory counts for, or else the
/// slot that takes it past a limit.
fn measure_directory(
    table: &dyn Table,
    mut slots: SlotRange,
    keys_max: usize,
) -> Result<(SlotRange, u64), Slot> {
    let (mut keys, mut slot_keys, mut bytes, mut slot) = (0, 0, 0, slots.first);
    let fits = |slot_keys, bytes| slot_keys <= SLOT_KEYS_MAX && bytes <= DIRECTORY_BYTES_MAX;
    scan_keys(table, Section::Records, first_hash(slots.first), |key, _| {
        let inside = slots.contains(key.hash.slot());
        if inside {
            slot_keys = if key.hash.slot() == slot { slot_keys + 1 } else { 1 };
            (keys, slot) = (keys + 1, key.hash.slot());
            bytes += charge_bytes(key.bytes, None);
            if keys == keys_max {
                slots.last = slot;
            }
        }
        inside && fits(slot_keys, bytes)
    });
    if fits(slot_keys, bytes) { Ok((slots, bytes)) } else { Err(slot) }
}

pub(super) fn first_hash(slot: Slot) -> KeyHash {
    KeyHash(u64::from(slot.0) << 48)
}

impl Applier<'_> {
    /// Only ever replaces a pointer of a lower epoch: anything else here is newer than the message.
    pub(super) fn repoint(&mut self, source: CellId, pointers: Vec<(Bytes, Pointer)>) -> Applied {
        let (mut keys, mut homes) = (Vec::new(), Vec::new());
        for (name, new) in pointers {
            let key = ItemKey::new(&name);
            match self.state.slots.role(key.hash.slot()) {
                Some(SlotRole::Home { .. }) => {
                    match State::header(self.table, key) {
                        old @ Some(Header::Pointer(pointer)) if pointer.epoch < new.epoch => {
                            self.replace_known(key, old, Some(Record::Pointer(new)));
                        }
                        _ => probe::hit("cell: a home ignored an old pointer"),
                    }
                    keys.push((name, new.epoch));
                }
                Some(SlotRole::GoneTo(cell)) => homes.push((key.hash, cell)),
                None => {}
            }
        }
        Applied::Repointed { source, keys, homes }
    }

    pub(super) fn release_slots(
        &mut self,
        request: Request,
        handover: Handover,
        is_crowded: bool,
    ) -> Applied {
        let Handover { slots, reserve_bytes } = handover;
        let is_in_parts = is_crowded || reserve_bytes > WHOLE_RESERVE_BYTES_MAX;
        self.decide(request, |applier| {
            let pointers = if !applier.pin_locked_keys(|key| slots.contains(key.hash.slot())) {
                None
            } else if is_in_parts {
                Some(Vec::new())
            } else {
                applier.directory(slots, reserve_bytes)
            };
            let Some((handover_count, pointers)) =
                applier.state.slots.handover_count(slots).zip(pointers)
            else {
                probe::hit("cell: a handover was cancelled at its Release");
                return (Outgoing::CANCELLED, Vec::new());
            };
            applier.set_role(slots, SlotRole::GoneTo(request.id.target));
            for (key, _) in &pointers {
                applier.stop_being_home(ItemKey::new(key));
            }
            let epoch_floor = applier.state.totals.epoch_floor;
            let directory =
                Directory { slots, handover_count: handover_count + 1, epoch_floor, pointers };
            let decision = if is_in_parts {
                applier.begin_parts(request.id, slots);
                Decision::SlotsInParts { directory, parts: None }
            } else {
                Decision::Slots(directory)
            };
            (Outgoing { decision, released: Vec::new() }, Vec::new())
        })
    }

    pub(super) fn stop_being_home(&mut self, key: ItemKey<'_>) {
        if State::header(self.table, key).and_then(Header::owned).is_some() {
            self.set_displaced(key, true);
            self.set_homing(key, true);
        } else {
            self.replace(key, None);
        }
    }

    /// Becomes the home of a directory's slots. The keys up to `after` came in parts before.
    pub(super) fn install(&mut self, directory: Directory, after: Option<&[u8]>) {
        probe::hit("cell: it became the home of more slots");
        let totals = &mut self.state.totals;
        totals.epoch_floor = totals.epoch_floor.max(directory.epoch_floor);
        self.set_role(directory.slots, SlotRole::Home { handover_count: directory.handover_count });
        self.merge(self.pointers(directory.slots, after, |_| true), &directory.pointers);
    }

    /// Takes the old home's `pointers` for a range of keys, in which it has the records `own`. Those
    /// are newer where it owns the item, or has released it since the old home last heard.
    pub(super) fn merge(&mut self, own: Vec<(Bytes, Pointer)>, pointers: &[(Bytes, Pointer)]) {
        let known: BTreeSet<_> = pointers.iter().map(|(key, _)| key).collect();
        // Its records are of the directory's keys, or are pointers kept for its own open moves.
        for (key, _) in own {
            if !known.contains(&key) {
                probe::hit("cell: a new home dropped a pointer to a deleted key");
                let key = ItemKey::new(&key);
                self.set_displaced(key, false);
                self.set_homing(key, false);
                self.replace(key, None);
            }
        }
        for (key, pointer) in pointers {
            let key = ItemKey::new(key);
            match State::header(self.table, key) {
                Some(Header::Owned(item)) => {
                    let tombstone = item.value_bytes.is_none().then_some(layout::Item {
                        epoch: item.epoch,
                        version: item.version,
                        tag: item.tag,
                        value: None,
                    });
                    self.set_displaced(key, false);
                    self.set_homing(key, false);
                    if let Some(tombstone) = tombstone {
                        // Writing a tombstone at its home drops it.
                        self.replace(key, Some(Record::Owned(tombstone)));
                    }
                }
                Some(Header::Pointer(own)) if own.epoch >= pointer.epoch => {}
                _ => self.replace(key, Some(Record::Pointer(*pointer))),
            }
        }
    }

    /// Where this cell takes each key of `slots` to be; none if that counts for over `bytes_max`.
    fn directory(&self, slots: SlotRange, bytes_max: u64) -> Option<Vec<(Bytes, Pointer)>> {
        let mut bytes = 0;
        let pointers = self.pointers(slots, None, |key| {
            bytes += charge_bytes(key.bytes, None);
            bytes <= bytes_max
        });
        (bytes <= bytes_max).then_some(pointers)
    }

    /// The same for the keys beyond `after`, up to the first that it doesn't want.
    pub(super) fn pointers(
        &self,
        slots: SlotRange,
        after: Option<&[u8]>,
        mut wants: impl FnMut(ItemKey<'_>) -> bool,
    ) -> Vec<(Bytes, Pointer)> {
        let (mut pointers, from) = (Vec::new(), first_hash(slots.first));
        scan_keys_after(self.table, Section::Records, from, after, |key, head| {
            let is_wanted = slots.contains(key.hash.slot()) && wants(key);
            if is_wanted {
                let pointer = match Header::decode(head) {
                    Header::Pointer(pointer) => pointer,
                    Header::Owned(item) => {
                        Pointer { cell: self.state.id, epoch: item.epoch, proof: None }
                    }
                };
                pointers.push((Bytes::copy_from_slice(key.bytes), pointer));
            }
            is_wanted
        });
        pointers
    }

    pub(super) fn set_role(&mut self, slots: SlotRange, role: SlotRole) {
        self.state.slots.set(slots, role);
        self.state.changes.note_all(self.index);
        layout::save(self.table, Section::Slots, (), &self.state.slots);
    }
}
