//! The last changes of each key, whether this server's cell owns it or the server holds a copy.
//!
//! Each change names the version that it replaced. So they make a chain back from the latest version, and nothing
//! need record what is missing: a restart, a move, a lost refill or the lack of memory just ends the chain.

use std::collections::VecDeque;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{SeededMap, Time, UnixMillis};
use huddle_commands::Stored;
use huddle_state::ItemKey;
use huddle_wire::snapshot::{CELLS_APART_MAX, Entry};
use huddle_wire::stamps::{CHANGES_KEPT_FOR, Change, Effect, Left, Past, Stamp};
use huddle_wire::{CellId, KeyHash};

/// The memory for changes. Derived: that long of a group whose 2 KB items are written 10,000 times a second.
pub const HISTORY_BYTES_DEFAULT: usize = 64 << 20;
/// What a change takes beside its key and its value. Derived from the sizes of its entries.
const OVERHEAD_BYTES: usize = 256;
/// A look-up goes back no further, which bounds its work. Guessed: 0.1 s of the hottest key's writes.
const STEPS_MAX: usize = 1024;

pub(crate) struct History {
    items: SeededMap<KeyHash, Item>,
    /// One for each change, oldest first: when it came, its item, its entry and its bytes.
    in_order: VecDeque<(Time, KeyHash, u64, usize)>,
    bytes: usize,
    bytes_max: usize,
}

struct Item {
    cell: CellId,
    key: Bytes,
    /// In the order of that cell's log.
    changes: VecDeque<Change>,
}

/// Why an earlier version can't be told.
#[derive(PartialEq, Eq)]
pub(crate) enum Gap {
    /// A change is missing.
    Change,
    /// A change has no stamp that can be compared.
    Stamp,
}

/// A version that has been replaced.
pub(crate) enum PastVersion {
    /// The query has it already.
    Known,
    /// This item, if any.
    Later(Option<Bytes>),
}

impl History {
    pub(super) fn new(bytes_max: usize) -> Self {
        Self { items: SeededMap::default(), in_order: VecDeque::new(), bytes: 0, bytes_max }
    }

    /// A second change by one entry is merged with the first.
    pub(super) fn add(&mut self, now: Time, cell: CellId, key: &Bytes, mut change: Change) {
        let (hash, index) = (KeyHash::of(key), change.index);
        let bytes = OVERHEAD_BYTES + key.len() + change.value_bytes();
        let new = || Item { cell, key: key.clone(), changes: VecDeque::with_capacity(1) };
        let item = self.items.entry(hash).or_insert_with(new);
        if item.cell != cell || item.key != *key {
            *item = new();
        }
        if let Some(first) = item.changes.pop_back_if(|last| last.index == index) {
            change.previous = first.previous.filter(|_| change.previous.is_some());
        }
        if item.changes.back().is_none_or(|last| last.index < index) {
            item.changes.push_back(change);
            self.in_order.push_back((now, hash, index, bytes));
            self.bytes += bytes;
        }
        self.forget_old(now);
    }

    pub(super) fn has_old(&self, now: Time) -> bool {
        self.in_order.front().is_some_and(|it| it.0 + CHANGES_KEPT_FOR <= now)
    }

    pub(super) fn forget_old(&mut self, now: Time) {
        while let Some((_, hash, index, bytes)) = self
            .in_order
            .pop_front_if(|it| self.bytes > self.bytes_max || it.0 + CHANGES_KEPT_FOR <= now)
        {
            self.bytes -= bytes;
            let Some(item) = self.items.get_mut(&hash) else { continue };
            item.changes.pop_front_if(|first| first.index == index);
            if item.changes.is_empty() {
                self.items.remove(&hash);
            }
        }
    }

    /// The change that made the version with the date `latest`, the one before it, and so on.
    pub(super) fn chain(&self, key: ItemKey<'_>, latest: Entry) -> impl Iterator<Item = &Change> {
        let item = self.items.get(&key.hash);
        let changes = item.filter(|it| it.cell == latest.cell && it.key == key.bytes);
        let changes = changes.into_iter().flat_map(move |Item { changes, .. }| {
            changes.range(..changes.partition_point(|it| it.index <= latest.index)).rev()
        });
        let mut wanted = Some(latest.index);
        changes
            .take(STEPS_MAX)
            .take_while(move |it| std::mem::replace(&mut wanted, it.previous) == Some(it.index))
    }

    /// When the version with the date `latest` took effect, if that was lately.
    pub fn stamp_of(&self, key: ItemKey<'_>, latest: Entry) -> Option<Stamp> {
        Some(self.chain(key, latest).next()?.effect?.stamp)
    }

