//! Judges every answer, against the writes of all gateways.
//!
//! A value names its item and its *version*, which is the write that made it. A version begins no sooner
//! than its write is due. It is *replaced* by the time that a write is confirmed which was due only after
//! the version's own had been confirmed. A query is right only if, at some time after it was due, all its
//! versions had begun and none was replaced. So an old value is caught, and so is a torn snapshot.
//!
//! Other threads may not have reached the present window, or may be beyond it. So nothing is concluded from a
//! confirmation that recent, which keeps the verdicts independent of threads.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use huddle_base::Time;
use huddle_workload::{Item, Operation};
use rustc_hash::FxHashMap;

use crate::hardware::LATENCY_MIN;
use crate::traffic::Traffic;

/// A write replaces no more of an item's latest versions. Earlier ones have long been replaced.
const REPLACED_MAX: usize = 256;
const NEVER: u32 = u32::MAX;

/// The position of a write among the operations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Version(u32);

impl Version {
    pub const LOADED: Self = Self(u32::MAX);

    pub fn of(position: usize) -> Self {
        Self(position as u32)
    }
}

/// Its times are in microseconds.
struct Write {
    previous: Version,
    confirmed: AtomicU32,
    replaced: AtomicU32,
}

pub(crate) struct Checker<'a> {
    traffic: &'a Traffic,
    value_bytes: usize,
    writes: FxHashMap<u32, Write>,
    /// When each item's loaded version was replaced.
    loaded_replaced: Vec<AtomicU32>,
}

impl<'a> Checker<'a> {
    pub fn new(traffic: &'a Traffic, value_bytes: usize) -> Self {
        let (mut writes, mut latest) = (FxHashMap::default(), FxHashMap::default());
        for (position, operation) in (0..).zip(traffic.trace.operations()) {
            if let Operation::Write(item) = operation {
                let previous = latest.insert(item, Version(position)).unwrap_or(Version::LOADED);
                let (confirmed, replaced) = (NEVER.into(), NEVER.into());
                writes.insert(position, Write { previous, confirmed, replaced });
            }
        }
        let loaded_replaced = (0..traffic.item_count).map(|_| NEVER.into()).collect();
        Self { traffic, value_bytes, writes, loaded_replaced }
    }

    /// The item and the version, over and over.
    pub fn value(&self, item: Item, version: Version) -> Bytes {
        let word = (u64::from(item) << 32 | u64::from(version.0)).to_le_bytes();
        let mut value = word.repeat(self.value_bytes.div_ceil(word.len()));
        value.truncate(self.value_bytes);
        value.into()
    }

    /// The write at this position has been confirmed to its client.
    pub fn note_saved(&self, now: Time, position: usize) {
        let Operation::Write(item) = self.traffic.trace.operation(position) else { unreachable!() };
        let (now, due) = (now.micros as u32, self.traffic.due(position).micros as u32);
        let write = &self.writes[&(position as u32)];
        write.confirmed.store(now, Relaxed);
        self.loaded_replaced[item as usize].fetch_min(now, Relaxed);
        let before = |it: &&Write| self.writes.get(&it.previous.0);
        for earlier in std::iter::successors(before(&write), before).take(REPLACED_MAX) {
            if earlier.confirmed.load(Relaxed) < due {
                earlier.replaced.fetch_min(now, Relaxed);
            }
        }
    }

    /// Takes the values that the query at this position has found.
    pub fn check(
        &self,
        now: Time,
        position: usize,
        values: impl ExactSizeIterator<Item = Option<Bytes>>,
    ) -> Result<(), String> {
        let Operation::Query(items) = self.traffic.trace.operation(position) else {
            unreachable!()
        };
        if values.len() != items.len() {
            return Err(format!("it has {} values for {} items", values.len(), items.len()));
        }
        let due = self.traffic.due(position).micros;
        let (mut all_begun, mut first_replaced) = (due, (NEVER, 0));
        for (&item, value) in items.iter().zip(values) {
            let version = value.and_then(|it| self.version_in(item, &it, now));
            let replaced =
                match version.ok_or_else(|| format!("item {item} is absent or garbled"))? {
                    Version::LOADED => &self.loaded_replaced[item as usize],
                    Version(write) => {
                        all_begun = all_begun.max(self.traffic.due(write as usize).micros);
                        &self.writes[&write].replaced
                    }
                };
            first_replaced = first_replaced.min((replaced.load(Relaxed), item));
        }
        let (replaced, item) = (u64::from(first_replaced.0), first_replaced.1);
        if replaced >= all_begun.min(now.micros - LATENCY_MIN.as_micros() as u64) {
            Ok(())
        } else if replaced < due {
            Err(format!("item {item} had been replaced before the query began"))
        } else {
            Err(format!("item {item} had been replaced before another of its values was written"))
        }
    }

    /// None unless the value is one that has been written to the item.
    fn version_in(&self, item: Item, value: &[u8], now: Time) -> Option<Version> {
        let word = u64::from_le_bytes(*value.first_chunk()?);
        let (version, position) = (Version(word as u32), word as u32 as usize);
        let is_whole = value.len() == self.value_bytes && value[8..] == value[..value.len() - 8];
        let is_written = version == Version::LOADED
            || self.traffic.due(position) <= now
                && self.traffic.trace.operation(position) == Operation::Write(item);
        (is_whole && is_written && word >> 32 == u64::from(item)).then_some(version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time { micros: millis * 1000 }
    }

    #[test]
    fn old_torn_and_garbled_answers_are_caught() {
        let (query, write) = (Operation::Query(&[0, 1]), Operation::Write);
        let operations = [query, write(0), write(0), write(1), write(0), query];
        let traffic = Traffic::of(2, operations.into_iter().zip([0, 10, 11, 30, 40, 60].map(at)));
        let checker = Checker::new(&traffic, 20);
        for (write, saved) in [(2, 20), (1, 21), (3, 35)] {
            checker.note_saved(at(saved), write);
        }
        let judge = |query, versions: [Version; 2]| {
            let values = [0, 1].map(|item| checker.value(item, versions[item as usize]));
            checker.check(at(70), query, values.into_iter().map(Some))
        };
        let loaded = Version::LOADED;
        assert_eq!(judge(0, [loaded, loaded]), Ok(()));
        assert!(judge(0, [loaded, Version(3)]).unwrap_err().contains("before another"));
        assert!(judge(5, [Version(1), loaded]).unwrap_err().contains("before the query"));
        assert!(judge(5, [Version(3), Version(3)]).unwrap_err().contains("garbled"));
        // Writes that overlap may land in either order, and one that isn't confirmed may have landed.
        for version in [1, 2, 4] {
            assert_eq!(judge(5, [Version(version), Version(3)]), Ok(()));
        }
        checker.note_saved(at(50), 4);
        assert!(judge(5, [Version(1), Version(3)]).is_err());
        assert!(checker.check(at(70), 0, [None, None].into_iter()).is_err());
    }
}
