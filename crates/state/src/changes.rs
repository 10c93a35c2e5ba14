//! Dates the kinds of change that a record's version doesn't show, for queries' snapshots and for watches.
//!
//! It is kept in memory only, so replicas may differ. It remembers the latest of each kind, and one
//! *floor* stands for all the rest.
//!
//! Invariant: the date that it gives for a key is never before that key's last such change. A later
//! one only makes a query ask again, or a watched transaction fail.

use std::hash::Hash;
use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use huddle_base::planted::{self, Bug};
use huddle_base::{SeededMap, UnixMillis};
use huddle_wire::KeyHash;
use huddle_wire::snapshot::CELLS_APART_MAX;

use super::CellTime;

/// It remembers at least so many, and at most twice that. Guessed: a third of a second of a full
/// cell's deletes, in about 1 MB.
const REMEMBERED_MIN: usize = 1 << 15;

/// Reading threads share it. They may see changes that their table doesn't show yet.
#[derive(Debug, Default)]
pub struct Changes(RwLock<Kinds>);

#[derive(Debug, Default)]
pub struct Kinds {
    /// Those that leave no record: a delete at home, and the staging of an item.
    pub unrecorded: Remembered,
    /// Expiries. These are dated by their time of day, and not by their entry.
    expired: Remembered,
    /// Those from before the cell's time was last set back.
    expired_early: Remembered,
    /// Writes by commits that had seen an expiry, dated by that.
    noted: Remembered,
    /// The same for those commits' shares, by their entries.
    seen: Remembered<u64>,
    /// The entries that did nothing but delete expired items.
    sweeps: Remembered<u64>,
    /// Notices of writes, dated by their ends.
    noticed: Remembered,
}

#[derive(Debug, Default)]
pub struct Remembered<K = KeyHash> {
    /// None until the first entry is applied.
    floor: Option<u64>,
    newer: SeededMap<K, u64>,
    older: SeededMap<K, u64>,
    /// No change in `older` is later than this.
    older_through: u64,
    /// Nor any at all than this.
    through: u64,
}

impl Changes {
    /// For a table that has reached this time. It may know its last change that has left no record, so that watches
    /// outlast a restart.
    pub(super) fn after(time: CellTime, last_unrecorded: Option<u64>) -> Self {
        let changes = Self::default();
        changes.write().unrecorded.floor = last_unrecorded;
        changes.write().forget_notes(time);
        changes
    }

    pub fn read(&self) -> RwLockReadGuard<'_, Kinds> {
        self.0.read().expect("nothing panics under it")
    }

    fn write(&self) -> RwLockWriteGuard<'_, Kinds> {
        self.0.write().expect("nothing panics under it")
    }

    /// The entry at `index` is about to be applied.
    pub(super) fn begin_entry(&self, index: u64) {
        if self.read().unrecorded.floor.is_none() {
            self.note_all(index.saturating_sub(1));
        }
    }

    /// Whether the entry at `index`, which was applied last, has made a change that has left no record.
    pub(super) fn has_unrecorded_at(&self, index: u64) -> bool {
        let unrecorded = &self.read().unrecorded;
        unrecorded.through == index || unrecorded.floor == Some(index)
    }

    pub(super) fn note_deleted(&self, index: u64, item: KeyHash) {
        if !planted::is_on(Bug::ForgetDelete) {
            self.write().unrecorded.note(index, item);
        }
    }

    pub(super) fn note_staged(&self, index: u64, item: KeyHash) {
        self.write().unrecorded.note(index, item);
    }

    /// `earlier` is the latest of all that it hasn't been told of, should this be the first.
    pub(super) fn note_expired(&self, at: UnixMillis, item: KeyHash, earlier: UnixMillis) {
        let expired = &mut self.write().expired;
        expired.floor.get_or_insert(date(earlier));
        expired.note(date(at), item);
    }

    /// Any key may have expired by then.
    pub(super) fn note_all_expired(&self, at: UnixMillis) {
        self.write().expired.raise_floor(at);
    }

    pub(super) fn note_seen(&self, index: u64, expiry: UnixMillis) {
        self.write().seen.note(date(expiry), index);
    }

    pub(super) fn note_noted(&self, expiry: UnixMillis, item: KeyHash) {
        let noted = &mut self.write().noted;
        if noted.time_of(item) < Some(expiry) {
            noted.note(date(expiry), item);
        }
    }

    pub(super) fn note_sweep(&self, index: u64) {
        self.write().sweeps.note(index, index);
    }

    pub(super) fn note_notices(&self, end: UnixMillis, items: impl Iterator<Item = KeyHash>) {
        let noticed = &mut self.write().noticed;
        items.for_each(|item| noticed.note(date(end), item));
    }

    pub(super) fn note_all_noted(&self, expiry: UnixMillis) {
        self.write().noted.raise_floor(expiry);
    }

    /// The expiries so far may have been early. So may any key's up to `earlier`.
    pub(super) fn note_set_back(&self, earlier: UnixMillis, time: CellTime) {
        let kinds = &mut *self.write();
        kinds.forget_notes(time);
        kinds.expired_early = std::mem::take(&mut kinds.expired);
        kinds.expired_early.raise_floor(earlier);
    }

    pub(super) fn note_all_expired_early(&self, at: UnixMillis) {
        self.write().expired_early.raise_floor(at);
    }

    /// Any key may have changed, as when slots arrive whose keys another cell has just deleted.
    pub(super) fn note_all(&self, index: u64) {
        self.write().unrecorded.floor = Some(index);
    }
}

