//! Bytes waiting to be written to one connection, in Huddle's protocol or in Redis's.
//!
//! Framing and small values are copied into one buffer. Larger values are *shared*: they stay where
//! they are, and reach the socket through a vectored write. Bytes come out in the order in which
//! they went in. The buffer has no bound of its own: whoever owns the connection sets one.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::ops::Range;

use bytes::{Buf, Bytes, BytesMut};

use super::{LENGTH_BYTES, Message};

/// Once it is empty, a buffer that has held more copied bytes than this gives their memory back, so
/// that idle connections cost little. Guessed.
const KEPT_BYTES_MAX: usize = 16 << 10;
/// It keeps room for this many shared values. Guessed.
const KEPT_VALUES_MAX: usize = 256;

/// A queue of bytes, to be drained as a [`Buf`].
#[derive(Debug, Default)]
pub struct SendBuffer {
    /// Everything but the shared values.
    copied: BytesMut,
    /// Each shared value, after the number of bytes of `copied` since the one before. None is empty.
    shared: VecDeque<(usize, Bytes)>,
    /// How many of the last of those have been added since [`SendBuffer::unshare`].
    new_shared: usize,
    /// The bytes of `copied` that come before the last shared value.
    placed_bytes: usize,
    /// The bytes of all shared values.
    shared_bytes: usize,
    sent_shared_bytes: usize,
    /// The most that `copied` has held since it was last empty.
    peak_copied_bytes: usize,
}

impl SendBuffer {
    /// A shorter value is cheaper to copy than to hand to the kernel as a piece of its own. Guessed.
    pub const SHARED_BYTES_MIN: usize = 1024;

    /// Appends a copy of some bytes.
    #[inline]
    pub fn put(&mut self, bytes: &[u8]) {
        self.copied.extend_from_slice(bytes);
    }

    /// Appends a value, which is copied only if it is short.
    #[inline]
    pub fn put_value(&mut self, value: Bytes) {
        if value.len() < Self::SHARED_BYTES_MIN { self.put(&value) } else { self.share(value) }
    }

    /// Appends a message as one frame. Its long attachments are shared.
    pub fn push(&mut self, message: &impl Message) {
        let (start, queued_bytes) = (self.copied.len(), self.len());
        self.copied.reserve(256);
        self.put(&[0; LENGTH_BYTES]);
        message.encode_head(&mut self.copied);
        message.attach(|piece| self.put_value(piece));
        let frame_bytes = self.len() - queued_bytes - LENGTH_BYTES;
        let length = u32::try_from(frame_bytes).expect("no message comes near 4 GiB");
        self.copied[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    }

    /// Takes the last `count` bytes out without copying them, unless any of them is shared.
    pub fn split_off_copied(&mut self, count: usize) -> Option<Bytes> {
        let start = self.copied.len().checked_sub(count).filter(|&it| it >= self.placed_bytes)?;
        self.peak_copied_bytes = self.peak_copied_bytes.max(self.copied.len());
        Some(self.copied.split_off(start).freeze())
    }

    /// Takes back the last `count` bytes queued.
    pub fn retract(&mut self, mut count: usize) {
        assert!(count <= self.len());
        loop {
            let of_copied = count.min(self.copied.len() - self.placed_bytes);
            self.copied.truncate(self.copied.len() - of_copied);
            let Some((copied_bytes, value)) = self.shared.back_mut() else { return };
            let of_value = (count - of_copied).min(value.len());
            self.shared_bytes -= of_value;
            count -= of_copied + of_value;
            if of_value < value.len() {
                return value.truncate(value.len() - of_value);
            }
            self.placed_bytes -= *copied_bytes;
            self.shared.pop_back();
        }
    }

    /// Copies the shared values that are shorter than `bytes_limit`, so that a slow reader doesn't
    /// keep alive the buffers that they are slices of. No value is looked at twice.
    pub fn unshare(&mut self, bytes_limit: usize) {
        let new = self.shared.iter_mut().rev().take(std::mem::take(&mut self.new_shared));
        for (_, value) in new.filter(|(_, value)| value.len() < bytes_limit) {
            *value = Bytes::copy_from_slice(value);
        }
    }

    /// Bytes queued.
    #[inline]
    pub fn len(&self) -> usize {
        self.copied.len() + self.shared_bytes
    }

    /// Whether nothing is queued.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The bytes of shared values that have been sent since it last held no shared value.
    #[inline]
    pub fn sent_shared_bytes(&self) -> usize {
        self.sent_shared_bytes
    }

    /// About the bytes that were copied and have been sent, but still take their room.
    #[inline]
    pub fn sent_copied_bytes(&self) -> usize {
        self.peak_copied_bytes.saturating_sub(self.copied.len())
    }

    /// Like [`Self::put_value`], for a part of a block. A short one counts no reference.
    #[inline]
    pub fn put_part(&mut self, block: &Bytes, part: Range<usize>) {
        if part.len() < Self::SHARED_BYTES_MIN {
            self.put(&block[part])
        } else {
            self.share(block.slice(part))
        }
    }

    #[inline]
    fn share(&mut self, value: Bytes) {
        self.shared_bytes += value.len();
        self.new_shared += 1;
        self.shared.push_back((self.copied.len() - self.placed_bytes, value));
        self.placed_bytes = self.copied.len();
    }

    /// Empties it, and gives back what a large reply left behind.
    fn clear(&mut self) {
        self.copied.clear();
        self.shared.clear();
        (self.placed_bytes, self.shared_bytes, self.sent_shared_bytes) = (0, 0, 0);
        if std::mem::take(&mut self.peak_copied_bytes) > KEPT_BYTES_MAX {
            self.copied = BytesMut::new();
        }
        self.shared.shrink_to(KEPT_VALUES_MAX);
    }
}

impl Buf for SendBuffer {
    #[inline]
    fn remaining(&self) -> usize {
        self.len()
    }

