//! The bytes of one commit of the table's file, through a read-only memory map.
//!
//! LMDB writes copy-on-write: while a read transaction of some commit is open, it changes none of
//! that commit's pages. [`Pages`] holds such a transaction, so any thread may read those pages for
//! as long as it likes. Free pages may change at any time, so no slice may cover one: every
//! [`Span`] must come from walking this commit's tree, or be known to have stayed in place.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use heed::{RoTxn, WithoutTls};
use memmap2::{Advice, MmapRaw};

use super::inspect::Meta;
use crate::DiskError;
use crate::error::require;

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
    map: Arc<MmapRaw>,
    /// Where the commit's last page ends.
    end: u64,
    /// Nobody locks it: the mutex only lets a transaction that is never used be shared.
    _pin: Mutex<RoTxn<'static, WithoutTls>>,
}

/// Owns a span for [`Bytes`].
struct Loan {
    pages: Arc<Pages>,
    span: Span,
}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        self.pages.read(self.span).expect("checked when it was lent")
    }
}

impl Pages {
    pub fn new(
        map: Arc<MmapRaw>,
        meta: Meta,
        pin: RoTxn<'static, WithoutTls>,
    ) -> Result<Self, DiskError> {
        let end = meta.last_page.saturating_add(1).saturating_mul(meta.page_bytes as u64);
        let is_pinned = meta.transaction == pin.id() as u64;
        require(is_pinned && end <= map.len() as u64, "the table's header has changed")?;
        Ok(Self { meta, map, end, _pin: Mutex::new(pin) })
    }

    /// Reading the result may wait for the disk.
    #[inline]
    pub fn read(&self, span: Span) -> Result<&[u8], DiskError> {
        require(span.start <= span.end && span.end <= self.end, "the table points past its end")?;
        // SAFETY: the span is inside the map, which `self` keeps. It lies on pages of this commit
        // (see the module's opening), which LMDB leaves alone while `self` holds the pin.
        Ok(unsafe {
            std::slice::from_raw_parts(self.map.as_ptr().add(span.start as usize), span.bytes())
        })
    }

    /// Shares a span beyond the life of this reference, without copying it.
    pub fn lend(self: &Arc<Self>, span: Span) -> Result<Bytes, DiskError> {
        self.read(span)?;
        Ok(Bytes::from_owner(Loan { pages: self.clone(), span }))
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
        let start = self.map.as_mut_ptr().wrapping_add(numbers.start * page_bytes);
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
            _ = self.map.advise_range(Advice::WillNeed, span.start as usize, span.bytes());
        }
    }
}
