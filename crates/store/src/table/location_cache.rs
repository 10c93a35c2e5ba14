//! A cache of where the values that were read lately lie in the file, so that reading them again
//! needs no search of the tree.
//!
//! Invariant: the location cache describes exactly one commit, and serves only views of that
//! commit. The writer carries it over to the next one by dropping what that commit changed or
//! moved.
//!
//! It knows a key only by its hash, so the reader must compare the frame's key and checksum. It
//! leaves out absent keys, and values so long that a search is nothing beside reading them.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{RwLock, RwLockReadGuard};

use rustc_hash::FxHashSet;

use super::place_table::PlaceTable;
use super::view::Place;

/// Each shard is small enough to grow between two reads. Guessed.
const SHARDS: usize = 64;
/// Derived: all shards hold about 1.8 million places in 50 MB, which is four times the items in
/// sets on a server of the shop in docs/sizing.md.
const SHARD_SLOTS_MAX: usize = 1 << 15;
/// Guessed: 6 MB. Every commit looks through these, and what is read in sets gets packed anyway.
const LEAF_SLOTS_MAX: usize = 1 << 18;
const NO_COMMIT: u64 = u64::MAX;

/// Shared by all that read or write one file.
pub(super) struct LocationCache {
    /// The same as in `places`, so that a reader needn't wait for the lock to learn that its view
    /// is of another commit.
    commit: AtomicU64,
    places: RwLock<Places>,
}

/// What a commit has done to the pairs that lie in leaves.
pub(super) struct LeafChanges {
    /// The hash of each key that it has set or deleted. Its old pair may still lie in its leaf.
    pub key_hashes: Vec<u64>,
    /// The numbers of the pages that its tree no longer has.
    pub replaced_pages: FxHashSet<u32>,
    pub page_bytes: usize,
}

pub(super) struct Places {
    commit: u64,
    /// By key hash: the frames that stay where they are until their own pair changes.
    in_packs: [PlaceTable<SHARD_SLOTS_MAX>; SHARDS],
    /// Those that also move when any other pair of their leaf changes.
    in_leaves: PlaceTable<LEAF_SLOTS_MAX>,
}

impl Places {
    pub fn get_all(&self, key_hashes: &[u64]) -> Vec<Option<Place>> {
        for &key_hash in key_hashes {
            self.in_packs[key_hash as usize % SHARDS].prefetch(key_hash);
            self.in_leaves.prefetch(key_hash);
        }
        key_hashes.iter().map(|&key_hash| self.get(key_hash)).collect()
    }

    #[inline]
    fn get(&self, key_hash: u64) -> Option<Place> {
        let in_pack = self.in_packs[key_hash as usize % SHARDS].get(key_hash);
        let (frame, checksum) = in_pack.or_else(|| self.in_leaves.get(key_hash))?;
        Some(Place { frame, checksum, stays: in_pack.is_some() })
    }

    fn insert(&mut self, key_hash: u64, Place { frame, checksum, stays }: Place) {
        match stays {
            true => self.in_packs[key_hash as usize % SHARDS].insert(key_hash, frame, checksum),
            false => self.in_leaves.insert(key_hash, frame, checksum),
        }
    }
}

impl LocationCache {
    /// An empty location cache of this commit.
    pub fn new(commit: u64) -> Self {
        let in_packs = std::array::from_fn(|_| PlaceTable::default());
        let places = Places { commit, in_packs, in_leaves: PlaceTable::default() };
        Self { commit: commit.into(), places: RwLock::new(places) }
    }

    /// The places, if they are those of this commit. Don't touch the file while holding them.
    pub fn of_commit(&self, commit: u64) -> Option<RwLockReadGuard<'_, Places>> {
        if self.commit.load(Ordering::Relaxed) != commit {
            return None;
        }
        self.places.read().ok().filter(|places| places.commit == commit)
    }

    /// Remembers what searches of this commit have found, unless there is a later one.
    pub fn insert(&self, commit: u64, found: &[(u64, Place)]) {
        if !found.is_empty()
            && self.commit.load(Ordering::Relaxed) == commit
            && let Ok(mut places) = self.places.write()
            && places.commit == commit
        {
            found.iter().for_each(|&(key_hash, place)| places.insert(key_hash, place));
        }
    }

    /// Moves on to `commit`. `changed` has the hash of each packed key changed or moved since the last.
    /// Only those that the location cache knew are left in it.
    pub fn advance<Key>(&self, commit: u64, changed: &mut Vec<(u64, Key)>, leaves: &LeafChanges) {
        self.commit.store(NO_COMMIT, Ordering::Relaxed);
        let Ok(mut places) = self.places.write() else { return };
        changed.retain(|(hash, _)| places.in_packs[*hash as usize % SHARDS].remove(*hash));
        leaves.key_hashes.iter().for_each(|&hash| _ = places.in_leaves.remove(hash));
        let page_of = |start: u64| (start >> leaves.page_bytes.ilog2()) as u32;
        places.in_leaves.remove_all(|start| leaves.replaced_pages.contains(&page_of(start)));
        places.commit = commit;
        drop(places);
        self.commit.store(commit, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::pages::Span;

    fn place(number: u64, stays: bool) -> (u64, Place) {
        let key_hash = xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes());
        (key_hash, Place { frame: Span::at(number * 100, 100), checksum: number, stays })
    }

    #[test]
    fn a_commit_keeps_only_the_places_that_it_left_alone() {
        let found =
            [(1, true), (2, true), (3, false), (4, false), (5, false)].map(|it| place(it.0, it.1));
        let location_cache = LocationCache::new(7);
        location_cache.insert(7, &found);
        let (key_hashes, replaced_pages) = (vec![found[2].0], FxHashSet::from_iter([1, 6]));
        let leaves = LeafChanges { key_hashes, replaced_pages, page_bytes: 64 };
        location_cache.advance(8, &mut vec![(found[1].0, ())], &leaves);
        location_cache.insert(7, &found);

        assert!(location_cache.of_commit(7).is_none());
        let places = location_cache.of_commit(8).unwrap();
        let expected = [Some(found[0].1), None, None, None, Some(found[4].1)];
        assert_eq!(found.map(|(hash, _)| places.get(hash)), expected);
    }
}
