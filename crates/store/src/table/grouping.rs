//! Learns from reads which values to pack together.
//!
//! A value is *scattered* if a read found it far from the others that it wanted. `sightings` tells whether a read's
//! scattered values are a set that has been read before, and whether those reads have paid for rewriting it. The
//! values then become a *group*, which a commit packs.
//!
//! Say that a set of 140 values is read three quarters at a time. Its 17th read from memory, or its
//! 2nd from the disk, makes a group of 105, and the next few reads add the rest. Later overwrites
//! make new scattered values, which are packed in turn.
//!
//! Nothing here is durable. A bad group costs only a rewrite.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use huddle_base::SeededSet;
use xxhash_rust::xxh3::xxh3_64;

use super::sightings::{Repeat, Sightings, sample};
use crate::Group;

/// Fewer scattered values than this are ignored. Guessed.
pub(super) const SCATTERED_MIN: usize = 4;
/// A read of fewer values than this gains little from a pack, unless they come from the disk. So only
/// one such read in so many is noted. Guessed: each costs a dozen misses of the processor's cache.
pub(super) const SMALL_READ_VALUES: usize = 16;
const SMALL_READS_PER_NOTE: u64 = 16;
/// How many reads may add to a group, once its rent has reached the price. Guessed.
const GROUP_READS_MAX: u32 = 8;
/// No group is added to once so much waits. Guessed: a second's work or so.
const WAITING_BYTES_MAX: usize = 32 << 20;
/// A scattered value counts as at least this long, since rewriting it costs a leaf. It bounds the
/// keys kept.
pub(super) const SCATTERED_BYTES_MIN: usize = 2048;

/// Where most of a read's scattered values came from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    Cache,
    Disk,
    /// The next checkpoint writes them anyway, so packing them costs nothing.
    RecentChanges,
}

impl Source {
    /// What a repeat pays. Guessed: any but a read from the cache covers the first price.
    fn rent(self) -> u16 {
        if self == Self::Cache { 1 } else { 16 }
    }
}

pub(super) struct ScatteredValue<'a> {
    pub key: &'a [u8],
    pub key_hash: u64,
    pub value_bytes: usize,
}

/// Shared by all that read or write one table.
#[derive(Default)]
pub(super) struct Grouping {
    sets: Mutex<Sets>,
    waiting_bytes: AtomicUsize,
    small_reads: AtomicUsize,
}

#[derive(Default)]
struct Sets {
    sightings: Sightings,
    /// By set, and so with the oldest sets first.
    groups: BTreeMap<u32, WaitingGroup>,
    grouped: SeededSet<u64>,
}

#[derive(Default)]
struct WaitingGroup {
    keys: Group,
    /// How many reads have added to it.
    reads: u32,
    bytes: usize,
}

impl Grouping {
    /// Takes note of one read in a table of `keys`. It never waits: a read is skipped if another thread holds the lock.
    pub fn note(&self, scattered: &[ScatteredValue], source: Source, keys: u64) {
        if scattered.len() < SMALL_READ_VALUES && source != Source::Disk {
            // Hashed, so that no set is left out whose reads come in step with others'.
            let lot = xxh3_64(&self.small_reads.fetch_add(1, Ordering::Relaxed).to_le_bytes());
            if !lot.is_multiple_of(SMALL_READS_PER_NOTE) {
                return;
            }
        }
        let sample = sample(scattered.iter().map(|value| value.key_hash));
        let Ok(mut sets) = self.sets.try_lock() else { return };
        let has_room = self.waiting_bytes() < WAITING_BYTES_MAX;
        let Sets { sightings, groups, .. } = &mut *sets;
        let rent_of = |set| if has_room && !groups.contains_key(&set) { source.rent() } else { 0 };
        if let Some(Repeat { set, buys }) = sightings.note(&sample, keys, rent_of)
            && (buys || has_room && groups.contains_key(&set))
        {
            self.waiting_bytes.fetch_add(sets.extend_group(set, scattered), Ordering::Relaxed);
        }
    }

    /// What the groups that wait for a commit add up to.
    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes.load(Ordering::Relaxed)
    }

    /// Hands a commit groups of `bytes_max`, but for the last one. No key is in two of them.
    pub fn take(&self, bytes_max: usize) -> Vec<Group> {
        let Ok(mut sets) = self.sets.lock() else { return Vec::new() };
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while bytes < bytes_max
            && let Some((_, group)) = sets.groups.pop_first()
        {
            group.keys.iter().for_each(|key| _ = sets.grouped.remove(&xxh3_64(key)));
            bytes += group.bytes;
            taken.push(group.keys);
        }
        self.waiting_bytes.fetch_sub(bytes, Ordering::Relaxed);
        taken
    }
}

impl Sets {
    /// Returns the bytes added.
    fn extend_group(&mut self, set: u32, scattered: &[ScatteredValue]) -> usize {
        let group = self.groups.entry(set).or_default();
        if group.reads >= GROUP_READS_MAX {
            return 0;
        }
        group.reads += 1;
        let mut bytes = 0;
        for value in scattered.iter().filter(|value| self.grouped.insert(value.key_hash)) {
            group.keys.push(value.key);
            bytes += value.value_bytes.max(SCATTERED_BYTES_MIN);
        }
        // An empty group counts too, so that their number is bounded.
        bytes = bytes.max(SCATTERED_BYTES_MIN);
        group.bytes += bytes;
        bytes
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const COMMIT_BYTES: usize = 1 << 20;

    fn read(grouping: &Grouping, items: impl Iterator<Item = u32>, source: Source) {
        let keys: Vec<_> = items.map(u32::to_be_bytes).collect();
        let scattered = keys.iter().map(|key| {
            let key_hash = xxh3_64(key);
            ScatteredValue { key, key_hash, value_bytes: 2000 }
        });
        grouping.note(&scattered.collect::<Vec<_>>(), source, 100_000);
    }

    #[test]
    fn sets_that_are_read_in_parts_become_one_group_each() {
        let (grouping, mut random) = (Grouping::default(), SmallRng::seed_from_u64(1));
        for turn in 0..400 {
            let set = turn % 10 * 140..(turn % 10 + 1) * 140;
            read(&grouping, set.filter(|_| random.random_bool(0.75)), Source::Cache);
        }

        let first = grouping.take(COMMIT_BYTES);
        assert!(first.len() < 5, "one commit takes {} groups", first.len());
        let groups = [first, grouping.take(COMMIT_BYTES), grouping.take(COMMIT_BYTES)].concat();
        let set_of = |key: &[u8]| u32::from_be_bytes(key.try_into().unwrap()) / 140;
        assert_eq!(groups.iter().filter(|group| group.len() >= 135).count(), 10);
        assert!(groups.iter().all(|keys| keys.iter().all(|key| set_of(key) == set_of(&keys[0]))));
        assert_eq!(grouping.waiting_bytes(), 0);
    }

    #[test]
    fn reads_with_nothing_in_common_make_no_group() {
        let (grouping, mut random) = (Grouping::default(), SmallRng::seed_from_u64(1));
        for _ in 0..20_000 {
            read(&grouping, (0..100).map(|_| random.random_range(0..100_000)), Source::Disk);
        }
        assert_eq!(grouping.waiting_bytes(), 0);
    }

    #[test]
    fn a_set_that_packing_never_helps_is_rewritten_ever_less_often() {
        let grouping = Grouping::default();
        let rewrites = (0..3000).filter(|_| {
            read(&grouping, 0..50, Source::Cache);
            !grouping.take(COMMIT_BYTES).is_empty()
        });
        assert!((10..=16).contains(&rewrites.count()));
    }
}
