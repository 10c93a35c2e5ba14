//! Reading many values at once, without copying any.
//!
//! Each value lies on a page of its own, so reading one after another would spend most of the time
//! waiting for memory. So all are located first, and each is fetched while earlier ones are checked.
//!
//! Values that aren't in the kernel's cache would likewise wait for the disk one after another. To
//! ask the kernel about each would slow every read, so a batch watches the clock instead: once it
//! has stalled, it asks for all its remaining values at once.

use std::time::{Duration, Instant};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::FileTable;
use super::file::{Unchecked, read_ahead};
use crate::{Table, take_bytes};

/// How many values ahead of the one being checked the next is fetched.
const FETCH_AHEAD_VALUES: usize = 2;
/// Past this, the processor sees the pattern by itself.
const FETCH_AHEAD_BYTES_MAX: usize = 4096;
const CACHE_LINE_BYTES: usize = 64;
/// A batch reads the clock after its first two values, and then after this many more.
const LAP_VALUES: usize = 8;
/// Two reads of a fast disk. From memory a lap takes a quarter of this, even in a large table.
const LAP_MAX: Duration = Duration::from_micros(100);

/// Times a pass over a batch, until the first stall.
struct Stopwatch(Option<Instant>);

impl Stopwatch {
    fn start(values: usize) -> Self {
        Self((values > LAP_VALUES / 2).then(Instant::now))
    }

    /// True at most once. A wrong guess costs only some needless advice to the kernel.
    fn finds_stall(&mut self, position: usize) -> bool {
        let Some(began) = self.0.filter(|_| position % LAP_VALUES == 2) else { return false };
        self.0 = Some(Instant::now()).filter(|now| *now - began <= LAP_MAX);
        self.0.is_none()
    }
}

enum Located<'a> {
    Changed(Option<&'a Bytes>),
    Stored(Option<Unchecked<'a>>),
}

impl<'a> Located<'a> {
    fn stored(&self) -> Option<Unchecked<'a>> {
        match self {
            Self::Stored(value) => *value,
            Self::Changed(_) => None,
        }
    }

    fn prefetch(&self, bytes_max: usize) {
        let bytes = match self {
            Self::Changed(Some(value)) => &value[..],
            Self::Stored(Some(value)) => value.stored,
            Self::Changed(None) | Self::Stored(None) => return,
        };
        bytes[..bytes.len().min(bytes_max)].iter().step_by(CACHE_LINE_BYTES).for_each(prefetch);
    }
}

impl FileTable {
    pub(super) fn lend_overlapped(&self, keys: &[&[u8]], bytes_max: usize) -> Vec<Option<Bytes>> {
        let located = self.locate_all(keys);
        let loan = self.view.lend(located.iter().filter_map(Located::stored));
        let mut stopwatch = Stopwatch::start(keys.len());
        let values = located.iter().enumerate().map(|(position, value)| {
            if stopwatch.finds_stall(position) {
                read_all_ahead(&located[position..], bytes_max);
            }
            if let Some(later) = located.get(position + FETCH_AHEAD_VALUES) {
                later.prefetch(FETCH_AHEAD_BYTES_MAX);
            }
            match value {
                Located::Changed(value) => value.cloned(),
                Located::Stored(value) => value.map(|it| self.context.or_stop(loan.check(it))),
            }
        });
        take_bytes(values, bytes_max)
    }

    /// An absent key can stall too, since its neighbours are checked.
    fn locate_all(&self, keys: &[&[u8]]) -> Vec<Located<'_>> {
        let mut stopwatch = Stopwatch::start(keys.len());
        let located = keys.iter().enumerate().map(|(position, key)| {
            if stopwatch.finds_stall(position) {
                keys[position..].iter().for_each(|key| self.prefetch(key));
            }
            self.locate(key)
        });
        located.collect()
    }

    fn locate(&self, key: &[u8]) -> Located<'_> {
        let key_hash = xxh3_64(key);
        let located = match self.changed(key, key_hash) {
            Some(value) => Located::Changed(value),
            None => Located::Stored(self.context.or_stop(self.view.locate(key, key_hash))),
        };
        // One line is enough to have the page's address translated.
        located.prefetch(CACHE_LINE_BYTES);
        located
    }
}

fn read_all_ahead(located: &[Located<'_>], mut bytes_max: usize) {
    for Unchecked { stored, .. } in located.iter().filter_map(Located::stored) {
        read_ahead(stored);
        let Some(left) = bytes_max.checked_sub(stored.len()) else { return };
        bytes_max = left;
    }
}

#[cfg(target_arch = "x86_64")]
fn prefetch(byte: &u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has the instruction, and it changes nothing.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(byte).cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch(_: &u8) {}
