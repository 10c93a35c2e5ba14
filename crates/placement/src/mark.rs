//! What an item's [`Mark`] holds: the terms of the bet that last moved it.

use huddle_wire::policy::Mark;

/// The clock is kept in units of this many seconds, and wraps after nine hours.
const CLOCK_UNIT_SECONDS: u32 = 8;
const CLOCK_MASK: u32 = (1 << 12) - 1;
/// An item is forgiven once it has stayed put this long, doubled for each strike.
const PROBATION_SECONDS: u32 = 120;
/// It is longer after a move that followed no anchor, since those are the ones that go in circles.
const STRAY_PROBATION_SECONDS: u32 = 480;
const PROBATION_MAX_SECONDS: u32 = 4 * 3600;
const STRIKES_MAX: u8 = 7;

/// A mark, unpacked. Its numbers are rounded to within a fifth or so.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Terms {
    /// When it moved, on the outlook's clock.
    pub moved_at_seconds: u32,
    /// How many moves in a row came soon after the one before, this one included.
    pub strikes: u8,
    /// How many steps of rent it had passed, if it moved to its queries' anchor. Otherwise zero.
    pub steps: u8,
    pub reads_per_second: f32,
    pub gain_per_read: f32,
}

impl Terms {
    pub fn pack(self) -> Mark {
        let clock = (self.moved_at_seconds / CLOCK_UNIT_SECONDS) & CLOCK_MASK;
        let reads = (((self.reads_per_second.log2() + 16.0) * 3.0).round() as u32).min(127);
        let gain = ((-self.gain_per_read.log2() * 4.0).round() as u32).min(63);
        let (strikes, steps) = (self.strikes.min(STRIKES_MAX), self.steps.min(15));
        Mark(clock << 20 | u32::from(strikes) << 17 | u32::from(steps) << 13 | reads << 6 | gain)
    }

    pub fn of(Mark(bits): Mark) -> Self {
        Self {
            moved_at_seconds: (bits >> 20) * CLOCK_UNIT_SECONDS,
            strikes: (bits >> 17 & 7) as u8,
            steps: (bits >> 13 & 15) as u8,
            reads_per_second: ((bits >> 6 & 127) as f32 / 3.0 - 16.0).exp2(),
            gain_per_read: (-((bits & 63) as f32) / 4.0).exp2(),
        }
    }

    /// Whether the item was being read at all. No reads are packed as the lowest rate.
    pub fn is_read(self) -> bool {
        self.reads_per_second > Self::of(Mark::default()).reads_per_second
    }

    /// The strikes that still count. Each doubles the rent needed for the next move.
    pub fn strikes_at(self, seconds: u32) -> u8 {
        let units =
            (seconds / CLOCK_UNIT_SECONDS).wrapping_sub(self.moved_at_seconds / CLOCK_UNIT_SECONDS);
        let stayed_seconds = (units & CLOCK_MASK) * CLOCK_UNIT_SECONDS;
        // Cells hear of the clock at different times, so a fresh mark may seem to be from the
        // future.
        let is_early = units & CLOCK_MASK == CLOCK_MASK;
        let probation = if self.steps == 0 { STRAY_PROBATION_SECONDS } else { PROBATION_SECONDS };
        if is_early || stayed_seconds < (probation << self.strikes).min(PROBATION_MAX_SECONDS) {
            self.strikes
        } else {
            0
        }
    }
}