    /// The version that held when `target` was issued, or else the one as of the entry `known`, if that is later.
    /// None if it is the `latest`, or its item isn't kept.
    pub fn as_of(
        &self,
        key: ItemKey<'_>,
        (known, latest): (u64, Entry),
        target: Stamp,
    ) -> Result<Option<(Past, PastVersion)>, Gap> {
        let known = if planted::is_on(Bug::GoBackBeforeQuery) { 0 } else { known };
        // What is known of the version before the changes so far.
        let mut past: Option<Past> = None;
        for change in self.chain(key, latest).take_while(|it| it.index > known) {
            let Effect { stamp, relied } =
                change.effect.or(planted_effect(target)).ok_or(Gap::Stamp)?;
            if stamp.is_at_most(target) {
                let past = past.map(|it| Past { born: Some(stamp), ..it });
                return Ok(past.and_then(|it| with_item(it, &change.left)));
            }
            if !stamp.is_after(target) {
                return Err(Gap::Stamp);
            }
            let index = change.previous.ok_or(Gap::Change)?;
            // Another cell's clock may be ahead of the query's time.
            let until = match relied {
                UnixMillis::NEVER => UnixMillis::NEVER,
                _ => relied.plus(-(CELLS_APART_MAX.as_millis() as i64)),
            };
            let until = past.map_or(until, |later| later.until.min(until));
            past = Some(Past { index, born: None, through: stamp.previous(), until });
        }
        let is_known = past.map_or(latest.index, |it| it.index) <= known;
        match is_known || planted::is_on(Bug::OverlookGap) {
            true => Ok(past.map(|it| (it, PastVersion::Known))),
            false => Err(Gap::Change),
        }
    }
}

fn planted_effect(target: Stamp) -> Option<Effect> {
    let later = planted::is_on(Bug::TakeUnstampedForLater).then(|| target.plus(1));
    let stamp = later.or(planted::is_on(Bug::TakeUnstampedForEarlier).then_some(target))?;
    Some(Effect { stamp, relied: UnixMillis::NEVER })
}

fn with_item(past: Past, left: &Left) -> Option<(Past, PastVersion)> {
    match left {
        Left::Nothing => Some((past, PastVersion::Later(None))),
        Left::Stored(stored) => {
            let expires_at = Stored::parse(stored).expires_at.unwrap_or(UnixMillis::NEVER);
            let past = Past { until: past.until.min(expires_at), ..past };
            Some((past, PastVersion::Later(Some(stored.clone()))))
        }
        Left::Unknown => None,
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU64;

    use super::*;

    const CELL: CellId = CellId(1);

    fn stamp(count: u64) -> Stamp {
        Stamp { counter: NonZeroU64::MIN, count }
    }

    /// Each entry has its own index as its stamp, and names the version that it replaced.
    fn history(changes: &[(u64, Option<u64>)]) -> History {
        let mut history = History::new(HISTORY_BYTES_DEFAULT);
        for &(index, previous) in changes {
            let effect = Some(Effect { stamp: stamp(index), relied: UnixMillis::NEVER });
            let change = Change { index, previous, effect, left: Left::Nothing };
            history.add(Time::ZERO, CELL, &"key".into(), change);
        }
        history
    }

    /// The date of the version as of `target`, if the latest is that of entry 40.
    fn date(history: &History, known: u64, target: u64) -> Option<u64> {
        let latest = Entry { cell: CELL, index: 40 };
        let found = history.as_of(ItemKey::new(b"key"), (known, latest), stamp(target)).ok()?;
        Some(found.map_or(latest.index, |it| it.0.index))
    }

    fn whole() -> History {
        history(&[(20, Some(10)), (30, Some(20)), (40, Some(30)), (50, Some(40))])
    }

    fn with_gap() -> History {
        history(&[(20, Some(10)), (40, Some(30))])
    }

    #[test]
    fn it_goes_back_to_the_target_but_never_before_the_querys_answer() {
        let dates = [5, 19, 20, 39, 40, 60].map(|target| date(&whole(), 15, target).unwrap());
        assert_eq!(dates, [10, 10, 20, 30, 40, 40]);
        assert_eq!(date(&whole(), 35, 25), Some(30));
    }

    #[test]
    fn it_cannot_tell_beyond_a_gap_or_once_it_has_forgotten() {
        assert_eq!((date(&with_gap(), 15, 35), date(&with_gap(), 30, 35)), (None, Some(30)));
        assert_eq!(date(&history(&[(40, None)]), 35, 35), None);
        let mut old = whole();
        old.forget_old(Time::ZERO + CHANGES_KEPT_FOR);
        assert!(date(&old, 15, 35).is_none() && old.items.is_empty() && old.bytes == 0);
    }

    #[test]
    #[cfg(debug_assertions)]
    fn planted_bugs_give_versions_that_had_ended() {
        planted::plant(Some(Bug::GoBackBeforeQuery));
        assert_eq!(date(&whole(), 35, 25), Some(20));
        planted::plant(Some(Bug::OverlookGap));
        assert!(date(&with_gap(), 15, 35).is_some());
    }
}
