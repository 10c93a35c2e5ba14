//! Frames that wait to be written, in two lanes, so that bulk doesn't hold up what is short.
//!
//! The *bulk* lane is sent a *piece* at a time, and frames of the other lane go between its pieces. Each
//! lane keeps its own order, and neither can starve the other. On the wire a piece is a frame whose length
//! has a flag, and the reader joins pieces up to the one that is flagged as the last.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use huddle_wire::codec::{LENGTH_BYTES, Message, SendBuffer};
use huddle_wire::peer::Precedence;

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
    /// How many of them there are up to the last that keeps its order.
    ordered_frames: usize,
}

impl Outbox {
    /// Queues a message. An urgent one is never cut into pieces.
    #[inline]
    pub fn push(&mut self, message: &impl Message, precedence: Precedence) {
        let before = self.ready.len();
        self.ready.push(message);
        let is_full = self.ready.len() > PROMPT_BYTES_MAX;
        let is_bulk = match precedence {
            Precedence::Urgent => false,
            Precedence::Unordered => self.ready.len() - before > PROMPT_BYTES_MAX,
            Precedence::InOrder => is_full || self.ordered_frames > 0,
            Precedence::Last => is_full || !self.bulk.is_empty(),
        };
        if is_bulk {
            self.move_to_bulk(before, message);
            if precedence != Precedence::Unordered {
                self.ordered_frames = self.bulk.len();
            }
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

    /// Whether any bulk has yet to be written.
    pub fn has_bulk(&self) -> bool {
        !self.bulk.is_empty() || self.bytes_until_piece > 0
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

    /// Takes back the last `count` bytes queued, which must be whole urgent frames.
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
            self.ordered_frames = self.ordered_frames.saturating_sub(usize::from(last > 0));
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
        let bytes = self.ready.len() - before - LENGTH_BYTES;
        // A short frame would keep a long buffer alive.
        let frame = (bytes > PIECE_BYTES).then(|| self.ready.split_off_copied(bytes)).flatten();
        let frame = frame.unwrap_or_else(|| message.to_bytes());
        self.ready.retract(self.ready.len() - before);
        self.bulk_bytes += frame.len();
        self.bulk.push_back(frame);
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};

    use huddle_wire::codec::Encoded;
    use huddle_wire::peer::Precedence::{InOrder, Last, Unordered, Urgent};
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
        [1, 3 << 20, 2, 0, PIECE_BYTES, 3].iter().for_each(|&it| outbox.push(&frame(it), InOrder));
        let lengths =
            deliver(outbox, |it| ping.take().into_iter().for_each(|ping| it.push(&ping, Urgent)));
        assert_eq!(lengths, [1, 7, 3 << 20, 2, 0, PIECE_BYTES, 3]);
    }

    #[test]
    fn frames_in_order_overtake_an_unordered_one_until_one_has_to_come_last() {
        let mut outbox = Outbox::default();
        for (bytes, precedence) in [(1 << 20, Unordered), (1, InOrder), (2, Last), (3, InOrder)] {
            outbox.push(&frame(bytes), precedence);
        }
        assert_eq!(deliver(outbox, |_| {}), [1, 1 << 20, 2, 3]);
    }

    #[test]
    fn short_frames_that_fill_the_link_starve_no_long_one() {
        let (mut outbox, mut shorts) = (Outbox::default(), 0..200);
        outbox.push(&frame(600_000), Unordered);
        let lengths =
            deliver(outbox, |it| _ = shorts.next().map(|_| it.push(&frame(50_000), Unordered)));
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
