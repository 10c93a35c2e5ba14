//! Where values lie in the file, so that reading them needs no search of the tree, whose leaves may be on the disk.
//!
//! It has every value that is in a pack, in at most 32 bytes each: commits add theirs, and `opening_pass` those
//! that were there at the start. Of the small values in leaves, it has those that were read lately. It leaves out
//! values so long that a search is nothing beside reading them.
//!
//! Invariant: a view gets only places that its own commit has. The cache describes the latest commit, and remembers
//! which keys the last few have changed. So readers keep it while a new view is on its way to them.
//!
//! It knows a key only by a part of its hash, so the reader must compare the frame's key and checksum.

use std::collections::VecDeque;
use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use rustc_hash::FxHashSet;

use super::place_table::{PlaceTable, TAG_BITS};
use super::view::Place;

/// Derived: with 15 million keys, one grows in under a millisecond, and one key in 70,000 shares its entry.
const SHARDS: usize = 256;
/// Guessed: 5 MB. Every commit looks through these, and what is read in sets gets packed anyway.
const IN_LEAVES_MAX: usize = 200_000;
/// Views of so many commits before the latest are served. Guessed: readers are seldom more than one behind.
const EARLIER_COMMITS_MAX: usize = 2;
/// Readers wait while so many places are taken in. Guessed: about as long as a query.
const PLACES_PER_LOCK: usize = 256;

/// Shared by all that read or write one file.
pub(super) struct LocationCache(RwLock<Places>);

/// What a commit has done.
pub(super) struct Changes {
    /// The hash of each key that it has set, moved or deleted, with the key's place if that is in a pack.
    pub keys: Vec<(u64, Option<Place>)>,
    /// The numbers of the pages that its tree no longer has.
    pub replaced_pages: FxHashSet<u32>,
    pub page_bytes: usize,
}

struct Places {
    commit: u64,
    /// The frames that stay where they are until their own pair changes.
    in_packs: Box<[PlaceTable; SHARDS]>,
    /// Those that also move when any other pair of their leaf changes. They are only for the latest commit.
    in_leaves: PlaceTable<IN_LEAVES_MAX>,
    /// For each of the last commits, newest first: the [`name`]s of the keys that it changed, in order.
    changed: VecDeque<Vec<u64>>,
}

/// The bits by which `in_packs` tells keys apart.
fn name(key_hash: u64) -> u64 {
    key_hash & (TAG_BITS | (SHARDS as u64 - 1))
}

impl Places {
    /// How many commits have followed this one, if it is served.
    fn age_of(&self, commit: u64) -> Option<usize> {
        Some(self.commit.checked_sub(commit)? as usize).filter(|&age| age <= self.changed.len())
    }

    /// Whether a packed place under this hash is the same as it was `age` commits ago.
    #[inline]
    fn is_unchanged(&self, key_hash: u64, age: usize) -> bool {
        age == 0 || self.changed.range(..age).all(|it| it.binary_search(&name(key_hash)).is_err())
    }

    #[inline]
    fn get(&self, key_hash: u64, age: usize) -> Option<Place> {
        match self.in_packs[key_hash as usize % SHARDS].get(key_hash) {
            Some((frame, checksum)) => {
                self.is_unchanged(key_hash, age).then_some(Place { frame, checksum, stays: true })
            }
            None => {
                let (frame, checksum) = self.in_leaves.get(key_hash).filter(|_| age == 0)?;
                Some(Place { frame, checksum, stays: false })
            }
        }
    }

    fn in_packs_mut(&mut self, key_hash: u64) -> &mut PlaceTable {
        &mut self.in_packs[key_hash as usize % SHARDS]
    }
}

impl LocationCache {
    /// An empty location cache of this commit.
    pub fn new(commit: u64) -> Self {
        let in_packs = Box::new(std::array::from_fn(|_| PlaceTable::default()));
        let (in_leaves, changed) = Default::default();
        Self(RwLock::new(Places { commit, in_packs, in_leaves, changed }))
    }

    /// The place that it has under each hash, for a view of `commit`.
    pub fn get_all(&self, commit: u64, key_hashes: &[u64]) -> Vec<Option<Place>> {
        let places = self.read();
        let Some(age) = places.age_of(commit) else { return vec![None; key_hashes.len()] };
        for &key_hash in key_hashes {
            places.in_packs[key_hash as usize % SHARDS].prefetch(key_hash);
            places.in_leaves.prefetch(key_hash);
        }
        key_hashes.iter().map(|&key_hash| places.get(key_hash, age)).collect()
    }

