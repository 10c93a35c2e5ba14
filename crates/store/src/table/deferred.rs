//! The entries that are durable, but that the tree doesn't hold yet. `sweep` says why there are any.
//!
//! They are frames, in the order of their keys, in blocks that never change. A commit copies only the
//! blocks that it changes, so each view keeps its own state for little. None is a deletion: a key
//! that is in neither these nor the tree is absent, and a scan never has to skip anything.

use bytes::Bytes;
use huddle_base::prefetch_all;
use xxhash_rust::xxh3::xxh3_64;

use super::format::{Frame, prefix};

/// A block is split at twice this size. Guessed: it is searched from its start, and copied at each change.
const BLOCK_BYTES: usize = 2 << 10;

#[derive(Default)]
pub(super) struct Deferred {
    /// None is empty.
    blocks: Vec<Block>,
    /// The start of each block's first key, which decides most comparisons.
    prefixes: Vec<u64>,
    bytes: usize,
}

#[derive(Clone)]
struct Block {
    frames: Bytes,
    /// A Bloom filter of their keys. Most keys that are looked for aren't deferred.
    filter: [u64; 4],
}

/// A word of a block's filter, and two of its bits.
fn filter_bits(key_hash: u64) -> (usize, u64) {
    ((key_hash >> 62) as usize, 1 << (key_hash % 64) | 1 << (key_hash / 64 % 64))
}

impl Deferred {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What is stored under a key.
    pub fn get(&self, key: &[u8], key_hash: u64) -> Option<&[u8]> {
        let (block, (word, bits)) = (self.blocks.get(self.block_of(key)), filter_bits(key_hash));
        let block = &block.filter(|block| block.filter[word] & bits == bits)?.frames;
        let next = frames(&block[bytes_before(block, key)..]).next();
        next.filter(|frame| frame.is_of(key)).map(|frame| frame.stored)
    }

    pub fn last_key(&self) -> &[u8] {
        self.blocks.last().and_then(|it| frames(&it.frames).last()).map_or(&[], |it| it.key())
    }

    /// Each key from `from` upward, with what is stored under it.
    pub fn entries_from(&self, from: &[u8]) -> Entries<'_> {
        let mut later = self.blocks[self.block_of(from)..].iter();
        let rest = later.next().map(|it| it.frames.slice(bytes_before(&it.frames, from)..));
        Entries { rest: rest.unwrap_or_default(), later }
    }

    /// The changes are in the order of their keys, and no two have the same. One that stores nothing
    /// removes its key.
    pub fn with(&self, mut changes: &[Frame]) -> Self {
        let (mut result, mut merged) = (Self::default(), Vec::new());
        for place in 0..self.blocks.len().max(1) {
            let is_here = |change: &&Frame| !self.starts_by(place + 1, change.key());
            let own = changes.split_off(..changes.iter().take_while(is_here).count());
            let (own, block) = (own.unwrap_or_default(), self.blocks.get(place));
            if let (Some(block), []) = (block, own) {
                result.push(self.prefixes[place], block.clone());
                continue;
            }
            let mut rest = block.map_or(&[][..], |block| &block.frames);
            for change in own {
                let (before, after) = rest.split_at(bytes_before(rest, change.key()));
                let replaced = frames(after).next().filter(|old| old.name == change.name);
                rest = &after[replaced.map_or(0, |old| old.length())..];
                merged.extend_from_slice(before);
                if !change.stored.is_empty() {
                    change.append_to(&mut merged);
                }
                result.take_blocks(&mut merged);
            }
            merged.extend_from_slice(rest);
            result.take_blocks(&mut merged);
            result.push_copy(&merged);
            merged.clear();
        }
        result
    }

    /// Removes whole blocks, from the one where `from` belongs, until they reach `bytes_min`. Returns
    /// them, and the first key that follows.
    pub fn take_from(&mut self, from: &[u8], bytes_min: usize) -> (Vec<Bytes>, Option<Vec<u8>>) {
        let first = self.block_of(from);
        let (mut end, mut bytes) = (first, 0);
        while end < self.blocks.len() && bytes < bytes_min {
            (end, bytes) = (end + 1, bytes + self.blocks[end].frames.len());
        }
        self.bytes -= bytes;
        self.prefixes.drain(first..end);
        let taken = self.blocks.drain(first..end).map(|block| block.frames).collect();
        (taken, self.blocks.get(first).map(|next| first_key(&next.frames).to_vec()))
    }

    /// Leaves fewer bytes than a block may have.
    fn take_blocks(&mut self, merged: &mut Vec<u8>) {
        while merged.len() >= 2 * BLOCK_BYTES {
            let (mut frames, mut end) = (frames(merged), 0);
            while let Some(frame) = frames.next().filter(|_| end < BLOCK_BYTES) {
                end += frame.length();
            }
            drop(frames);
            self.push_copy(merged.drain(..end).as_slice());
        }
    }

    fn push_copy(&mut self, block: &[u8]) {
        if !block.is_empty() {
            let mut filter = [0; 4];
            for (word, bits) in frames(block).map(|frame| filter_bits(xxh3_64(frame.key()))) {
                filter[word] |= bits;
            }
            let frames = Bytes::copy_from_slice(block);
            self.push(prefix(first_key(block)), Block { frames, filter });
        }
    }

    fn push(&mut self, prefix: u64, block: Block) {
        self.bytes += block.frames.len();
        self.prefixes.push(prefix);
        self.blocks.push(block);
    }

    /// The last block that starts by this key, or else the first.
    fn block_of(&self, key: &[u8]) -> usize {
        let prefix = prefix(key);
        let mut count = self.prefixes.partition_point(|&other| other < prefix);
        if self.prefixes.get(count) == Some(&prefix) {
            count += self.blocks[count..].partition_point(|it| first_key(&it.frames) <= key);
        }
        count.saturating_sub(1)
    }

    fn starts_by(&self, place: usize, key: &[u8]) -> bool {
        let order = |it: &u64| {
            it.cmp(&prefix(key)).then_with(|| first_key(&self.blocks[place].frames).cmp(key))
        };
        self.prefixes.get(place).is_some_and(|it| order(it).is_le())
    }
}

