//! Values by name, in a tree: a large hash or set, or the scores of a sorted set. This is a disk format.
//!
//! ```text
//! entry: hash of the name: u32, big-endian; length of the name: varint; name; value
//! ```
//!
//! Entries are sorted, so a hash is a scan's cursor, and stays good whatever changes meanwhile.

use bytes::{Buf, Bytes};
use xxhash_rust::xxh3::xxh3_64;

use crate::tree::{Entries, Tree, put_string, take_string};

const HASH_BYTES: usize = size_of::<u32>();
/// What an entry takes in its leaf beside its name and value. Derived: its hash, and two short lengths.
pub(crate) const OVERHEAD_BYTES_MIN: usize = HASH_BYTES + 2;

pub(crate) struct Names<'a>(pub Entries<'a>);

impl Names<'_> {
    pub fn get(&mut self, name: &[u8]) -> Option<Bytes> {
        self.find(&entry_of(name, &[])).1
    }

    /// Returns the value that it had.
    pub fn set(&mut self, name: &[u8], value: &[u8]) -> Option<Bytes> {
        let entry = entry_of(name, value);
        let (rank, old) = self.find(&entry[..entry.len() - value.len()]);
        if old.as_deref() != Some(value) {
            self.0.splice(rank..rank + usize::from(old.is_some()), Some(&entry));
        }
        old
    }

    /// Says whether there was one.
    pub fn delete(&mut self, name: &[u8]) -> bool {
        let (rank, old) = self.find(&entry_of(name, &[]));
        old.inspect(|_| self.0.remove(rank..rank + 1)).is_some()
    }

    /// The ranks of about `count` entries from a scan's cursor on, and the next cursor.
    pub fn page(&mut self, cursor: u64, count: usize) -> (std::ops::Range<usize>, u64) {
        let start = self.rank_at(cursor);
        let last = self.0.get(start.saturating_add(count - 1));
        let next =
            last.and_then(|mut it| it.try_get_u32().ok()).map_or(u64::MAX, |it| u64::from(it) + 1);
        let end = self.rank_at(next);
        (start..end, if end < self.0.count() { next } else { 0 })
    }

    fn rank_at(&mut self, cursor: u64) -> usize {
        u32::try_from(cursor).map_or(self.0.count(), |hash| self.0.seek(&hash.to_be_bytes()).0)
    }

    fn find(&mut self, prefix: &[u8]) -> (usize, Option<Bytes>) {
        let (rank, next) = self.0.seek(prefix);
        (rank, next.filter(|it| it.starts_with(prefix)).map(|mut it| it.split_off(prefix.len())))
    }
}

/// The tree of these names, which must be distinct.
pub(crate) fn tree_of(pairs: impl Iterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>) -> Tree {
    let mut entries =
        Vec::from_iter(pairs.map(|(name, value)| {
            (hash_of(name.as_ref()), entry_of(name.as_ref(), value.as_ref()))
        }));
    entries.sort_unstable();
    entries.into_iter().map(|(_, entry)| entry).collect()
}

/// An entry's name and value.
pub(crate) fn pair_of(mut entry: Bytes) -> (Bytes, Bytes) {
    let mut value = entry.get(HASH_BYTES..).unwrap_or_default();
    let name_bytes = take_string(&mut value).map_or(0, <[u8]>::len);
    let name_end = entry.len() - value.len();
    let value = entry.split_off(name_end);
    entry.advance(name_end - name_bytes);
    (entry, value)
}

fn hash_of(name: &[u8]) -> u32 {
    xxh3_64(name) as u32
}

fn entry_of(name: &[u8], value: &[u8]) -> Vec<u8> {
    let mut entry = Vec::with_capacity(2 * HASH_BYTES + name.len() + value.len());
    entry.extend(hash_of(name).to_be_bytes());
    put_string(&mut entry, name);
    entry.extend_from_slice(value);
    entry
}
