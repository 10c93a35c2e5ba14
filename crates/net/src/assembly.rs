//! Joining the pieces of a long frame, in memory that an earlier one has given back.
//!
//! The allocator maps a buffer of this size afresh, and the faults of its pages cost more than all else that is done
//! with its bytes (`journal/keys-and-bytes.md`).

use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

/// A shorter buffer isn't kept. Derived: half of what a gateway's allocator maps.
const SPARE_BYTES_MIN: usize = 512 << 10;
/// What a process keeps in all. Guessed: two of the longest usual replies.
const ALL_SPARE_BYTES_MAX: usize = 9 << 20;

static SPARES: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

/// What has come of one frame.
#[derive(Default)]
pub(crate) struct Assembly(Vec<u8>);

impl Assembly {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Adds a piece that isn't the last.
    pub fn push(&mut self, piece: &[u8]) {
        if self.0.capacity() == 0 {
            self.0 = spares().pop().unwrap_or_default();
        }
        self.0.extend_from_slice(piece);
    }

    /// The whole frame. It keeps at most an eighth more memory than it needs.
    pub fn finish(mut self, last_piece: &[u8]) -> Bytes {
        self.0.extend_from_slice(last_piece);
        self.0.shrink_to(self.len() + self.len() / 8);
        Bytes::from_owner(self)
    }
}

impl AsRef<[u8]> for Assembly {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Assembly {
    fn drop(&mut self) {
        if self.0.capacity() >= SPARE_BYTES_MIN {
            let mut spares = spares();
            if spares.iter().chain([&self.0]).map(Vec::capacity).sum::<usize>()
                <= ALL_SPARE_BYTES_MAX
            {
                self.0.clear();
                spares.push(std::mem::take(&mut self.0));
            }
        }
    }
}

fn spares() -> MutexGuard<'static, Vec<Vec<u8>>> {
    SPARES.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_holds_nothing_of_the_one_whose_memory_it_takes() {
        for (byte, length) in [(1, 2 << 20), (2, 1 << 20), (3, 3 << 20), (4, 10)] {
            let mut assembly = Assembly::default();
            assembly.push(&vec![byte; length]);
            assert!(assembly.finish(&[byte]) == vec![byte; length + 1]);
        }
    }
}
