//! Reads from the disk for work that no client waits for.
//!
//! A disk serves its queue in order, so a thousand reads that are asked for at once hold a client's read up for over
//! 10 ms. These are asked for a few at a time, which keeps a fast disk nearly as busy. Behind a long queue of
//! clients' reads, so few would get nowhere. So they
//! grow in number for as long as they fall short of a least rate.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use super::pages::{Pages, Span};
use crate::DiskError;

/// Derived: half a millisecond of a local disk's time.
const READS_AT_ONCE_MIN: u32 = 32;
/// Guessed: they fill any disk's queue.
const READS_AT_ONCE_MAX: u32 = 1024;
/// Guessed: 10,000 a second, which is a seventh of a local disk.
const TIME_PER_READ_MAX: Duration = Duration::from_micros(100);
/// A longer read counts once for each so many bytes. Derived: a disk gives them in the time of one short read.
const BYTES_PER_READ: usize = 16 << 10;

/// How many reads are asked for at once. Threads that share one take turns.
pub(super) struct Pacing(Mutex<u32>);

impl Default for Pacing {
    fn default() -> Self {
        Self(Mutex::new(READS_AT_ONCE_MIN))
    }
}

impl Pacing {
    /// Returns once each piece of the file has been asked for, and its spans are in the cache.
    pub fn read<'s>(
        &self,
        pages: &Pages,
        pieces: impl Iterator<Item = (Span, &'s [Span])>,
    ) -> Result<(), DiskError> {
        let (mut pieces, mut asked) = (pieces.peekable(), Vec::new());
        while pieces.peek().is_some() {
            let mut at_once = self.0.lock().expect("nothing panics under this lock");
            let (began, mut reads) = (Instant::now(), 0);
            while let Some((piece, spans)) = pieces.next_if(|_| reads < *at_once) {
                pages.read_ahead(piece);
                asked.extend(spans);
                reads += piece.bytes().div_ceil(BYTES_PER_READ) as u32;
            }
            asked.drain(..).try_for_each(|span| pages.touch(span))?;
            *at_once = next_at_once(*at_once, began.elapsed());
        }
        Ok(())
    }
}

fn next_at_once(at_once: u32, took: Duration) -> u32 {
    let needed = took.div_duration_f64(TIME_PER_READ_MAX) as u32;
    needed.min(2 * at_once).clamp(READS_AT_ONCE_MIN, READS_AT_ONCE_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_queue_has_many_reads_asked_for_at_once() {
        let after = |millis: &[u64]| {
            let waits = millis.iter().copied().map(Duration::from_millis);
            waits.fold(READS_AT_ONCE_MIN, next_at_once)
        };
        assert_eq!(after(&[1, 2, 1]), 32);
        assert_eq!(after(&[1, 500]), 64);
        assert_eq!(after(&[30; 5]), 300);
        assert_eq!(after(&[30, 30, 30, 30, 1]), 32);
        assert_eq!(after(&[500; 9]), READS_AT_ONCE_MAX);
    }
}
