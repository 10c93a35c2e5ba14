//! Learns from reads which values to pack together.
//!
//! A value is *scattered* if a read found it far from the others that it wanted. A read's scattered
//! values are sampled by their lowest hashes (a bottom-k sketch). If most of the sample were last
//! seen in one earlier read, both reads are of one *set*. Each such repeat pays rent, and once that
//! covers the price of rewriting them, the set's scattered values become a *group*, which the next
//! commit packs.
//!
//! Say that a set of 140 values is read three quarters at a time. Its 17th read from memory, or its
//! 3rd from the disk, makes a group of 105, and the next few reads add the rest. Later overwrites
//! make new scattered values, which are packed in turn. The price doubles each time, which bounds
//! the waste on sets that no layout suits.
//!
//! Nothing here is durable, and each replica learns for itself. A bad group costs only a rewrite.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use huddle_base::{SeededMap, SeededSet};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

/// Fewer scattered values than this are ignored. Guessed.
pub(super) const SCATTERED_MIN: usize = 4;
/// A read of fewer values than this gains little from a pack, unless they come from the disk. So only
/// one such read in so many is noted. Guessed: each costs a dozen misses of the processor's cache.
const SMALL_READ_VALUES: usize = 16;
const SMALL_READS_PER_NOTE: u64 = 16;
/// The k of the sketch. Guessed.
const SAMPLE_KEYS: usize = 8;
/// Rewriting a value is taken to cost as much as reading it this often while it is scattered.
/// Guessed.
const FIRST_PRICE: u32 = 16;
/// The price stops doubling here. Guessed.
const PRICE_MAX: u32 = FIRST_PRICE << 4;
/// How many reads may add to a group, once its rent has reached the price. Guessed.
const GROUP_READS_MAX: u32 = 8;
/// Guessed: 2 MB and as much again, for 14,000 sets. All is forgotten when they are full.
const SAMPLED_KEYS_MAX: usize = 112_000;
/// No group is added to once so much waits. Guessed: a second's work or so.
const WAITING_BYTES_MAX: usize = 32 << 20;
/// What one commit rewrites, but for its last group. Writes wait for that commit's cleaning, and the
/// log's syncs for its pages. Measured: see journal/full-servers.md.
const COMMIT_BYTES_MAX: usize = 1 << 20;
/// A scattered value counts as at least this long, since rewriting it costs a leaf. It bounds the
/// keys kept.
const SCATTERED_BYTES_MIN: usize = 2048;

/// Where most of a read's scattered values came from. Each variant's number, which is guessed, is
/// the rent that a repeat pays.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    Cache = 1,
    Disk = 8,
    /// The next checkpoint writes them anyway, so packing them costs nothing.
    RecentChanges = 16,
}

pub(super) struct ScatteredValue<'a> {
    pub key: &'a [u8],
    pub key_hash: u64,
    pub value_bytes: usize,
}

/// Keys whose values should lie together.
pub(super) type Group = Vec<Box<[u8]>>;

/// Shared by all that read or write one table.
#[derive(Default)]
pub(super) struct Grouping {
    sets: Mutex<Sets>,
    /// What the groups that wait for a commit add up to.
    waiting_bytes: AtomicUsize,
    small_reads: AtomicUsize,
}

