//! Frames waiting to be written to one connection.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, BufMut, Bytes, BytesMut};

use super::{LENGTH_BYTES, Message};

/// A shorter attachment is cheaper to copy than to hand to the kernel as a piece of its own.
/// Guessed.
const SHARED_BYTES_MIN: usize = 1024;
/// An emptied buffer larger than this is given back, so that idle connections cost little. Guessed.
const KEPT_BYTES_MAX: usize = 16 << 10;

/// A queue of frames, to be drained as a [`Buf`]. Large values are shared with it, never copied.
#[derive(Debug, Default)]
pub struct Outbox {
    pieces: VecDeque<Bytes>,
    /// How many of the last pieces may still be shared with whoever attached them.
    shared_pieces: usize,
    /// Follows the pieces.
    tail: BytesMut,
    queued_bytes: usize,
    tail_grew_large: bool,
}

impl Outbox {
    /// Appends one frame.
    pub fn push(&mut self, message: &impl Message) {
        let start = self.tail.len();
        self.tail.reserve(256);
        self.tail.put_bytes(0, LENGTH_BYTES);
        message.encode_head(&mut self.tail);
        let attached_bytes: usize = message.attachments().map(Bytes::len).sum();
        let frame_bytes = self.tail.len() - start - LENGTH_BYTES + attached_bytes;
        let length = u32::try_from(frame_bytes).expect("no message comes near 4 GiB");
        self.tail[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        self.queued_bytes += LENGTH_BYTES + frame_bytes;
        self.tail_grew_large |= self.tail.capacity() > KEPT_BYTES_MAX;
        message.attachments().for_each(|attachment| self.attach(attachment));
    }

    /// Moves every frame of `other` to the end of this queue.
    pub fn append(&mut self, other: &mut Self) {
        if self.is_empty() {
            return std::mem::swap(self, other);
        }
        let Self { pieces, tail, queued_bytes, .. } = std::mem::take(other);
        self.queued_bytes += queued_bytes;
        pieces.iter().chain([&tail.freeze()]).for_each(|piece| self.attach(piece));
    }

    /// Takes back the last `count` bytes queued.
    pub fn retract(&mut self, mut count: usize) {
        self.queued_bytes -= count;
        let from_tail = count.min(self.tail.len());
        self.tail.truncate(self.tail.len() - from_tail);
        count -= from_tail;
        while let Some(piece) = self.pieces.pop_back_if(|piece| piece.len() <= count) {
            count -= piece.len();
        }
        if let Some(piece) = self.pieces.back_mut() {
            piece.truncate(piece.len() - count);
        }
    }

    /// Copies the values that are still queued, so that a slow reader doesn't keep the buffers that
    /// they came from alive.
    pub fn unshare(&mut self) {
        for piece in self.pieces.iter_mut().rev().take(std::mem::take(&mut self.shared_pieces)) {
            *piece = Bytes::copy_from_slice(piece);
        }
    }

    /// Bytes queued.
    pub fn len(&self) -> usize {
        self.queued_bytes
    }

    /// Whether nothing is queued.
    pub fn is_empty(&self) -> bool {
        self.queued_bytes == 0
    }

    fn attach(&mut self, attachment: &Bytes) {
        if attachment.len() < SHARED_BYTES_MIN {
            self.tail.extend_from_slice(attachment);
            self.tail_grew_large |= self.tail.capacity() > KEPT_BYTES_MAX;
            return;
        }
        if !self.tail.is_empty() {
            self.pieces.push_back(self.tail.split().freeze());
            self.shared_pieces += 1;
        }
        self.pieces.push_back(attachment.clone());
        self.shared_pieces += 1;
    }
}

impl Buf for Outbox {
    fn remaining(&self) -> usize {
        self.queued_bytes
    }

    fn chunk(&self) -> &[u8] {
        self.pieces.front().map_or(&self.tail, |piece| piece)
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let tail = Some(&self.tail[..]).filter(|tail| !tail.is_empty());
        let chunks = self.pieces.iter().map(|piece| &piece[..]).chain(tail);
        slices.iter_mut().zip(chunks).map(|(slice, chunk)| *slice = IoSlice::new(chunk)).count()
    }

    fn advance(&mut self, mut count: usize) {
        self.queued_bytes -= count;
        while let Some(piece) = self.pieces.front_mut() {
            if count < piece.len() {
                return piece.advance(count);
            }
            count -= piece.len();
            self.pieces.pop_front();
        }
        self.tail.advance(count);
        if self.queued_bytes == 0 && self.tail_grew_large {
            *self = Self::default();
        }
    }
}