fn date(time: UnixMillis) -> u64 {
    time.0.try_into().unwrap_or(0)
}

impl Kinds {
    fn forget_notes(&mut self, time: CellTime) {
        let floor = Some(date(time.expired.max(time.noted)));
        self.noted = Remembered { floor, ..Default::default() };
        self.seen = Remembered { floor, ..Default::default() };
        self.noticed = Remembered { floor: Some(date(time.noticed)), ..Default::default() };
    }

    /// Whether each of the items surely has a notice that lasts until `time`.
    pub(super) fn have_notice(
        &self,
        mut items: impl Iterator<Item = KeyHash>,
        time: UnixMillis,
    ) -> bool {
        items.all(|it| self.noticed.own_date(&it) >= Some(date(time)))
    }

    /// Whether the entry `changed` is surely the last change of an absent item, and was only its expiry.
    pub fn is_swept_by(&self, item: KeyHash, changed: u64, has_record: bool) -> bool {
        self.sweeps.own_date(&changed).is_some()
            && (has_record || self.unrecorded.own_date(&item) == Some(changed))
    }

    /// Whether the item may have a notice that lasts beyond `time`.
    pub fn may_have_notice(&self, item: KeyHash, time: UnixMillis) -> bool {
        self.noticed.time_of(item).is_none_or(|end| time < end)
    }

    /// The latest expiry that the items' writers had seen, if a cell's clocks may not have passed it by `now`.
    pub fn expiry_noted_by(
        &self,
        items: impl IntoIterator<Item = KeyHash>,
        now: UnixMillis,
    ) -> Option<UnixMillis> {
        self.noted.recent_time_of(items, now)
    }

    pub(super) fn expiry_seen_at(&self, index: u64, now: UnixMillis) -> Option<UnixMillis> {
        self.seen.recent_time_of([index], now)
    }

    /// No earlier than any expiry for which the key is absent. `latest` is its cell's, by the reader's table.
    pub fn expiry_of(&self, item: KeyHash, latest: UnixMillis) -> UnixMillis {
        self.expired.time_of(item).unwrap_or(latest)
    }

    /// The same for an expiry that was early.
    pub fn early_expiry_of(&self, item: KeyHash, latest: UnixMillis) -> UnixMillis {
        self.expired_early.time_of(item).map_or(latest, |it| it.min(latest))
    }
}

impl<K: Eq + Hash> Remembered<K> {
    fn time_of(&self, item: K) -> Option<UnixMillis> {
        self.floor.map(|_| UnixMillis(self.date_of(item, u64::MAX) as i64))
    }

    fn recent_time_of(
        &self,
        items: impl IntoIterator<Item = K>,
        now: UnixMillis,
    ) -> Option<UnixMillis> {
        let is_recent = |it: &UnixMillis| it.0 > 0 && now.since(*it) < CELLS_APART_MAX;
        Some(UnixMillis(self.through.max(self.floor?) as i64)).filter(is_recent)?;
        items.into_iter().filter_map(|it| self.time_of(it)).max().filter(is_recent)
    }

    fn raise_floor(&mut self, time: UnixMillis) {
        self.floor = self.floor.map(|it| it.max(date(time)));
    }

    fn note(&mut self, index: u64, item: K) {
        if self.newer.len() >= REMEMBERED_MIN {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
            self.floor =
                self.floor.max(Some(std::mem::replace(&mut self.older_through, self.through)));
        }
        self.through = self.through.max(index);
        self.newer.insert(item, index);
    }

    /// For a key that the reader's table shows to have had no change after the entry `latest`.
    pub fn date_of(&self, item: K, latest: u64) -> u64 {
        self.floor.map_or(latest, |floor| floor.max(self.own_date(&item).unwrap_or(0)).min(latest))
    }

    fn own_date(&self, item: &K) -> Option<u64> {
        self.newer.get(item).or_else(|| self.older.get(item)).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_date_is_too_early_and_only_old_ones_are_inexact() {
        let (changes, last) = (Changes::default(), 5 * REMEMBERED_MIN as u64);
        assert_eq!(changes.read().unrecorded.date_of(KeyHash(0), 9), 9);
        changes.begin_entry(10);
        (10..=last).for_each(|index| changes.note_deleted(index, KeyHash(index)));
        let remembered = &changes.read().unrecorded;
        let date = |index| remembered.date_of(KeyHash(index), last);
        assert!((10..=last).all(|index| date(index) >= index));
        assert!((last - REMEMBERED_MIN as u64..=last).all(|index| date(index) == index));
        assert!(date(0) <= last - REMEMBERED_MIN as u64);
        assert!(remembered.newer.len() + remembered.older.len() <= 2 * REMEMBERED_MIN);
    }
}
