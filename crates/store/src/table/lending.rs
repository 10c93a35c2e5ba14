//! Reading many values at once, into one buffer that they share.
//!
//! Reading one value after another would spend most of the time waiting for memory. So all are
//! located first, by the location cache if it knows them and else by the tree. Then they are
//! copied in the order in which they lie in the file, each while later ones are being fetched.
//! It is the copies that are checked, since the file may go bad at any time.

use std::sync::Arc;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::format::{Entry, Frame};
use super::grouping::{Grouping, SCATTERED_MIN, ScatteredValue, Source};
use super::pages::{Span, prefetch, prefetch_all};
use super::residency::{self, Residency};
use super::view::{Location, Place, View};
use crate::context::Context;
use crate::error::require;
use crate::{DiskError, Fetch, Head, LazyKeys};

/// How many values ahead of the one being copied the next is prefetched. The distance is guessed;
/// the gain from prefetching is measured (journal/speed.md).
const FETCH_AHEAD_VALUES: usize = 2;
/// Past this many bytes of a value, the processor's own prefetcher takes over. Guessed.
const FETCH_AHEAD_BYTES_MAX: usize = 4096;
/// Values lie together if no more than this many of their length would fit between them. Guessed.
const GAP_VALUES_MAX: u64 = 4;
/// This many values that lie together aren't scattered, and nor are fewer with this many bytes.
/// Both are guessed.
const CLUSTER_VALUES_MIN: usize = 4;
const CLUSTER_BYTES_MIN: u64 = 32 << 10;
/// A read with fewer scattered values than one in so many keys is as good as packed. Guessed.
const KEYS_PER_SCATTERED_VALUE: usize = 20;

/// What recent changes have done to a key: nothing, or deleted it, or given it a value.
pub(super) type Changed<'a> = Option<Option<&'a Bytes>>;

/// What the threads that read one table share, apart from its contents.
pub(super) struct Shared {
    pub context: Arc<Context>,
    pub grouping: Grouping,
    pub residency: Residency,
}

/// A state of the table: a view of the file, and a way to look up the changes since.
pub(super) struct Lender<'a, Changes> {
    pub shared: &'a Arc<Shared>,
    pub view: &'a View,
    pub changes: Changes,
}

/// A key of a batch that has a value.
#[derive(Clone, Copy)]
struct Wanted {
    /// Where it is in the file; nowhere if it is in memory.
    frame: Span,
    /// The checksum that the frame must have.
    checksum: u64,
    key_hash: u64,
    /// Its key's place in the batch.
    position: usize,
}

/// A batch whose keys have been looked for.
struct Located {
    /// So far, only the values that are in memory.
    values: Vec<Option<Bytes>>,
    changed: Vec<Wanted>,
    /// Small values that are deferred.
    at_hand: Vec<Wanted>,
    /// In the file's order.
    stored: Vec<Wanted>,
}

