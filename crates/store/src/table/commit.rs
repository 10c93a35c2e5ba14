//! One write transaction: it changes pairs, fills packs with their values, cleans old packs, and moves
//! the sweep on.
//!
//! Invariants: a stored pack never changes; it is deleted only when no locator in force points to it;
//! and the digest is the sum of the checksums of the tree's keys and values, wherever those lie.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use heed::types::Bytes as Raw;
use heed::{Database, RwTxn};
use huddle_wire::replica::Packed;
use xxhash_rust::xxh3::xxh3_64;

use super::deferred::{self, Deferred};
use super::format::{
    Entry, Frame, Kind, LEAF_VALUE_BYTES_MAX, Locator, Space, TRAILER_BYTES, checksum, trailer,
};
use super::key_filter::KeyFilter;
use super::layer::Change;
use super::lmdb_format::PAGE_HEADER_BYTES;
use super::pack_finder::PackedValue;
use super::packs::Packs;
use super::pages::read_ahead;
use super::residency::{KEYS_PER_FETCH, read_leaves_ahead};
use super::sweep::{Sweep, deferred_bytes_max};
use super::tree::Cursor;
use super::view::View;
use crate::context::{Commits, encode_numbers};
use crate::error::{damaged, require};
use crate::{DiskError, Head};

/// Derived: with its header and trailer it fills 64 KiB, which a disk reads about as fast as 4.
const PACK_BYTES_MAX: usize = (64 << 10) - PAGE_HEADER_BYTES - TRAILER_BYTES;
/// A longer frame gets a pack of its own. Derived: so every full pack is three quarters full.
const SHARED_FRAME_BYTES_MAX: usize = PACK_BYTES_MAX / 4;
/// A commit cleans packs of this many bytes, and four for each byte of holes that it has made.
/// Derived: about a quarter or more of a pack that is cleaned is holes, so cleaning keeps up.
const CLEANING_BYTES_MIN: usize = 1 << 20;
/// Packs of this many bytes are read at once, and then their leaves, so that a busy disk is seldom waited for. Guessed.
const CLEANED_AT_ONCE_BYTES: usize = 4 << 20;

/// The hash of each key that a commit has set, moved or deleted, with its frame if that is in a pack.
pub(super) type ChangedKeys = Vec<(u64, Option<PackedValue>)>;

/// What a file holds in all.
#[derive(Default)]
pub(super) struct Contents {
    pub digest: u64,
    pub keys: KeyFilter,
    pub packs: Packs,
    pub sweep: Sweep,
}

/// A transaction under way. If it fails, the contents are wrong, and the file must be closed.
pub(super) struct Commit<'f> {
    transaction: RwTxn<'f>,
    tree: Database<Raw, Raw>,
    contents: &'f mut Contents,
    /// The number and the frames of the pack that is being filled.
    filling: Option<(u64, Vec<u8>)>,
    hole_bytes: usize,
    keeps_packs: bool,
    /// The last commit, unless this is the file's first.
    before: Option<&'f View>,
    /// Its highest key. Those beyond it, as in a copy of a table, need no search.
    last_key: Vec<u8>,
    /// What this one stores under each name that it has changed: nothing, if it has deleted it.
    entries: BTreeMap<Vec<u8>, Vec<u8>>,
    deferred_bytes_max: usize,
    /// It shows another thread that this one is busy, and not stuck.
    steps: &'f AtomicU64,
}

impl<'f> Commit<'f> {
    pub fn new(
        transaction: RwTxn<'f>,
        tree: Database<Raw, Raw>,
        contents: &'f mut Contents,
        before: Option<&'f View>,
        steps: &'f AtomicU64,
    ) -> Result<Self, DiskError> {
        Ok(Self {
            transaction,
            tree,
            contents,
            filling: None,
            hole_bytes: 0,
            keeps_packs: false,
            before,
            last_key: before.map(View::last_key).transpose()?.unwrap_or_default(),
            entries: BTreeMap::new(),
            deferred_bytes_max: before.map_or(0, |it| deferred_bytes_max(&it.pages.meta)),
            steps,
        })
    }

    /// Has every entry reach the tree with this commit.
    pub fn defer_nothing(&mut self) {
        self.deferred_bytes_max = 0;
    }

    /// Has it neither clean nor delete any pack, since a copy's locators come after its packs.
    pub fn keep_packs(&mut self) {
        self.keeps_packs = true;
    }

