//! Reading many values at once.
//!
//! Reading one value after another would spend most of the time waiting for memory. So all are
//! located first, by the location cache if it knows them and else by the tree. Then they are
//! copied in turn to one small buffer, each while later ones are being fetched.
//! It is the copies that are checked, since the file may go bad at any time.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use huddle_base::{prefetch, prefetch_all};
use xxhash_rust::xxh3::xxh3_64;

use super::advice::Advice;
use super::format::{Entry, Frame};
use super::grouping::{
    Grouping, SCATTERED_BYTES_MIN, SCATTERED_MIN, SMALL_READ_VALUES, ScatteredValue, Source,
};
use super::pages::Span;
use super::residency::{self, Residency};
use super::view::{Location, Place, View};
use crate::context::Context;
use crate::error::require;
use crate::{DiskError, Fetch, HEADS_ONLY, Head, LazyKeys, Shown, Taker};

/// How many bytes of later values are being prefetched while one is copied. The distance is guessed;
/// the gain from prefetching is measured (journal/speed.md).
const FETCH_AHEAD_BYTES: usize = 4096;
/// A frame of this length is copied to memory of its own, which its reader may keep. Guessed.
const OWN_BYTES_MIN: usize = 16 << 10;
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
    pub advice: Advice,
    pub residency: Residency,
}

impl Shared {
    /// About how much waits to be packed.
    pub fn waiting_bytes(&self) -> usize {
        self.grouping.waiting_bytes() + self.advice.heard.keys() * SCATTERED_BYTES_MIN
    }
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
    /// As in [`Place`].
    checksum: u32,
    key_hash: u64,
    /// Its key's place in the batch.
    position: usize,
}

/// A batch whose keys have been looked for.
struct Located<'a> {
    /// So far, only the values that are in memory.
    values: Vec<Option<Cow<'a, Bytes>>>,
    changed: Vec<Wanted>,
    /// Small values that are deferred.
    at_hand: Vec<Wanted>,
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

    pub fn show(&self, keys: &[&[u8]], bytes_max: usize, take: Taker<'_>) {
        let result = self.locate(keys, bytes_max).and_then(|located| {
            // One line of each is enough to have its page's address translated, which takes longest.
            for Wanted { frame, .. } in &located.stored {
                self.view.pages.read(*frame)?.first().inspect(|&byte| prefetch(byte));
            }
            self.note_scattered(keys, &located, Source::Cache);
            show_checked(self.view, keys, located, bytes_max, take)
        });
        self.shared.context.or_stop(result);
    }

    /// What must be read from the disk before [`Lender::show`] can do without it.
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
        let work = Box::new(move |is_background: bool| {
            let (shared, view, keys) = &*fetched;
            let keys: Vec<&[u8]> = keys.iter().map(|key| &**key).collect();
            let pacing = is_background.then_some(&shared.residency.background);
            shared.context.or_stop(residency::fetch(view, &keys, bytes_max, pacing));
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
    fn locate(&self, keys: &[&[u8]], bytes_max: usize) -> Result<Located<'a>, DiskError> {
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
            values.push(change.flatten().map(Cow::Borrowed));
            let in_memory = Wanted { frame: Span::default(), checksum: 0, key_hash, position };
            if let Some(value) = change {
                value.and_then(|it| it.first()).inspect(|&byte| prefetch(byte));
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
                        bytes += values[position].insert(Cow::Owned(value)).len();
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
        Ok(Located { values, changed, at_hand, stored })
    }

    /// Those of these values that a read of them all would find scattered. It may wait for the disk.
    pub fn scattered_among<'k>(
        &self,
        keys: &[&'k [u8]],
    ) -> Result<Vec<ScatteredValue<'k>>, DiskError> {
        let key_hashes = Vec::from_iter(keys.iter().map(|key| xxh3_64(key)));
        let places = keys.iter().zip(self.view.cached_locations(&key_hashes));
        let unknown = Vec::from_iter(places.filter(|it| it.1.is_none()).map(|it| *it.0));
        residency::fetch_if_cold(self.view, &unknown, HEADS_ONLY)?;
        Ok(self.locate(keys, usize::MAX)?.scattered(keys))
    }

    fn note_scattered(&self, keys: &[&[u8]], located: &Located, source: Source) {
        let (scattered, meta) = (located.scattered(keys), &self.view.pages.meta);
        if !scattered.is_empty() {
            let are_changed = located.changed.len() * 2 > scattered.len();
            let source = if are_changed { Source::RecentChanges } else { source };
            self.shared.grouping.note(&scattered, source, meta.entries);
        } else if located.stored.len() >= SMALL_READ_VALUES {
            self.shared.advice.remind_if_due(keys, || {
                let bytes: usize = located.stored.iter().map(|it| it.frame.bytes()).sum();
                bytes as f64 / meta.page_bytes as f64 / meta.overflow_pages.max(1) as f64
            });
        }
    }
}

