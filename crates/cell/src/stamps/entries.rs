//! The stamps of a log's last entries. Along one log they only rise, so a later one stands in for any that is missing.

use std::collections::{BTreeMap, VecDeque};

use huddle_base::UnixMillis;
use huddle_wire::stamps::{Stamp, StampedEntries};

/// Guessed: about a second of a full leader's requests. Older entries have the oldest stamp as their stand-in.
const KEPT_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct EntryStamps {
    /// In the order of the log.
    kept: VecDeque<StampedEntries>,
    /// All from this entry on are of one counter.
    counter_since: u64,
    /// The entries that come before some expiry whatever their stamps, since later ones that rely on it have followed them.
    followed: BTreeMap<u64, UnixMillis>,
}

fn stamp_in(entries: &StampedEntries, index: u64) -> Stamp {
    entries.first.plus(index - entries.first_index)
}

impl EntryStamps {
    pub(super) fn add(&mut self, entries: StampedEntries) {
        let last = self.kept.back();
        if entries.last_index < entries.first_index
            || last.is_some_and(|it| entries.first_index <= it.last_index)
        {
            return;
        }
        if last.is_none_or(|it| it.first.counter != entries.first.counter) {
            self.counter_since = entries.first_index;
        }
        if self.kept.len() >= KEPT_MAX {
            self.kept.pop_front();
        }
        self.kept.push_back(entries);
    }

    /// Each is kept for as long as its stamp is.
    pub(super) fn add_followed(&mut self, followed: &[(u64, UnixMillis)]) {
        let first = self.kept.front().map_or(0, |it| it.first_index);
        while let Some(old) = self.followed.first_entry().filter(|it| *it.key() < first) {
            old.remove();
        }
        self.followed.extend(followed.iter().copied());
    }

    /// The first expiry that the entry comes before for the sake of later ones.
    pub(super) fn followed_before(&self, index: u64) -> UnixMillis {
        self.followed.get(&index).copied().unwrap_or(UnixMillis::NEVER)
    }

    pub fn latest(&self) -> impl Iterator<Item = StampedEntries> {
        self.kept.iter().rev().copied()
    }

    /// Every read asks this twice, mostly of an old item and of the last entry. A search would miss the cache a dozen times.
    fn count_while(&self, is_before: impl Fn(&StampedEntries) -> bool) -> usize {
        match (self.kept.front(), self.kept.back()) {
            (_, Some(last)) if is_before(last) => self.kept.len(),
            (Some(first), _) if !is_before(first) => 0,
            _ => self.kept.partition_point(is_before),
        }
    }

    /// The first entry from `index` on that has a stamp.
    fn first_from(&self, index: u64) -> Option<(u64, Stamp)> {
        let entries = self.kept.get(self.count_while(|it| it.last_index < index))?;
        let index = index.max(entries.first_index);
        Some((index, stamp_in(entries, index)))
    }

    /// The entry's own.
    pub(super) fn of(&self, index: u64) -> Option<Stamp> {
        self.first_from(index).filter(|it| it.0 == index).map(|it| it.1)
    }

    /// One of the latest counter by which the entry at `index` had taken effect, among those up to `applied`.
    pub fn bound_for(&self, index: u64, applied: u64) -> Option<Stamp> {
        self.first_from(index.max(self.counter_since)).filter(|it| it.0 <= applied).map(|it| it.1)
    }

    /// The last among those up to `applied`.
    pub fn last_through(&self, applied: u64) -> Option<Stamp> {
        let begun = self.count_while(|it| it.first_index <= applied);
        let entries = &self.kept[begun.checked_sub(1)?];
        Some(stamp_in(entries, applied.min(entries.last_index)))
    }
}
