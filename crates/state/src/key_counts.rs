//! What a cell keeps about its items as a whole: how many each database has, and which expire when.
//!
//! Invariant: both cover exactly the items that the cell owns and that exist. Staged items,
//! tombstones and pointers are in neither. A placeholder isn't counted, but its expiry is indexed.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_store::Table;
use huddle_wire::KeyHash;
use huddle_wire::keyspace::{Calm, DATABASES, Database, KeyCount};

use super::layout::{Header, ItemKey, Section, scan_keys};
use super::{Applier, State, Totals};

impl Totals {
    /// The keys that exist, in all databases.
    pub fn keys(&self) -> u64 {
        self.key_counts.iter().map(|it| it.keys).sum()
    }
}

/// What the counts know of a key.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Counted {
    count: KeyCount,
    place: Option<ExpiryPlace>,
}

impl Counted {
    fn of(key: ItemKey<'_>, record: Option<Header>) -> Self {
        let Some(item) = record.and_then(Header::owned) else { return Self::default() };
        let place = item.expires_at.map(|expires_at| ExpiryPlace { expires_at, hash: key.hash });
        let (keys, expiring) = (item.exists.into(), (item.exists && place.is_some()).into());
        Self { count: KeyCount { keys, expiring }, place }
    }
}

/// A place in the index of expiries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExpiryPlace {
    pub expires_at: UnixMillis,
    hash: KeyHash,
}

impl ExpiryPlace {
    pub const FIRST: Self = Self { expires_at: UnixMillis(i64::MIN), hash: KeyHash(0) };
    const LAST: Self = Self { expires_at: UnixMillis::NEVER, hash: KeyHash(u64::MAX) };
    /// Flipping this bit makes signed numbers sort as their bytes do.
    const SIGN: i64 = i64::MIN;

    fn table_key(self, key: &[u8]) -> Vec<u8> {
        let (time, hash) = (self.expires_at.0 ^ Self::SIGN, self.hash.0);
        [&[Section::Expiries as u8][..], &time.to_be_bytes(), &hash.to_be_bytes(), key].concat()
    }

    /// None for a table key of another section.
    fn parse(table_key: &[u8]) -> Option<(Self, &[u8])> {
        let (time, rest) =
            table_key.strip_prefix(&[Section::Expiries as u8])?.split_first_chunk()?;
        let (hash, key) = rest.split_first_chunk()?;
        let expires_at = UnixMillis(i64::from_be_bytes(*time) ^ Self::SIGN);
        Some((Self { expires_at, hash: KeyHash(u64::from_be_bytes(*hash)) }, key))
    }
}

impl State {
    /// None if a key that it counts may be gone at `wall_time`, or one that it doesn't count may be its own.
    pub fn calm(&self, wall_time: UnixMillis) -> Option<Calm> {
        let totals = &self.totals;
        let has_due_keys = self.expiry_floor.expires_at <= wall_time
            && totals.key_counts.iter().any(|it| it.expiring > 0);
        let is_busy = !self.incoming.is_empty()
            || !self.flushes.open.is_empty()
            || totals.recovery.is_under_way();
        (!has_due_keys && !is_busy).then(|| Calm {
            staged: totals.moves_staged,
            released: totals.permits.moved_total.wrapping_sub(self.paid_for_copies),
            targets: self.targets(),
        })
    }

    /// The keys of the first `count_max` items whose expiry is before `wall_time`, and that aren't locked.
    pub fn due_keys(
        &mut self,
        table: &dyn Table,
        wall_time: UnixMillis,
        count_max: usize,
    ) -> Vec<Bytes> {
        let (mut first, mut keys) = (None, Vec::new());
        table.scan(&self.expiry_floor.table_key(&[]), &mut |table_key, _| {
            let Some((place, key)) = ExpiryPlace::parse(table_key) else { return false };
            first.get_or_insert(place);
            let is_due = place.expires_at < wall_time;
            keys.extend(
                (is_due && !self.shares.locks().has(key)).then(|| Bytes::copy_from_slice(key)),
            );
            is_due && keys.len() < count_max
        });
        self.expiry_floor = first.unwrap_or(ExpiryPlace::LAST);
        keys
    }

    /// The keys of the `count` records that expire first.
    pub fn soonest_keys(&self, table: &dyn Table, count: usize) -> Vec<Bytes> {
        let mut keys = Vec::new();
        table.scan(&self.expiry_floor.table_key(&[]), &mut |table_key, _| {
            let Some((_, key)) = ExpiryPlace::parse(table_key) else { return false };
            keys.push(Bytes::copy_from_slice(key));
            keys.len() < count
        });
        keys
    }

    /// Counts and indexes every item afresh, follows its pages, and compares.
    pub fn key_counts_are_correct(&self, table: &dyn Table) -> bool {
        let (mut counts, mut expiries) = ([KeyCount::default(); DATABASES], Vec::new());
        scan_keys(table, Section::Records, KeyHash(0), |key, head| {
            let Counted { count, place } = Counted::of(key, Some(Header::decode(head)));
            let total = &mut counts[Database::of(key.bytes).number()];
            total.keys += count.keys;
            total.expiring += count.expiring;
            expiries.extend(place.map(|place| (place, key.bytes.to_vec())));
            true
        });
        expiries.sort_unstable();
        let mut indexed = Vec::new();
        table.scan(&[Section::Expiries as u8], &mut |table_key, _| {
            let entry = ExpiryPlace::parse(table_key);
            entry.map(|(place, key)| indexed.push((place, key.to_vec()))).is_some()
        });
        let is_above_floor = indexed.first().is_none_or(|(place, _)| *place >= self.expiry_floor);
        counts == self.totals.key_counts
            && indexed == expiries
            && is_above_floor
            && self.totals.fill.is_correct(table)
            && super::pages::pages_are_correct(table)
    }
}

impl Applier<'_> {
    /// Takes note that the record under `key` has been replaced.
    pub(super) fn recount(&mut self, key: ItemKey<'_>, old: Option<Header>, new: Option<Header>) {
        self.state.totals.fill.replace(key, old, new);
        let (old, new) = (Counted::of(key, old), Counted::of(key, new));
        if old == new {
            return;
        }
        let total = &mut self.state.totals.key_counts[Database::of(key.bytes).number()];
        total.keys = total.keys - old.count.keys + new.count.keys;
        total.expiring = total.expiring - old.count.expiring + new.count.expiring;
        if let Some(place) = old.place {
            self.table.delete(&place.table_key(key.bytes));
        }
        if let Some(place) = new.place {
            self.table.put(&place.table_key(key.bytes), Vec::new());
            self.state.expiry_floor = self.state.expiry_floor.min(place);
        }
    }
}
