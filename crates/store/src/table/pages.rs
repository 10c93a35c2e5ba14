//! The bytes of one commit of the table's file, through LMDB's read-only memory map.
//!
//! LMDB writes copy-on-write: while a read transaction of some commit is open, it changes none of
//! that commit's pages. [`Pages`] holds such a transaction, so any thread may read those pages for
//! as long as it likes. Free pages may change at any time, so no slice may cover one: every
//! [`Span`] must come from walking this commit's tree, or be known to have stayed in place.

#![allow(unsafe_code, reason = "it reads the memory map of the table file")]

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use heed::types::Bytes as Raw;
use heed::{Database, Env, RoTxn, WithoutTls};
use rustix::mm::{Advice, madvise};

use super::format::Space;
use super::lmdb_format::{
    Meta, OVERFLOW_PAGE, PAGE_HEADER_BYTES, newest_meta, number, summary_offset,
};
use crate::DiskError;
use crate::error::{damaged, require};

/// A range of the file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Span {
    pub start: u64,
    pub end: u64,
}

impl Span {
    pub fn at(start: u64, bytes: usize) -> Self {
        Self { start, end: start.saturating_add(bytes as u64) }
    }

    pub fn bytes(self) -> usize {
        (self.end - self.start) as usize
    }
}

/// One commit. Its pages are not reused while this lives.
pub(super) struct Pages {
    pub meta: Meta,
    file: Arc<File>,
    /// The address of the file's first byte.
    map_start: usize,
    /// Where the commit's last page ends.
    end: u64,
    /// Nobody locks it: the mutex only lets a transaction that is never used be shared.
    _pin: Mutex<RoTxn<'static, WithoutTls>>,
}

impl Pages {
    /// No commit may be under way. LMDB doesn't say where its map starts, so this compares the
    /// summary's address with its place in the file. A second map would double the page tables.
    pub fn of_last_commit(
        environment: &Env<WithoutTls>,
        tree: Database<Raw, Raw>,
        file: &Arc<File>,
    ) -> Result<Self, DiskError> {
        let (pin, meta) = (environment.clone().static_read_txn()?, newest_meta(file)?);
        let end = meta.last_page.saturating_add(1).saturating_mul(meta.page_bytes as u64);
        let is_pinned = meta.transaction == pin.id() as u64;
        let is_mapped = end <= environment.info().map_size as u64;
        require(is_pinned && is_mapped, "the table's header has changed")?;
        let summary = tree.get(&pin, &Space::Summary.name(&[]))?;
        let summary = summary.ok_or_else(|| damaged("the table has no summary"))?;
        let offset = summary_offset(file, &meta)?;
        let map_start = summary.as_ptr().expose_provenance().wrapping_sub(offset as usize);
        require(map_start % rustix::param::page_size() == 0, "the table's summary has moved")?;
        Ok(Self { meta, file: file.clone(), map_start, end, _pin: Mutex::new(pin) })
    }

    /// The bytes of a span, where later damage to the file can't reach them.
    pub fn copy(&self, span: Span) -> Result<Bytes, DiskError> {
        self.read(span).map(Bytes::copy_from_slice)
    }

    /// Reading the result may wait for the disk. Damage may change it at any time, so it is only to
    /// be copied or prefetched.
    #[inline]
    pub fn read(&self, span: Span) -> Result<&[u8], DiskError> {
        require(span.start <= span.end && span.end <= self.end, "the table points past its end")?;
        // SAFETY: the span is inside the map, which the pin keeps. It lies on pages of this commit
        // (see the module's opening), which LMDB leaves alone for as long as the pin lives.
        Ok(unsafe { std::slice::from_raw_parts(self.address(span.start as usize), span.bytes()) })
    }

    /// Checks that LMDB has `found` the value at `stored`, and that its header names just its own pages.
    pub fn check_own_pages(&self, stored: Span, found: &[u8]) -> Result<(), DiskError> {
        let header =
            self.copy(Span::at(stored.start - PAGE_HEADER_BYTES as u64, PAGE_HEADER_BYTES))?;
        let is_found = found.as_ptr() == self.address(stored.start as usize);
        require(is_found, "a large value has a bad header")?;
        self.check_header(stored, &header)
    }

    /// Copies a value that has pages of its own, and checks their header. This is an ordinary read, so it gives a
    /// failing disk's error, and the kernel doesn't take the pages for ones that are in use.
    pub fn read_once(&self, stored: Span) -> Result<Bytes, DiskError> {
        let mut contents = vec![0; PAGE_HEADER_BYTES + stored.bytes()];
        self.file.read_exact_at(&mut contents, stored.start - PAGE_HEADER_BYTES as u64)?;
        self.check_header(stored, &contents)?;
        Ok(Bytes::from(contents).slice(PAGE_HEADER_BYTES..))
    }

    /// Checks the header that precedes a value on pages of its own.
    fn check_header(&self, stored: Span, header: &[u8]) -> Result<(), DiskError> {
        let (start, page_bytes) =
            (stored.start - PAGE_HEADER_BYTES as u64, self.meta.page_bytes as u64);
        let is_sound = number(header, 0, 8)? == start / page_bytes
            && number(header, 10, 2)? == u64::from(OVERFLOW_PAGE)
            && number(header, 12, 4)? == (stored.end - start).div_ceil(page_bytes);
        require(is_sound, "a large value has a bad header")
    }

    fn address(&self, offset: usize) -> *mut u8 {
        std::ptr::with_exposed_provenance_mut(self.map_start.wrapping_add(offset))
    }

    /// The numbers of the kernel's pages under a span.
    pub fn numbers(span: Span) -> Range<usize> {
        let page_bytes = rustix::param::page_size();
        span.start as usize / page_bytes..(span.end as usize).div_ceil(page_bytes)
    }

    /// Which of those are in the kernel's cache. If it won't say, they all count as cached.
    pub fn cached_pages(&self, span: Span) -> Vec<bool> {
        let (numbers, page_bytes) = (Self::numbers(span), rustix::param::page_size());
        let mut flags = vec![1_u8; numbers.len()];
        let start = self.address(numbers.start * page_bytes);
        // SAFETY: it touches no page of the range, and writes one byte for each into `flags`.
        unsafe { libc::mincore(start.cast(), flags.len() * page_bytes, flags.as_mut_ptr().cast()) };
        flags.into_iter().map(|flags| flags & 1 == 1).collect()
    }

    /// Waits until a span is in the kernel's cache, and mapped.
    pub fn touch(&self, span: Span) -> Result<(), DiskError> {
        let bytes = self.read(span)?;
        let on_each_page = bytes.iter().step_by(rustix::param::page_size()).chain(bytes.last());
        on_each_page.for_each(|byte| _ = std::hint::black_box(*byte));
        Ok(())
    }

    /// Has the kernel start to read a span, which may be any part of the file.
    pub fn read_ahead(&self, span: Span) {
        if span.start < span.end && span.end <= self.end {
            read_ahead(self.address(span.start as usize), span.bytes());
        }
    }
}

/// Has the kernel start to read the pages under some mapped bytes.
pub(super) fn read_ahead(start: *const u8, bytes: usize) {
    let offset = start.addr() % rustix::param::page_size();
    // SAFETY: this advice changes no memory, wherever it points.
    _ = unsafe {
        madvise(start.wrapping_sub(offset).cast_mut().cast(), offset + bytes, Advice::WillNeed)
    };
}
