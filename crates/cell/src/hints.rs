//! The lists from which routers fill their hints: the displaced items being read, and all of them.
//!
//! In an old cluster nearly every item is displaced, and few are read. So each replica keeps the
//! hashes of those that it has served lately. It needs no messages from the other replicas, since
//! routers spread a set's reads over all three, and so a new leader has its list ready.
//!
//! A listed item is one that the cell still owns: only a read adds one, and its Release removes it.
//! Nothing here is durable. The list ages only while reads come, so an idle cell forgets nothing.
//!
//! Each item has a small counter, its *heat*, which reads raise and time lowers: an LFU list with
//! ageing.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::KeyHash;
use huddle_wire::control::{HintList, Notice};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::state::{Section, scan_keys};

/// Each shard holds one range of hashes. Guessed: a shard is then small enough to be resized or
/// aged between two reads.
const SHARD_BITS: u32 = 8;
const SHARDS: usize = 1 << SHARD_BITS;
/// Derived: it fills a hash table of 8,192 buckets. All shards together then hold up to 1.8 million
/// items, in 21 MB.
const SHARD_ITEMS_MAX: usize = 7168;
/// Every item's heat falls by one in this time, and at zero it is forgotten. Guessed.
const COOLING_INTERVAL: Duration = Duration::from_secs(120);
/// After recording a read, it records no other for this long for each item. That bounds the cost at
/// any load. Measured (journal/hints.md): the limit of 40,000 items a second costs 4 to 6% of a
/// core.
const PAUSE_PER_ITEM: Duration = Duration::from_micros(25);
/// What one read adds to an item's heat. Guessed.
const HEAT_OF_A_READ: u8 = 2;
/// Guessed: an item is then forgotten at most twelve minutes after its last read.
const HEAT_MAX: u8 = 6;
/// A page of recent items ends with the shard in which this many have been looked at. Guessed.
const RECENT_PAGE_ITEMS: usize = 8192;
/// The size of a page of the list of all displaced items. Guessed.
const ALL_PAGE_ITEMS_MAX: usize = 4096;

/// A hash as bytes, so that no padding follows its heat.
type HashBytes = [u8; 8];

/// The displaced items that this replica has served lately.
#[derive(Debug)]
pub(crate) struct RecentItems {
    /// Not seeded, since a page follows their order. [`SHARD_ITEMS_MAX`] bounds a search among chosen
    /// hashes, and [`PAUSE_PER_ITEM`] how many searches there are.
    shards: Vec<FxHashMap<HashBytes, u8>>,
    next_to_cool: usize,
    cooled_at: Time,
    paused_until: Time,
    turns: usize,
}

impl RecentItems {
    pub fn new(now: Time) -> Self {
        let shards = vec![FxHashMap::default(); SHARDS];
        Self { shards, next_to_cool: 0, cooled_at: now, paused_until: now, turns: 0 }
    }

    /// Takes note of one read. Its items are mostly alike, so if one of them, a different one each
    /// time, already has the highest heat, the rest aren't looked at.
    pub fn record(
        &mut self,
        now: Time,
        served: &[KeyHash],
        is_displaced: impl Fn(KeyHash) -> bool,
    ) {
        if now < self.paused_until || served.is_empty() {
            return;
        }
        self.turns = self.turns.wrapping_add(1);
        let (before, after) = served.split_at(self.turns % served.len());
        let displaced = after.iter().chain(before).copied().filter(|&hash| is_displaced(hash));
        let mut displaced = displaced.peekable();
        if displaced.peek().is_some_and(|&hash| self.heat(hash) < HEAT_MAX) {
            self.paused_until = now;
            displaced.for_each(|hash| self.warm(hash));
        }
        if now - self.cooled_at >= COOLING_INTERVAL / SHARDS as u32 {
            self.cool_a_shard();
            self.cooled_at = now;
        }
    }

    fn heat(&self, hash: KeyHash) -> u8 {
        self.shards[shard_of(hash)].get(&hash.0.to_le_bytes()).copied().unwrap_or(0)
    }

    /// A full shard takes no new item until it has cooled.
    fn warm(&mut self, hash: KeyHash) {
        let (shard, name) = (&mut self.shards[shard_of(hash)], hash.0.to_le_bytes());
        if let Some(heat) = shard.get_mut(&name) {
            *heat = (*heat + HEAT_OF_A_READ).min(HEAT_MAX);
        } else if shard.len() < SHARD_ITEMS_MAX {
            shard.insert(name, HEAT_OF_A_READ);
        }
        self.paused_until = self.paused_until + PAUSE_PER_ITEM;
    }

    pub fn forget(&mut self, hash: KeyHash) {
        self.shards[shard_of(hash)].remove(&hash.0.to_le_bytes());
    }

    /// It builds the shard anew, since a map that is only ever removed from never gives room back.
    fn cool_a_shard(&mut self) {
        let shard = &mut self.shards[self.next_to_cool];
        let warm = shard.iter().filter(|&(_, &heat)| heat > 1);
        let warm: Vec<_> = warm.map(|(&name, &heat)| (name, heat - 1)).collect();
        *shard = warm.into_iter().collect();
        self.next_to_cool = (self.next_to_cool + 1) % SHARDS;
    }