pub(super) struct Entries<'a> {
    rest: Bytes,
    later: std::slice::Iter<'a, Block>,
}

impl Iterator for Entries<'_> {
    type Item = (Bytes, Bytes);

    fn next(&mut self) -> Option<Self::Item> {
        if self.rest.is_empty() {
            self.rest = self.later.next()?.frames.clone();
        }
        let frame = frames(&self.rest).next()?;
        let entry = (self.rest.slice_ref(frame.key()), self.rest.slice_ref(frame.stored));
        self.rest = self.rest.slice(frame.length()..);
        Some(entry)
    }
}

/// The frames of a block.
pub(super) fn frames(block: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    Frame::parse_all(block).map(|frame| frame.expect("a block is made of whole frames"))
}

/// The length of the frames whose keys are lower.
fn bytes_before(block: &[u8], key: &[u8]) -> usize {
    // Each frame says where the next begins, so the search would wait for one line after another.
    prefetch_all(block);
    let sought = (prefix(key), key);
    let lower = frames(block).take_while(|frame| (prefix(frame.key()), frame.key()) < sought);
    lower.map(|frame| frame.length()).sum()
}

fn first_key(block: &[u8]) -> &[u8] {
    frames(block).next().map_or(&[], |frame| frame.key())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::table::format::Space;

    /// Many share their prefix, or differ only in their length.
    fn key(random: &mut SmallRng) -> Vec<u8> {
        (0..random.random_range(1..14)).map(|_| u8::from(random.random_ratio(1, 4))).collect()
    }

    #[test]
    fn they_behave_as_a_sorted_map() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut deferred, mut model) = (Deferred::default(), BTreeMap::new());
        for round in 0..=255 {
            let mut changes = BTreeMap::new();
            for _ in 0..random.random_range(0..100) {
                let stored = vec![round; [0, 20, 100, 500][random.random_range(0..4)]];
                changes.insert(Space::Pairs.name(&key(&mut random)), stored);
            }
            let changes =
                Vec::from_iter(changes.iter().map(|(name, stored)| Frame { name, stored }));
            deferred = deferred.with(&changes);
            model.extend(changes.iter().map(|it| (it.key().to_vec(), it.stored.to_vec())));
            model.retain(|_, stored| !stored.is_empty());

            let from = key(&mut random);
            let (taken, next) = deferred.take_from(&from, random.random_range(1..2000));
            for frame in taken.iter().flat_map(|block| frames(block)) {
                assert_eq!(model.remove(frame.key()).as_deref(), Some(frame.stored));
            }
            assert_eq!(model.range(from..).next().map(|(key, _)| key), next.as_ref());

            for key in (0..20).map(|_| key(&mut random)) {
                assert_eq!(deferred.get(&key, xxh3_64(&key)), model.get(&key).map(Vec::as_slice));
                let found = deferred.entries_from(&key).map(|it| (it.0.to_vec(), it.1.to_vec()));
                assert!(found.eq(model.range(key..).map(|it| (it.0.clone(), it.1.clone()))));
            }
        }
        assert!(deferred.blocks.len() > 10);
    }
}