    /// Takes a piece of another table as it is. All of that one's packs must come before any value or locator.
    pub fn put_copied(&mut self, packed: &Packed) -> Result<(), DiskError> {
        match packed {
            &Packed::Pack { number, ref frames } => {
                let is_new =
                    (self.contents.packs.last_number() + 1..u64::MAX / 2).contains(&number);
                require(is_new, "a peer's packs are out of order")?;
                self.store_pack(number, frames)
            }
            Packed::Locator { key, locator } => {
                let Locator { pack, head, .. } = Locator::decode(locator)?;
                self.replace(key, None, false)?;
                self.contents
                    .packs
                    .note_frame_added(pack, Frame::bytes(key.len(), head.value_bytes));
                self.set_entry(key, Kind::Locator, locator);
                Ok(())
            }
        }
    }

    /// Sets or deletes each key.
    pub fn change_all<'c>(
        &mut self,
        changes: impl Iterator<Item = Change<'c>>,
    ) -> Result<(), DiskError> {
        for changes in Vec::from_iter(changes).chunks(KEYS_PER_FETCH) {
            self.fetch_leaves(changes.iter().map(|(key, _)| *key))?;
            for &(key, value) in changes {
                let is_large = value.is_some_and(|value| value.len() > LEAF_VALUE_BYTES_MAX);
                self.replace(key, value, is_large)?;
            }
        }
        Ok(())
    }

    fn fetch_leaves<'k>(
        &self,
        keys: impl ExactSizeIterator<Item = &'k [u8]> + Clone,
    ) -> Result<(), DiskError> {
        self.before.map_or(Ok(()), |before| read_leaves_ahead(before, keys))
    }

    /// Sets a key, and packs its value next to the last one packed, however small it is.
    pub fn put_packed(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        self.replace(key, Some(value), true)
    }

    /// Returns once the changes are durable, with the entries that the tree lacks.
    pub fn finish(mut self, commits: Commits) -> Result<(Deferred, ChangedKeys), DiskError> {
        if !self.keeps_packs {
            self.clean()?;
        }
        self.store_filling()?;
        if !self.keeps_packs {
            self.delete_empty_packs()?;
        }
        let changed = self.changed_keys()?;
        changed.iter().for_each(|&(key_hash, _)| self.contents.keys.add(key_hash));
        let deferred = self.fold_and_defer()?;
        let (transaction, runs_digest) =
            (self.transaction.id() as u64, self.contents.sweep.digest());
        let summary = encode_numbers(&[
            commits.log,
            commits.table,
            transaction,
            self.contents.digest,
            runs_digest,
        ]);
        self.store(Space::Summary, &[], &summary)?;
        self.transaction.commit()?;
        Ok((deferred, changed))
    }

    fn changed_keys(&self) -> Result<ChangedKeys, DiskError> {
        let changed = self.entries.iter().map(|(name, stored)| {
            let key = &name[1..];
            let locator = if stored.is_empty() { None } else { Entry::claimed_locator(stored)? };
            Ok((xxh3_64(key), locator.map(|locator| PackedValue::new(key, &locator))))
        });
        changed.collect()
    }

    fn fold_and_defer(&mut self) -> Result<Deferred, DiskError> {
        let entries = std::mem::take(&mut self.entries);
        let new = Vec::from_iter(entries.iter().map(|(name, stored)| Frame { name, stored }));
        let mut deferred = self.before.map(|it| it.deferred.clone()).unwrap_or_default().with(&new);
        let new_bytes = new.iter().map(Frame::length).sum();
        let swept = self.contents.sweep.advance(&mut deferred, new_bytes, self.deferred_bytes_max);
        let deletions = new.iter().copied().filter(|frame| frame.stored.is_empty());
        let folded =
            Vec::from_iter(deletions.chain(swept.iter().flat_map(|it| deferred::frames(it))));
        folded.chunks(KEYS_PER_FETCH).try_for_each(|frames| self.fold(frames))?;
        while let Some(run) = self.contents.sweep.take_passed_run() {
            self.delete_stored(Space::Runs, run)?;
        }
        if deferred.bytes() > 0 {
            self.store_runs(&new)?;
        }
        Ok(deferred)
    }

    /// Brings the tree up to date with these entries. One commit does so only once for each key.
    fn fold(&mut self, frames: &[Frame]) -> Result<(), DiskError> {
        if let Some(before) = self.before {
            read_leaves_ahead(before, frames.iter().map(Frame::key))?;
            // LMDB's own search checks nothing, so damage may hide a pair from it.
            for key in frames.iter().map(Frame::key).filter(|key| **key <= *self.last_key) {
                let old = before.find_in_tree(key, xxh3_64(key))?;
                let checksum = old.map_or(0, |(_, entry)| entry.value_checksum());
                self.contents.digest = self.contents.digest.wrapping_sub(checksum);
            }
        }
        for &Frame { name, stored } in frames {
            self.steps.fetch_add(1, Ordering::Relaxed);
            if stored.is_empty() {
                self.tree.delete(&mut self.transaction, name)?;
            } else {
                self.tree.put(&mut self.transaction, name, stored)?;
                let checksum = Entry::claimed_value_checksum(stored)?;
                self.contents.digest = self.contents.digest.wrapping_add(checksum);
            }
        }
        Ok(())
    }

    /// They are no longer than packs, so that each can take the other's pages.
    fn store_runs(&mut self, frames: &[Frame]) -> Result<(), DiskError> {
        let (mut frames, mut run) = (frames.iter().peekable(), Vec::new());
        while frames.peek().is_some() {
            while let Some(frame) = frames.next_if(|it| run.len() + it.length() <= PACK_BYTES_MAX) {
                frame.append_to(&mut run);
            }
            let number = self.contents.sweep.next_number();
            let checksum = self.store(Space::Runs, &number.to_be_bytes(), &run)?;
            self.contents.sweep.note_run(number, checksum, run.len());
            run.clear();
        }
        Ok(())
    }

    fn replace(&mut self, key: &[u8], value: Option<&[u8]>, packs: bool) -> Result<(), DiskError> {
        let key_hash = xxh3_64(key);
        if let Some(Entry::Locator(Locator { pack, head, .. })) = self.entry(key, key_hash)? {
            self.drop_frame(key, pack, head.value_bytes)?;
        }
        match value {
            None => _ = self.entries.insert(Space::Pairs.name(key), Vec::new()),
            Some(value) if packs => {
                self.add_to_pack(key, value, checksum(Kind::Plain, key_hash, value))?;
            }
            Some(value) => self.set_entry(key, Kind::Plain, value),
        }
        Ok(())
    }

    fn set_entry(&mut self, key: &[u8], kind: Kind, body: &[u8]) {
        let stored = [body, &trailer(kind, checksum(kind, xxh3_64(key), body))].concat();
        self.entries.insert(Space::Pairs.name(key), stored);
    }

    fn drop_frame(&mut self, key: &[u8], pack: u64, value_bytes: usize) -> Result<(), DiskError> {
        let frame_bytes = Frame::bytes(key.len(), value_bytes);
        self.hole_bytes += frame_bytes;
        self.contents.packs.note_frame_dropped(pack, frame_bytes)
    }

    fn add_to_pack(&mut self, key: &[u8], value: &[u8], checksum: u64) -> Result<(), DiskError> {
        let frame_bytes = Frame::bytes(key.len(), value.len());
        let is_shared = frame_bytes <= SHARED_FRAME_BYTES_MAX;
        let filled_bytes = self.filling.as_ref().map_or(0, |(_, frames)| frames.len());
        if is_shared && filled_bytes + frame_bytes > PACK_BYTES_MAX {
            self.store_filling()?;
        }
        let (pack, mut frames) = (self.filling.take_if(|_| is_shared))
            .unwrap_or_else(|| (self.contents.packs.next_number(), Vec::new()));
        frames.reserve(if is_shared { PACK_BYTES_MAX - frames.len() } else { frame_bytes });
        let locator =
            Locator { pack, offset: frames.len() as u16, checksum, head: Head::of(value) };
        Frame::append(&mut frames, key, value, checksum);
        self.contents.packs.note_frame_added(pack, frame_bytes);
        if is_shared {
            self.filling = Some((pack, frames));
        } else {
            self.store_pack(pack, &frames)?;
        }
        self.set_entry(key, Kind::Locator, &locator.encode());
        Ok(())
    }

    fn store_filling(&mut self) -> Result<(), DiskError> {
        self.filling.take().map_or(Ok(()), |(pack, frames)| self.store_pack(pack, &frames))
    }

    fn store_pack(&mut self, pack: u64, frames: &[u8]) -> Result<(), DiskError> {
        self.contents.packs.note_stored(pack, pack_disk_bytes(frames.len()));
        self.store(Space::Packs, &pack.to_be_bytes(), frames).map(drop)
    }

    /// Returns the body's checksum.
    fn store(&mut self, space: Space, key: &[u8], body: &[u8]) -> Result<u64, DiskError> {
        self.steps.fetch_add(1 + (body.len() >> 10) as u64, Ordering::Relaxed);
        let checksum = checksum(Kind::Plain, xxh3_64(key), body);
        let (name, trailer) = (space.name(key), trailer(Kind::Plain, checksum));
        self.tree.put_reserved(
            &mut self.transaction,
            &name,
            body.len() + trailer.len(),
            |room| {
                room.write_all(body)?;
                room.write_all(&trailer)
            },
        )?;
        Ok(checksum)
    }

    /// LMDB frees as many pages as a value's header claims, which could be billions, or those of other
    /// values. So it must find the value where the last commit has it, under a sound header.
    fn delete_stored(&mut self, space: Space, number: u64) -> Result<(), DiskError> {
        let name = space.name(&number.to_be_bytes());
        if let Some(View { pages, root, .. }) = self.before
            && let mut cursor = Cursor::seek(pages, root, space, &number.to_be_bytes())?
            && !cursor.is_past_leaf()
            && let node = cursor.node()?
            && node.name == name
            && node.in_leaf.is_none()
        {
            let found = self.tree.get(&self.transaction, &name)?;
            pages.check_own_pages(node.stored, found.unwrap_or_default())?;
        }
        self.tree.delete(&mut self.transaction, &name)?;
        Ok(())
    }

    fn delete_empty_packs(&mut self) -> Result<(), DiskError> {
        while let Some(pack) = self.contents.packs.take_empty() {
            self.delete_stored(Space::Packs, pack)?;
        }
        Ok(())
    }

    fn clean(&mut self) -> Result<(), DiskError> {
        let mut budget_bytes = CLEANING_BYTES_MIN + 4 * self.hole_bytes;
        loop {
            self.delete_empty_packs()?;
            let packs = self.contents.packs.next_to_clean(budget_bytes.min(CLEANED_AT_ONCE_BYTES));
            if packs.is_empty() {
                return Ok(());
            }
            budget_bytes = budget_bytes.saturating_sub(self.empty_packs(&packs)?);
        }
    }

    /// Moves their live values to the pack being filled, in their order. Returns their length.
    fn empty_packs(&mut self, packs: &[u64]) -> Result<usize, DiskError> {
        let stored =
            packs.iter().map(|&pack| self.stored_pack(pack)).collect::<Result<Vec<_>, _>>()?;
        stored.iter().for_each(|stored| read_ahead(stored.as_ptr(), stored.len()));
        // Each value that is kept is checked, so a pack's own checksum needn't be.
        let copy = |stored: &[u8]| stored[..stored.len().saturating_sub(TRAILER_BYTES)].to_vec();
        let (copies, mut found) = (Vec::from_iter(stored.into_iter().map(copy)), Vec::new());
        for (&pack, frames) in packs.iter().zip(&copies) {
            let mut offset = 0;
            for frame in Frame::parse_all(frames) {
                let frame = frame?;
                found.push((Space::split(frame.name)?.1, (pack, offset), &frames[offset..]));
                offset += frame.length();
            }
        }
        self.fetch_leaves(found.iter().map(|(key, ..)| *key))?;
        for (key, place, bytes) in found {
            if let Some(Entry::Locator(locator)) = self.entry(key, xxh3_64(key))?
                && (locator.pack, usize::from(locator.offset)) == place
            {
                let value = locator.check_frame(key, bytes)?;
                self.drop_frame(key, locator.pack, value.len())?;
                self.add_to_pack(key, value, locator.checksum)?;
            }
        }
        let are_empty = packs.iter().all(|&pack| self.contents.packs.is_empty(pack));
        require(are_empty, "a pack has lost a locator")?;
        Ok(copies.iter().map(Vec::len).sum())
    }

    fn entry(&self, key: &[u8], key_hash: u64) -> Result<Option<Entry<Bytes>>, DiskError> {
        self.steps.fetch_add(1, Ordering::Relaxed);
        match self.entries.get(&Space::Pairs.name(key)) {
            Some(stored) if stored.is_empty() => Ok(None),
            Some(stored) => Ok(Some(Entry::check(key_hash, stored)?.copied())),
            None if *key > *self.last_key => Ok(None),
            None => self.before.map_or(Ok(None), |before| before.find(key, key_hash)),
        }
    }

    fn stored_pack(&self, pack: u64) -> Result<&[u8], DiskError> {
        let stored = self.tree.get(&self.transaction, &Space::Packs.name(&pack.to_be_bytes()))?;
        stored.ok_or_else(|| damaged("a pack is missing"))
    }
}

/// About what a pack takes on disk. One of over half a page gets whole pages of its own.
pub(super) fn pack_disk_bytes(frames_bytes: usize) -> usize {
    let (bytes, page_bytes) = (PAGE_HEADER_BYTES + frames_bytes + TRAILER_BYTES, 4096);
    if bytes > page_bytes / 2 { bytes.next_multiple_of(page_bytes) } else { bytes }
}
