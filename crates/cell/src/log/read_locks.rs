//! The locks of queries' last attempts. They pass the gate as a script's do, but several queries may share a key.
//!
//! No commit on a locked item enters the log, and it is neither swept, evicted nor gathered. Nor is it deleted for a
//! reader whose time of day is later than the query's, so the query with the earliest time waits for no other.
//! A lock may have to *yield*, since its query may be waiting elsewhere for an older commit that it keeps out. It then lets
//! older commits pass, but no younger one, which could wait in a circle with the query's reads.
//!
//! No answer depends on any of this.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, UnixMillis, probe};
use huddle_wire::KeyHash;
use huddle_wire::commit::Rank;

/// No further items are locked. Derived: four of the largest queries.
const ITEMS_MAX: usize = 1 << 18;
/// A lock doesn't yield for this long after its query's first read. The query then seldom waits for a commit. Guessed:
/// three slow rounds.
const READING_GRACE: Duration = Duration::from_millis(50);
const YOUNGEST: Rank = Rank { clock: u64::MAX, tie: u64::MAX };

#[derive(Debug)]
struct ReadLock {
    keys: Vec<Bytes>,
    /// When it may be made to yield. None once it has been.
    firm_until: Option<Time>,
    until: Time,
    /// Its query's time of day. It has none until it has all its locks, so it can't be waiting for those that it delays.
    time: UnixMillis,
}

#[derive(Debug, Default)]
pub(crate) struct ReadLocks {
    by_rank: BTreeMap<Rank, ReadLock>,
    by_item: BTreeSet<(KeyHash, Rank)>,
}

impl ReadLocks {
    pub fn is_empty(&self) -> bool {
        self.by_rank.is_empty()
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.youngest_on(key).is_some()
    }

    pub fn youngest_on(&self, key: &[u8]) -> Option<Rank> {
        (!self.is_empty()).then(|| self.ranks_on(key).next_back())?
    }

    /// Whether the commit of this rank must wait for the key.
    pub fn keeps_out(&self, key: &[u8], commit: Rank) -> bool {
        let is_firm = |rank| self.by_rank[&rank].firm_until.is_some();
        !self.is_empty() && self.ranks_on(key).any(|rank| rank < commit || is_firm(rank))
    }

    /// Whether a query has locked the key as of an earlier time of day.
    pub fn keeps_alive(&self, key: &[u8], time: UnixMillis) -> bool {
        self.ranks_on(key).any(|rank| self.by_rank[&rank].time < time)
    }

    fn ranks_on(&self, key: &[u8]) -> impl DoubleEndedIterator<Item = Rank> + use<'_> {
        let item = KeyHash::of(key);
        self.by_item.range((item, Rank::default())..=(item, YOUNGEST)).map(|it| it.1)
    }

    /// Begins a query's lock, or adds keys to it and makes it firm again.
    pub fn add<'k>(
        &mut self,
        rank: Rank,
        keys: impl Iterator<Item = &'k Bytes>,
        (firm_until, until): (Time, Time),
    ) {
        for key in keys.take(ITEMS_MAX - self.by_item.len()) {
            probe::hit("cell: an item was locked for a query");
            let new =
                || ReadLock { keys: Vec::new(), firm_until: None, until, time: UnixMillis::NEVER };
            let lock = self.by_rank.entry(rank).or_insert_with(new);
            lock.firm_until = Some(firm_until);
            lock.keys.extend(self.by_item.insert((KeyHash::of(key), rank)).then(|| key.clone()));
        }
    }

    pub fn set_time(&mut self, now: Time, rank: Rank, time: UnixMillis) {
        if let Some(lock) = self.by_rank.get_mut(&rank)
            && std::mem::replace(&mut lock.time, time) == UnixMillis::NEVER
        {
            lock.firm_until = Some(now + READING_GRACE);
        }
    }

    /// Has those yield that may, and `are_in_the_way`, given their ranks and keys. Says whether any has.
    pub fn make_yield(
        &mut self,
        now: Time,
        are_in_the_way: impl Fn(Rank, &[Bytes]) -> bool,
    ) -> bool {
        let mut has_any = false;
        for (&rank, ReadLock { keys, firm_until, .. }) in &mut self.by_rank {
            has_any |= firm_until.take_if(|it| *it <= now && are_in_the_way(rank, keys)).is_some();
        }
        has_any
    }

    /// Ends the locks that have the rank `ended`, or have run out. Says whether any has.
    pub fn end(&mut self, now: Time, ended: Option<Rank>) -> bool {
        let count = self.by_rank.len();
        let is_over = |&rank: &_, it: &mut ReadLock| it.until <= now || Some(rank) == ended;
        for (rank, lock) in self.by_rank.extract_if(.., is_over) {
            lock.keys.iter().for_each(|key| _ = self.by_item.remove(&(KeyHash::of(key), rank)));
        }
        self.by_rank.len() < count
    }

    pub fn poll_timeout(&self) -> Time {
        self.by_rank.values().map(|it| it.until).min().unwrap_or(Time::NEVER)
    }
}