    fn chunk(&self) -> &[u8] {
        match self.shared.front() {
            None => &self.copied,
            Some((0, value)) => value,
            Some(&(copied_bytes, _)) => &self.copied[..copied_bytes],
        }
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let (mut rest, mut count) = (&self.copied[..], 0);
        let mut add = |chunk: &'a [u8]| {
            let Some(slice) = slices.get_mut(count) else { return false };
            *slice = IoSlice::new(chunk);
            count += 1;
            true
        };
        for (copied_bytes, value) in &self.shared {
            if *copied_bytes > 0 {
                add(rest.split_off(..*copied_bytes).expect("they are placed"));
            }
            if !add(value) {
                break;
            }
        }
        if !rest.is_empty() {
            add(rest);
        }
        count
    }

    fn advance(&mut self, mut count: usize) {
        self.peak_copied_bytes = self.peak_copied_bytes.max(self.copied.len());
        if count == self.len() {
            return self.clear();
        }
        while let Some((copied_bytes, value)) = self.shared.front_mut() {
            let of_copied = count.min(*copied_bytes);
            let of_value = (count - of_copied).min(value.len());
            self.copied.advance(of_copied);
            *copied_bytes -= of_copied;
            self.placed_bytes -= of_copied;
            self.shared_bytes -= of_value;
            self.sent_shared_bytes += of_value;
            count -= of_copied + of_value;
            if of_value < value.len() {
                value.advance(of_value);
                return;
            }
            self.shared.pop_front();
        }
        self.sent_shared_bytes = 0;
        self.copied.advance(count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Tries every sequence of five steps, beside a plain vector.
    #[test]
    fn it_holds_the_same_bytes_as_a_vector_after_any_steps() {
        const STEP_KINDS: usize = 9;
        for sequence in 0..STEP_KINDS.pow(5) {
            let (mut buffer, mut expected) = (SendBuffer::default(), Vec::new());
            for place in 0..5 {
                let kind = sequence / STEP_KINDS.pow(place) % STEP_KINDS;
                take_step(kind, place as u8, &mut buffer, &mut expected);
                assert_eq!(buffer.len(), expected.len());
            }
            let mut slices = [IoSlice::new(&[]); 16];
            let count = buffer.chunks_vectored(&mut slices);
            let pieces: Vec<&[u8]> = slices[..count].iter().map(|slice| &**slice).collect();
            assert!(pieces.concat() == expected, "sequence {sequence}");
            assert!(buffer.copy_to_bytes(buffer.len()) == expected, "sequence {sequence}");
        }
    }

    fn take_step(kind: usize, mark: u8, buffer: &mut SendBuffer, expected: &mut Vec<u8>) {
        let long = SendBuffer::SHARED_BYTES_MIN;
        let value = |length: usize| Bytes::from([vec![mark; length - 1], vec![255]].concat());
        let count = [3, long, long + 2][kind % 3].min(expected.len());
        match kind {
            0 | 1 => {
                let value = value([3, long][kind]);
                expected.extend_from_slice(&value);
                buffer.put_value(value);
            }
            2 => {
                for value in [value(2), value(long), value(1)] {
                    expected.extend_from_slice(&value);
                    buffer.put_value(value);
                }
                buffer.unshare(usize::MAX);
            }
            3..=5 => {
                expected.drain(..count);
                buffer.advance(count);
            }
            _ => {
                expected.truncate(expected.len() - count);
                buffer.retract(count);
            }
        }
    }
}
