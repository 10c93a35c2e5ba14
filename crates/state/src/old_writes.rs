//! Applying the writes in log entries of formats 5 to 7, which a folder may still hold unapplied.
//!
//! Invariant: an entry has exactly the effect that it had then, since another replica may have applied
//! it then. That includes leaving out the writes that come after too much work. Nobody waits for their
//! outcomes any more. These types are a disk format.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::legacy::{self, Effect, ITEM_BYTES_MAX};
use huddle_commands::{Stored, is_watched_placeholder, watched_placeholder};
use huddle_wire::commit::Version;
use huddle_wire::item::{Condition, Expiry, Kind, Operation};
use huddle_wire::{CellId, MoveId};
use serde::{Deserialize, Serialize};

use super::layout::{Header, ItemKey, Record, charge_bytes};
use super::{Applier, State};

const ENTRY_WORK_BYTES_MAX: usize = 4 << 20;
const WATCH_MILLIS: i64 = 60_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OldWrite {
    pub key: Bytes,
    proof: Option<MoveId>,
    edit: Edit,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Edit {
    /// Makes it a string without an expiry, or deletes it.
    Replace {
        value: Option<Bytes>,
        condition: Condition,
    },
    Run(Vec<Operation>),
    /// The same, but nothing changes if a write passes a limit.
    Transaction(Vec<Operation>),
    Watch,
    /// A transaction, if the key still has this version.
    Watched(Version, Vec<Operation>),
    Swap(Swap),
    PlacedSwap(Option<Swap>, Basis),
}

/// Compare-and-swap of a whole item.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Swap {
    expected: Option<Bytes>,
    replacement: Option<Bytes>,
    lifetime_millis: Option<i64>,
}

/// What a script's swap rests on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Basis {
    Bytes,
    /// If the key existed at this entry of this cell, it must not have been written since.
    Time {
        cell: CellId,
        index: u64,
        existed: bool,
    },
    /// The swap fails.
    Overtaken,
}

impl Applier<'_> {
    pub(super) fn write_as_before(
        &mut self,
        writes: &[OldWrite],
        room_bytes: u64,
        wall_time: UnixMillis,
    ) {
        let work_bytes_max = self.state.work_bytes + ENTRY_WORK_BYTES_MAX;
        for write in writes {
            if self.state.work_bytes < work_bytes_max {
                self.write_one(write, room_bytes, wall_time);
            }
        }
    }

    fn write_one(&mut self, write: &OldWrite, room_bytes: u64, wall_time: UnixMillis) {
        let key = ItemKey::new(&write.key);
        let Ok(old) = self.find_for_change(key, write.proof, wall_time) else { return };
        let exists = old.is_some_and(|item| item.exists);
        let index = old.filter(|item| item.value_bytes.is_some()).map(|item| item.version);
        let version = index.map(|index| Version { cell: self.state.id, index, exists });
        let record = State::copy_of_record(self.table, key);
        let value = record.as_deref().map(Record::decode).and_then(Record::value);
        // An edit that didn't depend on the value didn't count it as work.
        let stored = exists.then(|| value.filter(|_| write.edit.reads_value()).unwrap_or_default());
        let effect = match &write.edit {
            Edit::Replace { value, condition } => replace(value.as_deref(), condition, stored),
            Edit::Run(operations) => legacy::run(operations, false, stored, wall_time),
            Edit::Watched(watched, _) if Some(*watched) != version => return,
            Edit::Transaction(operations) | Edit::Watched(_, operations) => {
                legacy::run(operations, true, stored, wall_time)
            }
            Edit::Watch => {
                let placeholder = || Some(watched_placeholder(wall_time.plus(WATCH_MILLIS)));
                Effect { new_value: (!exists).then(placeholder), work_bytes: 0 }
            }
            Edit::PlacedSwap(_, Basis::Overtaken) => swap(None, stored, wall_time),
            &Edit::PlacedSwap(_, Basis::Time { index: seen, existed: true, .. })
                if index.filter(|_| exists).is_none_or(|index| index > seen) =>
            {
                swap(None, stored, wall_time)
            }
            Edit::PlacedSwap(changes, _) => swap(changes.as_ref(), stored, wall_time),
            Edit::Swap(changes) => swap(Some(changes), stored, wall_time),
        };
        self.state.work_bytes += effect.work_bytes;
        let ends_watch = !matches!(write.edit, Edit::Replace { .. })
            && value.is_some_and(is_watched_placeholder);
        let Some(new) = effect.new_value.filter(|new| new.is_some() || exists || ends_watch) else {
            return;
        };
        let old_bytes = old.map_or(0, |item| Header::Owned(item).charge_bytes(key.bytes));
        let extra_bytes = charge_bytes(key.bytes, new.as_deref()).saturating_sub(old_bytes);
        if extra_bytes == 0 || self.fits(extra_bytes, room_bytes) {
            self.store(
                key,
                old,
                new.as_deref(),
                index.filter(|_| matches!(write.edit, Edit::Watch)),
            );
        }
    }
}

impl Edit {
    fn reads_value(&self) -> bool {
        let is_blind = |operation: &Operation| match operation {
            Operation::Set { condition, expiry, get, .. } => {
                !matches!(condition, Condition::Equals(_)) && *expiry != Expiry::Keep && !get
            }
            other => {
                matches!(other, Operation::Delete | Operation::Put(_) | Operation::PutIfAbsent(_))
            }
        };
        match self {
            Self::Replace { condition, .. } => matches!(condition, Condition::Equals(_)),
            Self::Run(all) | Self::Transaction(all) | Self::Watched(_, all) => {
                !all.iter().all(is_blind)
            }
            Self::Watch => false,
            Self::Swap(_) | Self::PlacedSwap(..) => true,
        }
    }
}

fn replace(value: Option<&[u8]>, condition: &Condition, stored: Option<&[u8]>) -> Effect {
    let old = stored.map(Stored::parse);
    let holds = match condition {
        Condition::Always => true,
        Condition::Absent => old.is_none(),
        Condition::Present => old.is_some(),
        Condition::Equals(expected) => {
            old.is_some_and(|it| it.kind == Kind::String && it.payload == expected)
        }
    };
    let new_value = holds.then(|| value.map(|value| Stored::string(value).encode()));
    Effect { new_value, work_bytes: old.map_or(0, |it| it.payload.len()) }
}

fn swap(swap: Option<&Swap>, stored: Option<&[u8]>, wall_time: UnixMillis) -> Effect {
    let new_value = swap.filter(|swap| swap.expected.as_deref() == stored).and_then(|swap| {
        let later = swap.lifetime_millis.map(|millis| wall_time.plus(millis));
        match swap.replacement.as_deref().map(Stored::parse) {
            Some(item) if item.payload.len() > ITEM_BYTES_MAX => None,
            item => {
                Some(item.map(|it| Stored { expires_at: later.or(it.expires_at), ..it }.encode()))
            }
        }
    });
    Effect { new_value, work_bytes: stored.map_or(0, <[u8]>::len) }
}
