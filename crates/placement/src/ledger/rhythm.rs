//! How often one item is read. Every judgement here is made in that item's own gaps, not in
//! seconds, so it holds at any rate of queries.

/// Reads closer together than this may be one burst, so they don't show a rate.
const BURST_MILLIS: u32 = 20;
/// Older reads count half once there are this many.
const READS_MAX: u8 = 128;
/// An item that has missed this many reads, over at least this long, is taken to have stopped.
const STOPPED_AFTER: (f32, u32) = (12.0, 2000);

/// Times are milliseconds that wrap, which only spoils an estimate after 49 days of silence.
#[derive(Clone, Copy, Debug, Default)]
#[repr(Rust, packed)]
pub(super) struct Rhythm {
    first_millis: u32,
    last_millis: u32,
    reads: u8,
}

impl Rhythm {
    pub fn new(millis: u32) -> Self {
        Self { first_millis: millis, last_millis: millis, reads: 0 }
    }

    /// Counts a read, and returns the seconds since the last.
    #[inline]
    pub fn read(&mut self, millis: u32) -> f32 {
        let idle_millis = self.idle_millis(millis);
        if self.reads >= 8 && self.missed_reads(millis) > 16.0 {
            *self = Self::new(millis);
        } else if self.reads >= READS_MAX {
            self.reads /= 2;
            self.first_millis = self.first_millis.wrapping_add(self.age_millis(millis) / 2);
        }
        self.reads += 1;
        self.last_millis = millis;
        idle_millis as f32 / 1000.0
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

    pub fn mean_gap_millis(self) -> Option<f32> {
        (self.reads >= 2).then(|| self.age_millis(self.last_millis) as f32 / self.gaps())
    }

    /// How many reads were to be expected since the last.
    #[inline]
    fn missed_reads(self, millis: u32) -> f32 {
        let span_millis = self.age_millis(self.last_millis).max(BURST_MILLIS);
        self.gaps() * self.idle_millis(millis) as f32 / span_millis as f32
    }

    pub fn has_stopped(self, millis: u32) -> bool {
        self.missed_reads(millis) > STOPPED_AFTER.0 && self.idle_millis(millis) > STOPPED_AFTER.1
    }

    /// An estimate that is low by `sigmas` standard errors, and collapses as reads are missed.
    pub fn reads_per_second(self, millis: u32, sigmas: f32) -> f32 {
        let gaps = self.gaps().max(1.0);
        let seconds = self.age_millis(millis).max(BURST_MILLIS) as f32 / 1000.0;
        let still_read = 1.0 / (1.0 + (self.missed_reads(millis) / 6.0).powi(4));
        gaps / seconds * (-sigmas / gaps.sqrt()).exp() * still_read
    }
}
