//! Strings that lie end to end in one *block*, each framed as Redis's protocol frames a bulk string.
//!
//! A read's strings travel in that form. So a gateway passes each run of them on as it is, and nothing on the way
//! counts a reference or allocates for a single one.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A server doesn't copy a string of this length into a block, but sends it from where it is. Guessed.
pub const UNCOPIED_BYTES_MIN: usize = 16 << 10;

pub(crate) const ENDING: &[u8] = b"\r\n";

/// Where one string lies in its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    start: u32,
    end: u32,
    value_bytes: u32,
}

impl Span {
    /// That of a string whose framing begins at `start`. None if it would end beyond `block_bytes`.
    #[inline]
    pub(crate) fn at(start: usize, value_bytes: usize, block_bytes: usize) -> Option<Self> {
        let end = start + framed_bytes(value_bytes);
        let span = Self { start: start as u32, end: end as u32, value_bytes: value_bytes as u32 };
        (end <= block_bytes).then_some(span)
    }

    /// Adds a string to a block, which must stay under 4 GiB.
    #[inline]
    pub fn append(block: &mut Vec<u8>, value: &[u8]) -> Self {
        let start = block.len() as u32;
        block.reserve(framed_bytes(value.len()));
        put_header(block, value.len());
        block.extend_from_slice(value);
        block.extend_from_slice(ENDING);
        Self { start, end: block.len() as u32, value_bytes: value.len() as u32 }
    }

    /// Where it lies once its block has been put behind so many bytes.
    #[must_use]
    pub fn behind(self, bytes: usize) -> Self {
        Self { start: self.start + bytes as u32, end: self.end + bytes as u32, ..self }
    }

    /// The string with its framing.
    #[inline]
    pub fn framed(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }

    /// The string's own length.
    #[inline]
    pub fn value_bytes(self) -> usize {
        self.value_bytes as usize
    }

    /// The string, as a view of its block.
    #[inline]
    pub fn value(self, block: &Bytes) -> Bytes {
        let end = self.end as usize - ENDING.len();
        block.slice(end - self.value_bytes()..end)
    }
}

/// What a string of this length takes in a block.
#[inline]
pub fn framed_bytes(value_bytes: usize) -> usize {
    let digits = value_bytes.max(1).ilog10() as usize + 1;
    1 + digits + value_bytes + 2 * ENDING.len()
}

#[inline]
pub(crate) fn put_header(block: &mut Vec<u8>, value_bytes: usize) {
    block.push(b'$');
    // Byte by byte, since a call to copy so few would take longer.
    itoa::Buffer::new().format(value_bytes as u32).bytes().for_each(|digit| block.push(digit));
    block.extend_from_slice(ENDING);
}
