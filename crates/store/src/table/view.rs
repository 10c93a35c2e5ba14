//! The pairs of one commit, each checked as it is read.
//!
//! Every page is compared with the checksum that this commit gave it, and every packed value with
//! the one in its locator. So a pair that is found is neither damaged nor old. Each is copied first,
//! and only the copy is checked and used, since the file may go bad at any time.
//!
//! A key counts as absent only if its two neighbours in the tree are sound and lie on either side
//! of it, since a damaged branch leaves a search between the wrong two. A neighbour is a small value
//! or a locator, so that is cheap.

use std::iter::Peekable;
use std::sync::Arc;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::deferred::{self, Deferred};
use super::format::{Entry, Locator, Space};
use super::key_filter::KeyFilter;
use super::location_cache::LocationCache;
use super::pack_finder::{PackedValue, StoredPack};
use super::page_checksums::ExpectedPage;
use super::pages::{Pages, Span};
use super::tree::{Cursor, Node};
use crate::error::{damaged, require};
use crate::{DiskError, Head};

/// Derived: with a tenth of the values cold, 97% of such samples have one.
const SAMPLED_VALUES: usize = 32;

/// The file as of one commit. Any thread may read it.
#[derive(Clone)]
pub(super) struct View {
    pub pages: Arc<Pages>,
    pub root: ExpectedPage,
    /// They take the place of what the tree has under their keys.
    pub deferred: Arc<Deferred>,
    pub keys: KeyFilter,
    pub location_cache: Arc<LocationCache>,
}

/// Where the frame of a pair is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Place {
    pub frame: Span,
    /// The low half of the checksum that the frame must have. A lost write may leave an old, sound frame there.
    pub checksum: u32,
    /// Whether later commits leave the frame there, as long as they don't change or move the pair.
    pub stays: bool,
}

/// Where a value is to be had.
pub(super) enum Location {
    InFile(Place),
    /// A small value that hasn't reached its leaf.
    AtHand(Bytes),
}

impl Location {
    pub fn in_file(self) -> Option<Place> {
        if let Self::InFile(place) = self { Some(place) } else { None }
    }
}

/// A pair's node, and what it stores.
type Found = (Node, Entry<Bytes>);
/// A key, and what is stored under it.
type Pair = (Bytes, Entry<Bytes>);

/// A scan of a view.
pub(super) struct Entries<'a> {
    view: &'a View,
    cursor: Cursor<'a>,
    previous_key: Bytes,
    next_in_tree: Option<Pair>,
    deferred: Peekable<deferred::Entries<'a>>,
}

impl View {
    pub fn get(&self, key: &[u8], key_hash: u64) -> Result<Option<Bytes>, DiskError> {
        self.find(key, key_hash)?.map(|entry| self.value(key, &entry)).transpose()
    }

    pub fn head(&self, key: &[u8], key_hash: u64) -> Result<Option<Head>, DiskError> {
        Ok(self.find(key, key_hash)?.map(|entry| entry.head()))
    }

    /// Searches the tree, and doesn't touch a packed value.
    pub fn locate(&self, key: &[u8], key_hash: u64) -> Result<Option<Location>, DiskError> {
        let seek = |space, key: &[u8]| Cursor::seek(&self.pages, &self.root, space, key).map(Some);
        self.locate_by(key, key_hash, seek)
    }

    /// The same, but it finds nothing unless `is_cached` holds for each page that it would read.
    pub fn locate_if_cached(
        &self,
        key: &[u8],
        key_hash: u64,
        is_cached: &mut impl FnMut(Span) -> bool,
    ) -> Result<Option<Location>, DiskError> {
        self.locate_by(key, key_hash, |space, key| {
            Cursor::seek_if_cached(&self.pages, &self.root, space, key, is_cached)
        })
    }

