//! What placement sends between routers, cells and the coordinator. None of it affects an answer.

mod bundles;

use serde::{Deserialize, Serialize};

pub use self::bundles::{
    BundlePrices, Bundling, Purchase, Reached, SeatId, SeatPrices, ShelfReport, Sketch, Standing,
    Targets, Terms, Twin,
};
use crate::CellId;

/// The shape of one query, sent with each of its requests.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// Where the query should gather, if any cell has room for it.
    pub anchor: Option<CellId>,
    /// The cells where it reads the most items, and how many.
    pub cells: Vec<(CellId, u16)>,
    /// What an item would save on average by being at a cell that isn't listed, in 255ths of a
    /// visit.
    pub company_elsewhere: u8,
    /// How many items it reads, at all cells together.
    pub items: u16,
    /// How many cells it reads them at.
    pub cell_count: u16,
    /// How many cells a query of that size touches with hashing, on average.
    pub cells_if_hashed: f32,
    /// Whether it is outside the [`QuerySample`], so that it pays no rent. `cells` then lists only
    /// those that hold more of it than chance would give.
    pub is_skipped: bool,
    /// What it has to do with bundles.
    pub bundling: Bundling,
}

impl Summary {
    /// How many items it reads at its anchor; zero if that is not among the cells listed.
    #[inline]
    pub fn items_at_anchor(&self) -> u16 {
        let anchor = self.cells.iter().find(|&&(cell, _)| Some(cell) == self.anchor);
        anchor.map_or(0, |&(_, count)| count)
    }
}

/// What a cell's ledger asks of the coordinator, and what it has learned.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    /// Permits that the ledger would spend now.
    pub permits: u32,
    /// Those permits by the visits that their moves are expected to save, highest first.
    pub bids: Vec<(Gain, u32)>,
    /// Items that would move, if their targets had room.
    pub queues: Vec<Queue>,

    /// Items a second that the cell's three servers serve together.
    pub reads_per_second: f32,
    /// Its load, as the read limit counts it.
    pub load: LoadReport,
    /// What it holds, of its capacity.
    pub held_bytes: u64,
    /// How many more items it could gather as it is.
    pub room_items: u16,
    /// Whether it could make more room by evicting items that nobody reads.
    pub holds_cold_items: bool,
    /// For how long it remembers a read, if the setting for evidence keeps it from taking more memory.
    pub evidence_seconds: Option<f32>,
    /// What became of the items in its survival sample, since the last report.
    pub survival: Vec<SurvivalCount>,
    /// How well rent predicted gains in its holdout tests, since the last report.
    pub holdout: HoldoutCount,
    /// Its visits since the last report.
    pub traffic: Traffic,
    /// How often the items that it might have copied were read, since the last report.
    pub reached: Vec<Reached>,
}

/// One cell's load, in item reads a second. Under the automatic read limit, other work is counted
/// as the item reads that cost as much.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadReport {
    /// What it will be once the moves under way have ended.
    pub expected: f32,
    /// What it was over the last few hundred visits.
    pub average: f32,
    /// What it was over the last few seconds.
    pub recent: f32,
    /// The part of their CPU that the cell's servers used over the same seconds, from 0 to 1.
    /// The coordinator fills it in, from their heartbeats.
    pub utilization: f32,
    /// Whether its limit is on average load, and it has been far enough below it to exceed it now.
    pub invites_bursts: bool,
}

/// How often the sets of one class were read again, and how often they ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurvivalCount {
    /// The class: an index into [`ClusterPrices::forecast`].
    pub bin: u16,
    /// Further reads.
    pub reads: u32,
    /// Ends, less earlier ones that proved false.
    pub ends: i16,
}

/// What some items' rent predicted that they would gain elsewhere, and what they then would have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct HoldoutCount {
    pub predicted_visits: f32,
    pub gained_visits: f32,
}

/// The visits that one cell served, and its share of those that the same queries would have made
/// with hashing. Summed over all cells, the difference is what placement saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Traffic {
    pub visits: u32,
    pub visits_if_hashed: f32,
    /// Items read away from their query's anchor, skipped or not. These are dear to observe.
    pub scattered_items: u32,
}

/// The queries that ledgers learn from: those whose draw lies in one stretch of a ring of 65,536
/// numbers. By default that is all of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuerySample {
    start: u16,
    /// How many of the numbers are outside it.
    skipped: u16,
}