    /// Remembers what searches of this commit have found, as far as it still holds. False if the commit is too old
    /// to tell.
    pub fn insert(&self, commit: u64, found: &[(u64, Place)]) -> bool {
        found.chunks(PLACES_PER_LOCK).all(|found| {
            let mut places = self.write();
            let Some(age) = places.age_of(commit) else { return false };
            found.iter().for_each(|&(hash, _)| places.in_packs_mut(hash).prefetch(hash));
            for &(hash, Place { frame, checksum, stays }) in found {
                if !stays && age == 0 {
                    places.in_leaves.insert(hash, frame, checksum);
                } else if stays && places.is_unchanged(hash, age) {
                    places.in_packs_mut(hash).insert(hash, frame, checksum);
                }
            }
            true
        })
    }

    /// Moves on to the next commit, of which no view may be read until this has returned.
    pub fn advance(&self, commit: u64, Changes { keys, replaced_pages, page_bytes }: Changes) {
        let mut names = Vec::from_iter(keys.iter().map(|&(key_hash, _)| name(key_hash)));
        names.sort_unstable();
        let mut places = self.write();
        assert_eq!(commit, places.commit + 1, "a view's age is counted in commits");
        places.commit = commit;
        places.changed.truncate(EARLIER_COMMITS_MAX - 1);
        places.changed.push_front(names);
        // No view can ask for these now, so readers needn't wait while they are looked through.
        let mut in_leaves = std::mem::take(&mut places.in_leaves);
        drop(places);

        // An old pair may still lie in its leaf, if the new one is deferred.
        keys.iter().for_each(|&(key_hash, _)| in_leaves.remove(key_hash));
        in_leaves
            .remove_all(|start| replaced_pages.contains(&((start / page_bytes as u64) as u32)));
        self.write().in_leaves = in_leaves;
        for keys in keys.chunks(PLACES_PER_LOCK) {
            let mut places = self.write();
            keys.iter().for_each(|&(hash, _)| places.in_packs_mut(hash).prefetch(hash));
            for &(hash, place) in keys {
                match place.filter(|place| place.stays) {
                    Some(it) => places.in_packs_mut(hash).insert(hash, it.frame, it.checksum),
                    None => places.in_packs_mut(hash).remove(hash),
                }
            }
        }
    }

    /// Don't touch the file while holding this, or the next.
    fn read(&self) -> RwLockReadGuard<'_, Places> {
        self.0.read().expect("nothing panics under this lock")
    }

    fn write(&self) -> RwLockWriteGuard<'_, Places> {
        self.0.write().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::pages::Span;

    fn place(number: u64, stays: bool) -> (u64, Place) {
        let key_hash = xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes());
        (key_hash, Place { frame: Span::at(number * 100, 100), checksum: number as u32, stays })
    }

    #[test]
    fn a_commit_keeps_only_the_places_that_it_left_alone() {
        let found =
            [(1, true), (2, true), (3, false), (4, false), (5, false)].map(|it| place(it.0, it.1));
        let location_cache = LocationCache::new(7);
        location_cache.insert(7, &found);
        let keys = vec![(found[1].0, None), (found[2].0, None)];
        let replaced_pages = FxHashSet::from_iter([1, 6]);
        location_cache.advance(8, Changes { keys, replaced_pages, page_bytes: 64 });
        location_cache.insert(7, &found);

        let expected = [Some(found[0].1), None, None, None, Some(found[4].1)];
        assert_eq!(location_cache.get_all(8, &found.map(|it| it.0)), expected);
    }

    #[test]
    fn an_earlier_view_keeps_the_packed_places_that_no_later_commit_has_changed() {
        let [(kept, kept_place), (moved, old_place), (_, new_place)] =
            [1, 2, 3].map(|it| place(it, true));
        // It shares the entry of the key that moves.
        let twin = moved ^ 1 << 20;
        let location_cache = LocationCache::new(7);
        location_cache.insert(7, &[(kept, kept_place), (moved, old_place)]);
        let advance = |commit, keys| {
            let replaced_pages = FxHashSet::default();
            location_cache.advance(commit, Changes { keys, replaced_pages, page_bytes: 64 });
        };
        advance(8, vec![(moved, Some(new_place))]);
        advance(9, Vec::new());

        let seen_by = |commit| location_cache.get_all(commit, &[kept, moved, twin]);
        assert_eq!(seen_by(7), [Some(kept_place), None, None]);
        assert_eq!(seen_by(8), [Some(kept_place), Some(new_place), Some(new_place)]);
        advance(10, Vec::new());
        assert_eq!(seen_by(7), [None; 3]);
        assert!(!location_cache.insert(7, &[(moved, old_place)]));
    }
}