    fn locate_by<'a>(
        &'a self,
        key: &[u8],
        key_hash: u64,
        mut seek: impl FnMut(Space, &[u8]) -> Result<Option<Cursor<'a>>, DiskError>,
    ) -> Result<Option<Location>, DiskError> {
        let mut find_in_tree =
            || seek(Space::Pairs, key)?.map_or(Ok(None), |mut it| entry_at(&mut it, key, key_hash));
        let locator = match self
            .deferred
            .get(key, key_hash)
            .map(|it| Entry::check(key_hash, it))
            .transpose()?
        {
            Some(Entry::Locator(locator)) => locator,
            Some(Entry::Plain { value, .. }) => {
                return Ok(Some(Location::AtHand(Bytes::copy_from_slice(value))));
            }
            None => match find_in_tree()? {
                Some((_, Entry::Locator(locator))) => locator,
                Some((node, Entry::Plain { checksum, .. })) => {
                    let frame = Span { start: node.start, end: node.stored.end };
                    let place = Place { frame, checksum: checksum as u32, stays: false };
                    return Ok(Some(Location::InFile(place)));
                }
                None => return Ok(None),
            },
        };
        let Some(cursor) = seek(Space::Packs, &locator.pack.to_be_bytes())? else {
            return Ok(None);
        };
        let pack = StoredPack::at(cursor, locator.pack)?;
        PackedValue::new(key, &locator).place_in(pack).map(|place| Some(Location::InFile(place)))
    }

    /// The place that the location cache has under each hash. It may be that of another key.
    pub fn cached_locations(&self, key_hashes: &[u64]) -> Vec<Option<Place>> {
        self.location_cache.get_all(self.pages.meta.transaction, key_hashes)
    }

    /// Tells the location cache where keys with these hashes have been found. False if this view is too old for that.
    pub fn remember(&self, found: &[(u64, Place)]) -> bool {
        self.location_cache.insert(self.pages.meta.transaction, found)
    }

    /// The value that an entry holds or locates.
    pub fn value(&self, key: &[u8], entry: &Entry<Bytes>) -> Result<Bytes, DiskError> {
        match entry {
            // A slice would keep the copy of its whole leaf in memory.
            Entry::Plain { value, .. } => Ok(Bytes::copy_from_slice(value)),
            Entry::Locator(locator) => {
                let frame = self.pages.copy(self.place_in_pack(key, locator)?.frame)?;
                Ok(frame.slice_ref(locator.check_frame(key, &frame)?))
            }
        }
    }

    pub fn entries_from(&self, from: &[u8]) -> Result<Entries<'_>, DiskError> {
        let mut cursor = Cursor::seek(&self.pages, &self.root, Space::Pairs, from)?;
        // The search for the start can be misled like any other.
        entry_at(&mut cursor, from, xxh3_64(from))?;
        let (previous_key, deferred) = (Bytes::new(), self.deferred.entries_from(from).peekable());
        let mut entries =
            Entries { view: self, cursor, previous_key, next_in_tree: None, deferred };
        entries.step_in_tree().map(|_| entries)
    }

    pub fn find(&self, key: &[u8], key_hash: u64) -> Result<Option<Entry<Bytes>>, DiskError> {
        if !self.keys.may_have(key_hash) {
            return Ok(None);
        }
        match self.deferred.get(key, key_hash) {
            Some(stored) => Ok(Some(Entry::check(key_hash, stored)?.copied())),
            None => Ok(self.find_in_tree(key, key_hash)?.map(|(_, entry)| entry)),
        }
    }

    /// The highest key that it has, or an empty one.
    pub fn last_key(&self) -> Result<Vec<u8>, DiskError> {
        let mut cursor = Cursor::seek(&self.pages, &self.root, Space::Summary, &[])?;
        require(checked_pair(&cursor.node()?)?.is_none(), "the table's keys are corrupt")?;
        let last = if cursor.step_back()? { checked_pair(&cursor.node()?)? } else { None };
        Ok(last.as_ref().map_or(&[][..], |(key, _)| key).max(self.deferred.last_key()).to_vec())
    }

    /// What the tree has under a key, which may be outdated.
    pub fn find_in_tree(&self, key: &[u8], key_hash: u64) -> Result<Option<Found>, DiskError> {
        entry_at(&mut Cursor::seek(&self.pages, &self.root, Space::Pairs, key)?, key, key_hash)
    }

    fn place_in_pack(&self, key: &[u8], locator: &Locator) -> Result<Place, DiskError> {
        PackedValue::new(key, locator).place_in(StoredPack::find(self, locator.pack)?)
    }
}

