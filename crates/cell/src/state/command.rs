//! The entries of a cell's log, and what applying one tells the leader that proposed it.

use bytes::Bytes;
use huddle_store::Table;
use huddle_wire::data::{Outcome, Write};
use huddle_wire::moves::{Cargo, Pointer, Verdict, pointers_bytes};
use huddle_wire::policy::{Mark, Reason};
use huddle_wire::{CellId, KeyHash, MoveId, SlotRange, UnixMillis};
use serde::{Deserialize, Serialize};

use super::RecoveryCommand;
use super::layout::{ItemKey, Section};

/// One log entry. `room_bytes` is the fill up to which placement admits the entry's bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Takes up the first slots, once the coordinator knows that the cell is no longer new.
    Found { slots: Option<SlotRange>, capacity: Capacity },
    /// Takes up a later capacity, unless the cell has ever held more.
    SetCapacity(Capacity),
    /// `wall_time` is the leader's time of day, by which expiries are set and found to have passed.
    Write { writes: Vec<Write>, room_bytes: u64, wall_time: UnixMillis },
    /// Steps of any number of moves.
    Round(Vec<Step>),
    /// Gives back every free permit.
    ReturnPermits { granted_total: u64 },
    /// Shuts an empty cell for good.
    Seal,
    /// A step in the recovery from the loss of another cell.
    Recover(RecoveryCommand),
}

/// One step of a move.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Step {
    /// Opens a move of those items that are owned and have a permit.
    Begin { target: CellId, reason: Reason, items: Vec<(Bytes, Mark)>, granted_total: u64 },
    /// Opens a move of slots.
    BeginHandover { target: CellId, slots: SlotRange, reserve_bytes: u64 },
    /// Holds as much of another cell's cargo as fits.
    Stage { id: MoveId, cargo: Cargo, room_bytes: u64 },
    /// Gives up those of the staged items that are unchanged. With none, it cancels any move.
    Release { index: u64, items: Vec<(u32, KeyHash)> },
    /// Stops being home to a handover's slots.
    ReleaseSlots { index: u64 },
    /// Adopts what another cell released, and drops the rest of its cargo.
    Settle { id: MoveId, verdict: Verdict, oldest_open: u64 },
    /// Brings this home's pointers up to date.
    Repoint { pointers: Vec<(Bytes, Pointer)> },
    /// Forgets moves that the target and the homes have confirmed.
    Close { indexes: Vec<u64> },
}

impl Step {
    /// How many items it deals with, and about how long it is when encoded.
    pub fn size(&self) -> (usize, usize) {
        match self {
            Self::Begin { items, .. } => (items.len(), 0),
            Self::Stage { cargo: cargo @ Cargo::Items(parcels), .. } => {
                (parcels.len(), cargo.rough_bytes())
            }
            Self::Release { items, .. } => (items.len(), 0),
            Self::Settle { verdict: Verdict::Items(items), .. } => (items.len(), 0),
            Self::Repoint { pointers } => (pointers.len(), pointers_bytes(pointers)),
            Self::Close { indexes } => (indexes.len(), 0),
            _ => (1, 0),
        }
    }
}

/// The capacity that a map asks for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Capacity {
    pub serial: u64,
    pub bytes: u64,
}

/// The answers that an entry may turn from right to wrong.
pub(crate) enum Touched {
    Items(Vec<KeyHash>),
    /// Any answer of "absent".
    Slots,
}

impl Command {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("encoding to memory can't fail").into()
    }

    /// None for a leader's empty first entry.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        // Skipping an entry that other replicas understand would part this one from them.
        (!bytes.is_empty()).then(|| postcard::from_bytes(bytes).expect("a log entry is a command"))
    }

    /// Lets the disk read all its records at once, where applying it would read them in turn.
    pub fn prefetch(&self, table: &dyn Table) {
        let fetch = |key: ItemKey<'_>| key.within(Section::Records, |name| table.prefetch(name));
        match self {
            Self::Write { writes, .. } if writes.len() > 1 => {
                writes.iter().for_each(|write| fetch(ItemKey::new(&write.key)));
            }
            _ => {}
        }
    }

    /// The other commands make an answer out of date only by turning a redirect into a better
    /// redirect, or into a value. That costs time, so nobody waits for them.
    pub fn touched(&self) -> Option<Touched> {
        match self {
            Self::Write { writes, .. } => {
                Some(Touched::Items(writes.iter().map(|write| KeyHash::of(&write.key)).collect()))
            }
            Self::Round(steps) => {
                let mut touched = Vec::new();
                for step in steps {
                    match step {
                        Step::Release { items, .. } => {
                            touched.extend(items.iter().map(|&(_, hash)| hash))
                        }
                        Step::ReleaseSlots { .. } => return Some(Touched::Slots),
                        _ => {}
                    }
                }
                Some(Touched::Items(touched))
            }
            _ => None,
        }
    }
}

/// What an entry did.
#[derive(Debug, PartialEq)]
pub(crate) enum Applied {
    Done,
    Written(Vec<Outcome>),
    /// What each step of a round did.
    Round(Vec<Applied>),
    /// The step opened the move with this index.
    Begun(u64),
    /// The move with this index now has its verdict.
    Decided(u64),
    /// The cargo at these positions is staged.
    Staged(Vec<u32>),
    /// The keys that this cell is home to, with the epochs that they point at least as far as; and
    /// the new homes of those that it once was.
    Repointed {
        keys: Vec<(Bytes, u64)>,
        homes: Vec<(KeyHash, CellId)>,
    },
}
