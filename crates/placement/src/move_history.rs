//! What an item's [`PlacementTag`] holds: when and why it last moved, in 32 bits.

use huddle_wire::policy::PlacementTag;

use crate::forecast::{QueryKind, READ_STEPS};

/// The clock is kept in units of this many seconds, and wraps after nine hours.
const CLOCK_UNIT_SECONDS: u32 = 16;
const CLOCK_MASK: u32 = (1 << 11) - 1;
/// Moves stop counting as recent once the item has stayed this long, doubled for each. Guessed.
const RECENT_SECONDS: u32 = 120;
/// The same after a move that followed no anchor, since those are the moves that repeat. Guessed.
const RECENT_UNANCHORED_SECONDS: u32 = 480;
/// Derived: under half of the clock's range.
const RECENT_MAX_SECONDS: u32 = 4 * 3600;
const RECENT_MOVES_MAX: u8 = 7;

/// Whether a move went to the anchor of the item's queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Motive {
    /// It went to some other cell, or was evicted.
    Unanchored,
    Anchored,
    /// It went to the anchor, and is in the survival sample, so the target goes on watching it.
    Watched {
        kind: QueryKind,
        read_step: usize,
    },
}

/// A tag, unpacked. Its numbers are rounded to within a fifth or so.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct MoveHistory {
    /// When it moved, on the coordinator's clock.
    pub moved_at_seconds: u32,
    /// How many moves in a row came soon after the one before, this one included.
    pub recent_moves: u8,
    pub motive: Motive,
    pub reads_per_second: f32,
    /// From 0 to 1: how nearly the item is the only one of its set that has yet to move.
    pub straggling: f32,
}

impl MoveHistory {
    /// From the top: clock (11 bits), recent moves (3), motive (3), step (5), rate (7), straggling
    /// (3).
    pub fn pack(self) -> PlacementTag {
        let clock = (self.moved_at_seconds / CLOCK_UNIT_SECONDS) & CLOCK_MASK;
        let moves = u32::from(self.recent_moves.min(RECENT_MOVES_MAX));
        let (motive, step) = match self.motive {
            Motive::Unanchored => (0, 0),
            Motive::Anchored => (1, 0),
            Motive::Watched { kind, read_step } => (2 + u32::from(kind.0), read_step as u32),
        };
        let rate = (((self.reads_per_second.log2() + 16.0) * 3.0).round() as u32).min(127);
        let straggling = ((self.straggling * 7.0).round() as u32).min(7);
        PlacementTag(clock << 21 | moves << 18 | motive << 15 | step << 10 | rate << 3 | straggling)
    }

    pub fn of(PlacementTag(bits): PlacementTag) -> Self {
        let motive = match (bits >> 15 & 7) as u8 {
            0 => Motive::Unanchored,
            1 => Motive::Anchored,
            code => Motive::Watched {
                kind: QueryKind((code - 2).min(QueryKind::COUNT as u8 - 1)),
                read_step: ((bits >> 10 & 31) as usize).min(READ_STEPS - 1),
            },
        };
        Self {
            moved_at_seconds: (bits >> 21) * CLOCK_UNIT_SECONDS,
            recent_moves: (bits >> 18 & 7) as u8,
            motive,
            reads_per_second: ((bits >> 3 & 127) as f32 / 3.0 - 16.0).exp2(),
            straggling: (bits & 7) as f32 / 7.0,
        }
    }

    /// Whether the item followed its anchor, and had not moved lately.
    pub fn is_first_move(self) -> bool {
        self.recent_moves <= 1 && self.motive != Motive::Unanchored
    }

    /// Whether the item was being read at all. No reads are packed as the lowest rate.
    pub fn is_read(self) -> bool {
        self.reads_per_second > Self::of(PlacementTag::default()).reads_per_second
    }

    /// The moves that still count as recent. Each doubles what the next move must save.
    pub fn recent_moves_at(self, seconds: u32) -> u8 {
        let recent_seconds = match self.motive {
            Motive::Unanchored => RECENT_UNANCHORED_SECONDS,
            Motive::Anchored | Motive::Watched { .. } => RECENT_SECONDS,
        };
        let recent_seconds = (recent_seconds << self.recent_moves).min(RECENT_MAX_SECONDS);
        if self.has_moved_within(recent_seconds, seconds) { self.recent_moves } else { 0 }
    }

    /// Whether it moved in the `span_seconds` before the coordinator's clock showed `seconds`.
    pub fn has_moved_within(self, span_seconds: u32, seconds: u32) -> bool {
        let units =
            (seconds / CLOCK_UNIT_SECONDS).wrapping_sub(self.moved_at_seconds / CLOCK_UNIT_SECONDS);
        let stayed_seconds = (units & CLOCK_MASK) * CLOCK_UNIT_SECONDS;
        // Cells hear of the clock at different times, so a new tag may be one unit in the future.
        let is_in_future = units & CLOCK_MASK == CLOCK_MASK;
        self.recent_moves > 0 && (is_in_future || stayed_seconds < span_seconds)
    }
}
