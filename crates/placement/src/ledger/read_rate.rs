//! Estimates how often one item is read.
//!
//! Silence is measured in the item's own gaps between reads, not in seconds, so the same rules hold
//! at any rate of queries.

use serde::{Deserialize, Serialize};

/// Reads closer together than this may be one burst, so they don't show a rate. Guessed.
const BURST_MILLIS: u32 = 20;
/// Older reads count half once there are this many. Derived: the estimate's noise is then 10%.
const READS_MAX: u8 = 128;
/// An estimate of at least this many reads starts again after a silence of this many gaps. Derived:
/// steady random reads are that silent less than once in 4,000 gaps.
const RESTART_AFTER: (u8, f32) = (8, 16.0);
/// A gap this many times shorter than the mean may be the start of new traffic. Guessed.
const SPEED_UP_FACTOR: f32 = 4.0;
/// Reads that followers served reach the ledger up to this late. Derived from the ping interval.
const EVIDENCE_DELAY_MILLIS: u32 = 250;
/// A silence of up to this many gaps is usual, and lowers no estimate. Guessed.
const USUAL_SILENCE_GAPS: f32 = 1.0;

/// Times are milliseconds that wrap, which only spoils an estimate after 49 days of silence.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[repr(Rust, packed)]
pub(super) struct ReadRate {
    first_millis: u32,
    last_millis: u32,
    reads: u8,
}

impl ReadRate {
    pub fn new(millis: u32) -> Self {
        Self { first_millis: millis, last_millis: millis, reads: 0 }
    }

    /// An estimate as if `reads` had come at this gap, the last of them now.
    fn assumed(millis: u32, gap_millis: f32, reads: u16) -> Self {
        let reads = reads.clamp(2, u16::from(READS_MAX / 2)) as u8;
        let span_millis = (gap_millis * f32::from(reads - 1)).min(i32::MAX as f32) as u32;
        Self { first_millis: millis.wrapping_sub(span_millis), last_millis: millis, reads }
    }

    /// The estimate that gave this [`Self::reads_per_second`] at another cell, after about `reads`.
    pub fn restored(millis: u32, reads_per_second: f32, reads: u16) -> Self {
        let caution = Self::assumed(millis, 1.0, reads).caution(1.0);
        Self::assumed(millis, 1000.0 * caution / reads_per_second, reads)
    }

    /// Carries it over to a clock that is so far ahead.
    pub fn shift(&mut self, millis: u32) {
        self.first_millis = self.first_millis.wrapping_add(millis);
        self.last_millis = self.last_millis.wrapping_add(millis);
    }

    /// Counts a read, and returns the milliseconds since the last.
    #[inline]
    pub fn read(&mut self, millis: u32) -> u32 {
        let idle_millis = self.idle_millis(millis);
        if self.reads >= RESTART_AFTER.0 && self.missed_reads(millis) > RESTART_AFTER.1 {
            *self = Self::new(millis);
        } else if self.reads >= READS_MAX {
            self.reads /= 2;
            self.first_millis = self.first_millis.wrapping_add(self.age_millis(millis) / 2);
        }
        self.reads += 1;
        self.last_millis = millis;
        idle_millis
    }

    /// Forgets all but the latest gap, if that was far shorter than those before it.
    #[inline]
    pub fn restart_if_faster(&mut self, latest_gap_millis: u32) {
        if SPEED_UP_FACTOR * (latest_gap_millis as f32) < self.gap_millis() {
            *self = Self::assumed(self.last_millis, latest_gap_millis as f32, 2);
        }
    }

    /// How many gaps between reads have been seen.
    #[inline]
    pub fn gaps(self) -> f32 {
        f32::from(self.reads.saturating_sub(1))
    }

    #[inline]
    pub fn age_millis(self, millis: u32) -> u32 {
        millis.wrapping_sub(self.first_millis)
    }

    #[inline]
    pub fn idle_millis(self, millis: u32) -> u32 {
        millis.wrapping_sub(self.last_millis)
    }

    /// The mean gap between reads, as of the last.
    #[inline]
    pub fn gap_millis(self) -> f32 {
        self.age_millis(self.last_millis).max(BURST_MILLIS) as f32 / self.gaps().max(1.0)
    }

    /// How many reads were to be expected since the last.
    #[inline]
    pub fn missed_reads(self, millis: u32) -> f32 {
        self.idle_millis(millis).saturating_sub(EVIDENCE_DELAY_MILLIS) as f32 / self.gap_millis()
    }

    /// From 1 down to 0: each read missed beyond the usual makes it `e` times less likely that the
    /// item is still being read.
    pub fn liveness(self, millis: u32) -> f32 {
        (USUAL_SILENCE_GAPS - self.missed_reads(millis)).min(0.0).exp()
    }

    /// What to multiply an estimate by so that it is low by `sigmas` standard errors.
    #[inline]
    fn caution(self, sigmas: f32) -> f32 {
        (-sigmas / self.gaps().max(1.0).sqrt()).exp()
    }

    /// The rate of reads, low by `sigmas` standard errors.
    pub fn reads_per_second(self, sigmas: f32) -> f32 {
        1000.0 / self.gap_millis() * self.caution(sigmas)
    }
}
