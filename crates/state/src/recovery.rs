//! A cell's entries in the recovery from another cell's loss.
//!
//! A lost cell takes its items and its directory with it, and leaves wrong pointers in other homes:
//! to items that are gone, and to items that it had already passed on. Rather than work out which
//! pointers those are, every home rebuilds its whole directory from what the owners say.
//!
//! Invariants:
//! - From `Stop` until `Resume` the cell releases nothing, so what the owners have announced stays
//!   true.
//! - Announcements are kept apart from the directory, and change no answer until `Rebuild`.
//! - A slot's keys are called absent only after its `Rebuild`, which follows every announcement.
//! - Epochs that begin after a recovery are above all that began before it.

use bytes::Bytes;
use huddle_base::probe;
use huddle_store::Table;
use huddle_wire::moves::{Directory, Pointer};
use huddle_wire::recovery::{Progress, RecoveryStep};
use huddle_wire::{CellId, Slot, SlotRange};
use serde::{Deserialize, Serialize};

use super::home::first_hash;
use super::layout::{
    self, Header, ItemHeader, ItemKey, Section, charge_bytes, scan_keys, scan_keys_after,
};
use super::parts::Border;
use super::{Applier, PART_KEYS_MAX, ReconcileCommand, State};

/// A `Rebuild` ends with the slot in which it reaches this many records, or as many announcements.
/// Guessed, as for a handover.
const REBUILD_KEYS_MAX: usize = 1024;
/// Each recovery starts new epochs at a multiple of 2 to this power. Derived: an epoch rises by one
/// a move, and 65,535 recoveries stay below the highest epoch that a cell accepts.
pub(super) const EPOCH_BITS_PER_RECOVERY: u32 = 40;

/// The cell's part in the latest recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recovery {
    /// None before the first recovery, and once the cell has resumed.
    pub progress: Option<Progress>,
    /// The serial of the last recovery that it began.
    pub serial: u32,
    /// The slots up to this one have been rebuilt.
    pub rebuilt_through: Option<Slot>,
}

impl Recovery {
    pub fn is_under_way(&self) -> bool {
        self.progress.is_some()
    }

    fn has_finished_exactly(&self, serial: u32, finished: RecoveryStep) -> bool {
        self.progress == Some(Progress { serial, finished })
    }
}

/// A log entry of a recovery. One that comes out of turn does nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoveryCommand {
    /// Begins the recovery from the loss of these cells, which are all that were ever lost.
    Stop { lost: Vec<CellId> },
    /// Records that the cell has finished a later step.
    Finish(Progress),
    /// Keeps another cell's announcement.
    Note { serial: u32, owner: CellId, keys: Vec<(Bytes, u64)> },
    /// Becomes or stays the home of `slots`, with the directory that was announced.
    Rebuild { serial: u32, slots: SlotRange, handover_count: u32 },
    /// Lets moves go on.
    Resume { serial: u32 },
    /// What a recovery also needs after a salvage.
    Reconcile(ReconcileCommand),
    /// The `RebuildPart` of formats 7 and 8, which let an earlier owner outdo this cell's tombstone.
    OldRebuildPart { serial: u32, slots: SlotRange, handover_count: u32 },
    /// Takes the next part of a directory that the cell has given up.
    Sweep,
    /// A `Rebuild` that takes only the next part of a crowded slot.
    RebuildPart { serial: u32, slots: SlotRange, handover_count: u32 },
}

/// What an owner said of one key. It is stored under the key, and is short enough to be read whole
/// by a scan of heads.
#[derive(Serialize, Deserialize)]
pub struct Announcement {
    pub serial: u32,
    pub owner: CellId,
    /// The item's epoch, with [`Self::WHOLE`] if the owner has forgotten nothing. The higher of two wins.
    pub claim: u64,
}

impl Announcement {
    /// Derived: it is above every epoch.
    pub const WHOLE: u64 = 1 << 62;

    pub(super) fn epoch(&self) -> u64 {
        self.claim & !Self::WHOLE
    }
}

/// The first of `slots` that one `Rebuild` can cover.
pub fn plan_rebuild(table: &dyn Table, mut slots: SlotRange) -> SlotRange {
    for section in [Section::Records, Section::Announced] {
        let mut keys = 0;
        scan_keys(table, section, first_hash(slots.first), |key, _| {
            keys += 1;
            if keys == REBUILD_KEYS_MAX {
                slots.last = slots.last.min(key.hash.slot());
            }
            keys < REBUILD_KEYS_MAX && slots.contains(key.hash.slot())
        });
    }
    slots
}

/// The keys of some slots that one entry rebuilds: those beyond `after`, up to `last` if more follow.
pub struct RebuiltKeys {
    slots: SlotRange,
    after: Option<Bytes>,
    last: Option<Bytes>,
}

