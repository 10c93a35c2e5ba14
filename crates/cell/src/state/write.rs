//! Applying clients' writes.
//!
//! The time of day comes from the entry, so every replica does the same. A write first deletes its
//! item if the expiry has passed: that is the only way in which an item ever expires.
//!
//! Invariant: one entry's work and results are bounded. The writes that are left once it has
//! handled [`ENTRY_WORK_BYTES_MAX`] do nothing, and their router sends them again.

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{UnixMillis, probe};
use huddle_item::{Draft, Stored, is_watched_placeholder, placeholder, watched_placeholder};
use huddle_wire::data::{Condition, Edit, Outcome, Write};
use huddle_wire::guard::{Basis, Place, PlacedSwap, Snapshot, Swap, Version};
use huddle_wire::item::{Expiry, ItemError, Operation, Value};
use huddle_wire::limits::{REPLY_BYTES_MAX, VALUE_BYTES_MAX};
use huddle_wire::policy::PlacementTag;

use super::items::Location;
use super::layout::{Header, Item, ItemKey, Record, charge_bytes};
use super::{Applier, State};

/// Derived: results count as work, so this keeps a reply within its limit.
const ENTRY_WORK_BYTES_MAX: usize = REPLY_BYTES_MAX;

/// How long the placeholder of an expired item is kept. Guessed: an item that isn't asked for again
/// within a minute is read too seldom for its place to be worth much. Nor does a watch last longer.
const PLACEHOLDER_MILLIS: i64 = 60_000;

/// The effect that a write has, if there is room for it.
struct Effect {
    outcome: Outcome,
    /// What the key is to hold, if that changes. The inner none is a delete.
    new_value: Option<Option<Vec<u8>>>,
    /// The bytes that were read or made, beyond those of the write itself.
    work_bytes: usize,
}

impl Applier<'_> {
    pub(super) fn write_all(
        &mut self,
        writes: &[Write],
        room_bytes: u64,
        wall_time: UnixMillis,
    ) -> Vec<Outcome> {
        let work_bytes_max = self.state.work_bytes + ENTRY_WORK_BYTES_MAX;
        let apply = |write| match self.state.work_bytes < work_bytes_max {
            true => self.write(write, room_bytes, wall_time),
            false => Outcome::Again,
        };
        writes.iter().map(apply).collect()
    }

    fn write(&mut self, write: &Write, room_bytes: u64, wall_time: UnixMillis) -> Outcome {
        if self.state.shares.locks().has(&write.key) {
            return Outcome::Again;
        }
        let key = ItemKey::new(&write.key);
        let old = State::header(self.table, key).and_then(Header::owned);
        match old.is_none().then(|| self.state.find_unowned(self.table, key, write.proof)) {
            Some(Location::Elsewhere(redirect)) => return Outcome::Redirect(redirect),
            Some(Location::Released(id, _)) => {
                probe::hit("cell: adopted on a writer's proof");
                self.adopt(id, key);
                return self.write(write, room_bytes, wall_time);
            }
            _ => {}
        }
        let (epoch, tag) = match old {
            Some(item) => (item.epoch, item.tag),
            None => (self.state.totals.epoch_floor + 1, PlacementTag::default()),
        };
        let tombstone = Item { epoch, version: self.index, tag, value: None };
        let exists = old.is_some_and(|item| item.exists);
        if old.and_then(|item| item.expires_at).is_some_and(|at| at < wall_time) {
            self.expire(key, tombstone, exists, wall_time);
            return self.write(write, room_bytes, wall_time);
        }
        // A tombstone has no version, since it may be dropped and made again.
        let version = old.filter(|item| item.value_bytes.is_some()).map(|item| item.version);
        let versioned = |index| Version { cell: self.state.id, index, exists };
        let needs_value = exists && reads_value(&write.edit);
        let record = needs_value.then(|| State::copy_of_record(self.table, key)).flatten();
        let value = record.as_deref().map(Record::decode).and_then(Record::value);
        let stored = exists.then(|| value.unwrap_or_default());
        let (effect, version) = match &write.edit {
            Edit::Watch => {
                let index = version.unwrap_or(self.index);
                (watch(versioned(index), wall_time), index)
            }
            Edit::Watched(watched, _) if !is_unchanged(*watched, version.map(versioned)) => {
                return Outcome::ConditionFailed;
            }
            Edit::PlacedSwap(placed) => {
                let here = Place { cell: self.state.id, index: self.index };
                (
                    placed_swap(placed, stored, version.filter(|_| exists), wall_time, here),
                    self.index,
                )
            }
            edit => (evaluate(edit, stored, wall_time), self.index),
        };
        self.state.work_bytes += effect.work_bytes;
        // A watch must notice a key that came and went within this one write.
        let ends_watch = || {
            !matches!(write.edit, Edit::Replace { .. })
                && State::copy_of_record(self.table, key)
                    .as_deref()
                    .map(Record::decode)
                    .and_then(Record::value)
                    .is_some_and(is_watched_placeholder)
        };
        let Some(value) = effect.new_value.filter(|it| it.is_some() || exists || ends_watch())
        else {
            return effect.outcome;
        };
        let old_bytes = old.map_or(0, |item| Header::Owned(item).charge_bytes(key.bytes));
        let extra_bytes = charge_bytes(key.bytes, value.as_deref()).saturating_sub(old_bytes);
        if extra_bytes > 0 && !self.fits(extra_bytes, room_bytes) {
            probe::hit("cell: a write found no room");
            return Outcome::Full;
        }
        let item = Item { value: value.as_deref(), version, ..tombstone };
        self.replace(key, Some(Record::Owned(item)));
        effect.outcome
    }

    /// Deletes an item or a placeholder whose expiry has passed. Away from home, an item leaves a
    /// placeholder.
    fn expire(
        &mut self,
        key: ItemKey<'_>,
        tombstone: Item<'_>,
        exists: bool,
        wall_time: UnixMillis,
    ) {
        probe::hit(if exists { "cell: an item expired" } else { "cell: a placeholder expired" });
        let keeps_place = exists && !self.state.slots.is_home(key.hash.slot());
        let value = keeps_place.then(|| placeholder(wall_time.plus(PLACEHOLDER_MILLIS)));
        self.replace(key, Some(Record::Owned(Item { value: value.as_deref(), ..tombstone })));
    }
}

