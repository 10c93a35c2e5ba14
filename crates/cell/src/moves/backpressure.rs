//! Slows moves and copies down while the cell is busy with reads.
//!
//! A cell that is serving reads takes items in at a part of its inbound rate. If reads queue up at
//! its leader, or that one's cutoff holds them back, it is *congested*. It then slows further, as a source, as a target
//! and as a home, and pushes few copies.
//!
//! Invariant: moves never stop altogether, because gathering items is what ends most overloads.

use std::time::Duration;

use huddle_base::{Time, probe};

/// So many reads in one batch of inputs mean that they had been waiting. Guessed.
const CONGESTION_READS: u32 = 64;
/// How long the cell then counts as congested. Guessed.
const CONGESTION_DURATION: Duration = Duration::from_millis(200);
/// The most items whose moves may begin at one time while it is congested. Guessed.
const CONGESTED_ITEMS_MAX: usize = 16;
/// A congested home accepts one Repoint message in this time. Guessed: at 133 cells, that is still
/// about one a second from each source.
const REPOINT_INTERVAL: Duration = Duration::from_millis(8);
/// From this load on its leader, a burst of moves would delay reads noticeably. Guessed: a hundred
/// queries a second.
const SERVING_ITEMS_PER_SECOND: f64 = 10_000.0;
/// That load is measured over this long. Guessed.
const SERVING_INTERVAL: Duration = Duration::from_millis(250);
/// The inbound rate is divided by this while the cell serves. Measured (journal/cheap-moves.md).
const SERVING_DIVISOR: u64 = 4;
/// And by this while reads queue up. Guessed.
const CONGESTED_DIVISOR: u64 = 8;

#[derive(Debug, Default)]
pub(crate) struct Backpressure {
    reads_in_batch: u32,
    until: Time,
    next_repoint_at: Time,
    /// When the present interval began, and how many items the server had served by then.
    interval_start: Option<(Time, u64)>,
    is_serving: bool,
}

impl Backpressure {
    pub fn note_read(&mut self, now: Time) {
        self.reads_in_batch += 1;
        if self.reads_in_batch == CONGESTION_READS {
            self.note_full(now);
        }
    }

    pub fn note_full(&mut self, now: Time) {
        probe::hit("cell: moves were slowed because reads queued up");
        self.until = now + CONGESTION_DURATION;
    }

    /// Takes the number of items that this server has served since it started.
    pub fn note_served(&mut self, now: Time, items_served: u64) {
        let (since, served_before) = *self.interval_start.get_or_insert((now, items_served));
        if now - since >= SERVING_INTERVAL {
            let per_second = (items_served - served_before) as f64 / (now - since).as_secs_f64();
            self.is_serving = per_second >= SERVING_ITEMS_PER_SECOND;
            self.interval_start = Some((now, items_served));
        }
    }

    /// Whether a home should ignore a Repoint message, which its source will repeat. While reads
    /// queue up it takes one in every [`REPOINT_INTERVAL`].
    pub(super) fn skips_repoint(&mut self, now: Time) -> bool {
        let skips = self.is_congested(now) && now < self.next_repoint_at;
        if !skips {
            self.next_repoint_at = now + REPOINT_INTERVAL;
        }
        skips
    }

    pub(super) fn is_congested(&self, now: Time) -> bool {
        now < self.until
    }

    /// The bytes a second that the cell takes in now.
    pub(super) fn inbound_rate(&self, now: Time, rate_max: u64) -> u64 {
        let divisor = match (self.is_congested(now), self.is_serving) {
            (true, _) => CONGESTED_DIVISOR,
            (false, true) => SERVING_DIVISOR,
            (false, false) => 1,
        };
        (rate_max / divisor).max(1)
    }

    /// Ends a batch of inputs, and says how many items may begin to move now.
    pub(super) fn end_batch(&mut self, now: Time) -> usize {
        self.reads_in_batch = 0;
        if self.is_congested(now) { CONGESTED_ITEMS_MAX } else { usize::MAX }
    }
}