impl<'a, Changes: Fn(&[u8], u64) -> Changed<'a>> Lender<'a, Changes> {
    pub fn get(&self, key: &[u8]) -> Option<Bytes> {
        let key_hash = xxh3_64(key);
        match (self.changes)(key, key_hash) {
            Some(value) => value.cloned(),
            None => self.shared.context.or_stop(self.view.get(key, key_hash)),
        }
    }

    pub fn head(&self, key: &[u8]) -> Option<Head> {
        let key_hash = xxh3_64(key);
        match (self.changes)(key, key_hash) {
            Some(value) => value.map(|value| Head::of(value)),
            None => self.shared.context.or_stop(self.view.head(key, key_hash)),
        }
    }

    pub fn lend(&self, keys: &[&[u8]], bytes_max: usize) -> Vec<Option<Bytes>> {
        let values = self.locate(keys, bytes_max).and_then(|mut located| {
            self.note_scattered(keys, &located, Source::Cache);
            let misplaced = check_all(self.view, keys, &located.stored, &mut located.values)?;
            if !misplaced.is_empty() {
                copy_misplaced(self.view, keys, misplaced, &mut located.values, bytes_max)?;
            }
            Ok(located.values)
        });
        self.shared.context.or_stop(values)
    }

    /// What must be read from the disk before [`Lender::lend`] can do without it.
    pub fn missing(&self, keys: LazyKeys<'_>, bytes_max: usize) -> Option<Fetch> {
        let Shared { context, residency, .. } = &**self.shared;
        let checked_max = residency.keys_to_check(keys.len());
        let mut stored = keys.filter(|key| (self.changes)(key, xxh3_64(key)).is_none());
        let mut keys: Vec<_> = stored.by_ref().take(checked_max).collect();
        if keys.is_empty() || !context.or_stop(residency.would_wait(self.view, &keys, bytes_max)) {
            return None;
        }
        keys.extend(stored);
        let fetched = Arc::new((self.shared.clone(), self.view.clone(), keys));
        let learned = Arc::clone(&fetched);
        let work = Box::new(move || {
            let (shared, view, keys) = &*fetched;
            let keys: Vec<&[u8]> = keys.iter().map(|key| &**key).collect();
            shared.context.or_stop(residency::fetch(view, &keys, bytes_max));
        });
        let learning = Box::new(move || {
            let (shared, view, keys) = &*learned;
            let keys: Vec<&[u8]> = keys.iter().map(|key| &**key).collect();
            let lender = Lender { shared, view, changes: |_: &[u8], _| None };
            let located = shared.context.or_stop(lender.locate(&keys, bytes_max));
            lender.note_scattered(&keys, &located, Source::Disk);
        });
        Some(Fetch { work, learning: Some(learning) })
    }

    /// Stops after the value with which `bytes_max` is reached.
    fn locate(&self, keys: &[&[u8]], bytes_max: usize) -> Result<Located, DiskError> {
        let key_hashes: Vec<_> = keys.iter().map(|key| xxh3_64(key)).collect();
        let cached_locations = self.view.cached_locations(&key_hashes);
        let (mut values, mut stored) =
            (Vec::with_capacity(keys.len()), Vec::with_capacity(keys.len()));
        let (mut changed, mut at_hand) = (Vec::new(), Vec::new());
        let (mut searched, mut bytes) = (Vec::new(), 0);
        for (position, (key, &key_hash)) in keys.iter().zip(&key_hashes).enumerate() {
            if bytes >= bytes_max {
                break;
            }
            let change = (self.changes)(key, key_hash);
            values.push(change.flatten().cloned());
            let in_memory = Wanted { frame: Span::default(), checksum: 0, key_hash, position };
            if let Some(value) = change {
                bytes += value.map_or(0, Bytes::len);
                changed.extend(value.map(|_| in_memory));
                continue;
            }
            let Place { frame, checksum, .. } = match cached_locations[position] {
                Some(place) => place,
                None => match self.view.locate(key, key_hash)? {
                    Some(Location::InFile(place)) => {
                        searched.push((key_hash, place));
                        place
                    }
                    Some(Location::AtHand(value)) => {
                        bytes += values[position].insert(value).len();
                        at_hand.push(in_memory);
                        continue;
                    }
                    None => continue,
                },
            };
            bytes += frame.bytes().saturating_sub(Frame::bytes(key.len(), 0));
            stored.push(Wanted { frame, checksum, key_hash, position });
        }
        self.view.remember(&searched);
        stored.sort_unstable_by_key(|wanted| wanted.frame.start);
        Ok(Located { values, changed, at_hand, stored })
    }

    fn note_scattered(&self, keys: &[&[u8]], located: &Located, source: Source) {
        let Located { values, changed, at_hand, stored } = located;
        let clusters = stored.chunk_by(|left, right| {
            right.frame.start <= left.frame.end + GAP_VALUES_MAX * left.frame.bytes() as u64
        });
        let is_small = |cluster: &&[Wanted]| {
            let bytes = cluster.iter().map(|wanted| wanted.frame.bytes() as u64);
            cluster.len() < CLUSTER_VALUES_MIN && bytes.sum::<u64>() < CLUSTER_BYTES_MIN
        };
        let scattered = clusters.filter(is_small).flatten().chain(changed).chain(at_hand);
        let count = scattered.clone().count();
        if count < SCATTERED_MIN.max(keys.len() / KEYS_PER_SCATTERED_VALUE) {
            return;
        }
        let scattered = scattered.map(|&Wanted { frame, key_hash, position, .. }| {
            let value_bytes = values[position].as_ref().map_or(frame.bytes(), Bytes::len);
            ScatteredValue { key: keys[position], key_hash, value_bytes }
        });
        let source = if changed.len() * 2 > count { Source::RecentChanges } else { source };
        self.shared.grouping.note(&scattered.collect::<Vec<_>>(), source);
    }
}

/// Copies and checks the wanted values, which are in the file's order, and puts each in its position.
/// Gives those whose frame turned out to be another key's.
fn check_all(
    view: &View,
    keys: &[&[u8]],
    wanted: &[Wanted],
    values: &mut [Option<Bytes>],
) -> Result<Vec<Wanted>, DiskError> {
    // One line of each is enough to have its page's address translated, which takes longest.
    for Wanted { frame, .. } in wanted {
        view.pages.read(*frame)?.first().inspect(|byte| prefetch(byte));
    }
    let mut copies = Vec::with_capacity(wanted.iter().map(|it| it.frame.bytes()).sum());
    let mut later = wanted.iter().skip(FETCH_AHEAD_VALUES);
    for Wanted { frame, .. } in wanted {
        if let Some(later) = later.next() {
            let bytes = view.pages.read(later.frame)?;
            prefetch_all(&bytes[..bytes.len().min(FETCH_AHEAD_BYTES_MAX)]);
        }
        copies.extend_from_slice(view.pages.read(*frame)?);
    }
    let (mut copies, mut misplaced) = (Bytes::from(copies), Vec::new());
    for &one @ Wanted { frame, checksum, key_hash, position } in wanted {
        let copy = copies.split_to(frame.bytes());
        let frame = Frame::parse(&copy)?;
        if frame.is_of(keys[position]) {
            let (value, found) = Entry::check(key_hash, frame.stored)?.plain()?;
            require(found == checksum, "an old value is in the place of a newer one")?;
            values[position] = Some(copy.slice_ref(value));
        } else {
            misplaced.push(one);
        }
    }
    Ok(misplaced)
}

/// Searches the tree for keys that share a hash with another, or else have a damaged frame, which
/// this finds too. They were counted at the wrong size, so it cuts the batch at `bytes_max` anew.
fn copy_misplaced(
    view: &View,
    keys: &[&[u8]],
    mut misplaced: Vec<Wanted>,
    values: &mut Vec<Option<Bytes>>,
    bytes_max: usize,
) -> Result<(), DiskError> {
    misplaced.sort_unstable_by_key(|wanted| wanted.position);
    let mut misplaced = misplaced.into_iter().peekable();
    let (mut position, mut bytes) = (0, 0);
    while position < values.len() && bytes < bytes_max {
        if let Some(wanted) = misplaced.next_if(|wanted| wanted.position == position) {
            values[position] = view.get(keys[position], wanted.key_hash)?;
        }
        bytes += values[position].as_ref().map_or(0, Bytes::len);
        position += 1;
    }
    values.truncate(position);
    Ok(())
}