impl RebuiltKeys {
    fn contains(&self, key: ItemKey<'_>) -> bool {
        self.slots.contains(key.hash.slot())
            && self.last.as_deref().is_none_or(|last| !key.follows(last))
    }

    /// Those of an earlier recovery, which a second loss cut short, are among them.
    pub fn announcements(&self, table: &dyn Table) -> Vec<(Bytes, Announcement)> {
        let (mut announced, from) = (Vec::new(), first_hash(self.slots.first));
        scan_keys_after(table, Section::Announced, from, self.after.as_deref(), |key, head| {
            let inside = self.contains(key);
            if inside {
                let announcement = postcard::from_bytes(head.bytes()).expect("what `Note` stored");
                announced.push((Bytes::copy_from_slice(key.bytes), announcement));
            }
            inside
        });
        announced
    }
}

impl State {
    /// The slots that it is rebuilding in parts, and how many of those it has done.
    pub fn rebuilt_parts(&self) -> Option<(SlotRange, u32)> {
        self.rebuilding.as_ref().map(|border| (border.slots, border.parts))
    }

    /// What the next `RebuildPart` of `slots` takes.
    pub fn next_rebuilt_part(&self, table: &dyn Table, slots: SlotRange) -> RebuiltKeys {
        let after = self.rebuilding.as_ref().and_then(|border| border.last.clone());
        let mut part = RebuiltKeys { slots, after: after.clone(), last: None };
        for section in [Section::Records, Section::Announced] {
            let mut keys = 0;
            scan_keys_after(table, section, first_hash(slots.first), after.as_deref(), |key, _| {
                let inside = part.contains(key);
                keys += usize::from(inside);
                if keys == PART_KEYS_MAX {
                    part.last = Some(Bytes::copy_from_slice(key.bytes));
                }
                inside && keys < PART_KEYS_MAX
            });
        }
        part
    }

    fn may_rebuild(&self, serial: u32, slots: SlotRange) -> bool {
        let recovery = &self.totals.recovery;
        recovery.has_finished_exactly(serial, RecoveryStep::Announce)
            && recovery.rebuilt_through < Some(slots.first)
            && self.rebuilding.as_ref().is_none_or(|border| border.slots == slots)
    }

    /// What another cell has said of `key` in the present recovery.
    pub(super) fn announced(&self, table: &dyn Table, key: ItemKey<'_>) -> Option<Announcement> {
        let stored = key.within(Section::Announced, |name| table.get(name))?;
        let announcement: Announcement = postcard::from_bytes(&stored).expect("what `Note` stored");
        (announcement.serial == self.totals.recovery.serial).then_some(announcement)
    }

    /// Whether a `Note` of this recovery would be kept.
    pub fn takes_announcements(&self, serial: u32) -> bool {
        let recovery = &self.totals.recovery;
        let has_rebuilt = recovery.rebuilt_through.is_some() || self.rebuilding.is_some();
        recovery.is_under_way() && recovery.serial == serial && !has_rebuilt
    }
}

