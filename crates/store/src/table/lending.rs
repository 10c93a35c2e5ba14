//! Reading many values at once, without copying any.
//!
//! Each value lies on a page of its own, so reading one after another would spend most of the time
//! waiting for memory. So all are located first, and each is fetched while earlier ones are checked.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::FileTable;
use super::file::Unchecked;
use crate::take_bytes;

/// How many values ahead of the one being checked the next is fetched.
const FETCH_AHEAD_VALUES: usize = 2;
/// Past this, the processor sees the pattern by itself.
const FETCH_AHEAD_BYTES_MAX: usize = 4096;
const CACHE_LINE_BYTES: usize = 64;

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
        let located: Vec<_> = keys.iter().map(|key| self.locate(key)).collect();
        let loan = self.view.lend(located.iter().filter_map(Located::stored));
        let values = located.iter().enumerate().map(|(position, value)| {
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

#[cfg(target_arch = "x86_64")]
fn prefetch(byte: &u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has the instruction, and it changes nothing.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(byte).cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch(_: &u8) {}
