//! A cell's part in a backup: its stage, and the old values of what has changed since its cut.
//! `huddle_wire::backup` explains the protocol.
//!
//! Invariant: from a cut until the backup ends, each item that the cell owned then either still has a
//! version that is no later than the cut, or is in the section `Kept` as it was. Of a large collection
//! that has only the head, and `pages` keeps the rest.
//!
//! Invariant: a cut is confirmed only if no share was prepared and no item staged at it, and none has
//! been run, staged or released since.
//!
//! No write fails for a backup's sake. Old values take the capacity that is free.
//! If they need more, or one entry would copy too many, the backup ends.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{UnixMillis, probe};
use huddle_store::Table;
use huddle_wire::backup::{BackupId, Lapse, PAGE_BYTES, ShardNumber};
use huddle_wire::keyspace::Cursor;
use huddle_wire::{CellId, KeyHash};
use serde::{Deserialize, Serialize};

use super::layout::{self, Header, ItemHeader, ItemKey, Section, scan_keys, scan_keys_after};
use super::{Applier, PageReader, State};

/// What the old values may take beyond the capacity, after a [`BackupCommand::Cut`] of format 8.
const EXTRA_BYTES_MAX: u64 = 64 << 20;
/// The most old values that one entry copies. Guessed: well under the time that starts an election.
const ENTRY_BYTES_MAX: usize = 128 << 20;
/// One page looks at this many records of each section, and one entry drops as many old values.
/// Guessed: it takes as long as a few large queries.
const RECORDS_AT_ONCE: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Backup {
    pub id: BackupId,
    pub stage: BackupStage,
    /// What the old values would count toward capacity.
    pub kept_bytes: u64,
    /// What the entry that is being applied has copied.
    #[serde(skip)]
    copied_bytes: usize,
}

impl Backup {
    /// The capacity that its old values take.
    pub fn held_bytes(&self) -> u64 {
        if matches!(self.stage, BackupStage::Ended(_)) { 0 } else { self.kept_bytes }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum BackupStage {
    Stilling,
    Cut(Cut),
    Confirmed(Cut),
    /// Its old values are being dropped.
    Ended(Lapse),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    pub index: u64,
    /// Items whose expiry had passed by then are left out.
    pub wall_time: UnixMillis,
}

/// A log entry of a backup. One that comes out of turn does nothing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum BackupCommand {
    Still,
    /// Only logs of format 8 and earlier have it. Every old value is then copied whole.
    Cut {
        wall_time: UnixMillis,
    },
    /// Only logs of format 10 and earlier have it.
    Confirm {
        index: u64,
    },
    /// Ends it, and drops some old values. It is repeated until none is left.
    End,
    CutKeepingPages {
        wall_time: UnixMillis,
    },
    Saved(ShardNumber),
    /// Confirms the cut with this index, and gives it the time of day that all cells go by.
    ConfirmAsOf(Cut),
}

/// Where a page's items are, and the key to go on after unless its range has ended.
pub struct PagePlan {
    pub items: Vec<(Section, Bytes)>,
    pub last: Option<Bytes>,
}

impl State {
    /// Its own backup's stage, if that is `id`.
    pub fn stage_of(&self, id: BackupId) -> Option<BackupStage> {
        self.backup.filter(|backup| backup.id == id).map(|backup| backup.stage)
    }

    pub fn saved_shards(table: &dyn Table, id: BackupId) -> BTreeSet<ShardNumber> {
        let record = layout::load::<(BackupId, _)>(table, Section::SavedShards, ());
        record.filter(|it| it.0 == id).map(|it| it.1).unwrap_or_default()
    }

    /// Whether it takes no items in, for a backup's sake.
    pub(super) fn is_stilled(&self) -> bool {
        self.backup
            .is_some_and(|it| matches!(it.stage, BackupStage::Stilling | BackupStage::Cut(_)))
    }

    pub(super) fn awaits_confirmation(&self) -> bool {
        self.backup.is_some_and(|backup| matches!(backup.stage, BackupStage::Cut(_)))
    }

