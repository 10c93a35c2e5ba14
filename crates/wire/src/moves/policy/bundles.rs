//! What placement sends to decide on *bundles*: read-only copies of a set, on one server.

use serde::{Deserialize, Serialize};

use super::{Gain, Traffic};
use crate::{CellId, KeyHash};

/// One of a cell's three seats, and so whichever server sits there. Seats are numbered densely, cell by cell.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SeatId(pub u16);

impl SeatId {
    /// The seat with this index, from 0 to 2, in a cell.
    #[inline]
    pub fn new(cell: CellId, seat: usize) -> Self {
        Self(cell.0.wrapping_mul(3).wrapping_add(seat as u16))
    }

    /// Its cell.
    #[inline]
    pub fn cell(self) -> CellId {
        CellId(self.0 / 3)
    }

    /// Its index in that cell.
    #[inline]
    pub fn seat(self) -> usize {
        usize::from(self.0 % 3)
    }
}

/// What one round of a query has to do with bundles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bundling {
    /// The query can't use any, so only moves would help it.
    #[default]
    None,
    /// It asks one holder for all of its keys, without knowing which that has. It may lack a twin of that bundle.
    Probe(Option<Twin>),
    /// Its items pay rent toward these servers.
    Toward(Targets),
}

/// A further holder that a router would like a bundle to have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Twin {
    /// Which.
    pub seat: SeatId,
    /// It pays once the bundle's copies have had so many reads.
    pub reads_min: u16,
    /// The bundle's row in [`BundlePrices::forecast`].
    pub class: u8,
    /// What a copy there would save for each read of the bundle, in 255ths of a visit.
    pub rent: u8,
}

/// The servers on which a query would like to find its items.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Targets {
    /// Where all of it should be.
    pub anchor: SeatId,
    /// How much of it is there.
    pub standing: Standing,
    /// The next servers that it reads most at, and how many items.
    pub others: [Option<(SeatId, u8)>; 3],
    /// Keys up to this place in MinHash order are among its first, by which routers find a bundle.
    pub first_rank_max: u16,
    /// Tells its set from others while it is scattered.
    pub sketch: Sketch,
    /// A random number, by which all its owners agree whether to begin counting its rent.
    pub draw: u8,
}

/// One byte of the first key in each quarter of all keys. Two readings of a set nearly always agree on
/// some quarter, and unrelated queries do so one time in 64. Zero stands for no key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sketch(pub [u8; 4]);

impl Sketch {
    /// Whether the two queries are probably of one set.
    #[inline]
    pub fn resembles(self, other: Self) -> bool {
        self.0.iter().zip(other.0).any(|(&ours, theirs)| ours == theirs && ours != 0)
    }
}

/// How far a query has gathered at its anchor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// No server has more of it than chance would give.
    #[default]
    Scattered,
    /// The anchor has.
    Gathered,
    /// Another server has, but is too busy. The anchor is to become a second holder.
    Spilled,
}

/// What an owner's ledger tells the holder of a new copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// Its row in [`BundlePrices::forecast`].
    pub class: u8,
    /// The reads that have wanted it so far.
    pub reads: u16,
    /// The time between those.
    pub gap_millis: u32,
    /// What each of them paid, in 255ths of a visit.
    pub rent: u8,
    /// Whether many sets share the item.
    pub is_shared: bool,
    /// Whether routers are to hear of it.
    pub is_announced: bool,
}

impl Terms {
    /// For a copy that no ledger chose.
    pub const ORDERED: Self = Self {
        class: u8::MAX,
        reads: 1,
        gap_millis: 1,
        rent: u8::MAX,
        is_shared: false,
        is_announced: true,
    };
}

/// One copy that a ledger has bought, or that a holder wishes it would buy for a [`Twin`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purchase {
    /// The item.
    pub hash: KeyHash,
    /// Its holder.
    pub seat: SeatId,
    /// What to tell that.
    pub terms: Terms,
}

/// How many copies, bought or only wanted, have reached some number of reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reached {
    /// Their class and that number, as an index into [`BundlePrices::forecast`].
    pub bin: u16,
    /// How many.
    pub count: u32,
}

/// What a server tells the market of its load and its copies. Counts are since its last report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShelfReport {
    /// The reads that it answered.
    pub visits: u32,
    /// Their items, whether owned or copied.
    pub items: u32,
    /// The reads that were [probes](Bundling::Probe).
    pub probes: u32,
    /// The visits that hashing would have taken for the items that those found.
    pub probed_visits_if_hashed: f32,
    /// Its copies that writes revoked.
    pub revocations: u32,
    /// The revocations that it sent to servers, as its cell's leader.
    pub revocations_sent: u32,
    /// The visits a second that a new copy must save to be given space. Zero while there is room.
    pub space_price: f32,
    /// How often its copies were read.
    pub reached: Vec<Reached>,
}

impl ShelfReport {
    /// The visits that no ledger counts. A revocation costs as much as one.
    pub fn traffic(&self) -> Traffic {
        let visits = self.probes.saturating_add(self.revocations);
        Traffic { visits, visits_if_hashed: self.probed_visits_if_hashed, scattered_items: 0 }
    }
}

/// What routers and ledgers need to know to make bundles.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BundlePrices {
    /// The share of a permit that one copy takes.
    pub copy_price: f32,
    /// For each class and number of reads, how many more a copy may count on. Empty until any is known.
    pub forecast: Vec<Gain>,
    /// Every seat, indexed by id. Empty until any has reported, and then nothing is copied.
    pub seats: Vec<SeatPrices>,
}

/// What others need to know of one server as a holder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatPrices {
    /// Whether it takes copies.
    pub open: bool,
    /// Its load, in hundredths of what it may carry.
    pub load_percent: u8,
    /// Its [price of space](ShelfReport::space_price), for an hour.
    pub space_price: Gain,
}
