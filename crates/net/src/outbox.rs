//! Frames that wait to be written, in two lanes, so that bulk doesn't hold up what is short.
//!
//! The *bulk* lane is sent a *piece* at a time, and frames of the other lane go between its pieces. Each
//! lane keeps its own order, and neither can starve the other. On the wire a piece is a frame whose length
//! has a flag, and the reader joins pieces up to the one that is flagged as the last.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use huddle_wire::codec::{LENGTH_BYTES, Message, SendBuffer};

/// The flags in a frame's length.
pub(crate) const PIECE: u32 = 1 << 31;
pub(crate) const LAST_PIECE: u32 = 1 << 30;

/// Derived: a millisecond at 1 Gbit/s, and enough to make its system call cheap.
const PIECE_BYTES: usize = 128 << 10;
/// More than this is bulk. Derived: it is above the reply to a query of 200 values of 2 KB.
pub(crate) const PROMPT_BYTES_MAX: usize = 512 << 10;

/// The frames for one connection. Whoever owns it sets its bound.
#[derive(Debug, Default)]
pub struct Outbox {
    /// What is written next, as it goes on the wire.
    ready: SendBuffer,
    /// How much of that has to go before the next piece is added.
    bytes_until_piece: usize,
    /// Frames without their lengths. The first may have been begun.
    bulk: VecDeque<Bytes>,
    bulk_bytes: usize,
}

impl Outbox {
    /// Queues a message whole, ahead of any bulk.
    pub fn push(&mut self, message: &impl Message) {
        self.ready.push(message);
    }

    /// Queues a message that later ones may overtake if it is long.
    pub fn push_unordered(&mut self, message: &impl Message) {
        let before = self.ready.len();
        self.ready.push(message);
        if self.ready.len() - before > PROMPT_BYTES_MAX {
            self.move_to_bulk(before, message);
        }
    }

    /// Queues a message behind all others. It becomes bulk if much is waiting.
    pub fn push_last(&mut self, message: &impl Message) {
        if !self.bulk.is_empty() {
            return self.add_bulk(message.to_bytes());
        }
        let before = self.ready.len();
        self.ready.push(message);
        if self.ready.len() > PROMPT_BYTES_MAX {
            self.move_to_bulk(before, message);
        }
    }

    /// Bytes queued.
    pub fn len(&self) -> usize {
        self.ready.len() + self.bulk_bytes
    }

    /// Whether nothing is queued.
    pub fn is_empty(&self) -> bool {
        self.ready.is_empty() && self.bulk.is_empty()
    }

    /// The bytes that a message would wait for, if it went ahead of the bulk.
    pub fn prompt_bytes(&self) -> usize {
        self.ready.len()
    }

    /// What is left of the frame that is being sent in pieces.
    pub fn first_bulk_bytes(&self) -> usize {
        self.bulk.front().map_or(0, Bytes::len)
    }

    /// Copies the values that are still queued, and lets go of the originals.
    pub fn unshare(&mut self) {
        // A piece shares only with the rest of its own frame.
        self.ready.unshare(if self.ready.len() == self.bytes_until_piece {
            PIECE_BYTES
        } else {
            usize::MAX
        });
    }

    /// Takes back the last `count` bytes that [`Self::push`] has queued, which must be whole frames.
    pub fn retract(&mut self, count: usize) {
        self.ready.retract(count);
    }

    /// What to write next. It is empty only if nothing is queued.
    pub(crate) fn next_bytes(&mut self) -> &SendBuffer {
        let before = self.ready.len();
        if self.bytes_until_piece > 0 {
            return &self.ready;
        }
        while self.ready.len() - before < PIECE_BYTES
            && let Some(frame) = self.bulk.front_mut()
        {
            let piece = frame.split_to(frame.len().min(PIECE_BYTES));
            let last = self.bulk.pop_front_if(|rest| rest.is_empty()).map_or(0, |_| LAST_PIECE);
            self.bulk_bytes -= piece.len();
            self.ready.put(&(PIECE | last | piece.len() as u32).to_le_bytes());
            self.ready.put_value(piece);
            self.bytes_until_piece = self.ready.len();
        }
        &self.ready
    }

    /// So many of those have been written.
    pub(crate) fn advance(&mut self, count: usize) {
        self.ready.advance(count);
        self.bytes_until_piece = self.bytes_until_piece.saturating_sub(count);
    }

    /// `message` has just been queued, behind so many bytes.
    fn move_to_bulk(&mut self, before: usize, message: &impl Message) {
        let frame = self.ready.split_off_copied(self.ready.len() - before - LENGTH_BYTES);
        self.ready.retract(self.ready.len() - before);
        self.add_bulk(frame.unwrap_or_else(|| message.to_bytes()));
    }

    fn add_bulk(&mut self, frame: Bytes) {
        self.bulk_bytes += frame.len();
        self.bulk.push_back(frame);
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};

    use huddle_wire::codec::Encoded;
    use tokio::io::{duplex, empty, sink};

    use super::*;
    use crate::{Connection, Error};

    fn frame(bytes: usize) -> Encoded {
        Encoded((0..bytes).map(|it| (it % 251) as u8).collect())
    }

    /// The lengths of the frames that a narrow pipe delivers. `meanwhile` runs whenever that is full.
    fn deliver(mut outbox: Outbox, mut meanwhile: impl FnMut(&mut Outbox)) -> Vec<usize> {
        let (near, far) = duplex(50_000);
        let (mut writer, mut reader) =
            (Connection::new(empty(), near).writer, Connection::new(far, sink()).reader);
        let (context, mut lengths) = (&mut Context::from_waker(Waker::noop()), Vec::new());
        while !outbox.is_empty() {
            if writer.poll_flush_from(context, &mut outbox).is_pending() {
                meanwhile(&mut outbox);
            }
            while let Poll::Ready(received) = reader.poll_frame(context) {
                let received = received.unwrap();
                assert!(received == frame(received.len()).0);
                lengths.push(received.len());
            }
        }
        assert_eq!(reader.held_bytes(), 0);
        lengths
    }

    #[test]
    fn a_short_frame_overtakes_bulk_that_has_been_begun_and_the_bulk_keeps_its_order() {
        let (mut outbox, mut ping) = (Outbox::default(), Some(frame(7)));
        [1, 3 << 20, 2, 0, PIECE_BYTES, 3].iter().for_each(|&it| outbox.push_last(&frame(it)));
        let lengths = deliver(outbox, |it| ping.take().into_iter().for_each(|ping| it.push(&ping)));
        assert_eq!(lengths, [1, 7, 3 << 20, 2, 0, PIECE_BYTES, 3]);
    }

    #[test]
    fn short_frames_that_fill_the_link_starve_no_long_one() {
        let (mut outbox, mut shorts) = (Outbox::default(), 0..200);
        outbox.push_unordered(&frame(600_000));
        let lengths =
            deliver(outbox, |it| _ = shorts.next().map(|_| it.push_unordered(&frame(50_000))));
        assert!(lengths.len() == 201 && lengths[..100].contains(&600_000));
    }

    #[tokio::test]
    async fn pieces_may_not_add_up_to_more_than_a_frame() {
        let piece = [&(PIECE | 600).to_le_bytes()[..], &[0; 600]].concat();
        let mut reader = Connection::new(std::io::Cursor::new(piece.repeat(2)), sink()).reader;
        reader.limit_frames(1000);
        assert!(matches!(reader.receive::<Encoded>().await, Err(Error::TooLong(1200))));
    }
}
