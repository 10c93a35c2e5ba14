//! What a ledger may ask about the cell that it serves, and how full that cell may get.

use huddle_base::planted::{self, Bug};
use huddle_wire::policy::{PlacementTag, Reason};
use huddle_wire::{CellId, KeyHash};

/// Gathering may take one part in this many of the mean cell's free room. Measured: `journal/room-for-writes.md`.
const GATHERED_PART_OF_ROOM: u64 = 3;

/// A cell's items, as its ledger sees them. None of this is asked while a read is served.
pub trait Holdings {
    /// Bytes that count toward capacity, staged ones included.
    fn bytes(&self) -> u64;

    /// How many items it owns.
    fn items(&self) -> u64;

    /// The capacity in force.
    fn capacity_bytes(&self) -> u64;

    /// An item that the cell owns and could move now. None for a tombstone, or one already moving.
    fn item(&self, hash: KeyHash) -> Option<Held>;

    /// Up to `count` such items of one kind, in order of hash from `from`, wrapping around once. It
    /// may stop early to bound its work.
    fn sample(&self, kind: Kind, from: KeyHash, count: usize) -> Vec<Held>;
}

/// One item that a cell owns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Held {
    /// Its key's hash.
    pub hash: KeyHash,
    /// What it counts toward capacity.
    pub bytes: u64,
    /// What placement remembers of it.
    pub tag: PlacementTag,
    /// Its home.
    pub home: CellId,
}

/// Whether an item is at home.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Its home is another cell.
    Guest,
    /// It is at home.
    Native,
}

/// The fill up to which a cell admits a write (`None`), or could ever stage a move made for that reason.
///
/// Writes stop short of capacity, so that two cells that writes have filled can still swap items.
pub fn room_bytes(capacity_bytes: u64, reason: Option<Reason>) -> u64 {
    let reserve = capacity_bytes / 100;
    match reason {
        Some(Reason::Gather | Reason::GiveBack) => capacity_bytes - 2 * reserve,
        None => capacity_bytes - reserve,
        Some(Reason::Evict | Reason::Order | Reason::Homing) => capacity_bytes,
    }
}

/// The fill up to which a cell stages a move made for that reason, while cells hold `mean_bytes` on average.
///
/// Placement takes only a part of the free room, so that writes find the rest without waiting for any move.
pub fn move_room_bytes(capacity_bytes: u64, mean_bytes: u64, reason: Reason) -> u64 {
    let ceiling_bytes = room_bytes(capacity_bytes, Some(Reason::Gather));
    let free_bytes = capacity_bytes.saturating_sub(mean_bytes);
    let gathered_bytes = free_bytes / GATHERED_PART_OF_ROOM;
    let unused_bytes = ceiling_bytes.saturating_sub(mean_bytes.saturating_add(gathered_bytes));
    match reason {
        Reason::Gather | Reason::Evict if !planted::is_on(Bug::GatherUntilFull) => {
            room_bytes(capacity_bytes, Some(reason)) - unused_bytes
        }
        _ => room_bytes(capacity_bytes, Some(reason)),
    }
}