impl Located<'_> {
    /// None if they are too few to matter.
    fn scattered<'k>(&self, keys: &[&'k [u8]]) -> Vec<ScatteredValue<'k>> {
        let Self { values, changed, at_hand, stored } = self;
        let count_min = SCATTERED_MIN.max(keys.len() / KEYS_PER_SCATTERED_VALUE);
        if keys.len() < count_min || changed.len() + at_hand.len() < count_min && are_packed(stored)
        {
            return Vec::new();
        }
        let mut stored = stored.clone();
        stored.sort_unstable_by_key(|wanted| wanted.frame.start);
        let clusters = stored.chunk_by(|left, right| {
            right.frame.start <= left.frame.end + GAP_VALUES_MAX * left.frame.bytes() as u64
        });
        let is_small = |cluster: &&[Wanted]| {
            let bytes = cluster.iter().map(|wanted| wanted.frame.bytes() as u64);
            cluster.len() < CLUSTER_VALUES_MIN && bytes.sum::<u64>() < CLUSTER_BYTES_MIN
        };
        let scattered = clusters.filter(is_small).flatten().chain(changed).chain(at_hand);
        if scattered.clone().count() < count_min {
            return Vec::new();
        }
        let scattered = scattered.map(|&Wanted { frame, key_hash, position, .. }| {
            let value_bytes = values[position].as_ref().map_or(frame.bytes(), |it| it.len());
            ScatteredValue { key: keys[position], key_hash, value_bytes }
        });
        scattered.collect()
    }
}

/// Whether they fill half of the stretch that they lie in. That is quicker to see than how they cluster.
fn are_packed(stored: &[Wanted]) -> bool {
    let frames = stored.iter().map(|wanted| wanted.frame);
    let start = frames.clone().map(|it| it.start).min().unwrap_or(0);
    let end = frames.clone().map(|it| it.end).max().unwrap_or(0);
    end - start <= 2 * frames.map(|it| it.bytes() as u64).sum::<u64>()
}

/// Shows each key's value. Those in the file are copied and checked first.
fn show_checked(
    view: &View,
    keys: &[&[u8]],
    Located { values, stored, .. }: Located,
    bytes_max: usize,
    take: Taker<'_>,
) -> Result<(), DiskError> {
    let lengths =
        values.iter().flatten().map(|it| it.len()).chain(stored.iter().map(|it| it.frame.bytes()));
    let short_bytes = lengths.filter(|&length| length < OWN_BYTES_MIN).sum();
    let start_of = |bytes: &[u8]| bytes.len().min(FETCH_AHEAD_BYTES);
    let (mut wanted, mut later) = (stored.iter().peekable(), stored.iter());
    let (mut copy, mut fetched_bytes, mut shown_bytes) = (Vec::new(), 0, 0);
    for (position, in_memory) in values.into_iter().enumerate() {
        let mut value = in_memory.map(|value| match value {
            Cow::Borrowed(short) if short.len() < OWN_BYTES_MIN => Shown::Brief(short),
            value => Shown::Own(value.into_owned()),
        });
        if let Some(wanted) = wanted.next_if(|it| it.position == position) {
            let frame = view.pages.read(wanted.frame)?;
            while fetched_bytes < start_of(frame) + FETCH_AHEAD_BYTES
                && let Some(later) = later.next()
            {
                let bytes = view.pages.read(later.frame)?;
                prefetch_all(&bytes[..start_of(bytes)]);
                fetched_bytes += start_of(bytes);
            }
            fetched_bytes -= start_of(frame);
            value = if frame.len() < OWN_BYTES_MIN {
                frame.clone_into(&mut copy);
                wanted.check(keys[position], &copy)?.map(Shown::Brief)
            } else {
                let copy = Bytes::copy_from_slice(frame);
                wanted.check(keys[position], &copy)?.map(|it| Shown::Own(copy.slice_ref(it)))
            };
            // The key shares a hash with another, or else its frame is damaged, which a search finds too.
            if value.is_none() {
                value = view.get(keys[position], wanted.key_hash)?.map(Shown::Own);
            }
        }
        // Such a key was counted at the wrong size.
        shown_bytes += value.as_deref().map_or(0, <[u8]>::len);
        take(value, short_bytes);
        if shown_bytes >= bytes_max {
            break;
        }
    }
    Ok(())
}

impl Wanted {
    /// The value in a copy of its frame, unless that is another key's.
    #[inline]
    fn check<'a>(&self, key: &[u8], copy: &'a [u8]) -> Result<Option<&'a [u8]>, DiskError> {
        let frame = Frame::parse(copy)?;
        if !frame.is_of(key) {
            return Ok(None);
        }
        let (value, found) = Entry::check(self.key_hash, frame.stored)?.plain()?;
        require(found as u32 == self.checksum, "an old value is in the place of a newer one")?;
        Ok(Some(value))
    }
}