    /// An item is listed only once it has been read twice, or items that were read once would
    /// displace those of frequent sets. A list that must be cut short loses the same share of each
    /// shard, and so of each set. A router can still find a set's other items, in the cell of those
    /// that it knows.
    fn page(&self, from: KeyHash, items_max: usize) -> (Vec<KeyHash>, Option<KeyHash>) {
        let (mut owned, mut looked_at) = (Vec::new(), 0);
        for (number, shard) in self.shards.iter().enumerate().skip(shard_of(from)) {
            if looked_at >= RECENT_PAGE_ITEMS {
                return (owned, Some(KeyHash((number as u64) << (u64::BITS - SHARD_BITS))));
            }
            looked_at += shard.len();
            let share = items_max * (number + 1) / SHARDS - items_max * number / SHARDS;
            let listed = shard.iter().filter(|&(_, &heat)| heat > HEAT_OF_A_READ).take(share);
            owned.extend(listed.map(|(&name, _)| KeyHash(u64::from_le_bytes(name))));
        }
        (owned, None)
    }
}

fn shard_of(hash: KeyHash) -> usize {
    (hash.0 >> (u64::BITS - SHARD_BITS)) as usize
}

/// A page of either list.
pub(crate) fn page(
    context: &Context,
    recent: &RecentItems,
    list: HintList,
    from: KeyHash,
) -> Notice {
    let (owned, next) = match list {
        HintList::Recent { items_max } => recent.page(from, items_max as usize),
        HintList::All => page_of_all(context, from),
    };
    Notice::Hints { cell: context.state.id, list, owned, next }
}

fn page_of_all(context: &Context, from: KeyHash) -> (Vec<KeyHash>, Option<KeyHash>) {
    let (mut owned, mut start) = (Vec::new(), Some(from));
    while let Some(from) = start.take() {
        scan_keys(context.replica.table(), Section::Displaced, from, |key, _| {
            // Any number of keys may share a hash, so it jumps over the rest of them.
            if owned.last() == Some(&key.hash) {
                start = key.hash.0.checked_add(1).map(KeyHash);
                return false;
            }
            owned.push(key.hash);
            owned.len() <= ALL_PAGE_ITEMS_MAX
        });
    }
    let next = if owned.len() > ALL_PAGE_ITEMS_MAX { owned.pop() } else { None };
    (owned, next)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const LATER: Time = Time { micros: 10_000_000 };

    fn hashes(items: Range<u32>) -> impl Iterator<Item = KeyHash> {
        items.map(|item| KeyHash::of(&item.to_le_bytes()))
    }

    fn read(recent: &mut RecentItems, now: Time, served: impl Iterator<Item = KeyHash>) {
        recent.record(now, &served.collect::<Vec<_>>(), |_| true);
    }

    fn having_read_twice(items: Range<u32>) -> RecentItems {
        let mut recent = RecentItems::new(Time::ZERO);
        read(&mut recent, Time::ZERO, hashes(items.clone()).chain(hashes(items)));
        recent
    }

    fn list(recent: &RecentItems, items_max: usize) -> Vec<KeyHash> {
        let (mut all, mut next) = (Vec::new(), Some(KeyHash(0)));
        while let Some(from) = next {
            let owned;
            (owned, next) = recent.page(from, items_max);
            assert!(owned.len() < RECENT_PAGE_ITEMS + SHARD_ITEMS_MAX);
            all.extend(owned);
        }
        all.sort_unstable();
        all
    }

    fn count_listed(list: &[KeyHash], items: Range<u32>) -> usize {
        hashes(items).filter(|hash| list.binary_search(hash).is_ok()).count()
    }

    #[test]
    fn pages_list_what_was_read_twice_and_no_stray() {
        let mut recent = having_read_twice(0..30_000);
        read(&mut recent, LATER, hashes(30_000..40_000));
        let list = list(&recent, 1 << 30);
        assert_eq!((list.len(), count_listed(&list, 0..30_000)), (30_000, 30_000));
    }

    #[test]
    fn a_set_that_is_read_in_parts_is_listed_though_its_first_key_is_always_hot() {
        let mut recent = RecentItems::new(Time::ZERO);
        for turn in 0..60 {
            let part = hashes(1..100).skip(turn as usize * 17 % 50).take(50);
            read(&mut recent, Time::ZERO + Duration::from_secs(1) * turn, hashes(0..1).chain(part));
        }
        assert!(list(&recent, 1 << 30).len() >= 90);
    }

    #[test]
    fn a_list_that_is_cut_short_keeps_some_of_every_set() {
        let list = list(&having_read_twice(0..30_000), 6000);
        assert_eq!(list.len(), 6000);
        assert!((0..300).all(|set| count_listed(&list, set * 100..set * 100 + 100) > 0));
    }

    #[test]
    fn a_set_that_is_no_longer_read_is_forgotten_but_not_for_an_idle_day() {
        let mut recent = having_read_twice(0..200);
        let morning = Time::ZERO + Duration::from_secs(86_400);
        read(&mut recent, morning, hashes(0..100));
        assert_eq!(list(&recent, 1 << 30).len(), 200);
        for tick in 0..1200 {
            read(&mut recent, morning + Duration::from_millis(500) * tick, hashes(0..100));
        }
        assert_eq!(count_listed(&list(&recent, 1 << 30), 0..100), 100);
        assert_eq!(recent.shards.iter().map(FxHashMap::len).sum::<usize>(), 100);
    }

    #[test]
    fn a_scan_fills_no_shard_beyond_its_bound_and_pushes_no_set_out() {
        let mut recent = having_read_twice(0..100);
        read(&mut recent, LATER, (0..20_000).map(KeyHash));
        assert_eq!(recent.shards[0].len(), SHARD_ITEMS_MAX);
        assert_eq!(count_listed(&list(&recent, 1 << 30), 0..100), 100);
    }
}