impl QuerySample {
    const DRAWS: f32 = 65_536.0;

    /// Both are parts of the ring, from 0 to 1.
    pub fn new(start: f32, share: f32) -> Self {
        Self { start: (start * Self::DRAWS) as u16, skipped: ((1.0 - share) * Self::DRAWS) as u16 }
    }

    /// Its part of all queries, from 0 to 1.
    pub fn share(self) -> f32 {
        1.0 - f32::from(self.skipped) / Self::DRAWS
    }

    /// Whether a query with this draw is in it.
    pub fn contains(self, draw: u16) -> bool {
        draw.wrapping_sub(self.start) <= u16::MAX - self.skipped
    }
}

/// A number of visits or reads that a move is expected to save, on a logarithmic scale: eight steps
/// to each doubling, from 1/64.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gain(pub u8);

impl Gain {
    /// The nearest step.
    pub fn of(value: f32) -> Self {
        Self(((value.log2() + 6.0) * 8.0).round() as u8)
    }

    /// The number that it stands for.
    pub fn value(self) -> f32 {
        Self::between(self, self, 0.0)
    }

    /// The number that is a `part` of the way from one gain to another, on this scale.
    #[inline]
    pub fn between(from: Self, to: Self, part: f32) -> f32 {
        let steps = f32::from(from.0) + (f32::from(to.0) - f32::from(from.0)) * part;
        (steps / 8.0 - 6.0).exp2()
    }
}

/// The items of one cell that wait for room at another.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Queue {
    /// The full cell.
    pub target: CellId,
    /// How many wait.
    pub items: u16,
    /// The most that one of them would save there.
    pub visits_per_second: f32,
}

/// Prices and loads, cluster-wide.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterPrices {
    /// The coordinator's clock. It may jump when its leader changes.
    pub seconds: u32,
    /// What moving one item costs, in visits; zero until the coordinator has said.
    pub move_price: f32,
    /// The visits that a move has lately had to save to win a permit; zero while there are enough.
    pub scarcity_price: f32,
    /// In the latest allocation of permits, lower bids won no permit. Zero if all bids won.
    pub cutoff: Gain,
    /// For each class of item, how many more reads a move may count on. Empty until any is known.
    pub forecast: Vec<Gain>,
    /// How many times the price must be paid in rent that may have grown by chance.
    pub noise_factor: f32,
    /// The queries that it pays to learn from.
    pub sample: QuerySample,
    /// Every cell, indexed by id.
    pub cells: Vec<CellPrices>,
    /// Whether some of them are closed only because a new leader or a new cluster has yet to hear them.
    pub awaits_reports: bool,
    /// What a copy on a server costs, and is likely to save.
    pub bundles: BundlePrices,
}

/// What others need to know of one cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellPrices {
    /// Whether it takes items in.
    pub open: bool,
    /// What it holds, of its capacity.
    pub held_bytes: u64,
    /// How many more items it could gather as it is.
    pub room_items: u16,
    /// Whether it makes more room on demand, by evicting items that nobody reads.
    pub holds_cold_items: bool,
    /// How many items wait for room there.
    pub queued_items: u16,
    /// The load that its three servers may carry together; zero if there is no limit.
    pub load_limit: f32,
    /// Its load, in hundredths of that limit; zero if there is none.
    pub load_percent: u8,
    /// Whether it would gather a new set even if that takes it over the limit for a while.
    pub invites_bursts: bool,
    /// Zero for a quiet cell, and higher the more that new sets should avoid it.
    pub congestion: u8,

    /// The visits a second that an item must save to be given space there.
    pub space_price: f32,
}

impl CellPrices {
    /// Whether the cell would take that many more items, making room if it must.
    pub fn has_room_for(&self, items: usize) -> bool {
        self.open && (self.holds_cold_items || usize::from(self.room_items) >= items)
    }
}

/// What placement remembers of an item. It is stored with the item and travels with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementTag(pub u32);

/// Why items move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// Their rent reached the price.
    Gather,
    /// The source needs room, or relief from reads.
    Evict,
    /// An operator asked.
    Order,
    /// They are tombstones, or the cluster is growing or shrinking, and they are going home.
    Homing,
    /// They are guests, and writes need the room that they take.
    GiveBack,
}
