//! Dates the changes that leave no record to carry a version: a delete, and the staging of an item.
//!
//! It is kept in memory only, so replicas may differ. It remembers the latest ones, and one *floor*
//! stands for all the rest.
//!
//! Invariant: the date that it gives for a key is never before that key's last such change. A later
//! one only makes a query ask again.

use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use huddle_base::SeededMap;
use huddle_base::planted::{self, Bug};
use huddle_wire::KeyHash;

/// It remembers at least so many, and at most twice that. Guessed: a third of a second of a full
/// cell's deletes, in about 1 MB.
const REMEMBERED_MIN: usize = 1 << 15;

/// Reading threads share it. They may see changes that their table doesn't show yet.
#[derive(Debug, Default)]
pub(crate) struct Changes(RwLock<Remembered>);

#[derive(Debug, Default)]
pub(crate) struct Remembered {
    /// None until the first entry is applied.
    floor: Option<u64>,
    newer: SeededMap<KeyHash, u64>,
    older: SeededMap<KeyHash, u64>,
    /// No change in `older` is later than this.
    older_through: u64,
}

impl Changes {
    pub fn read(&self) -> RwLockReadGuard<'_, Remembered> {
        self.0.read().expect("nothing panics under it")
    }

    fn write(&self) -> RwLockWriteGuard<'_, Remembered> {
        self.0.write().expect("nothing panics under it")
    }

    /// The entry at `index` is about to be applied.
    pub(super) fn begin_entry(&self, index: u64) {
        if self.read().floor.is_none() {
            self.write().floor = Some(index.saturating_sub(1));
        }
    }

    pub(super) fn note(&self, index: u64, item: KeyHash) {
        if planted::is_on(Bug::ForgetDelete) {
            return;
        }
        let remembered = &mut *self.write();
        if remembered.newer.len() >= REMEMBERED_MIN {
            std::mem::swap(&mut remembered.newer, &mut remembered.older);
            remembered.newer.clear();
            let forgotten_through = std::mem::replace(&mut remembered.older_through, index);
            remembered.floor = remembered.floor.max(Some(forgotten_through));
        }
        remembered.newer.insert(item, index);
    }

    /// Any key may have changed, as when slots arrive whose keys another cell has just deleted.
    pub(super) fn note_all(&self, index: u64) {
        self.write().floor = Some(index);
    }
}

impl Remembered {
    /// For a key that has no record in the table as it was after the entry `applied`.
    pub fn date_of(&self, item: KeyHash, applied: u64) -> u64 {
        let own = self.newer.get(&item).or_else(|| self.older.get(&item)).copied();
        self.floor.map_or(applied, |floor| floor.max(own.unwrap_or(0)).min(applied))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_date_is_too_early_and_only_old_ones_are_inexact() {
        let (changes, last) = (Changes::default(), 5 * REMEMBERED_MIN as u64);
        assert_eq!(changes.read().date_of(KeyHash(0), 9), 9);
        changes.begin_entry(10);
        (10..=last).for_each(|index| changes.note(index, KeyHash(index)));
        let remembered = changes.read();
        let date = |index| remembered.date_of(KeyHash(index), last);
        assert!((10..=last).all(|index| date(index) >= index));
        assert!((last - REMEMBERED_MIN as u64..=last).all(|index| date(index) == index));
        assert!(date(0) <= last - REMEMBERED_MIN as u64);
        assert!(remembered.newer.len() + remembered.older.len() <= 2 * REMEMBERED_MIN);
    }
}
