//! Finds out whether a read would wait for the disk, and waits for it on another thread.
//!
//! Touching a page of the memory map that isn't in the kernel's cache stops the thread. `mincore`
//! says so beforehand, but costs a system call. So while all is cached, only one key in 32 is
//! checked, and after a long run without a miss, only one every few milliseconds. A thread that waits for
//! the disk soon reaches the next. One miss makes the table *cold* for a while. Every read is then checked whole, with
//! one call for each stretch of the file that it needs.
//!
//! So a thread may still wait: for a few dozen reads when the cache first goes cold, and for a page
//! that is evicted between the check and the read.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::format::Frame;
use super::pacing::Pacing;
use super::pages::{Pages, Span};
use super::tree::leaf_of;
use super::view::{Location, View};
use crate::{DiskError, HEADS_ONLY};

/// Guessed: it adds about a tenth of a system call to a key.
const SAMPLE_INTERVAL_KEYS: u64 = 32;
/// Once so many keys have been read since all were checked, samples are this far apart. Guessed: a
/// small part of a lease.
const WARM_KEYS_MIN: u64 = 1 << 16;
const WARM_SAMPLE_INTERVAL_MILLIS: u64 = 20;
/// The writer checks about so many of the keys that it needs. Derived: with a tenth cold, 97% of samples have one.
const WRITER_SAMPLE_KEYS: usize = 32;
/// How many keys the writer fetches at once. Guessed: they fill a disk's queue, and stay in a small cache.
pub(super) const KEYS_PER_FETCH: usize = 1024;
/// Guessed: a cold table's misses may be many seconds apart, while each group is read at one replica.
const COLD_AFTER_A_MISS: Duration = Duration::from_secs(30);
/// Values this close are asked for in one piece. Guessed: a disk reads this in the time of a seek.
const GAP_BYTES_MAX: u64 = 32 << 10;
/// Each pass loads one more level of two searches, for a pair and for its pack, and then values.
/// Guessed: enough for a tree of five levels.
const FETCH_PASSES_MAX: usize = 12;

/// Decides which keys to check.
pub(super) struct Residency {
    /// Since the table was last cold.
    keys_read: AtomicU64,
    opened_at: Instant,
    /// In milliseconds since then, or zero once that has passed.
    cold_until: AtomicU64,
    /// The interval since then in which the last sample was taken.
    sampled_in: AtomicU64,
    /// Shared by all fetches that no query waits for.
    pub background: Pacing,
}

impl Default for Residency {
    fn default() -> Self {
        let (keys_read, cold_until, sampled_in, background) = Default::default();
        Self { keys_read, cold_until, opened_at: Instant::now(), sampled_in, background }
    }
}

impl Residency {
    /// How many to check of a batch of `count` keys, which are about to be read.
    pub fn keys_to_check(&self, count: usize) -> usize {
        if self.is_cold() {
            return count;
        }
        let before = self.keys_read.fetch_add(count as u64, Ordering::Relaxed);
        let is_due = before % SAMPLE_INTERVAL_KEYS + count as u64 >= SAMPLE_INTERVAL_KEYS;
        usize::from(is_due && (before < WARM_KEYS_MIN || self.begins_interval()))
    }

    pub fn is_cold(&self) -> bool {
        let until = self.cold_until.load(Ordering::Relaxed);
        let has_passed = until > 0 && until <= self.opened_at.elapsed().as_millis() as u64;
        if has_passed {
            // If that undoes a new miss, the next one comes soon.
            self.cold_until.store(0, Ordering::Relaxed);
            self.keys_read.store(0, Ordering::Relaxed);
        }
        until > 0 && !has_passed
    }

    fn begins_interval(&self) -> bool {
        let interval = self.opened_at.elapsed().as_millis() as u64 / WARM_SAMPLE_INTERVAL_MILLIS;
        self.sampled_in.swap(interval, Ordering::Relaxed) != interval
    }

    /// Whether reading these keys would wait for the disk.
    pub fn would_wait(
        &self,
        view: &View,
        keys: &[Vec<u8>],
        bytes_max: usize,
    ) -> Result<bool, DiskError> {
        let misses = !uncached(view, keys.iter().map(Vec::as_slice), bytes_max)?.is_empty();
        if misses {
            let until = self.opened_at.elapsed() + COLD_AFTER_A_MISS;
            self.cold_until.store(until.as_millis() as u64, Ordering::Relaxed);
        }
        Ok(misses)
    }
}

/// Returns once what a read of these keys needs is in the cache. Without `pacing` it asks for all that it can at
/// once, so that the disk works on them together.
pub(super) fn fetch(
    view: &View,
    keys: &[&[u8]],
    bytes_max: usize,
    pacing: Option<&Pacing>,
) -> Result<(), DiskError> {
    for _ in 0..FETCH_PASSES_MAX {
        let spans = uncached(view, keys.iter().copied(), bytes_max)?;
        if spans.is_empty() {
            break;
        }
        if let Some(pacing) = pacing {
            pacing.read(&view.pages, extents(&spans))?;
        } else {
            extents(&spans).for_each(|(extent, _)| view.pages.read_ahead(extent));
            spans.iter().try_for_each(|&span| view.pages.touch(span))?;
        }
    }
    Ok(())
}

