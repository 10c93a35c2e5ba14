//! What one cell says to another. The source drives a move, and repeats each message until answered.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::policy::{Mark, Reason};
use crate::recovery::RecoveryMessage;
use crate::{CellId, KeyHash, MoveId, SlotRange};

/// One step of a move.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum MoveMessage {
    /// Source to target: may it offer items of this size?
    Ask { id: MoveId, reason: Reason, size: Size },
    /// Target to source: offer them now.
    Invite { id: MoveId },
    /// Source to target: please stage this cargo.
    Offer { id: MoveId, reason: Reason, cargo: Cargo },
    /// Target to source: the items at these positions of the move are staged, or the room for its
    /// slots is reserved.
    Staged { id: MoveId, positions: Vec<u32> },
    /// Target to source: nothing is staged.
    Declined { id: MoveId },
    /// Source to target: the committed verdict. All of the source's moves to this target with an
    /// index below `oldest_open` have ended.
    Settle { id: MoveId, verdict: Verdict, oldest_open: u64 },
    /// Target to source: the verdict is committed here too.
    Settled { id: MoveId },
    /// Source to home: these items have new owners.
    Repoint { pointers: Vec<(Bytes, Pointer)> },
    /// Home to source: these keys' homes now point at least this far, given as epochs.
    Repointed { keys: Vec<(Bytes, u64)> },
    /// Former home to source: the slots of these keys have gone to other cells.
    HomesMoved { homes: Vec<(KeyHash, CellId)> },
    /// Not a step of a move: it is part of the recovery from a cell's loss.
    Recovery(RecoveryMessage),
}

impl MoveMessage {
    /// About how long it is when encoded.
    pub fn rough_bytes(&self) -> usize {
        match self {
            Self::Offer { cargo, .. } => cargo.rough_bytes(),
            Self::Settle { verdict: Verdict::Slots(directory), .. } => {
                pointers_bytes(&directory.pointers)
            }
            Self::Repoint { pointers } => pointers_bytes(pointers),
            Self::Repointed { keys } => keys.iter().map(|(key, _)| key.len() + FIELDS_BYTES).sum(),
            _ => FIELDS_BYTES,
        }
    }
}

/// About what the numbers beside one key encode to.
const FIELDS_BYTES: usize = 16;

/// About how long these are when encoded.
pub fn pointers_bytes(pointers: &[(Bytes, Pointer)]) -> usize {
    pointers.iter().map(|(key, _)| key.len() + FIELDS_BYTES).sum()
}

impl Cargo {
    /// About how long it is when encoded.
    pub fn rough_bytes(&self) -> usize {
        let Self::Items(parcels) = self else { return FIELDS_BYTES };
        let bytes = |it: &Parcel| it.key.len() + it.value.as_ref().map_or(0, Bytes::len);
        parcels.iter().map(|parcel| bytes(parcel) + FIELDS_BYTES).sum()
    }
}

/// What the items of a move count toward capacity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    /// All of them.
    pub bytes: u64,
    /// The smallest. A target without room for it has none for any.
    pub least_bytes: u64,
}

impl Size {
    /// The size of items that count for so much each.
    pub fn of(items_bytes: impl IntoIterator<Item = u64>) -> Self {
        let items = items_bytes.into_iter().map(|bytes| Self { bytes, least_bytes: bytes });
        let join = |some: Self, more: Self| Self {
            bytes: some.bytes + more.bytes,
            least_bytes: some.least_bytes.min(more.least_bytes),
        };
        items.reduce(join).unwrap_or_default()
    }
}

/// What a move carries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cargo {
    /// Items.
    Items(Vec<Parcel>),
    /// The role of home for some slots. Their directory follows with the verdict.
    Slots {
        /// The most that the directory will count toward capacity.
        reserve_bytes: u64,
    },
}

/// One item on its way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parcel {
    /// Its position in the move's Begin entry.
    pub position: u32,
    /// Its key.
    pub key: Bytes,
    /// Its value; none for a tombstone.
    pub value: Option<Bytes>,
    /// The epoch that it will have at the target.
    pub epoch: u64,
    /// What placement remembers of it.
    pub mark: Mark,
}

/// How a move ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// The items at these positions now belong to the target. None at all is a Cancel.
    Items(Vec<u32>),
    /// The target is now home to these slots.
    Slots(Directory),
}

/// Everything that a home knows about some slots.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Directory {
    /// The slots.
    pub slots: SlotRange,
    /// How often they will have changed hands.
    pub hands: u32,
    /// No dropped key of theirs had a higher epoch.
    pub epoch_floor: u64,
    /// Where each of their keys is.
    pub pointers: Vec<(Bytes, Pointer)>,
}

/// Where an item went.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pointer {
    /// The cell that it was released to.
    pub cell: CellId,
    /// Rises with each change of owner, and never repeats for a key.
    pub epoch: u64,
    /// The move that released it, while the target may not have adopted it yet.
    pub proof: Option<MoveId>,
}