    /// Whether it keeps old values. None if it has none, nor any left to drop.
    pub(super) fn keeps_old_values(&self) -> Option<bool> {
        self.backup.map(|it| !matches!(it.stage, BackupStage::Ended(_)))
    }

    pub fn has_staged_items(&self) -> bool {
        self.incoming.values().any(|incoming| incoming.offered_items().next().is_some())
    }

    pub fn may_cut(&self) -> bool {
        self.shares.prepared().is_empty() && !self.has_staged_items()
            || planted::is_on(Bug::CutBesideShares)
    }

    /// The cells that it may have given items or slots to.
    pub fn targets(&self) -> Vec<CellId> {
        self.decided.keys().copied().filter(|&cell| !self.is_lost(cell)).collect()
    }
}

impl Cut {
    fn covers(self, item: ItemHeader) -> bool {
        item.exists && item.version <= self.index
    }

    /// The first items as they were at the cut, from `from` or beyond `after`, and below `to`.
    pub fn plan_page(
        self,
        table: &dyn Table,
        (from, after): (KeyHash, Option<&[u8]>),
        to: Cursor,
    ) -> PagePlan {
        let (mut found, mut borders) = (BTreeMap::new(), Vec::new());
        for section in [Section::Records, Section::Kept] {
            let (mut records, mut bytes) = (0, 0);
            scan_keys_after(table, section, from, after, |key, head| {
                if Cursor::of(key.hash) >= to {
                    return false;
                }
                let place = || (key.hash, Bytes::copy_from_slice(key.bytes));
                let is_alive =
                    |it: &ItemHeader| it.expires_at.is_none_or(|at| at >= self.wall_time);
                if let Some(item) = Header::decode(head).owned().filter(is_alive)
                    && self.covers(item)
                {
                    let item_bytes = key.bytes.len() + item.value_bytes.unwrap_or(0);
                    found.insert(place(), (section, item_bytes));
                    bytes += item_bytes;
                }
                records += 1;
                let is_last = records == RECORDS_AT_ONCE || bytes >= PAGE_BYTES;
                borders.extend(is_last.then(place));
                !is_last
            });
        }
        // Beyond the first border, one of the two sections hasn't been looked at.
        let (border, mut items, mut bytes) = (borders.into_iter().min(), Vec::new(), 0);
        for (place, (section, item_bytes)) in found {
            if border.as_ref().is_some_and(|border| *border < place) {
                break;
            }
            bytes += item_bytes;
            items.push((section, place.1.clone()));
            if bytes >= PAGE_BYTES {
                return PagePlan { items, last: Some(place.1) };
            }
        }
        PagePlan { items, last: border.map(|place| place.1) }
    }
}

impl Applier<'_> {
    pub(super) fn back_up(&mut self, id: BackupId, command: BackupCommand) {
        let stage = match (command, self.state.stage_of(id)) {
            (BackupCommand::Still, _) if self.state.backup.is_none() => BackupStage::Stilling,
            (
                BackupCommand::Cut { wall_time } | BackupCommand::CutKeepingPages { wall_time },
                Some(BackupStage::Stilling),
            ) if self.state.may_cut() => {
                if let BackupCommand::CutKeepingPages { .. } = command {
                    layout::save(self.table, Section::KeepsPages, (), &true);
                }
                BackupStage::Cut(Cut { index: self.index, wall_time })
            }
            (BackupCommand::Confirm { index }, Some(BackupStage::Cut(cut)))
                if cut.index == index =>
            {
                BackupStage::Confirmed(cut)
            }
            (BackupCommand::ConfirmAsOf(later), Some(BackupStage::Cut(cut)))
                if cut.index == later.index =>
            {
                BackupStage::Confirmed(later)
            }
            (BackupCommand::Saved(shard), Some(_)) => {
                let mut saved = State::saved_shards(self.table, id);
                // A backup's shards agree on their count, which bounds them.
                saved.retain(|other| other.1 == shard.1);
                saved.insert(shard);
                return layout::save(self.table, Section::SavedShards, (), &(id, saved));
            }
            (BackupCommand::End, Some(_)) => {
                self.end_backup(Lapse::Ended);
                return self.drop_old_values();
            }
            _ => return,
        };
        let kept_bytes = self.state.backup.map_or(0, |backup| backup.kept_bytes);
        self.set_backup(Backup { id, stage, kept_bytes, copied_bytes: 0 });
    }

