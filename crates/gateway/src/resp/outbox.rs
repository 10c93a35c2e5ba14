//! Replies waiting to be written to one connection.
//!
//! Framing and small values are copied into one buffer. Larger values stay where the router
//! received them, and reach the socket through a vectored write, unless they have to wait.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, Bytes, BytesMut};
use huddle_wire::limits::REPLY_BYTES_MAX;

/// A value of this size is cheaper to point at than to copy. Guessed.
const SHARED_VALUE_BYTES_MIN: usize = 1024;
/// A value of this size may wait where it is. Derived: it is half of the largest buffer that it can
/// share with other connections' values.
const WAITING_VALUE_BYTES_MIN: usize = 256 << 10;
/// An empty outbox keeps no more memory than this for framing. Guessed.
const KEPT_BYTES_MAX: usize = 16 << 10;
/// An empty outbox keeps room for this many values. Guessed.
const KEPT_VALUES_MAX: usize = 256;

/// The version of the protocol that a connection has chosen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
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
    /// Everything but the shared values.
    text: BytesMut,
    /// Each shared value, after the number of bytes of `text` since the one before. None is empty.
    shared: VecDeque<(usize, Bytes)>,
    /// How many of the last of those have been added since [`Outbox::unshare`].
    new_shared: usize,
    /// The bytes of `text` that come before the last shared value.
    placed_text_bytes: usize,
    /// The bytes of all shared values.
    shared_bytes: usize,
    /// The bytes of shared values that have been sent since there were last none.
    sent_shared_bytes: usize,
    /// The most that `text` has held since it was allocated.
    peak_text_bytes: usize,
}

impl Outbox {
    /// A status, such as `OK`.
    pub fn simple(&mut self, status: &str) {
        self.line(b'+', status);
    }

    /// An error. `message` starts with a word in capitals.
    pub fn error(&mut self, message: &str) {
        let word = message.split(' ').next().unwrap_or_default();
        match self.errors.last_mut() {
            Some((last, count)) if last == word => *count += 1,
            _ => self.errors.push((word.to_owned(), 1)),
        }
        if message.contains('\r') || message.contains('\n') {
            self.line(b'-', &message.replace(['\r', '\n'], " "));
        } else {
            self.line(b'-', message);
        }
    }

    /// A number.
    pub fn integer(&mut self, number: impl itoa::Integer) {
        self.header(b':', number);
    }

    /// Nothing.
    pub fn null(&mut self) {
        self.text.extend_from_slice(match self.protocol {
            Protocol::Resp2 => b"$-1\r\n",
            Protocol::Resp3 => b"_\r\n",
        });
    }

    /// Starts an array. The caller adds `length` replies.
    pub fn array(&mut self, length: usize) {
        self.header(b'*', length);
    }

    /// Starts a map. The caller adds a name and a reply, `length` times.
    pub fn map(&mut self, length: usize) {
        match self.protocol {
            Protocol::Resp2 => self.array(length * 2),
            Protocol::Resp3 => self.header(b'%', length),
        }
    }

    /// Starts a set. The caller adds `length` replies.
    pub fn set(&mut self, length: usize) {
        self.header(if self.protocol == Protocol::Resp2 { b'*' } else { b'~' }, length);
    }

    /// Nothing, where an array was expected.
    pub fn null_array(&mut self) {
        if self.protocol == Protocol::Resp2 { self.header(b'*', -1) } else { self.null() }
    }

    /// A whole reply that another outbox of the same protocol has made.
    pub fn encoded(&mut self, reply: &[u8]) {
        match reply {
            [b'-', message @ .., b'\r', b'\n'] => self.error(&String::from_utf8_lossy(message)),
            _ => self.text.extend_from_slice(reply),
        }
    }

    /// A string, copied.
    pub fn bulk(&mut self, bytes: impl AsRef<[u8]>) {
        self.header(b'$', bytes.as_ref().len());
        self.text.extend_from_slice(bytes.as_ref());
        self.text.extend_from_slice(b"\r\n");
    }

    /// A string meant for people.
    pub fn text(&mut self, text: &str) {
        if self.protocol == Protocol::Resp2 {
            return self.bulk(text);
        }
        self.header(b'=', "txt:".len() + text.len());
        self.text.extend_from_slice(format!("txt:{text}\r\n").as_bytes());
    }