impl Applier<'_> {
    pub(super) fn recover(&mut self, command: RecoveryCommand) {
        let recovery = self.state.totals.recovery;
        match command {
            RecoveryCommand::Stop { lost } if lost.len() as u32 > recovery.serial => {
                self.stop(&lost);
            }
            RecoveryCommand::Finish(progress)
                if recovery.is_under_way() && progress.serial == recovery.serial =>
            {
                self.state.totals.recovery.progress = recovery.progress.max(Some(progress));
                // Its leader doubted none, and it is now too late to take a move back.
                self.end_doubts();
            }
            RecoveryCommand::Note { serial, owner, keys }
                if self.state.takes_announcements(serial) =>
            {
                for (key, claim) in keys {
                    let rival = self.state.announced(self.table, ItemKey::new(&key));
                    if self.state.expects_second_owners()
                        && rival.is_some_and(|it| it.claim > claim)
                    {
                        continue;
                    }
                    let stored = postcard::to_stdvec(&Announcement { serial, owner, claim });
                    let stored = stored.expect("numbers always encode");
                    ItemKey::new(&key).within(Section::Announced, |at| self.table.put(at, stored));
                }
            }
            RecoveryCommand::Rebuild { serial, slots, handover_count }
                if self.state.may_rebuild(serial, slots) =>
            {
                let keys = RebuiltKeys { slots, after: None, last: None };
                self.rebuild(serial, keys, handover_count);
            }
            RecoveryCommand::OldRebuildPart { serial, slots, handover_count }
                if self.state.may_rebuild(serial, slots) =>
            {
                let keys = self.state.next_rebuilt_part(self.table, slots);
                self.rebuild(serial, keys, handover_count);
            }
            RecoveryCommand::RebuildPart { serial, slots, handover_count }
                if self.state.may_rebuild(serial, slots) =>
            {
                let keys = self.state.next_rebuilt_part(self.table, slots);
                self.dismiss_earlier_owners(&keys);
                self.rebuild(serial, keys, handover_count);
            }
            RecoveryCommand::Sweep => self.sweep(),
            RecoveryCommand::Resume { serial } if serial == recovery.serial => {
                self.state.totals.recovery.progress = None;
                self.abandon_rebuild();
                self.end_reconciling(serial);
            }
            RecoveryCommand::Reconcile(command) => self.reconcile(command),
            _ => {}
        }
    }

    fn stop(&mut self, lost: &[CellId]) {
        let serial = lost.len() as u32;
        self.reconcile_again_if_named(lost);
        let progress = Some(Progress { serial, finished: RecoveryStep::Stop });
        self.state.totals.recovery = Recovery { progress, serial, rebuilt_through: None };
        lost.iter().for_each(|&cell| self.write_off(cell));
        self.abandon_rebuild();
    }

    /// The parts so far are no longer listed as displaced, and so wouldn't be announced.
    fn abandon_rebuild(&mut self) {
        if let Some(border) = self.take_rebuilding() {
            self.sweep_slots(border.slots);
        }
    }

    fn take_rebuilding(&mut self) -> Option<Border> {
        let border = self.state.rebuilding.take()?;
        layout::remove(self.table, Section::Rebuilding, ());
        Some(border)
    }

    /// A tombstone goes as its owner becomes its home, and no salvaged cell's item may take its place.
    fn dismiss_earlier_owners(&mut self, keys: &RebuiltKeys) {
        let is_whole = self.state.expects_second_owners() && !self.state.reconciling.is_under_way();
        for (key, announcement) in keys.announcements(self.table) {
            let key = ItemKey::new(&key);
            let own = State::header(self.table, key).and_then(Header::owned);
            let outranks = |own: ItemHeader| match is_whole {
                true => own.epoch | Announcement::WHOLE >= announcement.claim,
                false => own.epoch >= announcement.epoch(),
            };
            if own.is_some_and(outranks) {
                key.within(Section::Announced, |name| self.table.delete(name));
            }
        }
    }

    fn rebuild(&mut self, serial: u32, keys: RebuiltKeys, handover_count: u32) {
        let (slots, announced) = (keys.slots, keys.announcements(self.table));
        let own = self.pointers(slots, keys.after.as_deref(), |key| keys.contains(key));
        let is_owned = |(key, _): &&(Bytes, Pointer)| {
            State::header(self.table, ItemKey::new(key)).and_then(Header::owned).is_some()
        };
        let mut pointers = Vec::from_iter(own.iter().filter(is_owned).cloned());
        let knows_its_keys =
            self.state.expects_second_owners() && !self.state.reconciling.is_under_way();
        let mut new_bytes = 0;
        for (key, announcement) in announced.iter().filter(|(_, it)| it.serial == serial) {
            let name = ItemKey::new(key);
            if State::header(self.table, name).is_none() {
                // A salvaged cell may announce a key that has since been deleted elsewhere.
                if knows_its_keys && self.state.slots.is_home(name.hash.slot()) {
                    continue;
                }
                new_bytes += charge_bytes(key, None);
            }
            let (owner, epoch) = (announcement.owner, self.state.lifted(announcement.epoch()));
            pointers.push((key.clone(), Pointer { cell: owner, epoch, proof: None }));
        }
        if !self.fits(new_bytes, u64::MAX) {
            probe::hit("cell: a rebuilt directory found no room");
            return;
        }
        probe::hit("cell: rebuilt a directory");
        let epoch_floor = u64::from(serial) << EPOCH_BITS_PER_RECOVERY;
        let parts = self.take_rebuilding().map_or(0, |border| border.parts) + 1;
        if keys.last.is_some() {
            let border = Border { slots, parts, last: keys.last };
            layout::save(self.table, Section::Rebuilding, (), &border);
            self.state.rebuilding = Some(border);
            self.state.totals.epoch_floor = self.state.totals.epoch_floor.max(epoch_floor);
            self.merge(own, &pointers);
        } else {
            let directory = Directory { slots, handover_count, epoch_floor, pointers };
            self.install(directory, keys.after.as_deref());
            self.state.totals.recovery.rebuilt_through = Some(slots.last);
        }
        for (key, _) in &announced {
            ItemKey::new(key).within(Section::Announced, |name| self.table.delete(name));
        }
    }
}