    fn set_backup(&mut self, backup: Backup) {
        layout::save(self.table, Section::Backup, (), &backup);
        self.state.backup = Some(backup);
    }

    pub(super) fn end_backup(&mut self, lapse: Lapse) {
        if let Some(backup) =
            self.state.backup.filter(|it| !matches!(it.stage, BackupStage::Ended(_)))
        {
            self.set_backup(Backup { stage: BackupStage::Ended(lapse), ..backup });
        }
    }

    fn drop_old_values(&mut self) {
        // A change looks for a key's kept pages only while its head is kept, so those go first.
        if self.drop_kept_pages(RECORDS_AT_ONCE) == RECORDS_AT_ONCE {
            return;
        }
        let mut keys = Vec::new();
        scan_keys(self.table, Section::Kept, KeyHash(0), |key, _| {
            keys.push(Bytes::copy_from_slice(key.bytes));
            keys.len() < RECORDS_AT_ONCE
        });
        for key in &keys {
            ItemKey::new(key).within(Section::Kept, |name| self.table.delete(name));
        }
        if keys.len() < RECORDS_AT_ONCE {
            layout::remove(self.table, Section::Backup, ());
            layout::remove(self.table, Section::KeepsPages, ());
            self.state.backup = None;
        }
    }

    /// A share is about to run. The leader keeps it back while it can, so the cut has taken too long.
    pub(super) fn spoil_unconfirmed_cut(&mut self) {
        if self.state.awaits_confirmation() {
            probe::hit("cell: a commit came before a cut was confirmed");
            self.end_backup(Lapse::Ended);
        }
    }

    /// The record `old` is about to be replaced.
    #[inline]
    pub(super) fn keep_old_value(&mut self, key: ItemKey<'_>, old: Option<Header>) {
        if let Some(mut backup) = self.state.backup
            && let BackupStage::Cut(cut) | BackupStage::Confirmed(cut) = backup.stage
            && let Some(old) = old.filter(|old| old.owned().is_some_and(|it| cut.covers(it)))
            && let Some(mut record) = key.within(Section::Records, |name| self.table.get(name))
        {
            backup.copied_bytes += record.len();
            if !self.keeps_pages() {
                record = PageReader::new(self.table, key).whole_record(record);
            } else if key.within(Section::Kept, |name| self.table.head(name)).is_some() {
                // It was stored again with its version. The notes of its pages go with the first head.
                return;
            } else if backup.copied_bytes > ENTRY_BYTES_MAX {
                return self.end_backup(Lapse::Heavy);
            }
            probe::hit("cell: an old value was kept for a backup");
            backup.kept_bytes += old.charge_bytes(key.bytes);
            self.state.work_bytes += record.len();
            key.within(Section::Kept, |name| self.table.put(name, record.to_vec()));
            self.set_backup(backup);
        }
    }

    fn keeps_pages(&self) -> bool {
        layout::load(self.table, Section::KeepsPages, ()).unwrap_or(false)
    }

    /// Call it after each entry.
    pub(super) fn bound_old_values(&mut self) {
        self.state.backup.iter_mut().for_each(|it| it.copied_bytes = 0);
        let totals = &self.state.totals;
        let room_bytes = totals.capacity_bytes.saturating_sub(totals.bytes);
        let excess_bytes =
            self.state.backup.map_or(0, |it| it.kept_bytes.saturating_sub(room_bytes));
        if excess_bytes > EXTRA_BYTES_MAX || excess_bytes > 0 && self.keeps_pages() {
            self.end_backup(Lapse::Full);
        }
    }
}
