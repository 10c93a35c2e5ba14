//! Makes moves give way to reads.
//!
//! A cell that is serving reads takes items in at a part of its inbound rate. If reads queue up at
//! its leader, it slows further: as a source, as a target and as a home. Moves slow to a trickle
//! rather than stop, because gathering is what ends most overloads.

use std::time::Duration;

use huddle_wire::{Time, probe};

/// So many reads in one batch of inputs mean that they had been waiting.
const CROWD_READS: u32 = 64;
const CROWDED_FOR: Duration = Duration::from_millis(200);
/// The items that may set out together meanwhile.
const TRICKLE_ITEMS: usize = 16;
/// Guessed: at 133 cells, each source's news is still taken about once a second.
const NEWS_INTERVAL: Duration = Duration::from_millis(8);
/// A leader that serves this many items a second has readers who would notice a storm. Guessed:
/// a hundred queries a second.
const SERVING_ITEMS_PER_SECOND: u32 = 10_000;
/// The inbound rate is divided by this while the cell serves. Measured (journal/cheap-moves.md).
const SERVING_DIVISOR: u64 = 4;
/// And by this while reads queue up. Guessed.
const CROWDED_DIVISOR: u64 = 8;

#[derive(Debug, Default)]
pub(crate) struct Backpressure {
    reads_in_batch: u32,
    until: Time,
    news_at: Time,
}

impl Backpressure {
    pub fn note_read(&mut self, now: Time) {
        self.reads_in_batch += 1;
        if self.reads_in_batch == CROWD_READS {
            probe::hit("cell: moves gave way to reads");
            self.until = now + CROWDED_FOR;
        }
    }

    /// Whether a home should ignore one message of news about its items. While reads queue up it
    /// takes one in every [`NEWS_INTERVAL`].
    pub(super) fn puts_off_news(&mut self, now: Time) -> bool {
        let puts_off = self.is_crowded(now) && now < self.news_at;
        if !puts_off {
            self.news_at = now + NEWS_INTERVAL;
        }
        puts_off
    }

    fn is_crowded(&self, now: Time) -> bool {
        now < self.until
    }

    /// The bytes a second that the cell takes in now, if it serves `load` items a second.
    pub(super) fn inbound_rate(&self, now: Time, rate_max: u64, load: u32) -> u64 {
        let divisor = match load {
            _ if self.is_crowded(now) => CROWDED_DIVISOR,
            SERVING_ITEMS_PER_SECOND.. => SERVING_DIVISOR,
            _ => 1,
        };
        (rate_max / divisor).max(1)
    }

    /// Ends a batch of inputs, and says how many items may set out now.
    pub(super) fn end_batch(&mut self, now: Time) -> usize {
        self.reads_in_batch = 0;
        if self.is_crowded(now) { TRICKLE_ITEMS } else { usize::MAX }
    }
}