#[derive(Default)]
struct Sets {
    /// By key hash: the set in whose sample the key was last.
    last_set_of: SeededMap<u64, u32>,
    /// Only for sets that have been read twice.
    accounts: FxHashMap<u32, Account>,
    last_number: u32,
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

struct Account {
    rent: u32,
    price: u32,
}

impl Grouping {
    /// Takes note of one read. It never waits: a read is skipped if another thread holds the lock.
    pub fn note(&self, scattered: &[ScatteredValue], source: Source) {
        if scattered.len() < SMALL_READ_VALUES && source != Source::Disk {
            // Hashed, so that no set is left out whose reads come in step with others'.
            let lot = xxh3_64(&self.small_reads.fetch_add(1, Ordering::Relaxed).to_le_bytes());
            if !lot.is_multiple_of(SMALL_READS_PER_NOTE) {
                return;
            }
        }
        let sample = lowest_hashes(scattered);
        let Ok(mut sets) = self.sets.try_lock() else { return };
        let Some(set) = sets.recognise(&sample) else { return };
        if !self.is_full() && (sets.groups.contains_key(&set) || sets.pay(set, source)) {
            self.waiting_bytes.fetch_add(sets.extend_group(set, scattered), Ordering::Relaxed);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting_bytes.load(Ordering::Relaxed) == 0
    }

    /// Whether the groups that wait are as much as one commit takes.
    pub fn fills_a_commit(&self) -> bool {
        self.waiting_bytes.load(Ordering::Relaxed) >= COMMIT_BYTES_MAX
    }

    fn is_full(&self) -> bool {
        self.waiting_bytes.load(Ordering::Relaxed) >= WAITING_BYTES_MAX
    }

    /// Hands some groups to a commit. No key is in two of them.
    pub fn take(&self) -> Vec<Group> {
        let Ok(mut sets) = self.sets.lock() else { return Vec::new() };
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while bytes < COMMIT_BYTES_MAX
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
    /// Returns the set if it has been seen before.
    fn recognise(&mut self, sample: &[u64]) -> Option<u32> {
        let seen: Vec<u32> =
            sample.iter().filter_map(|hash| self.last_set_of.get(hash)).copied().collect();
        let votes = |set: u32| seen.iter().filter(|&&other| other == set).count();
        let known = seen.iter().copied().find(|&set| votes(set) >= (sample.len() / 2).max(3));
        if self.last_set_of.len() >= SAMPLED_KEYS_MAX || self.accounts.len() >= SAMPLED_KEYS_MAX {
            self.last_set_of.clear();
            self.accounts.clear();
        }
        self.last_number = self.last_number.wrapping_add(1);
        let set = known.unwrap_or(self.last_number);
        self.last_set_of.extend(sample.iter().map(|&hash| (hash, set)));
        known
    }

    /// Says whether the rent has reached the price.
    fn pay(&mut self, set: u32, source: Source) -> bool {
        let account = self.accounts.entry(set).or_insert(Account { rent: 0, price: FIRST_PRICE });
        account.rent += source as u32;
        let buys = account.rent >= account.price;
        if buys {
            *account = Account { rent: 0, price: PRICE_MAX.min(account.price * 2) };
        }
        buys
    }

    /// Returns the bytes added.
    fn extend_group(&mut self, set: u32, scattered: &[ScatteredValue]) -> usize {
        let group = self.groups.entry(set).or_default();
        if group.reads >= GROUP_READS_MAX {
            return 0;
        }
        group.reads += 1;
        let mut bytes = 0;
        for value in scattered.iter().filter(|value| self.grouped.insert(value.key_hash)) {
            group.keys.push(value.key.into());
            bytes += value.value_bytes.max(SCATTERED_BYTES_MIN);
        }
        // An empty group counts too, so that their number is bounded.
        bytes = bytes.max(SCATTERED_BYTES_MIN);
        group.bytes += bytes;
        bytes
    }
}

fn lowest_hashes(scattered: &[ScatteredValue]) -> Vec<u64> {
    let mut hashes: Vec<_> = scattered.iter().map(|value| value.key_hash).collect();
    if hashes.len() > SAMPLE_KEYS {
        hashes.select_nth_unstable(SAMPLE_KEYS);
        hashes.truncate(SAMPLE_KEYS);
    }
    hashes
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn read(grouping: &Grouping, items: impl Iterator<Item = u32>, source: Source) {
        let keys: Vec<_> = items.map(u32::to_be_bytes).collect();
        let scattered = keys.iter().map(|key| {
            let key_hash = xxh3_64(key);
            ScatteredValue { key, key_hash, value_bytes: 2000 }
        });
        grouping.note(&scattered.collect::<Vec<_>>(), source);
    }

    #[test]
    fn sets_that_are_read_in_parts_become_one_group_each() {
        let (grouping, mut random) = (Grouping::default(), SmallRng::seed_from_u64(1));
        for turn in 0..400 {
            let set = turn % 10 * 140..(turn % 10 + 1) * 140;
            read(&grouping, set.filter(|_| random.random_bool(0.75)), Source::Cache);
        }

        let first = grouping.take();
        assert!(first.len() < 5, "one commit takes {} groups", first.len());
        let groups = [first, grouping.take(), grouping.take()].concat();
        let set_of = |key: &[u8]| u32::from_be_bytes(key.try_into().unwrap()) / 140;
        assert_eq!(groups.iter().filter(|group| group.len() >= 135).count(), 10);
        assert!(groups.iter().all(|keys| keys.iter().all(|key| set_of(key) == set_of(&keys[0]))));
        assert!(grouping.is_empty());
    }

    #[test]
    fn reads_with_nothing_in_common_make_no_group() {
        let (grouping, mut random) = (Grouping::default(), SmallRng::seed_from_u64(1));
        for _ in 0..20_000 {
            read(&grouping, (0..100).map(|_| random.random_range(0..100_000)), Source::Disk);
        }
        assert!(grouping.is_empty());
    }

    #[test]
    fn a_set_that_packing_never_helps_is_rewritten_ever_less_often() {
        let grouping = Grouping::default();
        let rewrites = (0..3000).filter(|_| {
            read(&grouping, 0..50, Source::Cache);
            !grouping.take().is_empty()
        });
        assert!((10..=16).contains(&rewrites.count()));
    }
}
