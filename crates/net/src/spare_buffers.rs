//! The buffers that a thread has lately read frames into. They are still in the processor's cache, unlike new ones.
//!
//! A spare is used again only once its frames have all been dropped. Small and large ones are kept apart, so
//! that a small frame doesn't keep a large buffer alive.

use std::cell::RefCell;

use bytes::BytesMut;

/// Guessed: above a read of 200 keys, and a reply of a few values.
const LARGE_BYTES_MIN: usize = 32 << 10;
/// A longer buffer isn't kept. Guessed: it would leave the cache anyway.
const BYTES_MAX: usize = 768 << 10;
/// For each size. As many replies as a busy thread holds while it waits for witnesses. Measured:
/// `journal/the-gateways-share.md`.
const SPARES_MAX: usize = 8;

thread_local! {
    /// The small and the large, each with the latest last.
    static SPARES: RefCell<[Vec<ReadBuffer>; 2]> = RefCell::default();
}

/// Memory to read into.
#[derive(Default)]
pub(crate) struct ReadBuffer {
    pub bytes: BytesMut,
    /// Its capacity, with that of the frames that have been split off.
    whole_bytes: usize,
}

impl ReadBuffer {
    /// Moves what it holds to where so many bytes more will fit.
    pub fn make_room(&mut self, more_bytes: usize) {
        let bytes = self.bytes.len() + more_bytes;
        let spare = with_spares(bytes, |spares| {
            let free = spares.iter_mut().rposition(|it| it.bytes.try_reclaim(bytes));
            free.map(|position| spares.remove(position))
        });
        let new = || Self { bytes: BytesMut::with_capacity(bytes), whole_bytes: bytes };
        let mut next = spare.unwrap_or_else(new);
        next.bytes.extend_from_slice(&self.bytes);
        std::mem::replace(self, next).release();
    }

    /// Makes it a spare, in place of the oldest.
    pub fn release(mut self) {
        if (1..=BYTES_MAX).contains(&self.whole_bytes) {
            self.bytes.clear();
            with_spares(self.whole_bytes, |spares| {
                spares.drain(..spares.len().saturating_sub(SPARES_MAX - 1));
                spares.push(self);
            });
        }
    }
}

fn with_spares<T>(bytes: usize, work: impl FnOnce(&mut Vec<ReadBuffer>) -> T) -> T {
    SPARES.with_borrow_mut(|spares| work(&mut spares[usize::from(bytes >= LARGE_BYTES_MIN)]))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_frame(bytes: usize) -> BytesMut {
        let mut buffer = ReadBuffer::default();
        buffer.make_room(bytes);
        buffer.bytes.resize(bytes, 0);
        let frame = buffer.bytes.split();
        buffer.release();
        frame
    }

    #[test]
    fn a_buffer_is_used_again_once_its_frame_is_dropped_though_a_later_frame_is_kept() {
        let (first, second) = (read_frame(200_000), read_frame(200_000));
        let address = first.as_ptr();
        assert_ne!(second.as_ptr(), address);
        drop(first);
        assert_ne!(read_frame(100).as_ptr(), address);
        assert_eq!(read_frame(100_000).as_ptr(), address);
    }
}