/// Whether an edit depends on more than that the key exists. If not, an empty string stands in for
/// the item, so that overwriting, deleting and expiring never wait for the disk to read a value.
pub(crate) fn reads_value(edit: &Edit) -> bool {
    let is_blind = |condition: &Condition| !matches!(condition, Condition::Equals(_));
    match edit {
        Edit::Replace { condition, .. } => !is_blind(condition),
        Edit::Swap(_) | Edit::PlacedSwap(_) => true,
        _ => !edit.operations().iter().all(|operation| match operation {
            Operation::Set { condition, expiry, get, .. } => {
                is_blind(condition) && *expiry != Expiry::Keep && !get
            }
            other => {
                matches!(other, Operation::Delete | Operation::Put(_) | Operation::PutIfAbsent(_))
            }
        }),
    }
}

/// An absent key gets a placeholder, whose version shows later whether the key has come and gone.
fn watch(version: Version, wall_time: UnixMillis) -> Effect {
    let new_value =
        (!version.exists).then(|| Some(watched_placeholder(wall_time.plus(PLACEHOLDER_MILLIS))));
    Effect { outcome: Outcome::Ran(vec![Value::Version(version)]), new_value, work_bytes: 0 }
}

fn is_unchanged(watched: Version, now: Option<Version>) -> bool {
    if planted::is_on(Bug::WatchMissesAbsentKey) && !watched.exists {
        return now.is_none_or(|now| !now.exists);
    }
    now == Some(watched)
}

/// `version` is the item's. The leader has judged all else that may have overtaken it.
fn placed_swap(
    placed: &PlacedSwap,
    stored: Option<&[u8]>,
    version: Option<u64>,
    wall_time: UnixMillis,
    here: Place,
) -> Effect {
    let mut effect = match (placed.basis, &placed.swap) {
        (Basis::Overtaken, _) => failed_swap(stored, wall_time),
        (Basis::Time { place, existed: true }, _) if version.is_none_or(|it| it > place.index) => {
            failed_swap(stored, wall_time)
        }
        (_, Some(changes)) => swap(changes, stored, wall_time),
        (_, None) => {
            let outcome = Outcome::Applied { existed: stored.is_some() };
            Effect { outcome, new_value: None, work_bytes: stored.map_or(0, <[u8]>::len) }
        }
    };
    if let Outcome::Ran(values) = &mut effect.outcome {
        values.iter_mut().for_each(|value| value.place(here));
    }
    effect
}

