//! A frame of entries. Each is compressed by itself, and says where in the cluster it ended, so that
//! a backup can go on from any whole frame.

use std::cell::RefCell;
use std::io;

use anyhow::Context;
use bytes::{Buf, BufMut, Bytes};
use huddle_wire::dump::{Entry, entries};
use zstd::bulk::Compressor;

use super::{COMPRESSED_FRAME, PAYLOAD_BYTES_MAX, PLAIN_FRAME};
use crate::snapshot::Bookmark;

/// Zstandard's fastest ordinary level. Guessed: a backup waits for CPU sooner than for room.
const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    /// Its tables are as large as a page, so it is kept.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("the level is valid"));
}

pub struct Page {
    pub(super) kind: u8,
    pub(super) payload: Bytes,
    pub(super) count: usize,
    /// The compressed entries and their size, unless the payload is just the entries.
    compressed: Option<(Bytes, usize)>,
    pub bookmark: Option<Bookmark>,
}

impl Page {
    /// Compresses `count` encoded entries.
    pub fn new(encoded: &[u8], count: usize, bookmark: &Bookmark) -> io::Result<Self> {
        let compressed = COMPRESSOR.with_borrow_mut(|it| it.compress(encoded))?;
        let after = bookmark.after.as_deref().unwrap_or_default();
        let mut payload = Vec::with_capacity(17 + compressed.len() + after.len());
        payload.put_u32_le(encoded.len() as u32);
        payload.put_u32_le(compressed.len() as u32);
        payload.put_slice(&compressed);
        payload.put_u32_le(count as u32);
        payload.put_u32_le(bookmark.part);
        payload.put_u8(bookmark.after.is_some().into());
        payload.put_slice(after);
        Self::parse(COMPRESSED_FRAME, payload.into())
            .ok_or_else(|| io::Error::other("a page is too large for a frame"))
    }

    pub(super) fn parse(kind: u8, payload: Bytes) -> Option<Self> {
        if kind == PLAIN_FRAME {
            let count = entries(payload.clone()).count();
            return Some(Self { kind, payload, count, compressed: None, bookmark: None });
        }
        let (mut rest, number) = (payload.clone(), |it: &mut Bytes| it.try_get_u32_le().ok());
        let (size, length) = (number(&mut rest)? as usize, number(&mut rest)? as usize);
        if kind != COMPRESSED_FRAME || size > PAYLOAD_BYTES_MAX || length > rest.len() {
            return None;
        }
        let compressed = Some((rest.split_to(length), size));
        let (count, part) = (number(&mut rest)? as usize, number(&mut rest)?);
        let after = (rest.try_get_u8().ok()? != 0).then(|| rest.to_vec());
        Some(Self { kind, payload, count, compressed, bookmark: Some(Bookmark { part, after }) })
    }

    /// All are within Huddle's limits.
    pub fn entries(&self) -> anyhow::Result<Vec<Entry>> {
        let unpack = || {
            let encoded = match &self.compressed {
                Some((compressed, size)) => zstd::bulk::decompress(compressed, *size).ok()?.into(),
                None => self.payload.clone(),
            };
            let all = entries(encoded).map(|entry| entry.ok().filter(Entry::is_within_limits));
            all.collect::<Option<Vec<_>>>().filter(|all| all.len() == self.count)
        };
        unpack().context("it is damaged: a frame's entries are malformed")
    }
}