/// The same for the table's writer, which may wait, but not for one page after another. While a
/// sample of the keys is in the cache, it takes the others to be.
pub(super) fn fetch_if_cold(
    view: &View,
    keys: &[&[u8]],
    bytes_max: usize,
) -> Result<(), DiskError> {
    let sample = keys.iter().copied().step_by(1 + keys.len() / WRITER_SAMPLE_KEYS);
    if uncached(view, sample, bytes_max)?.is_empty() {
        Ok(())
    } else {
        fetch(view, keys, bytes_max, None)
    }
}

/// Has the disk begin to read the leaves where these keys belong, unless a sample of them is cached.
pub(super) fn read_leaves_ahead<'k>(
    view: &View,
    keys: impl ExactSizeIterator<Item = &'k [u8]> + Clone,
) -> Result<(), DiskError> {
    let leaf = |key| leaf_of(&view.pages, &view.root, key);
    let is_cold = |leaf: Span| view.pages.cached_pages(leaf).contains(&false);
    let mut sample = keys.clone().step_by(1 + keys.len() / WRITER_SAMPLE_KEYS);
    if sample.any(|key| leaf(key).is_ok_and(is_cold)) {
        let mut leaves = keys.map(leaf).collect::<Result<Vec<_>, _>>()?;
        leaves.dedup();
        leaves.into_iter().for_each(|leaf| view.pages.read_ahead(leaf));
    }
    Ok(())
}

/// What a read of these keys would wait for first, in the file's order: pages of the tree, and the
/// frames of those keys whose search needs no more of it.
fn uncached<'k>(
    view: &View,
    keys: impl Iterator<Item = &'k [u8]>,
    bytes_max: usize,
) -> Result<Vec<Span>, DiskError> {
    let (mut frames, mut spans) = locate_if_cached(view, keys, bytes_max)?;
    frames.sort_unstable_by_key(|frame| frame.start);
    for (extent, frames) in extents(&frames) {
        let cached = view.pages.cached_pages(extent);
        let first_page = Pages::numbers(extent).start;
        let is_cached = |frame: &Span| Pages::numbers(*frame).all(|it| cached[it - first_page]);
        spans.extend(frames.iter().filter(|frame| !is_cached(frame)));
    }
    spans.sort_unstable_by_key(|span| span.start);
    Ok(spans)
}

/// The frames of the keys that can be located without the disk, up to `bytes_max`, and the pages of
/// the tree at which the other keys' searches stop.
fn locate_if_cached<'k>(
    view: &View,
    keys: impl Iterator<Item = &'k [u8]>,
    mut bytes_max: usize,
) -> Result<(Vec<Span>, Vec<Span>), DiskError> {
    let (keys, key_hashes): (Vec<_>, Vec<_>) = keys.map(|key| (key, xxh3_64(key))).unzip();
    let (mut frames, mut pages, mut searched) = (Vec::new(), Vec::new(), Vec::new());
    let mut known = FxHashMap::default();
    let mut is_cached = |page: Span| {
        *known.entry(page.start).or_insert_with(|| {
            let is_cached = !view.pages.cached_pages(page).contains(&false);
            pages.extend((!is_cached).then_some(page));
            is_cached
        })
    };
    if bytes_max == HEADS_ONLY {
        for (key, &key_hash) in keys.iter().zip(&key_hashes) {
            view.locate_if_cached(key, key_hash, &mut is_cached)?;
        }
        return Ok((frames, pages));
    }
    for ((key, &key_hash), mut place) in
        keys.iter().zip(&key_hashes).zip(view.cached_locations(&key_hashes))
    {
        if place.is_none()
            && let Some(Location::InFile(found)) =
                view.locate_if_cached(key, key_hash, &mut is_cached)?
        {
            searched.push((key_hash, found));
            place = Some(found);
        }
        let frame = place.map(|place| place.frame);
        frames.extend(frame);
        let value_bytes = frame.map_or(0, Span::bytes).saturating_sub(Frame::bytes(key.len(), 0));
        let Some(left) = bytes_max.checked_sub(value_bytes) else { break };
        bytes_max = left;
    }
    view.remember(&searched);
    // A small value lies in the leaf that has just been asked about.
    let page_bytes = view.pages.meta.page_bytes as u64;
    frames.retain(|frame| !known.contains_key(&(frame.start / page_bytes * page_bytes)));
    Ok((frames, pages))
}

/// Joins sorted spans that are close.
fn extents(spans: &[Span]) -> impl Iterator<Item = (Span, &[Span])> {
    spans.chunk_by(|left, right| right.start <= left.end + GAP_BYTES_MAX).map(|spans| {
        let end = spans.iter().map(|span| span.end).max().unwrap_or(0);
        (Span { start: spans[0].start, end }, spans)
    })
}
