//! Reading many values at once, without copying any.
//!
//! Reading one value after another would spend most of the time waiting for memory or the disk. So
//! all are located first, and then checked in the order in which they lie in the file, each while
//! later ones are being fetched. A batch that stalls asks the kernel for all the rest at once.

use std::time::{Duration, Instant};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::FileTable;
use super::format::{Entry, Frame};
use super::pages::Span;
use super::view::View;
use crate::DiskError;
use crate::error::require;

/// How many values ahead of the one being checked the next is fetched.
const FETCH_AHEAD_VALUES: usize = 2;
/// Past this, the processor sees the pattern by itself.
const FETCH_AHEAD_BYTES_MAX: usize = 4096;
const CACHE_LINE_BYTES: usize = 64;
/// LMDB's pages are this size, or a multiple of it.
const PAGE_BYTES_MIN: u64 = 4096;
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

/// A value in the file that a batch asks for.
struct Wanted {
    frame: Span,
    key_hash: u64,
    /// Its key's place in the batch.
    position: usize,
}

impl FileTable {
    pub(super) fn lend_overlapped(
        &self,
        keys: &[&[u8]],
        bytes_max: usize,
    ) -> Result<Vec<Option<Bytes>>, DiskError> {
        let (mut values, mut bytes) = (Vec::with_capacity(keys.len()), 0);
        let mut wanted = Vec::with_capacity(keys.len());
        for (position, key) in keys.iter().enumerate() {
            if bytes >= bytes_max {
                break;
            }
            let key_hash = xxh3_64(key);
            let changed = self.changed(key, key_hash);
            values.push(changed.flatten().cloned());
            if let Some(value) = changed {
                bytes += value.map_or(0, Bytes::len);
            } else if let Some(place) = self.view.locate(key, key_hash)? {
                bytes += place.frame.bytes() - Frame::bytes(key.len(), 0);
                wanted.push(Wanted { frame: place.frame, key_hash, position });
            }
        }
        wanted.sort_unstable_by_key(|wanted| wanted.frame.start);
        check_all(&self.view, keys, &wanted, &mut values)?;
        Ok(values)
    }
}

/// Checks the wanted values, which are in the file's order, and puts each in its position.
fn check_all(
    view: &View,
    keys: &[&[u8]],
    wanted: &[Wanted],
    values: &mut [Option<Bytes>],
) -> Result<(), DiskError> {
    let (mut stopwatch, mut done) = (Stopwatch::start(wanted.len()), 0);
    for run in wanted.chunk_by(|left, right| has_no_page_between(left.frame, right.frame)) {
        let span = Span { start: run[0].frame.start, end: run[run.len() - 1].frame.end };
        let loan = view.pages.lend(span)?;
        for &Wanted { frame, key_hash, position } in run {
            if stopwatch.finds_stall(done) {
                wanted[done..].iter().for_each(|later| view.pages.read_ahead(later.frame));
            }
            if let Some(later) = wanted.get(done + FETCH_AHEAD_VALUES) {
                let bytes = view.pages.read(later.frame)?;
                let bytes = &bytes[..bytes.len().min(FETCH_AHEAD_BYTES_MAX)];
                bytes.iter().step_by(CACHE_LINE_BYTES).for_each(prefetch);
            }
            let frame = Frame::parse(&loan[(frame.start - span.start) as usize..])?;
            require(frame.is_of(keys[position]), "a pack has the wrong value")?;
            let (value, _) = Entry::check(key_hash, frame.stored)?.plain()?;
            values[position] = Some(loan.slice_ref(value));
            done += 1;
        }
    }
    Ok(())
}

/// Two such frames may share one loan: every page under it holds a live value, so none is free.
fn has_no_page_between(left: Span, right: Span) -> bool {
    right.start / PAGE_BYTES_MIN <= (left.end - 1) / PAGE_BYTES_MIN + 1
}

#[cfg(target_arch = "x86_64")]
fn prefetch(byte: &u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has the instruction, and it changes nothing.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(byte).cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch(_: &u8) {}