/// It yields what the next try starts from.
fn failed_swap(stored: Option<&[u8]>, wall_time: UnixMillis) -> Effect {
    let snapshot = Snapshot { stored: stored.map(Bytes::copy_from_slice), wall_time };
    let outcome = Outcome::Ran(vec![Value::Snapshot(snapshot.into())]);
    Effect { outcome, new_value: None, work_bytes: stored.map_or(0, <[u8]>::len) }
}

fn swap(swap: &Swap, stored: Option<&[u8]>, wall_time: UnixMillis) -> Effect {
    let work_bytes = stored.map_or(0, <[u8]>::len);
    if swap.expected.as_deref() != stored && !planted::is_on(Bug::SwapChangedItem) {
        probe::hit("cell: a swap found its item changed");
        return failed_swap(stored, wall_time);
    }
    let replacement = swap.replacement.as_deref().map(Stored::parse);
    if replacement.is_some_and(|it| it.payload.len() > VALUE_BYTES_MAX) {
        let outcome = Outcome::Ran(vec![Value::Error(ItemError::ItemTooLarge)]);
        return Effect { outcome, new_value: None, work_bytes };
    }
    let later = swap.lifetime_millis.map(|millis| wall_time.plus(millis));
    let encode =
        |item: Stored<'_>| Stored { expires_at: later.or(item.expires_at), ..item }.encode();
    let outcome = Outcome::Applied { existed: stored.is_some() };
    Effect { outcome, new_value: Some(replacement.map(encode)), work_bytes }
}

fn evaluate(edit: &Edit, bytes: Option<&[u8]>, wall_time: UnixMillis) -> Effect {
    let stored = bytes.map(Stored::parse);
    let mut draft = Draft::new(stored, wall_time);
    let read_bytes = stored.map_or(0, |stored| stored.payload.len());
    match edit {
        Edit::Replace { condition, .. } if !draft.satisfies(condition) => {
            Effect { outcome: Outcome::ConditionFailed, new_value: None, work_bytes: read_bytes }
        }
        Edit::Replace { value, .. } => Effect {
            outcome: Outcome::Applied { existed: stored.is_some() },
            new_value: Some(value.as_deref().map(|value| Stored::string(value).encode())),
            work_bytes: read_bytes,
        },
        Edit::Swap(edit) => swap(edit, bytes, wall_time),
        Edit::Watch | Edit::PlacedSwap(_) => unreachable!("it needs its place in the log"),
        Edit::Run(operations) | Edit::Transaction(operations) | Edit::Watched(_, operations) => {
            let mut results: Vec<_> = operations.iter().map(|it| draft.run(it)).collect();
            let is_transaction = !matches!(edit, Edit::Run(_));
            let limit = is_transaction.then(|| limit_passed(operations, &results)).flatten();
            if let Some(limit) = limit {
                results.fill(Value::Error(limit));
            }
            let new_value = (draft.is_changed() && limit.is_none()).then(|| draft.encode());
            let written_bytes = new_value.iter().flatten().map(Vec::len).sum::<usize>();
            let result_bytes = results.iter().map(Value::size_bytes).sum::<usize>();
            let work_bytes = read_bytes.max(written_bytes) + result_bytes.max(draft.spent_bytes());
            Effect { outcome: Outcome::Ran(results), new_value, work_bytes }
        }
    }
}

/// The first of Huddle's own limits that kept an operation from writing.
pub(crate) fn limit_passed(operations: &[Operation], results: &[Value]) -> Option<ItemError> {
    operations.iter().zip(results).find_map(|step| match step {
        (Operation::Read(_), _) => None,
        (_, &Value::Error(error)) if error.is_own_limit() => Some(error),
        _ => None,
    })
}