    /// A stored value, or the lack of one.
    #[inline]
    pub fn value(&mut self, value: Option<Bytes>) {
        match value {
            None => self.null(),
            Some(value) if value.len() < SHARED_VALUE_BYTES_MIN => self.bulk(value),
            Some(value) => {
                self.header(b'$', value.len());
                self.shared_bytes += value.len();
                self.new_shared += 1;
                self.shared.push_back((self.text.len() - self.placed_text_bytes, value));
                self.placed_text_bytes = self.text.len();
                self.text.extend_from_slice(b"\r\n");
            }
        }
    }

    /// Copies the values that are still unsent. Each would otherwise keep the whole buffer that it
    /// was received in, which may be hundreds of times as large.
    pub fn unshare(&mut self) {
        let new = self.shared.iter_mut().rev().take(std::mem::take(&mut self.new_shared));
        for (_, value) in new.filter(|(_, value)| value.len() < WAITING_VALUE_BYTES_MIN) {
            *value = Bytes::copy_from_slice(value);
        }
    }

    /// About the memory that it keeps. A value that has been sent is freed only with the others that
    /// came in the same reply from a server.
    pub fn held_bytes(&self) -> usize {
        self.remaining() + self.sent_shared_bytes.min(REPLY_BYTES_MAX)
    }

    fn line(&mut self, marker: u8, text: &str) {
        self.text.extend_from_slice(&[marker]);
        self.text.extend_from_slice(text.as_bytes());
        self.text.extend_from_slice(b"\r\n");
    }

    #[inline]
    fn header(&mut self, marker: u8, number: impl itoa::Integer) {
        self.line(marker, itoa::Buffer::new().format(number));
    }

    /// Gives back what a large reply left behind.
    fn shrink(&mut self) {
        if std::mem::take(&mut self.peak_text_bytes) > KEPT_BYTES_MAX {
            self.text = BytesMut::new();
        }
        self.shared.shrink_to(KEPT_VALUES_MAX);
    }
}

impl Buf for Outbox {
    fn remaining(&self) -> usize {
        self.text.len() + self.shared_bytes
    }

    fn chunk(&self) -> &[u8] {
        match self.shared.front() {
            None => &self.text,
            Some((0, value)) => value,
            Some(&(text_bytes, _)) => &self.text[..text_bytes],
        }
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let mut rest = &self.text[..];
        let leading = self.shared.iter().flat_map(|(text_bytes, value)| {
            let text;
            (text, rest) = rest.split_at(*text_bytes);
            [text, &value[..]]
        });
        let chunks = leading.chain([&self.text[self.placed_text_bytes..]]);
        let pairs = slices.iter_mut().zip(chunks.filter(|chunk| !chunk.is_empty()));
        pairs.map(|(slice, chunk)| *slice = IoSlice::new(chunk)).count()
    }

    fn advance(&mut self, mut count: usize) {
        self.peak_text_bytes = self.peak_text_bytes.max(self.text.len());
        while let Some((text_bytes, value)) = self.shared.front_mut() {
            let of_text = count.min(*text_bytes);
            let of_value = (count - of_text).min(value.len());
            self.text.advance(of_text);
            *text_bytes -= of_text;
            self.placed_text_bytes -= of_text;
            self.shared_bytes -= of_value;
            self.sent_shared_bytes += of_value;
            count -= of_text + of_value;
            if of_value < value.len() {
                value.advance(of_value);
                return;
            }
            self.shared.pop_front();
        }
        self.sent_shared_bytes = 0;
        self.text.advance(count);
        if self.text.is_empty() {
            self.shrink();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_same_bytes_come_out_however_little_the_socket_takes() {
        let large = "v".repeat(SHARED_VALUE_BYTES_MIN);
        let bulk = format!("${}\r\n{large}\r\n", large.len());
        let expected = format!("*4\r\n{bulk}{bulk}$-1\r\n$1\r\nx\r\n-ERR a b\r\n");
        for (step, slice_count) in [(1, 1), (7, 2), (1030, 3), (9999, 16)] {
            let mut outbox = Outbox::default();
            outbox.array(4);
            for value in [Some(large.clone()), Some(large.clone()), None, Some("x".into())] {
                outbox.value(value.map(Bytes::from));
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
