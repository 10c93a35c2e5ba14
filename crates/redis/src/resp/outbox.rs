//! Replies waiting to be written to one connection.
//!
//! It encodes them into a [`SendBuffer`]. So large values stay where the router received them until
//! they reach the socket, unless they have to wait.

use std::borrow::Cow;
use std::io::IoSlice;
use std::ops::Range;

use bytes::{Buf, Bytes};
use huddle_wire::codec::SendBuffer;
use huddle_wire::limits::{REPLY_BYTES_MAX, WAITING_VALUE_BYTES_MIN};

/// No error is longer. Measured: phpredis reads 4,094 bytes of one, and takes the rest for the next reply.
pub const ERROR_BYTES_MAX: usize = 4000;

/// The version of the protocol that a connection has chosen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    /// Where every connection starts.
    #[default]
    Resp2 = 2,
    /// After `HELLO 3`.
    Resp3 = 3,
}

/// Encodes replies, and gives them back as a [`Buf`].
#[derive(Debug, Default)]
pub struct Outbox {
    /// How nulls and maps are written.
    pub protocol: Protocol,
    /// The first words of the errors that have been added since whoever counts them last took these,
    /// each with how often it came in a row.
    pub errors: Vec<(String, u64)>,
    /// The queries that have been answered without a failure since then. One that was asked again counts once.
    pub answers: u64,
    buffer: SendBuffer,
}

impl Outbox {
    /// An error. `message` starts with a word in capitals, and is cut at [`ERROR_BYTES_MAX`].
    pub fn error(&mut self, message: impl AsRef<[u8]>) {
        let message = message.as_ref();
        let message = &message[..message.len().min(ERROR_BYTES_MAX)];
        let word =
            String::from_utf8_lossy(message.split(|&it| it == b' ').next().unwrap_or_default());
        match self.errors.last_mut() {
            Some((last, count)) if *last == word => *count += 1,
            _ => self.errors.push((word.into(), 1)),
        }
        self.line(b'-', on_one_line(message));
    }

    pub(crate) fn status(&mut self, word: &[u8]) {
        self.line(b'+', on_one_line(word));
    }

    pub(crate) fn null(&mut self) {
        self.buffer.put(match self.protocol {
            Protocol::Resp2 => b"$-1\r\n",
            Protocol::Resp3 => b"_\r\n",
        });
    }

    /// Starts an array. The caller adds `length` replies.
    pub(crate) fn array(&mut self, length: usize) {
        self.header(b'*', length);
    }

    /// Nothing, where an array was expected.
    pub(crate) fn null_array(&mut self) {
        if self.protocol == Protocol::Resp2 { self.header(b'*', -1) } else { self.null() }
    }

    #[inline]
    pub(crate) fn value(&mut self, value: Bytes) {
        self.string(b'$', value);
    }

    #[inline]
    pub(super) fn string(&mut self, marker: u8, value: Bytes) {
        self.header(marker, value.len());
        self.buffer.put_value(value);
        self.buffer.put(b"\r\n");
    }

    /// Strings that are framed already.
    #[inline]
    pub(crate) fn framed(&mut self, block: &Bytes, part: Range<usize>) {
        self.buffer.put_part(block, part);
    }

    /// Copies the values that are still unsent. Each would otherwise keep the whole buffer that it
    /// was received in, which may be hundreds of times as large.
    pub fn unshare(&mut self) {
        self.buffer.unshare(WAITING_VALUE_BYTES_MIN);
    }

    /// About the memory that it keeps. A value that has been sent is freed only with the others that
    /// came in the same reply from a server, and what was copied only once all of that has been sent.
    pub fn held_bytes(&self) -> usize {
        let sent_shared_bytes = self.buffer.sent_shared_bytes().min(REPLY_BYTES_MAX);
        self.remaining() + sent_shared_bytes + self.buffer.sent_copied_bytes()
    }

    /// Lets go of the room that it keeps for the next replies, if none is unsent.
    pub fn shrink(&mut self) {
        if self.buffer.is_empty() {
            self.buffer = SendBuffer::default();
        }
    }

    pub(super) fn line(&mut self, marker: u8, text: impl AsRef<[u8]>) {
        self.buffer.put(&[marker]);
        self.buffer.put(text.as_ref());
        self.buffer.put(b"\r\n");
    }

    #[inline]
    pub(super) fn header(&mut self, marker: u8, number: impl itoa::Integer) {
        self.line(marker, itoa::Buffer::new().format(number));
    }
}

fn on_one_line(text: &[u8]) -> Cow<'_, [u8]> {
    if !text.contains(&b'\r') && !text.contains(&b'\n') {
        return text.into();
    }
    text.iter().map(|&it| if matches!(it, b'\r' | b'\n') { b' ' } else { it }).collect()
}

impl Buf for Outbox {
    fn remaining(&self) -> usize {
        self.buffer.remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.buffer.chunk()
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        self.buffer.chunks_vectored(slices)
    }

    fn advance(&mut self, count: usize) {
        self.buffer.advance(count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_that_is_nearly_sent_still_counts() {
        let mut outbox = Outbox::default();
        outbox.status(&vec![0; 1 << 20]);
        outbox.advance(outbox.remaining() - 1);
        assert!(outbox.held_bytes() > 1 << 20);
    }

    #[test]
    fn the_same_bytes_come_out_however_little_the_socket_takes() {
        let large = "v".repeat(SendBuffer::SHARED_BYTES_MIN);
        let bulk = format!("${}\r\n{large}\r\n", large.len());
        let expected = format!("*4\r\n{bulk}{bulk}$-1\r\n$1\r\nx\r\n-ERR a b\r\n");
        for (step, slice_count) in [(1, 1), (7, 2), (1030, 3), (9999, 16)] {
            let mut outbox = Outbox::default();
            outbox.array(4);
            for value in [Some(large.clone()), Some(large.clone()), None, Some("x".into())] {
                outbox.reply(value.map(Bytes::from).into());
            }
            outbox.error("ERR a\nb");
            let mut written: Vec<u8> = Vec::new();
            while outbox.has_remaining() {
                let mut slices = vec![IoSlice::new(&[]); slice_count];
                let filled = outbox.chunks_vectored(&mut slices);
                assert_eq!(outbox.chunk(), &*slices[0]);
                let before = written.len();
                written.extend(slices[..filled].iter().flat_map(|slice| slice.iter()).take(step));
                outbox.advance(written.len() - before);
            }
            assert_eq!(written, expected.as_bytes());
        }
    }
}