/// What a search for `key` has found, if it ended at `cursor`.
fn entry_at(cursor: &mut Cursor, key: &[u8], key_hash: u64) -> Result<Option<Found>, DiskError> {
    let above = cursor.node()?;
    if above.name.split_first() == Some((&(Space::Pairs as u8), key)) {
        return check(&above, key_hash).map(|entry| Some((above, entry)));
    }
    let is_above = checked_pair(&above)?.is_none_or(|(other, _)| other > key);
    let mut cursor = cursor.clone();
    let is_below = !cursor.step_back()?
        || checked_pair(&cursor.node()?)?.is_some_and(|(other, _)| other < key);
    require(is_above && is_below, "the table's keys are corrupt").map(|()| None)
}

fn check(node: &Node, key_hash: u64) -> Result<Entry<Bytes>, DiskError> {
    let stored = node.in_leaf.as_ref().ok_or_else(|| damaged("a pair is outside its leaf"))?;
    Entry::check_owned(key_hash, stored)
}

/// None for the summary, which follows the last pair.
fn checked_pair(node: &Node) -> Result<Option<Pair>, DiskError> {
    let (space, key) = Space::split(&node.name)?;
    require(matches!(space, Space::Pairs | Space::Summary), "the table's keys are corrupt")?;
    let entry = check(node, xxh3_64(key))?;
    Ok((space == Space::Pairs).then(|| (node.name.slice_ref(key), entry)))
}

impl Entries<'_> {
    /// Asks the kernel for the next `bytes` of values in packs beyond `last_pack`, without touching them. They may lie all
    /// over the file, so a scan would otherwise wait for the disk once for each. If the first of them
    /// are all in the cache, it takes the others to be.
    pub fn prefetch(mut self, last_pack: u64, mut bytes: usize) -> Result<(), DiskError> {
        let (pages, mut cached, mut is_cold) = (&self.view.pages, 0, false);
        while cached < SAMPLED_VALUES
            && let Some((key, entry)) = self.next_entry()?
        {
            let mut value_bytes = entry.head().value_bytes;
            if entry.locator().is_some_and(|it| it.pack <= last_pack) {
                value_bytes = size_of::<Locator>();
            } else if let Entry::Locator(locator) = entry {
                let frame = self.view.place_in_pack(&key, &locator)?.frame;
                is_cold = is_cold || pages.cached_pages(frame).contains(&false);
                if is_cold { pages.read_ahead(frame) } else { cached += 1 }
            }
            let Some(left) = bytes.checked_sub(key.len() + value_bytes) else { break };
            bytes = left;
        }
        Ok(())
    }

    pub fn next_entry(&mut self) -> Result<Option<Pair>, DiskError> {
        let in_tree = self.next_in_tree.as_ref().map(|(key, _)| key);
        let Some((key, stored)) = self.deferred.next_if(|it| in_tree.is_none_or(|key| it.0 <= key))
        else {
            return if in_tree.is_some() { self.step_in_tree() } else { Ok(None) };
        };
        if in_tree == Some(&key) {
            self.step_in_tree()?;
        }
        Entry::check_owned(xxh3_64(&key), &stored).map(|entry| Some((key, entry)))
    }

    /// Reads the tree's next pair, and returns the one before.
    fn step_in_tree(&mut self) -> Result<Option<Pair>, DiskError> {
        let next = checked_pair(&self.cursor.node()?)?;
        if let Some((key, _)) = &next {
            self.cursor.step_forward();
            let previous_key = std::mem::replace(&mut self.previous_key, key.clone());
            require(previous_key < key, "the table's keys are out of order")?;
        }
        Ok(std::mem::replace(&mut self.next_in_tree, next))
    }
}
